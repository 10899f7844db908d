//! A plain model of a share's versions, and a store that can be crashed and reopened.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use tokio::task::JoinHandle;
use truckee_format::{
    Ballot, Change, Encoding, EncryptedMetadata, FileId, Hash, NodeId, Payload, Proposal,
    ProposalBody, ProposalKind, PublicKey, RecordRun, RetainedEntry, RetainedList, RetainedUpdate,
    SegmentRange, ShareIndex, Signature, Signed, SignedProposal, SignedRoot, StagingId, Stamp,
    StampRange, Version, View, WriteId, compute_segment_hashes, hash_children, list_siblings,
};
use truckee_store::{
    BlockKind, Disk, FoundBlock, MemoryDisk, PowerLoss, Result, Share, ShareGuard, StagingBase,
    Store, StoreError, StoreOptions, find_blocks,
};

pub const SHARE_INDEX: ShareIndex = ShareIndex(3);
pub const FILE_ID: FileId = build_file_id(7);
pub const RECORDS_PATH: &str = "records.0";
pub const METADATA_PATH: &str = "metadata.0";
pub const SLOT_BYTES: u64 = 1536;
/// The store checks no signatures.
const SIGNATURE: Signature = Signature([0; 64]);

pub const fn build_file_id(number: u8) -> FileId {
    FileId(PublicKey([number; 32]))
}

/// Returns the default encoding as a stored file has it: not adaptive.
fn build_encoding() -> Encoding {
    Encoding::new(3, 10, 2, 4096).unwrap()
}

/// Any bytes are a valid record: they determine the segment hash.
fn build_record(tag: u64, segment: u64) -> Vec<u8> {
    let pattern = [(!tag).to_le_bytes(), segment.to_le_bytes()].concat();
    pattern.repeat(build_encoding().record_bytes() / pattern.len())
}

/// One version of a share: the tag and hash of each segment that is not a hole.
#[derive(Clone, Default)]
pub struct Content {
    pub root: Option<Arc<SignedRoot>>,
    pub segments: BTreeMap<u64, (u64, Hash)>,
    /// The versions in the root's retained list.
    pub listed: BTreeMap<Version, Arc<Content>>,
}

/// A proposal with everything needed to accept, install or verify it.
#[derive(Clone)]
pub struct Candidate {
    pub proposal: Arc<SignedProposal>,
    pub payload: Payload,
    pub content: Content,
}

impl Candidate {
    pub fn get_root(&self) -> Arc<SignedRoot> {
        self.content.root.clone().unwrap()
    }

    /// Changes the proposal's body, and rebuilds its root.
    pub fn update_body(mut self, update: impl FnOnce(&mut ProposalBody)) -> Self {
        let tree_root = self.content.compute_hash(NodeId::ROOT);
        let body = &mut Arc::make_mut(&mut self.proposal).content.body;
        update(body);
        let root = body.build_root(build_encoding(), tree_root);
        self.content.root = Some(Arc::new(Signed::from_parts(root, SIGNATURE).into()));
        self
    }

    fn update_list(self) -> Self {
        let list = self.content.build_retained_list();
        self.update_body(|body| body.retained = RetainedUpdate::Replaced(list))
    }

    /// Adds `parent` to the retained list.
    pub fn retain_parent(mut self, parent: &Content) -> Self {
        let parent = Content { listed: BTreeMap::new(), ..parent.clone() };
        self.content.listed.insert(parent.get_version(), Arc::new(parent));
        self.update_list()
    }

    /// Removes `version` from the retained list.
    pub fn drop_version(mut self, version: Version) -> Self {
        self.content.listed.remove(&version);
        self.update_list()
    }

    pub fn offer_siblings(&self, share: &Share) {
        let nodes = list_siblings(self.proposal.body.changes.iter().map(|change| change.node));
        let low_nodes = nodes.into_iter().filter(|node| node.level < 4);
        let siblings: Vec<_> = low_nodes.map(|node| self.content.compute_hash(node)).collect();
        share.lock().offer_siblings(self.proposal.body.compute_digest(), &siblings);
    }

    pub fn build_with_ballot(&self, counter: u64) -> Arc<SignedProposal> {
        let mut proposal = SignedProposal::clone(&self.proposal);
        proposal.content.ballot.content.counter = counter;
        Arc::new(proposal)
    }
}

