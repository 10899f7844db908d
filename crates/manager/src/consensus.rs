//! The second and third steps of a move: single-value Paxos on the placement register, and the
//! installation of its decision.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{Ballot, Encoding, ShareIndex};
use truckee_protocol::{
    FileRequest, ManagerBallot, Placement, PlacementCertificate, PlacementProposal,
    PlacementRegister, Quorums, Refusal, Reply, ShareSet, SignedManagerBallot, VerifiedRoster,
};
use truckee_quorum::{Event, Failure, RemoteFile, Round};
use truckee_transport::Lane;

use crate::inspect::Inspection;
use crate::inventory::select_credible;
use crate::{Manager, MoveError};

const ROUND_TIMEOUT: Duration = Duration::from_secs(5);

/// Which members may decide a placement.
pub(crate) struct QuorumRule {
    encoding: Encoding,
    quorums: Quorums,
    live: ShareSet,
    is_recovery: bool,
}

impl QuorumRule {
    pub(crate) fn new(placement: &Placement, roster: &VerifiedRoster, is_recovery: bool) -> Self {
        Self {
            encoding: placement.encoding,
            quorums: placement.quorums,
            live: placement.get_live_shares(roster),
            is_recovery,
        }
    }

    pub(crate) fn is_quorum(&self, voters: ShareSet) -> bool {
        let voters = voters.intersection(self.live);
        match self.is_recovery {
            true => self.quorums.is_recovery_quorum(&self.encoding, voters, self.live),
            false => self.quorums.is_write_quorum(voters),
        }
    }
}

impl Manager {
    /// Decides and installs the successor of the inspected placement, and returns it.
    ///
    /// It is `candidate`, unless an earlier attempt may already have decided another.
    pub(crate) async fn decide_placement(
        &self,
        remote: &RemoteFile,
        inspection: &Inspection,
        rule: &QuorumRule,
        candidate: Option<&Placement>,
    ) -> Result<Option<Placement>, MoveError> {
        let (roster, current) = (self.pool.get_roster(), &inspection.placement);
        let ballot = self.create_ballot(&roster, inspection);
        let request = FileRequest::PromisePlacement(Box::new(ballot.clone()));
        let mut registers = self.collect_votes(remote, current, rule, &request).await?;
        // A forged candidate is a liar's, which could as well report none. That of a revoked
        // manager can never be installed.
        for register in &mut registers {
            register
                .accepted
                .take_if(|proposal| !roster.is_valid_placement_proposal(current, proposal));
        }
        let required = PlacementRegister::find_required_placement(&registers);
        let Some(placement) = required.or(candidate).cloned() else { return Ok(None) };
        let proposal =
            self.key.sign_record(PlacementProposal { ballot, placement: placement.clone() });
        let request = FileRequest::ProposePlacement(Box::new(proposal));
        self.collect_votes(remote, current, rule, &request).await?;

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
        remote.notify_shares(current, rule.live.iter().filter(has_left).collect(), &request);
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

    /// Sends `request` to the members of `current`, and returns the registers of a quorum.
    async fn collect_votes(
        &self,
        remote: &RemoteFile,
        current: &Placement,
        rule: &QuorumRule,
        request: &FileRequest,
    ) -> Result<Vec<PlacementRegister>, MoveError> {
        let mut round = Round::new(remote, Lane::Interactive, Instant::now() + ROUND_TIMEOUT);
        if round.get_placement().epoch != current.epoch {
            return Err(MoveError::Preempted);
        }
        round.send_to_shares(rule.live, request);
        let (mut voters, mut registers, mut is_preempted) =
            (ShareSet::default(), Vec::new(), false);
        while !rule.is_quorum(voters)
            && rule.is_quorum(voters.union(round.get_outstanding_shares()))
        {
            match round.receive_event(None).await {
                Event::Reply(index, Reply::Register(register)) => {
                    voters.insert(index);
                    registers.push(*register);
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
        match rule.is_quorum(voters) {
            true => Ok(registers),
            false if is_preempted => Err(MoveError::Preempted),
            false => {
                let needed_count = rule.quorums.write.into();
                Err(round.build_error("deciding the placement", needed_count, voters).into())
            }
        }
    }
}
