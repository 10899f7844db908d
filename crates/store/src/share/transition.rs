//! A share's state machine. Live mutations and log replay take the same path through it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{Change, DataEffect, NodeId, RootEffect, SignedRoot, StagingId, Version};

use super::runs::LoggedRun;
use super::state::{Accepted, Core, ReplacedTree, State};
use super::{Entry, LoggedEntry, ShareGuard, Status};
use crate::error::check_node;
use crate::log::Replayed;
use crate::reader::{IoMode, Reader, run_inline};
use crate::tree::{Editor, GroupHashes, Link, PayloadTree, Tree, TreeReader};
use crate::{LogPosition, Result, StoreError};

/// The memory of a root in the history.
const ROOT_MEMORY_BYTES: usize = 448;
/// The memory of the index page that a checkpoint rewrites for a share.
const INDEX_PAGE_MEMORY_BYTES: u64 = 8 << 10;
/// A mutation that frees this much, or a whole share, is checkpointed within [`FREEING_DELAY`].
const MIN_URGENT_FREED_BYTES: u64 = 1 << 20;
const FREEING_DELAY: Duration = Duration::from_secs(1);

/// The effect of an entry, computed before the entry is logged.
pub(super) struct Transition {
    pub state: State,
    pub editor: Editor,
    /// The records that the entry adds to the applied tree.
    pub added_record_count: u64,
}

/// Fails unless `nodes` are ascending and disjoint.
pub(super) fn check_nodes(nodes: &[NodeId]) -> Result<()> {
    nodes.iter().try_for_each(|node| check_node(*node))?;
    if !nodes.is_sorted_by(|first, second| first.get_segments().end <= second.get_segments().start)
    {
        return Err(StoreError::InvalidArgument("changes must be ascending, disjoint nodes"));
    }
    Ok(())
}

/// Returns the nodes of `changes`, if they are ascending and disjoint.
fn list_nodes(changes: &[Change]) -> Result<Vec<NodeId>> {
    let nodes: Vec<NodeId> = changes.iter().map(|change| change.node).collect();
    check_nodes(&nodes).map(|()| nodes)
}

impl Transition {
    /// Applies `root` with `tree`, if they match and the version does not fall.
    pub fn install_tree(&mut self, root: &Arc<SignedRoot>, tree: Tree) -> Result<()> {
        let (version, applied) = (root.version, self.state.get_applied_version());
        let applied_root = self.state.applied_root.clone();
        if version <= applied && applied_root.as_ref().is_none_or(|old| old.content != root.content)
        {
            return Err(StoreError::VersionMismatch { version, applied });
        }
        if tree.compute_root_hash() != root.tree_root {
            return Err(StoreError::PayloadMismatch { node: NodeId::ROOT });
        }
        let list = (self.state.find_retained_list(root.retained_digest))
            .ok_or(StoreError::InvalidArgument("the root's retained list was not offered"))?;
        let kept_root = applied_root.filter(|old| !root.supersedes_root(Some(old)));
        self.state.apply_root(kept_root.as_ref().unwrap_or(root), tree, list);
        Ok(())
    }

    /// Returns the applied tree with the changes of the accepted proposal.
    pub fn build_accepted_tree(&mut self) -> Result<Tree> {
        let accepted = self.state.accepted.as_ref().ok_or(StoreError::ProposalUnavailable)?;
        let nodes = list_nodes(&accepted.proposal.body.changes)?;
        self.editor.graft_payload(&self.state.tree, &accepted.payload, &nodes)
    }

