//! Every wait of a write ends.

use std::time::Duration;

use bytes::Bytes;
use fuser::LockType::{Read, Unlock, Write};
use fuser::{Errno, LockOwner};
use futures::future::join_all;
use libc::{O_APPEND, O_RDWR, O_TRUNC};
use tokio::join;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use truckee_mount::LockKind::Posix;
use truckee_mount::{LockRequest, run_with_interrupt};

use crate::page_cache::{SECOND, run_with_page_cache};
use crate::support::Descriptor;

#[test]
fn small_rewrites_past_the_memory_budget_do_not_block() {
    run_with_page_cache(async |mounts| {
        let (data, mut files) = (Bytes::from(vec![1; 960 << 10]), Vec::new());
        for index in 0..300 {
            mounts.create_file(&index.to_string(), "old").await;
            files.push(mounts.open_file(&index.to_string(), O_RDWR | O_TRUNC).await);
        }
        for file in &files {
            timeout(10 * SECOND, file.write_bytes(0, data.clone())).await.unwrap().unwrap();
        }
        for index in [0, 299] {
            files[index].close_file().await;
            assert_eq!(mounts.read_remotely(&index.to_string()).await, data[..4096]);
        }
    });
}

#[test]
fn concurrent_writes_each_wait_for_one_busy_timeout() {
    run_with_page_cache(async |mounts| {
        let holder = Descriptor::open_file(&mounts.remote, "file", O_RDWR).await;
        holder.set_lock(1, Write).await.unwrap();
        let (file, start_time) = (mounts.open_file("file", O_RDWR).await, Instant::now());
        let results = join_all((1..9).map(|offset| file.write_bytes(offset, "x"))).await;
        assert_eq!(results, [Err(Errno::EBUSY); 8]);
        assert_eq!(start_time.elapsed().as_secs(), 5);
    });
}

#[test]
fn capacity_outlasts_a_short_outage() {
    run_with_page_cache(async |mounts| {
        sleep(10 * SECOND).await;
        let outage = mounts.fixture.inject_outage(2 * SECOND);
        assert!(join!(biased; outage, mounts.local.measure_capacity()).1.is_ok());
    });
}

/// Like SQLite, each mount upgrades a read lock without blocking, and starts again after a refusal.
#[test]
fn competing_upgrades_that_must_not_block_all_succeed_soon() {
    run_with_page_cache(async |mounts| {
        let run_transaction = async |index: u32| {
            let volume = mounts.fixture.start_volume().await;
            let file = Descriptor::open_file(&volume, "file", O_RDWR).await;
            let try_lock = async |lock_type| {
                let request = LockRequest::for_whole_file(Posix, LockOwner(1), lock_type, 1);
                volume.set_lock(file.handle, request, false, Default::default()).await.is_ok()
            };
            while !(try_lock(Read).await && try_lock(Write).await) {
                try_lock(Unlock).await;
                sleep(SECOND / 100 * (index + 1)).await;
            }
            file.write_bytes(0, "new").await.unwrap();
            assert!(try_lock(Unlock).await);
        };
        timeout(5 * SECOND, join_all((0..8).map(run_transaction))).await.unwrap();
    });
}

#[test]
fn signal_ends_the_wait_for_a_lease_but_no_other_write() {
    for flags in [O_RDWR, O_RDWR | O_APPEND] {
        run_with_page_cache(async |mounts| {
            let (file, interrupt) =
                (mounts.open_file("file", flags).await, CancellationToken::new());
            interrupt.cancel();
            let holder = Descriptor::open_file(&mounts.remote, "file", O_RDWR).await;
            holder.set_lock(1, Write).await.unwrap();
            let write_byte = || run_with_interrupt(interrupt.clone(), file.write_bytes(3, "x"));
            assert_eq!(timeout(3 * SECOND, write_byte()).await, Ok(Err(Errno::EINTR)));
            holder.set_lock(1, Unlock).await.unwrap();
            write_byte().await.and(file.sync_file().await).unwrap();
            assert_eq!(mounts.read_remotely("file").await, "oldx");
        });
    }
}

#[test]
fn blocking_upgrade_outlasts_one_that_must_not_block() {
    run_with_page_cache(async |mounts| {
        let poller = mounts.open_file("file", O_RDWR).await;
        let waiter = Descriptor::open_file(&mounts.remote, "file", O_RDWR).await;
        poller.set_lock(1, Read).await.and(waiter.set_lock(1, Read).await).unwrap();
        let poll_once = async {
            let request = LockRequest::for_whole_file(Posix, LockOwner(1), Write, 1);
            let result = mounts.local.set_lock(poller.handle, request, false, Default::default());
            assert!(result.await.is_err());
            poller.set_lock(1, Unlock).await.unwrap();
        };
        let upgrade_later = async {
            sleep(SECOND / 10).await;
            waiter.set_lock(1, Write).await
        };
        assert_eq!(join!(poll_once, upgrade_later).1, Ok(()));
    });
}

#[test]
fn reservation_ends_soon_after_the_last_attempt() {
    run_with_page_cache(async |mounts| {
        let holder = Descriptor::open_file(&mounts.remote, "file", O_RDWR).await;
        holder.set_lock(1, Write).await.unwrap();
        let poller = mounts.open_file("file", O_RDWR).await;
        let request = LockRequest::for_whole_file(Posix, LockOwner(1), Write, 1);
        for _ in 0..20 {
            let result = mounts.local.set_lock(poller.handle, request, false, Default::default());
            assert!(result.await.is_err());
        }
        holder.set_lock(1, Unlock).await.unwrap();
        sleep(SECOND / 4).await;
        mounts.remote.set_lock(holder.handle, request, false, Default::default()).await.unwrap();
    });
}

/// Each mount repeats SQLite's lock sequence without a pause.
#[test]
fn competing_upgrades_that_must_not_block_starve_no_mount() {
    const MOUNT_COUNT: usize = 8;
    /// The delays of SQLite's default busy handler. It repeats the last one.
    const RETRY_DELAYS_MS: [u32; 12] = [1, 2, 5, 10, 15, 20, 25, 25, 25, 50, 50, 100];
    run_with_page_cache(async |mounts| {
        let end_time = Instant::now() + 60 * SECOND;
        let measure_max_latency = async |_| {
            let volume = mounts.fixture.start_volume().await;
            let file = Descriptor::open_file(&volume, "file", O_RDWR).await;
            let try_lock = async |lock_type| {
                let request = LockRequest::for_whole_file(Posix, LockOwner(1), lock_type, 1);
                volume.set_lock(file.handle, request, false, Default::default()).await.is_ok()
            };
            let mut max_latency = Duration::ZERO;
            while Instant::now() < end_time {
                let (start_time, mut retry_index) = (Instant::now(), 0);
                while !(try_lock(Read).await && try_lock(Write).await) {
                    assert!(try_lock(Unlock).await);
                    sleep(SECOND / 1000 * RETRY_DELAYS_MS[retry_index]).await;
                    retry_index = (retry_index + 1).min(RETRY_DELAYS_MS.len() - 1);
                }
                file.write_bytes(0, "new").await.unwrap();
                assert!(try_lock(Unlock).await);
                max_latency = max_latency.max(start_time.elapsed());
            }
            max_latency
        };
        let writers = join_all((0..MOUNT_COUNT).map(measure_max_latency));
        let max_latencies = timeout(120 * SECOND, writers).await.unwrap();
        assert!(
            max_latencies.iter().all(|latency| *latency < 10 * SECOND),
            "a writer starved: the maximum transaction latencies are {max_latencies:?}"
        );
    });
}
