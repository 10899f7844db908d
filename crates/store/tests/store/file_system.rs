//! The store on a real file system, where checkpoints run concurrently with requests.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use truckee_format::{SEGMENT_LIMIT, SegmentRange, StagingId, View};
use truckee_store::{Disk, FileSystemDisk, Store, StoreError, StoreOptions};

use crate::fixture::*;

pub fn start_io_uring_if_permitted(mut disk: FileSystemDisk) -> FileSystemDisk {
    drop(disk.start_io_uring());
    disk
}

/// A disk job of the previous store may still hold the directory's lock.
async fn open_store(directory: &Path) -> RunningStore {
    let options = StoreOptions { overlay_bytes: 200_000, ..StoreOptions::build_small() };
    loop {
        match FileSystemDisk::open(directory).map(start_io_uring_if_permitted) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            disk => return RunningStore::open(Arc::new(disk.unwrap()), options).unwrap(),
        }
    }
}

#[test]
fn directory_is_locked() {
    let directory = tempfile::tempdir().unwrap();
    let _first = FileSystemDisk::open(directory.path().join("a/b")).unwrap();
    let error = FileSystemDisk::open(directory.path().join("a/b")).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ResourceBusy);
}

async fn edit_share(store: Store, number: u8) -> Content {
    let mut random = ChaCha8Rng::seed_from_u64(number.into());
    let share = store.get_share(build_file_id(number)).unwrap().unwrap();
    let mut versions = vec![Content::default()];
    let mut pinned = Content::default();
    for step in 0..400 {
        store.wait_for_log_space().await.unwrap();
        let start = random.random_range(3950..4200);
        let range = SegmentRange::new(start, start + random.random_range(1..20));
        let written = (range.start..range.end).filter(|_| step % 7 != 0);
        let mut candidate =
            versions.last().unwrap().build_edit(share.get_file_id(), range, written, step);
        if step % 25 == 0 {
            stage_candidate(&share, &mut candidate, StagingId(1)).await.unwrap();
        }
        versions.push(apply_candidate(&share, candidate));
        if step % 90 == 0 {
            pinned = versions.last().unwrap().clone();
            share.lock().pin(1, pinned.get_version(), Duration::from_secs(3600)).unwrap();
        }
        for old in versions.iter().rev().take(6) {
            let view = View::Version(old.get_version());
            match old.verify_range(&share.lock(), view, SegmentRange::new(3950, 4220)) {
                Ok(()) | Err(StoreError::VersionUnavailable { .. }) => {}
                Err(error) => panic!("{error}"),
            }
        }
        pinned.verify_version(&share).unwrap();
    }
    let position = share.lock().get_log_position();
    store.wait_until_durable(position).await.unwrap();
    versions.pop().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn concurrent_edits_reads_and_checkpoints_survive_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let running = open_store(directory.path()).await;
    let tasks = [1, 2, 3].map(|number| {
        running.create_share(build_file_id(number));
        tokio::spawn(edit_share(running.store.clone(), number))
    });
    let mut contents = Vec::new();
    for task in tasks {
        contents.push(task.await.unwrap());
    }
    running.kill_process().await;
    let running = open_store(directory.path()).await;
    for content in contents {
        let share =
            running.store.get_share(content.root.as_ref().unwrap().file_id).unwrap().unwrap();
        content.verify_version(&share).unwrap();
    }
}

#[tokio::test]
async fn truncation_frees_space_and_the_last_segment_fits() {
    let directory = tempfile::tempdir().unwrap();
    let running = open_store(directory.path()).await;
    let share = running.create_share(FILE_ID);
    let mut content = apply_candidate(&share, Content::default().build_write(0, 2000));
    content = apply_candidate(&share, content.build_write(SEGMENT_LIMIT - 1, SEGMENT_LIMIT));
    running.checkpoint_all().await;
    content.verify_version(&share).unwrap();
    let used_bytes = running.store.get_usage().used_bytes;
    content = apply_candidate(&share, content.build_hole(5, SEGMENT_LIMIT));
    running.checkpoint_all().await;
    assert!(running.store.get_usage().used_bytes < used_bytes - 2_900_000);
    content.verify_version(&share).unwrap();
}

struct MountGuard<'a>(&'a Path);

impl Drop for MountGuard<'_> {
    fn drop(&mut self) {
        drop(Command::new("umount").arg("--lazy").arg(self.0).status());
    }
}

#[tokio::test]
async fn store_commits_and_restarts_on_a_full_btrfs() {
    let directory = tempfile::tempdir().unwrap();
    let script =
        "truncate -s 128M image && mkfs.btrfs -q image && mkdir disk && mount -o loop image disk";
    let status = Command::new("sh").args(["-c", script]).current_dir(&directory).status();
    if !status.unwrap().success() {
        return eprintln!("skipped: this user or kernel cannot mount btrfs");
    }
    let mount_point = directory.path().join("disk");
    let (_guard, data_directory) = (MountGuard(&mount_point), mount_point.join("data"));
    let mut running = open_store(&data_directory).await;
    running.create_share(FILE_ID);
    let mut filler = File::create(mount_point.join("filler")).unwrap();
    for number in 0..3 {
        while filler.write_all(&[1; 64 << 10]).is_ok() {}
        while filler.write_all(&[1; 4096]).and_then(|()| filler.sync_all()).is_ok() {}
        running.get_share().lock().set_control(vec![number].into()).unwrap();
        running.sync_share(&running.get_share()).await;
        running.kill_process().await;
        running = open_store(&data_directory).await;
        assert_eq!(running.get_share().lock().get_control()[..], [number]);
    }
}

/// On a full btrfs that would fail. It has no direct sectors, and neither has tmpfs.
#[test]
fn opening_a_buffered_data_file_does_not_extend_it() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    std::fs::write(directory.path().join("records.0"), [1; 512]).unwrap();
    let file = FileSystemDisk::open(directory.path()).unwrap().open_data_file("records.0").unwrap();
    assert_eq!(file.get_length().unwrap(), 512);
}
