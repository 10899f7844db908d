//! Disk images and recorded messages of a small grid. Each process builds them once.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use truckee_client::{Capability, Encoding, File};
use truckee_directory::{
    Attributes, Directories, DirectoryOptions, FileKind, NewEntry, Precondition,
};
use truckee_format::encode_to_vec;
use truckee_protocol::{Request, Response};
use truckee_testkit::{DiskSnapshot, GridOptions, Interceptor, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Outcome};

use crate::choices::Choices;
use crate::history::HISTORY;
use crate::sender::Sender;

/// One server more than a file has shares, so that a share can move.
pub(crate) const SERVER_COUNT: usize = 7;
/// The bytes at the start of each fixture file. No workload changes them.
pub(crate) const CONTENTS: &[u8] = &[0x5a; 20_000];
/// Longer than the checkpoint interval and the retention of old versions.
pub(crate) const CHECKPOINT_DELAY: Duration = Duration::from_secs(8);
/// In simulated time. It is many times the timeout of an operation.
const INPUT_TIMEOUT: Duration = Duration::from_secs(900);
const MAX_RECORDED_BYTES: usize = 8 << 10;

pub(crate) static FILES: LazyLock<FileFixture> = LazyLock::new(|| run_simulation(build_files()));
pub(crate) static TREE: LazyLock<TreeFixture> = LazyLock::new(|| run_simulation(build_tree()));

/// Builds the fixtures, which is impossible inside another simulation.
pub(crate) fn build_fixtures() {
    LazyLock::force(&FILES);
    LazyLock::force(&TREE);
    LazyLock::force(&HISTORY);
}

/// Runs `future` in a simulation. The timeout turns an operation that never ends into a failure.
pub(crate) fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    run_simulation(async { timeout(INPUT_TIMEOUT, future).await.expect("an operation never ends") })
}

/// Returns 2-of-6 with one liar, the smallest encoding that has both parity and a liar.
pub(crate) fn get_encoding() -> Encoding {
    Encoding::new(2, 6, 1, 4096).expect("the parameters are valid")
}

pub(crate) fn build_grid_options() -> GridOptions {
    let mut options =
        GridOptions { server_count: SERVER_COUNT, ..GridOptions::from_rack_count(SERVER_COUNT) };
    options.server.store.log_bytes = 512 << 10;
    options.server.scrub_interval = Duration::from_secs(5);
    options
}

pub(crate) fn open_directories(grid: &SimulatedGrid) -> Directories {
    let options = DirectoryOptions { encoding: get_encoding(), ..Default::default() };
    // Stored times are part of the corpus, so a fixed clock makes each seed replay.
    Directories::with_clock(
        (*grid.create_client()).clone(),
        options,
        Arc::new(|| std::time::UNIX_EPOCH),
    )
}

/// The disks of all servers.
pub(crate) struct Image(Vec<DiskSnapshot>);

impl Image {
    pub(crate) fn from_grid(grid: &SimulatedGrid) -> Self {
        Self((0..SERVER_COUNT).map(|server| grid.get_disk(server).take_snapshot()).collect())
    }

    pub(crate) fn get_snapshot(&self, server: usize) -> &DiskSnapshot {
        &self.0[server]
    }

    /// Returns a grid with these disks, whose servers are stopped.
    pub(crate) fn restore_grid(&self) -> SimulatedGrid {
        let grid = SimulatedGrid::start(build_grid_options());
        for (server, snapshot) in self.0.iter().enumerate() {
            grid.kill_server(server);
            grid.get_disk(server).restore_snapshot(snapshot);
        }
        grid
    }

    pub(crate) fn start_grid(&self) -> SimulatedGrid {
        let grid = self.restore_grid();
        grid.start_stopped_servers();
        grid
    }
}

/// Returns an interceptor that passes each response through `transform`.
pub(crate) fn intercept_responses(
    transform: impl Fn(&Request, Response) -> Response + Clone + Send + Sync + 'static,
) -> Arc<dyn Interceptor> {
    Arc::new(move |handler: &dyn Handler, caller: &Caller, request: Request| {
        let transform = transform.clone();
        match handler.handle_request(caller, request.clone()) {
            Outcome::Ready(response) => Outcome::Ready(transform(&request, response)),
            Outcome::Pending(future) => {
                Outcome::Pending(future.map(move |response| transform(&request, response)).boxed())
            }
        }
    })
}

/// The last exchange with each pair of request and response lengths.
type RecordedExchanges = Arc<Mutex<BTreeMap<(usize, usize), (Request, Response)>>>;

