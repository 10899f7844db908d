//! A program that asks for the size and then tries to lock, as HDF5 does, relies on no outdated size.

use std::time::Duration;

use fuser::{Errno, LockOwner, LockType};
use libc::{O_CREAT, O_EXCL, O_RDWR};
use tokio::time::sleep;
use truckee_mount::{LockKind, LockRequest};

use crate::process::{File, Process, Result, run_on_two_mounts};

async fn try_lock(locker: Process<'_>, file: &File<'_>, lock: LockRequest) -> Result {
    let request = locker.volume.set_lock(file.handle, lock, false, Default::default());
    Box::pin(request).await.map_err(|failure| failure.0)
}

fn build_lock(kind: LockKind) -> LockRequest {
    LockRequest::for_whole_file(kind, LockOwner(1), LockType::Write, 1)
}

/// Returns a descriptor of `f` whose `fstat` has missed the header that `creator` has since committed.
async fn open_during_creation<'a>(opener: Process<'a>, creator: Process<'_>) -> File<'a> {
    let created = creator.open_file("f", O_RDWR | O_CREAT | O_EXCL).await.unwrap();
    created.lock_file().await;
    created.write_bytes(0, "header").await.unwrap();
    let file = opener.open_file("f", O_RDWR).await.unwrap();
    assert_eq!(file.get_size().await, Ok(0));
    created.close_file().await.unwrap();
    file
}

#[test]
fn first_lock_fails_once_if_the_last_holder_has_changed_the_size_of_its_fstat() {
    for lock in [LockKind::Flock, LockKind::Posix].map(build_lock) {
        for pid in [1, 0] {
            run_on_two_mounts(async |local, remote| {
                let local = Process::new(local.volume, pid);
                let file = open_during_creation(local, remote).await;
                assert_eq!(try_lock(local, &file, lock).await, Err(Errno::EAGAIN));
                let other_file = remote.open_file("f", O_RDWR).await.unwrap();
                try_lock(remote, &other_file, lock).await.unwrap();
                other_file.close_file().await.unwrap();
                assert_eq!(try_lock(local, &file, lock).await, Ok(()));
            });
        }
    }
}

#[test]
fn first_lock_fails_however_long_after_the_fstat_it_comes() {
    run_on_two_mounts(async |local, remote| {
        let file = open_during_creation(local, remote).await;
        sleep(Duration::from_secs(60)).await;
        assert_eq!(try_lock(local, &file, build_lock(LockKind::Flock)).await, Err(Errno::EAGAIN));
    });
}

#[test]
fn free_lock_is_granted_unless_it_follows_an_outdated_size() {
    for case in ["second fstat", "byte range"] {
        run_on_two_mounts(async |local, remote| {
            let (file, mut lock) =
                (open_during_creation(local, remote).await, build_lock(LockKind::Posix));
            match case {
                "second fstat" => assert_eq!(file.get_size().await, Ok(6)),
                _ => (lock.start, lock.end) = (1 << 30, 1 << 30),
            }
            assert_eq!(try_lock(local, &file, lock).await, Ok(()), "{case}");
        });
    }
}
