//! The plaintext that a client has just read or written, so that an edit of part of a segment needs no
//! read. It serves only edits: a read always asks the servers.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use parking_lot::Mutex;
use truckee_format::{Change, FileId, Hash, Root, SegmentRange, Version};

const MAX_FILE_COUNT: usize = 256;
const MAX_TOTAL_BYTES: usize = 16 << 20;
const MAX_FILE_BYTES: usize = 2 << 20;
const MAX_FILE_RUN_COUNT: usize = 128;

/// Consecutive whole segments.
pub(crate) struct SegmentRun {
    pub(crate) segments: SegmentRange,
    /// `None` if the segments have changed to unknown bytes.
    pub(crate) plaintext: Option<Bytes>,
}

/// The cached segments of all files of one client.
#[derive(Default)]
pub(crate) struct SegmentCache(Mutex<State>);

#[derive(Default)]
struct State {
    files: BTreeMap<FileId, FileSegments>,
    byte_count: usize,
    update_count: u64,
}

/// Segments of the tree `tree_root`.
struct FileSegments {
    version: Version,
    tree_root: Hash,
    /// A later run overrides an earlier one, so runs are evicted in the order of their arrival.
    runs: VecDeque<SegmentRun>,
    byte_count: usize,
    last_update: u64,
}

impl SegmentRun {
    fn count_bytes(&self) -> usize {
        self.plaintext.as_ref().map_or(0, Bytes::len)
    }
}

impl FileSegments {
    fn new(root: &Root) -> Self {
        let Root { version, tree_root, .. } = *root;
        Self { version, tree_root, runs: VecDeque::new(), byte_count: 0, last_update: 0 }
    }

    fn push_run(&mut self, run: SegmentRun) {
        self.byte_count += run.count_bytes();
        self.runs.push_back(run);
        while self.runs.len() > MAX_FILE_RUN_COUNT || self.byte_count > MAX_FILE_BYTES {
            self.byte_count -= self.runs.pop_front().map_or(0, |oldest| oldest.count_bytes());
        }
    }
}

impl SegmentCache {
    /// Returns the plaintext of `segment` in the version `root`.
    pub(crate) fn find_segment(&self, root: &Root, segment: u64) -> Option<Bytes> {
        let state = self.0.lock();
        let file =
            state.files.get(&root.file_id).filter(|file| file.tree_root == root.tree_root)?;
        let has_segment =
            |run: &&SegmentRun| (run.segments.start..run.segments.end).contains(&segment);
        let run = file.runs.iter().rfind(has_segment)?;
        let segment_bytes = root.encoding.segment_bytes();
        let offset = (segment - run.segments.start) as usize * segment_bytes;
        Some(run.plaintext.as_ref()?.slice(offset..offset + segment_bytes))
    }

    /// Records the verified `plaintext` of `segments` in the version `root`.
    pub(crate) fn record_read(&self, root: &Root, segments: SegmentRange, plaintext: Bytes) {
        self.add_runs(root.tree_root, root, [SegmentRun { segments, plaintext: Some(plaintext) }]);
    }

    /// Records that `changes` turned the tree `parent_tree_root` into the version `root`. `runs` has
    /// the new plaintext of any of the changed segments.
    pub(crate) fn record_write(
        &self,
        parent_tree_root: Hash,
        root: &Root,
        changes: &[Change],
        runs: Vec<SegmentRun>,
    ) {
        let invalidate =
            |change: &Change| SegmentRun { segments: change.node.get_segments(), plaintext: None };
        self.add_runs(parent_tree_root, root, changes.iter().map(invalidate).chain(runs));
    }

    /// Adds `runs` of the version `root`, which cover all its differences from `base_tree_root`.
    fn add_runs(
        &self,
        base_tree_root: Hash,
        root: &Root,
        runs: impl IntoIterator<Item = SegmentRun>,
    ) {
        let State { files, byte_count, update_count } = &mut *self.0.lock();
        let file = files.entry(root.file_id).or_insert_with(|| FileSegments::new(root));
        if file.version > root.version {
            return;
        }
        *byte_count -= file.byte_count;
        if ![base_tree_root, root.tree_root].contains(&file.tree_root) {
            *file = FileSegments::new(root);
        }
        runs.into_iter().for_each(|run| file.push_run(run));
        *byte_count += file.byte_count;
        *update_count += 1;
        (file.version, file.tree_root, file.last_update) =
            (root.version, root.tree_root, *update_count);
        while (files.len() > MAX_FILE_COUNT || *byte_count > MAX_TOTAL_BYTES)
            && let Some((&file_id, oldest)) = files.iter().min_by_key(|(_, file)| file.last_update)
        {
            *byte_count -= oldest.byte_count;
            files.remove(&file_id);
        }
    }
}
