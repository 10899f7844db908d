//! Recognizes a creation that can never finish.

use crate::File;
use crate::salvage::has_only_empty_shares;

impl File {
    /// Returns whether the file has no version and can never get one, because the roster has revoked
    /// too many of its servers. The others discard it.
    pub async fn is_creation_abandoned(&self) -> bool {
        let (placement, pool) = (self.shared.remote.get_placement(), self.shared.remote.get_pool());
        !placement.quorums.is_write_quorum(placement.get_live_shares(&pool.get_roster()))
            && self.has_no_version().await
    }

    /// Returns whether a read quorum reports no version. Without one, no server that answers may have one.
    pub async fn has_no_version(&self) -> bool {
        let remote = &self.shared.remote;
        match remote.read_latest(None, self.get_deadline()).await {
            Ok(latest) => latest.root.is_none(),
            Err(_) => {
                let (pool, file_id) = (remote.get_pool().clone(), remote.get_placement().file_id);
                has_only_empty_shares(pool, file_id, self.shared.timeout).await
            }
        }
    }
}
