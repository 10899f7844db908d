//! A lost lock on one file stops the commits to the files that it may protect.

use std::time::Duration;

use fuser::LockType::{Unlock, Write};
use fuser::{Errno, Mode, SetAttr, XattrFlags};
use libc::{O_APPEND, O_RDWR};
use tokio::join;
use tokio::time::sleep;
use truckee_client::File;
use truckee_testkit::Node;

use self::DelayedRequest::{Proposal, ProposalAfterFetch, RenewalAfterFetch};
use crate::page_cache::{SECOND, TwoMounts, run_with_page_cache};
use crate::process::Process;
use crate::support::{Descriptor, ROUND_TRIP};

async fn lock_locally(mounts: &TwoMounts) -> Descriptor<'_> {
    mounts.create_file("lock", "").await;
    let lock_file = mounts.open_file("lock", O_RDWR).await;
    lock_file.set_lock(1, Write).await.unwrap();
    lock_file
}

async fn lock_remotely(mounts: &TwoMounts) {
    Descriptor::open_file(&mounts.remote, "lock", O_RDWR).await.set_lock(1, Write).await.unwrap();
}

/// Cuts the local mount off. Its node precedes that of the remote one.
pub fn isolate_local_mount(mounts: &TwoMounts) {
    let network = mounts.fixture.grid.get_network();
    let nodes: Vec<Node> = network.list_nodes();
    network.isolate_nodes(&[nodes[nodes.len() - 2]]);
}

#[test]
fn write_that_begins_in_a_partition_is_not_committed() {
    run_with_page_cache(async |mounts| {
        let _lock_file = lock_locally(mounts).await;
        let file = mounts.open_file("file", O_RDWR).await;
        isolate_local_mount(mounts);
        lock_remotely(mounts).await;
        let heal_partition = async {
            sleep(9 * SECOND).await;
            mounts.fixture.grid.get_network().heal_partitions();
        };
        let write_and_sync = async { file.write_bytes(1, "X").await.and(file.sync_file().await) };
        assert_eq!(join!(write_and_sync, heal_partition).0, Err(Errno::ESTALE));
        assert_eq!(mounts.read_remotely("file").await, "old");
    });
}

#[test]
fn write_that_was_buffered_before_a_suspend_is_not_committed() {
    run_with_page_cache(async |mounts| {
        let _lock_file = lock_locally(mounts).await;
        let file = mounts.open_file("file", O_RDWR).await;
        file.write_bytes(1, "X").await.unwrap();
        mounts.fixture.grid.get_network().suspend_machines(60 * SECOND);
        lock_remotely(mounts).await;
        assert_eq!(file.sync_file().await, Err(Errno::ESTALE));
        assert_eq!(mounts.read_remotely("file").await, "old");
    });
}

#[test]
fn delayed_commit_needs_the_lock_even_after_its_unlock() {
    for is_taken in [true, false] {
        run_with_page_cache(async |mounts| {
            let lock_file = lock_locally(mounts).await;
            let file = mounts.open_file("file", O_RDWR).await;
            file.write_bytes(1, "X").await.unwrap();
            isolate_local_mount(mounts);
            sleep(SECOND / 2).await;
            mounts.fixture.grid.get_network().suspend_machines(60 * SECOND);
            assert_eq!(file.sync_file().await, Err(Errno::EIO));
            assert_eq!(lock_file.set_lock(1, Unlock).await, Err(Errno::EIO));
            if is_taken {
                lock_remotely(mounts).await;
            }
            mounts.fixture.grid.get_network().heal_partitions();
            sleep(30 * SECOND).await;
            assert_eq!(mounts.read_remotely("file").await, if is_taken { "old" } else { "oXd" });
            lock_remotely(mounts).await;
        });
    }
}

#[test]
fn broken_lock_stops_mapped_stores_appends_and_writes_to_empty_files() {
    run_with_page_cache(async |mounts| {
        let _lock_file = lock_locally(mounts).await;
        mounts.create_file("empty", "").await;
        mounts.open_with_library("lock").await.break_leases().await.unwrap();
        sleep(5 * SECOND).await;
        let file = mounts.open_file("file", O_RDWR).await;
        mounts.pages.store_bytes(&file, 0, "X").await;
        mounts.pages.write_back().await;
        assert_eq!(file.sync_file().await, Err(Errno::ESTALE));
        for (name, flags) in [("file", O_RDWR | O_APPEND), ("empty", O_RDWR)] {
            let result = mounts.open_file(name, flags).await.write_bytes(0, "X").await;
            assert_eq!(result, Err(Errno::ESTALE));
        }
        assert_eq!(mounts.read_remotely("file").await, "old");
        for (name, flags) in [("copy", O_RDWR), ("log", O_RDWR | O_APPEND)] {
            let new_file = Descriptor::create_file(&mounts.local, name, flags).await;
            for offset in 0..2 {
                new_file.write_bytes(offset, "X").await.and(new_file.sync_file().await).unwrap();
            }
        }
    });
}

