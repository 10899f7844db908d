//! Recognizes a creation that can never finish.

use crate::File;
use crate::salvage::has_only_empty_shares;

impl File {
    /// Returns whether the file has no version and can never get one, because the roster has revoked
    /// too many of its servers. The others discard it.
    pub async fn is_creation_abandoned(&self) -> bool {
        let (remote, deadline) = (&self.shared.remote, self.get_deadline());
        let (placement, pool) = (remote.get_placement(), remote.get_pool());
        let live_shares = placement.get_live_shares(&pool.get_roster());
        if placement.quorums.is_write_quorum(live_shares) {
            false
        } else if placement.quorums.is_read_quorum(live_shares) {
            remote.read_latest(None, deadline).await.is_ok_and(|latest| latest.root.is_none())
        } else {
            has_only_empty_shares(pool.clone(), placement.file_id, self.shared.timeout).await
        }
    }
}
