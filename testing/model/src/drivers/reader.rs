//! Drives the reader machine through a freshness round and any write-back.

use std::sync::Arc;

use truckee_format::{SignedProposal, SignedRoot};
use truckee_protocol::machine::Timer;
use truckee_protocol::machine::reader::{
    HeadAnswer, ReadGoal, ReadPlan, Reader, ReaderAction, ReaderEvent, SnapshotRound,
};
use truckee_protocol::{
    FastVotes, FileRequest, HeadReply, HeadRequest, Refusal, Reply, Response, ShareSet,
    get_root_version,
};

use super::write_back::WriteBackDriver;
use super::{Channel, Context, Input, Output};
use crate::hashed::Message;
use crate::ranges::ReadScope;
use crate::records::{PlacementId, replace_quorums};
use crate::snapshots::get_catalog;
use crate::state::Visibility;
use crate::{Milestone, Mutation, Property};

/// What a client's writer tells its reads.
#[derive(Clone, Default, Hash)]
pub(crate) struct ClientKnowledge {
    pub(crate) known_root: Option<Arc<SignedRoot>>,
    pub(crate) own_proposal: Option<Arc<SignedProposal>>,
}

#[derive(Clone, Hash)]
enum Phase {
    Idle,
    Reading { machine: Box<Reader>, required: Visibility, knowledge: ClientKnowledge },
    WritingBack(WriteBackDriver),
}

#[derive(Clone, Hash)]
pub(crate) struct ReaderDriver {
    /// The task of the same client's writer.
    pub(crate) writer: Option<usize>,
    pub(crate) reads_snapshot: bool,
    snapshot_round: SnapshotRound,
    /// The root that the requests of a [`SnapshotRound::Fence`] carry.
    fenced_root: Option<Arc<SignedRoot>>,
    /// It includes the running read.
    remaining_read_count: u8,
    placement: PlacementId,
    phase: Phase,
}

/// Every third read needs only the file's size and a range.
fn get_scope(remaining_read_count: u8) -> ReadScope {
    let scopes = ReadScope::BYTE_SCOPES;
    if remaining_read_count.is_multiple_of(3) {
        scopes[usize::from(remaining_read_count / 3 - 1) % scopes.len()]
    } else {
        ReadScope::Version
    }
}

impl ReaderDriver {
    pub(crate) fn new(read_count: u8, writer: Option<usize>) -> Box<Self> {
        Box::new(Self {
            writer,
            reads_snapshot: false,
            snapshot_round: SnapshotRound::Inspection,
            fenced_root: None,
            remaining_read_count: read_count,
            placement: 0,
            phase: Phase::Idle,
        })
    }

    pub(crate) fn can_start(&self) -> bool {
        self.remaining_read_count > 0 && matches!(self.phase, Phase::Idle)
    }

    pub(super) fn get_placement(&self) -> Option<PlacementId> {
        (!matches!(self.phase, Phase::Idle)).then_some(self.placement)
    }

    /// Creates a reader whose first read has `scope`.
    pub(crate) fn from_scope(scope: ReadScope) -> Box<Self> {
        let read_count = (1..).find(|read_count| get_scope(*read_count) == scope);
        Self::new(read_count.expect("the reads cycle through all scopes"), None)
    }

    pub(crate) fn handle_input(&mut self, input: &Input, context: &mut Context) {
        if let Input::Placement(id) = input {
            self.placement = *id;
        }
        match (input, &mut self.phase) {
            (Input::StartRead(required, knowledge), _) => {
                self.start_quorum_read(*required, knowledge.clone(), context)
            }
            (_, Phase::Idle) => {}
            (Input::Placement(_), Phase::Reading { required, knowledge, .. }) => {
                let (required, knowledge) = (*required, knowledge.clone());
                self.start_quorum_read(required, knowledge, context);
            }
            (Input::Response(_, response), Phase::Reading { .. }) => {
                self.apply_events([convert_response(response.get_content(), context)], context)
            }
            (Input::Timer(timer), Phase::Reading { .. }) => {
                self.apply_events([ReaderEvent::Timer(*timer)], context)
            }
            (Input::Placement(_), Phase::WritingBack(write_back)) => {
                let root = write_back.root.clone();
                context.outputs.push(Output::EndRound(Channel::Main));
                self.start_write_back(root, ShareSet::default(), context);
            }
            (Input::Response(_, response), Phase::WritingBack(write_back)) => {
                write_back.receive_response(response.get_content(), context)
            }
            _ => unreachable!("the input is not a reader's"),
        }
        if let Phase::WritingBack(write_back) = &self.phase
            && write_back.machine.is_final()
        {
            context.mark_visible(write_back.root.version, Property::Linearizability);
            context.mark_milestone(Milestone::WriteBack, true);
            context.mark_milestone(Milestone::CertifiedRead, write_back.root.is_certified());
            self.finish_read(context);
        }
    }

