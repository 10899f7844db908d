//! Derives the state of a format 1 share from its header and its log entries. It writes nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::BorshDeserialize;
use truckee_format::{
    Blob, DataEffect, Encoding, FileId, NodeId, RecordRun, RootEffect, ShareIndex, SignedProposal,
    SignedRoot, Version,
};

use super::old_files::{build_share_path, decode_old_frame, open_existing, read_surviving_bytes};
use super::old_layers::Layers;
use super::old_log::LogItem;
use super::old_tree::{Edit, Graft, Pointer, Subtree};
use crate::disk::{PAGE_BYTES, SECTOR_BYTES};
use crate::{Disk, Result, StoreError};

const MAX_HEADER_BYTES: u64 = 8 << 20;
/// The history file has one sector for each of this many versions.
const HISTORY_LENGTH: u64 = 16384;

#[derive(BorshDeserialize)]
pub(super) enum Entry {
    Create { encoding: Encoding, share_index: ShareIndex, control: Blob },
    Remove,
    SetControl(Blob),
    Accept { proposal: Arc<SignedProposal>, runs: Vec<RecordRun>, graft: Option<Graft> },
    Reaccept(Arc<SignedProposal>),
    RecordRoot(Arc<SignedRoot>),
    Install { root: Arc<SignedRoot>, edit: Edit },
    AddHistory(Vec<Arc<SignedRoot>>),
}

#[derive(BorshDeserialize)]
struct Header {
    file_id: FileId,
    incarnation: u64,
    /// The header covers the share's entries up to this position.
    position: u64,
    /// `None` if the share's state is lost.
    content: Option<HeaderContent>,
}

#[derive(BorshDeserialize)]
struct HeaderContent {
    encoding: Encoding,
    share_index: ShareIndex,
    control: Blob,
    latest_root: Option<Arc<SignedRoot>>,
    applied_root: Option<Arc<SignedRoot>>,
    accepted: Option<(Arc<SignedProposal>, Edit)>,
    base: Pointer,
    _trim_list: Vec<NodeId>,
}

pub(super) enum OldShare<'a> {
    Absent,
    Lost,
    Intact(Box<ShareState<'a>>),
}

pub(super) struct Accepted {
    pub proposal: Arc<SignedProposal>,
    pub edit: Edit,
    /// The applied tree after the edit.
    tree: Subtree,
    /// The tree that has only the edit's changes.
    pub payload: Subtree,
}

pub(super) struct ShareState<'a> {
    pub layers: Layers<'a>,
    pub control: Blob,
    pub latest_root: Option<Arc<SignedRoot>>,
    pub applied_root: Option<Arc<SignedRoot>>,
    pub accepted: Option<Accepted>,
    pub tree: Subtree,
    /// One bit for each layer that `tree` may refer to.
    pub layer_set: u64,
    logged_roots: BTreeMap<Version, Arc<SignedRoot>>,
}

impl<'a> OldShare<'a> {
    /// `paths` are the share's files, and `items` its part of the log.
    pub fn load(
        disk: &'a dyn Disk,
        file_id: FileId,
        paths: &[String],
        items: Vec<LogItem>,
        lost_before: u64,
    ) -> Result<Self> {
        let (mut share, header_position) = Self::read_header(disk, file_id)?;
        // Only a checkpoint of a committed version writes a history file, so a header is missing.
        if matches!(share, Self::Absent) && paths.iter().any(|path| path.ends_with(".history")) {
            share = Self::Lost;
        }
        for (position, entry) in items.into_iter().filter(|item| item.0 > header_position) {
            share = match (share, entry) {
                (_, Some(Entry::Create { encoding, share_index, control })) => {
                    let layers = Layers::new(disk, file_id, position, encoding, share_index);
                    Self::from_result(ShareState::create(layers, control))?
                }
                (_, Some(Entry::Remove)) => Self::Absent,
                (Self::Intact(mut state), Some(entry)) => {
                    Self::from_result(state.replay_entry(entry).map(|()| state))?
                }
                _ => Self::Lost,
            };
        }
        Ok(match share {
            Self::Intact(state) if state.layers.incarnation < lost_before => Self::Lost,
            Self::Intact(mut state) => {
                state.layers.is_replaying = false;
                Self::Intact(state)
            }
            share => share,
        })
    }

    fn from_result(result: Result<Box<ShareState<'a>>>) -> Result<Self> {
        match result {
            Err(error) if error.is_inconclusive() => Err(error),
            result => Ok(result.map_or(Self::Lost, Self::Intact)),
        }
    }

    /// Returns the share as of its header, and the header's position.
    fn read_header(disk: &'a dyn Disk, file_id: FileId) -> Result<(Self, u64)> {
        let path = build_share_path(file_id, "header");
        let Some(file) = open_existing(disk, &path)? else { return Ok((Self::Absent, 0)) };
        let mut bytes = vec![0; file.get_length()?.min(MAX_HEADER_BYTES) as usize];
        read_surviving_bytes(&*file, 0, &mut bytes, PAGE_BYTES)?;
        let header = decode_old_frame::<Header>(&bytes, 0, &path)?;
        let Some(header) = header.filter(|header| header.file_id == file_id) else {
            return Ok((Self::Lost, 0));
        };
        let Some(content) = header.content else { return Ok((Self::Lost, header.position)) };
        let layers =
            Layers::new(disk, file_id, header.incarnation, content.encoding, content.share_index);
        let result = ShareState::create(layers, content.control).and_then(|mut state| {
            (state.latest_root, state.applied_root) = (content.latest_root, content.applied_root);
            state.tree = Subtree::from_pointer(content.base);
            state.layer_set = content.base.layer_set;
            if let Some((proposal, edit)) = content.accepted {
                state.accept_proposal(proposal, edit)?;
            }
            Ok(state)
        });
        Ok((Self::from_result(result)?, header.position))
    }
}

