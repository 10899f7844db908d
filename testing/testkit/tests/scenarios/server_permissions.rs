//! What each role may send, and how much of a server one caller can hold.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::sleep;
use truckee_client::{Edit, File, LeaseMode, StreamPosition};
use truckee_format::{Hash, ShareIndex, SignedRoot, SigningKey, Version};
use truckee_protocol::{
    FileRequest, HeadRequest, LeaseRequest, Refusal, Reply, Request, Response, Role,
};
use truckee_testkit::{SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Lane, Pool};

use crate::support::{MIB, assert_contents, create_filled_file, reopen_file, start_grid};

/// The last request of each type that `server` receives from now on, by the name of that type.
type Recording = Arc<Mutex<BTreeMap<String, FileRequest>>>;

fn record_requests(grid: &SimulatedGrid, server: usize) -> Recording {
    let recording = Recording::default();
    let requests = recording.clone();
    let intercept = move |handler: &dyn Handler, caller: &Caller, request: Request| {
        if let Request::File(_, request) = &request {
            let name =
                format!("{request:?}").chars().take_while(char::is_ascii_alphabetic).collect();
            requests.lock().insert(name, request.clone());
        }
        handler.handle_request(caller, request)
    };
    grid.set_interceptor(server, Some(Arc::new(intercept)));
    recording
}

async fn send_request(
    (grid, pool): (&SimulatedGrid, &Pool),
    server: usize,
    request: Request,
    key: Option<&Arc<SigningKey>>,
) -> Response {
    pool.send(grid.get_server_id(server), Lane::Interactive, request, key).await.unwrap()
}

/// Sends `request` for `file` to the servers 1 to 9, without the file's key.
async fn send_to_peers(
    sender: (&SimulatedGrid, &Pool),
    file: &File,
    request: FileRequest,
) -> Vec<Response> {
    let request = Request::File(file.get_capability().get_file_id(), request);
    join_all((1..10).map(|server| send_request(sender, server, request.clone(), None))).await
}

async fn fetch_root(grid: &SimulatedGrid, file: &File) -> Arc<SignedRoot> {
    sleep(Duration::from_secs(1)).await;
    let client = grid.create_client();
    match send_to_peers((grid, client.get_pool()), file, FileRequest::Inspect).await.remove(0) {
        Ok(Reply::Share(report)) => report.acceptor.latest_root.unwrap(),
        response => panic!("expected a report, got {response:?}"),
    }
}

/// Makes any lease claim in `request` one of the credential of `pool`.
fn assign_claim(mut request: Request, pool: &Pool) -> Request {
    if let Request::File(
        _,
        FileRequest::PromiseWithLease { claim, .. }
        | FileRequest::Lease { request: LeaseRequest::Break(claim), .. },
    ) = &mut request
        && let Some(credential) = pool.get_credential()
    {
        Arc::make_mut(claim).credential = credential.clone();
    }
    request
}

