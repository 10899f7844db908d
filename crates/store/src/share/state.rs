//! A share's state machine. Live mutations and log replay take the same path through it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::Instant;
use truckee_format::{
    Blob, DataEffect, Encoding, Hash, NodeId, RecordRun, RootEffect, ShareIndex, SignedProposal,
    SignedRoot, StagingId, Version,
};

use super::pins::Pin;
use super::staging::Staging;
use crate::context::Charge;
use crate::tree::{
    Delta, Edit, Graft, LayerSet, Link, Overlay, Pointer, ShareFiles, TrimList, Walker,
};
use crate::{LogPosition, Result, StoreError};

/// One logged mutation. The order of the variants is part of the stored format.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Entry {
    Create {
        encoding: Encoding,
        share_index: ShareIndex,
        control: Blob,
    },
    Remove,
    SetControl(Blob),
    Accept {
        proposal: Arc<SignedProposal>,
        runs: Vec<RecordRun>,
        graft: Option<Graft>,
    },
    /// Replaces the accepted proposal with one that has the same body.
    Reaccept(Arc<SignedProposal>),
    RecordRoot(Arc<SignedRoot>),
    Install {
        root: Arc<SignedRoot>,
        edit: Edit,
    },
    AddHistory(Vec<Arc<SignedRoot>>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Status {
    Intact,
    Lost,
    Removed,
}

#[derive(Clone)]
pub(super) struct Accepted {
    pub proposal: Arc<SignedProposal>,
    pub digest: Hash,
    /// The proposal's changes on top of the applied tree.
    pub delta: Arc<Delta>,
}

/// A share as of one log position. It is cheap to clone.
#[derive(Clone)]
pub(super) struct State {
    pub position: LogPosition,
    /// The position of the last mutation that did not accept a proposal.
    pub root_position: LogPosition,
    pub status: Status,
    pub control: Blob,
    pub accepted: Option<Accepted>,
    pub latest_root: Option<Arc<SignedRoot>>,
    pub applied_root: Option<Arc<SignedRoot>>,
    /// The applied tree.
    pub tree: Link,
    /// The stamp of the last applied delta.
    pub stamp: u64,
}

fn get_version(root: &Option<Arc<SignedRoot>>) -> Version {
    root.as_ref().map_or(Version(0), |root| root.version)
}

impl State {
    pub fn new(position: LogPosition, status: Status) -> Self {
        Self {
            position,
            root_position: position,
            status,
            control: Blob::default(),
            accepted: None,
            latest_root: None,
            applied_root: None,
            tree: Link::HOLE,
            stamp: 0,
        }
    }

    pub fn get_applied_version(&self) -> Version {
        get_version(&self.applied_root)
    }

    pub fn get_latest_version(&self) -> Version {
        get_version(&self.latest_root)
    }

    pub fn is_deleted(&self) -> bool {
        self.applied_root.as_ref().is_some_and(|root| root.deleted)
    }

    /// Returns the staging behind the accepted proposal.
    pub fn get_accepted_graft(&self) -> Option<&Graft> {
        self.accepted.as_ref()?.delta.edit.graft.as_ref()
    }
}

/// The effect of an entry, computed before the entry is logged.
pub(super) struct Transition {
    pub state: State,
    pub applied_delta: Option<Arc<Delta>>,
    pub historic_roots: Vec<Arc<SignedRoot>>,
    /// The memory that the transition holds beyond the size of its entry.
    pub index_bytes: usize,
}

impl Transition {
    pub fn new(state: State) -> Self {
        Self { state, applied_delta: None, historic_roots: Vec::new(), index_bytes: 0 }
    }

    fn raise_latest_root(&mut self, root: &Arc<SignedRoot>) {
        if root.supersedes_root(self.state.latest_root.as_deref()) {
            self.state.latest_root = Some(root.clone());
        }
        // A certified root exceeds a history slot. Its writer-signed form precedes the next version.
        if !root.is_certified() {
            self.historic_roots = vec![root.clone()];
        }
    }

    /// Applies `root`, whose tree is that of `delta`, or empty.
    fn apply_root(&mut self, root: &Arc<SignedRoot>, delta: Option<Arc<Delta>>) {
        self.raise_latest_root(root);
        self.state.applied_root = Some(root.clone());
        self.state.accepted = None;
        self.state.tree = delta.as_ref().map_or(Link::HOLE, |delta| delta.root);
        self.state.stamp += u64::from(delta.is_some());
        self.applied_delta = delta;
    }
}

/// A logged mutation that awaits a checkpoint.
pub(super) struct Mutation {
    /// The share after the mutation.
    pub state: State,
    pub time: Instant,
    pub historic_roots: Vec<Arc<SignedRoot>>,
    pub frees_space: bool,
    _memory: Charge,
}

/// Everything that a share's lock protects.
pub(super) struct Core {
    /// The state in the share's header.
    pub checkpointed: State,
    pub mutations: VecDeque<Mutation>,
    pub overlay: Overlay,
    /// A checkpoint may have overwritten records of older versions, unless they are pinned.
    pub oldest_version: Version,
    pub trims: TrimList,
    /// The layers whose files may exist.
    pub existing_layers: LayerSet,
    pub stagings: BTreeMap<StagingId, Staging>,
    pub pins: BTreeMap<u128, Pin>,
    /// Whether the share is in the store's set of active shares.
    pub is_active: bool,
    pub cache_charge: Option<Charge>,
}

impl Core {
    pub fn new(checkpointed: State, base: Pointer) -> Self {
        Self {
            oldest_version: checkpointed.get_applied_version(),
            checkpointed,
            mutations: VecDeque::new(),
            overlay: Overlay::new(base),
            trims: TrimList::default(),
            existing_layers: base.layers,
            stagings: BTreeMap::new(),
            pins: BTreeMap::new(),
            is_active: false,
            cache_charge: None,
        }
    }

    pub fn get_state(&self) -> &State {
        self.mutations.back().map_or(&self.checkpointed, |mutation| &mutation.state)
    }

    /// Iterates over the checkpointed state and every later one.
    pub fn list_states(&self) -> impl Iterator<Item = &State> {
        [&self.checkpointed].into_iter().chain(self.mutations.iter().map(|next| &next.state))
    }

    /// Returns the newest state with the applied `version`, if that version is still readable.
    pub fn find_retained(&self, version: Version) -> Option<&State> {
        let count =
            self.mutations.partition_point(|next| next.state.get_applied_version() <= version);
        let state =
            count.checked_sub(1).map_or(&self.checkpointed, |last| &self.mutations[last].state);
        (version >= self.oldest_version && state.get_applied_version() == version).then_some(state)
    }

    pub fn build_accepted(
        &self,
        files: &ShareFiles,
        parent: Link,
        proposal: Arc<SignedProposal>,
        edit: Edit,
    ) -> Result<Accepted> {
        let delta = Delta::build(&mut Walker::new(files, &self.overlay, None), parent, edit)?;
        Ok(Accepted { digest: proposal.body.compute_digest(), proposal, delta: Arc::new(delta) })
    }

    /// Computes the effect of `entry` without changing the share. `None` means no effect.
    pub fn prepare_transition(
        &mut self,
        files: &ShareFiles,
        entry: &Entry,
    ) -> Result<Option<Transition>> {
        let mut next = Transition::new(self.get_state().clone());
        let state = &mut next.state;
        match entry {
            Entry::Create { control, .. } | Entry::SetControl(control) => {
                state.control = control.clone();
            }
            Entry::Remove => state.status = Status::Removed,
            Entry::Accept { proposal, runs, graft } => {
                let changes = proposal.body.changes.clone();
                let edit = Edit { changes, runs: runs.clone(), graft: graft.clone() };
                let accepted = self.build_accepted(files, state.tree, proposal.clone(), edit)?;
                next.index_bytes = accepted.delta.count_index_bytes();
                state.accepted = Some(accepted);
            }
            Entry::Reaccept(proposal) => {
                let accepted = state.accepted.as_mut().ok_or(StoreError::ProposalUnavailable)?;
                accepted.proposal = proposal.clone();
            }
            Entry::RecordRoot(root) => return Ok(prepare_root(next, root)),
            Entry::Install { root, edit } => self.prepare_install(files, &mut next, root, edit)?,
            Entry::AddHistory(roots) => next.historic_roots = roots.clone(),
        }
        Ok(Some(next))
    }

    fn prepare_install(
        &mut self,
        files: &ShareFiles,
        next: &mut Transition,
        root: &Arc<SignedRoot>,
        edit: &Edit,
    ) -> Result<()> {
        let (version, applied) = (root.version, next.state.get_applied_version());
        if version <= applied && next.state.applied_root.as_ref() != Some(root) {
            return Err(StoreError::VersionMismatch { version, applied });
        }
        let mut walker = Walker::new(files, &self.overlay, None);
        let delta = Arc::new(Delta::build(&mut walker, next.state.tree, edit.clone())?);
        if delta.root.hash != root.tree_root {
            return Err(StoreError::PayloadMismatch { node: NodeId::ROOT });
        }
        next.index_bytes = delta.count_index_bytes();
        let surviving = next.state.accepted.take().filter(|_| version == applied);
        next.apply_root(root, Some(delta.clone()));
        if let Some(Accepted { proposal, delta: old_delta, .. }) = surviving {
            // The old delta links to the damaged data, so it is rebuilt on the healed tree.
            self.overlay.deltas.push(delta);
            let rebuilt =
                self.build_accepted(files, next.state.tree, proposal, old_delta.edit.clone());
            self.overlay.deltas.pop();
            next.state.accepted = Some(rebuilt?);
        }
        Ok(())
    }

    /// Makes `transition` the current state.
    pub fn commit_transition(
        &mut self,
        files: &ShareFiles,
        transition: Transition,
        entry_bytes: usize,
    ) {
        let Transition { state, applied_delta, historic_roots, index_bytes } = transition;
        let previous = self.get_state();
        let ends_data =
            state.status != Status::Intact || (state.is_deleted() && !previous.is_deleted());
        let frees_space = ends_data
            || previous.get_accepted_graft().is_some()
            || applied_delta.as_ref().is_some_and(|delta| delta.frees_space());
        if let Some(graft) = applied_delta.as_ref().and_then(|delta| delta.edit.graft.as_ref()) {
            self.existing_layers = self.existing_layers | graft.root.layers;
            self.consume_staging(graft);
        }
        if let Some(graft) = state.get_accepted_graft() {
            self.existing_layers = self.existing_layers | graft.root.layers;
        }
        if ends_data {
            self.stagings.clear();
            self.pins.clear();
            self.oldest_version = state.get_applied_version();
        }
        self.overlay.deltas.extend(applied_delta);
        let byte_count = (entry_bytes + index_bytes + 2 * size_of::<Mutation>()) as u64;
        let _memory = files.context.overlay_bytes.charge_amount(byte_count);
        let time = Instant::now();
        self.mutations.push_back(Mutation { state, time, historic_roots, frees_space, _memory });
    }
}

fn prepare_root(mut next: Transition, root: &Arc<SignedRoot>) -> Option<Transition> {
    let state = &mut next.state;
    let matches_accepted = state.accepted.as_ref().map(|accepted| {
        (accepted.digest, accepted.delta.root.hash) == (root.proposal_digest, root.tree_root)
    });
    let (applied_root, latest_root) = (state.applied_root.as_deref(), state.latest_root.as_deref());
    let effect = RootEffect::classify(root, applied_root, latest_root, matches_accepted);
    match effect.data {
        DataEffect::None if !effect.sets_latest_root => return None,
        DataEffect::None => {}
        DataEffect::ReplaceCertified => state.applied_root = Some(root.clone()),
        DataEffect::DropAccepted => state.accepted = None,
        DataEffect::ApplyAccepted | DataEffect::Delete => {
            let accepted = state.accepted.take().filter(|_| !root.deleted);
            next.apply_root(root, accepted.map(|accepted| accepted.delta));
            return Some(next);
        }
    }
    next.raise_latest_root(root);
    Some(next)
}
