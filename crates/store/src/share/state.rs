//! A share's state: what the log determines, and what exists only in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::Instant;
use truckee_format::{Blob, Hash, RetainedList, SignedProposal, SignedRoot, StagingId, Version};

use super::history::HistoryBlocks;
use super::pins::{Pin, PinLease};
use super::reader_pins::ReaderPins;
use super::retained::RetainedVersions;
use super::retained_space::RetainedSpace;
use super::staging::Staging;
use crate::LogPosition;
use crate::counter::Charge;
use crate::tree::{PayloadTree, Tree};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Status {
    #[default]
    Intact,
    Lost,
    Removed,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Accepted {
    pub proposal: Arc<SignedProposal>,
    pub digest: Hash,
    /// The staging that the payload came from, and the hash of its top.
    pub staging: Option<(StagingId, Hash)>,
    /// The changed subtrees.
    #[borsh(skip)]
    pub payload: PayloadTree,
}

/// A share as of one log position. It is cheap to clone. A header stores the trees separately.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct State {
    #[borsh(skip)]
    pub position: LogPosition,
    /// The position of the last mutation of the roots or the control record.
    #[borsh(skip)]
    pub root_position: LogPosition,
    #[borsh(skip)]
    pub status: Status,
    pub control: Blob,
    pub accepted: Option<Accepted>,
    pub latest_root: Option<Arc<SignedRoot>>,
    pub applied_root: Option<Arc<SignedRoot>>,
    /// The applied tree.
    #[borsh(skip)]
    pub tree: Tree,
    /// Changes whenever a root is applied, even the same one again.
    pub stamp: u64,
    pub stagings: Arc<BTreeMap<StagingId, Staging>>,
    pub pins: Arc<BTreeMap<u128, Pin>>,
    /// A header stores this and the next field at its end.
    #[borsh(skip)]
    pub retained: Arc<RetainedVersions>,
    #[borsh(skip)]
    pub retained_space: RetainedSpace,
}

fn get_version(root: &Option<Arc<SignedRoot>>) -> Version {
    root.as_ref().map_or(Version(0), |root| root.version)
}

impl State {
    pub fn get_applied_version(&self) -> Version {
        get_version(&self.applied_root)
    }

    pub fn get_latest_version(&self) -> Version {
        get_version(&self.latest_root)
    }

    pub fn is_deleted(&self) -> bool {
        self.applied_root.as_ref().is_some_and(|root| root.deleted)
    }

    pub fn get_accepted_staging_id(&self) -> Option<StagingId> {
        Some(self.accepted.as_ref()?.staging?.0)
    }

    /// Iterates over all trees, in the order of a header.
    pub fn list_trees_mut(&mut self) -> impl Iterator<Item = &mut Tree> {
        let retained = Arc::make_mut(&mut self.retained).stored.values_mut();
        ([&mut self.tree].into_iter())
            .chain(self.accepted.iter_mut().map(|accepted| accepted.payload.convert_to_tree()))
            .chain(Arc::make_mut(&mut self.stagings).values_mut().map(|staging| &mut staging.tree))
            .chain(Arc::make_mut(&mut self.pins).values_mut().map(|pin| &mut pin.tree))
            .chain(retained.map(|version| &mut version.tree))
    }

    /// Returns the applied, retained and staged records, counting shared ones repeatedly.
    pub fn count_records(&self) -> u64 {
        let staged = self.stagings.values().map(|staging| staging.tree.count_records());
        self.tree.count_records() + self.retained.count_records() + staged.sum::<u64>()
    }

    pub fn raise_latest_root(&mut self, root: &Arc<SignedRoot>) {
        if root.supersedes_root(self.latest_root.as_deref()) {
            self.latest_root = Some(root.clone());
        }
    }

    /// Replaces the tree of the applied version, and of its pins, with an equal one.
    pub fn heal_applied_tree(&mut self, tree: Tree) {
        let version = self.get_applied_version();
        let pins = Arc::make_mut(&mut self.pins).values_mut();
        pins.filter(|pin| pin.version == version).for_each(|pin| pin.tree = tree.clone());
        (self.tree, self.stamp) = (tree, self.stamp.wrapping_add(1));
    }

    /// Applies `root` with `tree` and its retained `list`. Applying the same version again heals it.
    pub fn apply_root(&mut self, root: &Arc<SignedRoot>, tree: Tree, list: Arc<RetainedList>) {
        if root.version > self.get_applied_version() {
            self.adopt_retained_list(root, list);
            (self.tree, self.accepted, self.stamp) = (tree, None, self.stamp.wrapping_add(1));
        } else {
            self.heal_applied_tree(tree);
        }
        self.raise_latest_root(root);
        self.applied_root = Some(root.clone());
    }

    pub fn drop_unretained_trees(&mut self) {
        (self.tree, self.accepted, self.stagings, self.pins) = Default::default();
    }
}

/// A recently replaced version.
pub(super) struct ReplacedTree {
    pub tree: Tree,
    pub replaced_time: Instant,
    pub _memory: Charge,
}

/// Everything that a share's lock protects.
#[derive(Default)]
pub(super) struct Core {
    pub state: State,
    pub replaced_trees: BTreeMap<Version, ReplacedTree>,
    /// The part of the history that is in no history block.
    pub recent_roots: BTreeMap<Version, Arc<SignedRoot>>,
    pub history_blocks: HistoryBlocks,
    /// Unverified group hashes for applying the accepted proposal with this digest.
    pub offered_hashes: Option<(Hash, Vec<Hash>)>,
    /// The last use of each staging that was used since the store was opened.
    pub staging_uses: BTreeMap<StagingId, (Instant, Charge)>,
    /// The pins that were made or renewed since the store was opened.
    pub pin_leases: BTreeMap<u128, PinLease>,
    pub reader_pins: ReaderPins,
    /// The records that new versions have replaced since the share was loaded.
    pub replaced_record_count: u64,
    /// Whether the share is in the store's set of active shares.
    pub is_active: bool,
    /// The store's generation in which the rewrite of the header was last accounted for.
    pub charged_generation: Option<u64>,
    /// The disk space for applying the accepted proposal.
    pub accepted_charge: Option<Charge>,
    pub cache_charge: Option<Charge>,
}

impl Core {
    /// Returns the tree of `version`, if it is applied, recently replaced or pinned.
    pub fn find_tree(&self, version: Version) -> Option<Tree> {
        if version == Version(0) {
            return Some(Tree::default());
        }
        let find_pinned = || self.state.pins.values().find(|pin| pin.version == version);
        ((version == self.state.get_applied_version()).then_some(&self.state.tree))
            .or_else(|| Some(&self.replaced_trees.get(&version)?.tree))
            .or_else(|| Some(&find_pinned()?.tree))
            .cloned()
    }
}