    /// Returns whether `root` has any effect.
    fn record_root(&mut self, root: &Arc<SignedRoot>) -> Result<bool> {
        let names_accepted =
            self.state.accepted.as_ref().map(|next| next.digest == root.proposal_digest);
        let tree =
            (names_accepted == Some(true)).then(|| self.build_accepted_tree()).transpose()?;
        let tree = tree.filter(|tree| tree.compute_root_hash() == root.tree_root);
        let state = &mut self.state;
        let (applied_root, latest_root) =
            (state.applied_root.as_deref(), state.latest_root.as_deref());
        let matches_accepted = names_accepted.map(|_| tree.is_some());
        let effect = RootEffect::classify(root, applied_root, latest_root, matches_accepted);
        match (effect.data, state.find_retained_list(root.retained_digest)) {
            // Without its list, a deletion could free trees that it retains.
            (DataEffect::None, _) | (DataEffect::Delete, None) => {
                if !effect.sets_latest_root {
                    return Ok(false);
                }
            }
            (DataEffect::ReplaceCertified, _) => state.applied_root = Some(root.clone()),
            (DataEffect::DropAccepted, _) | (DataEffect::ApplyAccepted, None) => {
                state.accepted = None
            }
            (DataEffect::Delete, Some(list)) => {
                state.apply_root(root, Tree::default(), list);
                state.drop_unretained_trees();
            }
            (DataEffect::ApplyAccepted, Some(list)) => {
                let (accepted, tree) =
                    state.accepted.take().zip(tree).expect("the proposal matches");
                self.added_record_count = accepted.payload.count_records();
                if let Some((staging_id, hash)) = accepted.staging
                    && state.stagings.get(&staging_id).is_some_and(|next| next.has_sealed(hash))
                {
                    Arc::make_mut(&mut state.stagings).remove(&staging_id);
                }
                state.apply_root(root, tree, list);
            }
        }
        state.raise_latest_root(root);
        Ok(true)
    }
}

