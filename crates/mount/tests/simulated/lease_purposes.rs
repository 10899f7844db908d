//! Other clients tell a lock from the lease of an append or of an open writer.

use std::time::Duration;

use fuser::LockType::{Read, Unlock, Write};
use fuser::{LockOwner, LockType};
use libc::{O_APPEND, O_RDONLY, O_RDWR};
use tokio::join;
use tokio::time::{Instant, sleep};
use truckee_client::{Edit, Error, File, LeaseMode, LeasePurpose};
use truckee_mount::{LockKind, LockRequest};

use crate::page_cache::{SECOND, run_with_page_cache};
use crate::process::Process;
use crate::support::Descriptor;

/// Returns whether `F_GETLK` for `lock_type` through `file` reports a lock.
async fn has_conflict(file: &Descriptor<'_>, lock_type: LockType) -> bool {
    let request = LockRequest::for_whole_file(LockKind::Posix, LockOwner(9), lock_type, 9);
    file.volume.get_lock(file.handle, request).await.unwrap().is_some()
}

/// Asserts that `edit` fails as locked within `max_seconds`.
async fn assert_refused(file: &File, edit: Edit, max_seconds: u32) {
    let start_time = Instant::now();
    let (result, duration) = (file.commit(edit).await, start_time.elapsed());
    assert!(matches!(result, Err(Error::Leased { .. })), "{result:?}");
    assert!(duration < max_seconds * SECOND, "the edit has waited for {duration:?}");
}

#[test]
fn append_does_not_queue_behind_a_lock_of_the_library() {
    run_with_page_cache(async |mounts| {
        let holder = mounts.open_with_library("file").await;
        let _lease = holder.acquire_lease(LeaseMode::Exclusive).await.unwrap();
        assert_refused(&mounts.open_with_library("file").await, Edit::new().append("x"), 1).await;
    });
}

#[test]
fn queued_append_fails_once_the_holder_takes_a_lock() {
    run_with_page_cache(async |mounts| {
        let writer = mounts.open_file("file", O_RDWR).await;
        writer.write_bytes(0, "new").await.unwrap();
        let file = mounts.open_with_library("file").await;
        let lock_later = async {
            sleep(SECOND).await;
            writer.set_lock(1, Write).await.unwrap();
        };
        join!(assert_refused(&file, Edit::new().append("x"), 2), lock_later);
    });
}

#[test]
fn write_at_an_offset_does_not_queue_behind_an_open_writer() {
    run_with_page_cache(async |mounts| {
        let writer = mounts.open_file("file", O_RDWR).await;
        writer.write_bytes(0, "new").await.unwrap();
        assert_refused(&mounts.open_with_library("file").await, Edit::new().write(0, "x"), 1).await;
    });
}

#[test]
fn library_writes_and_truncates_beside_a_mount_that_keeps_appending() {
    run_with_page_cache(async |mounts| {
        let log = Descriptor::open_file(&mounts.remote, "file", O_RDWR | O_APPEND).await;
        let file = mounts.open_with_library("file").await;
        let append_records = async {
            loop {
                log.write_bytes(0, vec![b'm'; 300]).await.unwrap();
            }
        };
        let edit_file = async {
            for edit in [Edit::new().write(0, "x"), Edit::new().set_size(1)].iter().cycle().take(20)
            {
                sleep(SECOND).await;
                file.commit(edit.clone().retry_on_conflict()).await.unwrap();
            }
        };
        tokio::select! { biased; () = edit_file => {}, () = append_records => {} }
    });
}

#[test]
fn test_for_a_read_lock_ignores_a_writer_only_while_it_has_no_lock() {
    run_with_page_cache(async |mounts| {
        let reader = Descriptor::open_file(&mounts.remote, "file", O_RDONLY).await;
        let writer = mounts.open_file("file", O_RDWR).await;
        writer.write_bytes(0, "new").await.unwrap();
        for _ in 0..2 {
            assert!(!has_conflict(&reader, Read).await && has_conflict(&reader, Write).await);
            writer.set_lock(1, Write).await.unwrap();
            assert!(has_conflict(&reader, Read).await);
            writer.set_lock(1, Unlock).await.unwrap();
            sleep(3 * SECOND).await;
        }
    });
}

#[test]
fn test_for_a_read_lock_finds_a_library_lock_that_joins_the_lease_of_an_edit() {
    run_with_page_cache(async |mounts| {
        let reader = Descriptor::open_file(&mounts.remote, "file", O_RDONLY).await;
        let file = mounts.open_with_library("file").await;
        let editor = file.to_lease_purpose(LeasePurpose::SingleEdit);
        let _edit_lease = editor.acquire_lease(LeaseMode::Exclusive).await.unwrap();
        assert!(!has_conflict(&reader, Read).await);
        let _lease = file.acquire_lease(LeaseMode::Exclusive).await.unwrap();
        assert!(has_conflict(&reader, Read).await);
    });
}

/// Bug 374: a queued edit checks the holder every 0.5 s.
#[test]
#[should_panic(expected = "the append has gone to the trash after a lock of 0ns")]
fn queued_append_fails_after_a_lock_under_which_its_file_is_removed() {
    for lock_duration in [SECOND, Duration::ZERO] {
        run_with_page_cache(async |mounts| {
            let holder = Process::new(&mounts.local, 1);
            let writer = holder.open_file("file", O_RDWR).await.unwrap();
            writer.write_bytes(0, "new").await.unwrap();
            let file = mounts.open_with_library("file").await;
            let remove_under_lock = async {
                sleep(SECOND * 11 / 10).await;
                writer.lock_file().await;
                holder.remove_file("file").await.unwrap();
                sleep(lock_duration).await;
                writer.unlock_file().await;
                writer.close_file().await.unwrap();
            };
            let (result, ()) = join!(file.commit(Edit::new().append("x")), remove_under_lock);
            assert!(
                result.is_err(),
                "the append has gone to the trash after a lock of {lock_duration:?}"
            );
        });
    }
}