impl Content {
    pub fn get_version(&self) -> Version {
        self.root.as_ref().map_or(Version(0), |root| root.version)
    }

    pub fn compute_hash(&self, node: NodeId) -> Hash {
        let segments = node.get_segments();
        match self.segments.range(segments.start..segments.end).next() {
            None => Hash::HOLE,
            Some((_, (_, hash))) if node.level == 0 => *hash,
            Some(_) => {
                let [left, right] = node.get_children().map(|child| self.compute_hash(child));
                hash_children(&left, &right)
            }
        }
    }

    pub fn build_runs(&self, range: SegmentRange) -> Vec<RecordRun> {
        let segments: Vec<_> = self.segments.range(range.start..range.end).collect();
        let build_run = |run: &[(&u64, &(u64, Hash))]| {
            let records = run.iter().map(|(segment, (tag, _))| build_record(*tag, **segment));
            RecordRun {
                first_segment: *run[0].0,
                records: records.collect::<Vec<_>>().concat().into(),
            }
        };
        segments.chunk_by(|first, second| first.0 + 1 == *second.0).map(build_run).collect()
    }

    /// Returns the changes and runs that set `nodes` to this content.
    pub fn build_changes(&self, nodes: &[NodeId]) -> (Vec<Change>, Vec<RecordRun>) {
        let changes = nodes.iter().map(|&node| Change { node, hash: self.compute_hash(node) });
        let runs = nodes.iter().flat_map(|node| self.build_runs(node.get_segments()));
        (changes.collect(), runs.collect())
    }

    /// Builds the next version: `replaced` becomes holes, except for the segments of `written`.
    pub fn build_edit(
        &self,
        file_id: FileId,
        replaced: SegmentRange,
        written: impl IntoIterator<Item = u64>,
        tag: u64,
    ) -> Candidate {
        self.build_edits(file_id, &[replaced], written, tag)
    }

    /// Like [`Content::build_edit`], for several ascending ranges.
    pub fn build_edits(
        &self,
        file_id: FileId,
        replaced: &[SegmentRange],
        written: impl IntoIterator<Item = u64>,
        tag: u64,
    ) -> Candidate {
        let encoding = build_encoding();
        let mut content = self.clone();
        for range in replaced {
            content.segments.retain(|segment, _| !(range.start..range.end).contains(segment));
        }
        for segment in written {
            let record = build_record(tag, segment);
            let hash = compute_segment_hashes(&encoding, SHARE_INDEX, segment, &record)[0];
            content.segments.insert(segment, (tag, hash));
        }
        let nodes: Vec<_> = replaced.iter().flat_map(SegmentRange::list_covering_nodes).collect();
        let (changes, runs) = content.build_changes(&nodes);
        let body = ProposalBody {
            version: self.get_version().get_next(),
            parent: self.root.as_ref().map_or(Hash::HOLE, |root| root.compute_digest()),
            size: 0,
            metadata: EncryptedMetadata::default(),
            changes,
            retained: RetainedUpdate::Unchanged(
                self.root.as_ref().map_or(Hash::HOLE, |root| root.retained_digest),
            ),
            ..ProposalBody::from_parent(file_id, None, WriteId(tag.into()), ProposalKind::Legacy)
        };
        let root = body.build_root(encoding, content.compute_hash(NodeId::ROOT));
        content.root = Some(Arc::new(Signed::from_parts(root, SIGNATURE).into()));
        let ballot = Signed::from_parts(Ballot { counter: 1, writer_id: 1 }, SIGNATURE).into();
        let proposal =
            Arc::new(Signed::from_parts(Proposal { ballot, body, is_repeated: false }, SIGNATURE));
        Candidate { proposal, payload: Payload { staging: None, runs }, content }
    }

    pub fn build_retained_list(&self) -> Arc<RetainedList> {
        let entries = self.listed.values().map(|content| RetainedEntry {
            stamps: Some(StampRange { after: Stamp(0), through: Stamp(1) }),
            ..RetainedEntry::from_root(content.root.as_ref().unwrap(), 0)
        });
        Arc::new(RetainedList::new(entries.collect()).unwrap())
    }