#[test]
fn each_request_needs_its_role_and_key() {
    const ANYONE: &str = "cCmMsS";
    const WRITERS: &str = "CM";
    const MANAGERS: &str = "mM";
    run_simulation(async {
        let grid = start_grid(10, 1);
        let recording = record_requests(&grid, 1);
        let (file, _) = create_filled_file(&grid, 100).await;
        let writer = reopen_file(&grid, &file).await;
        let data = vec![1; 5 << 20];
        writer.write_stream(StreamPosition::Replace, &data[..], Edit::new()).await.unwrap();
        drop(file.acquire_lease(LeaseMode::Exclusive).await.unwrap());
        assert_contents(&reopen_file(&grid, &file).await, &data).await;
        let root = fetch_root(&grid, &file).await;
        let recorded = recording.lock().clone();
        let get_recorded = |name: &str| recorded.get(name).expect(name).clone();
        let FileRequest::Propose { epoch, proposal, .. } = get_recorded("Propose") else {
            panic!()
        };
        let FileRequest::Create { placement, .. } = get_recorded("Create") else { panic!() };
        let build_creation = |uses_reserve, needs_sync| FileRequest::Create {
            placement: placement.clone(),
            uses_reserve,
            needs_sync,
        };
        let lease = |request| FileRequest::Lease { epoch, request };
        let FileRequest::PromiseWithLease { claim, .. } = get_recorded("PromiseWithLease") else {
            panic!()
        };
        // A letter is a role that may send the request, in upper case with the file's key.
        let vote = truckee_protocol::FenceVote {
            file_id: root.file_id,
            epoch,
            version: root.version,
            serial: root.stamp,
        };
        let fence_certificate =
            Arc::new(truckee_protocol::FenceCertificate { vote, signatures: Default::default() });
        let file_requests = [
            (build_creation(false, false), WRITERS),
            (build_creation(true, false), WRITERS),
            (build_creation(false, true), WRITERS),
            (get_recorded("Promise"), WRITERS),
            (get_recorded("PromiseWithLease"), WRITERS),
            (get_recorded("Propose"), WRITERS),
            (FileRequest::ProposeHashes { epoch, proposal }, WRITERS),
            (FileRequest::CatchUpInReserve, WRITERS),
            (FileRequest::ReportMissingShares, WRITERS),
            (FileRequest::ForwardRoot(vec![ShareIndex(1), ShareIndex(255)]), WRITERS),
            (FileRequest::ReleaseAllocation, WRITERS),
            (FileRequest::CheckMembers(vec![ShareIndex(1), ShareIndex(255)]), "CMsS"),
            (get_recorded("Stage"), WRITERS),
            (lease(LeaseRequest::Break(claim)), WRITERS),
            (lease(LeaseRequest::List), "cCmM"),
            (
                FileRequest::PrepareTarget {
                    placement: placement.clone(),
                    share_index: ShareIndex(0),
                },
                MANAGERS,
            ),
            (FileRequest::ListUploads, MANAGERS),
            (FileRequest::Locate, ANYONE),
            (FileRequest::Inspect, ANYONE),
            (FileRequest::GetTime, ANYONE),
            (FileRequest::GetVotes(Version(1)), ANYONE),
            (FileRequest::GetRoots { newest: Version(1), count: 1 }, ANYONE),
            (FileRequest::Commit { epoch, root: root.clone() }, ANYONE),
            (FileRequest::ReportFork([root.clone(), root]), ANYONE),
            (FileRequest::InstallPlacement { placement, previous: None }, ANYONE),
            (get_recorded("ReadHead"), ANYONE),
            (FileRequest::StoreFenceCertificate(fence_certificate), ANYONE),
            (get_recorded("Pin"), ANYONE),
            (FileRequest::Unpin { pin_id: 1 }, ANYONE),
        ];
        let file_id = file.get_capability().get_file_id();
        let file_requests =
            file_requests.map(|(request, roles)| (Request::File(file_id, request), roles));
        let server_requests = [
            (Request::GetStatus, ANYONE),
            (Request::GetPaddedStatus(truckee_protocol::ProbePadding), ANYONE),
            (Request::GetQuarantines, ANYONE),
            (Request::GetRebuiltBytes, ANYONE),
            (Request::ListShares { after: None }, MANAGERS),
            (Request::GetHealth, MANAGERS),
            (Request::ListFilteredShares { after: None, filter: Box::default() }, MANAGERS),
            (Request::DescribeShares(vec![file_id]), MANAGERS),
            (Request::GetPublishedStatus, MANAGERS),
            (Request::CompareShares(Vec::new()), "sS"),
            (Request::GetSyncStatus(None), MANAGERS),
            (Request::TrustDisk, MANAGERS),
            (Request::MarkEmptyServers(Vec::new()), MANAGERS),
            (Request::GetReadQuorums(Vec::new()), MANAGERS),
            (Request::FindReadQuorum(Default::default()), MANAGERS),
            (Request::KeepReadQuorum(u8::MAX), "sS"),
            (Request::ExchangeAnnouncements(None), MANAGERS),
            (Request::KeepPosition { position: None, checked: None }, "sS"),
        ];
        let clients = [Role::Client, Role::Manager].map(|role| grid.create_client_with_role(role));
        let pools =
            [clients[0].get_pool(), clients[1].get_pool(), &grid.get_server_pool(0).unwrap()];
        let key = file.get_capability().get_write_key().unwrap().get_signing_key();
        for (request, expected) in file_requests.into_iter().chain(server_requests) {
            let mut permitted = String::new();
            for (index, letter) in ANYONE.char_indices() {
                let key = letter.is_uppercase().then_some(key);
                let request = assign_claim(request.clone(), pools[index / 2]);
                let response = send_request((&grid, pools[index / 2]), 1, request, key).await;
                permitted.extend((response != Err(Refusal::Forbidden)).then_some(letter));
            }
            assert_eq!(permitted, expected, "{:.60}", format!("{request:?}"));
        }
    });
}

