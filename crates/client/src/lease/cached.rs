//! Reads under a cache lease, which need no freshness round.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use truckee_format::{MAX_FILE_BYTES, SignedRoot};
use truckee_protocol::{BootTime, LeaseRequest};
use truckee_quorum::{LatestRead, Unavailable};

use super::requests::run_round;
use crate::file::require_version;
use crate::read::{MAX_UNPINNED_BYTES, clip_range};
use crate::{File, Operation, Result, VersionView};

/// Which reads of a handle use cache leases. Each value includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CacheScope {
    Nothing,
    Bytes,
    Attributes,
}

impl File {
    /// Returns a handle whose reads and [`File::get_status`] use cache leases.
    ///
    /// After one round trip they need no freshness round for about 2 s, and are still never stale:
    /// another client's write waits until this one has dropped its lease. Call
    /// [`crate::Client::flush_requests`] before the process exits, or that write waits for the expiry.
    /// See also [`crate::Client::restrict_cache_leases`].
    pub fn to_cached(&self) -> Self {
        match self.shared.allows_cached_handles.load(Ordering::Relaxed) {
            true => self.to_cache_scope(CacheScope::Attributes),
            false => self.to_uncached(),
        }
    }

    /// Returns a handle that uses no cache lease, even after [`crate::Client::with_read_leases`].
    pub fn to_uncached(&self) -> Self {
        self.to_cache_scope(CacheScope::Nothing)
    }

    /// Returns whether the handle's reads of bytes use cache leases.
    pub fn uses_read_leases(&self) -> bool {
        self.cache_scope >= CacheScope::Bytes
    }

    fn to_cache_scope(&self, cache_scope: CacheScope) -> Self {
        let mut file = self.clone();
        file.cache_scope = cache_scope;
        file
    }

    /// Returns a reader of the latest version if the client has a valid cache lease.
    pub fn get_cached_view(&self) -> Option<VersionView> {
        self.build_view(require_version(self.shared.remote.get_cached_root()).ok()?).ok()
    }

    /// Returns whether a freshness round of this file will probably confirm the cache lease of `other`.
    pub fn can_confirm_lease(&self, other: &Self) -> bool {
        self.shared.remote.can_confirm_lease(&other.shared.remote)
    }

    /// Returns whether `other` has a cache lease, and a round of this file since `time` has shown by the
    /// servers' clocks that no hypervisor had paused this machine during it.
    pub fn has_confirmed_lease(&self, other: &Self, time: BootTime) -> bool {
        self.shared.remote.has_confirmed_lease(&other.shared.remote, time)
    }

    /// Ends other clients' cache leases, and needs a write capability. Every write does this itself,
    /// but a caller that will write several files in turn can overlap the waits.
    pub async fn recall_cache_leases(&self) -> Result<()> {
        let request = LeaseRequest::RecallCached(self.shared.identity.get_client_id());
        run_round(&self.shared, request, Some(self.get_write_key()?.get_signing_key())).await.1
    }

    /// Runs the freshness round `read`, unless the handle's scope includes `scope` and a lease is valid.
    pub(crate) async fn read_in_scope<F: Future<Output = Result<LatestRead, Unavailable>>>(
        &self,
        scope: CacheScope,
        read: impl Fn() -> F,
    ) -> Result<LatestRead> {
        let read = &read;
        self.read_after_fence(|| async move {
            if self.cache_scope < scope || self.shared.snapshot.is_some() {
                return read().await;
            }
            self.shared.remote.read_cached(self.shared.identity.get_client_id(), read).await
        })
        .await
    }

    /// Reads up to `length` bytes at `offset` with no freshness round, if only this client's write in flight
    /// suspends the cache lease, and that changes neither them nor the size.
    pub(crate) async fn read_beside_own_write(
        &self,
        offset: u64,
        length: u64,
    ) -> Option<Result<(VersionView, Bytes)>> {
        let (remote, bytes) = (&self.shared.remote, clip_range(offset, length, MAX_FILE_BYTES));
        if !self.uses_read_leases()
            || length > MAX_UNPINNED_BYTES
            || self.get_read_key().is_err()
            || self.may_need_fence()
        {
            return None;
        }
        let segments = self.get_encoding().locate_bytes(bytes.start, bytes.end);
        let view = self.build_view(remote.find_root_beside_own_write(segments)?).ok()?;
        let timer = self.shared.observer.start_timer();
        match Box::pin(view.read(offset, length)).await {
            // The servers may have dropped the replaced version.
            Err(_) if remote.get_highest_version() > view.get_status().version => None,
            result => Some(timer.record_result(Operation::Read, result).map(|data| (view, data))),
        }
    }

    pub(crate) async fn fetch_root_in_scope(&self, scope: CacheScope) -> Result<Arc<SignedRoot>> {
        let timer = self.shared.observer.start_timer();
        let latest = self
            .read_in_scope(scope, || self.shared.remote.read_latest(None, self.get_deadline()))
            .await;
        let root = latest.and_then(|latest| require_version(latest.root));
        timer.record_result(Operation::Status, root)
    }
}
