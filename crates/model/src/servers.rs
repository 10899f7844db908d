//! What a server does by itself or on a message whose reply is lost, and its faults.

use truckee_protocol::{ShareSet, SyncState};

use crate::scenario::Model;
use crate::state::{Actor, PlacementId, Reply, Share, State, Vote, WriteId};
use crate::transition::{Action, Transition, require};
use crate::{Milestone, Mutation, Rollbacks};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ServerStep {
    ReceiveProposal(Vote),
    ReceiveRoot(WriteId),
    ReceivePlacementProposal(Vote),
    InstallPlacement(PlacementId),
    CatchUp,
    Release,
    /// Loses the share: an empty disk, an expired creation, or one that never arrived.
    Wipe,
    /// Dies, and is marked lost in the roster.
    Die,
    TakeSnapshot,
    Restart,
    /// Restarts on the snapshot, or on the initial share if it has taken none.
    RollBack,
}

impl Model {
    pub(crate) fn list_server_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let can_wipe = state.nodes.iter().filter(|node| node.was_wiped).count()
            < self.scenario.wipe_count.into();
        let can_die = state.nodes.iter().filter(|node| node.is_lost).count()
            < self.scenario.loss_count.into();
        let can_restart = state.restart_count < self.scenario.restart_count;
        for (server, node) in state.nodes.iter().enumerate() {
            let share = &node.share;
            if self.servers[server].is_liar || share.incarnation == 0 {
                continue;
            }
            let mut add_step = |step| actions.push(Action::Server(server, step));
            if can_restart && node.replies.iter().all(|reply| !reply.is_present) {
                add_step(ServerStep::RollBack);
            }
            if share.is_released {
                continue;
            }
            let (epoch, latest_version) =
                (self.get_placement(share.placement).epoch, state.get_version(share.latest_root));
            let is_unapplied =
                |write| state.get_version(write) > state.get_version(share.applied_root);
            if state.is_voting(self, server, share.placement) {
                let proposals = state
                    .list_proposals()
                    .filter(|vote| *vote != share.accepted && is_unapplied(vote.value));
                proposals.map(ServerStep::ReceiveProposal).for_each(&mut add_step);
                let is_open = |vote: &Vote| {
                    *vote != share.register_accepted
                        && self.get_placement(vote.value).epoch == epoch + 1
                };
                state
                    .list_placement_proposals()
                    .filter(is_open)
                    .map(ServerStep::ReceivePlacementProposal)
                    .for_each(&mut add_step);
            }
            state
                .list_roots()
                .filter(|root| is_unapplied(*root))
                .map(ServerStep::ReceiveRoot)
                .for_each(&mut add_step);
            let placements =
                state.list_decided_placements().filter(|id| self.get_placement(*id).epoch > epoch);
            placements.map(ServerStep::InstallPlacement).for_each(&mut add_step);
            let is_retired = share.voted_epoch_end > 0 && !state.is_member(self, server);
            let optional_steps = [
                (latest_version > state.get_version(share.applied_root), ServerStep::CatchUp),
                (self.scenario.has_release && is_retired, ServerStep::Release),
                (can_wipe && !node.was_wiped, ServerStep::Wipe),
                (can_die, ServerStep::Die),
                (can_restart && self.scenario.has_snapshots, ServerStep::TakeSnapshot),
                (can_restart, ServerStep::Restart),
            ];
            optional_steps
                .into_iter()
                .filter(|(is_enabled, _)| *is_enabled)
                .for_each(|(_, step)| add_step(step));
        }
    }
}

impl State {
    /// Returns whether the placement that `server` has installed lists its share.
    pub(crate) fn is_member(&self, model: &Model, server: usize) -> bool {
        let share = &self.nodes[server].share;
        !share.is_released
            && model.find_incarnation(share.placement, server) == Some(share.incarnation)
    }

    /// Returns whether the honest `server` answers a vote in the placement `id`.
    pub(crate) fn is_voting(&self, model: &Model, server: usize, id: PlacementId) -> bool {
        self.has_joined(model, server, id) && self.nodes[server].sync_state == SyncState::Synced
    }

