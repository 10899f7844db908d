//! Writes that the kernel splits into several requests, beside another mount.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, INodeNo, LockType, OpenFlags, RenameFlags, WriteFlags};
use futures::future::join_all;
use libc::{O_APPEND, O_RDONLY, O_SYNC, O_TRUNC, O_WRONLY};
use tokio::join;
use tokio::time::{Instant, sleep};
use truckee_client::{Edit, LeaseMode};
use truckee_mount::{MAX_REQUEST_BYTES, MAX_WRITE_BYTES, ThreadId, Volume};

use crate::page_cache::{PageCache, SECOND, TwoMounts, run_with_page_cache};
use crate::support::{Descriptor, ROUND_TRIP};

const MIB: u64 = MAX_REQUEST_BYTES as u64;

/// Sends the requests of one call, which have `lengths` and are each followed by `pause`.
async fn write_call(
    (kernel, file): (&PageCache, &Descriptor<'_>),
    (mut offset, value): (u64, u8),
    lengths: &[u64],
    pause: Duration,
) {
    let (_guard, data) = (kernel.inode_lock.lock().await, Bytes::from(vec![value; MIB as usize]));
    for length in lengths {
        file.write_bytes(offset, data.slice(..*length as usize)).await.unwrap();
        offset += length;
        sleep(pause).await;
    }
}

async fn open_log(volume: &Volume) -> Descriptor<'_> {
    Descriptor::open_file(volume, "log", O_WRONLY | O_APPEND).await
}

/// Returns the value and the length of each run of equal bytes in `name`.
async fn list_runs(mounts: &TwoMounts, name: &str) -> Vec<(u8, u64)> {
    let file = Descriptor::open_file(&mounts.remote, name, O_RDONLY).await;
    let mut runs: Vec<(u8, u64)> = Vec::new();
    for offset in (0..).step_by(MAX_REQUEST_BYTES) {
        let data = file.read_bytes(offset, MIB as u32).await;
        if data.is_empty() {
            break;
        }
        for run in data.chunk_by(u8::eq) {
            match runs.last_mut().filter(|last| last.0 == run[0]) {
                Some(last) => last.1 += run.len() as u64,
                None => runs.push((run[0], run.len() as u64)),
            }
        }
    }
    file.release_file().await;
    runs
}

#[test]
fn large_append_is_not_interleaved() {
    let [unaligned, aligned] = [[MIB - 16, MIB, MIB, 17], [MIB; 4]];
    for (lengths, pause) in
        [(unaligned, Duration::ZERO), (aligned, SECOND / 4), (unaligned, SECOND)]
    {
        for other_lengths in [&[1][..], &[MIB, MIB]] {
            run_with_page_cache(async |mounts| {
                mounts.create_file("log", "").await;
                let (other_kernel, other_volume) = mounts.start_volume().await;
                let (first, second) =
                    (open_log(&mounts.local).await, open_log(&other_volume).await);
                let append_later = async {
                    sleep(SECOND / 20).await;
                    write_call((&other_kernel, &second), (0, 2), other_lengths, Duration::ZERO)
                        .await;
                };
                join!(write_call((&mounts.pages, &first), (0, 1), &lengths, pause), append_later);
                let expected = [(1, lengths.iter().sum()), (2, other_lengths.iter().sum())];
                assert_eq!(list_runs(mounts, "log").await, expected);
                assert_eq!(mounts.open_with_library("log").await.list_leases().await.unwrap(), []);
            });
        }
    }
}

#[test]
fn maximal_appends_keep_no_other_mount_out_for_long() {
    run_with_page_cache(async |mounts| {
        mounts.create_file("log", "").await;
        let end_time = Instant::now() + 7 * SECOND;
        let append_repeatedly = async |length| {
            let (kernel, volume) = mounts.start_volume().await;
            let log = open_log(&volume).await;
            while Instant::now() < end_time {
                write_call((&kernel, &log), (0, 1), &[length], SECOND / 10).await;
            }
        };
        join_all([MIB, MIB, MIB - 16, MIB - 16, 1].map(append_repeatedly)).await;
    });
}