    /// Builds the next version with the segments of `source`, which it takes from `staging_id`.
    pub fn build_restore(&self, source: &Content, staging_id: StagingId) -> Candidate {
        let root = source.root.as_ref().unwrap();
        let mut candidate = self.build_edits(root.file_id, &[], [], 0);
        candidate.content.segments = source.segments.clone();
        candidate.payload.staging = Some(staging_id);
        let change = Change { node: NodeId::ROOT, hash: root.tree_root };
        candidate.update_body(|body| body.changes = vec![change])
    }

    pub fn build_deletion(&self, file_id: FileId) -> Candidate {
        let candidate = self.build_edit(file_id, NodeId::ROOT.get_segments(), [], 0);
        candidate.update_body(|body| body.deleted = true)
    }

    /// Returns the nodes of `level` in which this content differs from `other`.
    pub fn list_differences(&self, other: &Content, level: u8) -> Vec<NodeId> {
        let (own, other) = (&self.segments, &other.segments);
        let segments = own.keys().chain(other.keys()).filter(|key| own.get(key) != other.get(key));
        let indexes: BTreeSet<u64> = segments.map(|segment| segment >> level).collect();
        indexes.into_iter().map(|index| NodeId { level, index }).collect()
    }

    pub fn build_write(&self, start: u64, end: u64) -> Candidate {
        self.build_edit(FILE_ID, SegmentRange::new(start, end), start..end, self.get_version().0)
    }

    pub fn build_hole(&self, start: u64, end: u64) -> Candidate {
        self.build_edit(FILE_ID, SegmentRange::new(start, end), [], self.get_version().0)
    }

    /// Asserts that `view` has this content in `range`.
    pub fn verify_range(&self, guard: &ShareGuard, view: View, range: SegmentRange) -> Result<()> {
        let data = guard.read_range(view, range, true)?;
        let tree_root = self.root.as_ref().map_or(Hash::HOLE, |root| root.tree_root);
        assert!(data.proves_leaves(range, &tree_root), "invalid proof of {range:?} in {view:?}");
        let runs = self.build_runs(range);
        let expected = runs.iter().map(|run| &run.records[..]).collect::<Vec<_>>().concat();
        assert!(*data.records == *expected, "wrong records of {range:?} in {view:?}");
        Ok(())
    }

    /// Asserts that `view` has exactly this content.
    pub fn verify_view(&self, guard: &ShareGuard, view: View) -> Result<()> {
        let mut chunks: Vec<u64> = self.segments.keys().map(|segment| segment / 128).collect();
        chunks.push(0);
        chunks.dedup();
        chunks.into_iter().try_for_each(|index| {
            // An unaligned read comes first, so that the cache holds parts of groups.
            let inner = SegmentRange::new(128 * index + 42, 128 * index + 103);
            let unproven = guard.read_records(view, inner)?;
            self.verify_range(guard, view, NodeId { level: 7, index }.get_segments())?;
            let proven = guard.read_range(view, inner, true)?;
            assert!(
                unproven.leaves == proven.leaves && unproven.records == proven.records,
                "{inner:?}"
            );
            Ok(())
        })
    }

    /// Asserts that the share retains this version, with its root.
    pub fn verify_retained(&self, share: &Share) {
        assert_eq!(share.lock().get_retained_root(self.get_version()), self.root.as_ref());
        self.verify_view(&share.lock(), View::Retained(self.get_version())).unwrap();
    }

    pub fn verify_version(&self, share: &Share) -> Result<()> {
        self.verify_view(&share.lock(), View::Version(self.get_version()))
    }
}

/// Accepts and commits `candidate`.
pub fn apply_candidate(share: &Share, candidate: Candidate) -> Content {
    let mut guard = share.lock();
    guard.accept(candidate.proposal.clone(), &candidate.payload).unwrap();
    guard.record_root(candidate.get_root()).unwrap();
    assert_eq!(guard.get_applied_root(), Some(&candidate.get_root()));
    candidate.content
}

/// Moves the candidate's records into a sealed staging.
pub async fn stage_candidate(
    share: &Share,
    candidate: &mut Candidate,
    staging_id: StagingId,
) -> Result<()> {
    share.lock().create_staging(staging_id, StagingBase::Empty)?;
    for run in std::mem::take(&mut candidate.payload.runs) {
        share.lock().stage_records(staging_id, &run)?;
    }
    candidate.payload.staging = Some(staging_id);
    share.seal_staging(staging_id).await
}

