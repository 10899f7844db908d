//! A client's side of cache leases. [`crate::CacheGrants`] is the share's side.

use std::sync::Arc;
use std::time::Duration;

use truckee_format::{ShareIndex, SignedProposal, Version};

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
    /// While the lease lasts, only the holder's proposals decide a version above this one.
    granted_version: Version,
    /// The highest version that they may decide.
    proposed_version: Version,
}

/// What a share held when it granted a lease.
#[derive(Clone, Copy, Debug)]
pub struct CacheGrant<'a> {
    /// The version of its latest root.
    pub version: Version,
    /// Its last accepted proposal.
    pub accepted: Option<&'a SignedProposal>,
}

/// The cache lease that all of one client's handles to one file share.
#[derive(Clone, Debug)]
pub struct CacheLeaseHolder {
    /// The identifier of the last round.
    id: CacheLeaseId,
    lease: Option<CacheLease>,
    /// The highest version that the holder has proposed.
    own_version: Version,
    /// Its proposal of that version, unless it has sent several bodies.
    own_proposal: Option<Arc<SignedProposal>>,
}

impl CacheLeaseHolder {
    /// Creates a holder without a lease. `holder` must be random.
    pub fn new(holder: u64) -> Self {
        Self {
            id: CacheLeaseId { holder, serial: 0 },
            lease: None,
            own_version: Version(0),
            own_proposal: None,
        }
    }

    fn get_valid_lease(&self, now: BootTime) -> Option<&CacheLease> {
        self.lease.as_ref().filter(|lease| lease.is_granted && now < lease.expiry)
    }

    /// Returns whether no version above `version` is decided. Read `now` after the cached version.
    pub fn is_latest(&self, version: Version, now: BootTime) -> bool {
        self.get_valid_lease(now)
            .is_some_and(|lease| version >= lease.granted_version.max(lease.proposed_version))
    }

    /// Returns the holder's proposal of the successor of `version`, if nothing else above `version` is decided.
    pub fn find_only_successor(&self, version: Version, now: BootTime) -> Option<&SignedProposal> {
        let is_only = version >= self.get_valid_lease(now)?.granted_version
            && self.own_version.0.checked_sub(1) == Some(version.0);
        self.own_proposal.as_deref().filter(|_| is_only)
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

    /// Records the answer of a share to the request for `id`. A proposal that it holds may already
    /// have its vote, so the holder's own suspends the lease, and another client's undecided one voids the grant.
    pub fn record_answer(
        &mut self,
        id: CacheLeaseId,
        (placement, index): (&Placement, ShareIndex),
        grant: Option<CacheGrant>,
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
                proposed_version: lease.proposed_version,
                ..CacheLease::default()
            };
        }
        let Some(CacheGrant { version, accepted }) = grant else {
            return lease.declining_shares.insert(index);
        };
        if let Some(pending) = accepted.filter(|it| it.body.version > version) {
            if pending.body.version < self.own_version {
                lease.granted_version = lease.granted_version.max(pending.body.version);
            } else if self.own_proposal.as_ref().is_some_and(|own| own.body == pending.body) {
                lease.proposed_version = self.own_version;
            } else {
                return lease.declining_shares.insert(index);
            }
        }
        lease.granting_shares.insert(index);
        lease.granted_version = lease.granted_version.max(version);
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

    /// Suspends the lease or the open round until the client knows the version of `proposal`, which it is
    /// about to send. Returns the lease that the proposal names.
    pub fn suspend_lease(&mut self, proposal: &Arc<SignedProposal>) -> CacheLeaseId {
        let version = proposal.body.version;
        self.lease.iter_mut().for_each(|it| it.proposed_version = it.proposed_version.max(version));
        if version > self.own_version {
            (self.own_version, self.own_proposal) = (version, Some(proposal.clone()));
        } else {
            self.own_proposal.take_if(|own| own.body != proposal.body);
        }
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