/// What another mount sees at a moment is what a crash of this one would leave.
#[test]
fn large_or_slow_write_is_committed_whole() {
    // The second call exceeds the mount's memory budget.
    for (request_count, pause) in [(50, Duration::ZERO), (270, Duration::ZERO), (8, SECOND)] {
        run_with_page_cache(async |mounts| {
            let file = mounts.open_file("file", O_WRONLY).await;
            let (observer, old_runs) =
                (mounts.open_with_library("file").await, list_runs(mounts, "file").await);
            let old_version = observer.get_status().await.unwrap().version;
            let guard = mounts.pages.inode_lock.lock().await;
            let data = Bytes::from(vec![1; MAX_REQUEST_BYTES]);
            for index in 0..request_count {
                file.write_bytes(index * MIB, data.clone()).await.unwrap();
                // Another thread's write does not end the call.
                if index == 1 {
                    file.to_inherited(2).write_bytes(0, vec![1]).await.unwrap();
                }
                sleep(pause).await;
            }
            sleep(2 * SECOND).await;
            assert_eq!(list_runs(mounts, "file").await, old_runs, "part of the call is committed");
            drop(guard);
            sleep(5 * SECOND).await;
            let status = observer.get_status().await.unwrap();
            assert_eq!(
                (status.version, status.size),
                (old_version.get_next(), request_count * MIB)
            );
            assert_eq!(observer.read(status.size - 2, 2).await.unwrap().data[..], [1, 1]);
        });
    }
}

/// A page fault in the caller's buffer can delay the next request for any time.
#[test]
fn acknowledgement_fails_instead_of_committing_part_of_a_stalled_call() {
    run_with_page_cache(async |mounts| {
        mounts.create_file("image", "").await;
        let file = mounts.open_file("image", O_WRONLY).await;
        let sync_later = async {
            sleep(SECOND).await;
            let result = mounts.local.sync_volume().await.map_err(|failure| failure.0);
            assert_eq!(list_runs(mounts, "image").await, [], "part of the call is committed");
            assert_eq!(result, Err(Errno::EIO));
        };
        join!(write_call((&mounts.pages, &file), (0, 1), &[MIB; 2], 40 * SECOND), sync_later);
        mounts.local.sync_volume().await.unwrap();
        assert_eq!(list_runs(mounts, "image").await, [(1, 2 * MIB)]);
    });
}

#[test]
fn thread_limit_commits_no_part_of_a_call() {
    run_with_page_cache(async |mounts| {
        mounts.create_file("image", "").await;
        let file = mounts.open_file("image", O_WRONLY).await;
        mounts.pages.is_at_thread_limit.store(true, Ordering::Relaxed);
        let check_later = async {
            sleep(8 * SECOND).await;
            assert_eq!(list_runs(mounts, "image").await, [], "part of the call is committed");
            mounts.pages.is_at_thread_limit.store(false, Ordering::Relaxed);
        };
        join!(write_call((&mounts.pages, &file), (0, 1), &[MIB; 12], SECOND), check_later);
        sleep(2 * SECOND).await;
        assert_eq!(list_runs(mounts, "image").await, [(1, 12 * MIB)]);
    });
}

/// Linux sends such requests if `fs.fuse.max_pages_limit` allows them.
#[test]
fn request_of_max_write_bytes_becomes_one_version() {
    for flags in [O_APPEND, O_SYNC] {
        run_with_page_cache(async |mounts| {
            mounts.create_file("log", "").await;
            let (log, observer) = (
                mounts.open_file("log", O_WRONLY | flags).await,
                mounts.open_with_library("log").await,
            );
            let old_version = observer.get_status().await.unwrap().version;
            log.write_bytes(0, vec![1; MAX_WRITE_BYTES]).await.unwrap();
            assert_eq!(observer.get_status().await.unwrap().version, old_version.get_next());
            assert_eq!(list_runs(mounts, "log").await, [(1, MAX_WRITE_BYTES as u64)]);
        });
    }
}

