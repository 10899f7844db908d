//! What colluding liars remember and share.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use truckee_format::{
    Encoding, FileId, RangeData, SegmentRange, ShareIndex, SignedBallot, SignedProposal, SignedRoot,
};
use truckee_protocol::{
    Confirmation, Epoch, FastVotes, FileRequest, LeaseClaim, LeaseRequest, RecoveryRequest,
    RecoveryStep, SignedPlacement,
};

/// The most records of each kind that are kept. The oldest half is never evicted.
const MAX_RECORD_COUNT: usize = 32;

/// An honest answer that a member once gave.
#[derive(Clone)]
pub(super) struct RangeRecord {
    pub(super) member_index: usize,
    pub(super) range: SegmentRange,
    pub(super) data: RangeData,
}

/// The signed records and blocks of one file, each list in the order of arrival.
#[derive(Default)]
pub(super) struct FileRecords {
    pub(super) placement: Option<Arc<SignedPlacement>>,
    pub(super) roots: Vec<Arc<SignedRoot>>,
    pub(super) ballots: Vec<SignedBallot>,
    pub(super) proposals: Vec<Arc<SignedProposal>>,
    /// Confirmations and recovery ballots, as a report would carry them.
    pub(super) votes: Vec<FastVotes>,
    /// The results of the coalition's own recoveries. Their certificates may be invalid.
    pub(super) certified_roots: Vec<Arc<SignedRoot>>,
    pub(super) claims: Vec<Arc<LeaseClaim>>,
    pub(super) ranges: Vec<RangeRecord>,
}

impl FileRecords {
    pub(super) fn get_encoding(&self) -> Option<Encoding> {
        let root_encoding = self.roots.first().map(|root| root.encoding);
        root_encoding.or(self.placement.as_ref().map(|placement| placement.encoding))
    }

    pub(super) fn get_epoch(&self) -> Epoch {
        self.placement.as_ref().map_or(Epoch(0), |placement| placement.epoch)
    }

    fn record_recovery(&mut self, request: &RecoveryRequest) {
        let mut votes =
            FastVotes { recovery_promise: Some(request.ballot.clone()), ..FastVotes::default() };
        match request.step.clone() {
            RecoveryStep::Promise => {}
            RecoveryStep::Accept(promises) | RecoveryStep::AcceptHashes { promises, .. } => {
                votes.recovery_proposal = Some(promises)
            }
            RecoveryStep::Confirm(acceptances) => {
                votes.confirmation = Some(Confirmation::Servers(acceptances))
            }
        }
        push_distinct(&mut self.proposals, &request.ballot.origin);
        push_distinct(&mut self.votes, &votes);
    }

    pub(super) fn get_newest_root(&self) -> Option<Arc<SignedRoot>> {
        self.roots.iter().max_by_key(|root| root.version).cloned()
    }

    /// Returns the share whose first record in `data` has the first segment hash in `data`.
    pub(super) fn find_share_index(
        &self,
        first_segment: u64,
        data: &RangeData,
    ) -> Option<ShareIndex> {
        let encoding = self.get_encoding()?;
        let record = data.records.get(..encoding.record_bytes())?;
        encoding.list_share_indexes().find(|index| {
            truckee_format::compute_segment_hashes(&encoding, *index, first_segment, record).first()
                == data.leaves.iter().find(|leaf| !leaf.is_hole())
        })
    }
}

pub(super) fn push_record<T>(records: &mut Vec<T>, record: T) {
    if records.len() == MAX_RECORD_COUNT {
        records.remove(MAX_RECORD_COUNT / 2);
    }
    records.push(record);
}

pub(super) fn push_distinct<T: PartialEq + Clone>(records: &mut Vec<T>, record: &T) {
    if !records.contains(record) {
        push_record(records, record.clone());
    }
}

#[derive(Default)]
pub(super) struct Memory {
    pub(super) files: BTreeMap<FileId, FileRecords>,
    member_count: usize,
    lie_count: u64,
}

/// The memory of one or more liars. Clones share it.
#[derive(Clone, Default)]
pub struct Coalition(Arc<Mutex<Memory>>);

impl Coalition {
    /// Returns the number of replies and connections that the members have changed.
    pub fn get_lie_count(&self) -> u64 {
        self.0.lock().lie_count
    }

    pub(super) fn count_lie(&self) {
        self.0.lock().lie_count += 1;
    }

    pub(super) fn add_member(&self) -> usize {
        let mut memory = self.0.lock();
        memory.member_count += 1;
        memory.member_count - 1
    }

    pub(super) fn lock_memory(&self) -> MutexGuard<'_, Memory> {
        self.0.lock()
    }

    pub(super) fn observe_request(&self, file_id: FileId, request: &FileRequest) {
        let mut memory = self.0.lock();
        let records = memory.files.entry(file_id).or_default();
        match request {
            FileRequest::Create { placement, .. }
            | FileRequest::InstallPlacement { placement, .. } => {
                records.placement = Some(placement.clone())
            }
            FileRequest::Promise { ballot, .. } => push_distinct(&mut records.ballots, ballot),
            FileRequest::Propose { parent, proposal, .. } => {
                parent.iter().for_each(|root| push_distinct(&mut records.roots, root));
                push_distinct(&mut records.proposals, proposal);
            }
            FileRequest::PromiseWithLease { ballot, claim, .. } => {
                push_distinct(&mut records.ballots, ballot);
                push_distinct(&mut records.claims, claim);
            }
            FileRequest::Lease { request: LeaseRequest::Acquire(claim), .. } => {
                push_distinct(&mut records.claims, claim)
            }
            FileRequest::Confirm(subject) => {
                let confirmation = Some(Confirmation::Writer(subject.clone()));
                push_distinct(
                    &mut records.votes,
                    &FastVotes { confirmation, ..Default::default() },
                );
            }
            FileRequest::Recover(request) => records.record_recovery(request),
            FileRequest::Commit { root, .. }
            | FileRequest::PublishRoot { root, .. }
            | FileRequest::Pin { root, .. }
            | FileRequest::ReadRange { root: Some(root), .. }
            | FileRequest::GetNodes { root: Some(root), .. } => {
                push_distinct(&mut records.roots, root);
            }
            _ => {}
        }
    }
}
