//! Drives the recovery machine, for an honest coordinator or for one that invents its reports.

use std::sync::Arc;

use truckee_format::{ShareIndex, SignedProposal};
use truckee_protocol::machine::recovery::{RecoveryAction, RecoveryEvent, RecoveryMachine};
use truckee_protocol::{
    FileRequest, MembershipState, Refusal, Reply, Response, ShareSet, SyncState,
};

use super::{Context, Input, Output};
use crate::Milestone;
use crate::records::PlacementId;

#[derive(Clone, Hash)]
struct Attempt {
    machine: RecoveryMachine,
    placement: PlacementId,
    /// The votes of the current step. They are numbered by arrival, so that no certificate names a
    /// server.
    vote_count: u8,
}

#[derive(Clone, Hash)]
pub(crate) struct RecoveryDriver {
    pub(crate) is_lying: bool,
    remaining_attempt_count: u8,
    attempt: Option<Attempt>,
    /// What the audit after the last attempt has found.
    false_holders: Option<(PlacementId, Arc<SignedProposal>, ShareSet)>,
}

impl RecoveryDriver {
    pub(crate) fn new(attempt_count: u8, is_lying: bool) -> Box<Self> {
        Box::new(Self {
            is_lying,
            remaining_attempt_count: attempt_count,
            attempt: None,
            false_holders: None,
        })
    }

    pub(crate) fn can_start(&self) -> bool {
        self.remaining_attempt_count > 0 && self.attempt.is_none()
    }

    pub(super) fn handle_input(&mut self, input: &Input, context: &mut Context) {
        let mut actions = Vec::new();
        match (input, &mut self.attempt) {
            (Input::StartRecovery { placement, parent, forged_report }, None) => {
                self.remaining_attempt_count -= 1;
                let signed = context.model.get_placement(*placement);
                // A forced attempt does all that any other does.
                let mut machine =
                    RecoveryMachine::start(signed.clone(), parent.clone(), true, &mut actions);
                if let Some((id, proposal, shares)) = self.false_holders.clone()
                    && id == *placement
                {
                    machine
                        .handle_event(RecoveryEvent::FalseHolders(proposal, shares), &mut actions);
                }
                if let Some(report) = forged_report {
                    for index in signed.get_all_shares().iter() {
                        machine.handle_event(
                            RecoveryEvent::Report(index, report.clone()),
                            &mut actions,
                        );
                    }
                }
                self.attempt = Some(Attempt { machine, placement: *placement, vote_count: 0 });
            }
            (Input::Response(_, response), Some(attempt)) => {
                let event = attempt.convert_response(response.get_content(), context);
                attempt.machine.handle_event(event, &mut actions);
            }
            (Input::Timer(timer), Some(attempt)) => {
                attempt.machine.handle_event(RecoveryEvent::Timeout(*timer), &mut actions)
            }
            _ => unreachable!("the input is not a coordinator's"),
        }
        self.run_actions(actions, context);
    }

    fn run_actions(&mut self, mut actions: Vec<RecoveryAction>, context: &mut Context) {
        while let Some(attempt) = self.attempt.as_mut().filter(|_| !actions.is_empty()) {
            let id = attempt.placement;
            match actions.remove(0) {
                RecoveryAction::Inspect => context.broadcast_request(id, FileRequest::Inspect),
                RecoveryAction::AuditHolders(proposal, holders) => {
                    let shares = context.audit_holders(id, holders);
                    self.false_holders = (!shares.is_empty()).then_some((id, proposal, shares));
                }
                RecoveryAction::DiscardVotes(subject) => context
                    .outputs
                    .extend((!self.is_lying).then_some(Output::DiscardVotes(id, subject))),
                RecoveryAction::RequestVotes(request) => {
                    attempt.vote_count = 0;
                    context.broadcast_request(id, FileRequest::Recover(request));
                }
                RecoveryAction::BuildRoot { proposal, .. } => {
                    let epoch = context.model.get_placement(id).epoch;
                    let root = context.model.build_certified_root(&proposal.body, epoch);
                    context.mark_milestone(Milestone::CertifiedRoot, true);
                    context.publish_root(&root);
                    attempt.machine.handle_event(RecoveryEvent::Root(root), &mut actions);
                }
                RecoveryAction::Commit(root) if !self.is_lying => {
                    let epoch = context.model.get_placement(id).epoch;
                    context.broadcast_request(id, FileRequest::Commit { epoch, root });
                }
                RecoveryAction::SetTimer(timer) => context.outputs.push(Output::SetTimer(timer)),
                RecoveryAction::Commit(_) | RecoveryAction::Finish(_) => {
                    self.attempt = None;
                    context.outputs.push(Output::Finish);
                }
            }
        }
    }
}

impl Attempt {
    fn convert_response(&mut self, response: &Response, context: &Context) -> RecoveryEvent {
        let (index, placement) =
            (context.get_sender(), context.model.get_placement(self.placement));
        match response {
            Ok(Reply::PeerShare { report, sync_state: SyncState::Synced, .. })
                if report.membership_state == MembershipState::Voting
                    && report.placement.epoch == placement.epoch
                    && report.has_voted_in(placement, index) =>
            {
                RecoveryEvent::Report(index, Box::new(report.acceptor.clone()))
            }
            Ok(Reply::Vote(signature)) => {
                self.vote_count += 1;
                RecoveryEvent::Vote(ShareIndex(self.vote_count - 1), *signature)
            }
            Ok(Reply::Done | Reply::Final(_)) => RecoveryEvent::Committed(index),
            Err(Refusal::Superseded(root)) => RecoveryEvent::Root(root.clone()),
            Err(Refusal::DiskFull) => RecoveryEvent::DiskFull(index),
            _ => RecoveryEvent::Failed(index),
        }
    }
}
