//! Calls that the kernel splits into several requests.

use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::Errno;
use libc::{O_RDONLY, O_SYNC, O_WRONLY};
use tokio::time::{sleep, timeout};
use truckee_mount::{MAX_REQUEST_BYTES, ThreadId};
use truckee_testkit::run_simulation;

use crate::page_cache::run_with_page_cache;
use crate::process::Process;
use crate::support::{Descriptor, Fixture};

const MIB: u64 = MAX_REQUEST_BYTES as u64;
/// It exceeds the delay of a background commit, and the longest gap within a read.
const LONG_GAP: Duration = Duration::from_millis(1500);

/// Sets the first byte of each of the first three MiB to `value`.
async fn write_markers(writer: &Descriptor<'_>, value: u8) {
    for index in 0..3 {
        writer.write_bytes(index * MIB, vec![value]).await.unwrap();
    }
}

async fn read_marker(reader: &Descriptor<'_>, index: u64) -> Result<u8, Errno> {
    Ok(reader.try_read(index * MIB, MIB as u32).await?[0])
}

#[test]
fn background_commit_avoids_ending_at_a_maximal_request_for_a_limited_time() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (local, remote) = (fixture.start_volume().await, fixture.start_volume().await);
        let writer = Descriptor::create_file(&local, "file", O_WRONLY).await;
        let reader = Descriptor::open_file(&remote, "file", O_RDONLY).await;
        writer.write_bytes(0, vec![1; MAX_REQUEST_BYTES]).await.unwrap();
        sleep(LONG_GAP).await;
        assert_eq!(reader.read_bytes(0, 1).await, "");
        writer.write_bytes(MIB, vec![1; 300]).await.unwrap();
        sleep(LONG_GAP).await;
        assert_eq!(reader.read_bytes(MIB - 1, 999).await.len(), 301);

        writer.write_bytes(0, vec![2; MAX_REQUEST_BYTES]).await.unwrap();
        sleep(5 * LONG_GAP).await;
        assert_eq!(reader.read_bytes(0, 1).await[0], 2);
    });
}

#[test]
fn only_a_request_after_a_maximal_one_continues_its_version() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (local, remote) = (fixture.start_volume().await, fixture.start_volume().await);
        let writer = Descriptor::create_file(&remote, "file", O_WRONLY | O_SYNC).await;
        let reader = Descriptor::open_file(&local, "file", O_RDONLY).await;
        write_markers(&writer, 1).await;
        assert_eq!(read_marker(&reader, 0).await, Ok(1));
        write_markers(&writer, 2).await;
        assert_eq!(read_marker(&reader.to_inherited(2), 1).await, Ok(2));
        assert_eq!(read_marker(&reader, 1).await, Ok(1));
        sleep(LONG_GAP).await;
        assert_eq!(read_marker(&reader, 2).await, Err(Errno::EINTR));
        assert_eq!(read_marker(&reader, 2).await, Ok(2));

        // A change of other bytes never interrupts.
        assert_eq!(read_marker(&reader, 0).await, Ok(2));
        writer.write_bytes(MIB, vec![3]).await.unwrap();
        sleep(LONG_GAP).await;
        assert_eq!(read_marker(&reader, 1).await, Ok(3));

        assert_eq!(reader.read_bytes(0, 1020 << 10).await[0], 2);
        writer.write_bytes(0, vec![4; MAX_REQUEST_BYTES]).await.unwrap();
        assert_eq!(reader.read_bytes(1020 << 10, 1).await[0], 4);
    });
}

/// A read under the mount's lease pins no version.
#[test]
fn read_continues_after_its_unpinned_version_is_dropped() {
    let gap = Duration::from_secs(30);
    for edited_index in [0, 1] {
        run_simulation(async {
            let fixture = Fixture::start().await;
            let (local, remote) = (fixture.start_volume().await, fixture.start_volume().await);
            let holder = Descriptor::create_file(&local, "file", O_WRONLY | O_SYNC).await;
            let reader = Descriptor::open_file(&local, "file", O_RDONLY).await.to_inherited(2);
            write_markers(&holder, 1).await;
            assert_eq!(read_marker(&reader, 0).await, Ok(1));
            holder.close_file().await;
            holder.release_file().await;
            let writer = Descriptor::open_file(&remote, "file", O_WRONLY | O_SYNC).await;
            writer.write_bytes(edited_index * MIB, vec![2]).await.unwrap();
            sleep(gap).await;
            let mut result = read_marker(&reader, 1).await;
            if result == Err(Errno::EINTR) {
                result = read_marker(&reader, 1).await;
            }
            assert_eq!(result, Ok(1 + edited_index as u8));
        });
    }
}

#[test]
fn threads_outside_the_pid_namespace_never_continue_in_each_others_version() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (local, remote) = (fixture.start_volume().await, fixture.start_volume().await);
        let writer = Descriptor::create_file(&remote, "file", O_WRONLY | O_SYNC).await;
        let reader = Descriptor::open_file(&local, "file", O_RDONLY).await;
        let reader = reader.to_inherited(ThreadId::UNMAPPED.0);
        for value in [1, 2] {
            write_markers(&writer, value).await;
            assert_eq!(read_marker(&reader, 0).await, Ok(value));
        }
        for expected in [Err(Errno::EINTR), Err(Errno::EINTR), Ok(2)] {
            assert_eq!(read_marker(&reader, 1).await, expected);
        }
    });
}

/// Each truncation holds the kernel's lock of its inode, so the mount can take neither.
#[test]
fn truncations_through_two_inodes_do_not_wait_for_each_other() {
    run_with_page_cache(async |mounts| {
        let local = Process::new(&mounts.local, 1);
        let older = local.open_file("file", O_WRONLY).await.unwrap();
        Process::new(&mounts.remote, 3).rename_file("file", "moved").await.unwrap();
        let newer = Process::new(&mounts.local, 2).open_file("moved", O_WRONLY).await.unwrap();
        let _guard = mounts.pages.inode_lock.lock().await;
        for file in [&older, &newer] {
            file.write_bytes(0, &"x".repeat(1000)).await.unwrap();
        }
        let truncations = async { tokio::join!(older.set_size(0), newer.set_size(0)) };
        assert_eq!(timeout(Duration::from_secs(60), truncations).await, Ok((Ok(()), Ok(()))));
    });
}

#[test]
fn large_write_stays_whole_if_the_mount_cannot_take_the_lock_of_its_inode() {
    run_with_page_cache(async |mounts| {
        mounts.pages.is_unreachable.store(true, Ordering::Relaxed);
        let writer = mounts.open_file("file", O_WRONLY).await;
        for index in 0..20 {
            writer.write_bytes(index * MIB, vec![1; MAX_REQUEST_BYTES]).await.unwrap();
            sleep(LONG_GAP / 3).await;
            assert_eq!(mounts.read_remotely("file").await, "old", "after request {index}");
        }
        sleep(4 * LONG_GAP).await;
        assert_eq!(mounts.read_remotely("file").await[0], 1);
    });
}

/// Bug 137: only the inode's lock shows the end of a call.
#[test]
#[should_panic(expected = "part of the call is committed")]
fn stalled_write_stays_whole_if_the_mount_cannot_take_the_lock_of_its_inode() {
    run_with_page_cache(async |mounts| {
        mounts.pages.is_unreachable.store(true, Ordering::Relaxed);
        let writer = mounts.open_file("file", O_WRONLY).await;
        let _call = mounts.pages.inode_lock.lock().await;
        writer.write_bytes(0, vec![1; MAX_REQUEST_BYTES]).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        assert!(mounts.read_remotely("file").await == "old", "part of the call is committed");
    });
}
