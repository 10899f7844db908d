//! A share as the server sees it: the store's data, the decoded control record, and repair state.

use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::Instant;
use truckee_format::{FileId, NodeId, SignedProposal, SignedRoot, Version};
use truckee_protocol::machine::share::{Control, ReadGrant, ShareHost};
use truckee_protocol::{
    ClientId, Refusal, RootCertificate, ShareSet, SignedPlacement, SignedTombstone,
};
use truckee_store::{LogPosition, Share, ShareGuard, StoreError};

use crate::Server;
use crate::backlog::Backlog;
use crate::damage_record::DamageRecord;
use crate::error::convert_store_error;
use crate::recovery::RecoveryState;
use crate::repair::{KnownDamage, RetentionState, SpaceShortage};
use crate::requests::RootDemand;
use crate::space_refusals::SpaceRefusals;

/// The damaged nodes that one share remembers. A scan of the damaged ranges finds the rest again.
const MAX_DAMAGED_NODES: usize = 4096;

pub(crate) struct HostedShare {
    pub(crate) store_share: Arc<Share>,
    state: Mutex<State>,
    /// Signals that a placement of a higher epoch is installed.
    pub(crate) placement_change: Notify,
    /// Signals a new root, an exclusion or a new epoch to the reads that wait for one.
    pub(crate) head_change: Notify,
    pub(crate) recovery_vote_lock: tokio::sync::Mutex<()>,
}

pub(crate) struct State {
    /// Always equal to the record in the store.
    pub(crate) control: Control,
    pub(crate) read_grant: Option<ReadGrant>,
    /// The client that last proposed or prepared to, and when.
    pub(crate) last_writer: Option<(ClientId, Instant)>,
    /// The log position of the last change of the lease record.
    pub(crate) lease_position: Option<LogPosition>,
    /// The log position when the share was loaded or its digest was last computed.
    pub(crate) digest_position: LogPosition,
    pub(crate) backlog: Backlog,
    pub(crate) recovery: RecoveryState,
    pub(crate) root_demand: RootDemand,
    pub(crate) relay: crate::requests::RelayState,
    /// The subtrees to fetch again although their hashes match.
    pub(crate) damaged_nodes: Vec<NodeId>,
    pub(crate) damage: KnownDamage,
    pub(crate) retention: RetentionState,
    pub(crate) space_shortage: Option<SpaceShortage>,
    pub(crate) space_refusals: SpaceRefusals,
    /// Whether a repair task exists for the share.
    pub(crate) is_repairing: bool,
    /// Whether damage is being replaced, for which the applied version must stand still.
    pub(crate) is_healing: bool,
    /// Whether to ask the peers again. Unlike the sync after a restart, this blocks no vote.
    pub(crate) needs_resync: bool,
    /// When a writer, reader or manager last used the share since it was loaded.
    pub(crate) last_request: Option<Instant>,
}

/// Exclusive access to a share. It must not be held across an `await`.
pub(crate) struct LockedShare<'a> {
    pub(crate) server: &'a Server,
    pub(crate) hosted: &'a Arc<HostedShare>,
    pub(crate) state: MutexGuard<'a, State>,
    pub(crate) store: ShareGuard<'a>,
}

impl HostedShare {
    /// Returns `None` if the control record does not describe this share.
    pub(crate) fn from_control(
        store_share: Arc<Share>,
        control: Control,
        damage_record: DamageRecord,
    ) -> Option<Arc<Self>> {
        let describes_share = |placement: &Arc<SignedPlacement>| {
            placement.file_id == store_share.get_file_id()
                && placement.encoding == store_share.get_encoding()
                && placement.is_well_formed()
        };
        if !control.previous_placement.iter().chain([&control.placement]).all(describes_share) {
            return None;
        }
        let state = State {
            control,
            read_grant: None,
            last_writer: None,
            lease_position: None,
            digest_position: store_share.lock().get_log_position(),
            backlog: Backlog::default(),
            recovery: RecoveryState::default(),
            root_demand: RootDemand::default(),
            relay: Default::default(),
            damaged_nodes: Vec::new(),
            damage: KnownDamage::from_record(damage_record),
            retention: RetentionState::default(),
            space_shortage: None,
            space_refusals: SpaceRefusals::default(),
            is_repairing: false,
            is_healing: false,
            needs_resync: false,
            last_request: None,
        };
        Some(Arc::new(Self {
            store_share,
            state: Mutex::new(state),
            placement_change: Notify::new(),
            head_change: Notify::new(),
            recovery_vote_lock: tokio::sync::Mutex::default(),
        }))
    }

    pub(crate) fn get_file_id(&self) -> FileId {
        self.store_share.get_file_id()
    }

    pub(crate) fn get_tombstone(&self) -> Option<Arc<SignedTombstone>> {
        self.state.lock().control.tombstone.clone()
    }

    pub(crate) fn find_deferred_proposal(&self, version: Version) -> Option<Arc<SignedProposal>> {
        self.state.lock().backlog.find_proposal(version).cloned()
    }

    pub(crate) fn get_last_request(&self) -> Option<Instant> {
        self.state.lock().last_request
    }

