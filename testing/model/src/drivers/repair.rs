//! Drives the handover, sync and release machines of one share.

use std::sync::Arc;

use truckee_format::{ShareIndex, SignedProposal, Version};
use truckee_protocol::machine::repair::{
    FreeingReason, HandoverMachine, ReleaseMachine, RepairAction, RepairEvent, RepairMachine,
    RepairOutcome, SyncMachine,
};
use truckee_protocol::machine::share::{MemoryShare, ShareHost};
use truckee_protocol::{
    AcceptorReport, CopyState, Epoch, FastVotes, FileRequest, MembershipState, Placement, Refusal,
    Reply, ShareReport, SyncState, get_root_version,
};

use super::{Channel, Context, Fetch, Input, Output};
use crate::hashed::Hashed;
use crate::model::Model;
use crate::records::{PlacementId, get_placement_id, replace_quorums};
use crate::retention::EXPIRY_UNIX_MS;
use crate::{Milestone, Mutation};

#[derive(Clone, Hash)]
enum Machine {
    Handover(Box<HandoverMachine>),
    Sync(Box<SyncMachine>),
    Release(Box<ReleaseMachine>),
}

#[derive(Clone, Default, Hash)]
pub(crate) struct RepairDriver {
    machine: Option<Machine>,
    /// The placement that names the peers of the last request.
    source: PlacementId,
    /// The proposal whose blocks are being fetched, and the votes to adopt with it.
    adoption: Option<(Arc<SignedProposal>, Box<FastVotes>)>,
}

/// Returns whether the adoption of `proposal` can end without a fetch.
fn has_blocks(share: &MemoryShare, proposal: &SignedProposal, votes: &FastVotes) -> bool {
    let report = share.build_acceptor_report();
    report.covers_votes(proposal, votes) || report.holds_body(&proposal.body)
}

/// Makes `report` that of the member `index` of `source`, which has voted there.
fn disguise_as_voter(report: &mut ShareReport, source: &Placement, index: ShareIndex) {
    report.incarnation = source.get_member(index).incarnation;
    report.voted_epoch = report.voted_epoch.max(Some(source.epoch));
}

impl RepairDriver {
    pub(crate) fn is_idle(&self) -> bool {
        self.machine.is_none()
    }

    pub(super) fn handle_input(
        &mut self,
        input: &Input,
        share: &mut MemoryShare,
        context: &mut Context,
    ) {
        let (stored_versions, unix_ms) =
            (share.build_retention_report().stored_versions, share.unix_ms);
        if context.model.has_mutation(Mutation::ExpiryByPeerClocks) {
            share.unix_ms = EXPIRY_UNIX_MS;
        }
        self.run_machine(input, share, context);
        share.unix_ms = unix_ms;
        let is_expired = |version| share.retained_copies.get(version) == Some(&CopyState::Expired);
        context.mark_milestone(
            Milestone::RetainedVersionExpired,
            stored_versions.iter().any(is_expired),
        );
    }

    fn run_machine(&mut self, input: &Input, share: &mut MemoryShare, context: &mut Context) {
        let mut actions = Vec::new();
        let mut event = match input {
            Input::StartRepair => {
                self.start_machine(share, context, &mut actions);
                None
            }
            input => Some(self.convert_input(input, share, context)),
        };
        loop {
            let result = match (&mut self.machine, event) {
                (Some(Machine::Handover(machine)), Some(event)) => {
                    machine.handle_event(share, event, &mut actions)
                }
                (Some(Machine::Sync(machine)), Some(event)) => {
                    machine.handle_event(share, event, &mut actions)
                }
                (Some(Machine::Release(machine)), Some(event)) => {
                    machine.handle_event(share, event, &mut actions)
                }
                _ => Ok(()),
            };
            result.expect("a share in memory logs every change");
            if actions.is_empty() {
                return;
            }
            event = self.run_action(actions.remove(0), share, context);
        }
    }

    fn start_machine(
        &mut self,
        share: &mut MemoryShare,
        context: &Context,
        actions: &mut Vec<RepairAction>,
    ) {
        let live_shares = context.get_live_shares(&share.control.placement);
        self.machine =
            Some(match (share.get_membership_state(), context.model.scenario.mutation) {
                (MembershipState::Joining, Some(Mutation::ContinuingMemberSkipsHandover))
                    if share.control.voted_epoch.is_some() =>
                {
                    share.control.voted_epoch = Some(share.control.placement.epoch);
                    return actions.push(RepairAction::Finish(RepairOutcome::Done));
                }
                (MembershipState::Joining, mutation) => {
                    let mut host = share.clone();
                    if let Some((previous, mutation)) =
                        host.control.previous_placement.as_mut().zip(mutation)
                    {
                        *previous = replace_quorums(previous, |quorums| match mutation {
                            Mutation::HandoverAtReadQuorum => quorums.write = quorums.read,
                            Mutation::SmallerHandoverReadQuorum => quorums.read -= 1,
                            _ => {}
                        });
                    }
                    let get_live_shares =
                        |placement: &Placement| context.get_live_shares(placement);
                    Machine::Handover(Box::new(HandoverMachine::start(
                        &host,
                        get_live_shares,
                        actions,
                    )))
                }
                (MembershipState::Retired, mutation) => {
                    if mutation == Some(Mutation::ReleaseAtDeletion)
                        && share.latest_root.iter().any(|root| root.deleted)
                    {
                        share.retained_copies.clear();
                    }
                    let reason = match context.model.scenario.replaces_retired_shares {
                        true => FreeingReason::Unusable,
                        false => FreeingReason::Moved(share.index),
                    };
                    let machine = ReleaseMachine::start(share, live_shares, reason, actions);
                    Machine::Release(Box::new(machine))
                }
                (_, mutation) => {
                    let awaits_all_members = context.model.scenario.awaits_all_members
                        && mutation != Some(Mutation::NoMemberWait);
                    let machine = SyncMachine::start(share, live_shares, actions);
                    Machine::Sync(Box::new(machine.with_member_wait(awaits_all_members)))
                }
            });
    }

