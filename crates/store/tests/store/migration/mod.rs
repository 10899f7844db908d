//! The migration of stores that release 0.1.0 wrote.

mod format_2;
mod scenario;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use rustix::fs::{SeekFrom, seek};
use scenario::{IDLE_FILE_ID, LARGE_FILE_ID, run_scenario};
use truckee_format::{FileId, NodeId, SegmentRange, Version, View};
use truckee_store::{
    Disk, MemoryDisk, PowerLoss, Result, ShareGuard, Store, StoreError, StoreOptions,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::fixture::*;

const SCENARIO_ARCHIVE: &str = "tests/store/migration/format_1.tar.xz";
const GRID_ARCHIVE: &str = "../cli/tests/format_1/grid.tar.xz";
const PAGE_BYTES: u64 = 4096;
/// The offset of the first record in a layer file.
const FIRST_RECORD_OFFSET: u64 = 136 * PAGE_BYTES;

/// Copies the directory `path` under `root` to `disk`, with its holes.
fn copy_directory(root: &Path, path: &str, disk: &MemoryDisk) {
    for entry in fs::read_dir(root.join(path)).unwrap() {
        let source_path = entry.unwrap().path();
        let path = source_path.strip_prefix(root).unwrap().to_str().unwrap();
        if source_path.is_dir() {
            disk.create_directory(path).unwrap();
            copy_directory(root, path, disk);
            continue;
        }
        let (source, file) = (File::open(&source_path).unwrap(), disk.create_file(path).unwrap());
        file.write_at(source.metadata().unwrap().len(), &[]).unwrap();
        let mut end = 0;
        while let Ok(start) = seek(&source, SeekFrom::Data(end)) {
            end = seek(&source, SeekFrom::Hole(start)).unwrap();
            let mut bytes = vec![0; (end - start) as usize];
            source.read_exact_at(&mut bytes, start).unwrap();
            file.write_at(start, &bytes).unwrap();
        }
        file.sync_data().unwrap();
    }
    disk.sync_directory(path).unwrap();
}

fn load_archive(archive_path: &str, data_directory: &str) -> MemoryDisk {
    let (directory, disk) = (tempfile::tempdir().unwrap(), MemoryDisk::new(1));
    let mut command = Command::new("tar");
    command.arg("-xf").arg(Path::new(env!("CARGO_MANIFEST_DIR")).join(archive_path));
    assert!(command.current_dir(&directory).status().unwrap().success());
    copy_directory(&directory.path().join(data_directory), "", &disk);
    disk
}

fn open_store(disk: &MemoryDisk) -> Result<Store> {
    let options = StoreOptions { log_bytes: 1 << 20, ..StoreOptions::build_small() };
    Store::open(Arc::new(disk.clone()), options)
}

/// Returns a checksum of all records under `node`.
fn hash_records(guard: &ShareGuard, view: View, node: NodeId) -> u64 {
    if guard.get_node_hashes(view, &[node]).unwrap()[0].is_hole() {
        return 0;
    }
    if node.level > 10 {
        let [left, right] = node.get_children().map(|child| hash_records(guard, view, child));
        return left ^ right;
    }
    let data = guard.read_range(view, node.get_segments(), true).unwrap();
    xxh3_64_with_seed(&data.records, node.index)
}

/// Describes everything that the store's API shows of a share.
fn describe_share(store: &Store, file_id: FileId) -> Result<String> {
    let share = store.get_share(file_id)?.unwrap();
    let guard = share.lock();
    let latest = guard.get_latest_root().map_or(0, |root| root.version.0);
    let history: Vec<_> =
        (1..=latest).map(|version| guard.get_historic_root(Version(version)).unwrap()).collect();
    let applied_view = Some(View::Version(guard.get_applied_version()));
    let trees = [applied_view, guard.get_accepted_digest().map(View::Accepted)].map(|view| {
        let root_hash = guard.get_node_hashes(view?, &[NodeId::ROOT]).unwrap();
        Some((root_hash, hash_records(&guard, view?, NodeId::ROOT)))
    });
    let identity = (share.get_encoding(), share.get_share_index(), guard.get_control());
    let heads = (guard.get_applied_root(), guard.get_latest_root(), guard.get_accepted());
    Ok(format!("{identity:?} {heads:?} {history:?} {trees:?}"))
}

fn describe_store(store: &Store) -> BTreeMap<FileId, String> {
    let file_ids = store.list_shares(None, 1000).unwrap().into_iter();
    file_ids.map(|file_id| (file_id, describe_share(store, file_id).unwrap())).collect()
}

/// Returns what the scenario leaves in a store of the current format.
async fn describe_scenario() -> BTreeMap<FileId, String> {
    let running =
        RunningStore::open(Arc::new(MemoryDisk::new(1)), StoreOptions::default()).unwrap();
    run_scenario(&running).await;
    describe_store(&running.store)
}

/// Migrates with a crash after each number of disk operations, and a second crash during
/// the next start. `None` stands for a killed process. Returns the first step that is past the end.
fn crash_at_steps(
    disk: &MemoryDisk,
    power_loss: Option<PowerLoss>,
    expected: &BTreeMap<FileId, String>,
) -> u64 {
    let snapshot = disk.take_snapshot();
    let last_step = (0..).find(|&step| {
        disk.restore_snapshot(&snapshot);
        disk.halt_after(step);
        let is_complete = open_store(disk).is_ok();
        power_loss.into_iter().for_each(|power_loss| disk.lose_power(power_loss));
        disk.halt_after(step * 7 % 40);
        drop(open_store(disk));
        disk.lose_power(power_loss.unwrap_or(PowerLoss::DropUnsynced));
        let store = open_store(disk).unwrap_or_else(|error| panic!("step {step}: {error}"));
        let actual = describe_store(&store);
        assert_eq!(actual.len(), expected.len(), "step {step}");
        actual.iter().zip(expected).for_each(|pair| assert_eq!(pair.0, pair.1, "step {step}"));
        assert_eq!(
            disk.list_paths(),
            ["log", "log-end", METADATA_PATH, RECORDS_PATH, "reserve"],
            "step {step}"
        );
        is_complete
    });
    last_step.unwrap()
}

/// The disk's free space is about half of the largest share.
async fn crash_scenario(power_loss: Option<PowerLoss>) {
    let disk = load_archive(SCENARIO_ARCHIVE, "data");
    disk.set_capacity(disk.get_allocated_bytes() + (8 << 20));
    assert!(crash_at_steps(&disk, power_loss, &describe_scenario().await) > 100);
}

#[tokio::test(start_paused = true)]
async fn migration_survives_dropped_writes() {
    crash_scenario(Some(PowerLoss::DropUnsynced)).await;
}

#[tokio::test(start_paused = true)]
async fn migration_survives_torn_writes() {
    crash_scenario(Some(PowerLoss::TearUnsynced)).await;
}

#[tokio::test(start_paused = true)]
async fn migration_survives_kills() {
    crash_scenario(None).await;
}

#[test]
fn archived_server_survives_torn_writes_at_every_step() {
    let disk = load_archive(GRID_ARCHIVE, "servers/server-01/data");
    let snapshot = disk.take_snapshot();
    let expected = describe_store(&open_store(&disk).unwrap());
    assert!(expected.len() > 5, "the server has {} shares", expected.len());
    disk.restore_snapshot(&snapshot);
    assert!(crash_at_steps(&disk, Some(PowerLoss::TearUnsynced), &expected) > 30);
}

#[tokio::test(start_paused = true)]
async fn migration_starts_only_with_enough_space_to_finish() {
    let disk = load_archive(SCENARIO_ARCHIVE, "data");
    let (paths, used_bytes) = (disk.list_paths(), disk.get_allocated_bytes());
    disk.set_capacity(used_bytes + PAGE_BYTES);
    let Err(StoreError::MigrationNeedsSpace { required_bytes, .. }) = open_store(&disk) else {
        panic!("expected MigrationNeedsSpace");
    };
    assert_eq!((disk.list_paths(), disk.get_allocated_bytes()), (paths, used_bytes));
    disk.set_capacity(used_bytes + required_bytes);
    assert!(describe_store(&open_store(&disk).unwrap()) == describe_scenario().await);
}

fn find_path(disk: &MemoryDisk, file_id: FileId, suffix: &str) -> Option<String> {
    let mut paths = disk.list_paths().into_iter();
    paths.find(|path| path.contains(&file_id.to_string()) && path.ends_with(suffix))
}

#[test]
fn old_damage_stays_confined_and_repairable() {
    let disk = load_archive(SCENARIO_ARCHIVE, "data");
    let path = find_path(&disk, IDLE_FILE_ID, ".layer").unwrap();
    assert!(disk.corrupt_byte(&path, FIRST_RECORD_OFFSET + 10));
    // This is the tile of segments 64 to 127.
    assert!(disk.corrupt_byte(&path, 9 * PAGE_BYTES + 100));
    let store = open_store(&disk).unwrap();
    let share = store.get_share(IDLE_FILE_ID).unwrap().unwrap();
    let range = SegmentRange::new(0, 200);
    let damage = share.lock().find_damage(range).unwrap();
    assert_eq!(damage, [NodeId::from_segment(0), NodeId { level: 6, index: 1 }]);
    let candidate = Content::default().build_edit(IDLE_FILE_ID, range, 0..200, 0);
    let (changes, runs) = candidate.content.build_changes(&damage);
    share.lock().install(candidate.get_root(), &changes, &runs).unwrap();
    candidate.content.verify_version(&share).unwrap();
}

#[test]
fn share_with_a_corrupt_or_missing_header_stays_lost_and_keeps_its_files() {
    for is_missing in [false, true] {
        let disk = load_archive(SCENARIO_ARCHIVE, "data");
        let path = find_path(&disk, IDLE_FILE_ID, ".header").unwrap();
        assert!(disk.corrupt_byte(&path, 50));
        if is_missing {
            disk.remove_file(&path).unwrap();
        }
        drop(open_store(&disk).unwrap());
        let store = open_store(&disk).unwrap();
        assert!(matches!(store.get_share(IDLE_FILE_ID), Err(StoreError::StateLost { .. })));
        describe_share(&store, LARGE_FILE_ID).unwrap();
        assert!(find_path(&disk, IDLE_FILE_ID, ".layer").is_some());
        store.remove_share(IDLE_FILE_ID).unwrap();
        store.flush_blocking().unwrap();
        drop((store, open_store(&disk).unwrap()));
        assert_eq!(disk.list_directory("").unwrap().len(), 5);
    }
}

#[tokio::test(start_paused = true)]
async fn corrupt_old_log_loses_shares_instead_of_rolling_them_back() {
    let (disk, expected) = (load_archive(SCENARIO_ARCHIVE, "data"), describe_scenario().await);
    let (snapshot, log) = (disk.take_snapshot(), read_file(&disk, "log"));
    let batch_offset = 2 * PAGE_BYTES + u64::from_le_bytes(*log[29..].first_chunk().unwrap());
    // A corrupt batch header loses all older shares. Corrupt entries lose only their own.
    for (offset, is_idle_share_lost) in [(batch_offset + 20, true), (batch_offset + 100, false)] {
        disk.restore_snapshot(&snapshot);
        assert!(disk.corrupt_byte("log", offset));
        let store = open_store(&disk).unwrap();
        assert!(matches!(store.get_share(LARGE_FILE_ID), Err(StoreError::StateLost { .. })));
        assert_eq!(store.get_share(IDLE_FILE_ID).is_err(), is_idle_share_lost);
        for (file_id, description) in &expected {
            assert!(
                describe_share(&store, *file_id).ok().is_none_or(|actual| actual == *description)
            );
        }
    }
}
