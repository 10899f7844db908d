//! The voting rules of one production server, exercised with raw requests.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::File;
use truckee_format::{Ballot, Hash, Payload, Proposal, ProposalBody, SignedBallot, SigningKey};
use truckee_protocol::{FileRequest, Refusal, Reply, Request, ShareReport};
use truckee_testkit::{SimulatedClient, SimulatedGrid, run_simulation};
use truckee_transport::Lane;

use crate::support::{KIB, create_filled_file, start_grid, wait_until_current};

/// A writer that sends requests to the first of `holders`.
struct Fixture {
    grid: SimulatedGrid,
    client: SimulatedClient,
    file: File,
    holders: Vec<usize>,
}

impl Fixture {
    async fn start() -> Self {
        let grid = start_grid(10, 0);
        let (file, _) = create_filled_file(&grid, KIB).await;
        wait_until_current(&file).await;
        Self { client: grid.create_client(), holders: grid.list_holders(&file), file, grid }
    }

    fn get_signing_key(&self) -> &Arc<SigningKey> {
        self.file.get_capability().get_write_key().unwrap().get_signing_key()
    }

    fn sign_ballot(&self, counter: u64) -> SignedBallot {
        self.get_signing_key().sign_record(Ballot { counter, writer_id: 1 }).into()
    }

    async fn send_request(&self, request: FileRequest) -> Result<Reply, Refusal> {
        let request = Request::File(self.file.get_capability().get_file_id(), request);
        let (server, key) = (self.grid.get_server_id(self.holders[0]), self.get_signing_key());
        self.client.get_pool().send(server, Lane::Interactive, request, Some(key)).await.unwrap()
    }

    async fn inspect_share(&self) -> Box<ShareReport> {
        match self.send_request(FileRequest::Inspect).await {
            Ok(Reply::Share(report)) => report,
            other => panic!("expected a report, got {other:?}"),
        }
    }

    /// Proposes the next version. `parent` replaces the digest of the applied root.
    async fn build_proposal(&self, counter: u64, parent: Option<Hash>) -> FileRequest {
        let report = self.inspect_share().await;
        let root = report.acceptor.latest_root.as_ref().unwrap();
        let body = ProposalBody {
            parent: parent.unwrap_or(root.compute_digest()),
            ..ProposalBody::from_parent(root.file_id, Some(root), root.write_id, root.kind)
        };
        let proposal = Proposal { ballot: self.sign_ballot(counter), body, is_repeated: false };
        FileRequest::Propose {
            cache_lease: None,
            parent_siblings: Arc::default(),
            epoch: report.placement.epoch,
            parent: None,
            proposal: Arc::new(self.get_signing_key().sign_record(proposal)),
            payload: Payload::default(),
            proof_subtrees: Vec::new(),
            expiry_unix_ms: None,
            uses_reserve: false,
        }
    }
}

#[test]
fn accepting_a_higher_ballot_raises_promised() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let result = fixture.send_request(fixture.build_proposal(1000, None).await).await;
        assert!(matches!(result, Ok(Reply::Accepted { .. })), "{result:?}");
        let result = fixture.send_request(fixture.build_proposal(999, None).await).await;
        assert_eq!(result, Err(Refusal::Preempted(fixture.sign_ballot(1000))));
    });
}

#[test]
fn proposal_with_another_parent_is_refused() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let before = fixture.inspect_share().await;
        let other_parent = before.acceptor.latest_root.as_ref().unwrap().tree_root;
        let request = fixture.build_proposal(1000, Some(other_parent)).await;
        let result = fixture.send_request(request).await;
        assert!(matches!(result, Err(Refusal::Invalid(_))), "{result:?}");
        assert_eq!(fixture.inspect_share().await.acceptor, before.acceptor);
        let result = fixture.send_request(fixture.build_proposal(1000, None).await).await;
        assert!(matches!(result, Ok(Reply::Accepted { .. })), "{result:?}");
    });
}

#[test]
fn restarted_server_votes_only_after_syncing_with_enough_peers() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (grid, holders) = (&fixture.grid, &fixture.holders);
        let placement = fixture.inspect_share().await.placement;
        let votes = [
            FileRequest::Promise { epoch: placement.epoch, ballot: fixture.sign_ballot(1000) },
            fixture.build_proposal(1000, None).await,
        ];
        // R - 2 peers keep running.
        let stopped_peers = &holders[usize::from(placement.quorums.read) - 1..];
        stopped_peers.iter().for_each(|server| grid.kill_server(*server));
        grid.kill_server(holders[0]);
        grid.start_server(holders[0]);
        // Restarted peers count only once W members answer.
        for peer in &stopped_peers[..2] {
            sleep(Duration::from_secs(15)).await;
            for vote in &votes {
                assert_eq!(fixture.send_request(vote.clone()).await, Err(Refusal::Syncing));
            }
            grid.start_server(*peer);
        }
        for _ in 0..60 {
            if fixture.send_request(votes[0].clone()).await.is_ok() {
                break;
            }
            sleep(Duration::from_secs(1)).await;
        }
        let result = fixture.send_request(votes[1].clone()).await;
        assert!(matches!(result, Ok(Reply::Accepted { .. })), "{result:?}");
    });
}

#[test]
fn restarted_server_votes_after_r_synced_peers() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (grid, holders) = (&fixture.grid, &fixture.holders);
        let placement = fixture.inspect_share().await.placement;
        holders[usize::from(placement.quorums.read) + 1..]
            .iter()
            .for_each(|it| grid.kill_server(*it));
        grid.start_server(holders[0]);
        sleep(Duration::from_secs(15)).await;
        let vote =
            FileRequest::Promise { epoch: placement.epoch, ballot: fixture.sign_ballot(1000) };
        let result = fixture.send_request(vote).await;
        assert!(matches!(result, Ok(Reply::Promised { .. })), "{result:?}");
    });
}