#[test]
fn series_of_maximal_calls_is_committed_in_the_background() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY).await;
        for index in 0..8 {
            write_call((&mounts.pages, &file), (index * MIB, 1), &[MIB], SECOND).await;
        }
        assert!(list_runs(mounts, "file").await[0].1 >= 5 * MIB);
    });
}

fn check_first_request_is_uncommitted(flags: i32) {
    run_with_page_cache(async |mounts| {
        mounts.create_file("log", "").await;
        let (log, _guard) =
            (mounts.open_file("log", flags).await, mounts.pages.inode_lock.lock().await);
        log.write_bytes(0, vec![1; MAX_REQUEST_BYTES]).await.unwrap();
        let runs = list_runs(mounts, "log").await;
        assert_ne!(runs, [(1, MIB)], "part of the call is committed");
        assert_eq!(runs, []);
    });
}

/// A known bug: each request may be the last of its call, whose success is an acknowledgement.
#[test]
#[should_panic(expected = "part of the call is committed")]
fn large_append_is_committed_whole() {
    check_first_request_is_uncommitted(O_WRONLY | O_APPEND);
}

/// A known bug, with the same cause.
#[test]
#[should_panic(expected = "part of the call is committed")]
fn large_synchronous_write_is_committed_whole() {
    check_first_request_is_uncommitted(O_WRONLY | O_SYNC);
}

/// The first request of a `writev` with a header of 16 bytes, and of one with buffers of 20 bytes.
const FIRST_VECTORED_LENGTHS: [u64; 2] = [MIB - 4128, 256 * 20];

fn check_vectored_append(first_length: u64) {
    run_with_page_cache(async |mounts| {
        mounts.create_file("log", "").await;
        let (first, second) = (open_log(&mounts.local).await, open_log(&mounts.remote).await);
        let append_later = async {
            sleep(SECOND / 10).await;
            second.write_bytes(0, vec![2]).await.unwrap();
        };
        let lengths = [first_length, 256, 100];
        join!(write_call((&mounts.pages, &first), (0, 1), &lengths, SECOND), append_later);
        let runs = list_runs(mounts, "log").await;
        assert_ne!(runs, [(1, first_length), (2, 1), (1, 356)], "the appends are interleaved");
        assert_eq!(runs, [(1, first_length + 356), (2, 1)]);
    });
}

#[test]
fn vectored_append_is_not_interleaved() {
    FIRST_VECTORED_LENGTHS.into_iter().for_each(check_vectored_append);
}

#[test]
fn append_of_hundreds_of_tiny_buffers_is_not_interleaved() {
    [256 * 16, 256].into_iter().for_each(check_vectored_append);
}

/// The second append waits until the lease of the first has expired.
#[test]
fn partition_during_a_small_append_fails_no_later_append() {
    run_with_page_cache(async |mounts| {
        mounts.create_file("log", "").await;
        let (first, second) = (open_log(&mounts.local).await, open_log(&mounts.remote).await);
        let network = mounts.fixture.grid.get_network();
        let local_node = network.list_nodes().into_iter().nth_back(1).unwrap();
        let guard = mounts.pages.inode_lock.lock().await;
        first.write_bytes(0, vec![1; 4096]).await.unwrap();
        network.isolate_nodes(&[local_node]);
        drop(guard);
        assert_eq!(second.write_bytes(0, vec![2; 300]).await, Ok(()));
        assert_eq!(list_runs(mounts, "log").await, [(1, 4096), (2, 300)]);
    });
}