/// Stores the listed version `target` as its difference from `base`, which the share has.
pub fn install_difference(share: &Share, target: &Content, base: &Content) -> Result<()> {
    let (mut guard, staging_id) = (share.lock(), StagingId(8));
    guard.create_staging(staging_id, StagingBase::Retained(base.get_version()))?;
    for node in target.list_differences(base, 4) {
        guard.stage_hole(staging_id, node)?;
        for run in target.build_runs(node.get_segments()) {
            guard.stage_records(staging_id, &run)?;
        }
    }
    guard.close_staging(staging_id)?;
    guard.install_retained(target.root.clone().unwrap(), staging_id)
}

/// Builds the child of `parent` that restores `source`, and seals its staging.
pub fn stage_restore(share: &Share, parent: &Content, source: &Content) -> Result<Candidate> {
    let (mut guard, staging_id) = (share.lock(), StagingId(7));
    guard.create_staging(staging_id, StagingBase::Retained(source.get_version()))?;
    guard.close_staging(staging_id)?;
    Ok(parent.build_restore(source, staging_id))
}

/// A store and its background task.
pub struct RunningStore {
    pub store: Store,
    pub task: JoinHandle<StoreError>,
}

impl RunningStore {
    pub fn open(disk: Arc<dyn Disk>, options: StoreOptions) -> Result<Self> {
        let store = Store::open(disk, options)?;
        Ok(Self { task: tokio::spawn(store.run()), store })
    }

    pub fn open_small(disk: &MemoryDisk) -> Self {
        Self::open(Arc::new(disk.clone()), StoreOptions::build_small()).unwrap()
    }

    /// Simulates a killed process.
    pub async fn kill_process(self) {
        self.task.abort();
        let _ = self.task.await;
    }

    pub async fn cycle_power(self, disk: &MemoryDisk) -> Self {
        self.kill_process().await;
        disk.lose_power(PowerLoss::DropUnsynced);
        Self::open_small(disk)
    }

    pub fn create_share(&self, file_id: FileId) -> Arc<Share> {
        self.store.create_share(file_id, build_encoding(), SHARE_INDEX, Bytes::new()).unwrap()
    }

    pub fn get_share(&self) -> Arc<Share> {
        self.store.get_share(FILE_ID).unwrap().unwrap()
    }

    pub async fn sync_share(&self, share: &Share) {
        let position = share.lock().get_log_position();
        self.store.wait_until_durable(position).await.unwrap();
    }

    pub async fn checkpoint_all(&self) {
        self.store.wait_until_checkpointed().await.unwrap();
    }
}

/// Returns a new disk, its store and the share of [`FILE_ID`].
pub fn start_store() -> (MemoryDisk, RunningStore, Arc<Share>) {
    let disk = MemoryDisk::new(1);
    let running = RunningStore::open_small(&disk);
    let share = running.create_share(FILE_ID);
    (disk, running, share)
}

pub fn read_file(disk: &MemoryDisk, path: &str) -> Vec<u8> {
    let file = disk.open_file(path).unwrap();
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

/// Returns every intact copy of the blocks of `kind`, including those that are no longer used.
pub fn list_blocks(disk: &MemoryDisk, kind: BlockKind) -> Vec<FoundBlock> {
    let blocks = find_blocks(&read_file(disk, METADATA_PATH));
    blocks.into_iter().filter(|block| block.kind == kind).collect()
}

/// Flips one bit of `block`. A second call restores it.
pub fn corrupt_block(disk: &MemoryDisk, block: &FoundBlock) {
    assert!(disk.corrupt_byte(METADATA_PATH, block.offset + block.length - 1));
}

/// Returns the disk space of the first records file.
pub fn measure_record_space(disk: &MemoryDisk) -> u64 {
    disk.open_file(RECORDS_PATH).unwrap().get_allocated_bytes().unwrap()
}

/// Asserts that the records file occupies no more than `slot_count` slots and some partial pages.
pub fn assert_record_space(disk: &MemoryDisk, slot_count: u64) {
    let (actual_bytes, min_bytes) = (measure_record_space(disk), slot_count * SLOT_BYTES);
    assert!(
        (min_bytes..=min_bytes + min_bytes / 8).contains(&actual_bytes),
        "{slot_count} slots occupy {actual_bytes} bytes"
    );
}
