//! What a client does when servers say that they are busy. Liars can say so too, so it only ever waits
//! or takes a slower path, and for a limited time.

use std::time::Duration;

use tokio::time::Instant;
use truckee_format::ShareIndex;
use truckee_protocol::{Placement, ShareSet};

use crate::RemoteFile;

/// How long one step waits for busy servers beyond its timeout.
pub const MAX_BUSY_WAIT: Duration = Duration::from_secs(100);
/// A busy server is waited for until it has finished nothing for this long. That keeps the report of
/// an unavailable file within 10 s of the last progress.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(7);
/// The same for a write that has been proposed, because giving up would leave its outcome unknown.
pub const PROPOSAL_STALL_TIMEOUT: Duration = Duration::from_secs(40);

impl RemoteFile {
    /// Returns the shares whose servers have just said that requests are waiting for their turn.
    pub fn get_busy_shares(&self, placement: &Placement) -> ShareSet {
        let shares = placement.get_all_shares().iter();
        shares.filter(|index| self.0.pool.is_busy(placement.get_member(*index).server)).collect()
    }

    /// Returns until when to wait for the share `index`: `stall_timeout` after its busy server last
    /// finished a request. It is `None` unless over f members, and so an honest one, have been busy
    /// within [`MAX_BUSY_WAIT`]. Earlier reports count, since servers drain at unequal speeds.
    pub fn get_busy_deadline(
        &self,
        placement: &Placement,
        index: ShareIndex,
        stall_timeout: Duration,
    ) -> Option<Instant> {
        let report = self.0.pool.get_busy_report(placement.get_member(index).server)?;
        let reports =
            placement.members.iter().filter_map(|it| self.0.pool.get_busy_report(it.server));
        let reporter_count = reports.filter(|it| it.time.elapsed() < MAX_BUSY_WAIT).count();
        let remaining_time = stall_timeout.saturating_sub(report.stall_duration);
        (reporter_count > placement.encoding.tolerated_liars())
            .then(|| report.time + remaining_time.min(STALL_TIMEOUT))
    }

    /// Returns the latest [`Self::get_busy_deadline`] among `shares`.
    pub fn get_last_busy_deadline(
        &self,
        placement: &Placement,
        shares: ShareSet,
        stall_timeout: Duration,
    ) -> Option<Instant> {
        shares.iter().filter_map(|it| self.get_busy_deadline(placement, it, stall_timeout)).max()
    }

    /// Returns whether over f of the file's servers are busy.
    pub fn are_servers_busy(&self) -> bool {
        let placement = self.get_placement();
        self.get_busy_shares(&placement).count_shares() > placement.encoding.tolerated_liars()
    }
}
