//! The steps of clients, managers, coordinators and repairs.

use truckee_protocol::machine::share::{Control, MemoryShare};
use truckee_protocol::{FileRequest, Refusal, get_reported_root};

use crate::drivers::share::{Answer, store_share};
use crate::drivers::{Channel, Input, Process};
use crate::hashed::Message;
use crate::liars::Lie;
use crate::model::Model;
use crate::records::{PlacementId, get_placement_id};
use crate::state::{Round, State};
use crate::step::TaskStep;
use crate::transition::{Transition, require};

impl Model {
    /// Returns the answer of `server` to its unanswered request in `round`.
    pub(crate) fn answer_round(
        &self,
        state: &State,
        round: &Round,
        server: usize,
        lie: Lie,
    ) -> Option<Answer> {
        let index = self.servers[server].index;
        let request = round.links.get(index.as_usize())?.request.as_ref()?;
        require(self.placements[round.placement].members[index.as_usize()] == server)?;
        require(!state.nodes[server].is_silent)?;
        Some(self.answer_member(state, round.placement, server, request, lie))
    }

    /// Returns the answer of a member of the placement `id`. Only a liar tells `lie`.
    pub(crate) fn answer_member(
        &self,
        state: &State,
        id: PlacementId,
        server: usize,
        request: &Message<FileRequest>,
        lie: Lie,
    ) -> Answer {
        if !self.servers[server].is_liar {
            return self.answer_request(state, server, request);
        }
        let (placement, index) = (self.get_placement(id), self.servers[server].index);
        let claims = lie.map(|position| position.map(|position| &state.history.requests[position]));
        self.answers.get_or_compute(
            (request, id, index, claims, state.history.forge_retention_report()),
            || {
                let response =
                    state.history.forge_response(request.get_content(), placement, index, lie);
                Answer { response: Message::from_content(response), share: None }
            },
        )
    }
}