#[test]
fn broken_lock_fails_reads_through_its_descriptor() {
    run_with_page_cache(async |mounts| {
        let lock_file = lock_locally(mounts).await;
        mounts.open_with_library("lock").await.break_leases().await.unwrap();
        sleep(3 * SECOND).await;
        assert_eq!(lock_file.try_read(0, 1).await, Err(Errno::ESTALE));
    });
}

#[test]
fn append_to_a_file_that_was_created_before_the_loss_is_refused() {
    run_with_page_cache(async |mounts| {
        let _lock_file = lock_locally(mounts).await;
        let journal = Descriptor::create_file(&mounts.local, "journal", O_RDWR | O_APPEND).await;
        mounts.fixture.grid.get_network().suspend_machines(60 * SECOND);
        lock_remotely(mounts).await;
        mounts.write_remotely("journal", 0, "B").await;
        assert_eq!(journal.write_bytes(0, "A").await, Err(Errno::ESTALE));
    });
}

#[test]
fn changes_that_begin_directly_after_a_lock_break_are_refused() {
    for call in ["fsync", "append", "rename", "unlink"] {
        run_with_page_cache(async |mounts| {
            let _lock_file = lock_locally(mounts).await;
            mounts.open_with_library("lock").await.break_leases().await.unwrap();
            lock_remotely(mounts).await;
            let process = Process::new(&mounts.local, 1);
            let result = match call {
                "fsync" => process.write_at("file", O_RDWR, 1, "X").await,
                "append" => process.write_at("file", O_RDWR | O_APPEND, 0, "X").await,
                "rename" => process.rename_file("file", "other").await,
                _ => process.remove_file("file").await,
            };
            assert_eq!(result, Err(Errno::ESTALE), "{call}");
            assert_eq!(mounts.read_remotely("file").await, "old");
        });
    }
}

#[test]
fn append_that_a_suspend_interrupts_is_not_repeated_under_the_next_holder() {
    run_with_page_cache(async |mounts| {
        let network = mounts.fixture.grid.get_network();
        let _lock_file = lock_locally(mounts).await;
        let log = mounts.open_file("file", O_RDWR | O_APPEND).await;
        let take_over_lock = async {
            // The append has checked the lock, and waits for its promise.
            sleep(ROUND_TRIP * 5 / 4).await;
            isolate_local_mount(mounts);
            network.suspend_machines(60 * SECOND);
            lock_remotely(mounts).await;
            mounts.write_remotely("file", 0, "new").await;
            network.heal_partitions();
        };
        let result = join!(log.write_bytes(0, "X"), take_over_lock).0;
        sleep(30 * SECOND).await;
        assert_eq!(mounts.read_remotely("file").await, "new");
        assert!(result.is_err());
    });
}

/// The request of a commit that the network delays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum DelayedRequest {
    /// The renewal of the lock, after the fetch of a partial segment.
    RenewalAfterFetch,
    /// The proposal that follows that renewal.
    ProposalAfterFetch,
    /// The proposal of a commit that needs no fetch.
    Proposal,
}

