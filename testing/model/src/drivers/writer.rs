//! Drives the writer machine through a client's writes.

use std::collections::VecDeque;
use std::sync::Arc;

use truckee_format::{Hash, Payload, SignedProposal, SignedRoot, StagingId, WriteId};
use truckee_protocol::machine::Timer;
use truckee_protocol::machine::writer::{
    Action, Event, Job, LeasePolicy, Outcome, RecordSource, Write, WriterMachine,
};
use truckee_protocol::{FileRequest, Refusal, Reply, Response, ShareSet, get_root_version};

use super::reader::ClientKnowledge;
use super::write_back::WriteBackDriver;
use super::writer_host::{Client, Host};
use super::writer_mutations::EventMutator;
use super::{Channel, Context, Fetch, Input, Output, build_root_request};
use crate::hashed::Hashed;
use crate::hashed::Message;
use crate::model::Model;
use crate::records::{PlacementId, get_writer_id, replace_quorums, sign_finality};
use crate::{Milestone, Mutation, Property};

/// The id of the writer that deletes the file once faults stop.
pub(crate) const DELETER_ID: u8 = 14;

/// The default is a writer that has finished or died.
#[derive(Clone, Default, Hash)]
pub(crate) struct WriterDriver {
    machine: WriterMachine,
    client: Client,
    has_operation: bool,
    /// The running operation's write.
    write_id: Option<WriteId>,
    write_back: Option<WriteBackDriver>,
    /// `None` unless the client also reads.
    pub(crate) knowledge: Option<ClientKnowledge>,
    mutator: EventMutator,
}

impl WriterDriver {
    pub(crate) fn new(model: &Model, id: u8, write_count: u8, ballot_count: u8) -> Box<Self> {
        let (scenario, mut driver) = (&model.scenario, Box::<Self>::default());
        driver.client = Client {
            id,
            remaining_write_count: write_count,
            has_deletion: (id == 0 && scenario.has_deletion) || id == DELETER_ID,
            remaining_ballot_count: Some(ballot_count),
            ..Client::default()
        };
        if scenario.own_read_count > 0 {
            driver.knowledge = Some(ClientKnowledge::default());
        }
        if (id == 0 && scenario.has_creator)
            || (id == 1 && model.has_mutation(Mutation::SecondWriterSkipsPromise))
        {
            let context = &mut Context::new(model);
            driver.machine =
                WriterMachine::for_new_file(&mut Host::new(&mut driver.client, context));
        }
        driver
    }

    pub(crate) fn can_start(&self) -> bool {
        let session = self.machine.get_session();
        !self.has_operation
            && self.client.remaining_write_count > 0
            && session.map_or(self.has_ballots(), |session| !session.is_deleted())
    }

    fn has_ballots(&self) -> bool {
        self.client.remaining_ballot_count > Some(0)
    }

    /// Returns whether the writer would do more after a timeout than a dead one does.
    pub(crate) fn can_time_out(&self) -> bool {
        self.has_operation && self.has_ballots()
    }

    pub(super) fn get_placement(&self) -> Option<PlacementId> {
        (self.has_operation || self.write_back.is_some()).then_some(self.client.placement)
    }

    pub(super) fn handle_input(&mut self, input: &Input, context: &mut Context) {
        if let Some(event) = self.convert_input(input, context) {
            self.apply_events(VecDeque::from([event]), Vec::new(), context);
        }
        if let Some(write_back) =
            self.write_back.take_if(|write_back| write_back.machine.is_final())
        {
            let mut actions = Vec::new();
            context.outputs.push(Output::EndRound(Channel::WriteBack));
            self.machine.finish_write_back(&write_back.root, true, &mut actions);
            self.apply_events(VecDeque::new(), actions, context);
        }
        let is_committed = self.machine.get_committed_version()
            >= get_root_version(self.client.highest_root.as_ref());
        if self.client.remaining_ballot_count.is_none()
            || (is_committed && !self.has_operation && !self.can_start())
        {
            *self = Self { knowledge: self.knowledge.take(), ..Self::default() };
            context.outputs.push(Output::Finish);
        }
    }

