//! The production disk's requests, with and without io_uring and direct I/O.

use std::fs::File;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use truckee_store::IoPriority::{Background, Bulk, Foreground};
use truckee_store::{Disk, DiskFile, FileSystemDisk};

use crate::file_system::start_io_uring_if_permitted;

const SECTOR_BYTES: usize = 512;
const SLOT_BYTES: usize = 3 * SECTOR_BYTES;

struct Fixture {
    disk: FileSystemDisk,
    file: Arc<dyn DiskFile>,
    directory: TempDir,
}

/// Returns a disk with one empty data file for each engine, on the build's file system and tmpfs.
fn list_fixtures() -> Vec<Fixture> {
    let mut fixtures = Vec::new();
    for parent in [env!("CARGO_TARGET_TMPDIR"), "/dev/shm"] {
        for uses_io_uring in [true, false] {
            let directory = tempfile::tempdir_in(parent).unwrap();
            let disk = FileSystemDisk::open(directory.path()).unwrap();
            let disk = if uses_io_uring { start_io_uring_if_permitted(disk) } else { disk };
            disk.create_file("data").unwrap();
            let file = disk.open_data_file("data").unwrap();
            fixtures.push(Fixture { disk, file, directory });
        }
    }
    fixtures
}

#[tokio::test]
async fn reads_return_earlier_writes_and_zeros_for_holes_and_past_the_end() {
    for Fixture { disk, file, .. } in &list_fixtures() {
        let (mut random, mut expected) = (ChaCha8Rng::seed_from_u64(1), vec![0; 200 << 10]);
        for _ in 0..100 {
            let start = random.random_range(0..300) * SECTOR_BYTES;
            let length = random.random_range(1..100) * SECTOR_BYTES;
            let (offset, range) = (start as u64, &mut expected[start..start + length]);
            match random.random_range(0..7) {
                0 => {
                    random.fill(range);
                    let bytes = Bytes::copy_from_slice(range);
                    disk.submit_writes(file.clone(), vec![(offset, bytes)], Bulk).await.unwrap();
                }
                1 => {
                    random.fill(range);
                    file.write_at(offset, range).unwrap();
                }
                2 => {
                    range.fill(0);
                    file.punch_hole(offset, length as u64).unwrap();
                }
                3 => {
                    let mut buffer = vec![1; length];
                    file.read_at(offset, &mut buffer).unwrap();
                    assert!(buffer == range, "{disk:?}");
                }
                _ => {
                    let bytes = disk.submit_read(file.clone(), offset, length, Foreground).await;
                    assert!(bytes.unwrap() == *range, "{disk:?}");
                }
            }
        }
    }
}

/// Neighbouring slots share pages, which reads bring into the page cache during direct writes.
#[tokio::test]
async fn concurrent_requests_for_one_page_never_return_stale_sectors() {
    for Fixture { disk, file, .. } in &list_fixtures() {
        let tasks = (0..300).map(|index| async move {
            let offset = (index * SLOT_BYTES) as u64;
            for round in 1..=2 {
                let bytes = Bytes::from(vec![(index + round) as u8; SLOT_BYTES]);
                disk.submit_writes(file.clone(), vec![(offset, bytes.clone())], Background).await?;
                let actual = disk.submit_read(file.clone(), offset, SLOT_BYTES, Foreground).await?;
                assert!(actual == bytes, "slot {index} of {disk:?}");
            }
            std::io::Result::Ok(())
        });
        try_join_all(tasks).await.unwrap();
        let bytes = disk.submit_read(file.clone(), 0, 300 * SLOT_BYTES, Bulk).await.unwrap();
        for (index, slot) in bytes.chunks(SLOT_BYTES).enumerate() {
            assert!(slot == [(index + 2) as u8; SLOT_BYTES], "slot {index} of {disk:?}");
        }
    }
}

#[tokio::test]
async fn dropped_requests_return_their_permits() {
    for Fixture { disk, file, .. } in &list_fixtures() {
        for _ in 0..300 {
            drop(disk.submit_read(file.clone(), 0, SLOT_BYTES, Foreground).now_or_never());
            tokio::task::yield_now().await;
        }
        // A read of this length needs every permit.
        let bytes = disk.submit_read(file.clone(), 0, 4 << 20, Foreground).await.unwrap();
        assert_eq!(bytes.len(), 4 << 20);
    }
}