#[test]
fn appends_continue_after_a_partition_at_any_point_of_one() {
    for (delay_index, remote_length) in (0..12).zip([1, 300].into_iter().cycle()) {
        run_with_page_cache(async |mounts| {
            mounts.create_file("log", "").await;
            let (first, second) = (open_log(&mounts.local).await, open_log(&mounts.remote).await);
            let network = mounts.fixture.grid.get_network();
            let local_node = network.list_nodes().into_iter().nth_back(1).unwrap();
            let append_in_partition = async {
                sleep(delay_index * SECOND / 2000).await;
                network.isolate_nodes(&[local_node]);
                assert_eq!(second.write_bytes(0, vec![2; remote_length]).await, Ok(()));
                sleep(20 * SECOND).await;
                network.heal_partitions();
                sleep(20 * SECOND).await;
            };
            _ = join!(first.write_bytes(0, vec![1; 300]), append_in_partition);
            assert_eq!(
                first.write_bytes(0, vec![3; 300]).await,
                Ok(()),
                "delay_index={delay_index}"
            );
            assert_eq!(list_runs(mounts, "log").await.last(), Some(&(3, 300)));
            assert!(mounts.list_recovery_directories().is_empty(), "delay_index={delay_index}");
        });
    }
}

/// A short append takes the lease once other leases have refused it for 1 s.
#[test]
fn appends_continue_after_a_partition_at_any_point_of_a_queued_one() {
    for delay_index in 0..12 {
        run_with_page_cache(async |mounts| {
            mounts.create_file("log", "").await;
            let log = open_log(&mounts.local).await;
            let file = mounts.open_with_library("log").await;
            let network = mounts.fixture.grid.get_network();
            let local_node = network.list_nodes().into_iter().nth_back(2).unwrap();
            let lease = file.acquire_lease(LeaseMode::Exclusive).await.unwrap();
            let append_in_partition = async {
                sleep(3 * SECOND).await;
                lease.release().await;
                sleep(delay_index * ROUND_TRIP / 2).await;
                network.isolate_nodes(&[local_node]);
                sleep(20 * SECOND).await;
                file.append(vec![2]).await.unwrap();
                network.heal_partitions();
                sleep(20 * SECOND).await;
            };
            _ = join!(log.write_bytes(0, vec![1]), append_in_partition);
            assert_eq!(log.write_bytes(0, vec![3]).await, Ok(()), "delay_index={delay_index}");
            let runs = list_runs(mounts, "log").await;
            assert!(runs.ends_with(&[(3, 1)]) && runs.iter().all(|run| run.1 == 1), "{runs:?}");
            assert!(mounts.list_recovery_directories().is_empty(), "delay_index={delay_index}");
        });
    }
}

#[test]
fn append_without_a_busy_timeout_waits_for_a_holder_without_a_lock() {
    run_with_page_cache(async |mounts| {
        mounts.create_file("log", "").await;
        let volume = mounts.fixture.start_volume_with_busy_timeout(Duration::ZERO).await;
        let log = open_log(&volume).await;
        let file = mounts.open_with_library("log").await;
        let lease = file.acquire_lease(LeaseMode::Exclusive).await.unwrap();
        let release_later = async {
            sleep(3 * SECOND).await;
            lease.release().await;
        };
        assert_eq!(join!(log.write_bytes(0, vec![1]), release_later).0, Ok(()));
        let holder = open_log(&mounts.remote).await;
        holder.set_lock(1, LockType::Write).await.unwrap();
        sleep(5 * SECOND).await;
        let start_time = Instant::now();
        assert_eq!(log.write_bytes(0, vec![2]).await, Err(Errno::EBUSY));
        assert!(start_time.elapsed() < SECOND, "the append has waited for a lock");
    });
}

#[test]
fn vectored_write_is_committed_whole() {
    for first_length in FIRST_VECTORED_LENGTHS.into_iter().chain([256]) {
        run_with_page_cache(async |mounts| {
            mounts.create_file("image", "").await;
            let file = mounts.open_file("image", O_WRONLY).await;
            let guard = mounts.pages.inode_lock.lock().await;
            file.write_bytes(0, vec![1; first_length as usize]).await.unwrap();
            sleep(3 * SECOND).await;
            assert_eq!(list_runs(mounts, "image").await, [], "part of the call is committed");
            drop(guard);
            sleep(SECOND).await;
            assert_eq!(list_runs(mounts, "image").await, [(1, first_length)]);
        });
    }
}

