//! What remains of a rewrite whose process is killed, and whose unlock ends one.

use std::io;
use std::sync::Arc;

use fuser::{Errno, INodeNo, LockOwner, LockType, XattrFlags};
use futures::future::BoxFuture;
use libc::{O_CREAT, O_RDWR, O_TRUNC, O_WRONLY};
use tokio::time::sleep;
use truckee_mount::{CloseCause, Kernel, LockKind, LockRequest, ProcessId, ThreadId};

use crate::history::read_versions;
use crate::page_cache::{SECOND, run_with_page_cache};
use crate::process::Process;
use crate::support::EmptyKernel;

pub const SURVIVOR_PID: u32 = 100;

/// A kernel in which each `close` is that of a killed process, unless it is unmapped or has that PID.
/// The parent of each process has the next lower PID.
pub struct KillingKernel;

impl Kernel for KillingKernel {
    fn invalidate_attributes(&self, number: INodeNo) -> io::Result<()> {
        EmptyKernel.invalidate_attributes(number)
    }

    fn refresh_size(&self, number: INodeNo) -> BoxFuture<'static, io::Result<Option<u64>>> {
        EmptyKernel.refresh_size(number)
    }

    fn invalidate_pages(&self, number: INodeNo) -> BoxFuture<'static, io::Result<()>> {
        EmptyKernel.invalidate_pages(number)
    }

    fn get_process_id(&self, thread_id: ThreadId) -> ProcessId {
        EmptyKernel.get_process_id(thread_id)
    }

    fn get_parent_pid(&self, pid: u32) -> Option<u32> {
        (pid > 1).then(|| pid - 1)
    }

    fn find_close_cause(&self, ThreadId(pid): ThreadId) -> CloseCause {
        match pid {
            0 => CloseCause::Unknown,
            SURVIVOR_PID => CloseCause::Call,
            _ => CloseCause::Signal,
        }
    }
}

#[test]
fn kill_does_not_undo_an_ftruncate() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        let log = Process::new(&volume, 1).open_file("file", O_RDWR).await.unwrap();
        log.set_size(0).await.and(log.write_bytes(0, "record").await).unwrap();
        log.close_file().await.unwrap();
        assert_eq!(mounts.read_remotely("file").await, "record");
        assert_eq!(read_versions(mounts, "file").await, ["old"]);
    });
}

#[test]
fn killed_save_under_an_fcntl_lock_keeps_the_old_contents() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        let saver = Process::new(&volume, 1);
        let locked = saver.open_file("file", O_RDWR).await.unwrap();
        let lock = LockRequest::for_whole_file(LockKind::Posix, LockOwner(0), LockType::Write, 1);
        volume.set_lock(locked.handle, lock, true, Default::default()).await.unwrap();
        let output = saver.open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
        output.write_bytes(0, "prefix").await.unwrap();
        _ = (locked.close_file().await, output.close_file().await);
        assert_eq!(mounts.read_remotely("file").await, "old");
    });
}

#[test]
fn truncation_of_a_locked_databases_journal_is_visible_at_once() {
    run_with_page_cache(async |mounts| {
        mounts.create_file("file-journal", "undo records").await;
        let process = Process::new(&mounts.local, 1);
        process.open_file("file", O_RDWR).await.unwrap().lock_file().await;
        let journal = process.open_file("file-journal", O_RDWR | O_CREAT).await.unwrap();
        journal.set_size(0).await.unwrap();
        assert_eq!(mounts.read_remotely("file-journal").await, "");
    });
}

#[test]
fn unlock_ends_only_its_holders_rewrite() {
    run_with_page_cache(async |mounts| {
        for (saver_pid, expected) in [(2, "old"), (1, "1")] {
            let lock = Process::new(&mounts.local, 1).open_file("file", O_RDWR).await.unwrap();
            lock.lock_file().await;
            let saver = Process::new(&mounts.local, saver_pid);
            let output = saver.open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
            output.write_bytes(0, &saver_pid.to_string()).await.unwrap();
            lock.unlock_file().await;
            assert_eq!(mounts.read_remotely("file").await, expected);
            output.close_file().await.and(lock.close_file().await).unwrap();
            assert_eq!(mounts.read_remotely("file").await, saver_pid.to_string());
        }
    });
}

#[test]
fn repeated_killed_redirections_keep_the_complete_version() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        for _ in 0..5 {
            let shell = Process::new(&volume, SURVIVOR_PID);
            let output = shell.open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
            output.flush_file().await.and(output.write_bytes(0, "prefix").await).unwrap();
            // A child has inherited the descriptor.
            volume.flush_handle(output.handle, LockOwner(1), ThreadId(1)).await.unwrap();
            output.close_file().await.unwrap();
        }
        sleep(SECOND).await;
        assert_eq!(read_versions(mounts, "file").await.last().unwrap(), "old");
    });
}

#[test]
fn killed_rewrite_discards_only_its_own_extended_attribute_changes() {
    run_with_page_cache(async |mounts| {
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        let number = volume.look_up_entry(INodeNo::ROOT, b"file", ThreadId(1)).await.unwrap().ino;
        let set_attribute = async |pid, name: &str, value: Option<&[u8]>| {
            let (value, flags) = (value.map(Vec::from), XattrFlags::empty());
            let change =
                volume.set_extended_attribute(number, name.into(), value, flags, ThreadId(pid));
            Box::pin(change).await.map_err(|failure| failure.0)
        };
        let list_names = async || volume.list_extended_attributes(number).await.unwrap();
        let read_sum = async || volume.get_extended_attribute(number, b"user.sum").await.unwrap();
        for name in ["user.removed", "user.sum"] {
            set_attribute(1, name, Some(b"old")).await.unwrap();
        }
        let file = Process::new(&volume, 1).open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
        file.write_bytes(0, "new").await.unwrap();
        let large_value = vec![7; 65536];
        set_attribute(1, "user.sum", Some(&large_value)).await.unwrap();
        set_attribute(1, "user.removed", None).await.unwrap();
        assert_eq!(set_attribute(1, "user.removed", None).await, Err(Errno::ENODATA));
        for pid in [1, SURVIVOR_PID] {
            assert_eq!(
                set_attribute(pid, "user.large", Some(&large_value)).await,
                Err(Errno::ENOSPC)
            );
        }
        set_attribute(SURVIVOR_PID, "user.tag", Some(b"red")).await.unwrap();
        assert_eq!(list_names().await, b"user.sum\0user.tag\0");
        assert!(read_sum().await == large_value);

        _ = file.close_file().await;
        assert_eq!(mounts.read_remotely("file").await, "old");
        assert_eq!(list_names().await, b"user.removed\0user.sum\0user.tag\0");
        assert_eq!(read_sum().await, b"old");
    });
}

#[test]
fn open_that_fails_after_the_reply_keeps_the_old_contents() {
    run_with_page_cache(async |mounts| {
        let saver = Process::new(&mounts.local, 1);
        let file = saver.open_file("file", O_WRONLY | O_TRUNC).await.unwrap();
        mounts.local.release_file(file.handle).await;
        sleep(3 * SECOND).await;
        assert_eq!(mounts.read_remotely("file").await, "old");
    });
}

#[test]
fn killed_save_leaves_an_empty_file_empty() {
    run_with_page_cache(async |mounts| {
        mounts.create_file("frame", "").await;
        let volume = mounts.fixture.start_volume_with_kernel(Arc::new(KillingKernel)).await;
        assert_eq!(Process::new(&volume, 1).write_file("frame", "prefix").await, Err(Errno::EIO));
        assert_eq!(mounts.read_remotely("frame").await, "");
    });
}
