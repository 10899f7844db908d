//! Rewrites that wait on the local disk.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use bytes::Bytes;
use fuser::Errno;
use libc::{O_RDWR, O_TRUNC};
use truckee_mount::UnsavedChanges;

use crate::page_cache::{TwoMounts, run_with_page_cache, try_close};
use crate::support::Descriptor;

const MIB: u64 = 1 << 20;
const BLOCK_COUNT: u64 = 50;

/// Rewrites `file` in descending order, so that no upload starts. Also returns a path of its spill file.
async fn start_spilled_rewrite(mounts: &TwoMounts) -> (Descriptor<'_>, PathBuf) {
    let (file, data) =
        (mounts.open_file("file", O_RDWR | O_TRUNC).await, Bytes::from(vec![7; MIB as usize]));
    for index in (0..BLOCK_COUNT).rev() {
        file.write_bytes(index * MIB, data.clone()).await.unwrap();
    }
    let is_spill_file = |path: &PathBuf| {
        path.read_link().is_ok_and(|it| it.starts_with(mounts.fixture.recovery_directory.path()))
    };
    let mut paths = fs::read_dir("/proc/self/fd").unwrap().flatten().map(|entry| entry.path());
    (file, paths.find(is_spill_file).expect("the rewrite is spilled"))
}

#[test]
fn corrupted_spill_file_is_neither_read_nor_committed_nor_recovered() {
    run_with_page_cache(async |mounts| {
        let (file, spill_path) = start_spilled_rewrite(mounts).await;
        let spill_file = fs::File::options().write(true).open(spill_path).unwrap();
        spill_file.write_all_at(&[0; 4096], 3 * MIB).unwrap();
        assert_eq!(file.try_read(3 * MIB, 1).await, Err(Errno::EIO));
        assert_eq!(file.sync_file().await, Err(Errno::EIO));
        assert_eq!(try_close(&file).await, Err(Errno::EIO));
        assert_eq!(mounts.read_remotely("file").await, "old");
        assert!(UnsavedChanges::load(&mounts.list_recovery_directories()[0]).is_err());
    });
}

#[test]
fn stop_keeps_the_spill_file_without_a_copy() {
    run_with_page_cache(async |mounts| {
        let (file, spill_path) = start_spilled_rewrite(mounts).await;
        let spill_inode = spill_path.metadata().unwrap().ino();
        file.write_bytes(3 * MIB + 1, "patch").await.unwrap();
        assert_eq!(mounts.local.shut_down().await, 1);

        let directory = &mounts.list_recovery_directories()[0];
        let status = directory.join("data").metadata().unwrap();
        assert_eq!((status.ino(), status.mode() & 0o777), (spill_inode, 0o600));
        let mut expected = vec![7; (BLOCK_COUNT * MIB) as usize];
        expected[3 * MIB as usize + 1..][..5].copy_from_slice(b"patch");
        let changes = UnsavedChanges::load(directory).unwrap();
        assert!(changes.is_whole_file());
        assert!(changes.read_data(0..changes.get_size()).unwrap() == expected);
    });
}