impl<'a> ShareState<'a> {
    fn create(layers: Layers<'a>, control: Blob) -> Result<Box<Self>> {
        if layers.share_index.as_usize() >= layers.encoding.total_shares() {
            return Err(StoreError::Corrupt("a share has an invalid share index"));
        }
        let (latest_root, applied_root, accepted, layer_set, logged_roots) = Default::default();
        let tree = Subtree::HOLE;
        Ok(Box::new(Self {
            layers,
            control,
            latest_root,
            applied_root,
            accepted,
            tree,
            layer_set,
            logged_roots,
        }))
    }

    fn replay_entry(&mut self, entry: Entry) -> Result<()> {
        match entry {
            Entry::Create { .. } | Entry::Remove => unreachable!("these entries replace the state"),
            Entry::SetControl(control) => self.control = control,
            Entry::Accept { proposal, runs, graft } => {
                let edit = Edit { changes: proposal.body.changes.clone(), runs, graft };
                self.accept_proposal(proposal, edit)?;
            }
            Entry::Reaccept(proposal) => {
                self.accepted.as_mut().ok_or(StoreError::ProposalUnavailable)?.proposal = proposal;
            }
            Entry::RecordRoot(root) => self.record_root(root)?,
            Entry::Install { root, edit } => self.install_root(root, &edit)?,
            Entry::AddHistory(roots) => {
                self.logged_roots.extend(roots.into_iter().map(|root| (root.version, root)));
            }
        }
        Ok(())
    }

    fn accept_proposal(&mut self, proposal: Arc<SignedProposal>, edit: Edit) -> Result<()> {
        let tree = self.tree.apply_edit(&mut self.layers, &edit)?;
        let payload = Subtree::HOLE.apply_edit(&mut self.layers, &edit)?;
        self.accepted = Some(Accepted { proposal, edit, tree, payload });
        Ok(())
    }

    fn raise_latest_root(&mut self, root: Arc<SignedRoot>) {
        if root.supersedes_root(self.latest_root.as_deref()) {
            self.latest_root = Some(root.clone());
        }
        self.logged_roots.insert(root.version, root);
    }

    fn apply_root(&mut self, root: &Arc<SignedRoot>, tree: Subtree, graft: Option<&Graft>) {
        self.layer_set |= graft.map_or(0, |graft| graft.root.layer_set);
        (self.applied_root, self.tree, self.accepted) = (Some(root.clone()), tree, None);
    }

    fn record_root(&mut self, root: Arc<SignedRoot>) -> Result<()> {
        let matches_accepted = self.accepted.as_ref().map(|accepted| {
            accepted.proposal.body.compute_digest() == root.proposal_digest
                && accepted.tree.hash == root.tree_root
        });
        let (applied_root, latest_root) =
            (self.applied_root.as_deref(), self.latest_root.as_deref());
        let effect = RootEffect::classify(&root, applied_root, latest_root, matches_accepted);
        match effect.data {
            DataEffect::None if effect.sets_latest_root => {}
            // Only entries with an effect were logged, so the share differs from what it was.
            DataEffect::None => return Err(StoreError::Corrupt("a logged root has no effect")),
            DataEffect::ReplaceCertified => self.applied_root = Some(root.clone()),
            DataEffect::DropAccepted => self.accepted = None,
            DataEffect::Delete => self.apply_root(&root, Subtree::HOLE, None),
            DataEffect::ApplyAccepted => {
                let accepted = self.accepted.take().expect("the root names the accepted proposal");
                self.apply_root(&root, accepted.tree, accepted.edit.graft.as_ref());
            }
        }
        self.raise_latest_root(root);
        Ok(())
    }

    fn install_root(&mut self, root: Arc<SignedRoot>, edit: &Edit) -> Result<()> {
        let tree = self.tree.apply_edit(&mut self.layers, edit)?;
        if tree.hash != root.tree_root {
            return Err(StoreError::PayloadMismatch { node: NodeId::ROOT });
        }
        // The accepted proposal survives a repair of the applied version.
        let surviving = self.accepted.take().filter(|_| self.applied_root.as_ref() == Some(&root));
        self.apply_root(&root, tree, edit.graft.as_ref());
        self.raise_latest_root(root);
        surviving.map_or(Ok(()), |accepted| self.accept_proposal(accepted.proposal, accepted.edit))
    }

    /// Returns the known roots of recent versions, ascending.
    pub fn read_history(&self) -> Result<Vec<SignedRoot>> {
        let latest = self.latest_root.as_ref().map_or(0, |root| root.version.0);
        let slot_count = latest.saturating_add(1).min(HISTORY_LENGTH);
        let mut slots = vec![0; slot_count as usize * SECTOR_BYTES];
        if let Some(file) = self.layers.open_share_file("history")? {
            read_surviving_bytes(&*file, 0, &mut slots, PAGE_BYTES)?;
        }
        let mut roots = Vec::new();
        for version in latest.saturating_sub(HISTORY_LENGTH) + 1..=latest {
            let slot = &slots[(version % HISTORY_LENGTH) as usize * SECTOR_BYTES..][..SECTOR_BYTES];
            let structure = format_args!("the history of file {}", self.layers.file_id);
            roots.extend(match self.logged_roots.get(&Version(version)) {
                Some(root) => Some(SignedRoot::clone(root)),
                None => decode_old_frame(slot, version, structure)?,
            });
        }
        Ok(roots)
    }
}