    fn convert_input(&mut self, input: &Input, context: &mut Context) -> Option<Event> {
        match input {
            Input::StartWrite => Some(self.start_operation(context)),
            Input::Response(Channel::Main, response) => {
                Some(self.convert_response(response.get_content(), context))
            }
            Input::Response(Channel::WriteBack, response) => {
                self.write_back.as_mut()?.receive_response(response.get_content(), context);
                None
            }
            Input::Timer(timer) => Some(Event::Timer(*timer)),
            Input::Fetched(None) => Some(Event::RecordsFetched),
            Input::Fetched(Some(root)) => Some(Event::RootFetched(root.clone())),
            Input::Stored => Some(Event::VersionStored),
            Input::FetchFailed(root) => {
                root.iter().for_each(|root| self.client.remember_root(root));
                Some(Event::FetchFailed { denying_shares: context.sender.into_iter().collect() })
            }
            Input::RoundEnded => {
                let Some(machine) = self.mutator.reused_machine.take() else {
                    return Some(Event::RoundEnded);
                };
                (self.machine, self.has_operation, self.write_back) = (*machine, false, None);
                context.outputs.push(Output::Finish);
                None
            }
            Input::Root(root) => {
                self.client.remember_root(root);
                None
            }
            Input::Placement(id) => {
                self.client.placement = *id;
                if let Some(write_back) = self.write_back.take() {
                    self.start_write_back(write_back.root, context);
                }
                Some(Event::RoundEnded)
            }
            _ => unreachable!("the input is not a writer's"),
        }
    }

    fn start_operation(&mut self, context: &mut Context) -> Event {
        self.has_operation = true;
        let Some(session) = self.machine.get_session() else {
            let is_deletion = self.client.has_deletion
                && self.client.remaining_write_count == 1
                && !context.model.has_mutation(Mutation::WriteAfterDeletion);
            let policy = LeasePolicy::Override;
            return if is_deletion {
                Event::PrepareDeletion(policy)
            } else {
                Event::Prepare(policy)
            };
        };
        if context.model.has_mutation(Mutation::SecondProposalInBallot) {
            self.mutator.reused_machine = Some(Box::new(self.machine.clone()));
        }
        let body = self.client.generate_body(session.head.as_ref(), context);
        self.write_id = Some(body.write_id);
        context.outputs.push(Output::BeginWrite(body.write_id));
        let needs_space = context.model.scenario.withdraws_writes && !body.discards_contents();
        let write = Write {
            body,
            needs_space,
            is_trim: false,
            is_retaining_overwrite: false,
            ignores_leases: false,
        };
        let retains_parent = context.model.scenario.retains_versions
            && self.client.id != DELETER_ID
            && self.client.remaining_write_count != 2;
        let parent = session.head.as_ref().filter(|parent| retains_parent && parent.size > 0);
        let placement = context.model.get_placement(self.client.placement);
        let retaining_write = parent
            .map(|parent| Write { body: context.model.retain_parent(&write.body, parent), ..write })
            .filter(|write| session.check_admission(placement, write).is_ok());
        Event::Propose(Arc::new(retaining_write.unwrap_or(write)))
    }

    fn convert_response(&mut self, response: &Response, context: &mut Context) -> Event {
        let index = context.get_sender();
        match response.clone() {
            Ok(Reply::Promised { report, has_space, .. }) => {
                report.latest_root.iter().for_each(|root| self.client.remember_root(root));
                Event::Promised { index, report: Box::new(report), has_space }
            }
            Ok(Reply::Accepted { has_space, .. }) => {
                Event::Accepted { index, tree_root: Some(Hash::HOLE), has_space }
            }
            Ok(_) => Event::Confirmed(index),
            Err(refusal) => {
                match &refusal {
                    Refusal::Superseded(root) => {
                        self.client.remember_root(root);
                        if context.model.has_mutation(Mutation::ConflictOnLaterRoot)
                            && Some(root.write_id) != self.write_id
                        {
                            self.reject_write(context)
                        }
                    }
                    Refusal::Preempted(_)
                        if context.model.has_mutation(Mutation::ConflictOnPreemption) =>
                    {
                        self.reject_write(context)
                    }
                    _ => {}
                }
                Event::Refused(index, refusal)
            }
        }
    }

