//! The copy of a file's leases that a share keeps on disk, and reports to its peers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Version, encode_to_vec};

use crate::{ClientId, LEASE_LIFETIME, LEASE_VALIDITY, LeaseClaim, LeaseRevision, LockedRanges};

/// The most leases that a record names. One unproven entry stands for all further ones.
pub const MAX_RECORDED_LEASES: usize = 16;

/// A lease that a share has granted or inherited.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RecordedLease {
    /// The claim, without the fields that a renewal changes.
    pub claim: Arc<LeaseClaim>,
    /// Whether the holder has the file's key.
    pub is_writer: bool,
    /// Whether an honest share has granted `claim`. Otherwise it delays requests, and refuses none.
    pub is_proven: bool,
    /// The last version whose contents another client may change.
    pub fence_version: Version,
    /// The remaining lifetime.
    pub lifetime_ms: u32,
}

impl RecordedLease {
    pub(crate) fn normalize_claim(claim: &LeaseClaim) -> Arc<LeaseClaim> {
        Arc::new(LeaseClaim {
            revision: LeaseRevision {
                range_serial: claim.revision.range_serial
                    & (LeaseRevision::PROTECTION_BIT | LeaseRevision::VERSION_FENCE_BIT),
                ..claim.revision
            },
            ranges: LockedRanges::default(),
            ticket: LeaseClaim::FIRST_TICKET,
            fence_version: Version(0),
            ..claim.clone()
        })
    }

    /// Returns whether this is the entry for the leases that a record does not name.
    pub(super) fn is_summary(&self) -> bool {
        self.claim.client_id == ClientId::LEASE_EXEMPT
    }

    /// Returns the number of `records` that have no lease of this holder.
    pub(super) fn count_denials(&self, records: &[&LeaseRecord]) -> usize {
        let may_record =
            |other: &Self| other.is_summary() || other.claim.client_id == self.claim.client_id;
        records.iter().filter(|record| !record.leases.iter().any(may_record)).count()
    }

    /// Makes this entry protect changes if `other` does.
    pub(super) fn merge_protection(&mut self, other: &LeaseClaim) {
        if other.protects_changes() && !self.claim.protects_changes() {
            Arc::make_mut(&mut self.claim).revision.range_serial |= LeaseRevision::PROTECTION_BIT;
        }
    }

    /// Makes this entry exclude whatever `other` excludes.
    fn merge_lease(&mut self, other: &Self) {
        if other.claim.mode > self.claim.mode {
            Arc::make_mut(&mut self.claim).mode = other.claim.mode;
        }
        self.merge_protection(&other.claim);
        self.fence_version = self.fence_version.min(other.fence_version);
        self.lifetime_ms = self.lifetime_ms.max(other.lifetime_ms);
    }
}

/// A break whose exclusion of readers has not ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RecordedBreak {
    /// Names the client that sent it.
    pub claim: Arc<LeaseClaim>,
    /// The whole duration of the exclusion.
    pub duration_ms: u32,
    /// Its remainder.
    pub exclusion_ms: u32,
    /// The time until every lease that it revoked would have expired.
    pub revocation_ms: u32,
}

/// The leases of one file that have not expired.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LeaseRecord {
    /// At most [`MAX_RECORDED_LEASES`] + 1 leases, and then any marker of unreleased ones.
    pub leases: Vec<RecordedLease>,
    /// The last break.
    pub last_break: Option<RecordedBreak>,
}

pub(super) fn convert_to_ms(duration: Duration) -> u32 {
    duration.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u32::MAX)
}

/// Returns the highest of `values` that more than `liar_count` of them reach, or 0.
fn select_credible(mut values: Vec<u32>, liar_count: usize) -> u32 {
    values.sort_unstable();
    values.into_iter().nth_back(liar_count).unwrap_or(0)
}

impl LeaseRecord {
    /// Names the first of `leases`, with precedence for proven ones and for writers.
    pub(super) fn new(mut leases: Vec<RecordedLease>, last_break: Option<RecordedBreak>) -> Self {
        leases.sort_by_key(|lease| {
            (
                !lease.is_proven,
                lease.claim.is_version_fence(),
                !lease.is_writer,
                lease.claim.client_id,
            )
        });
        let mut rest = leases.split_off(leases.len().min(MAX_RECORDED_LEASES)).into_iter();
        if let Some(mut summary) = rest.next() {
            rest.for_each(|lease| summary.merge_lease(&lease));
            // No holder has this identifier, so no renewal or release ends the entry.
            let claim = Arc::make_mut(&mut summary.claim);
            claim.client_id = ClientId::LEASE_EXEMPT;
            claim.revision.range_serial &= !LeaseRevision::VERSION_FENCE_BIT;
            leases.push(RecordedLease { is_proven: false, ..summary });
        }
        Self { leases, last_break }
    }

