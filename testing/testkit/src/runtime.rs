//! The runtime of a simulation.

use std::cell::RefCell;
use std::panic;
use std::sync::Once;
use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::thread;
use std::time::Duration;

/// A simulation that is still running after this much simulated time is deadlocked.
const SIMULATED_TIME_LIMIT: Duration = Duration::from_secs(6 * 3600);
/// The real time between two checks that the runtime has been idle.
const WATCHDOG_INTERVAL: Duration = Duration::from_secs(1);
/// After this many consecutive checks without an idle moment, a task is in an endless loop.
const MAX_BUSY_CHECK_COUNT: u32 = 300;

thread_local! {
    static FIRST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Returns true once `idle_signals` has been silent for too long, and false once it is closed.
fn detect_endless_loop(idle_signals: &Receiver<()>, interval: Duration) -> bool {
    let mut busy_count = 0;
    while busy_count < MAX_BUSY_CHECK_COUNT {
        thread::park_timeout(interval);
        match idle_signals.recv_timeout(Duration::ZERO) {
            Ok(()) => busy_count = 0,
            Err(RecvTimeoutError::Timeout) => busy_count += 1,
            Err(RecvTimeoutError::Disconnected) => return false,
        }
    }
    true
}

/// Runs `future` on a single-threaded runtime whose clock advances only when every task waits.
///
/// # Panics
///
/// If any task panicked, which tokio would otherwise hide, or if `future` is deadlocked. A task that
/// never waits cannot be unwound, so it aborts the process with the name of the thread.
pub fn run_simulation<T>(future: impl Future<Output = T>) -> T {
    static INSTALL_HOOK: Once = Once::new();
    INSTALL_HOOK.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            FIRST_PANIC.with_borrow_mut(|message| _ = message.get_or_insert(info.to_string()));
            previous_hook(info);
        }));
    });
    FIRST_PANIC.set(None);
    let ((idle_sender, idle_signals), simulation) = (sync_channel(1), thread::current());
    let watchdog = thread::spawn(move || {
        if detect_endless_loop(&idle_signals, WATCHDOG_INTERVAL) {
            eprintln!(
                "{}: a task is in an endless loop",
                simulation.name().unwrap_or("simulation")
            );
            std::process::abort();
        }
    });
    let runtime = tokio::runtime::Builder::new_current_thread()
        .on_thread_park(move || _ = idle_sender.try_send(()))
        .enable_time()
        .start_paused(true)
        .build()
        .expect("a runtime without I/O drivers needs no system resource");
    let result = runtime
        .block_on(async { tokio::time::timeout(SIMULATED_TIME_LIMIT, Box::pin(future)).await });
    drop(runtime);
    watchdog.thread().unpark();
    if let Some(message) = FIRST_PANIC.take() {
        panic!("a task {message}");
    }
    result.expect("the simulation is deadlocked")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn watchdog_reports_only_a_runtime_that_is_never_idle() {
        let (idle_sender, idle_signals) = sync_channel(1);
        assert!(detect_endless_loop(&idle_signals, Duration::ZERO));
        drop(idle_sender);
        assert!(!detect_endless_loop(&idle_signals, Duration::ZERO));
    }
}
