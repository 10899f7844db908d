//! Retained versions: the earlier trees that the applied root lists. No timeout, quota or full disk
//! ends one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Hash, NodeId, RetainedList, SignedRoot, StagingId, Version};

use super::state::State;
use super::transition::Transition;
use super::{Entry, ShareGuard};
use crate::tree::Tree;
use crate::{Result, StoreError};

/// Whether a share has a version that its applied root lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetainedState {
    /// It has the version's root and tree.
    Stored,
    /// It skipped the version. See [`ShareGuard::install_retained`].
    Missing,
    /// [`ShareGuard::expire_retained`] has freed the version.
    Expired,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct RetainedVersion {
    pub root: Arc<SignedRoot>,
    #[borsh(skip)]
    pub tree: Tree,
}

/// The keys of `stored` and `expired` are disjoint, and all are in `list`.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct RetainedVersions {
    /// The list of the applied root.
    list: Arc<RetainedList>,
    list_digest: Hash,
    /// The list of a root that is about to be applied.
    pub offered_list: Option<Arc<RetainedList>>,
    pub stored: BTreeMap<Version, RetainedVersion>,
    expired: BTreeSet<Version>,
}

impl RetainedVersions {
    pub fn is_empty(&self) -> bool {
        self.list.is_empty() && self.offered_list.is_none()
    }

    /// Returns the records of all trees, counting shared ones repeatedly.
    pub fn count_records(&self) -> u64 {
        self.stored.values().map(|version| version.tree.count_records()).sum()
    }

    fn lists_root(&self, root: &SignedRoot) -> bool {
        let entry = self.list.find_entry(root.version);
        entry.is_some_and(|entry| entry.root_digest == root.compute_digest())
    }

    /// Frees what `list` omits. An expired version whose expiry time changes becomes missing.
    fn replace_list(&mut self, list: Arc<RetainedList>, list_digest: Hash) {
        let find_expiry =
            |list: &RetainedList, version| Some(list.find_entry(version)?.get_expiry_unix_ms());
        self.stored.retain(|version, _| list.find_entry(*version).is_some());
        self.expired
            .retain(|version| find_expiry(&list, *version) == find_expiry(&self.list, *version));
        (self.list, self.list_digest, self.offered_list) = (list, list_digest, None);
    }

    pub fn expire_version(&mut self, version: Version) {
        self.stored.remove(&version);
        self.expired.insert(version);
    }
}

impl State {
    pub fn find_retained_list(&self, digest: Hash) -> Option<Arc<RetainedList>> {
        if digest == self.retained.list_digest {
            return Some(self.retained.list.clone());
        }
        let accepted = self.accepted.as_ref().map(|accepted| &accepted.proposal.body);
        let proposed_list = accepted.and_then(|body| body.get_new_retained_list());
        let lists = proposed_list.into_iter().chain(&self.retained.offered_list).cloned();
        lists.chain([Arc::default()]).find(|list| list.compute_digest() == digest)
    }

    /// Adopts `list`, that of `root`, and retains the applied tree if it is listed. `root` is about to
    /// replace that tree.
    pub fn adopt_retained_list(&mut self, root: &SignedRoot, list: Arc<RetainedList>) {
        if root.retained_digest == self.retained.list_digest {
            return;
        }
        let retained = Arc::make_mut(&mut self.retained);
        retained.replace_list(list, root.retained_digest);
        if let Some(root) = self.applied_root.clone().filter(|root| retained.lists_root(root)) {
            retained.stored.insert(root.version, RetainedVersion { root, tree: self.tree.clone() });
        }
    }

    /// Returns the tree of `version`, which must be applied or retained.
    pub fn get_durable_tree(&self, version: Version) -> Result<&Tree> {
        let applied = self.get_applied_version();
        match self.retained.stored.get(&version) {
            Some(retained) => Ok(&retained.tree),
            None if version == applied => Ok(&self.tree),
            None => Err(StoreError::VersionUnavailable { version, applied }),
        }
    }
}

impl Transition {
    pub fn install_retained(
        &mut self,
        staging_id: StagingId,
        root: &Arc<SignedRoot>,
    ) -> Result<()> {
        let state = &mut self.state;
        if !state.retained.lists_root(root) {
            let (version, applied) = (root.version, state.get_applied_version());
            return Err(StoreError::VersionUnavailable { version, applied });
        }
        let tree = state.get_sealed_staging(staging_id)?.tree.clone();
        if tree.compute_root_hash() != root.tree_root {
            return Err(StoreError::PayloadMismatch { node: NodeId::ROOT });
        }
        Arc::make_mut(&mut state.stagings).remove(&staging_id);
        state.retained_space.record_count += tree.count_records();
        let version = RetainedVersion { root: root.clone(), tree };
        let retained = Arc::make_mut(&mut state.retained);
        retained.expired.remove(&root.version);
        retained.stored.insert(root.version, version);
        Ok(())
    }
}

impl ShareGuard<'_> {
    /// Returns the retained list of the applied root.
    pub fn get_retained_list(&self) -> &Arc<RetainedList> {
        &self.core.state.retained.list
    }

    /// Returns the list with `digest`, if it is empty, applied, accepted or offered.
    pub fn find_retained_list(&self, digest: Hash) -> Option<Arc<RetainedList>> {
        self.core.state.find_retained_list(digest)
    }

    /// Supplies the list of a root that is about to be installed, or of a deleting root whose proposal
    /// the share has not accepted. It works on a full disk.
    pub fn offer_retained_list(&mut self, list: Arc<RetainedList>) -> Result<()> {
        self.check_intact()?;
        if self.find_retained_list(list.compute_digest()).is_some() {
            return Ok(());
        }
        self.submit_entry(Entry::OfferRetainedList(list))
    }

    /// Returns the root of `version`, if that is [`RetainedState::Stored`].
    pub fn get_retained_root(&self, version: Version) -> Option<&Arc<SignedRoot>> {
        Some(&self.core.state.retained.stored.get(&version)?.root)
    }

    /// Returns `None` unless the applied root lists `version`.
    pub fn get_retained_state(&self, version: Version) -> Option<RetainedState> {
        let retained = &self.core.state.retained;
        retained.list.find_entry(version).map(|_| match retained.stored.get(&version) {
            Some(_) => RetainedState::Stored,
            None if retained.expired.contains(&version) => RetainedState::Expired,
            None => RetainedState::Missing,
        })
    }

    /// Returns the listed versions that are in `state`, in ascending order.
    pub fn list_retained_versions(&self, state: RetainedState) -> Vec<Version> {
        let versions = self.get_retained_list().get_entries().iter().map(|entry| entry.version);
        versions.filter(|version| self.get_retained_state(*version) == Some(state)).collect()
    }

    /// Frees `version`, if it is listed, and marks it as expired. It works on a full disk.
    pub fn expire_retained(&mut self, version: Version) -> Result<()> {
        self.check_intact()?;
        match self.get_retained_state(version) {
            None | Some(RetainedState::Expired) => Ok(()),
            Some(_) => self.submit_entry(Entry::ExpireRetained(version)),
        }
    }

    /// Stores the listed version `root`, whose tree is the whole of a sealed staging, and ends the
    /// staging. It replaces any tree of that version, and ignores the staging's base.
    ///
    /// It fails with [`StoreError::VersionUnavailable`] if the applied root does not list `root`.
    pub fn install_retained(&mut self, root: Arc<SignedRoot>, staging_id: StagingId) -> Result<()> {
        self.check_root(&root)?;
        self.submit_entry(Entry::InstallRetained(staging_id, root))
    }
}
