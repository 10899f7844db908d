//! The processes that run rounds against a placement's members, and what their rounds share.

mod joiner;
mod manager;
mod reader;
mod syncer;
mod writer;

use crate::Mutation;
use crate::scenario::{Model, Role};
use crate::state::{Actor, Node, Phase, PlacementId, Reply, State, Vote, WriteId};
use crate::transition::{Action, Transition, require};

/// What a lying server claims to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lie {
    Proposal(Vote),
    Root(WriteId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ActorStep {
    /// Begins a ballot, a write or a read.
    Begin,
    /// Begins the handover of a server's share from the members of a placement.
    BeginHandover(usize, PlacementId),
    /// Begins the sync of a restarted server's share.
    BeginSync(usize),
    /// Sends the round's request to a server and receives the reply. A liar's is empty by default.
    Ask(usize, Option<Lie>),
    /// Asks a server for the blocks of the proposal that it claimed, and receives a denial.
    ReceiveDenial(usize),
    /// Acts on the replies so far.
    Decide,
    /// Learns from any server that the pending write's version has a root.
    LearnRoot,
    /// Learns of a later placement.
    FollowMove(PlacementId),
    /// Abandons the round, after a timeout or a refusal.
    Abort,
}

impl Model {
    pub(crate) fn list_actor_actions(
        &self,
        state: &State,
        actor: usize,
        actions: &mut Vec<Action>,
    ) {
        let (role, own) = (self.roles[actor], &state.actors[actor]);
        let mut add_step = |step| actions.push(Action::Actor(actor, step));
        let epoch = self.get_placement(own.placement).epoch;
        if own.phase == Phase::Idle {
            match role {
                Role::Joiner => self.list_handovers(state, add_step),
                Role::Syncer => self.list_syncs(state, add_step),
                Role::Writer if own.pending_write != 0 => {
                    [ActorStep::Begin, ActorStep::LearnRoot].into_iter().for_each(add_step)
                }
                _ => add_step(ActorStep::Begin),
            }
            return;
        }
        add_step(ActorStep::Abort);
        if matches!(role, Role::Writer | Role::Reader) {
            let placements =
                state.list_decided_placements().filter(|id| self.get_placement(*id).epoch > epoch);
            placements.map(ActorStep::FollowMove).for_each(&mut add_step);
        }
        if own.phase == Phase::Collect || role == Role::Reader {
            add_step(ActorStep::Decide);
        }
        let runs_takeover =
            own.phase == Phase::Collect && matches!(role, Role::Writer | Role::Joiner);
        for (server, node) in state.nodes.iter().enumerate() {
            let reply = &node.replies[actor];
            if reply.is_present {
                if runs_takeover && reply.accepted.ballot != 0 && !reply.has_denied {
                    add_step(ActorStep::ReceiveDenial(server));
                }
                continue;
            }
            let is_member = self.find_incarnation(own.placement, server).is_some();
            if !self.servers[server].is_liar {
                if matches!(role, Role::Joiner | Role::Syncer)
                    || state.is_voting(self, server, own.placement)
                {
                    add_step(ActorStep::Ask(server, None));
                }
            } else if is_member {
                add_step(ActorStep::Ask(server, None));
                let mut add_lie = |lie| add_step(ActorStep::Ask(server, Some(lie)));
                match role {
                    _ if own.phase != Phase::Collect => {}
                    Role::Manager(_) => {
                        let votes = state
                            .list_placement_proposals()
                            .filter(|vote| self.get_placement(vote.value).epoch == epoch + 1);
                        votes.map(Lie::Proposal).for_each(add_lie);
                    }
                    _ => {
                        state.list_roots().map(Lie::Root).for_each(&mut add_lie);
                        state
                            .list_proposals()
                            .filter(|_| runs_takeover || role == Role::Syncer)
                            .map(Lie::Proposal)
                            .for_each(add_lie);
                    }
                }
            }
        }
    }
}

impl Transition<'_> {
    pub(crate) fn run_actor_step(&mut self, actor: usize, step: ActorStep) -> Option<()> {
        match (self.model.roles[actor], step) {
            (_, ActorStep::ReceiveDenial(server)) => self.receive_denial(actor, server),
            (Role::Writer, _) => self.run_writer_step(actor, step),
            (Role::Reader, _) => self.run_reader_step(actor, step),
            (Role::Manager(planned), _) => self.run_manager_step(actor, planned, step),
            (Role::Joiner, _) => self.run_joiner_step(actor, step),
            (Role::Syncer, _) => self.run_syncer_step(actor, step),
        }
    }

    fn get_actor(&mut self, actor: usize) -> &mut Actor {
        &mut self.state.actors[actor]
    }

    fn begin_round(&mut self, actor: usize, phase: Phase, value: u8) {
        let own = self.get_actor(actor);
        (own.phase, own.value) = (phase, value);
        self.state.nodes.iter_mut().for_each(|node| node.replies[actor] = Reply::default());
    }

    /// Stores the reply of `server`. `handle_request` runs only on an honest server.
    fn exchange_messages(
        &mut self,
        actor: usize,
        server: usize,
        lie: Option<Lie>,
        handle_request: impl FnOnce(&mut Self) -> Option<Reply>,
    ) -> Option<()> {
        let reply = match lie {
            _ if !self.model.servers[server].is_liar => handle_request(self)?,
            None => Reply::default(),
            Some(Lie::Proposal(accepted)) => Reply { accepted, ..Reply::default() },
            Some(Lie::Root(root)) => Reply { root, ..Reply::default() },
        };
        self.state.nodes[server].replies[actor] = Reply { is_present: true, ..reply };
        Some(())
    }

    fn build_report(&self, server: usize) -> Reply {
        let Node { share, sync_state, .. } = self.state.nodes[server];
        Reply { accepted: share.accepted, root: share.latest_root, sync_state, ..Reply::default() }
    }

    /// Sends the root of the current round to `server`.
    fn send_commit(&mut self, actor: usize, server: usize) -> Option<()> {
        let root = self.state.actors[actor].value;
        self.exchange_messages(actor, server, None, |this| {
            this.record_root(server, root);
            Some(Reply::default())
        })
    }

    fn has_write_quorum(&self, actor: usize) -> bool {
        self.get_quorums(self.state.actors[actor].placement)
            .is_write_quorum(self.select_repliers(actor))
    }

    /// Repeats the current round in the placement `id`.
    fn follow_move(&mut self, actor: usize, id: PlacementId) {
        let Actor { phase, value, .. } = self.state.actors[actor];
        self.get_actor(actor).placement = id;
        if !self.model.has_mutation(Mutation::QuorumMixesEpochs) {
            self.begin_round(actor, phase, value);
        }
    }

    /// An intact share denies a proposal only if it has replaced it and knows no root for its version.
    fn receive_denial(&mut self, actor: usize, server: usize) -> Option<()> {
        let node = &self.state.nodes[server];
        let (share, write) = (&node.share, node.replies[actor].accepted.value);
        let is_decided = |root| self.state.get_version(root) >= self.state.get_version(write);
        let lacks_write = |share: &crate::state::Share| {
            share.accepted.value != write && !is_decided(share.latest_root)
        };
        let is_intact = !node.was_wiped && !node.is_lost && !share.is_released;
        let is_denial = match self.model.scenario.mutation {
            _ if self.model.servers[server].is_liar || (is_intact && lacks_write(share)) => true,
            Some(Mutation::SilentHolderDenies) => true,
            Some(Mutation::AppliedHolderDenies) => is_decided(share.applied_root),
            Some(Mutation::WipedHolderDenies) => node.was_wiped,
            Some(Mutation::SuccessorDenies) if self.model.roles[actor] == Role::Writer => {
                self.state.list_decided_placements().any(|id| {
                    let successor = self.model.get_placement(id).members
                        [self.model.servers[server].index.as_usize()]
                    .0;
                    id > self.state.actors[actor].placement
                        && lacks_write(&self.state.nodes[successor].share)
                })
            }
            _ => false,
        };
        require(is_denial)?;
        self.state.nodes[server].replies[actor].has_denied = true;
        Some(())
    }
}