    /// Returns the time after which an entry of the record ends, unless it is renewed.
    pub fn get_next_change(&self) -> Option<Duration> {
        let break_times = self.last_break.iter().flat_map(|it| [it.exclusion_ms, it.revocation_ms]);
        let times = self.leases.iter().map(|lease| lease.lifetime_ms).chain(break_times);
        times.filter(|ms| *ms > 0).min().map(|ms| Duration::from_millis(ms.into()))
    }

    /// Returns the form for the disk, which no renewal changes. No clock measures a server's downtime,
    /// so each period starts again when the server does.
    pub fn into_durable(mut self) -> Self {
        let lifetime_ms = convert_to_ms(LEASE_LIFETIME);
        for lease in &mut self.leases {
            let is_credible = lease.is_proven || lease.is_summary();
            lease.lifetime_ms =
                if is_credible { lifetime_ms } else { convert_to_ms(LEASE_VALIDITY) };
        }
        if let Some(last) = &mut self.last_break {
            last.exclusion_ms = last.duration_ms;
            last.revocation_ms = if last.revocation_ms > 0 { lifetime_ms } else { 0 };
        }
        self
    }

    /// Returns whether a peer's record is within the limits.
    pub fn is_well_formed(&self) -> bool {
        let claims = self.leases.iter().map(|lease| &lease.claim);
        let mut claims = claims.chain(self.last_break.iter().map(|last| &last.claim));
        let marker_count = usize::from(self.leases.last().is_some_and(RecordedLease::is_marker));
        self.leases.len() <= MAX_RECORDED_LEASES + 1 + marker_count
            && claims.all(|it| it.check_size().is_ok())
    }

    /// Removes the unproven leases that `write_quorum` of the voters' `records` lack. An honest one of so
    /// many has every lease that a quorum has granted.
    pub fn remove_disproved(&mut self, records: &[&Self], write_quorum: usize) {
        self.leases.retain(|lease| lease.is_proven || lease.count_denials(records) < write_quorum);
    }

    /// Combines the `records` of different peers. A lease that a quorum has granted may be in only one
    /// of them, so the result has all. Those that at most `liar_count` peers report are unproven,
    /// and last only as long as a holder may rely on them.
    pub fn merge_records(records: &[&Self], liar_count: usize) -> Self {
        let breaks = Vec::from_iter(records.iter().filter_map(|it| it.last_break.as_ref()));
        let select_period = |get_ms: fn(&RecordedBreak) -> u32| {
            select_credible(breaks.iter().map(|last| get_ms(last)).collect(), liar_count)
        };
        let count_reports = |claim| breaks.iter().filter(|last| last.claim == claim).count();
        let last_break = breaks.iter().max_by_key(|last| count_reports(last.claim.clone()));
        let last_break = last_break.map(|last| RecordedBreak {
            claim: last.claim.clone(),
            duration_ms: select_period(|last| last.duration_ms),
            exclusion_ms: select_period(|last| last.exclusion_ms),
            revocation_ms: select_period(|last| last.revocation_ms),
        });
        let last_break = last_break.filter(|last| last.exclusion_ms > 0);
        let is_revoking =
            |last: &Option<RecordedBreak>| last.as_ref().is_some_and(|it| it.revocation_ms > 0);

        let mut reports = BTreeMap::new();
        for (position, record) in records.iter().enumerate() {
            // A peer that has missed a break still reports the leases that it revoked.
            let is_current = is_revoking(&record.last_break) || !is_revoking(&last_break);
            for lease in record.list_leases() {
                let key = (encode_to_vec(&lease.claim), lease.is_writer);
                let (merged, witnesses) =
                    reports.entry(key).or_insert((lease.clone(), BTreeMap::new()));
                merged.merge_lease(lease);
                witnesses.insert(position, (lease.lifetime_ms, lease.is_proven && is_current));
            }
        }
        let leases = reports.into_values().map(|(mut lease, witnesses)| {
            lease.is_proven =
                witnesses.values().filter(|(_, is_proven)| *is_proven).count() > liar_count;
            if !lease.is_proven {
                let lifetimes = witnesses.values().map(|(lifetime_ms, _)| *lifetime_ms).collect();
                let limit_ms =
                    select_credible(lifetimes, liar_count).max(convert_to_ms(LEASE_VALIDITY));
                lease.lifetime_ms = lease.lifetime_ms.min(limit_ms);
            }
            lease
        });
        let mut record = Self::new(leases.collect(), last_break);
        record.leases.extend(Self::merge_markers(records, liar_count));
        record
    }
}
