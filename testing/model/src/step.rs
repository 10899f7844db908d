//! The steps of the model, and which of them a state offers.

use truckee_protocol::MembershipState;
use truckee_protocol::machine::Timer;
use truckee_protocol::machine::share::{MemoryShare, ShareHost};

use crate::drivers::{Channel, Fetch, Process};
use crate::liars::{EMPTY_LIE, Lie};
use crate::model::Model;
use crate::records::{PlacementId, build_server_id};
use crate::snapshots::CatalogStep;
use crate::state::{Node, State};

/// One step of the task or the server with the given index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Task(usize, TaskStep),
    Server(usize, ServerStep),
    /// Starts the progress check.
    StopFaults,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TaskStep {
    /// Starts a takeover, a write, a read or a manager's ballot.
    Start,
    /// Starts a repair or a recovery on this server.
    StartOn(usize),
    /// Starts a recovery in a placement as if every member had reported the lie.
    StartForged(PlacementId, Lie),
    /// A server receives its request, and the task the response.
    Exchange {
        channel: Channel,
        server: usize,
        lie: Lie,
        delivers_refusal: bool,
    },
    ExpireTimer(Timer),
    FinishFetch,
    /// The fetch fails, with a denial by this server or with none.
    FailFetch(Option<usize>),
    /// The deadline of a writer's round passes.
    EndRound,
    /// A writer learns of the root at this position of the history.
    LearnRoot(usize),
    LearnPlacement(PlacementId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ServerStep {
    /// Receives the request at this position of the history. The reply is lost, so nothing is synced.
    Receive(usize),
    /// Receives a forged certificate for the proposal at this position of the history.
    ReceiveForgery(usize),
    CatchUp,
    FetchRetainedVersion,
    Catalog(CatalogStep),
    SyncLog,
    /// Loses the share: an empty disk, an expired creation, or one that never arrived.
    Wipe,
    /// Dies, and is marked lost in the roster.
    Die,
    TakeSnapshot,
    LosePower,
    /// Restarts on the snapshot, or on the initial share if it has taken none.
    RollBack,
    /// Answers again after it was silent in the progress check.
    Reconnect,
}

impl Model {
    pub(crate) fn get_membership_state(
        &self,
        state: &State,
        server: usize,
    ) -> Option<MembershipState> {
        let control = &state.get_share(server)?.control;
        Some(control.get_membership_state(build_server_id(server), self.servers[server].index))
    }

    pub(crate) fn is_voting(&self, state: &State, server: usize) -> bool {
        self.get_membership_state(state, server) == Some(MembershipState::Voting)
            && state.get_share(server).is_some_and(|share| share.is_synced())
    }

    pub(crate) fn needs_repair(&self, state: &State, server: usize) -> bool {
        match self.get_membership_state(state, server) {
            Some(MembershipState::Joining | MembershipState::Voting) => {
                // A sweep inspects the peers at any time, which matters only to an expiry.
                let may_expire = |share: &MemoryShare| {
                    !self.scenario.expired_clock_servers.is_empty()
                        && !share.build_retention_report().stored_versions.is_empty()
                };
                !self.is_voting(state, server)
                    || state
                        .get_share(server)
                        .is_some_and(|it| it.lacks_finality() || may_expire(it))
            }
            Some(MembershipState::Target) => {
                state.get_share(server).is_some_and(|share| !share.is_synced())
            }
            Some(MembershipState::Retired) => self.scenario.has_release,
            _ => false,
        }
    }

    /// Lists the steps that some server may take without a request.
    pub(crate) fn list_own_steps(&self, state: &State) -> impl Iterator<Item = ServerStep> {
        let scenario = &self.scenario;
        let count_nodes =
            |predicate: fn(&&Node) -> bool| state.nodes.iter().filter(predicate).count() as u8;
        let can_lose_power = state.power_loss_count < scenario.power_loss_count;
        let can_roll_back = state.rollback_count < scenario.rollback_count;
        let steps = [
            (!state.history.roots.is_empty(), ServerStep::CatchUp),
            (scenario.retains_versions, ServerStep::FetchRetainedVersion),
            (count_nodes(|node| node.was_wiped) < scenario.wipe_count, ServerStep::Wipe),
            (count_nodes(|node| node.is_lost) < scenario.loss_count, ServerStep::Die),
            (can_lose_power, ServerStep::SyncLog),
            (can_lose_power, ServerStep::LosePower),
            (can_roll_back && scenario.has_snapshots, ServerStep::TakeSnapshot),
            (can_roll_back, ServerStep::RollBack),
        ];
        let can_forge =
            scenario.max_forged_holder_count.is_some() && state.history.placements.len() > 1;
        let proposals = state.history.list_proposals().take_while(move |_| can_forge);
        let forgeries = proposals.map(|(position, _)| ServerStep::ReceiveForgery(position));
        steps
            .into_iter()
            .filter_map(|(is_enabled, step)| is_enabled.then_some(step))
            .chain(forgeries)
            .chain(self.list_catalog_steps(state).map(ServerStep::Catalog))
    }

    /// Lists a superset of the enabled steps of a task. The explorer replaces their empty lies.
    pub(crate) fn list_task_steps(
        &self,
        state: &State,
        task_index: usize,
        steps: &mut Vec<TaskStep>,
    ) {
        let task = &state.tasks[task_index];
        self.list_start_steps(state, &task.process, steps);
        for channel in [Channel::Main, Channel::WriteBack] {
            let round = task.get_round(channel);
            for (link, &server) in round.links.iter().zip(&self.placements[round.placement].members)
            {
                if link.request.is_some() && (channel != Channel::Main || task.fetch.is_none()) {
                    let (lie, delivers_refusal) = (EMPTY_LIE, false);
                    steps.push(TaskStep::Exchange { channel, server, lie, delivers_refusal });
                }
            }
        }
        if let Some(known) = task.process.get_client_placement() {
            let newer = state.history.placements.iter().filter(|id| **id > known);
            steps.extend(newer.map(|id| TaskStep::LearnPlacement(*id)));
        }
        match (task.fetch.as_deref(), &*task.process) {
            (Some(fetch), _) => {
                steps.extend([TaskStep::FinishFetch, TaskStep::FailFetch(None)]);
                if let Fetch::Blocks { source, holders, .. } = fetch {
                    let members = &self.placements[*source].members;
                    let deniers = holders.iter().map(|index| Some(members[index.as_usize()]));
                    steps.extend(deniers.map(TaskStep::FailFetch));
                }
                return;
            }
            (None, Process::Writer(writer)) if writer.can_time_out() => {
                steps.push(TaskStep::EndRound);
                let newest_root = state.history.roots.len().checked_sub(1);
                steps.extend(newest_root.filter(|_| !self.is_exhaustive).map(TaskStep::LearnRoot));
            }
            (None, _) => {}
        }
        steps.extend(task.timers.iter().copied().map(TaskStep::ExpireTimer));
    }

    fn list_start_steps(&self, state: &State, process: &Process, steps: &mut Vec<TaskStep>) {
        let (servers, history) = (0..self.servers.len(), &state.history);
        let has_proposal = || history.list_proposals().next().is_some();
        match process {
            Process::Writer(writer) if writer.can_start() => steps.push(TaskStep::Start),
            Process::Reader(reader)
                if reader.reads_snapshot
                    && state.snapshots.latest_serial < self.get_snapshot_serial() => {}
            Process::Reader(reader) if reader.can_start() => {
                // A read that begins before any proposal may return anything.
                let is_useful =
                    state.have_faults_stopped || history.list_proposals().next().is_some();
                steps.extend(is_useful.then_some(TaskStep::Start))
            }
            Process::Manager(manager) if manager.can_start(self) => steps.push(TaskStep::Start),
            Process::Recovery(recovery) if recovery.can_start() && has_proposal() => {
                if !recovery.is_lying {
                    let voters = servers.filter(|server| self.is_voting(state, *server));
                    return steps.extend(voters.map(TaskStep::StartOn));
                }
                for (position, _) in history.list_proposals() {
                    let lie = [None, None, Some(position)];
                    steps.extend(
                        history.placements.iter().map(|id| TaskStep::StartForged(*id, lie)),
                    );
                }
            }
            Process::Repair(repair) if repair.is_idle() => {
                let is_unclaimed =
                    |server: &usize| state.tasks.iter().all(|task| task.server != Some(*server));
                let waiting = servers.filter(|server| self.needs_repair(state, *server));
                steps.extend(waiting.filter(is_unclaimed).map(TaskStep::StartOn));
            }
            _ => {}
        }
    }
}
