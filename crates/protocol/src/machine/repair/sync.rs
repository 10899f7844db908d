//! The sync of a share. After a restart its disk may be old, so no vote precedes this.

use std::sync::Arc;

use truckee_format::SignedProposal;

use super::read_access::has_synced_roots;
use super::{
    InspectionMachine, PeerRound, RepairAction, RepairEvent, RepairMachine, RepairOutcome,
};
use crate::machine::share::{ReadAccess, ReadGrant, ShareHost};
use crate::{MembershipState, ServerId, ShareSet, SyncRound, SyncStep};

/// Adopts the proposals that [`crate::SyncRound`] demands, one at a time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct SyncAdoption {
    /// The share now covers each of these, or could not fetch it. The set has the holders that denied it.
    attempted_proposals: Vec<(Arc<SignedProposal>, ShareSet)>,
}

impl SyncAdoption {
    /// Feeds `peers` and the results of the attempts to the sync rule.
    fn build_sync_round<'a>(&self, host: &impl ShareHost, peers: &'a PeerRound) -> SyncRound<'a> {
        let mut round = peers.build_sync_round(host);
        for (proposal, denying_shares) in &self.attempted_proposals {
            round.reject_candidate(proposal.clone(), *denying_shares);
        }
        round
    }

    /// Starts the next adoption and returns `None`, or returns the rule's verdict on `peers`. `event`
    /// has ended the previous adoption, if there was one.
    pub(super) fn adopt_next_proposal<H: ShareHost>(
        &mut self,
        host: &mut H,
        peers: &PeerRound,
        event: RepairEvent,
        actions: &mut Vec<RepairAction>,
    ) -> Result<Option<RepairOutcome>, H::Error> {
        if let RepairEvent::AdoptionFailed { denying_shares } = event
            && let Some(attempt) = self.attempted_proposals.last_mut()
        {
            attempt.1 = denying_shares;
        }
        let round = self.build_sync_round(host, peers);
        // An old disk may hold the body, and have lost its confirmation or a higher ballot. Those need
        // no fetch, and so no k holders.
        if let Some(held) = host.get_open_proposal().map(|held| round.find_highest_proposal(held)) {
            let votes = round.collect_votes(&held);
            host.get_machine().adopt_proposal(&held, &votes, None)?;
        }
        Ok(match round.decide_step(&host.build_acceptor_report()) {
            SyncStep::Wait => Some(RepairOutcome::TooFewPeers),
            SyncStep::Vote => Some(RepairOutcome::Done),
            SyncStep::Adopt { candidate, .. }
                if host.get_machine().is_fenced_body(&candidate.body) =>
            {
                self.attempted_proposals.push((candidate, ShareSet::default()));
                return self.adopt_next_proposal(host, peers, RepairEvent::Completed, actions);
            }
            SyncStep::Adopt { candidate: proposal, holders } => {
                self.attempted_proposals.push((proposal.clone(), ShareSet::default()));
                let (source, votes) = (peers.placement.clone(), round.collect_votes(&proposal));
                let votes = Box::new(votes);
                actions.push(RepairAction::AdoptProposal { source, proposal, votes, holders });
                None
            }
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Inspecting,
    /// A second inspection collects only roots. The rule applies to these answers to the first.
    CollectingRoots(PeerRound),
    Adopting(PeerRound, SyncAdoption),
}

/// One attempt to sync. A share that is synced already only adopts what its peers report.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SyncMachine {
    /// A rollback that is detected during the attempt changes the host's, and so voids the answers.
    boot_id: u128,
    /// Whether the server stopped uncleanly, and its wait for silent members has not timed out.
    awaits_all_members: bool,
    inspection: InspectionMachine,
    phase: Phase,
}

impl SyncMachine {
    /// Starts an attempt. `live_shares` has the members that the roster does not mark lost.
    pub fn start(
        host: &impl ShareHost,
        live_shares: ShareSet,
        actions: &mut Vec<RepairAction>,
    ) -> Self {
        let inspection = InspectionMachine::start(host, live_shares, actions);
        let (boot_id, phase) = (host.get_boot_id(), Phase::Inspecting);
        Self { boot_id, awaits_all_members: false, inspection, phase }
    }

    /// With `awaits_all_members`, the attempt fails while silent members could restore a lost write.
    pub fn with_member_wait(self, awaits_all_members: bool) -> Self {
        Self { awaits_all_members, ..self }
    }

    /// Returns the servers of the members that have not answered the attempt.
    pub fn list_silent_servers(&self, host: &impl ShareHost) -> Vec<ServerId> {
        let peers = match &self.phase {
            Phase::Inspecting => self.inspection.get_round(),
            Phase::CollectingRoots(peers) | Phase::Adopting(peers, _) => peers,
        };
        let silent_shares = peers.build_sync_round(host).get_silent_shares();
        silent_shares.iter().map(|index| peers.placement.get_member(index).server).collect()
    }

    /// Returns whether no member has a version, and so many are lost or have no share that the
    /// creation has failed.
    pub fn is_creation_abandoned(&self, host: &impl ShareHost) -> bool {
        let (round, acceptor) = (self.inspection.get_round(), host.get_acceptor());
        let possible_shares = round.live_shares.difference(round.absent_shares);
        acceptor.latest_root.is_none()
            && acceptor.accepted.is_none()
            && round.select_shares(|report| report.acceptor.accepted.is_some()).is_empty()
            && !round.placement.quorums.is_write_quorum(possible_shares)
    }

    fn advance_sync<H: ShareHost>(
        &mut self,
        host: &mut H,
        event: RepairEvent,
        actions: &mut Vec<RepairAction>,
    ) -> Result<Option<RepairOutcome>, H::Error> {
        if let Phase::Adopting(peers, adoption) = &mut self.phase {
            return match event {
                _ if self.inspection.has_moved(host) => Ok(Some(RepairOutcome::Moved)),
                RepairEvent::Completed | RepairEvent::AdoptionFailed { .. } => {
                    adoption.adopt_next_proposal(host, peers, event, actions)
                }
                _ => Ok(None),
            };
        }
        let outcome = self.inspection.advance_inspection(host, event, actions)?;
        if outcome != Some(RepairOutcome::Done) || host.is_synced() {
            return Ok(outcome);
        }
        let peers = if let Phase::CollectingRoots(peers) = &self.phase {
            peers
        } else {
            let round = self.inspection.get_round().build_sync_round(host);
            let step = round.decide_step(&host.build_acceptor_report());
            if round.has_quorum() && step != SyncStep::Vote {
                // A live writer's proposals have roots by now, which saves fetching them.
                let peers = self.inspection.restart_inspection(host, actions);
                self.phase = Phase::CollectingRoots(peers);
                return Ok(None);
            }
            self.inspection.get_round()
        };
        self.phase = Phase::Adopting(peers.clone(), SyncAdoption::default());
        self.advance_sync(host, RepairEvent::Completed, actions)
    }
}

/// Returns whether the share may answer reads, but not vote, after the rule's `verdict` on `peers`.
fn is_limited_to_reads(host: &impl ShareHost, peers: &PeerRound, verdict: RepairOutcome) -> bool {
    match verdict {
        RepairOutcome::Done => {
            peers.build_sync_round(host).is_vote_premature(&host.build_acceptor_report())
        }
        // No reader needs a classic proposal, so reads do not wait for its fetch.
        RepairOutcome::TooFewPeers => has_synced_roots(host, peers),
        RepairOutcome::Moved => false,
    }
}

impl RepairMachine for SyncMachine {
    fn handle_event<H: ShareHost>(
        &mut self,
        host: &mut H,
        event: RepairEvent,
        actions: &mut Vec<RepairAction>,
    ) -> Result<(), H::Error> {
        let mut outcome = self.advance_sync(host, event, actions)?;
        let mut may_lack_root = false;
        if let Some(RepairOutcome::Done | RepairOutcome::TooFewPeers) = outcome
            && let Phase::Adopting(peers, adoption) = &self.phase
            && self.awaits_all_members
        {
            let round = adoption.build_sync_round(host, peers);
            may_lack_root = round.may_restore_unreported_write();
            if may_lack_root || round.may_restore_reported_proposal(&host.build_acceptor_report()) {
                outcome = Some(RepairOutcome::TooFewPeers);
            }
        }
        if let (Some(verdict), Phase::Adopting(peers, _)) = (outcome, &self.phase)
            && !may_lack_root
            && is_limited_to_reads(host, peers, verdict)
            && host.get_membership_state() == MembershipState::Voting
        {
            let (epoch, boot_id) = (peers.placement.epoch, self.boot_id);
            host.set_read_grant(ReadGrant { epoch, boot_id, access: ReadAccess::Full });
            outcome = Some(RepairOutcome::TooFewPeers);
        }
        if outcome == Some(RepairOutcome::Done) {
            if let Phase::Adopting(peers, _) = &self.phase {
                host.get_machine().inherit_after_sync(&peers.list_lease_records())?;
            }
            host.get_machine().finish_sync(self.boot_id)?;
        }
        actions.extend(outcome.map(RepairAction::Finish));
        Ok(())
    }
}
