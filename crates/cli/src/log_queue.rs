//! Writes a service's log on its own thread, so that a blocked terminal, pipe or disk blocks no request.
//!
//! A caller normally waits until its line is written, so the log explains an error before a program sees
//! it, and survives a kill. Those waits have a time budget. journal/bugs/93-blocked-log.md has the reason.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Further lines are dropped and counted.
const MAX_QUEUED_LINES: usize = 4096;
/// The full budget for waits.
const MAX_WAIT_DURATION: Duration = Duration::from_millis(500);
/// The budget grows by the elapsed time divided by this.
const BUDGET_DIVISOR: u32 = 100;

/// The sending side of the queue.
pub struct LogQueue {
    /// Each line has a channel that closes once the line is written.
    sender: SyncSender<(Vec<u8>, SyncSender<()>)>,
    dropped_count: Arc<AtomicU64>,
    /// The time at which the budget is full again.
    refill_time: Mutex<Instant>,
}

impl LogQueue {
    /// Starts the thread that writes to `output`.
    pub fn start_thread(mut output: impl Write + Send + 'static) -> io::Result<Self> {
        let (sender, receiver) = sync_channel(MAX_QUEUED_LINES);
        let queue =
            Self { sender, dropped_count: Arc::default(), refill_time: Instant::now().into() };
        let dropped_count = queue.dropped_count.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || {
            while let Ok(first) = receiver.recv() {
                for (line, _completion) in [first].into_iter().chain(receiver.try_iter()) {
                    // No stream is left on which to report this failure.
                    let _ = output.write_all(&line);
                }
                if let line_count @ 1.. = dropped_count.swap(0, Ordering::Relaxed) {
                    tracing::warn!(
                        line_count,
                        "dropped log lines while standard error was blocked"
                    );
                }
            }
        })?;
        Ok(queue)
    }

    /// Queues `line`, and waits up to `timeout` until it is written.
    fn send_line(&self, line: &[u8], timeout: Duration) {
        let (completion_sender, completion) = sync_channel(0);
        match self.sender.try_send((line.into(), completion_sender)) {
            Ok(()) => _ = completion.recv_timeout(timeout),
            Err(_) => _ = self.dropped_count.fetch_add(1, Ordering::Relaxed),
        }
    }

    /// Waits up to [`MAX_WAIT_DURATION`] for the queued lines.
    pub fn flush_lines(&self) {
        self.send_line(&[], MAX_WAIT_DURATION);
    }
}

impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let start_time = Instant::now();
        let spent_duration = (*self.refill_time.lock() - start_time) / BUDGET_DIVISOR;
        self.send_line(line, MAX_WAIT_DURATION.saturating_sub(spent_duration));
        let mut refill_time = self.refill_time.lock();
        *refill_time = (refill_time.max(start_time) + start_time.elapsed() * BUDGET_DIVISOR)
            .min(Instant::now() + MAX_WAIT_DURATION * BUDGET_DIVISOR);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