    fn convert_input(
        &mut self,
        input: &Input,
        share: &mut MemoryShare,
        context: &mut Context,
    ) -> RepairEvent {
        match input {
            Input::Response(_, response) => match response.get_content().clone() {
                Ok(Reply::PeerShare { mut report, mut sync_state, .. }) => {
                    report.share_index = context.get_sender();
                    // A sweep learns only that a peer has the same digest, and its state.
                    if let (Some(Machine::Sync(_)), own) = (&self.machine, share.build_report())
                        && let Some(digest) = own.compute_digest()
                        && report.compute_digest() == Some(digest)
                    {
                        let expanded = own.build_peer_report(context.get_sender());
                        // The digest omits a fence certificate, which no sync uses.
                        report.acceptor.snapshot_fence = None;
                        assert_eq!(expanded, *report, "equal digests stand for different reports");
                        *report = expanded;
                        if context.model.has_mutation(Mutation::EqualDigestCountsAsSynced) {
                            sync_state = SyncState::Synced;
                        }
                    }
                    self.mutate_report(&mut report, &mut sync_state, share, context.model);
                    RepairEvent::Report(context.get_sender(), report, sync_state)
                }
                Err(Refusal::NoSuchShare) => RepairEvent::Absent(context.get_sender()),
                _ => RepairEvent::Failed(context.get_sender()),
            },
            Input::Timer(timer) => RepairEvent::Timeout(*timer),
            Input::Fetched(_) => {
                let (proposal, votes) = self.adoption.take().expect("a fetch has a proposal");
                context.mark_milestone(Milestone::HandoverRecovery, self.is_handover());
                context.mark_milestone(Milestone::SyncRecovery, !self.is_handover());
                adopt_proposal(share, &proposal, &votes)
            }
            Input::FetchFailed(root) => {
                let (proposal, votes) = self.adoption.take().expect("a fetch has a proposal");
                if let Some(root) = root {
                    share.get_machine().record_root(root).expect("a share in memory logs any root");
                }
                if has_blocks(share, &proposal, &votes) {
                    return adopt_proposal(share, &proposal, &votes);
                }
                RepairEvent::AdoptionFailed { denying_shares: context.sender.into_iter().collect() }
            }
            _ => unreachable!("the input is not a repair's"),
        }
    }

    fn is_handover(&self) -> bool {
        matches!(self.machine, Some(Machine::Handover(_)))
    }

    /// Carries out `action`, and returns the event that follows without a wait.
    fn run_action(
        &mut self,
        action: RepairAction,
        share: &mut MemoryShare,
        context: &mut Context,
    ) -> Option<RepairEvent> {
        let model = context.model;
        match action {
            RepairAction::WaitUntilDurable => {
                context.outputs.push(Output::SyncLog);
                return Some(RepairEvent::Completed);
            }
            RepairAction::AskPeers { placement, shares, mut request } => {
                if model.has_mutation(Mutation::HandoverBeforeInstallation) {
                    *request = FileRequest::Inspect;
                }
                self.source = get_placement_id(&placement);
                context.start_round(Channel::Main, &placement);
                context.send_request(Channel::Main, shares, *request);
                return invent_target_report(share, &placement, model.scenario.mutation?);
            }
            RepairAction::SetTimer(timer) => context.outputs.push(Output::SetTimer(timer)),
            // The network may deliver a newer placement at any time.
            RepairAction::LocatePlacement => return Some(RepairEvent::Completed),
            RepairAction::AdoptProposal { source, proposal, votes, holders } => {
                if self.is_handover() && model.has_mutation(Mutation::HandoverSkipsProposal) {
                    return Some(RepairEvent::Completed);
                } else if has_blocks(share, &proposal, &votes) {
                    return Some(adopt_proposal(share, &proposal, &votes));
                }
                self.adoption = Some((proposal.clone(), votes));
                let fetch = Fetch::Blocks { source: get_placement_id(&source), proposal, holders };
                context
                    .outputs
                    .extend([Output::CancelRequests, Output::StartFetch(Hashed::new(fetch))]);
            }
            RepairAction::Release(control) => {
                share.control = *control;
                (share.accepted, share.latest_root, share.applied_root) = (None, None, None);
                context.mark_milestone(
                    Milestone::RetainedVersionReleased,
                    !share.retained_copies.is_empty(),
                );
                (share.retained_list, share.retained_copies) = Default::default();
                context.outputs.extend([Output::SyncLog, Output::Reach(Milestone::Release)]);
            }
            RepairAction::Finish(outcome) => {
                if outcome == RepairOutcome::Done {
                    self.record_success(share, context);
                }
                *self = Self::default();
                context.outputs.push(Output::Finish);
            }
        }
        None
    }

