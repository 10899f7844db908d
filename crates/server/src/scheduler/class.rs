//! The classes of work and their limits. journal/flow-control.md has the measurements behind them.

use std::time::Duration;

/// Large writes and repairs wait at this fill of the store. Checkpoints run unpaced just below it.
pub(super) const MAX_BULK_FILL: f64 = 0.82;
/// No pacing slows a server's copies below this rate, which rebuilds 2 of 40 racks with 9.4 TB on each
/// server in under a day. See journal/repair-scheduling.md.
pub(crate) const MIN_REPAIR_BYTES_PER_SECOND: u64 = 7 << 20;

/// Each class has its own queue, so none waits behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WorkClass {
    SmallRead,
    SmallWrite,
    BulkRead,
    BulkWrite,
    /// A copy without which a file has no spare voter.
    UrgentRepair,
    Repair,
    Scrub,
}

impl WorkClass {
    pub(super) const ALL: [Self; 7] = [
        Self::SmallRead,
        Self::SmallWrite,
        Self::BulkRead,
        Self::BulkWrite,
        Self::UrgentRepair,
        Self::Repair,
        Self::Scrub,
    ];

    /// Returns whether each credential has its own window. All share that of any other class.
    pub(crate) fn is_small(self) -> bool {
        matches!(self, Self::SmallRead | Self::SmallWrite)
    }

    pub(super) fn writes_records(self) -> bool {
        !matches!(self, Self::SmallRead | Self::BulkRead | Self::Scrub)
    }

    /// Returns the cost of `byte_count` bytes. A read needs its own device request, and edits share one.
    pub(super) fn compute_cost(self, byte_count: usize) -> u64 {
        byte_count as u64 + if self.writes_records() { 4 << 10 } else { 16 << 10 }
    }

    /// Returns the cost in progress at which further work waits. `is_contended` says that it would
    /// delay somebody else's small requests.
    pub(super) fn get_window(self, is_contended: bool) -> u64 {
        match self {
            _ if !is_contended => 8 << 20,
            Self::SmallWrite | Self::UrgentRepair => 1 << 20,
            _ => 256 << 10,
        }
    }

    /// Returns the store's fill at which work waits. Small edits get more room than other work, and so
    /// does a credential or class that `is_behind` its share. The last of the room is for votes.
    pub(super) fn get_fill_limit(self, is_behind: bool) -> f64 {
        match self {
            Self::SmallWrite if is_behind => 0.99,
            Self::SmallWrite => 0.92,
            _ if is_behind => 0.93,
            _ => MAX_BULK_FILL,
        }
    }

    /// Returns the pause after contended work that took `service_time`. The ratio is the class's
    /// guaranteed part of the disk's time. A loaded disk is slower, so the pause grows with the load.
    pub(super) fn compute_pause(self, service_time: Duration) -> Duration {
        let factor = match self {
            Self::SmallRead
            | Self::SmallWrite
            | Self::BulkRead
            | Self::BulkWrite
            | Self::UrgentRepair
            | Self::Repair => 0,
            Self::Scrub => 15,
        };
        service_time.min(Duration::from_secs(1)) * factor
    }
}