    fn get_snapshot_goal(&self, context: &Context) -> Option<ReadGoal> {
        let serial = context.model.get_snapshot_serial();
        self.reads_snapshot.then_some(ReadGoal::Snapshot(serial, self.snapshot_round))
    }

    /// The hedge timer expires until all shares are asked, so that any R of them may answer first.
    fn start_quorum_read(
        &mut self,
        required: Visibility,
        knowledge: ClientKnowledge,
        context: &mut Context,
    ) {
        let mut placement = context.model.get_placement(self.placement).clone();
        if context.model.has_mutation(Mutation::SmallerFastReadQuorum) {
            placement = replace_quorums(&placement, |quorums| quorums.read -= 1);
        }
        context.start_round(Channel::Main, &placement);
        let hedge_count = placement.members.len().div_ceil(placement.quorums.read.into());
        let (goal, mut range) = match get_scope(self.remaining_read_count) {
            _ if let Some(goal) = self.get_snapshot_goal(context) => (goal, None),
            ReadScope::Version => (ReadGoal::Version, None),
            ReadScope::Bytes(range) => (ReadGoal::Bytes, range),
        };
        if context.model.has_mutation(Mutation::ReadChecksOnlyFirstSegment) {
            range.iter_mut().for_each(|range| range.end = range.start + 1);
        }
        let machine = Reader::new(ReadPlan {
            share_order: placement.encoding.list_share_indexes().collect(),
            placement,
            known_root: knowledge.known_root.clone(),
            own_proposal: knowledge.own_proposal.clone(),
            is_active_writer: false,
            spare_count: 0,
            range,
            goal,
        });
        self.phase = Phase::Reading { machine: Box::new(machine), required, knowledge };
        let expiries = std::iter::repeat_n(ReaderEvent::Timer(Timer::Hedge), hedge_count);
        self.apply_events([ReaderEvent::Start].into_iter().chain(expiries), context);
    }

