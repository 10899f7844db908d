//! Detects a caller that holds memory without making progress.

use std::sync::OnceLock;
use std::time::Duration;
use std::{io, mem};

use tokio::time::Instant;

/// A transfer that moves no byte for this many heartbeat intervals closes the connection.
const MAX_STALLED_TICKS: u32 = 30;
/// While memory is low, so does one below `MIN_BYTES_PER_TICK` for this many intervals.
const MAX_SLOW_TICKS: u32 = 3;
const MIN_BYTES_PER_TICK: u64 = 64 << 10;

/// It divides the heartbeat interval.
const TICK_GRID_STEP: Duration = Duration::from_millis(250);

/// The times at which the connections of one server may tick. Sharing them saves a wake-up of the
/// process for each connection and second.
#[derive(Default)]
pub(super) struct TickGrid(OnceLock<Instant>);

impl TickGrid {
    /// Returns the last time of the grid that is at most `delay` from now.
    pub(super) fn compute_deadline(&self, delay: Duration) -> Instant {
        let now = Instant::now();
        let offset = now + delay - *self.0.get_or_init(|| now);
        now + delay - Duration::from_nanos_u128(offset.as_nanos() % TICK_GRID_STEP.as_nanos())
    }
}

/// Watches one direction of a connection.
#[derive(Default)]
pub(super) struct TransferMonitor {
    /// The direction's byte count at the last tick.
    pub(super) total_bytes: u64,
    stalled_ticks: u32,
    slow_ticks: u32,
}

impl TransferMonitor {
    /// Records one tick. `is_waiting` says that the server waits for the caller, and
    /// `is_memory_low` that the transfer holds memory which other connections need.
    pub(super) fn check_progress(
        &mut self,
        total_bytes: u64,
        is_waiting: bool,
        is_memory_low: bool,
    ) -> io::Result<()> {
        let moved_bytes = total_bytes - mem::replace(&mut self.total_bytes, total_bytes);
        let count_tick =
            |ticks: u32, is_counted| if is_waiting && is_counted { ticks + 1 } else { 0 };
        self.stalled_ticks = count_tick(self.stalled_ticks, moved_bytes == 0);
        self.slow_ticks = count_tick(self.slow_ticks, moved_bytes < MIN_BYTES_PER_TICK);
        if self.stalled_ticks >= MAX_STALLED_TICKS
            || is_memory_low && self.slow_ticks >= MAX_SLOW_TICKS
        {
            let message = format!(
                "the caller transferred under {MIN_BYTES_PER_TICK} bytes in each of {} ticks",
                self.slow_ticks
            );
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        }
        Ok(())
    }
}