#[tokio::test]
async fn durable_writes_replace_cached_log_pages_and_keep_the_length() {
    for Fixture { disk, directory, .. } in &list_fixtures() {
        disk.create_file("log").unwrap().resize_allocation(8192).unwrap();
        let log = disk.open_log_file("log").unwrap();
        disk.submit_durable_write(log, 3584, vec![7; 1024].into()).await.unwrap();
        let expected = [vec![0; 3584], vec![7; 1024], vec![0; 3584]].concat();
        assert!(std::fs::read(directory.path().join("log")).unwrap() == expected, "{disk:?}");
    }
}

#[tokio::test]
async fn requests_report_the_kernels_error() {
    for Fixture { disk, file, .. } in &list_fixtures() {
        let (offset, bytes) = (1 << 63, Bytes::from(vec![1; SECTOR_BYTES]));
        let errors = [
            disk.submit_read(file.clone(), offset, SECTOR_BYTES, Foreground).await.unwrap_err(),
            disk.submit_writes(file.clone(), vec![(offset, bytes.clone())], Bulk)
                .await
                .unwrap_err(),
            disk.submit_durable_write(file.clone(), offset, bytes).await.unwrap_err(),
        ];
        assert_eq!(errors.map(|error| error.kind()), [ErrorKind::InvalidInput; 3], "{disk:?}");
    }
}

#[test]
fn opening_a_file_waits_for_the_descriptor_of_an_earlier_process() {
    let directory = tempfile::tempdir().unwrap();
    let earlier_descriptor = File::create(directory.path().join("log")).unwrap();
    earlier_descriptor.lock_shared().unwrap();
    let (disk, (sender, receiver)) = (FileSystemDisk::open(&directory).unwrap(), mpsc::channel());
    std::thread::spawn(move || drop(sender.send(disk.open_log_file("log").unwrap())));
    let result = receiver.recv_timeout(Duration::from_millis(200));
    assert_eq!(result.err(), Some(RecvTimeoutError::Timeout));
    earlier_descriptor.unlock().unwrap();
    let _log = receiver.recv().unwrap();
    assert!(earlier_descriptor.try_lock().is_err());
}

/// Growing a file that ended inside a page failed a sync with `EIO`, or undid a direct write there.
#[tokio::test]
async fn growth_during_a_write_to_the_last_page_loses_nothing() {
    const ROUND_COUNT: usize = 300;
    for Fixture { disk, directory, .. } in &list_fixtures() {
        std::fs::write(directory.path().join("unaligned"), [0; SLOT_BYTES]).unwrap();
        let file = disk.open_data_file("unaligned").unwrap();
        let write_slot = |index: usize, value: u8| {
            let bytes = Bytes::from(vec![value; SLOT_BYTES]);
            disk.submit_writes(file.clone(), vec![((index * SLOT_BYTES) as u64, bytes)], Bulk)
        };
        for index in 0..ROUND_COUNT {
            try_join_all([write_slot(index, 2), write_slot(index + 1, 1)]).await.unwrap();
            file.sync_data().unwrap();
        }
        let bytes = disk.submit_read(file.clone(), 0, ROUND_COUNT * SLOT_BYTES, Bulk).await;
        assert!(bytes.unwrap().iter().all(|byte| *byte == 2), "{disk:?}");
    }
}

#[tokio::test]
async fn batch_of_writes_lands_whole_or_reports_an_error() {
    for Fixture { disk, file, .. } in &list_fixtures() {
        let mut expected = vec![0; 200 * SLOT_BYTES];
        for (round, priority) in [(1, Background), (2, Bulk)] {
            let mut writes = Vec::new();
            for (index, slot) in expected.chunks_mut(SLOT_BYTES).enumerate().step_by(1 + round) {
                slot.fill((index + round) as u8);
                writes.push(((index * SLOT_BYTES) as u64, Bytes::copy_from_slice(slot)));
            }
            disk.submit_writes(file.clone(), writes.clone(), priority).await.unwrap();
            let actual = disk.submit_read(file.clone(), 0, expected.len(), Foreground).await;
            assert!(actual.unwrap() == expected, "{disk:?}");
            writes[40].0 = 1 << 63;
            assert!(disk.submit_writes(file.clone(), writes, priority).await.is_err());
        }
    }
}
