//! Applies one step: gives a driver its input, and carries out its outputs.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use truckee_format::ShareIndex;
use truckee_protocol::FileRequest;
use truckee_protocol::machine::Timer;

use crate::drivers::{Channel, Input, Output, Stimulus};
use crate::hashed::{Hashed, Message};
use crate::model::Model;
use crate::records::get_placement_id;
use crate::state::{Link, Round, State};
use crate::step::{ServerStep, Step};
use crate::{Milestone, Property};

/// The exhaustive search lets these expire at once. They only send requests, which may be delayed.
const IMMEDIATE_TIMERS: [Timer; 4] =
    [Timer::Confirm, Timer::Commit, Timer::PromisePoll, Timer::PendingProposal];
/// The exhaustive search omits these, because other steps have the same effects.
const REDUNDANT_TIMERS: [Timer; 3] =
    [Timer::PublishRoot, Timer::Reacceptance, Timer::PeerStraggler];
/// These outlast the round in which they are set.
const LASTING_TIMERS: [Timer; 3] = [Timer::PublishRoot, Timer::Commit, Timer::RecoveryRound];

/// What a step did besides changing the state.
#[derive(Default)]
pub(crate) struct Effects {
    pub(crate) milestones: u64,
    pub(crate) violation: Option<Property>,
    /// Whether a share, a root, a placement or an outcome has changed.
    pub(crate) affects_invariants: bool,
    /// The deliveries of the requests whose replies the sender ignores.
    pub(crate) notifications: Vec<Step>,
}

/// A state while one step changes it. A method that returns `None` disables the step, and must not
/// have changed anything.
pub(crate) struct Transition<'a> {
    pub(crate) model: &'a Model,
    pub(crate) state: &'a mut State,
    pub(crate) effects: Effects,
}

/// Disables the current step unless `condition` holds.
pub(crate) fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Model {
    /// Applies `step` to `state`, or returns `None` if it is not enabled.
    pub(crate) fn apply_step(&self, state: &mut State, step: Step) -> Option<Effects> {
        let mut transition = Transition { model: self, state, effects: Effects::default() };
        let run_step = || match step {
            Step::Task(task, step) => transition.run_task_step(task, step),
            Step::Server(server, step) => transition.run_server_step(server, step),
            Step::StopFaults => {
                transition.stop_faults();
                Some(())
            }
        };
        match catch_unwind(AssertUnwindSafe(run_step)) {
            Ok(result) => result?,
            Err(_) => transition.effects.violation = Some(Property::Assertions),
        }
        Some(transition.effects)
    }
}

