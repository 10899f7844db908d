//! A client's side of cache leases. [`crate::CacheGrants`] is the share's side.

use std::time::Duration;

use truckee_format::{ShareIndex, Version};

use crate::{BootTime, CACHE_LEASE_TERM, CacheLeaseId, Epoch, Placement, ShareSet};

/// How much earlier than the shares a holder ends its lease. chrony slews a clock by up to 8.3%.
const DRIFT_MARGIN: Duration = CACHE_LEASE_TERM.checked_div(10).expect("the divisor is not 0");

#[derive(Clone, Debug, Default)]
struct CacheLease {
    start_time: BootTime,
    expiry: BootTime,
    epoch: Epoch,
    granting_shares: ShareSet,
    declining_shares: ShareSet,
    /// Whether R shares have granted it. Until then its round is open.
    is_granted: bool,
    /// No version above this one is decided while the lease lasts.
    max_version: Version,
}

/// The cache lease that all of one client's handles to one file share.
#[derive(Clone, Debug)]
pub struct CacheLeaseHolder {
    /// The identifier of the last round.
    id: CacheLeaseId,
    lease: Option<CacheLease>,
}

impl CacheLeaseHolder {
    /// Creates a holder without a lease. `holder` must be random.
    pub fn new(holder: u64) -> Self {
        Self { id: CacheLeaseId { holder, serial: 0 }, lease: None }
    }

    fn get_valid_lease(&self, now: BootTime) -> Option<&CacheLease> {
        self.lease.as_ref().filter(|lease| lease.is_granted && now < lease.expiry)
    }

    /// Returns whether no version above `version` is decided. Read `now` after the cached version.
    pub fn is_latest(&self, version: Version, now: BootTime) -> bool {
        self.get_valid_lease(now).is_some_and(|lease| version >= lease.max_version)
    }

    /// Opens a round before any of its requests leaves, unless a lease is valid or suspended.
    pub fn begin_round(&mut self, now: BootTime) {
        if self.get_valid_lease(now).is_none() {
            self.id.serial += 1;
            let expiry = now + (CACHE_LEASE_TERM - DRIFT_MARGIN);
            self.lease = Some(CacheLease { start_time: now, expiry, ..CacheLease::default() });
        }
    }

    /// Returns the lease for which requests should ask now.
    pub fn get_open_round(&self) -> Option<CacheLeaseId> {
        self.lease.as_ref().filter(|lease| !lease.is_granted).map(|_| self.id)
    }

    /// Returns whether the last round got a lease that was not recalled, or there has been none.
    pub fn expects_grant(&self) -> bool {
        self.lease.as_ref().map_or(self.id.serial == 0, |lease| lease.is_granted)
    }

    /// Records the answer of a share to the request for `id`: its latest version if it has granted.
    pub fn record_answer(
        &mut self,
        id: CacheLeaseId,
        (placement, index): (&Placement, ShareIndex),
        granted_version: Option<Version>,
    ) {
        let is_open = self.get_open_round() == Some(id);
        let Some(lease) = self.lease.as_mut().filter(|it| is_open && it.epoch <= placement.epoch)
        else {
            return;
        };
        if lease.epoch < placement.epoch {
            *lease = CacheLease {
                start_time: lease.start_time,
                expiry: lease.expiry,
                epoch: placement.epoch,
                ..CacheLease::default()
            };
        }
        let Some(version) = granted_version else { return lease.declining_shares.insert(index) };
        lease.granting_shares.insert(index);
        lease.max_version = lease.max_version.max(version);
        lease.is_granted = placement.quorums.is_read_quorum(lease.granting_shares);
    }

    /// Returns the further shares to ask if the open round has a grant and can still get R. Otherwise one
    /// liar could deny every lease.
    pub fn select_further_shares(&self, placement: &Placement) -> ShareSet {
        let lease = self.lease.as_ref().filter(|lease| {
            !lease.is_granted
                && !lease.granting_shares.is_empty()
                && placement
                    .quorums
                    .is_read_quorum(placement.get_all_shares().difference(lease.declining_shares))
        });
        lease.map_or_else(ShareSet::default, |lease| {
            placement
                .get_all_shares()
                .difference(lease.granting_shares.union(lease.declining_shares))
        })
    }

    /// Suspends the lease until the client knows `version`, which it is about to propose, and cancels
    /// an open round. Returns the lease that the proposal names.
    pub fn suspend_lease(&mut self, version: Version) -> CacheLeaseId {
        self.lease.take_if(|lease| !lease.is_granted);
        self.lease.iter_mut().for_each(|lease| lease.max_version = lease.max_version.max(version));
        self.id
    }

    /// Drops the lease or the open round that `id` covers. Only then may the client release `id`.
    pub fn handle_recall(&mut self, id: CacheLeaseId) {
        self.lease.take_if(|_| id.covers_lease(self.id));
    }

    /// Ends a lease or a round that began before `pause_time`, at which the client has detected a pause.
    pub fn handle_pause(&mut self, pause_time: Option<BootTime>) {
        if let Some(lease) = self.lease.as_mut().filter(|it| Some(it.start_time) <= pause_time) {
            lease.expiry = lease.start_time;
        }
    }

    /// Returns when the round of the last lease began.
    pub fn get_start_time(&self) -> Option<BootTime> {
        Some(self.lease.as_ref()?.start_time)
    }

    /// Drops the lease, and returns it if a share may still honour it.
    pub fn take_lease(&mut self, now: BootTime) -> Option<CacheLeaseId> {
        self.lease.take().filter(|lease| now < lease.expiry + CACHE_LEASE_TERM).map(|_| self.id)
    }
}
