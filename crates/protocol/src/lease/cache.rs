//! Cache leases, which keep the result of a freshness round valid for a short term.
//!
//! A share that has granted one accepts no proposal of another client until it ends. R grants include
//! more honest shares than a write quorum can spare, so no version is decided meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BootTime, ClientId, ConnectionId, Refusal};

/// How long a share honours a cache lease.
pub const CACHE_LEASE_TERM: Duration = Duration::from_secs(2);

/// Names the cache lease of one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CacheLeaseId {
    /// A random number that names one client's cache of one file.
    pub holder: u64,
    /// Rises with each round. The holder has then stopped using its earlier leases.
    pub serial: u64,
}

impl CacheLeaseId {
    /// Returns whether a message that names `self` applies to the lease `other`.
    pub fn covers_lease(self, other: Self) -> bool {
        self.holder == other.holder && self.serial >= other.serial
    }
}

/// The part of a [`crate::HeadRequest`] that asks for a cache lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CacheLeaseRequest {
    /// The lease.
    pub id: CacheLeaseId,
    /// The identifier in the holder's ballots. It exempts no proposal from the lease.
    pub client_id: ClientId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Grant {
    request: CacheLeaseRequest,
    expiry: BootTime,
    is_recalled: bool,
}

/// The cache leases that one share has granted. They are only in memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct CacheGrants {
    /// The key has the connection, so that no other caller can replace or release a grant.
    grants: BTreeMap<(ConnectionId, u64), Grant>,
    /// The share grants nothing before this time, so that readers cannot starve a writer.
    next_grant_time: BootTime,
    /// The share accepts nothing before this time, since leases that it does not know may rely on it.
    next_vote_time: BootTime,
    unsent_recalls: Vec<(ConnectionId, CacheLeaseId)>,
}

impl CacheGrants {
    /// Returns the number of grants, including expired ones that are not removed yet.
    pub fn count_grants(&self) -> usize {
        self.grants.len()
    }

    /// Returns whether the state is equivalent to the default.
    pub fn is_idle(&self, now: BootTime) -> bool {
        self.grants.is_empty() && now >= self.next_grant_time.max(self.next_vote_time)
    }

    /// Forgets the expired grants.
    pub fn remove_expired(&mut self, now: BootTime) {
        self.grants.retain(|_, grant| now < grant.expiry);
    }

    /// Returns the recalls that the driver must send, and forgets them.
    pub fn take_recalls(&mut self) -> Vec<(ConnectionId, CacheLeaseId)> {
        std::mem::take(&mut self.unsent_recalls)
    }

    /// Stops acceptances for a term after the share restarted or joined at `start_time`.
    pub fn delay_votes(&mut self, start_time: BootTime) {
        self.next_vote_time = self.next_vote_time.max(start_time + CACHE_LEASE_TERM);
    }

    /// Records a grant unless a writer has been delayed lately, and returns whether it did.
    /// [`crate::machine::share::ShareMachine::grant_cache_lease`] has the other conditions.
    pub fn add_grant(
        &mut self,
        connection_id: ConnectionId,
        request: CacheLeaseRequest,
        now: BootTime,
    ) -> bool {
        let key = (connection_id, request.id.holder);
        let is_granted = now >= self.next_grant_time
            && self.grants.get(&key).is_none_or(|old| request.id.covers_lease(old.request.id));
        if is_granted {
            self.grants
                .insert(key, Grant { request, expiry: now + CACHE_LEASE_TERM, is_recalled: false });
        }
        is_granted
    }

    /// Ends the lease `id`, which its holder no longer uses.
    pub fn release_grant(&mut self, connection_id: ConnectionId, id: CacheLeaseId) {
        let key = (connection_id, id.holder);
        if self.grants.get(&key).is_some_and(|grant| id.covers_lease(grant.request.id)) {
            self.grants.remove(&key);
        }
    }

    /// Recalls the leases for which `is_exempt` is false, and fails while any of them lasts.
    pub fn recall_grants(
        &mut self,
        is_exempt: impl Fn(CacheLeaseRequest) -> bool,
        now: BootTime,
    ) -> Result<(), Refusal> {
        self.remove_expired(now);
        let mut result = Ok(());
        for ((connection_id, _), grant) in &mut self.grants {
            if !is_exempt(grant.request) {
                (result, self.next_grant_time) =
                    (Err(Refusal::CacheLeased), now + 2 * CACHE_LEASE_TERM);
                if !std::mem::replace(&mut grant.is_recalled, true) {
                    self.unsent_recalls.push((*connection_id, grant.request.id));
                }
            }
        }
        result
    }

    /// Fails unless the share may accept a proposal that names `named_lease`.
    pub fn admit_proposal(
        &mut self,
        named_lease: Option<CacheLeaseId>,
        now: BootTime,
    ) -> Result<(), Refusal> {
        let is_named =
            |request: CacheLeaseRequest| named_lease.is_some_and(|id| id.covers_lease(request.id));
        let result = self.recall_grants(is_named, now);
        if now < self.next_vote_time { Err(Refusal::Syncing) } else { result }
    }
}
