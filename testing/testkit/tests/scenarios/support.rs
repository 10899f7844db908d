//! Helpers that several scenarios share.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep};
use truckee_client::{Encoding, File};
use truckee_format::{FileId, ShareIndex};
use truckee_protocol::machine::Timer;
use truckee_protocol::{FileRequest, Reply, Request, Response, Role, ShareReport, SignedPlacement};
use truckee_testkit::{GridOptions, SimulatedClient, SimulatedGrid};
use truckee_transport::{Caller, Handler, Lane, Outcome};

pub const KIB: u64 = 1 << 10;
pub const MIB: u64 = 1 << 20;
pub const RACK_COUNTS: [usize; 4] = [4, 5, 10, 40];

pub fn start_grid(rack_count: usize, seed: u64) -> SimulatedGrid {
    SimulatedGrid::start(GridOptions { seed, ..GridOptions::from_rack_count(rack_count) })
}

/// Creates a file of `size` random bytes through a new client, and returns it with its contents.
pub async fn create_filled_file(grid: &SimulatedGrid, size: u64) -> (File, Vec<u8>) {
    let contents = grid.fork_generator().generate_bytes(size as usize);
    let file = grid.create_client().allocate_file(Encoding::THREE_OF_TEN).await.unwrap();
    file.write(0, contents.clone()).await.unwrap();
    (file, contents)
}

/// Opens `file` through a new client, which knows nothing of it.
pub async fn reopen_file(grid: &SimulatedGrid, file: &File) -> File {
    grid.create_client().open_file(file.get_capability()).await.unwrap()
}

/// Waits until the root of a write that was just acknowledged has left for the servers.
pub async fn wait_for_publication() {
    sleep(2 * Timer::PublishRoot.get_duration(Duration::ZERO, 0)).await;
}

/// Writes `length` random bytes at `offset` to both `file` and `model`.
pub async fn write_random_bytes(
    grid: &SimulatedGrid,
    file: &File,
    model: &mut [u8],
    offset: u64,
    length: u64,
) {
    let data = grid.fork_generator().generate_bytes(length as usize);
    model[offset as usize..][..data.len()].copy_from_slice(&data);
    file.write(offset, data).await.unwrap();
}

/// Asserts that the latest version equals `expected`, without printing megabytes if it does not.
pub async fn assert_contents(file: &File, expected: &[u8]) {
    // A read of this length bypasses the client's cache, so the servers must supply every block.
    let actual = file.read(0, (expected.len() as u64 + 1).max(512 * KIB)).await.unwrap().data;
    assert_eq!(actual.len(), expected.len(), "file size");
    let difference = || actual.iter().zip(expected).position(|(first, second)| first != second);
    assert!(actual == expected, "first differing offset: {:?}", difference());
}

/// Waits until every share has the latest version.
pub async fn wait_until_current(file: &File) {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        let report = file.check().await;
        if report.as_ref().is_ok_and(|report| report.is_healthy()) {
            return;
        }
        assert!(Instant::now() < deadline, "shares are not current after 60 s: {report:?}");
        sleep(Duration::from_millis(100)).await;
    }
}

/// Asserts that every block of every share verifies, once all are current.
pub async fn assert_shares_sound(file: &File) {
    wait_until_current(file).await;
    let report = file.verify(|_, _| {}).await.unwrap();
    assert!(report.is_healthy(), "{report:?}");
}

/// Returns the outcome of a request that never arrived.
pub fn drop_request() -> Outcome {
    Outcome::Pending(std::future::pending().boxed())
}

/// Makes `servers` drop the requests that `predicate` selects, in place of any other interceptor.
pub fn drop_requests(grid: &SimulatedGrid, servers: &[usize], predicate: fn(&FileRequest) -> bool) {
    let filter = move |handler: &dyn Handler, caller: &Caller, request: Request| match &request {
        Request::File(_, request) if predicate(request) => drop_request(),
        _ => handler.handle_request(caller, request),
    };
    servers.iter().for_each(|server| grid.set_interceptor(*server, Some(Arc::new(filter))));
}

/// Sends single requests about one file with a manager's credential.
pub struct RawManager {
    pub client: SimulatedClient,
    file_id: FileId,
}

impl RawManager {
    pub fn create(grid: &SimulatedGrid, file: &File) -> Self {
        let client = grid.create_client_with_role(Role::Manager);
        Self { client, file_id: file.get_capability().get_file_id() }
    }

    /// Sends `request`, which `server` must answer with a report.
    pub async fn request_report(
        &self,
        grid: &SimulatedGrid,
        server: usize,
        request: FileRequest,
    ) -> ShareReport {
        let (server_id, request) =
            (grid.get_server_id(server), Request::File(self.file_id, request));
        match self.client.get_pool().send(server_id, Lane::Interactive, request, None).await {
            Ok(Ok(Reply::Share(report))) => *report,
            other => panic!("expected a report from server {server}, got {other:?}"),
        }
    }

    pub async fn inspect_share(&self, grid: &SimulatedGrid, server: usize) -> ShareReport {
        self.request_report(grid, server, FileRequest::Inspect).await
    }

    pub async fn prepare_target(
        &self,
        grid: &SimulatedGrid,
        server: usize,
        placement: &Arc<SignedPlacement>,
        share_index: ShareIndex,
    ) -> ShareReport {
        let request = FileRequest::PrepareTarget { placement: placement.clone(), share_index };
        self.request_report(grid, server, request).await
    }
}

/// Applies `convert` to the response of `outcome`, whenever that is ready.
pub fn map_response(
    outcome: Outcome,
    convert: impl FnOnce(Response) -> Response + Send + 'static,
) -> Outcome {
    match outcome {
        Outcome::Ready(response) => Outcome::Ready(convert(response)),
        Outcome::Pending(response) => Outcome::Pending(Box::pin(async { convert(response.await) })),
    }
}

/// Like [`start_grid`], with only the sync rule: servers act as if their `member_wait_timeout` had passed.
pub fn start_grid_without_member_wait(rack_count: usize, seed: u64) -> SimulatedGrid {
    let mut options = GridOptions { seed, ..GridOptions::from_rack_count(rack_count) };
    options.server.member_wait_timeout = Duration::ZERO;
    SimulatedGrid::start(options)
}