    /// Runs `actions`, and then applies `events` and those that follow from them without a wait.
    fn apply_events(
        &mut self,
        mut events: VecDeque<Event>,
        mut actions: Vec<Action>,
        context: &mut Context,
    ) {
        loop {
            for action in actions.drain(..) {
                events.extend(self.run_action(action, context));
            }
            let Some(mut event) = events.pop_front() else { return };
            self.mutator.mutate_event(&mut event, context.model);
            let is_confirmation = matches!(event, Event::Confirmed(_));
            self.machine.handle_event(
                event,
                &mut Host::new(&mut self.client, context),
                &mut actions,
            );
            // The client's reads return a three-round root from the moment of its signature.
            if let Some(knowledge) = &mut self.knowledge
                && actions.contains(&Action::SetTimer(Timer::Commit, 0))
                && let Some(root) =
                    self.client.highest_root.clone().filter(|it| !it.needs_write_back())
            {
                context.mark_visible(root.version, Property::Linearizability);
                knowledge.known_root = Some(root);
            }
            let is_commit = actions.iter().any(|action| matches!(action, Action::MarkCommitted(_)));
            context.mark_milestone(Milestone::ConfirmedDecision, is_confirmation && is_commit);
            events.extend(self.mutator.invent_events(&actions, &self.client, context.model));
        }
    }

    fn run_action(&mut self, action: Action, context: &mut Context) -> Option<Event> {
        match action {
            Action::StartRound(placement) => context.start_round(Channel::Main, &placement),
            Action::Send(shares, request @ FileRequest::RetractConfirmation(..)) => {
                context.mark_milestone(Milestone::Retraction, true);
                context.outputs.push(Output::Notify(shares, Message::from_content(request)))
            }
            Action::Send(shares, FileRequest::Confirm(subject))
                if context.model.has_mutation(Mutation::EveryConfirmationIsRetracted) =>
            {
                let request =
                    FileRequest::RetractConfirmation(subject.version, subject.rank.ballot);
                context.outputs.push(Output::Notify(shares, Message::from_content(request)));
                context.send_request(Channel::Main, shares, FileRequest::Confirm(subject))
            }
            Action::Send(..) if self.client.remaining_ballot_count.is_none() => {}
            Action::Send(shares, request) => context.send_request(Channel::Main, shares, request),
            Action::SendProposal { parent, mut proposal, records, is_new_body, .. } => {
                context.model.record_retained_list(&proposal.body);
                if records == RecordSource::Own {
                    let stamp = proposal.body.stamp;
                    let first_stamp = *self.client.first_stamp.get_or_insert(stamp);
                    context.mark_milestone(Milestone::Restamp, first_stamp < stamp);
                    if !is_new_body && context.model.has_mutation(Mutation::RetryKeepsStamp) {
                        Arc::make_mut(&mut proposal).content.is_repeated = true;
                    }
                }
                if let Some(knowledge) = &mut self.knowledge {
                    let is_ignored = is_new_body
                        || context.model.has_mutation(Mutation::OwnReadsIgnoreRepeatedBody);
                    knowledge.own_proposal = is_ignored.then(|| proposal.clone());
                }
                self.send_proposal(parent, proposal, records, context);
            }
            Action::ForwardRoot(shares, root) => {
                context.outputs.push(Output::Notify(shares, build_root_request(&root)))
            }
            Action::StartJob(job) => return self.start_job(job, context),
            Action::SetTimer(timer, _) => context.outputs.push(Output::SetTimer(timer)),
            Action::WriteBack(root) => self.start_write_back(root, context),
            Action::MarkCommitted(root) => self.mark_committed(root, context),
            Action::Finish(outcome) => self.finish_operation(outcome, context),
            // The network may deliver a root to any share from the moment of its signature.
            Action::PublishRoot(_) => {}
            Action::RejectReply(_) | Action::AbandonRound { .. } => {}
        }
        None
    }

    /// A staging stands for the records of the proposal.
    fn send_proposal(
        &self,
        parent: Option<Arc<SignedRoot>>,
        proposal: Arc<SignedProposal>,
        records: RecordSource,
        context: &mut Context,
    ) {
        let is_foreign = get_writer_id(proposal.body.write_id) != self.client.id;
        context.mark_milestone(Milestone::Recovery, is_foreign);
        let placement = context.model.get_placement(self.client.placement);
        let staging = (records != RecordSource::Omitted).then_some(StagingId(0));
        let (epoch, payload) = (placement.epoch, Payload { staging, runs: Vec::new() });
        let request = match records {
            RecordSource::HashesOnly => FileRequest::ProposeHashes { epoch, proposal },
            _ => FileRequest::Propose {
                epoch,
                parent,
                parent_siblings: Arc::default(),
                proposal,
                payload,
                proof_subtrees: Vec::new(),
                expiry_unix_ms: None,
                uses_reserve: false,
                cache_lease: None,
            },
        };
        context.send_request(Channel::Main, placement.get_all_shares(), request);
    }

