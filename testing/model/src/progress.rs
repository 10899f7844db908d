//! Checks that the file is usable once faults stop: moves finish, a read returns, and a write commits.
//!
//! All clients and managers die, the scenario's silent servers stay silent, and every other message
//! arrives before any timeout. Liars grant votes and supply no blocks. They report nothing, unless the
//! scenario has false holders.

use std::sync::Arc;
use std::time::Duration;

use truckee_format::SignedProposal;
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{FileRequest, Finality, ShareSet};

use crate::drivers::reader::ReaderDriver;
use crate::drivers::recovery::RecoveryDriver;
use crate::drivers::writer::{DELETER_ID, WriterDriver};
use crate::drivers::{Channel, Process};
use crate::liars::Lie;
use crate::records::PlacementId;
use crate::run::Run;
use crate::state::Task;
use crate::step::{ServerStep, Step, TaskStep};
use crate::transition::{Transition, require};
use crate::{Availability, Bodies, Milestone, Property};

const WRITER_TASK: usize = 0;
const READER_TASK: usize = 1;
const RECOVERY_TASK: usize = 2;
const REPAIR_TASK: usize = 3;
/// No writer of a scenario has this id.
const WRITER_ID: u8 = 15;
/// How often a repair, a recovery or a takeover may be repeated.
const MAX_ATTEMPT_COUNT: usize = 6;
/// The batches of replies, the fetches and the timers of one task before the others run.
const MAX_PASS_COUNT: usize = 24;

impl Transition<'_> {
    pub(crate) fn stop_faults(&mut self) {
        let (id, write_count) = match self.model.scenario.expected_availability {
            Some(Availability::Deletable) => (DELETER_ID, 1),
            _ => (WRITER_ID, 8),
        };
        let processes = [
            Process::Writer(WriterDriver::new(self.model, id, write_count, 32)),
            Process::Reader(ReaderDriver::new(1, None)),
            Process::Recovery(RecoveryDriver::new(u8::MAX, false)),
            Process::Repair(Box::default()),
        ];
        self.state.tasks = processes.map(Task::new).into();
        self.state.have_faults_stopped = true;
        for &server in &self.model.scenario.silent_servers {
            let node = self.state.get_node_mut(server);
            (node.offline_share, node.synced_share) = (node.share.take(), None);
            node.is_silent = true;
        }
    }
}

