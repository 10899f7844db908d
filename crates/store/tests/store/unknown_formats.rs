//! Intact frames of a version that this release does not know.

use std::sync::Arc;

use truckee_format::Version;
use truckee_store::{BlockKind, Disk, MemoryDisk, Result, StoreError, StoreOptions};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::fixture::*;

const VERSION_OFFSET: usize = 12;
/// The file offset of the first batch.
const RING_OFFSET: u64 = 8192;

fn read_bytes<const LENGTH: usize>(disk: &MemoryDisk, path: &str, offset: u64) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    disk.open_file(path).unwrap().read_at(offset, &mut bytes).unwrap();
    bytes
}

/// Rewrites the frame at `offset` with `version` and a checksum that is valid under `seed`.
fn set_frame_version(disk: &MemoryDisk, path: &str, offset: u64, seed: u64, version: u8) {
    let length = u32::from_le_bytes(read_bytes(disk, path, offset + 8)) as usize;
    let frame = &mut read_bytes::<4096>(disk, path, offset)[..length];
    frame[VERSION_OFFSET] = version;
    let checksum = xxh3_64_with_seed(&frame[8..], seed);
    frame[..8].copy_from_slice(&checksum.to_le_bytes());
    disk.open_file(path).unwrap().write_at(offset, frame).unwrap();
}

/// Opens the store and reads every structure. A read that fails must stop the store.
async fn verify_store(disk: &MemoryDisk, content: &Content) -> Result<()> {
    let running = RunningStore::open(Arc::new(disk.clone()), StoreOptions::build_small())?;
    let read_shares = || {
        let share = running.store.get_share(FILE_ID)?.unwrap();
        assert!(running.store.get_share(build_file_id(8))?.is_some());
        assert!(share.lock().get_historic_root(Version(1))?.is_some());
        content.verify_version(&share)
    };
    if read_shares().is_err() {
        assert!(running.store.remove_share(FILE_ID).is_err());
        return Err(running.task.await.unwrap());
    }
    running.kill_process().await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn unknown_frame_version_stops_the_store_and_loses_nothing() {
    let (disk, running, share) = start_store();
    let content = apply_candidate(&share, Content::default().build_write(0, 2));
    let content =
        (0..10).fold(content, |content, _| apply_candidate(&share, content.build_write(1, 20)));
    running.checkpoint_all().await;
    let last_batch_offset = RING_OFFSET + running.store.get_usage().log_written_bytes;
    running.sync_share(&running.create_share(build_file_id(8))).await;
    running.kill_process().await;
    let salt = u64::from_le_bytes(read_bytes(&disk, "log", VERSION_OFFSET as u64 + 1));

    let describe_block = |kind, name| {
        let offset = list_blocks(&disk, kind)[0].offset;
        (METADATA_PATH, offset, offset, name)
    };
    for (path, offset, seed, expected_structure) in [
        ("log", 0, 0, "superblock"),
        ("log", 4096, 0, "superblock"),
        ("log", last_batch_offset, salt, "log batch"),
        describe_block(BlockKind::Checkpoint, "Checkpoint block"),
        describe_block(BlockKind::IndexPage, "IndexPage block"),
        describe_block(BlockKind::Header, "Header block"),
        describe_block(BlockKind::Tile, "Tile block"),
        describe_block(BlockKind::History, "History block"),
    ] {
        let [version] = read_bytes(&disk, path, offset + VERSION_OFFSET as u64);
        set_frame_version(&disk, path, offset, seed, 200);
        let error = verify_store(&disk, &content).await.expect_err(expected_structure);
        assert!(matches!(error, StoreError::UnknownFormat { .. }), "{error}");
        let message = error.to_string();
        assert!(message.contains(expected_structure) && message.contains("version 200"), "{error}");
        set_frame_version(&disk, path, offset, seed, version);
        verify_store(&disk, &content).await.unwrap();
    }
}