#[test]
fn append_through_another_inode_follows_a_large_append() {
    run_with_page_cache(async |mounts| {
        let first = mounts.open_file("file", O_WRONLY | O_APPEND).await;
        let (old, new) = ((INodeNo::ROOT, &b"file"[..]), (INodeNo::ROOT, &b"log"[..]));
        mounts.remote.rename_entry(old, new, RenameFlags::empty(), ThreadId(9)).await.unwrap();
        let second = open_log(&mounts.local).await.to_inherited(2);
        let append_later = async {
            sleep(SECOND / 2).await;
            second.write_bytes(0, vec![2]).await.unwrap();
        };
        join!(write_call((&mounts.pages, &first), (0, 1), &[MIB; 3], SECOND), append_later);
        assert_eq!(list_runs(mounts, "log").await[3..], [(1, 3 * MIB), (2, 1)]);
    });
}

/// The calls exceed the limits of an edit, and their edges share segments with the old contents.
#[test]
fn large_writes_of_several_threads_are_committed_whole() {
    const START: u64 = 2 * MIB + 100;
    const SECOND_START: u64 = START + 70 * MIB + 5000;
    run_with_page_cache(async |mounts| {
        mounts.create_file("image", "").await;
        let file = mounts.open_file("image", O_WRONLY).await;
        for offset in [0, 2 * MIB, 72 * MIB] {
            file.write_bytes(offset, vec![9; MAX_REQUEST_BYTES]).await.unwrap();
        }
        file.sync_file().await.unwrap();
        let old_runs = list_runs(mounts, "image").await;
        write_call((&mounts.pages, &file.to_inherited(2)), (7, 2), &[MIB], Duration::ZERO).await;
        let guard = mounts.pages.inode_lock.lock().await;
        let data = [1, 3].map(|value| Bytes::from(vec![value; MAX_REQUEST_BYTES]));
        for index in 0..70 {
            file.write_bytes(START + index * MIB, data[0].clone()).await.unwrap();
            if index >= 60 {
                let offset = SECOND_START + (index - 60) * MIB;
                file.to_inherited(3).write_bytes(offset, data[1].clone()).await.unwrap();
            }
        }
        file.to_inherited(4).write_bytes(2 * MIB + 10, vec![4]).await.unwrap();
        sleep(3 * SECOND).await;
        assert_eq!(list_runs(mounts, "image").await, old_runs, "part of the call is committed");
        drop(guard);
        sleep(10 * SECOND).await;
        let first_runs = [(9, 7), (2, MIB), (0, MIB - 7), (9, 10), (4, 1), (9, 89)];
        let last_runs = [(1, 70 * MIB), (9, 5000), (3, 10 * MIB)];
        assert_eq!(list_runs(mounts, "image").await, [&first_runs[..], &last_runs].concat());
    });
}

#[test]
fn append_that_times_out_behind_a_large_append_changes_nothing() {
    run_with_page_cache(async |mounts| {
        mounts.create_file("log", "").await;
        let (first, second) = (open_log(&mounts.local).await, open_log(&mounts.remote).await);
        let append_later = async {
            sleep(SECOND / 2).await;
            assert_eq!(second.write_bytes(0, vec![2]).await, Err(Errno::EBUSY));
        };
        join!(write_call((&mounts.pages, &first), (0, 1), &[MIB; 24], SECOND), append_later);
        assert_eq!(list_runs(mounts, "log").await, [(1, 24 * MIB)]);
    });
}

/// Linux sends these requests without the lock of the inode.
#[test]
fn other_threads_calls_commit_no_part_of_a_large_write() {
    for call in ["close", "syncfs", "truncating open"] {
        run_with_page_cache(async |mounts| {
            mounts.create_file("image", "").await;
            let open_image =
                |flags| Descriptor::open_in_process(&mounts.local, "image", flags, ThreadId(2));
            let (file, other) =
                (mounts.open_file("image", O_WRONLY).await, open_image(O_WRONLY).await);
            let call_later = async {
                sleep(SECOND / 2).await;
                other.write_bytes(0, vec![2]).await.unwrap();
                match call {
                    "close" => other.close_file().await,
                    "syncfs" => mounts.local.sync_volume().await.unwrap(),
                    _ => {
                        open_image(O_WRONLY | O_TRUNC).await;
                        sleep(2 * SECOND).await;
                    }
                }
                assert_eq!(list_runs(mounts, "image").await, [(2, 1), (1, 3 * MIB)], "{call}");
            };
            join!(write_call((&mounts.pages, &file), (1, 1), &[MIB; 3], SECOND), call_later);
        });
    }
}