    fn start_job(&mut self, job: Job, context: &mut Context) -> Option<Event> {
        if !matches!(job, Job::FetchRecords { .. }) {
            context.outputs.push(Output::EndRound(Channel::Main));
        }
        let fetch = match job {
            Job::BackOff => return Some(Event::BackoffEnded),
            Job::FetchRecords { proposal, holders, .. } => {
                Fetch::Blocks { source: self.client.placement, proposal, holders }
            }
            Job::FetchRetainedList(root) => {
                self.client.list_version = root.version;
                return Some(Event::RetainedListFetched);
            }
            Job::FetchRoot(version) => Fetch::Root(version),
            Job::AwaitStorage(root)
                if context.model.has_full_disks()
                    && !context.model.has_mutation(Mutation::AcknowledgementBeforeStorage) =>
            {
                Fetch::Storage(root)
            }
            Job::AwaitStorage(_) => return Some(Event::VersionStored),
            Job::FetchTreeRoot => unreachable!("every acceptance proves the tree root"),
        };
        context.outputs.push(Output::StartFetch(Hashed::new(fetch)));
        None
    }

    fn start_write_back(&mut self, root: Arc<SignedRoot>, context: &mut Context) {
        let mut placement = context.model.get_placement(self.client.placement).clone();
        if context.model.has_mutation(Mutation::EarlyAcknowledgement) {
            placement = replace_quorums(&placement, |quorums| quorums.write -= 1);
        }
        self.write_back =
            Some(WriteBackDriver::start(root, placement, ShareSet::default(), context));
    }

    /// Every outcome that a client reports follows this action, so it is what the properties check.
    fn mark_committed(&mut self, root: Arc<SignedRoot>, context: &mut Context) {
        let is_own = get_writer_id(root.write_id) == self.client.id;
        context.mark_visible(root.version, Property::Freshness);
        if context.model.get_placement(self.client.placement).needs_finality(&root) {
            let request = FileRequest::PublishFinality(sign_finality(&root));
            context.outputs.push(Output::Publish(Message::from_content(request)));
        }
        context.mark_milestone(Milestone::Acknowledgement, is_own);
        context.mark_milestone(Milestone::FastAcknowledgement, is_own && root.is_fast());
        context.mark_milestone(
            Milestone::AcknowledgementAfterMove,
            is_own && self.client.placement > 0,
        );
        context.mark_milestone(Milestone::SecondVersion, root.version.0 > 1);
        if !self.machine.is_writing_back() && self.write_back.take().is_some() {
            context.outputs.push(Output::EndRound(Channel::WriteBack));
        }
        if let Some(knowledge) = &mut self.knowledge {
            knowledge.known_root = Some(root);
        }
    }

    fn finish_operation(&mut self, outcome: Outcome, context: &mut Context) {
        match outcome {
            Outcome::Decided(root) if Some(root.write_id) != self.write_id => {
                context.mark_milestone(Milestone::Conflict, true);
                self.reject_write(context);
            }
            Outcome::Decided(root) if context.model.has_full_disks() => {
                context.outputs.push(Output::Acknowledge(root.version))
            }
            Outcome::Unavailable | Outcome::Leased(_) | Outcome::DiskFull { .. } => {
                self.reject_write(context)
            }
            Outcome::Indeterminate
                if context.model.has_mutation(Mutation::RefusalAfterProposal) =>
            {
                self.reject_write(context)
            }
            Outcome::Indeterminate
                if context.model.has_mutation(Mutation::RefusalBelowDeletion)
                    && self.client.highest_root.iter().any(|root| root.deleted) =>
            {
                self.reject_write(context)
            }
            Outcome::Prepared(head) => {
                context.mark_milestone(Milestone::Deletion, head.is_some_and(|head| head.deleted))
            }
            Outcome::Decided(_) | Outcome::Indeterminate => {}
        }
        (self.has_operation, self.write_id, self.mutator, self.client.first_stamp) =
            Default::default();
        context.outputs.push(Output::EndRound(Channel::Main));
    }

    fn reject_write(&self, context: &mut Context) {
        context.outputs.extend(self.write_id.map(Output::RejectWrite));
    }
}
