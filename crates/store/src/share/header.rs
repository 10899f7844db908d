//! A share's header block, and the snapshot from which a checkpoint writes it.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Encoding, FileId, ShareIndex, SignedRoot, Version};

use super::history::{get_window, write_history};
use super::retained::RetainedVersions;
use super::retained_space::RetainedSpace;
use super::state::State;
use super::{HistoryBlocks, Share, ShareGuard, Status};
use crate::checkpoint::Transaction;
use crate::tree::{Geometry, StoredTree, Tree};
use crate::{LogPosition, Result};

/// With more recent roots than this, a checkpoint moves them from the header to history blocks.
const MAX_HEADER_ROOT_COUNT: usize = 8;

/// The immutable properties of a share.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Identity {
    pub file_id: FileId,
    pub incarnation: LogPosition,
    pub encoding: Encoding,
    pub share_index: ShareIndex,
}

impl Identity {
    /// Returns the identity of a lost share about which nothing else is known.
    pub fn from_file_id(file_id: FileId) -> Self {
        let (incarnation, encoding) = Default::default();
        Self { file_id, incarnation, encoding, share_index: ShareIndex(0) }
    }

    pub fn is_valid_for(&self, file_id: FileId) -> bool {
        self.file_id == file_id && self.share_index.as_usize() < self.encoding.total_shares()
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    pub identity: Identity,
    /// Its latest root is omitted if it equals the applied root.
    state: State,
    /// Without the applied and the latest root.
    recent_roots: Vec<Arc<SignedRoot>>,
    trees: Vec<StoredTree>,
    trailer: Trailer,
}

/// The retained versions and their space. A header without any ends before them.
struct Trailer(Option<(Arc<RetainedVersions>, RetainedSpace)>);

impl BorshSerialize for Trailer {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.0.is_some() { self.0.serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for Trailer {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        // The end of the header reads as the tag of `None`.
        Option::deserialize_reader(&mut reader.chain(&[0u8][..])).map(Self)
    }
}

impl ShareGuard<'_> {
    /// Fills a new, empty share.
    pub(crate) fn restore_header(&mut self, header: Header, history_blocks: HistoryBlocks) {
        let Header { mut state, mut recent_roots, trees, trailer, .. } = header;
        (state.retained, state.retained_space) = trailer.0.unwrap_or_default();
        for (tree, stored) in state.list_trees_mut().zip(trees) {
            *tree = Tree::from_stored(self.share.geometry, stored);
        }
        state.latest_root = state.latest_root.take().or(state.applied_root.clone());
        recent_roots.extend(state.applied_root.iter().chain(&state.latest_root).cloned());
        if !state.pins.is_empty() || !state.stagings.is_empty() {
            self.activate_share();
        }
        (self.core.state, self.core.history_blocks) = (state, history_blocks);
        self.add_recent_roots(recent_roots);
        self.renew_accepted_staging();
        self.reserve_accepted_rewrites();
        self.queue_space_measurement();
        self.update_cache_charge();
    }
}

/// A share at the position of a checkpoint.
pub(crate) struct Snapshot {
    share: Arc<Share>,
    state: State,
    recent_roots: BTreeMap<Version, Arc<SignedRoot>>,
    pub has_replaced_trees: bool,
}

impl Snapshot {
    /// Returns `None` if the share has no mutation after `position`. The caller holds the snapshot lock.
    pub fn take_after(share: Arc<Share>, position: LogPosition) -> Option<Self> {
        let mut core = share.core.lock();
        core.state.accepted.iter_mut().for_each(|accepted| accepted.payload.freeze_fragments());
        let (state, has_replaced_trees) = (&core.state, !core.replaced_trees.is_empty());
        let (state, recent_roots) =
            (state.position > position).then(|| (state.clone(), core.recent_roots.clone()))?;
        drop(core);
        Some(Self { share, state, recent_roots, has_replaced_trees })
    }

    pub fn get_file_id(&self) -> FileId {
        self.share.file_id
    }

    pub fn get_geometry(&self) -> Geometry {
        self.share.geometry
    }

    pub fn get_status(&self) -> Status {
        self.state.status
    }

    /// Ends the retention of older versions, whose records the checkpoint may overwrite. Those that
    /// were pinned after the snapshot was taken become part of it.
    pub fn end_retention(&mut self) {
        let (mut guard, version) = (self.share.lock(), self.state.get_applied_version());
        guard.core.replaced_trees = guard.core.replaced_trees.split_off(&version);
        for (pin_id, pin) in guard.core.state.pins.iter().filter(|(_, pin)| pin.version < version) {
            Arc::make_mut(&mut self.state.pins).insert(*pin_id, pin.clone());
        }
    }

    pub fn list_trees(&mut self) -> Vec<Tree> {
        self.state.list_trees_mut().map(|tree| tree.clone()).collect()
    }

    fn writes_history(&self) -> bool {
        self.recent_roots.len() > MAX_HEADER_ROOT_COUNT
    }

    /// Updates `blocks`, the history of the previous checkpoint. Blocks.
    pub fn write_history(
        &self,
        transaction: &mut Transaction,
        blocks: &mut HistoryBlocks,
        block_limit: usize,
    ) -> Result<()> {
        let roots = self.recent_roots.values().filter(|_| self.writes_history());
        let window = get_window(&self.share.context.options, &self.state);
        let roots: Vec<_> = roots.cloned().collect();
        write_history(transaction, blocks, &roots, window, block_limit)
    }

    pub fn get_incarnation(&self) -> LogPosition {
        self.share.incarnation
    }

    /// `trees` has the stored form of each result of [`Snapshot::list_trees`].
    pub fn build_header(&self, trees: Vec<StoredTree>) -> Header {
        let Share { file_id, incarnation, encoding, share_index, .. } = *self.share;
        let mut state = self.state.clone();
        let is_head = |root| {
            [&state.applied_root, &state.latest_root].iter().any(|head| head.as_ref() == Some(root))
        };
        let roots =
            self.recent_roots.values().filter(|root| !self.writes_history() && !is_head(*root));
        let recent_roots = roots.cloned().collect();
        state.latest_root.take_if(|latest| state.applied_root.as_ref() == Some(latest));
        let identity = Identity { file_id, incarnation, encoding, share_index };
        let trailer = Some((state.retained.clone(), state.retained_space));
        let trailer = Trailer(trailer.filter(|(retained, _)| !retained.is_empty()));
        Header { identity, state, recent_roots, trees, trailer }
    }

    /// Tells the share that the checkpoint is durable.
    pub fn finish_checkpoint(self, history_blocks: HistoryBlocks) {
        let mut guard = self.share.lock();
        if self.writes_history() {
            guard.core.recent_roots.retain(|version, _| !self.recent_roots.contains_key(version));
        }
        guard.core.history_blocks = history_blocks;
        guard.update_cache_charge();
    }
}
