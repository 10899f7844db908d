//! Lying servers. They keep no state, grant every vote, and report any signed records.

use std::sync::Arc;

use truckee_format::{ShareIndex, SignedProposal, Version};
use truckee_protocol::{
    AcceptorReport, Confirmation, FenceReport, FenceVote, FileRequest, Finality, HeadReply,
    MembershipState, PlacementRegister, Rank, RecoveryStep, Refusal, Reply, Response, ShareReport,
    SignedPlacement, SnapshotAccess, SyncState, VoteSubject, get_root_version,
};

use crate::records::{SIGNATURE, sign_record};
use crate::state::History;

/// The positions in the history of the requests whose records a liar claims to hold.
pub(crate) type Lie = [Option<usize>; 3];

/// The report of a share that has received nothing.
pub(crate) const EMPTY_LIE: Lie = [None; 3];

/// Votes on another body would fail the receiver's authentication.
fn claim_proposal(report: &mut AcceptorReport, proposal: &Arc<SignedProposal>) {
    if !report.holds_body(&proposal.body) {
        (report.fast_votes.confirmation, report.fast_votes.recovery_proposal) = (None, None);
    }
    report.accepted = Some(proposal.clone());
}

impl History {
    /// Returns the votes that `lie` claims. A liar's data is always up to date.
    pub(crate) fn forge_votes(&self, lie: Lie) -> (AcceptorReport, PlacementRegister) {
        let mut report =
            AcceptorReport { applied_version: Version(u64::MAX), ..Default::default() };
        let mut register = PlacementRegister::default();
        for position in lie.into_iter().flatten() {
            match self.requests[position].get_content() {
                FileRequest::Promise { ballot, .. } => report.promised = Some(ballot.clone()),
                FileRequest::Propose { proposal, .. } => claim_proposal(&mut report, proposal),
                FileRequest::Confirm(subject) => {
                    let confirmed = self.list_proposals().find(|(_, proposal)| {
                        let rank = Rank::from(&proposal.ballot);
                        rank == subject.rank
                            && VoteSubject::new(subject.epoch, rank, &proposal.body)
                                == subject.content
                    });
                    claim_proposal(&mut report, confirmed.expect("the proposal was sent first").1);
                    report.fast_votes.confirmation = Some(Confirmation::Writer(subject.clone()));
                }
                FileRequest::Recover(request) => {
                    if request.step != RecoveryStep::Promise {
                        claim_proposal(&mut report, &request.ballot.origin);
                    }
                    let votes = &mut report.fast_votes;
                    votes.recovery_proposal = None;
                    votes.recovery_promise = Some(request.ballot.clone());
                    match request.step.clone() {
                        RecoveryStep::Promise => {}
                        RecoveryStep::Accept(promises)
                        | RecoveryStep::AcceptHashes { promises, .. } => {
                            votes.recovery_proposal = Some(promises)
                        }
                        RecoveryStep::Confirm(acceptances) => {
                            votes.confirmation = Some(Confirmation::Servers(acceptances))
                        }
                    }
                }
                FileRequest::PublishRoot { root, .. } => report.latest_root = Some(root.clone()),
                FileRequest::StoreFenceCertificate(certificate) => {
                    report.snapshot_fence =
                        Some(Box::new(FenceReport::Certificate(certificate.clone())))
                }
                FileRequest::ProposePlacement(proposal) => {
                    register.accepted = Some(*proposal.clone())
                }
                _ => {}
            }
        }
        (report, register)
    }

    /// Returns the statement that `lie` quotes, or else claims that every version is final.
    fn forge_finality(&self, lie: Lie) -> Finality {
        let get_statement = |position: usize| match self.requests[position].get_content() {
            FileRequest::PublishFinality(statement) => Some(Finality::Signed(statement.clone())),
            _ => None,
        };
        let statement = lie.into_iter().flatten().find_map(get_statement);
        statement.unwrap_or(Finality::Observed(Version(u64::MAX)))
    }

    /// Returns the response to `request` of the lying member `index` of `placement`.
    pub(crate) fn forge_response(
        &self,
        request: &FileRequest,
        placement: &Arc<SignedPlacement>,
        index: ShareIndex,
        lie: Lie,
    ) -> Response {
        let (mut report, mut register) = self.forge_votes(lie);
        // A candidate of another epoch would fail the receiver's authentication.
        register.accepted.take_if(|proposal| proposal.ballot.epoch != placement.epoch);
        let installed = match request {
            FileRequest::InstallPlacement { placement, .. } => placement,
            _ => placement,
        };
        let finality = placement.can_two_racks_block_writes().then(|| self.forge_finality(lie));
        Ok(match request {
            FileRequest::Commit { .. } => finality.map_or(Reply::Done, Reply::Final),
            FileRequest::Promise { ballot, .. } => {
                report.promised = Some(ballot.clone());
                Reply::Promised {
                    report,
                    has_space: true,
                    is_nearly_full: false,
                    retained_list: None,
                    unix_ms: 0,
                }
            }
            FileRequest::Propose { .. } | FileRequest::ProposeHashes { .. } => {
                match (report.latest_root, report.promised) {
                    (Some(root), _) => return Err(Refusal::Superseded(root)),
                    (_, Some(ballot)) => return Err(Refusal::Preempted(ballot)),
                    _ => Reply::Accepted { proof: None, has_space: true },
                }
            }
            FileRequest::ReadHead(request) => {
                report.promised = None;
                if let SnapshotAccess::Fence(serial) = request.snapshot_access {
                    let carried_root = request.carried_root.as_ref().map(|(root, _)| root);
                    let version = get_root_version(carried_root).get_next();
                    let vote = FenceVote {
                        file_id: placement.file_id,
                        epoch: placement.epoch,
                        version,
                        serial,
                    };
                    report.snapshot_fence = Some(Box::new(FenceReport::Vote(sign_record(vote))));
                }
                let version = get_root_version(report.latest_root.as_ref());
                Reply::Head(Box::new(HeadReply {
                    ballot_counter: None,
                    grants_cache_lease: false,
                    boot_time_ms: 0,
                    segment_count: None,
                    version,
                    is_root_durable: true,
                    report,
                    data: None,
                }))
            }
            FileRequest::Inspect | FileRequest::InstallPlacement { .. } => {
                let report = Box::new(ShareReport {
                    placement: installed.clone(),
                    previous_placement: None,
                    share_index: ShareIndex(0),
                    incarnation: placement.get_member(index).incarnation,
                    membership_state: MembershipState::Voting,
                    voted_epoch: Some(installed.epoch),
                    acceptor: report,
                    register,
                    displaced_ballots: Default::default(),
                    shared_ballot: None,
                    leases: Default::default(),
                    finality,
                    retention: self.forge_retention_report(),
                });
                Reply::PeerShare { report, sync_state: SyncState::Synced, caller_position: None }
            }
            FileRequest::Recover(_) => Reply::Vote(SIGNATURE),
            FileRequest::PromisePlacement(_) => Reply::Register(Box::new(register)),
            FileRequest::ProposePlacement(_) => Reply::Register(Box::default()),
            _ => Reply::Done,
        })
    }
}