    pub(crate) fn lock<'a>(self: &'a Arc<Self>, server: &'a Server) -> LockedShare<'a> {
        LockedShare {
            server,
            hosted: self,
            state: self.state.lock(),
            store: self.store_share.lock(),
        }
    }
}

impl LockedShare<'_> {
    /// Returns the members of the installed placement that the roster does not mark lost.
    pub(crate) fn get_live_shares(&self) -> ShareSet {
        self.state.control.placement.get_live_shares(&self.server.pool.get_roster())
    }

    /// Records an authenticated root, and applies whatever it commits. A forked share records none.
    pub(crate) fn record_root(&mut self, root: &Arc<SignedRoot>) -> Result<(), StoreError> {
        if self.compare_with_head(root).is_err()
            || !root.supersedes_root(self.store.get_applied_root().map(Arc::as_ref))
        {
            return Ok(());
        }
        // A share pins the parent of a certified root only if it has applied it.
        let parent = RootCertificate::from_root(root).and_then(|certificate| certificate.parent);
        if let Some(parent) = parent
            && self.store.get_accepted_digest() == Some(parent.proposal_digest)
            && parent.is_valid_for(&root.file_id)
        {
            self.get_machine().record_root(&parent)?;
        }
        self.state.backlog.add_root(root);
        let result = self.get_machine().record_root(root);
        self.apply_backlog();
        if self.is_behind() {
            self.start_repair();
        }
        result
    }

    /// Applies the committed proposals that arrived while the share was behind.
    pub(crate) fn apply_backlog(&mut self) {
        while !self.state.is_healing && !self.state.backlog.is_empty() {
            let Some((proposal, payload, root)) =
                self.state.backlog.take_successor(self.store.get_applied_version())
            else {
                return;
            };
            // A failure leaves the share behind, and catch-up takes over.
            if self
                .store
                .accept(proposal, &payload)
                .and_then(|()| self.store.record_root(root))
                .is_err()
            {
                return;
            }
        }
    }

    /// Installs what is valid and new in a placement and its predecessor that a peer has sent.
    pub(crate) fn offer_placement(
        &mut self,
        placement: &Arc<SignedPlacement>,
        previous: Option<&Arc<SignedPlacement>>,
    ) -> Result<(), StoreError> {
        let (placement, previous) = self.select_valid_placements(placement, previous);
        if previous.is_none() && Arc::ptr_eq(&placement, &self.state.control.placement) {
            return Ok(());
        }
        self.get_machine().install_placement(&placement, previous.as_ref())
    }

    /// Returns `placement` if it is valid and new, and otherwise the installed one. Also returns
    /// `previous` if it is the result's valid predecessor, and the share lacks that.
    pub(crate) fn select_valid_placements(
        &self,
        placement: &Arc<SignedPlacement>,
        previous: Option<&Arc<SignedPlacement>>,
    ) -> (Arc<SignedPlacement>, Option<Arc<SignedPlacement>>) {
        let (roster, control) = (self.server.pool.get_roster(), &self.state.control);
        let is_valid = |candidate: &SignedPlacement| {
            candidate.encoding == control.placement.encoding
                && roster.check_placement(&control.placement.file_id, candidate).is_ok()
        };
        let is_newer = placement.epoch > control.placement.epoch;
        let replaces_revoked = placement.epoch == control.placement.epoch
            && *placement != control.placement
            && !is_valid(&control.placement);
        let installed = if (is_newer || replaces_revoked) && is_valid(placement) {
            placement
        } else {
            &control.placement
        }
        .clone();
        let lacks_previous =
            installed.epoch > control.placement.epoch || control.previous_placement.is_none();
        let previous = previous.filter(|previous| {
            lacks_previous && previous.epoch.get_next() == installed.epoch && is_valid(previous)
        });
        (installed, previous.cloned())
    }

    /// Schedules the replacement of damaged subtrees.
    pub(crate) fn report_damage(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        let version = self.store.get_applied_version();
        for node in nodes {
            self.record_damage(node.get_segments());
            self.state.damage.mark_suspect_from(version);
            if self.state.damaged_nodes.len() < MAX_DAMAGED_NODES
                && !self.state.damaged_nodes.contains(&node)
            {
                tracing::warn!(file_id = %self.hosted.get_file_id(), level = node.level, index = node.index, "found damaged data");
                self.server.repair_metrics.damaged_ranges.inc();
                self.state.damaged_nodes.push(node);
                self.start_repair();
            }
        }
    }

    /// Turns `error` into a refusal, and schedules a repair if it shows damage.
    pub(crate) fn handle_store_error(&mut self, error: StoreError) -> Refusal {
        if let StoreError::Damaged { node } = error {
            self.report_damage([node]);
        }
        match convert_store_error(error) {
            Refusal::ViewUnavailable(_) => {
                Refusal::ViewUnavailable(self.store.get_latest_root().cloned())
            }
            refusal => refusal,
        }
    }

    /// Makes sure that a task works on whatever the share lacks.
    pub(crate) fn start_repair(&mut self) {
        // When the queue is full, the next request or sweep tries again.
        if !self.state.is_repairing
            && self.server.repair_queue.try_send(self.hosted.clone()).is_ok()
        {
            self.state.is_repairing = true;
        }
    }
}
