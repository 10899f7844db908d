//! `--pin` hides no earlier change of its own mount, and answers no read under a lock from an old version.

use fuser::{Errno, LockType};
use libc::{O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};
use truckee_mount::ThreadId;

use crate::page_cache::run_with_page_cache;
use crate::process::Process;
use crate::support::Descriptor;

#[test]
fn pinned_open_sees_an_unfinished_rewrite_without_publishing_it() {
    run_with_page_cache(async |mounts| {
        let (_, volume) = mounts.start_pinning_volume().await;
        let process = Process::new(&volume, 1);
        let earlier_reader = process.open_file("file", O_RDONLY).await.unwrap();
        let writer = process.open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
        writer.write_bytes(0, "newer").await.unwrap();
        assert_eq!(process.read_file("file").await, "newer");
        assert_eq!(earlier_reader.read_bytes(0, 9).await.unwrap(), "old");
        assert_eq!(mounts.read_remotely("file").await, "old");
    });
}

#[test]
fn pinned_open_sees_earlier_stores_into_a_mapping() {
    run_with_page_cache(async |mounts| {
        let (pages, volume) = mounts.start_pinning_volume().await;
        let mapped = Descriptor::open_file(&volume, "file", O_RDWR).await;
        pages.store_bytes(&mapped, 0, "new").await;
        assert_eq!(Process::new(&volume, 1).read_file("file").await, "new");
    });
}

#[test]
fn read_under_a_lock_fails_if_its_pin_is_outdated() {
    run_with_page_cache(async |mounts| {
        let (_, volume) = mounts.start_pinning_volume().await;
        let open_file = |pid| Descriptor::open_in_process(&volume, "file", O_RDONLY, ThreadId(pid));
        let (locked, same_process) = (open_file(1).await, open_file(1).await);
        let bystander = open_file(2).await;
        locked.set_lock(1, LockType::Read).await.unwrap();
        assert_eq!(locked.read_bytes(0, 9).await, "old");
        locked.set_lock(1, LockType::Unlock).await.unwrap();
        mounts.write_remotely("file", 0, "new").await;
        locked.set_lock(1, LockType::Read).await.unwrap();
        for file in [&locked, &same_process] {
            assert_eq!(file.try_read(0, 9).await, Err(Errno::ESTALE));
        }
        assert_eq!(bystander.read_bytes(0, 9).await, "old");
        assert_eq!(Process::new(&volume, 1).read_file("file").await, "new");
    });
}
