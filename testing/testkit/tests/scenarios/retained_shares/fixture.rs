//! A file with retained versions, and the contents that each must have.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Edit, File, Retention, Version, WriteReceipt};
use truckee_protocol::{HealthReport, Reply, Request, RetentionReport};
use truckee_testkit::{Coalition, Disk, Liar, Lie, SimulatedGrid, Strategy};
use truckee_transport::Lane;

use crate::support::{
    KIB, MIB, RawManager, assert_contents, assert_shares_sound, create_filled_file, reopen_file,
    start_grid,
};

pub const FILE_BYTES: u64 = 2 * MIB;
/// Longer than a request's delivery, a checkpoint, a handover or a release.
pub const SETTLING_TIME: Duration = Duration::from_secs(20);
/// Longer than two sweeps.
pub const SWEEP_TIME: Duration = Duration::from_secs(900);

pub struct Fixture {
    pub grid: SimulatedGrid,
    pub manager: RawManager,
    pub file: File,
    /// The first placement's server of each share.
    pub holders: Vec<usize>,
    pub contents: Vec<u8>,
    pub versions: BTreeMap<Version, Vec<u8>>,
}

impl Fixture {
    pub async fn start(rack_count: usize) -> Self {
        Self::from_grid(start_grid(rack_count, 0), FILE_BYTES).await
    }

    pub async fn from_grid(grid: SimulatedGrid, size: u64) -> Self {
        let (file, contents) = create_filled_file(&grid, size).await;
        sleep(SETTLING_TIME).await;
        let (manager, holders) = (RawManager::create(&grid, &file), grid.list_holders(&file));
        Self { grid, manager, file, holders, contents, versions: BTreeMap::new() }
    }

    fn record_save(&mut self, receipt: WriteReceipt, contents: Vec<u8>) {
        let replaced = std::mem::replace(&mut self.contents, contents);
        self.versions.insert(receipt.retained_version.unwrap(), replaced);
    }

    /// Overwrites a range with random bytes, and retains the parent.
    pub async fn save_range(&mut self, offset: u64, length: u64) {
        let data = self.grid.fork_generator().generate_bytes(length as usize);
        let mut contents = self.contents.clone();
        contents[offset as usize..][..data.len()].copy_from_slice(&data);
        let edit = Edit::new().write(offset, data).retain_parent(Retention::Always);
        let receipt = self.file.commit(edit).await.unwrap();
        self.record_save(receipt, contents);
    }

    pub async fn restore_version(&mut self, version: Version) {
        let receipt = self.file.restore_version(version, Edit::new()).await.unwrap();
        self.record_save(receipt, self.versions[&version].clone());
    }

    /// Retains eight versions that have two sets of contents between them, apart from small edits.
    pub async fn build_history(&mut self) {
        for index in 0..7 {
            match index {
                3 => self.save_range(0, FILE_BYTES).await,
                _ => self.save_range(index * 256 * KIB, 4 * KIB).await,
            }
        }
        self.restore_version(Version(2)).await;
    }

    pub async fn assert_versions_readable(&self) {
        let file = reopen_file(&self.grid, &self.file).await;
        let listed = file.list_versions().await.unwrap().into_iter().rev();
        assert!(listed.map(|it| it.version).eq(self.versions.keys().copied()));
        for (version, expected) in &self.versions {
            let reader = file.open_version(*version).await.unwrap();
            let actual = reader.read(0, expected.len() as u64 + 1).await.unwrap();
            assert!(actual == *expected, "version {version} differs");
        }
        assert_contents(&file, &self.contents).await;
    }

    /// Asserts that every block of every version verifies on all members.
    pub async fn assert_versions_sound(&self) {
        let file = reopen_file(&self.grid, &self.file).await;
        assert_shares_sound(&file).await;
        for server in self.grid.list_holders(&file) {
            let stored_versions = self.inspect_retention(server).await.stored_versions;
            assert!(stored_versions.iter().eq(self.versions.keys()), "server {server}");
        }
        self.assert_versions_readable().await;
    }

    /// Asserts that `server` needs at most a tenth more space for records than `expected_bytes`.
    pub async fn assert_sharing(&self, server: usize, expected_bytes: u64) {
        let record_bytes = self.measure_record_bytes(server).await;
        println!("server {server} has {record_bytes} record bytes, expected {expected_bytes}");
        assert!(record_bytes <= expected_bytes + expected_bytes / 10);
    }

    pub async fn measure_record_bytes(&self, server: usize) -> u64 {
        sleep(SETTLING_TIME).await;
        self.grid.get_store_usage(server).record_bytes
    }

    pub async fn inspect_retention(&self, server: usize) -> RetentionReport {
        self.manager.inspect_share(&self.grid, server).await.retention
    }

    pub async fn fetch_health(&self, server: usize) -> HealthReport {
        let (pool, id) = (self.manager.client.get_pool(), self.grid.get_server_id(server));
        match pool.send(id, Lane::Interactive, Request::GetHealth, None).await {
            Ok(Ok(Reply::Health(report))) => report,
            other => panic!("expected a health report from server {server}, got {other:?}"),
        }
    }

    pub fn install_liars(&self, servers: &[usize], lie: Lie) {
        let (grid, coalition) = (&self.grid, Coalition::default());
        for server in servers {
            let liar = Liar::new(Strategy::from_lie(lie), &coalition, grid.fork_generator());
            grid.install_liar(*server, liar);
            grid.get_network().reset_connections(grid.get_node(*server), 100);
        }
    }

    /// Flips a bit in every 16 KiB of the records of `server`, and restarts it to empty its caches.
    pub fn rot_records(&self, server: usize) {
        self.grid.kill_server(server);
        let disk = self.grid.get_disk(server);
        let length = disk.open_file("records.0").unwrap().get_length().unwrap();
        for offset in (100..length.min(64 * MIB)).step_by(16 * KIB as usize) {
            disk.corrupt_byte("records.0", offset);
        }
        self.grid.start_server(server);
    }
}
