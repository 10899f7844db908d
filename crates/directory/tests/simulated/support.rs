use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures::TryStreamExt;
use truckee_client::{Capability, Error as ClientError, File, FileId};
use truckee_directory::{
    Attributes, Directories, Directory, DirectoryOptions, FileKind, NewEntry, Owner, split_path,
};
use truckee_protocol::{FileRequest, Reply, Request};
use truckee_testkit::{GridOptions, SimulatedClient, SimulatedGrid, WallClock};
use truckee_transport::{Caller, Handler, Outcome};

pub const LONG_RETENTION: Duration = Duration::from_secs(3600);

/// A grid and a root directory, which is open on a client whose trash expires at once.
pub struct Fixture {
    pub grid: SimulatedGrid,
    pub root: Directory,
}

impl Fixture {
    pub async fn start(seed: u64) -> Self {
        Self::from_options(GridOptions { seed, ..GridOptions::default() }).await
    }

    pub async fn from_options(options: GridOptions) -> Self {
        let grid = SimulatedGrid::start(options);
        let directories = build_directories(&grid.create_client(), Duration::ZERO);
        let root = directories.create_root(Attributes::new(FileKind::Directory)).await.unwrap();
        Self { grid, root }
    }

    /// Opens the root on a new client.
    pub async fn connect_client(&self, retention: Duration) -> (SimulatedClient, Directory) {
        self.open_capability(self.root.get_capability(), retention).await
    }

    /// Opens the root on a new client, whose clock is `offset` ahead, as are the servers' for it alone.
    pub async fn connect_later_client(&self, offset: Duration) -> (SimulatedClient, Directory) {
        let (client, root) = self.connect_client(DirectoryOptions::default().trash_retention).await;
        self.grid
            .get_network()
            .set_clock_offset(client.process.get_node(), offset.as_secs() as i64);
        for server in self.grid.list_servers() {
            self.shift_server_clock(server, &client, move |time| time + offset);
        }
        (client, root)
    }

    /// Makes `server` apply `shift` to the time since 1970 that it reports to `client`.
    pub fn shift_server_clock(
        &self,
        server: usize,
        client: &SimulatedClient,
        shift: impl Fn(Duration) -> Duration + Send + Sync + 'static,
    ) {
        let (key, clock) = (client.key.get_public_key(), self.grid.get_wall_clock().clone());
        let intercept = move |handler: &dyn Handler, caller: &Caller, request| match request {
            Request::File(_, FileRequest::GetTime) if caller.key == key => {
                let time = shift(clock.get_time().duration_since(UNIX_EPOCH).unwrap());
                Outcome::Ready(Ok(Reply::Time { unix_ms: time.as_millis() as u64 }))
            }
            request => handler.handle_request(caller, request),
        };
        self.grid.set_interceptor(server, Some(Arc::new(intercept)));
    }

    pub async fn open_capability(
        &self,
        capability: &Capability,
        retention: Duration,
    ) -> (SimulatedClient, Directory) {
        let client = self.grid.create_client();
        let root = build_directories(&client, retention).open_root(capability).await.unwrap();
        (client, root)
    }
}

fn build_directories(client: &SimulatedClient, trash_retention: Duration) -> Directories {
    Directories::new((**client).clone(), DirectoryOptions { trash_retention, ..Default::default() })
}

pub async fn create_directory(parent: &Directory, name: &str) -> Directory {
    parent.create_directory(name.as_bytes(), Attributes::new(FileKind::Directory)).await.unwrap().1
}

/// Creates a file whose contents are its name.
pub async fn create_file(parent: &Directory, name: &str) -> File {
    let attributes = Attributes::new(FileKind::File);
    parent.create_file(name.as_bytes(), attributes, name.to_string()).await.unwrap().1
}

pub fn build_link(capability: &Capability, kind: FileKind) -> NewEntry {
    NewEntry { kind, capability: capability.clone(), is_owner: false }
}

pub async fn open_path(root: &Directory, path: &str) -> Directory {
    root.open_path(&split_path(path.as_bytes()).unwrap()).await.unwrap()
}

pub async fn list_names(directory: &Directory) -> Vec<String> {
    let names = directory.stream_entries().map_ok(|entry| String::from_utf8(entry.name).unwrap());
    names.try_collect().await.unwrap()
}

pub async fn is_deleted(file: &File) -> bool {
    match file.get_status().await {
        Err(ClientError::Deleted) => true,
        result => result.map(|_| false).unwrap(),
    }
}

/// Returns the number of purged entries.
pub async fn purge_trash(root: &Directory) -> usize {
    let report = root.purge_expired_trash().await;
    assert!(report.first_error.is_none(), "{report:?}");
    report.purged_count
}

pub fn get_file_id(file: &File) -> FileId {
    file.get_capability().get_file_id()
}

/// Returns the files of the unfinished creations in `directory`.
pub async fn list_creations(directory: &Directory) -> Vec<Capability> {
    let files = directory.list_owned_files().await.unwrap().into_iter();
    files.filter(|file| file.owner == Owner::Creation).map(|file| file.capability).collect()
}

/// Asserts that `outcomes` has both values, so that a race was won by each side.
#[track_caller]
pub fn assert_both_outcomes(outcomes: BTreeSet<bool>) {
    assert_eq!(outcomes, [false, true].into(), "each side wins some race");
}

/// Asserts that `$result` is an error that matches `$pattern`.
macro_rules! assert_error {
    ($result:expr, $pattern:pat) => {
        let error = $result.err();
        assert!(matches!(error, Some($pattern)), "{error:?}");
    };
}
pub(crate) use assert_error;
