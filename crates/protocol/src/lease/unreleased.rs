//! The durable evidence that a lease has protected a change to another file, and has ended without a release.
//!
//! That change may still be undecided, so later holders fence the files that they read. A [`LeaseRecord`] counts
//! such leases in a *marker*: a last entry without a lifetime, whose `generation` is the count.

use std::sync::Arc;

use crate::{ClientId, LeaseClaim, LeaseMode, LeaseRecord, LeaseRevision, RecordedLease};

const MARKER_CLIENT_ID: ClientId = ClientId(u64::MAX);
/// The count in a report while the share has not logged its increment.
const UNLOGGED_COUNT: u64 = u64::MAX;

impl LeaseRevision {
    /// The bit of `range_serial` that a holder sets before its first change to another file.
    pub const PROTECTION_BIT: u64 = 1 << 63;
}

impl LeaseClaim {
    /// Returns whether the holder may have proposed a change to another file under this lease.
    pub fn protects_changes(&self) -> bool {
        self.revision.range_serial & LeaseRevision::PROTECTION_BIT != 0
    }
}

impl RecordedLease {
    pub(super) fn is_marker(&self) -> bool {
        self.claim.client_id == MARKER_CLIENT_ID && self.lifetime_ms == 0
    }

    fn build_marker(&self, count: u64) -> Self {
        let claim =
            LeaseClaim { client_id: MARKER_CLIENT_ID, generation: count, ..(*self.claim).clone() };
        Self { claim: Arc::new(claim), is_proven: true, lifetime_ms: 0, ..*self }
    }
}

impl LeaseRecord {
    fn find_marker(&self) -> Option<&RecordedLease> {
        self.leases.last().filter(|lease| lease.is_marker())
    }

    fn get_unreleased_count(&self) -> u64 {
        self.find_marker().map_or(0, |marker| marker.claim.generation)
    }

    pub(super) fn list_leases(&self) -> impl Iterator<Item = &RecordedLease> {
        self.leases.iter().filter(|lease| !lease.is_marker())
    }

    fn list_protecting_leases(&self) -> impl Iterator<Item = &RecordedLease> {
        self.list_leases().filter(|lease| lease.claim.protects_changes())
    }

    /// Returns whether the record has a lease or a break, apart from its marker.
    pub fn has_entries(&self) -> bool {
        self.last_break.is_some() || self.list_leases().next().is_some()
    }

    /// Returns a protecting lease that `next` lacks, unless `released` names its client and generation.
    fn find_ended_lease(
        &self,
        next: &Self,
        released: Option<(ClientId, u64)>,
    ) -> Option<&RecordedLease> {
        // The entry that stands for further leases takes the generation of any of them.
        let get_key = |lease: &RecordedLease| {
            (lease.claim.client_id, if lease.is_summary() { 0 } else { lease.claim.generation })
        };
        self.list_protecting_leases().find(|lease| {
            released.filter(|_| !lease.is_summary()) != Some(get_key(lease))
                && next.list_protecting_leases().all(|other| get_key(other) != get_key(lease))
        })
    }

    /// Adds the marker to a table's record, for a report of the share whose disk has `logged`.
    pub fn into_report(mut self, logged: &Self) -> Self {
        let marker = logged.find_ended_lease(&self, None).map(|it| it.build_marker(UNLOGGED_COUNT));
        self.leases.extend(marker.or_else(|| logged.find_marker().cloned()));
        self
    }

    /// Adds the marker to the durable record that replaces `logged`. `released` has the client and the
    /// generation of a lease that its holder has just released, and `inherited` the marker of the peers.
    pub fn into_successor(
        mut self,
        logged: &Self,
        released: Option<(ClientId, u64)>,
        inherited: Option<&RecordedLease>,
    ) -> Self {
        let ended = logged.find_ended_lease(&self, released).or(inherited);
        let marker = ended.map(|it| it.build_marker(logged.get_unreleased_count() + 1));
        self.leases.extend(marker.or_else(|| logged.find_marker().cloned()));
        self
    }

    /// Removes the marker, and returns it.
    pub fn take_marker(&mut self) -> Option<RecordedLease> {
        self.leases.pop_if(|lease| lease.is_marker())
    }

    /// Returns a marker if one of `records` has any. It is proven if over `liar_count` of them do.
    pub(super) fn merge_markers(records: &[&Self], liar_count: usize) -> Option<RecordedLease> {
        let markers = Vec::from_iter(records.iter().filter_map(|record| record.find_marker()));
        Some(RecordedLease { is_proven: markers.len() > liar_count, ..(*markers.first()?).clone() })
    }

    /// Returns how many protecting leases have ended without a release, for the holder `client_id` of a lease
    /// in `mode`. Returns `None` if the share has yet to count one, or to learn of its release.
    pub fn find_unreleased_count(&self, client_id: ClientId, mode: LeaseMode) -> Option<u64> {
        let is_rival = |lease: &RecordedLease| {
            lease.claim.protects_changes() && lease.claim.excludes_client(client_id, mode)
        };
        Some(self.get_unreleased_count())
            .filter(|count| *count != UNLOGGED_COUNT && !self.list_leases().any(is_rival))
    }
}
