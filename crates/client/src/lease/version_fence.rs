//! Fences a file for a lock's holder that may not commit, or has no write quorum.
//!
//! The fence is a lease under a client identifier of its own, so the client's other leases and its writes treat it
//! like any other client's.

use std::sync::Arc;

use futures::future::BoxFuture;
use tokio::time::sleep;
use truckee_format::Version;
use truckee_protocol::{FENCED_VERSION_COUNT, LEASE_LIFETIME, LeaseMode, ShareSet};

use super::lock_fence::Inspection;
use crate::{File, Lease, Result};

/// A file's version fence, and the generation of locks that it serves.
pub(super) struct HeldVersionFence {
    pub(super) lease: Lease,
    pub(super) generation: u64,
}

/// The box hides the future's type, which is recursive because an acquisition reads the file.
fn acquire_shared_lease(holder: File) -> BoxFuture<'static, Result<Lease>> {
    Box::pin(async move { holder.acquire_lease(LeaseMode::Shared).await })
}

impl File {
    /// Keeps the versions after `read_version`, which a read under the locks of `generation` has returned, from
    /// changing the contents while the client has a lock.
    pub(super) async fn acquire_version_fence(
        &self,
        read_version: Version,
        generation: u64,
    ) -> Result<()> {
        let last_version = Version(read_version.0.saturating_add(FENCED_VERSION_COUNT));
        let shared = Arc::new(self.shared.to_version_fence_holder(last_version));
        let holder = File::new(shared, self.get_capability().clone());
        match acquire_shared_lease(holder).await {
            Ok(lease) => {
                let fence = Arc::new(HeldVersionFence { lease, generation });
                *self.shared.lock_fence.version_fence.lock() = Arc::downgrade(&fence);
                self.spawn_task(self.clone().hold_version_fence(fence, last_version));
            }
            Err(_) if self.shared.remote.get_highest_version() >= last_version => {
                self.shared.lock_fence.record_fence(generation)
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Keeps `fence` until the client has no lock, or no earlier proposal can win a version.
    async fn hold_version_fence(self, fence: Arc<HeldVersionFence>, last_version: Version) {
        let state = &self.shared.lock_fence;
        loop {
            // Every proposal of an earlier holder has arrived or expired after this time.
            sleep(LEASE_LIFETIME).await;
            if fence.lease.is_lost() {
                return;
            } else if self.is_settled_through(last_version).await {
                return state.record_fence(fence.generation);
            }
            // A lock that is registered after this check must not find the fence.
            let mut current = state.version_fence.lock();
            if !state.has_locks() {
                if current.as_ptr() == Arc::as_ptr(&fence) {
                    *current = Default::default();
                }
                return;
            }
        }
    }

    /// Returns whether `last_version` is decided, or no member holds an undecided proposal. Liars alone can finish
    /// one only if k is at most f.
    async fn is_settled_through(&self, last_version: Version) -> bool {
        let remote = &self.shared.remote;
        let known_version = remote.get_highest_version();
        if known_version >= last_version {
            return true;
        }
        let mut inspection = Inspection::start(&self.shared, self.get_deadline());
        let (placement, mut non_holders) = (inspection.get_placement(), ShareSet::default());
        while let Ok(Some((index, report))) = inspection.receive_report(None).await {
            let acceptor = &report.acceptor;
            let mut proposals = acceptor.accepted.iter();
            let root_version = truckee_protocol::get_root_version(acceptor.latest_root.as_ref());
            if proposals.any(|held| held.body.version > root_version.max(known_version)) {
                return false;
            }
            non_holders.insert(index);
            if non_holders == placement.get_all_shares() {
                return placement.encoding.needed_shares() > placement.encoding.tolerated_liars();
            }
        }
        false
    }
}