    /// Returns whether `server` has finished the handover to its installed placement `id`.
    pub(crate) fn has_joined(&self, model: &Model, server: usize, id: PlacementId) -> bool {
        let share = &self.nodes[server].share;
        share.placement == id
            && share.voted_epoch_end == model.get_placement(id).epoch + 1
            && self.is_member(model, server)
    }

    /// Returns whether `share` has the blocks of `write`, or of a later version.
    pub(crate) fn holds_blocks(&self, share: &Share, write: WriteId) -> bool {
        let record = self.get_write(write);
        (record.has_root && self.get_version(share.applied_root) >= record.version)
            || (share.accepted.value == write && share.applied_root == record.parent)
    }
}

impl Transition<'_> {
    pub(crate) fn get_share(&mut self, server: usize) -> &mut Share {
        &mut self.state.nodes[server].share
    }

    /// Returns whether k members of the placement `id` may supply the blocks of `write`.
    pub(crate) fn can_fetch_blocks(&self, id: PlacementId, write: WriteId) -> bool {
        let can_supply = |server: usize| {
            self.model.servers[server].is_liar
                || self.state.holds_blocks(&self.state.nodes[server].share, write)
        };
        self.select_members(id, can_supply).count_shares() >= self.model.encoding.needed_shares()
    }

    /// Returns whether k members or former members may supply the latest root of `server`.
    pub(crate) fn can_catch_up(&self, server: usize, do_liars_supply: bool) -> bool {
        let own = &self.state.nodes[server].share;
        let is_source = |peer: &usize| {
            let is_asked = self.model.find_incarnation(own.placement, *peer).is_some()
                || !self.model.has_mutation(Mutation::CatchUpIgnoresFormerMembers);
            is_asked
                && if self.model.servers[*peer].is_liar {
                    do_liars_supply
                } else {
                    self.state.holds_blocks(&self.state.nodes[*peer].share, own.latest_root)
                }
        };
        let sources = (0..self.model.servers.len()).filter(is_source);
        let shares: ShareSet = sources.map(|peer| self.model.servers[peer].index).collect();
        shares.count_shares() >= self.model.encoding.needed_shares()
    }

    pub(crate) fn record_root(&mut self, server: usize, root: WriteId) {
        let (record, mut share) = (*self.state.get_write(root), self.state.nodes[server].share);
        if record.version > self.state.get_version(share.latest_root) {
            share.latest_root = root;
        }
        let is_accepted = share.accepted.value == root && share.applied_root == record.parent;
        if record.version > self.state.get_version(share.applied_root)
            && (is_accepted || record.is_deletion)
        {
            (share.applied_root, share.accepted) = (root, Vote::default());
        }
        *self.get_share(server) = share;
    }

    /// Commits the parent and accepts `vote`. A refusal has only the effect of the parent's root.
    pub(crate) fn accept_proposal(&mut self, server: usize, vote: Vote) -> Option<()> {
        self.record_root(server, self.state.get_write(vote.value).parent);
        if self.check_proposal(&self.state.nodes[server].share, vote)? {
            self.get_share(server).promised = vote.ballot;
        }
        self.get_share(server).accepted = vote;
        Some(())
    }

    pub(crate) fn run_server_step(&mut self, server: usize, step: ServerStep) -> Option<()> {
        let share = self.state.nodes[server].share;
        match step {
            ServerStep::ReceiveProposal(vote) => self.accept_proposal(server, vote)?,
            ServerStep::ReceiveRoot(root) => self.record_root(server, root),
            ServerStep::ReceivePlacementProposal(vote) => {
                self.update_register(server, vote.ballot, Some(vote.value))?
            }
            ServerStep::InstallPlacement(id) => {
                *self.get_share(server) = Share {
                    placement: id,
                    register_promised: 0,
                    register_accepted: Vote::default(),
                    ..share
                };
                if self.model.has_mutation(Mutation::ContinuingMemberSkipsHandover)
                    && share.voted_epoch_end > 0
                    && self.state.is_member(self.model, server)
                {
                    self.get_share(server).voted_epoch_end = self.get_epoch(id) + 1;
                }
            }
            ServerStep::CatchUp => {
                require(self.can_catch_up(server, true))?;
                *self.get_share(server) =
                    Share { applied_root: share.latest_root, accepted: Vote::default(), ..share };
            }
            ServerStep::Release => {
                require(self.is_replaced(server))?;
                let tombstone = Share {
                    incarnation: share.incarnation,
                    placement: share.placement,
                    is_released: true,
                    ..Share::default()
                };
                self.replace_share(server, tombstone);
                self.mark_milestone(Milestone::Release, true);
            }
            ServerStep::Wipe => {
                self.state.nodes[server].was_wiped = true;
                let resynced = self
                    .model
                    .has_mutation(Mutation::WipedShareVotes)
                    .then(|| self.copy_peer_state(server));
                self.replace_share(server, resynced.unwrap_or_default());
            }
            ServerStep::Die => {
                self.state.nodes[server].is_lost = true;
                self.replace_share(server, Share::default());
            }
            ServerStep::TakeSnapshot => self.state.nodes[server].snapshot = share,
            ServerStep::Restart => self.restart_server(server, share, SyncState::Restarted),
            ServerStep::RollBack => {
                let snapshot = self.state.nodes[server].snapshot;
                require(snapshot != share)?;
                self.state.nodes[server].was_rolled_back = true;
                let is_detected = self.model.scenario.rollbacks == Rollbacks::Detected;
                let state = if is_detected { SyncState::RolledBack } else { SyncState::Restarted };
                self.restart_server(server, snapshot, state);
            }
        }
        Some(())
    }

    fn restart_server(&mut self, server: usize, share: Share, min_state: SyncState) {
        let sync_state = &mut self.state.nodes[server].sync_state;
        *sync_state = min_state.max(*sync_state);
        self.state.restart_count += 1;
        self.replace_share(server, share);
    }

    /// Replaces the share of `server`, and ends its handover or sync.
    fn replace_share(&mut self, server: usize, share: Share) {
        *self.get_share(server) = share;
        self.end_repair(server);
    }

    /// Frees the actor that runs the handover or the sync of `server`, if there is one.
    pub(crate) fn end_repair(&mut self, server: usize) {
        if let Some(actor) = std::mem::take(&mut self.state.nodes[server].joiner).checked_sub(1) {
            self.state.actors[usize::from(actor)] = Actor::default();
            self.state
                .nodes
                .iter_mut()
                .for_each(|node| node.replies[usize::from(actor)] = Reply::default());
        }
    }

    fn copy_peer_state(&self, server: usize) -> Share {
        let peers = || {
            self.state
                .nodes
                .iter()
                .enumerate()
                .filter(|(peer, _)| *peer != server)
                .map(|(_, node)| node.share)
        };
        Share {
            promised: peers().map(|peer| peer.promised).max().unwrap_or(0),
            latest_root: peers()
                .map(|peer| peer.latest_root)
                .max_by_key(|root| self.state.get_version(*root))
                .unwrap_or(0),
            applied_root: 0,
            accepted: Vote::default(),
            ..self.state.nodes[server].share
        }
    }

    /// Returns whether W voters, among them the successor of `server`, report data that is as new
    /// as every root that they and `server` know.
    fn is_replaced(&self, server: usize) -> bool {
        let own = &self.state.nodes[server].share;
        let ignores_roots = self.model.has_mutation(Mutation::ReleaseAtAppliedVersion);
        let own_version =
            self.state.get_version(if ignores_roots { own.applied_root } else { own.latest_root });
        let last_version = self.state.writes.iter().map(|record| record.version).max().unwrap_or(0);
        (own_version..=last_version).any(|version| {
            let holders = self.select_members(own.placement, |peer| {
                let share = &self.state.nodes[peer].share;
                self.model.servers[peer].is_liar
                    || (self.state.get_version(share.applied_root) >= version
                        && (ignores_roots || self.state.get_version(share.latest_root) == version)
                        && self.has_voted_in(peer, own.placement))
            });
            self.get_quorums(own.placement).is_write_quorum(holders)
                && holders.contains(self.model.servers[server].index)
        })
    }
}