    fn apply_events(
        &mut self,
        events: impl IntoIterator<Item = ReaderEvent>,
        context: &mut Context,
    ) {
        let scope = get_scope(self.remaining_read_count);
        let Phase::Reading { machine, required, knowledge } = &mut self.phase else { return };
        let (mut actions, mut asked_shares, required) =
            (Vec::new(), ShareSet::default(), *required);
        events.into_iter().for_each(|event| machine.handle_event(event, &mut actions));
        if machine.needs_catalog() {
            let catalog = get_catalog(context.catalog_serial);
            machine.handle_event(ReaderEvent::Catalog(catalog), &mut actions);
        }
        context.mark_milestone(Milestone::BlockedRead, machine.get_pending_version().is_some());
        while !actions.is_empty() {
            let action = mutate_action(actions.remove(0), context.model.scenario.mutation);
            if self.reads_snapshot
                && matches!(action, ReaderAction::Return(_) | ReaderAction::WriteBack { .. })
            {
                let (model, root) = (context.model, machine.get_head().cloned());
                let has_enough_answers = machine.count_missing_answers() == 0
                    || model.has_mutation(Mutation::SnapshotReadIgnoresSilentMembers);
                if has_enough_answers
                    && machine.needs_fence_round()
                    && !model.has_mutation(Mutation::SnapshotReadSetsNoFence)
                    && !model.has_mutation(Mutation::SnapshotReadIgnoresSilentMembers)
                {
                    let knowledge = knowledge.clone();
                    (self.snapshot_round, self.fenced_root) = (SnapshotRound::Fence, root);
                    return self.start_quorum_read(required, knowledge, context);
                }
                if let Some(certificate) = machine.build_fence_certificate() {
                    let request = FileRequest::StoreFenceCertificate(Arc::new(certificate));
                    context.outputs.push(Output::Publish(Message::from_content(request)));
                    context.mark_milestone(Milestone::FenceCertificate, true);
                }
                context.outputs.push(Output::CheckSnapshotRead { root, has_enough_answers });
            }
            match action {
                ReaderAction::AuditHolders(proposal, holders) => {
                    let shares = context.audit_holders(self.placement, holders);
                    if !shares.is_empty() {
                        machine.handle_event(
                            ReaderEvent::FalseHolders(proposal, shares),
                            &mut actions,
                        );
                    }
                }
                ReaderAction::Ask { index, .. } => asked_shares.insert(index),
                ReaderAction::SetTimer(Timer::Hedge) => {}
                ReaderAction::SetTimer(timer) => context.outputs.push(Output::SetTimer(timer)),
                ReaderAction::Return(root) => {
                    context
                        .mark_visible(get_root_version(root.as_ref()), Property::Linearizability);
                    context.outputs.push(Output::CheckRead { root, required, scope });
                    return self.finish_read(context);
                }
                ReaderAction::WriteBack { root, holders } => {
                    let check = Output::CheckRead { root: Some(root.clone()), required, scope };
                    context.outputs.extend([check, Output::CancelRequests]);
                    return self.start_write_back(root, holders, context);
                }
            }
        }
        // A long poll is a request that the share answers later.
        if !asked_shares.is_empty() {
            let epoch = context.model.get_placement(self.placement).epoch;
            let request = FileRequest::ReadHead(HeadRequest {
                epoch,
                snapshot_access: (self.get_snapshot_goal(context))
                    .map_or_else(Default::default, ReadGoal::get_snapshot_access),
                carried_root: self.fenced_root.clone().map(|root| (root, Arc::default())),
                ..HeadRequest::default()
            });
            context.send_request(Channel::Main, asked_shares, request);
        }
    }

    fn start_write_back(
        &mut self,
        root: Arc<SignedRoot>,
        holders: ShareSet,
        context: &mut Context,
    ) {
        let mut placement = context.model.get_placement(self.placement).clone();
        if context.model.has_mutation(Mutation::WriteBackAtReadQuorum) {
            placement = replace_quorums(&placement, |quorums| quorums.write = quorums.read);
        }
        self.phase = Phase::WritingBack(WriteBackDriver::start(root, placement, holders, context));
    }

    fn finish_read(&mut self, context: &mut Context) {
        self.remaining_read_count -= 1;
        (self.phase, self.snapshot_round) = (Phase::Idle, SnapshotRound::Inspection);
        self.fenced_root = None;
        context.outputs.extend([Output::Reach(Milestone::Read), Output::Finish]);
    }
}

fn convert_response(response: &Response, context: &Context) -> ReaderEvent {
    let Ok(Reply::Head(reply)) = response else {
        return match response {
            Err(Refusal::NoSuchShare) => ReaderEvent::NoShare(context.get_sender()),
            _ => ReaderEvent::Failure(context.get_sender()),
        };
    };
    let HeadReply { version, is_root_durable, mut report, .. } = HeadReply::clone(reply);
    if context.model.has_mutation(Mutation::ReaderIgnoresProposals) {
        (report.accepted, report.fast_votes) = (None, FastVotes::default());
    }
    if context.model.has_mutation(Mutation::ReadIgnoresSizeChange)
        && let Some((held, root)) = report.accepted.as_mut().zip(report.latest_root.as_ref())
    {
        Arc::make_mut(held).content.body.size = root.size;
    }
    let answer = HeadAnswer { version, is_root_durable, report, has_data: true };
    ReaderEvent::Answer(context.get_sender(), Box::new(answer))
}

fn mutate_action(action: ReaderAction, mutation: Option<Mutation>) -> ReaderAction {
    match (action, mutation) {
        (ReaderAction::WriteBack { root, .. }, Some(Mutation::NoWriteBack)) => {
            ReaderAction::Return(Some(root))
        }
        (ReaderAction::WriteBack { root, .. }, Some(Mutation::NoCertifiedWriteBack))
            if root.is_certified() =>
        {
            ReaderAction::Return(Some(root))
        }
        (action, _) => action,
    }
}
