//! The runtime of a simulation.

use std::cell::RefCell;
use std::panic;
use std::sync::Once;
use std::time::Duration;

/// A simulation that is still running after this much simulated time is deadlocked.
const SIMULATED_TIME_LIMIT: Duration = Duration::from_secs(6 * 3600);

thread_local! {
    static FIRST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Runs `future` on a single-threaded runtime whose clock advances only when every task waits.
///
/// # Panics
///
/// If any task panicked, which tokio would otherwise hide, or if `future` is deadlocked.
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
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .expect("a runtime without I/O drivers needs no system resource");
    let result = runtime
        .block_on(async { tokio::time::timeout(SIMULATED_TIME_LIMIT, Box::pin(future)).await });
    drop(runtime);
    if let Some(message) = FIRST_PANIC.take() {
        panic!("a task {message}");
    }
    result.expect("the simulation is deadlocked")
}