/// Writes back one byte of value 2 in each of `page_count` separate pages, from 4 MiB on. Returns the runs
/// from that offset on.
async fn write_back_pages(file: &Descriptor<'_>, page_count: u64) -> Vec<(u8, u64)> {
    let (flags, caller) = ((OpenFlags(0), WriteFlags::FUSE_WRITE_CACHE), ThreadId::UNMAPPED);
    for offset in (0..page_count).map(|index| 4 * MIB + index * 8192) {
        file.volume.write_file(file.handle, offset, vec![2].into(), flags, caller).await.unwrap();
    }
    [(2, 1), (0, 8191)].into_iter().cycle().take(2 * page_count as usize - 1).collect()
}

/// One version cannot hold all of these pages.
#[test]
fn write_back_of_many_pages_commits_no_part_of_a_large_write() {
    for page_count in [1800, 5000] {
        run_with_page_cache(async |mounts| {
            let file = mounts.open_file("file", O_WRONLY).await;
            let guard = mounts.pages.inode_lock.lock().await;
            file.write_bytes(0, vec![1; MAX_REQUEST_BYTES]).await.unwrap();
            let page_runs = write_back_pages(&file, page_count).await;
            sleep(5 * SECOND).await;
            assert!(mounts.read_remotely("file").await == "old", "part of the call is committed");
            file.write_bytes(MIB, vec![1; MAX_REQUEST_BYTES]).await.unwrap();
            drop(guard);

            // Local reads have the last page before, during and after each commit.
            let reader = mounts.open_file("file", O_RDONLY).await;
            let read_last_page = async |index| {
                sleep(index * SECOND / 200).await;
                assert_eq!(reader.read_bytes(4 * MIB + (page_count - 1) * 8192, 2).await[..], [2]);
            };
            let close_and_check = async {
                file.close_file().await;
                let expected = [vec![(1, 2 * MIB), (0, 2 * MIB)], page_runs].concat();
                let observer = mounts.open_with_library("file").await;
                let data = observer.read(0, 64 * MIB).await.unwrap().data;
                assert!(data.chunk_by(u8::eq).map(|run| (run[0], run.len() as u64)).eq(expected));
            };
            join!(close_and_check, join_all((0..100).map(read_last_page)));
        });
    }
}

#[test]
fn vectored_write_into_a_nearly_full_version_is_committed_whole() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY).await;
        let page_runs = write_back_pages(&file, 1695).await;
        let guard = mounts.pages.inode_lock.lock().await;
        file.write_bytes(0, vec![1; MAX_REQUEST_BYTES / 2]).await.unwrap();
        sleep(5 * SECOND).await;
        let contents = mounts.read_remotely("file").await;
        assert!(contents.starts_with(b"old"), "part of the call is committed");
        drop(guard);
        file.close_file().await;
        let expected = [vec![(1, MIB / 2), (0, 7 * MIB / 2)], page_runs].concat();
        assert!(list_runs(mounts, "file").await == expected);
    });
}

#[test]
fn recovery_directory_has_the_pages_that_were_written_back_during_a_large_write() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY).await;
        let _guard = mounts.pages.inode_lock.lock().await;
        file.write_bytes(0, vec![1; MAX_REQUEST_BYTES]).await.unwrap();
        write_back_pages(&file, 5000).await;
        mounts.open_with_library("file").await.break_leases().await.unwrap();
        mounts.write_remotely("file", 0, "new").await;
        sleep(15 * SECOND).await;
        assert_eq!(file.write_bytes(MIB, vec![1]).await, Err(Errno::ESTALE));
        let [directory] = &mounts.list_recovery_directories()[..] else {
            panic!("expected one recovery directory")
        };
        let data = std::fs::read(directory.join("data")).unwrap();
        let counts = [1, 2].map(|value| data.iter().filter(|byte| **byte == value).count());
        assert_eq!(counts, [MAX_REQUEST_BYTES, 5000]);
    });
}

