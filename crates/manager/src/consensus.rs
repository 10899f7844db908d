//! The second and third steps of a move: the rounds of a [`PlacementMachine`], and the
//! installation of its decision.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{Ballot, ShareIndex};
use truckee_protocol::machine::placement::{PlacementMachine, PlacementQuorum, PlacementStep};
use truckee_protocol::{
    FileRequest, ManagerBallot, Placement, PlacementCertificate, PlacementProposal, Refusal, Reply,
    SignedManagerBallot, VerifiedRoster,
};
use truckee_quorum::{Event, Failure, RemoteFile, Round};
use truckee_transport::Lane;

use crate::inspect::Inspection;
use crate::inventory::select_credible;
use crate::{Manager, MoveError};

const ROUND_TIMEOUT: Duration = Duration::from_secs(5);

impl Manager {
    /// Decides and installs the successor of the inspected placement, and returns it.
    ///
    /// It is `candidate`, unless an earlier attempt may already have decided another.
    pub(crate) async fn decide_placement(
        &self,
        remote: &RemoteFile,
        inspection: &Inspection,
        quorum: PlacementQuorum,
        candidate: Option<&Placement>,
    ) -> Result<Option<Placement>, MoveError> {
        let (roster, current) = (self.pool.get_roster(), &inspection.placement);
        let ballot = self.create_ballot(&roster, inspection);
        let mut machine = PlacementMachine::new(quorum, candidate.cloned());
        let mut request = FileRequest::PromisePlacement(Box::new(ballot.clone()));
        let placement = loop {
            match collect_votes(remote, &roster, current, &mut machine, &request).await? {
                PlacementStep::Propose(placement) => {
                    let proposal = PlacementProposal { ballot: ballot.clone(), placement };
                    request =
                        FileRequest::ProposePlacement(Box::new(self.key.sign_record(proposal)));
                }
                PlacementStep::Install(placement) => break placement,
                PlacementStep::Finish => return Ok(None),
            }
        };

        let manager = Some(self.credential.clone());
        let certificate = PlacementCertificate { placement: placement.clone(), manager };
        let decided = Arc::new(self.key.sign_record(certificate));
        let request = FileRequest::InstallPlacement {
            placement: decided.clone(),
            previous: Some(current.clone()),
        };
        let has_left = |index: &ShareIndex| {
            decided.find_share_index(&current.get_member(*index).server).is_none()
        };
        remote.notify_shares(&decided, decided.get_all_shares(), &request);
        remote.notify_shares(
            current,
            quorum.get_live_shares().iter().filter(has_left).collect(),
            &request,
        );
        remote.adopt_placement(&decided);
        Ok(Some(placement))
    }

    /// Signs a new ballot above those that the members have promised.
    fn create_ballot(
        &self,
        roster: &VerifiedRoster,
        inspection: &Inspection,
    ) -> SignedManagerBallot {
        let current = &inspection.placement;
        let promised =
            inspection.reports.iter().filter_map(|(_, report)| report.register.promised.as_ref());
        let authentic = promised.clone().filter(|it| roster.is_valid_manager_ballot(current, it));
        // A revoked manager's ballot no longer verifies, and must still be outbid.
        let counters = inspection.reports.iter().map(|(_, report)| {
            report.register.promised.as_ref().map_or(0, |promised| promised.ballot.counter)
        });
        let credible = select_credible(counters, current.encoding.tolerated_liars());
        let highest = authentic.map(|promised| promised.ballot.counter).fold(credible, u64::max);
        self.key.sign_record(ManagerBallot {
            file_id: current.file_id,
            epoch: current.epoch,
            ballot: Ballot {
                counter: highest.saturating_add(1),
                writer_id: self.entropy.generate_u128(),
            },
            manager: self.credential.clone(),
        })
    }
}

/// Sends `request` to the live members of `current`, and gives `machine` their votes until it has a quorum.
async fn collect_votes(
    remote: &RemoteFile,
    roster: &VerifiedRoster,
    current: &Placement,
    machine: &mut PlacementMachine,
    request: &FileRequest,
) -> Result<PlacementStep, MoveError> {
    let mut round = Round::new(remote, Lane::Interactive, Instant::now() + ROUND_TIMEOUT);
    if round.get_placement().epoch != current.epoch {
        return Err(MoveError::Preempted);
    }
    round.send_to_shares(machine.get_live_shares(), request);
    let (is_promise, mut is_preempted) =
        (matches!(request, FileRequest::PromisePlacement(_)), false);
    while machine.can_reach_quorum(round.get_outstanding_shares()) {
        match round.receive_event(None).await {
            Event::Reply(index, Reply::Register(mut register)) => {
                // A forged candidate is a liar's, which could as well report none. That of a revoked
                // manager can never be installed.
                register
                    .accepted
                    .take_if(|it| is_promise && !roster.is_valid_placement_proposal(current, it));
                if let Some(step) = machine.handle_vote(index, *register) {
                    return Ok(step);
                }
            }
            Event::Reply(index, _) => round.record_failure(index, Failure::InvalidReply),
            // It may be a lie, so it ends the round only if no quorum forms without it.
            Event::Failed(_, Failure::Refused(Refusal::RegisterPreempted(_))) => {
                is_preempted = true
            }
            Event::Failed(..) | Event::Timer => {}
            Event::Moved => return Err(MoveError::Preempted),
            Event::Ended => break,
        }
    }
    if is_preempted {
        return Err(MoveError::Preempted);
    }
    let needed_count = current.quorums.write.into();
    Err(round.build_error("deciding the placement", needed_count, machine.get_voters()).into())
}