#[test]
fn server_cannot_end_a_readers_pin() {
    run_simulation(async {
        let grid = start_grid(10, 2);
        let (file, data) = create_filled_file(&grid, MIB).await;
        let recording = record_requests(&grid, 0);
        let reader = reopen_file(&grid, &file).await.pin_latest().await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let FileRequest::Pin { pin_id, .. } = recording.lock()["Pin"] else { panic!() };
        let liar = (&grid, &grid.get_server_pool(0).unwrap());
        file.write(0, vec![0; MIB as usize]).await.unwrap();
        let root = fetch_root(&grid, &file).await;
        send_to_peers(liar, &file, FileRequest::Pin { pin_id, root }).await;
        send_to_peers(liar, &file, FileRequest::Unpin { pin_id }).await;
        sleep(Duration::from_secs(6)).await;
        assert!(reader.read(0, MIB).await.unwrap() == data);
    });
}

#[test]
fn servers_and_one_credential_leave_pins_for_other_readers() {
    run_simulation(async {
        let grid = start_grid(10, 3);
        let (file, _) = create_filled_file(&grid, MIB).await;
        let (root, client) = (fetch_root(&grid, &file).await, grid.create_client());
        for pool in [&grid.get_server_pool(0).unwrap(), client.get_pool()] {
            let build_request = |pin_id| FileRequest::Pin { pin_id, root: root.clone() };
            join_all((0..1024).map(|id| send_to_peers((&grid, pool), &file, build_request(id))))
                .await;
            reopen_file(&grid, &file).await.pin_latest().await.unwrap();
        }
    });
}

#[test]
fn delayed_requests_of_one_server_are_bounded() {
    run_simulation(async {
        let grid = start_grid(10, 4);
        let (file, _) = create_filled_file(&grid, 100).await;
        let root = fetch_root(&grid, &file).await;
        let build_request = |sibling_count| {
            let carried_root = Some((root.clone(), vec![Hash([1; 32]); sibling_count].into()));
            let awaited_version = Some(Version(1 << 40));
            let request = HeadRequest { awaited_version, carried_root, ..Default::default() };
            Request::File(root.file_id, FileRequest::ReadHead(request))
        };
        let (liar, client) = (grid.get_server_pool(0).unwrap(), grid.create_client());
        let send_requests =
            (0..8).map(|_| send_request((&grid, &liar), 1, build_request(32_000), None));
        let send_honestly = async {
            sleep(Duration::from_millis(200)).await;
            send_request((&grid, client.get_pool()), 1, build_request(0), None).await
        };
        let (responses, honest_response) = tokio::join!(join_all(send_requests), send_honestly);
        let delayed_count = responses.iter().filter(|response| response.is_ok()).count();
        assert!((1..=4).contains(&delayed_count), "{delayed_count} MiB were held");
        assert!(matches!(honest_response, Ok(Reply::Head(_))), "{honest_response:?}");
    });
}
