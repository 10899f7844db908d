//! What colluding liars remember and share.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use truckee_format::{
    Encoding, FileId, RangeData, SegmentRange, ShareIndex, SignedBallot, SignedProposal, SignedRoot,
};
use truckee_protocol::{FileRequest, SignedPlacement};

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
    pub(super) ranges: Vec<RangeRecord>,
}

impl FileRecords {
    pub(super) fn get_encoding(&self) -> Option<Encoding> {
        let root_encoding = self.roots.first().map(|root| root.encoding);
        root_encoding.or(self.placement.as_ref().map(|placement| placement.encoding))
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
            FileRequest::Create(placement) => records.placement = Some(placement.clone()),
            FileRequest::Promise { ballot, .. } => push_distinct(&mut records.ballots, ballot),
            FileRequest::Propose { parent, proposal, .. } => {
                parent.iter().for_each(|root| push_distinct(&mut records.roots, root));
                push_distinct(&mut records.proposals, proposal);
            }
            FileRequest::Commit { root, .. }
            | FileRequest::Pin { root, .. }
            | FileRequest::ReadRange { root: Some(root), .. }
            | FileRequest::GetNodes { root: Some(root), .. } => {
                push_distinct(&mut records.roots, root);
            }
            _ => {}
        }
    }
}
