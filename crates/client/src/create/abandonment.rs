//! Recognizes or ends a creation that can never finish.

use truckee_format::WriteKey;
use truckee_protocol::{FileRequest, Request};
use truckee_quorum::RemoteFile;
use truckee_transport::Lane;

use crate::File;
use crate::salvage::has_only_empty_shares;

/// Asks the members of `remote` to remove their shares, unless those have a version or a proposal.
pub(super) fn release_shares(remote: &RemoteFile, key: &WriteKey) {
    let (placement, pool) = (remote.get_placement(), remote.get_pool());
    if pool.get_roster().feature_level >= FileRequest::RELEASE_ALLOCATION_FEATURE_LEVEL {
        let request = Request::File(placement.file_id, FileRequest::ReleaseAllocation);
        let key = Some(key.get_signing_key());
        for member in &placement.members {
            drop(pool.send(member.server, Lane::Interactive, request.clone(), key));
        }
    }
}

impl File {
    /// Asks the servers to remove the shares of a file from [`crate::Client::allocate_file`] now, and not
    /// after their timeout. Nobody may have written the file, or write it later. It waits for no reply.
    pub fn release_allocation(self) {
        if let Some(key) = self.get_capability().get_write_key() {
            release_shares(&self.shared.remote, key);
        }
    }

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