/// Returns a map that receives the exchanges of all servers of `grid` from now on.
pub(crate) fn record_exchanges(grid: &SimulatedGrid) -> RecordedExchanges {
    let exchanges = RecordedExchanges::default();
    let recorded = exchanges.clone();
    let recorder = intercept_responses(move |request, response| {
        let lengths = (encode_to_vec(request).len(), encode_to_vec(&response).len());
        if lengths.0.max(lengths.1) <= MAX_RECORDED_BYTES {
            recorded.lock().insert(lengths, (request.clone(), response.clone()));
        }
        response
    });
    (0..SERVER_COUNT).for_each(|server| grid.set_interceptor(server, Some(recorder.clone())));
    exchanges
}

pub(crate) struct FileFixture {
    pub(crate) image: Image,
    /// An earlier state, in which the log has nothing to replay.
    pub(crate) checkpointed_image: Image,
    /// In [`FILES`], a file with tiles, history, grafted stagings, an accepted proposal and logged mutations.
    pub(crate) capability: Capability,
    /// A file that exists only in the log.
    pub(crate) other_capability: Capability,
    /// A server that holds a share of the first file.
    pub(crate) holder: usize,
    /// One exchange of each shape.
    pub(crate) exchanges: Vec<(Request, Response)>,
}

pub(crate) async fn create_filled_file(grid: &SimulatedGrid) -> File {
    let file = grid.create_client().create_file(get_encoding(), 0).await.unwrap();
    file.write(0, CONTENTS).await.unwrap();
    file
}

async fn build_files() -> FileFixture {
    let grid = SimulatedGrid::start(build_grid_options());
    let exchanges = record_exchanges(&grid);
    let file = create_filled_file(&grid).await;
    let capability = file.get_capability().clone();
    for offset in [300 << 10, 20 << 20] {
        file.write(offset, &CONTENTS[..5000]).await.unwrap();
    }
    let mut sender = Sender::connect(&grid, &capability, Choices(&[])).await;
    sender.propose_version(true).await;
    sender.commit_version().await;
    sender.propose_version(true).await;
    sleep(CHECKPOINT_DELAY).await;
    let checkpointed_image = Image::from_grid(&grid);
    let file = grid.create_client().open_file(&capability).await.unwrap();
    file.commit(truckee_client::Edit::new().zero(20 << 20, 1 << 20)).await.unwrap();
    file.write(400 << 10, &CONTENTS[..100]).await.unwrap();
    sender.propose_version(true).await;
    let other_capability = create_filled_file(&grid).await.get_capability().clone();
    sleep(Duration::from_millis(100)).await;
    let (image, holder) = (Image::from_grid(&grid), grid.list_holders(&file)[0]);

    for step in 0..Sender::STEP_COUNT {
        sender.run_step(step).await;
    }
    let exchanges = exchanges.lock().values().cloned().collect();
    FileFixture { image, checkpointed_image, capability, other_capability, holder, exchanges }
}

pub(crate) struct TreeFixture {
    pub(crate) image: Image,
    /// A directory with a branch page, a trash entry, `file`, `directory` and many links.
    pub(crate) capability: Capability,
    /// The write capability of `file`.
    pub(crate) file_capability: Capability,
    /// The contents of the directory's file.
    pub(crate) pages: Vec<u8>,
}

/// Returns a name that is long enough for a dozen entries to fill a page.
pub(crate) fn build_link_name(index: usize) -> Vec<u8> {
    format!("{index:02}{}", "n".repeat(200)).into()
}

async fn build_tree() -> TreeFixture {
    let grid = SimulatedGrid::start(build_grid_options());
    let [directory, regular] = [FileKind::Directory, FileKind::File].map(Attributes::new);
    let root = open_directories(&grid).create_root(directory).await.unwrap();
    let (_, file, _) = root.create_file(b"file", regular, CONTENTS).await.unwrap();
    let (_, child) = root.create_directory(b"directory", directory).await.unwrap();
    child.create_file(b"moved", regular, "").await.unwrap();
    child.rename_entry(b"moved", &root, b"removed", Precondition::Absent).await.unwrap();
    root.remove_file(b"removed", Precondition::Any).await.unwrap();
    let file_capability = file.get_capability().clone();
    let link =
        NewEntry { kind: FileKind::File, capability: file_capability.clone(), is_owner: false };
    for index in 0..24 {
        root.insert_entry(&build_link_name(index), &link, Precondition::Absent).await.unwrap();
    }
    for index in 0..12 {
        root.remove_file(&build_link_name(index), Precondition::Any).await.unwrap();
    }
    // This leaves free pages.
    for trashed in root.list_trash().await.unwrap().iter().filter(|trashed| trashed.entry.is_link())
    {
        root.purge_entry(trashed.id).await.unwrap();
    }
    let pages = root.get_file().read(0, 1 << 20).await.unwrap().data.to_vec();
    sleep(CHECKPOINT_DELAY).await;
    let capability = root.get_capability().clone();
    TreeFixture { image: Image::from_grid(&grid), capability, file_capability, pages }
}
