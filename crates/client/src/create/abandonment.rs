//! Recognizes a creation that can never finish.

use crate::File;

impl File {
    /// Returns whether the file has no version and can never get one, because the roster has revoked
    /// too many of its servers. The others discard it.
    pub async fn is_creation_abandoned(&self) -> bool {
        let (remote, deadline) = (&self.shared.remote, self.get_deadline());
        let has_write_quorum = || {
            let placement = remote.get_placement();
            placement
                .quorums
                .is_write_quorum(placement.get_live_shares(&remote.get_pool().get_roster()))
        };
        !has_write_quorum()
            && remote.read_latest(None, deadline).await.is_ok_and(|latest| latest.root.is_none())
    }
}
