//! A lying coordinator of a recovery.
//!
//! It picks any proposal and ballot that its coalition has seen, and shows each step to different
//! members. Where it lacks votes, it continues with an invalid certificate.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use truckee_format::{FileId, ShareIndex, Signature, SignedRoot, Version, View, list_siblings};
use truckee_protocol::{
    FileRequest, RecoveryBallot, RecoveryRequest, RecoveryStep, Reply, Request, RootCertificate,
    SignedPlacement, TreeProof, VoteCertificate, get_root_version,
};
use truckee_transport::{Lane, Pool};

use super::Coalition;
use super::coalition::push_distinct;
use crate::Random;

const REPLY_TIMEOUT: Duration = Duration::from_millis(200);

pub(super) struct LyingCoordinator {
    pub(super) pool: Pool,
    pub(super) coalition: Coalition,
    pub(super) file_id: FileId,
    pub(super) random: Random,
}

impl LyingCoordinator {
    fn choose_request(&mut self) -> Option<(Arc<SignedPlacement>, RecoveryRequest)> {
        let memory = self.coalition.lock_memory();
        let records = memory.files.get(&self.file_id)?;
        let (placement, mut proposals) = (records.placement.clone()?, records.proposals.clone());
        let version = proposals.iter().map(|proposal| proposal.body.version).max()?;
        proposals.retain(|proposal| proposal.body.version == version);
        let origin = self.random.choose_item(&proposals);
        let mut ballots = records.ballots.clone();
        ballots.retain(|ballot| ballot.content >= origin.ballot.content);
        let promised = self.random.find_item(&ballots).unwrap_or(origin.ballot.clone());
        let parent = records.roots.iter().find(|root| root.compute_digest() == origin.body.parent);
        let request = RecoveryRequest {
            epoch: placement.epoch,
            parent: parent.filter(|_| version > Version(1)).cloned(),
            ballot: Arc::new(RecoveryBallot { promised, origin }),
            step: RecoveryStep::Promise,
        };
        Some((placement, request))
    }

    /// Sends `request` to `member_count` random members, and returns their timely replies.
    async fn ask_members(
        &mut self,
        placement: &SignedPlacement,
        member_count: usize,
        request: FileRequest,
    ) -> Vec<(ShareIndex, Reply)> {
        let indexes: Vec<_> = placement.get_all_shares().iter().collect();
        let mut indexes = self.random.choose_subset(&indexes, member_count);
        indexes.sort_unstable();
        let calls = indexes.into_iter().map(|index| {
            let request = Request::File(self.file_id, request.clone());
            let server = placement.get_member(index).server;
            let response = self.pool.send(server, Lane::Interactive, request, None);
            async move { Some((index, timeout(REPLY_TIMEOUT, response).await.ok()?.ok()?.ok()?)) }
        });
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// Runs one step. `signatures` keeps those of earlier steps for the members that do not vote.
    async fn collect_votes(
        &mut self,
        placement: &Arc<SignedPlacement>,
        request: &RecoveryRequest,
        signatures: &mut Vec<(ShareIndex, Signature)>,
    ) -> Arc<VoteCertificate> {
        let write_quorum = usize::from(placement.quorums.write);
        let member_count = self.random.choose_item(&[3, write_quorum, usize::MAX, usize::MAX]);
        let message = FileRequest::Recover(request.clone());
        let replies = self.ask_members(placement, member_count, message).await;
        let votes = replies.into_iter().filter_map(|(index, reply)| match reply {
            Reply::Vote(signature) => Some((index, signature)),
            _ => None,
        });
        let votes: Vec<_> = votes.collect();
        signatures.retain(|(index, _)| votes.iter().all(|(voter, _)| voter != index));
        signatures.splice(..0, votes);
        let mut signatures: Vec<_> =
            signatures.iter().copied().cycle().take(write_quorum).collect();
        signatures.sort_by_key(|(index, _)| *index);
        sleep(self.random.generate_delay(500)).await;
        let (subject, placement) = (request.build_vote().subject, placement.clone());
        Arc::new(VoteCertificate { subject, placement, signatures })
    }

    async fn build_root(
        &mut self,
        request: RecoveryRequest,
        confirmations: Arc<VoteCertificate>,
    ) -> Option<SignedRoot> {
        let (proposal, parent) = (&request.ballot.origin, &request.parent);
        let changed_nodes = proposal.body.changes.iter().map(|change| change.node);
        let message = FileRequest::GetNodes {
            view: View::Version(get_root_version(parent.as_ref())),
            root: None,
            nodes: changed_nodes.clone().chain(list_siblings(changed_nodes)).collect(),
        };
        let replies = self.ask_members(&confirmations.placement, 4, message).await;
        replies.into_iter().find_map(|(_, reply)| {
            let Reply::Nodes(hashes) = reply else { return None };
            let (replaced, siblings) = hashes.split_at_checked(proposal.body.changes.len())?;
            let certificate = RootCertificate {
                proposal: proposal.clone(),
                parent: parent.clone(),
                tree_proof: TreeProof { replaced: replaced.to_vec(), siblings: siblings.to_vec() },
                confirmations: confirmations.clone(),
            };
            certificate.build_root()
        })
    }

    /// Runs one attempt, around the time at which honest members would start theirs.
    pub(super) async fn run_attempt(mut self) -> Option<()> {
        sleep(Duration::from_millis(self.random.choose_item(&[0, 0, 550, 550, 1100]))).await;
        let (placement, mut request) = self.choose_request()?;
        self.coalition.count_lie();
        let mut signatures = Vec::new();
        for build_step in [RecoveryStep::Accept, RecoveryStep::Confirm] {
            request.step =
                build_step(self.collect_votes(&placement, &request, &mut signatures).await);
        }
        let confirmations = self.collect_votes(&placement, &request, &mut signatures).await;
        let root = Arc::new(self.build_root(request, confirmations).await?);
        let mut memory = self.coalition.lock_memory();
        push_distinct(&mut memory.files.get_mut(&self.file_id)?.certified_roots, &root);
        drop(memory);
        let member_count = self.random.choose_item(&[0, 1, 2]);
        for member in self.random.choose_subset(&placement.members, member_count) {
            let request = FileRequest::Commit { epoch: placement.epoch, root: root.clone() };
            let request = Request::File(self.file_id, request);
            drop(self.pool.send(member.server, Lane::Interactive, request, None));
        }
        Some(())
    }
}