/// The conditions under which the documents promise progress.
impl Run<'_> {
    /// Returns the members of the placement `id` that answer, and are liars or satisfy `predicate`.
    fn select_available(&self, id: PlacementId, predicate: impl Fn(usize) -> bool) -> ShareSet {
        self.model.select_members(id, |server| {
            !self.state.nodes[server].is_silent
                && (self.model.servers[server].is_liar || predicate(server))
        })
    }

    fn is_intact(&self, id: PlacementId, server: usize) -> bool {
        let member = self.model.get_placement(id).get_member(self.model.servers[server].index);
        self.state.get_share(server).is_some_and(|share| {
            share.control.incarnation == member.incarnation && !share.control.is_released
        })
    }

    /// Returns whether k honest holders of each version remain, and restarted shares can sync.
    fn is_within_fault_model(&self) -> bool {
        let (model, state) = (self.model, &self.state);
        let servers = || state.nodes.iter().zip(&model.servers);
        let fault_count =
            servers().filter(|(node, server)| server.is_liar || node.is_faulty()).count();
        let quorums = state.history.placements.iter().map(|id| model.placements[*id].quorums);
        let min_write_quorum = quorums.map(|quorums| usize::from(quorums.write)).min();
        let absent_count = servers().filter(|(node, _)| node.is_faulty()).count();
        state.rollback_count == 0
            && !model.has_full_disks()
            && (state.power_loss_count == 0 || absent_count <= 2)
            && Some(fault_count + model.encoding.needed_shares()) <= min_write_quorum
    }

    /// Returns whether the reports of `voters` decide a takeover in the placement `id`.
    fn can_decide_takeover(&self, id: PlacementId, voters: ShareSet) -> bool {
        let quorums = self.model.placements[id].quorums;
        voters == self.model.select_members(id, |server| !self.state.nodes[server].is_lost)
            || quorums.is_decisive_quorum(&self.model.encoding, voters)
            // W reports may neither exclude nor recover a legacy proposal.
            || (quorums.is_write_quorum(voters) && self.model.scenario.bodies != Bodies::Legacy)
    }

    fn can_hand_over(&self, id: PlacementId) -> bool {
        let (model, state, placement) = (self.model, &self.state, self.model.get_placement(id));
        let voters = self.select_available(id, |server| {
            let mut reports = state.get_share(server).map(ShareHost::build_report).into_iter();
            reports.any(|report| report.has_voted_in(placement, model.servers[server].index))
        });
        let installers = self.select_available(id, |server| state.get_share(server).is_some());
        let live = model.select_members(id, |server| !state.nodes[server].is_lost);
        let quorums = model.placements[id].quorums;
        let lost_count = if quorums.is_write_quorum(live) {
            0
        } else {
            placement.members.len() - live.count_shares()
        };
        quorums.is_read_quorum(voters)
            && installers.count_shares() + lost_count >= quorums.write.into()
            && self.can_decide_takeover(id, voters)
    }

    /// Returns whether a second move was decided before k members of the first had the newest blocks.
    /// A catch-up asks only the members of the last two placements.
    fn has_premature_move(&self) -> bool {
        let (placements, roots) = (&self.state.history.placements, &self.state.history.roots);
        placements.len() > 2
            && roots.iter().any(|root| {
                !placements[1..]
                    .iter()
                    .any(|id| self.model.can_fetch_version(&self.state, *id, root))
            })
    }

    /// Returns a silent server if restarted shares must wait for one: only T members of a placement have
    /// a share and answer, and k - 1 hold an open proposal. Old disks and an acknowledged write give the
    /// same answers.
    fn find_awaited_server(&self) -> Option<usize> {
        let (model, state) = (self.model, &self.state);
        let must_wait = |id: &PlacementId| {
            let (placement, encoding) = (&model.placements[*id], &model.encoding);
            let members = placement.members.iter();
            let proposals = members.filter_map(|it| state.get_share(*it)?.get_open_proposal());
            let is_ambiguous = proposals.clone().any(|held| {
                proposals.clone().filter(|other| other.body == held.body).count() + 1
                    == encoding.needed_shares()
            });
            let reporters = self.select_available(*id, |server| state.get_share(server).is_some());
            is_ambiguous
                && reporters.count_shares() == placement.quorums.get_restart_quorum(encoding)
        };
        require(state.power_loss_count > 0 && state.history.placements.iter().any(must_wait))?;
        // The scenario draws their order at random, so any of them may be the first. A liar may stay
        // silent for good, and a wiped or lost server has no report.
        let mut silent_servers = model.scenario.silent_servers.iter().copied();
        silent_servers.find(|server| state.nodes[*server].offline_share.is_some())
    }

    fn find_promised_availability(&self, id: PlacementId) -> Option<Availability> {
        let members = self.select_available(id, |server| self.is_intact(id, server));
        let is_writable = self.can_decide_takeover(id, members) && !self.has_premature_move();
        let availability =
            if is_writable { Availability::Writable } else { Availability::Readable };
        self.model.placements[id].quorums.is_write_quorum(members).then_some(availability)
    }
}

