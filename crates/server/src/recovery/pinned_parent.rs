//! Frees the pinned parent of a version that was decided without the blocks of some voters.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_protocol::get_root_version;
use truckee_protocol::machine::Timer;
use truckee_protocol::machine::share::ShareHost;
use truckee_quorum::RemoteFile;

use crate::Server;
use crate::hosted_share::{HostedShare, LockedShare};

impl LockedShare<'_> {
    /// Returns whether the share pins a version before its latest root.
    pub(crate) fn has_pinned_parent(&self) -> bool {
        let latest_version = get_root_version(self.store.get_latest_root());
        self.get_pinned_parent().is_some_and(|version| version < latest_version)
    }
}

/// Frees the pinned parent if W shares store the latest version, and returns whether it is gone.
pub(super) async fn release_parent(server: &Server, hosted: &Arc<HostedShare>) -> bool {
    let (placement, root) = {
        let share = hosted.lock(server);
        (share.get_control().placement.clone(), share.store.get_latest_root().cloned())
    };
    let Some(root) = root else { return true };
    let remote = RemoteFile::new(server.pool.clone(), server.entropy.clone(), placement);
    let deadline = Instant::now() + Timer::PeerStraggler.get_duration(Duration::ZERO, 0);
    if remote.wait_until_stored(&root, deadline).await.is_err() {
        return false;
    }
    let mut share = hosted.lock(server);
    let pinned_parent = share.get_pinned_parent().filter(|version| *version >= root.version);
    share.log_pinned_parent(pinned_parent).is_ok()
}
