//! Disk caches and site caches in real directories, on a simulated grid.

mod disk;
mod site;

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Client, ClientOptions, Encoding, File};
use truckee_format::{Entropy, SigningKey};
use truckee_protocol::{Credential, Role, ServerEntry, VerifiedRoster};
use truckee_testkit::{GridOptions, Latency, Process, SimulatedGrid};
use truckee_transport::{Pool, PoolOptions, RosterCell};

const MIB: u64 = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);

/// A grid with one file.
struct Fixture {
    grid: SimulatedGrid,
    writer: File,
    contents: Vec<u8>,
}

impl Fixture {
    async fn start(size: u64) -> Self {
        Self::start_with_encoding(size, Encoding::THREE_OF_TEN).await
    }

    async fn start_with_encoding(size: u64, encoding: Encoding) -> Self {
        // Without jitter, few reads hedge.
        let latency = Latency { jitter: Duration::ZERO, ..Latency::default() };
        let options = GridOptions::from_rack_count(12);
        let grid = SimulatedGrid::start(GridOptions {
            latency,
            max_disk_delay: Duration::ZERO,
            ..options
        });
        let contents = grid.fork_generator().generate_bytes(size as usize);
        let writer = grid.create_client().allocate_file(encoding).await.unwrap();
        writer.write(0, contents.clone()).await.unwrap();
        sleep(SECOND).await;
        Self { grid, writer, contents }
    }

    async fn edit_file(&mut self, offset: u64, length: usize) {
        let data = self.grid.fork_generator().generate_bytes(length);
        self.contents[offset as usize..][..length].copy_from_slice(&data);
        self.writer.write(offset, data).await.unwrap();
    }

    fn start_process(&self, role: Role, site_caches: Vec<ServerEntry>) -> (Process, Pool) {
        let (network, authority) = (self.grid.get_network(), self.grid.get_authority());
        let key = SigningKey::generate(&self.fork_entropy()).get_public_key();
        let process = network.start_process(network.add_node(key));
        let credential = authority.sign_record(Credential::new(key, role, "test"));
        let roster =
            VerifiedRoster::new(authority.get_public_key(), self.grid.get_roster()).unwrap();
        let options = PoolOptions { site_caches, ..PoolOptions::default() };
        let pool = Pool::new(
            Arc::new(process.clone()),
            Some(credential),
            RosterCell::new(roster),
            options,
        );
        (process, pool)
    }

    fn fork_entropy(&self) -> Entropy {
        self.grid.fork_generator().fork_entropy()
    }

    fn create_client(&self, role: Role, site_caches: Vec<ServerEntry>) -> Client {
        let (_, pool) = self.start_process(role, site_caches);
        Client::new(pool, self.fork_entropy(), ClientOptions::default())
    }

    async fn open_read_only(&self, client: &Client) -> File {
        let file =
            client.open_file(&self.writer.get_capability().to_read().unwrap()).await.unwrap();
        file.get_status().await.unwrap();
        file
    }

    fn count_server_bytes(&self) -> u64 {
        let nodes = self.grid.list_servers().into_iter().map(|server| self.grid.get_node(server));
        nodes.map(|node| self.grid.get_network().get_traffic(node).sent_bytes).sum()
    }

    /// Returns the bytes that the servers send during `operation`, as a multiple of the file's size.
    async fn measure_server_ratio(&self, operation: impl Future) -> f64 {
        // Replies to hedged requests leave after their operation has ended.
        sleep(SECOND).await;
        let start_bytes = self.count_server_bytes();
        operation.await;
        sleep(SECOND).await;
        (self.count_server_bytes() - start_bytes) as f64 / self.contents.len() as f64
    }

    /// Reads and checks all of `file`, with a freshness round for each `call_bytes`.
    async fn verify_with_rounds(&self, file: &File, call_bytes: u64) {
        for (index, expected) in (0..).zip(self.contents.chunks(call_bytes as usize)) {
            let (data, _) = file.read_bytes(index * call_bytes, call_bytes).await.unwrap();
            assert!(data == expected, "call {index} of {call_bytes} bytes differs");
        }
    }

    async fn verify_pinned(&self, file: &File) {
        let data = file.pin_latest().await.unwrap().read(0, u64::MAX).await.unwrap();
        assert!(data == self.contents, "the contents differ");
    }
}

/// Returns all files of the cache in `directory`.
fn list_cache_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory.join("ranges-1")).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.sort();
    paths
}

fn measure_used_bytes(directory: &Path) -> u64 {
    list_cache_files(directory).iter().map(|path| path.metadata().unwrap().blocks() * 512).sum()
}
