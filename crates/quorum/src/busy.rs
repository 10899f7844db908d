//! What a client does when servers say that they are busy. Liars can say so too, so it only ever waits
//! or takes a slower path, and for a limited time.

use std::time::Duration;

use truckee_protocol::{Placement, ShareSet};

use crate::RemoteFile;

/// How long one step waits for busy servers beyond its timeout.
pub const MAX_BUSY_WAIT: Duration = Duration::from_secs(100);

impl RemoteFile {
    /// Returns the shares whose servers have just said that requests are waiting for their turn.
    pub fn get_busy_shares(&self, placement: &Placement) -> ShareSet {
        let shares = placement.get_all_shares().iter();
        shares.filter(|index| self.0.pool.is_busy(placement.get_member(*index).server)).collect()
    }

    /// Like [`Self::get_busy_shares`], but empty unless over f members, and so an honest one, have been
    /// busy within [`MAX_BUSY_WAIT`]. Earlier reports count, since servers drain at unequal speeds.
    pub fn get_corroborated_busy_shares(&self, placement: &Placement) -> ShareSet {
        let busy_times =
            placement.members.iter().filter_map(|it| self.0.pool.get_busy_time(it.server));
        let reporter_count = busy_times.filter(|time| time.elapsed() < MAX_BUSY_WAIT).count();
        if reporter_count > placement.encoding.tolerated_liars() {
            self.get_busy_shares(placement)
        } else {
            ShareSet::default()
        }
    }

    /// Returns whether over f of the file's servers are busy.
    pub fn are_servers_busy(&self) -> bool {
        let placement = self.get_placement();
        self.get_busy_shares(&placement).count_shares() > placement.encoding.tolerated_liars()
    }
}
