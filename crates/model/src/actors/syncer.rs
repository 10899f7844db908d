//! The sync after a restart, and the rule that it shares with the handover.

use std::collections::BTreeSet;

use truckee_protocol::{SyncRound, SyncState, SyncStep};

use super::{ActorStep, Lie};
use crate::rules::parse_vote;
use crate::scenario::Model;
use crate::state::{Phase, Reply, State};
use crate::transition::{Transition, require};
use crate::{Milestone, Mutation, Rollbacks};

impl Model {
    /// Lists each member that would vote if it had synced.
    pub(super) fn list_syncs(&self, state: &State, mut add_step: impl FnMut(ActorStep)) {
        for (server, node) in state.nodes.iter().enumerate() {
            if node.sync_state != SyncState::Synced
                && state.has_joined(self, server, node.share.placement)
            {
                add_step(ActorStep::BeginSync(server));
            }
        }
    }
}

impl Transition<'_> {
    pub(super) fn run_syncer_step(&mut self, actor: usize, step: ActorStep) -> Option<()> {
        if let ActorStep::BeginSync(server) = step {
            let placement = self.state.nodes[server].share.placement;
            self.state.nodes[server].joiner = actor as u8 + 1;
            self.get_actor(actor).placement = placement;
            self.begin_round(actor, Phase::Collect, placement);
            return Some(());
        }
        let server =
            self.state.nodes.iter().position(|node| usize::from(node.joiner) == actor + 1)?;
        match step {
            ActorStep::Ask(peer, lie) => return self.inspect_peer(actor, server, peer, lie),
            ActorStep::Decide => {
                let node = self.state.nodes[server];
                require(node.share.placement == self.state.actors[actor].placement)?;
                self.apply_sync_rule(actor, server)?;
                self.state.nodes[server].sync_state = SyncState::Synced;
                self.mark_milestone(Milestone::SyncAfterRollback, node.was_rolled_back);
            }
            ActorStep::Abort => {}
            _ => unreachable!("a sync has no step {step:?}"),
        }
        self.end_repair(server);
        Some(())
    }

    fn inspect_peer(
        &mut self,
        actor: usize,
        server: usize,
        peer: usize,
        lie: Option<Lie>,
    ) -> Option<()> {
        let id = self.state.actors[actor].placement;
        require(peer != server && self.model.find_incarnation(id, peer).is_some())?;
        self.exchange_messages(actor, peer, lie, |this| {
            let other = this.state.nodes[peer].share;
            // The share installs a later placement, which ends this sync.
            require(
                this.get_epoch(other.placement) <= this.get_epoch(id)
                    || this.model.has_mutation(Mutation::SyncSkipsPlacement),
            )?;
            if !this.has_voted_in(peer, id) {
                return Some(Reply { is_abstention: true, ..Reply::default() });
            }
            if !this.model.has_mutation(Mutation::SyncSkipsBallot) {
                let own = this.get_share(server);
                own.promised = own.promised.max(other.promised);
            }
            if !this.model.has_mutation(Mutation::SyncSkipsRegister) {
                this.adopt_register(server, &other);
            }
            Some(this.build_report(peer))
        })?;
        self.record_root(server, self.state.nodes[peer].replies[actor].root);
        Some(())
    }

    fn mutate_sync_state(&self, state: SyncState) -> SyncState {
        match (self.model.scenario.mutation, state) {
            (Some(Mutation::RestartedPeerCountsAsSynced), SyncState::Restarted) => {
                SyncState::Synced
            }
            (Some(Mutation::RolledBackShareCounts), SyncState::RolledBack) => SyncState::Restarted,
            _ => state,
        }
    }

    /// Returns whether the round of `actor` meets a limit of the rule that the scenario excludes.
    fn exceeds_fault_limits(&self, actor: usize, server: usize) -> bool {
        let id = self.state.actors[actor].placement;
        let (mut silent_racks, mut has_old_disk, mut fault_count) = (BTreeSet::new(), false, 0);
        for &(member, _) in &self.model.get_placement(id).members {
            let (node, is_liar) = (&self.state.nodes[member], self.model.servers[member].is_liar);
            let reply = node.replies[actor];
            let state = if member == server { node.sync_state } else { reply.sync_state };
            has_old_disk |= node.was_rolled_back && state == SyncState::Restarted;
            fault_count += usize::from(is_liar || node.was_rolled_back || node.was_wiped);
            if member != server && !reply.is_present && !node.is_lost {
                silent_racks.insert(self.model.servers[member].rack);
            }
        }
        // With every member's answer, the rule assumes that a complete proposal has k holders.
        let lacks_holders = silent_racks.is_empty()
            && fault_count + self.model.encoding.needed_shares()
                > self.get_quorums(id).write.into();
        let is_large_outage = self.model.scenario.rollbacks == Rollbacks::UndetectedInLargeOutage;
        (lacks_holders && self.model.scenario.writers.len() > 1)
            || (is_large_outage && has_old_disk && silent_racks.len() <= 2)
    }

    /// Adopts proposals until the rule lets `server` vote on the replies of `actor`. Returns `None`
    /// if it must wait.
    pub(super) fn apply_sync_rule(&mut self, actor: usize, server: usize) -> Option<()> {
        let (model, id) = (self.model, self.state.actors[actor].placement);
        require(!self.exceeds_fault_limits(actor, server))?;
        let own_state = self.mutate_sync_state(self.state.nodes[server].sync_state);
        let mut round =
            SyncRound::new(&model.get_placement(id).signed, self.get_live_shares(id), own_state);
        for (node, peer) in self.state.nodes.iter().zip(&model.servers) {
            let reply = node.replies[actor];
            if reply.is_abstention {
                round.add_abstainers([peer.index].into_iter().collect());
            } else if reply.is_present {
                let accepted = self.sign_proposal(reply.accepted);
                let accepted =
                    accepted.filter(|_| !model.has_mutation(Mutation::SyncSkipsProposal));
                round.add_report(peer.index, self.mutate_sync_state(reply.sync_state), accepted);
            }
        }
        if self.has_voted_in(server, id) {
            round.add_own_share(model.servers[server].index);
        }
        loop {
            let share = self.state.nodes[server].share;
            match round.decide_step(&self.build_acceptor_report(&share)) {
                SyncStep::Wait => return None,
                SyncStep::Vote => return Some(()),
                SyncStep::Adopt { candidate, .. } => {
                    let vote = parse_vote(&candidate);
                    if self.can_fetch_blocks(id, vote.value) {
                        self.adopt_candidate(actor, server, vote)?;
                        self.mark_milestone(Milestone::SyncRecovery, true);
                    } else {
                        round.reject_candidate(candidate);
                    }
                }
            }
        }
    }
}
