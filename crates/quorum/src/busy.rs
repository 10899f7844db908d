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

    /// Returns whether over f of the file's servers are busy.
    pub fn are_servers_busy(&self) -> bool {
        let placement = self.get_placement();
        self.get_busy_shares(&placement).count_shares() > placement.encoding.tolerated_liars()
    }
}
