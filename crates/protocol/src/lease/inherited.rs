//! The leases that a share knows only from a [`crate::LeaseRecord`]: its own after a restart, or its
//! peers' after a move. Each lasts until it expires, or its holder renews or releases it.

use std::collections::BTreeMap;
use std::time::Duration;

use truckee_format::FileId;

use super::record::convert_to_ms;
use crate::{ClientId, LEASE_LIFETIME, LeaseCaller, LeaseClaim, LeaseMode, RecordedLease};

#[derive(Clone, Debug, Default)]
pub(super) struct InheritedLeases {
    /// Each lease with its expiry.
    files: BTreeMap<FileId, Vec<(RecordedLease, Duration)>>,
}

impl RecordedLease {
    fn is_held_by(&self, caller: LeaseCaller, client_id: ClientId) -> bool {
        (self.claim.client_id, self.claim.credential.key) == (client_id, caller.key)
            && client_id != ClientId::LEASE_EXEMPT
            && (caller.is_writer || !self.is_writer)
    }
}

impl InheritedLeases {
    /// Adds `lease`, whose lifetime counts from `start_time`.
    pub(super) fn add_lease(
        &mut self,
        file_id: FileId,
        lease: RecordedLease,
        start_time: Duration,
    ) {
        let lifetime = Duration::from_millis(lease.lifetime_ms.into()).min(LEASE_LIFETIME);
        let leases = self.files.entry(file_id).or_default();
        let is_equal = |other: &RecordedLease| {
            *other == RecordedLease { lifetime_ms: other.lifetime_ms, ..lease.clone() }
        };
        match leases.iter_mut().find(|(other, _)| is_equal(other)) {
            Some((_, expiry)) => *expiry = (start_time + lifetime).max(*expiry),
            None => leases.push((lease, start_time + lifetime)),
        }
    }

    /// Returns the unexpired leases, with their remaining lifetimes.
    pub(super) fn list_leases(
        &self,
        file_id: FileId,
        now: Duration,
    ) -> impl Iterator<Item = RecordedLease> {
        let leases = self.files.get(&file_id).into_iter().flatten();
        leases.filter(move |(_, expiry)| now < *expiry).map(move |(lease, expiry)| RecordedLease {
            lifetime_ms: convert_to_ms(*expiry - now),
            ..lease.clone()
        })
    }

    /// Returns a lease of another client that excludes `mode`, and a proven one if possible.
    pub(super) fn find_conflict(
        &self,
        file_id: FileId,
        client_id: ClientId,
        mode: LeaseMode,
        now: Duration,
    ) -> Option<RecordedLease> {
        let leases = self.list_leases(file_id, now);
        leases.filter(|it| it.claim.excludes_client(client_id, mode)).max_by_key(|it| it.is_proven)
    }

    /// Returns the entry of the lease that `claim` renews, and a proven one if possible.
    pub(super) fn find_own_lease(
        &self,
        file_id: FileId,
        caller: LeaseCaller,
        claim: &LeaseClaim,
        now: Duration,
    ) -> Option<RecordedLease> {
        let leases = self.list_leases(file_id, now);
        let own = leases.filter(|lease| lease.is_held_by(caller, claim.client_id));
        own.filter(|it| it.claim.generation == claim.generation).max_by_key(|it| it.is_proven)
    }

    /// Removes the caller's entries up to `last_serial`, which is a generation and a mode serial.
    pub(super) fn remove_own_leases(
        &mut self,
        file_id: FileId,
        caller: LeaseCaller,
        client_id: ClientId,
        last_serial: (u64, u64),
    ) {
        let Some(leases) = self.files.get_mut(&file_id) else { return };
        leases.retain(|(lease, _)| {
            !lease.is_held_by(caller, client_id)
                || (lease.claim.generation, lease.claim.revision.mode_serial) > last_serial
        });
    }

    /// Marks the leases that satisfy `predicate` as unproven.
    pub(super) fn mark_unproven(
        &mut self,
        file_id: FileId,
        predicate: impl Fn(&RecordedLease) -> bool,
    ) {
        for (lease, _) in self.files.get_mut(&file_id).into_iter().flatten() {
            lease.is_proven &= !predicate(lease);
        }
    }

    pub(super) fn remove_file(&mut self, file_id: FileId) {
        self.files.remove(&file_id);
    }

    pub(super) fn remove_expired(&mut self, now: Duration) {
        self.files.retain(|_, leases| {
            leases.retain(|(_, expiry)| now < *expiry);
            !leases.is_empty()
        });
    }
}