/// Returns whether a commit whose `request` the network delays by `delay` arrives after the next holder's read.
/// Without `has_fence`, a client that holds no lock makes that read.
fn has_late_commit(
    (delay, request): (Duration, DelayedRequest),
    (has_waiter, is_paused): (bool, bool),
    has_fence: bool,
    break_lock: impl AsyncFn(&File) -> truckee_client::Result<()>,
) -> bool {
    let mut is_late = false;
    run_with_page_cache(async |mounts| {
        let network = mounts.fixture.grid.get_network();
        let nodes = network.list_nodes();
        let (server_nodes, mount_nodes) = nodes.split_at(nodes.len() - 2);
        let _lock_file = lock_locally(mounts).await;
        let (file, locked_file) =
            (mounts.open_file("file", O_RDWR).await, mounts.open_with_library("lock").await);
        let library_file = mounts.open_with_library("file").await;
        let commit_write = async {
            sleep(SECOND).await;
            if request != Proposal {
                // The write that acquires the lease would fetch its partial segment meanwhile.
                file.write_bytes(4096, vec![1; 4096]).await.unwrap();
            }
            file.write_bytes(1, "X").await.unwrap();
            let has_synced = std::cell::Cell::new(false);
            let delay_commit = async {
                // The servers have answered the previous request, so the local mount sends `request`.
                let round_trip_count = u32::from(request == ProposalAfterFetch);
                sleep(ROUND_TRIP * round_trip_count + ROUND_TRIP * 3 / 4).await;
                network.block_direction(&mount_nodes[..1], server_nodes);
                sleep(SECOND / 10).await;
                assert!(!has_synced.get(), "no commit is in flight");
                network.set_paused(mount_nodes[0], is_paused);
                let heal_network = async {
                    sleep(delay).await;
                    network.heal_partitions();
                    sleep(SECOND).await;
                    network.set_paused(mount_nodes[0], false);
                };
                join!(break_lock(&locked_file), heal_network).0.unwrap();
            };
            let sync_file = async {
                _ = file.sync_file().await;
                has_synced.set(true);
            };
            join!(sync_file, delay_commit);
        };
        let read_under_lock = async {
            sleep(if has_waiter { Duration::ZERO } else { 3 * SECOND / 2 }).await;
            lock_remotely(mounts).await;
            match has_fence {
                true => mounts.read_remotely("file").await,
                false => library_file.read(0, 4096).await.unwrap().data,
            }
        };
        let ((), contents) = join!(Box::pin(commit_write), Box::pin(read_under_lock));
        sleep(30 * SECOND).await;
        is_late = mounts.read_remotely("file").await != contents;
    });
    is_late
}

fn check_commit_in_flight(request: DelayedRequest, delays_seconds: &[u64]) {
    for (has_waiter, is_paused) in [(false, false), (true, false), (true, true)] {
        let conditions = (has_waiter, is_paused);
        // A delayed renewal finds any break. A delayed proposal passes one that does not wait.
        assert_eq!(
            has_late_commit((2 * SECOND, request), conditions, false, File::break_leases),
            request != RenewalAfterFetch,
            "{request:?} is not the request in flight"
        );
        for delay in delays_seconds.iter().copied().map(Duration::from_secs) {
            for has_fence in [false, true] {
                assert!(
                    !has_late_commit((delay, request), conditions, has_fence, File::break_locks),
                    "the commit is late: {delay:?}, {conditions:?}, has_fence = {has_fence}"
                );
            }
        }
    }
}

#[test]
fn commit_in_flight_does_not_arrive_after_a_lock_break() {
    check_commit_in_flight(RenewalAfterFetch, &[2, 5, 10, 14, 40]);
    check_commit_in_flight(ProposalAfterFetch, &[2, 5, 10, 14, 40]);
}

#[test]
fn fence_stops_a_proposal_that_arrives_before_its_expiry() {
    for conditions in [(false, false), (true, false), (true, true)] {
        assert!(!has_late_commit((2 * SECOND, Proposal), conditions, true, File::break_leases));
    }
}

#[test]
fn proposal_in_flight_arrives_before_a_lock_break_ends() {
    check_commit_in_flight(Proposal, &[2, 5, 10]);
}

#[test]
fn proposal_delayed_by_14_seconds_does_not_arrive_after_a_lock_break() {
    check_commit_in_flight(Proposal, &[14, 20, 40]);
}

#[test]
fn lost_lock_stops_changes_of_attributes() {
    for call in ["setxattr", "chmod", "fchmod"] {
        run_with_page_cache(async |mounts| {
            let _lock_file = lock_locally(mounts).await;
            let Process { volume, caller } = Process::new(&mounts.local, 1);
            let flags = if call == "fchmod" { O_RDWR } else { libc::O_RDONLY };
            let file = Process { volume, caller }.open_file("file", flags).await.unwrap();
            mounts.open_with_library("lock").await.break_leases().await.unwrap();
            lock_remotely(mounts).await;
            let stored_file = mounts.open_with_library("file").await;
            let version = stored_file.get_status().await.unwrap().version;
            let result = if call == "setxattr" {
                let (name, value) = ("user.name".into(), Some("value".into()));
                volume
                    .set_extended_attribute(file.number, name, value, XattrFlags::empty(), caller)
                    .await
            } else {
                let mut request = SetAttr::default();
                request.mode = Some(Mode::from_bits_truncate(0o600));
                volume.set_attributes(file.number, request, None, caller).await.map(drop)
            };
            let result = result.map_err(|failure| failure.0).and(file.close_file().await);
            assert_eq!(result, Err(Errno::ESTALE), "{call}");
            assert_eq!(stored_file.get_status().await.unwrap().version, version, "{call}");
        });
    }
}
