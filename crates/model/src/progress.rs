//! Checks that a move can always finish: from a given state, with no further fault, every intact
//! member of the newest placement gets to vote and to hold the acknowledged version.
//!
//! Liars answer with empty reports and supply no blocks. A silent one is one more failed server.

use crate::actors::ActorStep;
use crate::scenario::{Model, Role};
use crate::servers::ServerStep;
use crate::state::{Phase, PlacementId, State};
use crate::transition::{Action, Transition};

impl Transition<'_> {
    fn try_action(&mut self, action: Action) {
        if let Some(next) = self.model.apply_action(&self.state, action) {
            self.state = next.state;
        }
    }

    fn is_intact(&self, server: usize, id: PlacementId) -> bool {
        let share = &self.state.nodes[server].share;
        !share.is_released && self.model.find_incarnation(id, server) == Some(share.incarnation)
    }

    /// Returns whether the design promises that the move from `previous` finishes.
    fn has_enough_survivors(&self, previous: PlacementId) -> bool {
        let quorums = self.get_quorums(previous);
        let voters = self.select_members(previous, |server| {
            self.model.servers[server].is_liar || self.has_voted_in(server, previous)
        });
        let live = self.get_live_shares(previous);
        let lost_count = self.model.encoding.total_shares() - live.count_shares();
        let nodes = self.state.nodes.iter().zip(&self.model.servers);
        let fault_count =
            nodes.filter(|(node, server)| server.is_liar || node.was_wiped || node.is_lost).count();
        let installers = self.select_members(previous, |server| {
            self.model.servers[server].is_liar || self.state.nodes[server].share.incarnation != 0
        });
        let installers = installers.intersection(live);
        let has_quorum = quorums.is_write_quorum(voters)
            || (quorums.is_read_quorum(voters) && quorums.is_write_quorum(installers))
            || (!quorums.is_write_quorum(live)
                && quorums.is_read_quorum(voters)
                && installers.count_shares() + lost_count >= quorums.write.into());
        let write_quorums =
            self.state.list_decided_placements().map(|id| usize::from(self.get_quorums(id).write));
        // Fewer than R + k - 1 reports may be unable to settle an unfinished write.
        let can_settle = voters == live
            || voters.count_shares() + 1
                >= usize::from(quorums.read) + self.model.encoding.needed_shares()
            || self.state.nodes.iter().all(|node| node.share.accepted.ballot == 0);
        has_quorum
            && can_settle
            && Some(fault_count + self.model.encoding.needed_shares()) <= write_quorums.min()
    }

    /// Runs one handover in which every server answers.
    fn run_handover(&mut self, actor: usize, server: usize, source: PlacementId) {
        self.try_action(Action::Actor(actor, ActorStep::BeginHandover(server, source)));
        for &(peer, _) in &self.model.get_placement(source).members {
            self.try_action(Action::Actor(actor, ActorStep::Ask(peer, None)));
        }
        self.try_action(Action::Actor(actor, ActorStep::Decide));
        self.try_action(Action::Actor(actor, ActorStep::Abort));
    }

    fn catch_up(&mut self, server: usize) {
        let share = self.state.nodes[server].share;
        let mut peers =
            self.state.nodes.iter().zip(&self.model.servers).filter(|(_, peer)| !peer.is_liar);
        let is_newer =
            |root| self.state.get_version(root) > self.state.get_version(share.latest_root);
        if let Some((peer, _)) = peers.find(|(peer, _)| is_newer(peer.share.latest_root)) {
            self.record_root(server, peer.share.latest_root);
        }
        let share = self.state.nodes[server].share;
        if share.latest_root != share.applied_root && self.can_catch_up(server, false) {
            self.try_action(Action::Server(server, ServerStep::CatchUp));
        }
    }
}

/// Returns `None` if no move is decided, a server has restarted or too many have failed, and else
/// whether the newest move finishes.
pub(crate) fn check_progress(model: &Model, state: &State) -> Option<bool> {
    let mut run = Transition { model, state: state.clone(), milestones: 0, violation: None };
    let mut decided: Vec<_> = state.list_decided_placements().collect();
    let (newest, previous) = (decided.pop()?, decided.pop()?);
    let joiner = model.roles.iter().position(|role| *role == Role::Joiner)?;
    (state.restart_count == 0 && run.has_enough_survivors(previous)).then_some(())?;
    for actor in
        (joiner..model.roles.len()).filter(|actor| state.actors[*actor].phase != Phase::Idle)
    {
        run.try_action(Action::Actor(actor, ActorStep::Abort));
    }
    let honest_servers =
        || (0..model.servers.len()).filter(|server| !model.servers[*server].is_liar);
    for server in honest_servers().filter(|server| state.nodes[*server].share.incarnation != 0) {
        if state.nodes[server].share.placement != newest {
            run.try_action(Action::Server(server, ServerStep::InstallPlacement(newest)));
        }
    }
    let members: Vec<_> =
        honest_servers().filter(|server| run.is_intact(*server, newest)).collect();
    loop {
        let previous_state = run.state.clone();
        for &server in &members {
            run.catch_up(server);
            for source in [previous, newest] {
                if !run.state.is_voting(model, server, newest) {
                    run.run_handover(joiner, server, source);
                }
            }
        }
        if run.state == previous_state {
            return Some(members.iter().all(|&server| {
                run.state.is_voting(model, server, newest)
                    && run.state.get_version(run.state.nodes[server].share.applied_root)
                        >= state.acknowledged_version
            }));
        }
    }
}
