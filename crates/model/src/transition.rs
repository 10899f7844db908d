//! The steps of the model, and what an exploration reports.

use std::fmt;

use truckee_protocol::{Quorums, ShareSet};

use crate::Property;
use crate::actors::ActorStep;
use crate::scenario::{Model, Role};
use crate::servers::ServerStep;
use crate::state::{Phase, PlacementId, State};

/// One step of the actor or server with the given index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Actor(usize, ActorStep),
    Server(usize, ServerStep),
}

/// A branch of the protocol that an exploration can prove that it has reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Milestone {
    /// A write was acknowledged.
    Acknowledgement,
    /// A write was acknowledged in an epoch after the first.
    AcknowledgementAfterMove,
    /// A writer reported a conflict.
    Conflict,
    /// A writer proposed another writer's unfinished write.
    Recovery,
    /// A deletion got a root.
    Deletion,
    /// A reader returned a version after writing it back.
    WriteBack,
    /// A manager had to propose a rival's placement.
    RegisterRecovery,
    /// A handover adopted an unfinished write.
    HandoverRecovery,
    /// A handover used the members of the new epoch.
    LateHandover,
    /// A handover used fewer than W survivors.
    SurvivorHandover,
    /// A handover reached W only with members that had no vote to report.
    AbstainerHandover,
    /// A share voted in the third epoch.
    SecondMove,
    /// A wiped server voted with a new incarnation.
    Reincarnation,
    /// A former member freed its data.
    Release,
    /// A move was shown to finish from the last state of a run.
    FinishedMove,
    /// A share voted again after a rollback.
    SyncAfterRollback,
    /// A restarted share adopted an unfinished write.
    SyncRecovery,
}

impl Milestone {
    /// Returns whether only a scenario with restarts reaches the milestone.
    pub fn needs_restart(self) -> bool {
        matches!(self, Self::SyncAfterRollback | Self::SyncRecovery)
    }
}

/// What an exploration that found no violation has visited.
#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    /// Distinct states up to symmetry in an exhaustive exploration, or steps in a random one.
    pub state_count: u64,
    pub(crate) milestones: u32,
}

impl Coverage {
    /// Returns whether some step reached `milestone`.
    pub fn has_reached(&self, milestone: Milestone) -> bool {
        self.milestones & 1 << milestone as u32 != 0
    }

    /// Adds the counts and milestones of two explorations.
    pub fn merge(self, other: Self) -> Self {
        Self {
            state_count: self.state_count + other.state_count,
            milestones: self.milestones | other.milestones,
        }
    }
}

/// The steps from the initial state to a violation.
#[derive(Clone)]
pub struct Counterexample {
    /// The property that does not hold.
    pub property: Property,
    /// The seed, if a random run found it.
    pub seed: Option<u64>,
    pub(crate) actions: Vec<Action>,
}

impl fmt::Debug for Counterexample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} is violated (seed {:?}) after:", self.property, self.seed)?;
        self.actions.iter().try_for_each(|action| write!(formatter, "\n  {action:?}"))
    }
}

/// A state while one action changes it. A method that returns `None` disables the action.
pub(crate) struct Transition<'a> {
    pub(crate) model: &'a Model,
    pub(crate) state: State,
    pub(crate) milestones: u32,
    pub(crate) violation: Option<Property>,
}

impl Model {
    /// Returns the actor that excludes all other steps, if there is one.
    pub(crate) fn find_exclusive_actor(&self, state: &State) -> Option<usize> {
        let actor = self.roles.len() - 1;
        let is_joining =
            self.roles[actor] == Role::Joiner && state.actors[actor].phase != Phase::Idle;
        (self.scenario.has_atomic_handover && is_joining).then_some(actor)
    }

    /// Lists a superset of the enabled actions.
    pub(crate) fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        if let Some(actor) = self.find_exclusive_actor(state) {
            return self.list_actor_actions(state, actor, actions);
        }
        (0..self.roles.len()).for_each(|actor| self.list_actor_actions(state, actor, actions));
        self.list_server_actions(state, actions);
    }

    /// Returns the result of `action`, or `None` if it is not enabled.
    pub(crate) fn apply_action(&self, state: &State, action: Action) -> Option<Transition<'_>> {
        let mut transition =
            Transition { model: self, state: state.clone(), milestones: 0, violation: None };
        match action {
            Action::Actor(actor, step) => transition.run_actor_step(actor, step)?,
            Action::Server(server, step) => {
                transition.run_server_step(server, step)?;
                require(transition.state.nodes[server] != state.nodes[server])?;
            }
        }
        Some(transition)
    }
}

/// Disables the current action unless `condition` holds.
pub(crate) fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Transition<'_> {
    pub(crate) fn mark_milestone(&mut self, milestone: Milestone, is_reached: bool) {
        self.milestones |= u32::from(is_reached) << milestone as u32;
    }

    pub(crate) fn get_quorums(&self, id: PlacementId) -> Quorums {
        self.model.get_placement(id).signed.quorums
    }

    pub(crate) fn get_epoch(&self, id: PlacementId) -> u8 {
        self.model.get_placement(id).epoch
    }

    /// Returns the shares of the placement `id` whose servers satisfy `predicate`.
    pub(crate) fn select_members(
        &self,
        id: PlacementId,
        predicate: impl Fn(usize) -> bool,
    ) -> ShareSet {
        let servers = self.model.get_placement(id).members.iter().map(|(server, _)| *server);
        servers
            .filter(|server| predicate(*server))
            .map(|server| self.model.servers[server].index)
            .collect()
    }

    pub(crate) fn get_live_shares(&self, id: PlacementId) -> ShareSet {
        self.select_members(id, |server| !self.state.nodes[server].is_lost)
    }

    pub(crate) fn select_repliers(&self, actor: usize) -> ShareSet {
        let nodes = self.state.nodes.iter().zip(&self.model.servers);
        nodes
            .filter(|(node, _)| node.replies[actor].is_present)
            .map(|(_, server)| server.index)
            .collect()
    }
}