impl Transition<'_> {
    pub(crate) fn run_task_step(&mut self, task: usize, step: TaskStep) -> Option<()> {
        let input = match step {
            TaskStep::Start => self.build_start_input(task)?,
            TaskStep::StartOn(server) => {
                if let Process::Repair(_) = *self.state.tasks[task].process {
                    self.state.get_task_mut(task).server = Some(server);
                    Input::StartRepair
                } else {
                    let share = self.state.get_share(server)?;
                    let placement = get_placement_id(&share.control.placement);
                    let parent = share.latest_root.clone();
                    Input::StartRecovery { placement, parent, forged_report: None }
                }
            }
            TaskStep::StartForged(placement, lie) => {
                let (report, _) = self.state.history.forge_votes(lie);
                let origin = self.state.history.requests[lie[2]?].get_content();
                let FileRequest::Propose { parent, .. } = origin else { return None };
                let (parent, forged_report) = (parent.clone(), Some(Box::new(report)));
                Input::StartRecovery { placement, parent, forged_report }
            }
            TaskStep::Exchange { channel, server, lie, delivers_refusal } => {
                return self.exchange_messages(task, channel, server, lie, delivers_refusal);
            }
            TaskStep::ExpireTimer(timer) => {
                self.state.get_task_mut(task).timers.retain(|other| *other != timer);
                Input::Timer(timer)
            }
            TaskStep::FinishFetch => return self.finish_fetch(task),
            TaskStep::FailFetch(denier) => return self.fail_fetch(task, denier),
            TaskStep::EndRound => Input::RoundEnded,
            TaskStep::LearnRoot(position) => {
                Input::Root(self.state.history.roots[position].clone())
            }
            TaskStep::LearnPlacement(id) => Input::Placement(id),
        };
        self.deliver_input(task, input, None);
        Some(())
    }

    fn build_start_input(&mut self, task: usize) -> Option<Input> {
        let State { tasks, visibility, history, .. } = &*self.state;
        Some(match &*tasks[task].process {
            Process::Reader(reader) => {
                let knowledge = match reader.writer.map(|writer| &*tasks[writer].process) {
                    Some(Process::Writer(writer)) => writer.knowledge.clone(),
                    _ => None,
                };
                Input::StartRead(*visibility, knowledge.unwrap_or_default())
            }
            Process::Manager(manager) => {
                let epoch = self.model.get_placement(manager.planned).epoch;
                let current = *history.placements.get(epoch.0 as usize - 1)?;
                self.prepare_targets(current, manager.planned)?;
                Input::StartMove(current)
            }
            _ => self.refresh_writer_catalog(task).map(|()| Input::StartWrite)?,
        })
    }

    /// Creates each copy that `planned` lists and that has never existed. It starts with no data.
    fn prepare_targets(&mut self, current: PlacementId, planned: PlacementId) -> Option<()> {
        let (model, nodes) = (self.model, self.state.nodes.clone());
        let placement = &model.placements[planned];
        let members = placement.members.iter().copied().zip(&placement.signed.members);
        let targets = members
            .filter(|(server, member)| nodes[*server].last_incarnation.0 < member.incarnation.0);
        let is_empty = |server: usize| nodes[server].share.is_none() && !nodes[server].is_lost;
        require(targets.clone().all(|(server, _)| is_empty(server)))?;
        for (server, member) in targets {
            let mut share = MemoryShare::new(&placement.signed, model.servers[server].index);
            share.control = Control::new(
                model.get_placement(current).clone(),
                member.incarnation,
                share.boot_id,
            );
            share.unix_ms = model.get_unix_ms(server);
            let node = self.state.get_node_mut(server);
            node.last_incarnation = member.incarnation;
            node.share = (!model.servers[server].is_liar).then(|| store_share(share));
        }
        Some(())
    }

    fn exchange_messages(
        &mut self,
        task_index: usize,
        channel: Channel,
        server: usize,
        lie: Lie,
        delivers_refusal: bool,
    ) -> Option<()> {
        if self.deliver_preceding_catalog(task_index, server).is_some() {
            return Some(());
        }
        let (task, index) = (&self.state.tasks[task_index], self.model.servers[server].index);
        let Answer { response, share } =
            self.model.answer_round(self.state, task.get_round(channel), server, lie)?;
        let id = task.get_round(channel).placement;
        if get_reported_root(response.get_content())
            .is_some_and(|root| !self.model.is_usable_root(self.state, id, root))
        {
            return self.forward_highest_root(id, server);
        }
        // Any other refusal only makes a machine give up sooner, as a lost reply and a timeout do.
        let is_informative = matches!(
            (response.get_content(), &*task.process),
            (Ok(_), _)
                | (Err(Refusal::Superseded(_) | Refusal::StaleStamp), Process::Writer(_))
                | (Err(Refusal::DiskFull), Process::Writer(_) | Process::Recovery(_))
                | (Err(Refusal::NoSuchShare), Process::Repair(_))
        );
        require(
            (is_informative || delivers_refusal) && !self.exceeds_rollback_limits(task, server),
        )?;
        if let Some(share) = share {
            self.log_share(server, share);
        }
        let round = &mut self.state.get_task_mut(task_index).rounds[channel as usize];
        let link = &mut round.links[index.as_usize()];
        link.last_response = Some(response.clone());
        link.response_count = link.response_count.saturating_add(1);
        let is_repeated = response.get_content().as_ref().is_err_and(Refusal::is_transient);
        if let Some(request) = link.request.take_if(|_| !is_repeated)
            && response.get_content().is_ok()
        {
            self.sync_before_reply(server, request.get_content());
        }
        if let Some(share) = self.state.get_share(server) {
            self.raise_writer_serial(task_index, share.catalog.serial);
        }
        self.deliver_input(task_index, Input::Response(channel, response), Some(index));
        Some(())
    }
}