impl Transition<'_> {
    pub(crate) fn mark_milestone(&mut self, milestone: Milestone, is_reached: bool) {
        self.effects.milestones |= u64::from(is_reached) << milestone as u32;
    }

    pub(crate) fn deliver_input(
        &mut self,
        task_index: usize,
        input: Input,
        sender: Option<ShareIndex>,
    ) {
        let (task, nodes) = (&self.state.tasks[task_index], &self.state.nodes);
        let server = task.server;
        let stimulus = Stimulus {
            input: Hashed::new(input),
            sender,
            catalog_serial: task.catalog_serial,
            host: server.and_then(|server| Some((server, nodes[server].share.clone()?))),
            lost_servers: nodes.iter().rfold(0, |bits, node| bits << 1 | u32::from(node.is_lost)),
        };
        let reaction = self.model.compute_reaction(&task.process, &stimulus);
        if let Some((server, share)) = server.zip(reaction.share.clone()) {
            self.log_share(server, share);
        }
        self.state.get_task_mut(task_index).process = reaction.process.clone();
        reaction.outputs.iter().for_each(|output| self.apply_output(task_index, output));
        if !self.model.is_exhaustive {
            return;
        }
        let task = self.state.get_task_mut(task_index);
        task.extend_trace(stimulus);
        task.timers.retain(|timer| !REDUNDANT_TIMERS.contains(timer));
        if let Some(position) = task.timers.iter().position(|it| IMMEDIATE_TIMERS.contains(it)) {
            let timer = task.timers.remove(position);
            self.deliver_input(task_index, Input::Timer(timer), None);
        }
    }

    fn apply_output(&mut self, task_index: usize, output: &Output) {
        let (model, task) = (self.model, self.state.get_task_mut(task_index));
        if let Output::StartRound(Channel::Main, _)
        | Output::EndRound(Channel::Main)
        | Output::CancelRequests = output
        {
            task.timers.retain(|timer| LASTING_TIMERS.contains(timer));
        }
        match output {
            Output::StartRound(channel, placement) => {
                let links = vec![Link::default(); model.encoding.total_shares()];
                task.rounds[*channel as usize] = Round { placement: *placement, links };
            }
            Output::Send(channel, shares, request) => {
                let links = &mut task.rounds[*channel as usize].links;
                for index in shares.iter() {
                    links[index.as_usize()].request = Some(request.clone());
                }
                if let FileRequest::Promise { .. }
                | FileRequest::Propose { .. }
                | FileRequest::ProposeHashes { .. }
                | FileRequest::Confirm(_)
                | FileRequest::Recover(_)
                | FileRequest::ProposePlacement(_) = request.get_content()
                {
                    self.record_request(request);
                }
            }
            Output::Notify(shares, request) => {
                let members = &model.placements[task.get_round(Channel::Main).placement].members;
                let step = ServerStep::Receive(self.record_request(request));
                let steps =
                    shares.iter().map(|index| Step::Server(members[index.as_usize()], step));
                self.effects.notifications.extend(steps);
            }
            Output::CancelRequests => {
                let links = &mut task.rounds[Channel::Main as usize].links;
                links.iter_mut().for_each(|link| link.request = None);
            }
            Output::EndRound(channel) => task.rounds[*channel as usize] = Round::default(),
            Output::SetTimer(timer) => {
                if let Err(position) = task.timers.binary_search(timer) {
                    task.timers.insert(position, *timer);
                }
            }
            Output::StartFetch(fetch) => task.fetch = Some(fetch.clone()),
            Output::SyncLog => {
                let server = task.server.expect("only a repair syncs a log");
                self.sync_log(server);
            }
            Output::DiscardVotes(id, subject) => self.discard_votes(*id, subject),
            Output::Finish => {
                (task.server, task.rounds, task.timers, task.fetch) = Default::default()
            }
            Output::Acknowledge(version) => {
                self.state.acknowledged_version = self.state.acknowledged_version.max(*version);
                self.effects.affects_invariants = true;
            }
            Output::Publish(request) => _ = self.record_request(request),
            Output::CheckRead { root, required, scope } => {
                let violation = self.state.history.check_read(root.as_ref(), *required, *scope);
                self.effects.violation = self.effects.violation.or(violation);
            }
            Output::CheckSnapshotRead { root, has_enough_answers } => {
                self.record_snapshot_read(root.as_ref(), *has_enough_answers)
            }
            Output::BeginWrite(write_id) => {
                let snapshots = &mut self.state.snapshots;
                snapshots.late_writes.extend(snapshots.is_created.then_some(*write_id));
            }
            Output::MarkVisible(visibility) => {
                if visibility.version > self.state.visibility.version {
                    self.state.visibility = *visibility;
                    self.effects.affects_invariants = true;
                }
            }
            Output::RejectWrite(write_id) => {
                Rc::make_mut(&mut self.state.history).rejected_writes.push(*write_id);
                self.effects.affects_invariants = true;
            }
            Output::Reach(milestone) => {
                self.mark_milestone(*milestone, true);
                if *milestone == Milestone::Handover {
                    self.classify_handover(task_index);
                }
            }
        }
    }

    /// Adds `request` to the history unless it is there, and returns its position.
    pub(crate) fn record_request(&mut self, request: &Message<FileRequest>) -> usize {
        let content = request.get_content();
        if let Some(position) = self.state.history.list_requests().position(|(_, it)| it == content)
        {
            return position;
        }
        let history = Rc::make_mut(&mut self.state.history);
        match content {
            FileRequest::PublishRoot { root, .. } => history.roots.push(root.clone()),
            FileRequest::InstallPlacement { placement, .. } => {
                history.placements.push(get_placement_id(placement))
            }
            _ => {}
        }
        self.effects.affects_invariants = true;
        history.requests.push(request.clone());
        history.requests.len() - 1
    }
}