/// The fair schedule.
impl Run<'_> {
    fn build_final_lie(&self) -> Lie {
        let claims = self.state.history.list_requests().filter(|(_, request)| {
            self.model.scenario.has_false_holders
                && matches!(request, FileRequest::Propose { .. } | FileRequest::Confirm(_))
        });
        [claims.last().map(|(position, _)| position), None, None]
    }

    fn is_writing_back(&self, task: usize) -> bool {
        !self.state.tasks[task].get_round(Channel::WriteBack).links.is_empty()
    }

    /// Delivers the requests of a task, and lets its shortest timer expire whenever it only waits.
    fn run_task(&mut self, task: usize) -> Result<(), Property> {
        let mut steps = Vec::new();
        for _ in 0..MAX_PASS_COUNT {
            let mut has_advanced = false;
            let was_writing_back = self.is_writing_back(task);
            self.model.list_task_steps(&self.state, task, &mut steps);
            steps.sort_by_key(|step| *step == TaskStep::FailFetch(None));
            for step in steps.drain(..) {
                let current = &self.state.tasks[task];
                has_advanced |= match step {
                    TaskStep::Exchange { channel, server, .. } if current.fetch.is_none() => {
                        let index = self.model.servers[server].index.as_usize();
                        let link = current.get_round(channel).links.get(index);
                        let is_poll = link.is_some_and(|link| link.response_count > 1);
                        let lie = self.build_final_lie();
                        let step =
                            TaskStep::Exchange { channel, server, lie, delivers_refusal: true };
                        self.try_step(Step::Task(task, step))? && !is_poll
                    }
                    TaskStep::FinishFetch | TaskStep::FailFetch(_)
                        if current.fetch.is_some() && !has_advanced =>
                    {
                        self.catch_up_all()?;
                        self.try_step(Step::Task(task, step))?
                    }
                    _ => false,
                };
            }
            // The answer to a poll is progress if it starts a write-back.
            has_advanced |= self.is_writing_back(task) && !was_writing_back;
            if !has_advanced {
                self.catch_up_all()?;
                let timers = self.state.tasks[task].timers.iter().copied();
                let timer = timers.min_by_key(|timer| timer.get_duration(Duration::ZERO, 0));
                let Some(timer) = timer else { break };
                self.try_step(Step::Task(task, TaskStep::ExpireTimer(timer)))?;
            }
        }
        Ok(())
    }

    fn run_on_all_servers(&mut self, step: ServerStep) -> Result<(), Property> {
        (0..self.model.servers.len())
            .try_for_each(|server| self.try_step(Step::Server(server, step)).map(drop))
    }

    fn catch_up_all(&mut self) -> Result<(), Property> {
        self.run_on_all_servers(ServerStep::CatchUp)
    }

    /// Starts a task with `step` if it offers that step, and runs it.
    fn start_task(&mut self, task: usize, step: TaskStep) -> Result<(), Property> {
        let mut steps = Vec::new();
        self.model.list_task_steps(&self.state, task, &mut steps);
        if steps.contains(&step) {
            self.try_step(Step::Task(task, step))?;
        }
        self.run_task(task)
    }

    /// Runs handovers and syncs, and returns whether all intact members of the placement `id` vote.
    fn repair_members(&mut self, id: PlacementId) -> Result<bool, Property> {
        let requests = self.state.history.list_requests();
        let installations =
            requests.filter(|(_, it)| matches!(it, FileRequest::InstallPlacement { .. }));
        if let Some((position, _)) = installations.last() {
            self.run_on_all_servers(ServerStep::Receive(position))?;
        }
        let mut waiting = self.model.placements[id].members.clone();
        for _ in 0..MAX_ATTEMPT_COUNT {
            for &server in &waiting {
                self.start_task(REPAIR_TASK, TaskStep::StartOn(server))?;
            }
            waiting.retain(|server| {
                self.is_intact(id, *server) && !self.model.is_voting(&self.state, *server)
            });
        }
        Ok(waiting.is_empty())
    }

    /// Delivers the retractions in flight. The members of the placement `id` then repeat their repairs, which
    /// may have waited for those confirmations.
    fn deliver_retractions(&mut self, id: PlacementId) -> Result<(), Property> {
        let requests = self.state.history.list_requests();
        let retractions =
            requests.filter(|(_, it)| matches!(it, FileRequest::RetractConfirmation(..)));
        for position in Vec::from_iter(retractions.map(|(position, _)| position)) {
            self.run_on_all_servers(ServerStep::Receive(position))?;
            self.repair_members(id)?;
        }
        Ok(())
    }

    /// Returns whether the running members of the placement `id` have a confirmation without a root, and fewer
    /// than R lack it. Its writer has then died before it could retract it or send them the root. Unless
    /// `is_newest`, a root on any share counts.
    fn has_unretracted_confirmation(&self, id: PlacementId, is_newest: bool) -> bool {
        let placement = &self.model.placements[id];
        let shares: Vec<_> = match is_newest {
            true => placement.members.iter().filter_map(|it| self.state.get_share(*it)).collect(),
            false => self.state.nodes.iter().filter_map(|node| node.share.as_deref()).collect(),
        };
        let version = shares.iter().filter_map(|it| Some(it.latest_root.as_ref()?.version)).max();
        let is_open =
            |held: &Arc<SignedProposal>| !held.body.is_fast() && Some(held.body.version) > version;
        let select_members = |is_confirmer: bool| {
            self.model.select_members(id, |server| {
                let share = self.state.get_share(server);
                share.is_some_and(|it| {
                    it.get_pending_proposal().is_some_and(is_open) == is_confirmer
                })
            })
        };
        !select_members(true).is_empty() && !placement.quorums.is_read_quorum(select_members(false))
    }

    fn reconnect_silent_servers(&mut self, id: PlacementId) -> Result<(), Property> {
        self.coverage.add_milestone(Milestone::ReadAwaitedServers);
        self.run_on_all_servers(ServerStep::Reconnect)?;
        self.repair_members(id).map(drop)
    }

    /// Changes nothing if the running members' highest root has evidence, or needs none. Otherwise any
    /// statement in flight arrives. Without one, the commit was in flight, so the silent servers return.
    fn deliver_finality_or_reconnect(&mut self, id: PlacementId) -> Result<(), Property> {
        let roots =
            self.state.nodes.iter().filter_map(|it| it.share.as_ref()?.latest_root.as_ref());
        let root = roots.max_by_key(|root| (root.version, !root.is_certified()));
        let Some(version) = root.filter(|it| it.needs_write_back()).map(|it| it.version) else {
            return Ok(());
        };
        let members = self.model.placements[id].members.iter();
        let records = members.filter_map(|it| self.state.get_share(*it)?.control.finality.as_ref());
        if Finality::from_records(&self.model.encoding, version, records).is_some() {
            return Ok(());
        }
        let position = self.state.history.list_requests().position(|(_, request)| {
            matches!(request, FileRequest::PublishFinality(statement) if statement.version == version)
        });
        if let Some(position) = position {
            return self.run_on_all_servers(ServerStep::Receive(position));
        }
        self.reconnect_silent_servers(id)
    }

    fn check_read(&mut self, id: PlacementId) -> Result<(), Property> {
        self.try_step(Step::Task(READER_TASK, TaskStep::LearnPlacement(id)))?;
        let members = self.model.placements[id].members.iter().copied();
        let voters: Vec<_> =
            members.filter(|server| self.model.is_voting(&self.state, *server)).collect();
        let mut coordinators = voters.into_iter().cycle().take(MAX_ATTEMPT_COUNT);
        loop {
            self.start_task(READER_TASK, TaskStep::Start)?;
            if self.coverage.has_reached(Milestone::Read) {
                return Ok(());
            }
            let server = coordinators.next().ok_or(Property::ReadProgress)?;
            self.start_task(RECOVERY_TASK, TaskStep::StartOn(server))?;
            self.coverage.add_milestone(Milestone::ReadNeededRecovery);
        }
    }

    fn check_write(&mut self, id: PlacementId) -> Result<(), Property> {
        self.try_step(Step::Task(WRITER_TASK, TaskStep::LearnPlacement(id)))?;
        for _ in 0..MAX_ATTEMPT_COUNT {
            self.start_task(WRITER_TASK, TaskStep::Start)?;
            if [Milestone::Acknowledgement, Milestone::Deletion]
                .iter()
                .any(|it| self.coverage.has_reached(*it))
            {
                self.coverage.add_milestone(Milestone::FinalWrite);
                return Ok(());
            }
        }
        Err(Property::WriteProgress)
    }

    fn check_availability(&mut self) -> Result<(), Property> {
        let mut placements = self.state.history.placements.iter().rev().copied();
        let (newest, previous) = (placements.next().unwrap_or(0), placements.next());
        let expected = self.model.scenario.expected_availability;
        let is_promised =
            self.is_within_fault_model() && previous.is_none_or(|id| self.can_hand_over(id));
        if !is_promised && expected.is_none() {
            return Ok(());
        }
        let mut are_all_voting = self.repair_members(newest)?;
        if !are_all_voting && let Some(server) = self.find_awaited_server() {
            self.try_step(Step::Server(server, ServerStep::Reconnect))?;
            self.coverage.add_milestone(Milestone::SyncAwaitedServer);
            are_all_voting = self.repair_members(newest)?;
        }
        let promised = self.find_promised_availability(newest);
        if are_all_voting && previous.is_some() {
            self.coverage.add_milestone(Milestone::FinishedMove);
        } else if !are_all_voting
            && is_promised
            && (self.state.power_loss_count == 0 || promised.is_some())
        {
            return Err(Property::MoveProgress);
        }
        let Some(availability) = expected.or(promised) else { return Ok(()) };
        if availability == Availability::Readable && promised.is_none() {
            self.deliver_retractions(newest)?;
            let placements = &self.state.history.placements;
            match placements.iter().any(|id| self.has_unretracted_confirmation(*id, *id == newest))
            {
                true => self.reconnect_silent_servers(newest)?,
                false => self.deliver_finality_or_reconnect(newest)?,
            }
        }
        // The write starts from the state before the read, so that neither helps the other.
        let (state, step_count) = (self.state.clone(), self.steps.len());
        self.check_read(newest)?;
        self.state = state;
        self.steps.truncate(step_count);
        if availability == Availability::Readable { Ok(()) } else { self.check_write(newest) }
    }
}

/// Continues `run` without faults, and fails if a promised operation does not finish.
pub(crate) fn check_progress(run: &mut Run) -> Result<(), Property> {
    run.try_step(Step::StopFaults)?;
    let earlier_coverage = std::mem::take(&mut run.coverage);
    run.check_availability()?;
    run.coverage = run.coverage.merge(earlier_coverage);
    Ok(())
}