    fn record_success(&self, share: &mut MemoryShare, context: &mut Context) {
        let control = &mut share.control;
        if self.is_handover() {
            let is_late = self.source == get_placement_id(&control.placement);
            context.mark_milestone(Milestone::Handover, true);
            context.mark_milestone(Milestone::LateHandover, is_late);
            context.mark_milestone(Milestone::SecondMove, control.placement.epoch == Epoch(2));
            context.mark_milestone(Milestone::Reincarnation, control.incarnation.0 > 1);
            if context.model.has_mutation(Mutation::HandoverCountsAsSync) {
                control.synced_boot_id = share.boot_id;
            }
        } else if let Some(Machine::Sync(_)) = self.machine {
            let was_rolled_back = share.boot_state == SyncState::RolledBack;
            context.mark_milestone(Milestone::SyncAfterRollback, was_rolled_back);
        }
    }

    fn mutate_report(
        &self,
        report: &mut ShareReport,
        sync_state: &mut SyncState,
        share: &MemoryShare,
        model: &Model,
    ) {
        use Mutation::*;
        let Some(mutation) = model.scenario.mutation else { return };
        let acceptor = &mut report.acceptor;
        match (mutation, self.is_handover()) {
            (HandoverSkipsBallot, true) | (SyncSkipsBallot, false) => acceptor.promised = None,
            (HandoverBeforeInstallation, true) | (SyncSkipsPlacement, false) => {
                report.placement = share.control.placement.clone()
            }
            (AbstainerCountsAsVoter, true) => {
                disguise_as_voter(report, model.get_placement(self.source), report.share_index)
            }
            (HandoverSkipsSyncRule, true) => *sync_state = SyncState::Synced,
            (RestartedPeerCountsAsSynced, _) if *sync_state == SyncState::Restarted => {
                *sync_state = SyncState::Synced
            }
            (WitnessedPeerCountsAsSynced, _) if *sync_state == SyncState::Witnessed => {
                *sync_state = SyncState::Synced
            }
            (WitnessedPeerCountsAsRestarted, _) if *sync_state == SyncState::Witnessed => {
                *sync_state = SyncState::Restarted
            }
            (SyncSkipsProposal, false) => {
                (acceptor.accepted, acceptor.fast_votes) = (None, FastVotes::default())
            }
            (SyncSkipsConfirmation, false) => acceptor.fast_votes.confirmation = None,
            (NonHolderCountsTowardFinality, false) => {
                acceptor.latest_root = acceptor.latest_root.take().or(share.latest_root.clone())
            }
            (SyncSkipsRegister, false) => report.register = Default::default(),
            (ReleaseIgnoresRetainedVersions, _) => report.retention.missing_versions.clear(),
            (MissingVersionIsUnrecoverable, _) => {
                report.retention.unrecoverable_versions = report.retention.missing_versions.clone()
            }
            (ExpiryByOwnClock, _) => {
                report.retention.expired_versions = share.build_retention_report().expired_versions
            }
            (ReleaseAtAppliedVersion, false)
                if acceptor.applied_version >= get_root_version(share.applied_root.as_ref()) =>
            {
                (acceptor.applied_version, acceptor.latest_root) = (Version(u64::MAX), None)
            }
            _ => {}
        }
    }
}

fn adopt_proposal(
    share: &mut MemoryShare,
    proposal: &Arc<SignedProposal>,
    votes: &FastVotes,
) -> RepairEvent {
    let payload = share.has_space(proposal.body.version).then_some(&());
    let result = share.get_machine().adopt_proposal(proposal, votes, payload);
    result.expect("the share's data is at the proposal's parent");
    RepairEvent::Completed
}

/// Returns a target's empty report in place of its predecessor's, if `mutation` counts one.
fn invent_target_report(
    share: &MemoryShare,
    source: &Placement,
    mutation: Mutation,
) -> Option<RepairEvent> {
    let counts_itself = match mutation {
        Mutation::TargetCountsItself => true,
        Mutation::TargetCountsOtherTarget => false,
        _ => return None,
    };
    let index = source.get_all_shares().iter().find(|index| {
        source.get_member(*index) != share.control.placement.get_member(*index)
            && (*index == share.index) == counts_itself
    })?;
    let mut report = ShareReport { acceptor: AcceptorReport::default(), ..share.build_report() };
    disguise_as_voter(&mut report, source, index);
    Some(RepairEvent::Report(index, Box::new(report), SyncState::Synced))
}
