//! The handover, after which one share votes in a new placement.

use truckee_protocol::SyncState;

use super::{ActorStep, Lie};
use crate::scenario::Model;
use crate::state::{Phase, State, Vote};
use crate::transition::{Transition, require};
use crate::{Milestone, Mutation};

impl Model {
    /// Lists each member that does not vote yet, with the previous and with its own placement.
    pub(super) fn list_handovers(&self, state: &State, mut add_step: impl FnMut(ActorStep)) {
        for (server, node) in state.nodes.iter().enumerate() {
            let installed = node.share.placement;
            if node.joiner != 0
                || !state.is_member(self, server)
                || state.has_joined(self, server, installed)
            {
                continue;
            }
            let is_source = |id: &u8| {
                *id == installed
                    || self.get_placement(*id).epoch + 1 == self.get_placement(installed).epoch
            };
            state
                .list_decided_placements()
                .filter(is_source)
                .for_each(|id| add_step(ActorStep::BeginHandover(server, id)));
        }
    }
}

impl Transition<'_> {
    pub(super) fn run_joiner_step(&mut self, actor: usize, step: ActorStep) -> Option<()> {
        if let ActorStep::BeginHandover(server, source) = step {
            self.state.nodes[server].joiner = actor as u8 + 1;
            self.get_actor(actor).placement = source;
            self.begin_round(actor, Phase::Collect, self.state.nodes[server].share.placement);
            // This prunes handovers that cannot finish before another process takes a step.
            let reporters = self.select_members(source, |peer| {
                self.model.servers[peer].is_liar || self.can_report(actor, server, peer)
            });
            let can_finish = self.get_quorums(source).is_handover_quorum(
                &self.model.encoding,
                reporters,
                self.select_abstainers(source, self.state.nodes[server].share.placement),
                self.get_live_shares(source),
            );
            return require(can_finish || !self.model.scenario.has_atomic_handover);
        }
        let joiner =
            self.state.nodes.iter().position(|node| usize::from(node.joiner) == actor + 1)?;
        match step {
            ActorStep::Ask(peer, lie) => return self.request_report(actor, joiner, peer, lie),
            ActorStep::Decide => self.finish_handover(actor, joiner)?,
            ActorStep::Abort => {}
            _ => unreachable!("a handover has no step {step:?}"),
        }
        self.end_repair(joiner);
        Some(())
    }

    /// Returns whether the report of the honest `peer` counts in the handover of `joiner`.
    fn can_report(&self, actor: usize, joiner: usize, peer: usize) -> bool {
        let (own, share) = (&self.state.actors[actor], &self.state.nodes[peer].share);
        let has_installed = self.get_epoch(share.placement) >= self.get_epoch(own.value);
        let is_target = share.voted_epoch_end == 0 && self.state.is_member(self.model, peer);
        match self.model.scenario.mutation {
            Some(Mutation::HandoverBeforeInstallation) => self.has_voted_in(peer, own.placement),
            Some(Mutation::TargetCountsItself) if is_target => peer == joiner,
            Some(Mutation::TargetCountsOtherTarget) if is_target => peer != joiner,
            _ => has_installed && self.has_voted_in(peer, own.placement),
        }
    }

    fn request_report(
        &mut self,
        actor: usize,
        joiner: usize,
        peer: usize,
        lie: Option<Lie>,
    ) -> Option<()> {
        self.exchange_messages(actor, peer, lie, |this| {
            require(this.can_report(actor, joiner, peer))?;
            if !this.model.has_mutation(Mutation::HandoverSkipsBallot) {
                let promised = this.get_share(peer).promised.max(this.get_share(joiner).promised);
                this.get_share(joiner).promised = promised;
            }
            Some(this.build_report(peer))
        })?;
        self.record_root(joiner, self.state.nodes[peer].replies[actor].root);
        Some(())
    }

    fn finish_handover(&mut self, actor: usize, joiner: usize) -> Option<()> {
        let own = self.state.actors[actor];
        require(self.state.nodes[joiner].share.placement == own.value)?;
        let candidate = self.decide_takeover(actor)?.candidate;
        if let Some(candidate) =
            candidate.filter(|_| !self.model.has_mutation(Mutation::HandoverSkipsProposal))
        {
            self.adopt_candidate(actor, joiner, candidate)?;
        }
        let mut replies = self.state.nodes.iter().map(|node| node.replies[actor]);
        if replies.any(|reply| reply.sync_state != SyncState::Synced)
            && !self.model.has_mutation(Mutation::HandoverSkipsSyncRule)
        {
            self.apply_sync_rule(actor, joiner)?;
        }
        if self.model.has_mutation(Mutation::HandoverCountsAsSync) {
            self.state.nodes[joiner].sync_state = SyncState::Synced;
        }
        let epoch = self.get_epoch(own.value);
        self.get_share(joiner).voted_epoch_end = epoch + 1;
        self.mark_milestone(Milestone::LateHandover, own.placement == own.value);
        let (quorums, live) =
            (self.get_quorums(own.placement), self.get_live_shares(own.placement));
        let (lacks_voters, has_live_quorum) =
            (!self.has_write_quorum(actor), quorums.is_write_quorum(live));
        self.mark_milestone(Milestone::SurvivorHandover, lacks_voters && !has_live_quorum);
        self.mark_milestone(Milestone::AbstainerHandover, lacks_voters && has_live_quorum);
        self.mark_milestone(Milestone::SecondMove, epoch == 2);
        self.mark_milestone(
            Milestone::Reincarnation,
            self.state.nodes[joiner].share.incarnation > 1,
        );
        Some(())
    }

    pub(super) fn adopt_candidate(
        &mut self,
        actor: usize,
        joiner: usize,
        candidate: Vote,
    ) -> Option<()> {
        let (share, record) =
            (self.state.nodes[joiner].share, *self.state.get_write(candidate.value));
        let has_later_vote = self.state.get_version(share.accepted.value) == record.version
            && share.accepted.ballot >= candidate.ballot;
        if has_later_vote || self.state.get_version(share.latest_root) >= record.version {
            return Some(());
        }
        require(share.applied_root == record.parent)?;
        require(
            share.accepted.value == candidate.value
                || self.can_fetch_blocks(self.state.actors[actor].placement, candidate.value),
        )?;
        self.get_share(joiner).promised = share.promised.max(candidate.ballot);
        self.get_share(joiner).accepted = candidate;
        self.mark_milestone(Milestone::HandoverRecovery, true);
        Some(())
    }
}