#[test]
fn staged_extents_match_a_byte_vector() {
    run_with_page_cache(async |mounts| {
        let (file, mut model) = (mounts.open_with_library("file").await, b"old".to_vec());
        let mut random_bytes = blake3::Hasher::new().finalize_xof();
        let mut generate_index = |count: usize| {
            let mut bytes = [0; 4];
            random_bytes.fill(&mut bytes);
            u32::from_le_bytes(bytes) as usize % count
        };
        let segment_bytes = file.get_encoding().segment_bytes();
        let lengths =
            [0, 1, segment_bytes - 1, segment_bytes, 5 * segment_bytes, MAX_REQUEST_BYTES];
        for value in 1..=120 {
            let (mut extents, mut end) = (Vec::new(), 0);
            for _ in 0..generate_index(6) {
                let start = end + lengths[generate_index(lengths.len())];
                end = start + lengths[generate_index(lengths.len())];
                let has_data = generate_index(3) > 0;
                model.resize(model.len().max(end), 0);
                model[start..end].fill(if has_data { value } else { 0 });
                let data = has_data.then(|| Bytes::from(vec![value; end - start]));
                extents.push(Ok((start as u64..end as u64, data)));
            }
            let sizes = [model.len(), model.len() + 5000, end, end / 2];
            model.resize(sizes[generate_index(sizes.len())], 0);
            let (base, size) = (file.fetch_latest_view().await.unwrap(), model.len() as u64);
            let edit = file.stage_extents(&base, size, futures::stream::iter(extents), Edit::new());
            file.commit(edit.await.unwrap()).await.unwrap();
            assert!(file.read(0, size + 1).await.unwrap().data == model, "edit {value}");
        }
    });
}

/// A known bug: the call exceeds the memory budget, and a failed spill commits its buffered part.
#[test]
#[should_panic(expected = "part of the call is committed")]
fn large_write_is_committed_whole_if_the_local_disk_is_full() {
    run_with_page_cache(async |mounts| {
        // A regular file at `recovery_directory` fails each spill, as a full disk does.
        let recovery_directory = mounts.fixture.recovery_directory.path();
        std::fs::remove_dir_all(recovery_directory).unwrap();
        std::fs::write(recovery_directory, "").unwrap();
        mounts.create_file("image", "").await;
        let (file, observer) =
            (mounts.open_file("image", O_WRONLY).await, mounts.open_with_library("image").await);
        let _guard = mounts.pages.inode_lock.lock().await;
        let data = Bytes::from(vec![1; MAX_REQUEST_BYTES]);
        for index in 0..270 {
            file.write_bytes(index * MIB, data.clone()).await.unwrap();
        }
        sleep(2 * SECOND).await;
        std::fs::remove_file(recovery_directory).unwrap();
        assert_eq!(observer.get_status().await.unwrap().size, 0, "part of the call is committed");
    });
}

#[test]
fn synchronous_append_stays_buffered_if_an_outage_refuses_its_lease() {
    for length in [300, MIB] {
        run_with_page_cache(async |mounts| {
            mounts.create_file("log", "").await;
            let log = mounts.open_file("log", O_WRONLY | O_APPEND | O_SYNC).await;
            let append_in_outage = async {
                sleep(SECOND).await;
                assert_eq!(log.write_bytes(0, vec![1; length as usize]).await, Err(Errno::EIO));
            };
            join!(mounts.fixture.inject_outage(60 * SECOND), append_in_outage);
            sleep(20 * SECOND).await;
            log.sync_file().await.unwrap();
            assert_eq!(list_runs(mounts, "log").await, [(1, length)]);
        });
    }
}
