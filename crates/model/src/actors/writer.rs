//! A writer: promise, takeover, proposal, commit and outcome.

use super::{ActorStep, Lie};
use crate::state::{
    BALLOTS_PER_COUNTER, BallotId, MAX_WRITES_PER_WRITER, Phase, Reply, Vote, WriteId, WriteRecord,
};
use crate::transition::{Transition, require};
use crate::{Milestone, Mutation};

impl Transition<'_> {
    fn get_writer_ballot(&self, actor: usize) -> BallotId {
        let writer_id =
            if self.model.has_mutation(Mutation::EqualBallots) { 1 } else { actor as u8 + 1 };
        self.state.actors[actor].counter * BALLOTS_PER_COUNTER + writer_id
    }

    pub(super) fn run_writer_step(&mut self, actor: usize, step: ActorStep) -> Option<()> {
        let own = self.state.actors[actor];
        let (write_count, ballot_count) = self.model.scenario.writers[actor];
        let has_work = own.pending_write != 0 || own.operation_count < write_count;
        match (step, own.phase) {
            (ActorStep::Begin, _) if own.session_head.is_some() => {
                self.begin_write(actor, own.session_head?)?
            }
            (ActorStep::Begin, _) => {
                require(has_work && own.counter < ballot_count)?;
                self.get_actor(actor).counter += 1;
                self.begin_round(actor, Phase::Collect, 0);
            }
            (ActorStep::LearnRoot, _) => {
                let root = self.state.find_root(self.state.get_version(own.pending_write))?;
                self.begin_round(actor, Phase::Commit, root);
            }
            (ActorStep::Ask(server, lie), Phase::Collect) => {
                self.request_promise(actor, server, lie)?
            }
            (ActorStep::Ask(server, _), Phase::Propose) => {
                let vote = Vote { ballot: self.get_writer_ballot(actor), value: own.value };
                self.exchange_messages(actor, server, None, |this| {
                    this.accept_proposal(server, vote).map(|()| Reply::default())
                })?;
                if self.has_write_quorum(actor) {
                    self.state.writes[usize::from(own.value)].has_root = true;
                    self.mark_milestone(
                        Milestone::Deletion,
                        self.state.get_write(own.value).is_deletion,
                    );
                    self.get_actor(actor).session_head = Some(own.value);
                    self.begin_round(actor, Phase::Commit, own.value);
                }
            }
            (ActorStep::Ask(server, _), _) => {
                self.send_commit(actor, server)?;
                let is_one_short = self.select_repliers(actor).count_shares() + 1
                    == self.get_quorums(own.placement).write.into();
                if self.has_write_quorum(actor)
                    || (is_one_short && self.model.has_mutation(Mutation::EarlyAcknowledgement))
                {
                    self.report_outcome(actor);
                }
            }
            (ActorStep::Decide, _) => self.finish_takeover(actor)?,
            (ActorStep::FollowMove(id), _) => self.follow_move(actor, id),
            // The next proposal may leave before the commit is confirmed, since it carries the root.
            (ActorStep::Abort, Phase::Commit) => {
                require(own.operation_count < write_count)?;
                self.get_actor(actor).pending_write = 0;
                self.begin_round(actor, Phase::Idle, 0);
            }
            (ActorStep::Abort, _) => self.abandon_ballot(actor),
            _ => unreachable!("a writer has no step {step:?}"),
        }
        Some(())
    }

    fn request_promise(&mut self, actor: usize, server: usize, lie: Option<Lie>) -> Option<()> {
        let ballot = self.get_writer_ballot(actor);
        self.exchange_messages(actor, server, lie, |this| {
            if this.check_promise(&this.state.nodes[server].share, ballot)? {
                this.get_share(server).promised = ballot;
            }
            Some(this.build_report(server))
        })?;
        require(self.state.nodes[server].replies[actor].accepted.ballot <= ballot)
    }

    fn begin_write(&mut self, actor: usize, head: WriteId) -> Option<()> {
        let (write_count, _) = self.model.scenario.writers[actor];
        let parent = *self.state.get_write(head);
        require(!parent.is_deletion || self.model.has_mutation(Mutation::WriteAfterDeletion))?;
        let own = self.get_actor(actor);
        require(own.operation_count < write_count)?;
        own.operation_count += 1;
        let (write, is_last) = (
            actor as u8 * MAX_WRITES_PER_WRITER + own.operation_count,
            own.operation_count == write_count,
        );
        own.pending_write = write;
        let is_deletion = self.model.scenario.has_deletion && actor == 0 && is_last;
        self.state.writes[usize::from(write)] = WriteRecord {
            version: parent.version + 1,
            parent: head,
            is_deletion,
            ..WriteRecord::default()
        };
        self.propose_write(actor, write);
        Some(())
    }

    fn propose_write(&mut self, actor: usize, write: WriteId) {
        self.state.writes[usize::from(write)].ballots |= 1 << self.get_writer_ballot(actor);
        self.get_actor(actor).session_head = None;
        self.begin_round(actor, Phase::Propose, write);
    }

    fn finish_takeover(&mut self, actor: usize) -> Option<()> {
        require(self.has_write_quorum(actor))?;
        let (own, verdict) = (self.state.actors[actor], self.decide_takeover(actor)?);
        // The writer has seen its pending write's parent, so it never continues from an older head.
        require(
            self.state.get_version(verdict.head) + 1 >= self.state.get_version(own.pending_write),
        )?;
        match verdict.candidate {
            Some(Vote { value, .. }) => {
                require(value == own.pending_write || self.can_fetch_blocks(own.placement, value))?;
                self.mark_milestone(Milestone::Recovery, value != own.pending_write);
                self.propose_write(actor, value);
                Some(())
            }
            None => {
                self.get_actor(actor).session_head = Some(verdict.head);
                self.continue_session(actor)
            }
        }
    }

    /// Proposes the pending write again if its version is open, and else confirms that version.
    fn continue_session(&mut self, actor: usize) -> Option<()> {
        let own = self.state.actors[actor];
        let version = self.state.get_version(own.pending_write);
        if own.pending_write == 0 {
            self.begin_round(actor, Phase::Idle, 0);
        } else if version > self.state.get_version(own.session_head?) {
            self.propose_write(actor, own.pending_write);
        } else {
            self.begin_round(actor, Phase::Commit, self.state.find_root(version)?);
        }
        Some(())
    }

    /// Ends a commit round.
    fn report_outcome(&mut self, actor: usize) {
        let own = self.state.actors[actor];
        let version = self.state.get_version(own.value);
        if own.value == own.pending_write {
            self.state.acknowledged_version = self.state.acknowledged_version.max(version);
            self.mark_milestone(Milestone::Acknowledgement, true);
            self.mark_milestone(Milestone::AcknowledgementAfterMove, own.placement != 0);
            self.get_actor(actor).pending_write = 0;
        } else if version == self.state.get_version(own.pending_write) {
            self.mark_milestone(Milestone::Conflict, true);
            self.reject_pending_write(actor);
        }
        self.continue_session(actor)
            .expect("only a recovery commits another version than the pending one");
    }

    fn reject_pending_write(&mut self, actor: usize) {
        let write = std::mem::take(&mut self.get_actor(actor).pending_write);
        self.state.writes[usize::from(write)].is_rejected = true;
    }

    fn abandon_ballot(&mut self, actor: usize) {
        let (own, ballot) = (self.state.actors[actor], self.get_writer_ballot(actor));
        let is_preempted = || self.state.nodes.iter().any(|node| node.share.promised > ballot);
        match self
            .model
            .scenario
            .mutation
            .filter(|_| own.phase == Phase::Propose && own.value == own.pending_write)
        {
            Some(Mutation::ConflictOnPreemption) if is_preempted() => {
                self.reject_pending_write(actor)
            }
            Some(Mutation::RefusalAfterProposal) => self.reject_pending_write(actor),
            Some(Mutation::SecondProposalInBallot) => {
                self.get_actor(actor).session_head = Some(self.state.get_write(own.value).parent);
                self.get_actor(actor).pending_write = 0;
            }
            _ => {}
        }
        self.begin_round(actor, Phase::Idle, 0);
    }
}