impl ShareGuard<'_> {
    pub(super) fn begin_transition(&self, reader: Reader, group_hashes: GroupHashes) -> Transition {
        let reader = TreeReader { reader, geometry: self.share.geometry };
        let editor = Editor {
            reader,
            group_hashes,
            dirty_bytes: 0,
            rewrite_bytes: 0,
            rewritten_tile_count: 0,
        };
        Transition { state: self.core.state.clone(), editor, added_record_count: 0 }
    }

    pub(super) fn begin_live_transition(&self, group_hashes: GroupHashes) -> Transition {
        self.begin_transition(
            Reader::for_request(&self.share.context, IoMode::Blocking),
            group_hashes,
        )
    }

    /// Builds the tree that has only `changes`. Those that no run touches come from the staging.
    ///
    /// It also returns the staging's tree, if that is needed.
    fn build_payload(
        &self,
        next: &mut Transition,
        changes: &[Change],
        runs: &[LoggedRun],
        staging_id: Option<StagingId>,
    ) -> Result<(PayloadTree, Option<Tree>)> {
        let (nodes, (parts, ranges)) = (list_nodes(changes)?, self.share.index_runs(runs)?);
        let (mut staged_nodes, mut covered_count) = (Vec::new(), 0);
        for change in changes {
            let segments = change.node.get_segments();
            let later = &ranges[ranges.partition_point(|range| range.end <= segments.start)..];
            let overlaps = later.iter().map_while(|range| range.intersect(segments));
            let count: u64 = overlaps.map(|overlap| overlap.count_segments()).sum();
            covered_count += count;
            staged_nodes.extend((count == 0 && !change.hash.is_hole()).then_some(change.node));
        }
        if covered_count < ranges.iter().map(|range| range.count_segments()).sum() {
            return Err(StoreError::PayloadMismatch { node: NodeId::ROOT });
        }
        let (geometry, is_replayed) =
            (self.share.geometry, !next.editor.group_hashes.is_computed());
        let Some(staging_id) = staging_id.filter(|_| !staged_nodes.is_empty()) else {
            return Ok((
                PayloadTree::from_parts(&self.share.context, geometry, changes, parts)?,
                None,
            ));
        };
        let staged_tree = next.state.get_sealed_staging(staging_id)?.tree.clone();
        let payload =
            Tree::from_subtrees(geometry, &parts.into_subtrees(&self.share.context, geometry));
        let payload = next.editor.graft_nodes(&payload, &staged_tree, &staged_nodes)?;
        if !is_replayed {
            let hashes = run_inline(next.editor.reader.find_hashes(&payload, &nodes))?;
            if let Some((change, _)) = changes.iter().zip(hashes).find(|pair| pair.0.hash != pair.1)
            {
                return Err(StoreError::PayloadMismatch { node: change.node });
            }
        }
        Ok((PayloadTree::Whole(payload), Some(staged_tree)))
    }

    /// Returns `target` with only the hashes of `changes`, which are groups or larger.
    pub(super) fn graft_hashes(
        &self,
        editor: &mut Editor,
        target: &Tree,
        changes: &[Change],
    ) -> Result<Tree> {
        let (nodes, geometry) = (list_nodes(changes)?, self.share.geometry);
        let lost = changes.iter().filter(|change| !change.hash.is_hole());
        let subtrees: Vec<_> =
            lost.map(|change| (change.node, Link::from_hash(change.hash))).collect();
        if subtrees.iter().any(|(node, _)| node.level < geometry.get_group_level()) {
            return Err(StoreError::InvalidArgument(
                "a node without content is smaller than a group",
            ));
        }
        editor.graft_subtrees(target, &subtrees, &nodes)
    }

    /// Computes the effect of `entry` without changing the share. `None` means no effect.
    pub(super) fn prepare_transition(
        &self,
        mut next: Transition,
        entry: &Entry,
    ) -> Result<Option<Transition>> {
        match entry {
            Entry::Create { control, .. } | Entry::SetControl(control) => {
                next.state.control = control.clone();
            }
            Entry::Remove => next.state.status = Status::Removed,
            Entry::MarkLost => next.state.status = Status::Lost,
            Entry::Accept { proposal, runs, staging_id } => {
                let (payload, staged_tree) =
                    self.build_payload(&mut next, &proposal.body.changes, runs, *staging_id)?;
                let staging = staging_id.zip(staged_tree.map(|tree| tree.top.hash));
                let (proposal, digest) = (proposal.clone(), proposal.body.compute_digest());
                next.state.accepted = Some(Accepted { proposal, digest, staging, payload });
            }
            Entry::Reaccept(proposal) => {
                let accepted =
                    next.state.accepted.as_mut().ok_or(StoreError::ProposalUnavailable)?;
                accepted.proposal = proposal.clone();
            }
            Entry::RecordRoot(root) => return Ok(next.record_root(root)?.then_some(next)),
            Entry::RaiseRoot(root) => next.state.raise_latest_root(root),
            Entry::Install { root, changes, runs } => {
                let (payload, _) = self.build_payload(&mut next, changes, runs, None)?;
                let tree =
                    next.editor.graft_payload(&next.state.tree, &payload, &list_nodes(changes)?)?;
                next.added_record_count = payload.count_records();
                next.install_tree(root, tree)?;
            }
            Entry::AddHistory(_) => {}
            Entry::Release(changes) => {
                next.state.tree = self.graft_hashes(&mut next.editor, &next.state.tree, changes)?;
            }
            Entry::CreateStaging(staging_id, base) => {
                next.state.create_staging(*staging_id, *base)?
            }
            Entry::StageRecords(staging_id, runs) => {
                self.stage_runs(&mut next, *staging_id, runs)?
            }
            Entry::StageHash(staging_id, change) => {
                self.stage_hash(&mut next, *staging_id, *change)?
            }
            Entry::SealStaging(staging_id) => {
                next.state.get_open_staging(*staging_id)?.is_sealed = true
            }
            Entry::InstallStaging(staging_id, root) => next.install_staging(*staging_id, root)?,
            Entry::DiscardStaging(staging_id) => {
                Arc::make_mut(&mut next.state.stagings).remove(staging_id);
            }
            Entry::Pin { pin_id, version, ttl_ms } => {
                let pins = Arc::make_mut(&mut next.state.pins);
                // Replay lacks the tree only if a later entry ends the pin.
                match self.core.build_pin(*version, *ttl_ms) {
                    Some(pin) => pins.insert(*pin_id, pin),
                    None => pins.remove(pin_id),
                };
            }
            Entry::Unpin(pin_id) => drop(Arc::make_mut(&mut next.state.pins).remove(pin_id)),
            Entry::OfferRetainedList(list) => {
                Arc::make_mut(&mut next.state.retained).offered_list = Some(list.clone());
            }
            Entry::InstallRetained(staging_id, root) => next.install_retained(*staging_id, root)?,
            Entry::ExpireRetained(version) => {
                Arc::make_mut(&mut next.state.retained).expire_version(*version);
            }
            Entry::ShareSubtrees { source, target, nodes } => {
                next.share_subtrees(*source, *target, nodes)?
            }
            Entry::SetRetainedSpace(space) => next.state.retained_space = *space,
        }
        Ok(Some(next))
    }

    fn keep_replaced_tree(&mut self, version: Version, tree: Tree) {
        let byte_count = (usize::from(tree.level) + 1) * Link::NODE_BYTES;
        let _memory = self.share.context.replaced_tree_bytes.charge_amount(byte_count as u64);
        self.core
            .replaced_trees
            .insert(version, ReplacedTree { tree, replaced_time: Instant::now(), _memory });
    }

    /// Makes `state` current.
    fn commit_state(&mut self, position: LogPosition, mut state: State, added_record_count: u64) {
        let (context, geometry) = (&self.share.context, self.share.geometry);
        state.position = position;
        if state.status != Status::Intact {
            state.drop_unretained_trees();
            (state.retained, state.retained_space) = Default::default();
        }
        let ends_data = state.status != Status::Intact || state.is_deleted();
        let freed_count = self.core.state.count_records().saturating_sub(state.count_records());
        let frees_space = freed_count * geometry.get_slot_bytes() as u64 >= MIN_URGENT_FREED_BYTES
            || (ends_data && freed_count > 0);
        let interval = context.options.checkpoint_interval;
        context.schedule_checkpoint(if frees_space {
            interval.min(FREEING_DELAY)
        } else {
            interval
        });
        if !self.core.is_active {
            context.dirty_bytes.add_amount(INDEX_PAGE_MEMORY_BYTES);
        }
        self.activate_share();
        self.share.status.store(state.status as u8, Ordering::Release);
        let (version, record_count) = (state.get_applied_version(), state.tree.count_records());
        let previous = std::mem::replace(&mut self.core.state, state);
        let Core { state, staging_uses, .. } = &mut *self.core;
        staging_uses.retain(|staging_id, _| state.stagings.contains_key(staging_id));
        if self.get_accepted_digest() != previous.accepted.as_ref().map(|it| it.digest) {
            self.reserve_accepted_rewrites();
        }
        self.queue_space_measurement();
        if ends_data {
            self.core.replaced_trees.clear();
        } else if (Version(1)..version).contains(&previous.get_applied_version()) {
            self.core.replaced_record_count +=
                (previous.tree.count_records() + added_record_count).saturating_sub(record_count);
            self.keep_replaced_tree(previous.get_applied_version(), previous.tree);
        }
    }

    /// Logs `entry`, unless it is replayed at `replayed_position`, and applies `next`.
    pub(super) fn commit_entry(
        &mut self,
        entry: Entry,
        mut next: Transition,
        replayed_position: Option<LogPosition>,
    ) -> Result<()> {
        next.estimate_retained_records(&self.core.state, &entry);
        let (context, Transition { mut state, editor, added_record_count }) =
            (&self.share.context, next);
        let (roots, control_bytes) = match &entry {
            Entry::Create { control, .. } | Entry::SetControl(control) => {
                // A share that awaits the next checkpoint is in memory already.
                let generation = context.generation.load(Ordering::Relaxed);
                let is_dirty = self.core.charged_generation == Some(generation);
                let share_bytes = if is_dirty { 0 } else { super::SHARE_MEMORY_BYTES };
                (Vec::new(), Some(control.len() + share_bytes))
            }
            Entry::RecordRoot(root)
            | Entry::RaiseRoot(root)
            | Entry::Install { root, .. }
            | Entry::InstallStaging(_, root) => (vec![root.clone()], None),
            Entry::AddHistory(roots) => (roots.clone(), None),
            _ => (Vec::new(), None),
        };
        // The charges precede the append, which consumes the entry. The checkpoint releases them
        // even if the append fails.
        context.schedule_checkpoint(context.options.checkpoint_interval);
        self.share.charge_runs(entry.get_runs());
        self.charge_copied_groups(&entry);
        let memory_bytes = roots.len() * ROOT_MEMORY_BYTES + control_bytes.unwrap_or(0);
        context.dirty_bytes.add_amount((editor.dirty_bytes + memory_bytes) as u64);
        context.rewrite_bytes.add_amount(editor.rewrite_bytes);
        if !state.retained.stored.is_empty() {
            context.charge_copied_tiles(editor.rewritten_tile_count);
        }
        self.charge_block_rewrites(&entry, roots.len());
        let installs_retained = matches!(entry, Entry::InstallRetained(..));
        let logged = LoggedEntry { entry, group_hashes: editor.group_hashes.into_hashes() };
        let append_entry = || context.log.append_entry(self.share.file_id, logged);
        let position = replayed_position.map_or_else(append_entry, Ok)?;
        if !roots.is_empty() || control_bytes.is_some() || installs_retained {
            state.root_position = position;
        }
        self.commit_state(position, state, added_record_count);
        self.add_recent_roots(roots);
        Ok(())
    }

    /// Validates `entry`, logs it and applies it.
    pub(crate) fn submit_entry(&mut self, entry: Entry) -> Result<()> {
        self.log_reader_pin();
        let next = self.begin_live_transition(GroupHashes::Computed(Vec::new()));
        let next = self.prepare_transition(next, &entry)?;
        next.map_or(Ok(()), |next| self.commit_entry(entry, next, None))
    }

    /// Applies something that is already in the log.
    pub(crate) fn replay_entry(
        &mut self,
        position: LogPosition,
        item: Replayed<LoggedEntry>,
    ) -> Result<()> {
        if let Replayed::Entry(LoggedEntry { entry, group_hashes }) = item
            && (self.core.state.status == Status::Intact || matches!(entry, Entry::Remove))
        {
            // The version may have been recently replaced when a later entry pinned it again.
            if let Entry::Pin { pin_id, .. } | Entry::Unpin(pin_id) = &entry
                && let Some(pin) = self.core.state.pins.get(pin_id)
            {
                self.keep_replaced_tree(pin.version, pin.tree.clone());
            }
            let reader = Reader::for_store(&self.share.context, IoMode::Blocking);
            let next = self.begin_transition(reader, GroupHashes::from_hashes(group_hashes));
            match self.prepare_transition(next, &entry) {
                Ok(Some(next)) => return self.commit_entry(entry, next, Some(position)),
                Err(error) if error.is_inconclusive() => return Err(error),
                // Only entries with an effect are logged, so the share differs from what it was.
                Ok(None) | Err(_) => {}
            }
        }
        self.commit_state(position, State { status: Status::Lost, ..self.core.state.clone() }, 0);
        Ok(())
    }

    /// Applies the pin of an `entry` that follows `position` in the log, if its version is replaced. A
    /// checkpoint at `position` then keeps that version.
    pub(crate) fn replay_pin_early(&mut self, entry: &Entry, position: LogPosition) -> Result<()> {
        match *entry {
            Entry::Pin { pin_id, version, ttl_ms }
                if version < self.get_applied_version()
                    && self.core.find_tree(version).is_some() =>
            {
                let entry = Entry::Pin { pin_id, version, ttl_ms };
                let logged = LoggedEntry { entry, group_hashes: Vec::new() };
                self.replay_entry(position, Replayed::Entry(logged))
            }
            _ => Ok(()),
        }
    }

    /// Prepares a replayed share for use.
    pub(crate) fn finish_replay(&mut self) {
        // An interrupted checkpoint may have overwritten records of any earlier version.
        self.core.replaced_trees.clear();
        self.renew_accepted_staging();
    }
}
