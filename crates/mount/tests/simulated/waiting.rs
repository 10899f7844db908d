//! Calls that must wait, and calls that must not wait forever.

use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, LockType};
use libc::{O_APPEND, O_RDWR, O_TRUNC};
use tokio::join;
use tokio::time::{Instant, sleep};
use truckee_testkit::{GridOptions, run_simulation};

use crate::support::{Descriptor, Fixture};

/// With this many scattered writes, the queue of uncommitted versions is full.
const WRITE_COUNT: u64 = 4000;

async fn scatter_writes(file: &Descriptor<'_>) -> Result<(), Errno> {
    for index in 0..WRITE_COUNT {
        file.write_bytes(index * 8192, vec![1; 4096]).await?;
    }
    Ok(())
}

#[test]
fn writes_wait_through_a_short_outage_and_fail_in_a_long_one() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let volume = fixture.start_volume().await;
        for (name, seconds, expected) in [("short", 20, Ok(())), ("long", 90, Err(Errno::EIO))] {
            let file = Descriptor::create_file(&volume, name, O_RDWR).await;
            let outage = fixture.inject_outage(Duration::from_secs(seconds));
            assert_eq!(join!(outage, scatter_writes(&file)).1, expected);
            file.sync_file().await.unwrap();
        }
        let observer = fixture.start_volume().await;
        let file = Descriptor::open_file(&observer, "short", O_RDWR).await;
        for index in (0..WRITE_COUNT).rev().step_by(101) {
            assert_eq!(file.read_bytes(index * 8192, 1).await[..], [1]);
        }
    });
}

#[test]
fn saturated_disks_slow_scattered_overwrites_without_a_stall() {
    const BLOCK_COUNT: u64 = 4099;
    run_simulation(async {
        let mut options = GridOptions::from_rack_count(10);
        (options.server.store.log_bytes, options.server.store.overlay_bytes) =
            (32 << 20, 192 << 20);
        let fixture = Fixture::start_with_options(options).await;
        let volume = fixture.start_volume().await;
        let file = Descriptor::create_file(&volume, "image", O_RDWR).await;
        for index in 0..BLOCK_COUNT {
            file.write_bytes(index * 8192, vec![1; 8192]).await.unwrap();
        }
        file.sync_file().await.unwrap();
        sleep(Duration::from_secs(20)).await;
        for server in fixture.grid.list_servers() {
            fixture.grid.get_disk(server).set_write_interval(Duration::from_millis(50));
        }
        let (start_time, mut max_latency) = (Instant::now(), Duration::ZERO);
        for step in 0..5 * BLOCK_COUNT {
            let (offset, call_time) = (step * 1237 % BLOCK_COUNT * 8192, Instant::now());
            file.write_bytes(offset, vec![2 + (step / BLOCK_COUNT) as u8; 4096]).await.unwrap();
            max_latency = max_latency.max(call_time.elapsed());
        }
        file.sync_file().await.unwrap();
        let duration = start_time.elapsed();
        println!("duration={duration:?} max_latency={max_latency:?}");
        assert!(duration > Duration::from_secs(100), "the disks were not saturated");
        assert!(max_latency < Duration::from_secs(2));
        let observer = fixture.start_volume().await;
        let file = Descriptor::open_file(&observer, "image", O_RDWR).await;
        for index in (0..BLOCK_COUNT).step_by(101) {
            assert_eq!(file.read_bytes(index * 8192 + 4095, 2).await[..], [6, 1]);
        }
    });
}

#[test]
fn close_succeeds_after_all_connections_drop_silently() {
    for length in [100, 8_000_000] {
        run_simulation(async {
            let fixture = Fixture::start().await;
            let volume = fixture.start_volume().await;
            let file = Descriptor::create_file(&volume, "file", O_RDWR).await;
            for value in 1..=3 {
                for offset in (0..length).step_by(1_000_000) {
                    let data = vec![value; length.min(1_000_000) as usize];
                    file.write_bytes(offset, data).await.unwrap();
                }
                file.close_file().await;
                for server in fixture.grid.list_servers() {
                    fixture
                        .grid
                        .get_network()
                        .drop_connections_silently(fixture.grid.get_node(server));
                }
            }
            assert_eq!(file.read_bytes(length - 1, 9).await[..], [3]);
        });
    }
}

#[test]
fn append_whose_outcome_is_unknown_is_applied_once() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let volumes = [fixture.start_volume().await, fixture.start_volume().await];
        let first = Descriptor::create_file(&volumes[0], "log", O_RDWR | O_APPEND).await;
        let second = Descriptor::open_file(&volumes[1], "log", O_RDWR | O_APPEND).await;
        let append_in_outage = async {
            assert_eq!(first.write_bytes(0, "a").await, Err(Errno::EIO));
            assert_eq!(first.sync_file().await, Err(Errno::EIO));
            assert_eq!(first.write_bytes(0, "b").await, Err(Errno::EIO));
        };
        join!(fixture.inject_outage(Duration::from_secs(60)), append_in_outage);
        second.write_bytes(0, "c").await.unwrap();
        first.sync_file().await.unwrap();
        let log = second.read_bytes(0, 10).await;
        assert!(["ac", "ca"].iter().any(|expected| log == *expected), "{log:?}");
    });
}

#[test]
fn unfinished_rewrites_do_not_exhaust_the_memory_budget() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (volume, data) = (fixture.start_volume().await, Bytes::from(vec![1; 1_000_000]));
        // Each is small enough to stay in memory, and together they exceed the budget.
        for name in ["a", "b", "c", "d", "e", "f"] {
            let file = Descriptor::create_file(&volume, name, O_RDWR).await;
            file.write_bytes(0, "old").await.unwrap();
            let file = Descriptor::open_file(&volume, name, O_RDWR | O_TRUNC).await;
            for index in 0..48 {
                file.write_bytes(index * 1_000_000, data.clone()).await.unwrap();
            }
            assert_eq!(file.read_bytes(500_000, 1_000_000).await, data);
        }
    });
}

#[test]
fn rewrite_is_atomic_if_the_file_is_emptied_while_open_waits_for_the_lease() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let volumes = [fixture.start_volume().await, fixture.start_volume().await];
        let holder = Descriptor::create_file(&volumes[0], "file", O_RDWR).await;
        holder.write_bytes(0, "old").await.unwrap();
        holder.sync_file().await.unwrap();
        let truncate_and_release = async {
            sleep(Duration::from_secs(1)).await;
            let truncator = Descriptor::open_file(&volumes[0], "file", O_RDWR | O_TRUNC).await;
            truncator.sync_file().await.unwrap();
            truncator.release_file().await;
            holder.release_file().await;
        };
        let open = Descriptor::open_file(&volumes[1], "file", O_RDWR | O_TRUNC);
        let (writer, ()) = join!(Box::pin(open), Box::pin(truncate_and_release));
        writer.write_bytes(0, "new").await.unwrap();
        // This exceeds the delay of a background commit.
        sleep(Duration::from_secs(3)).await;
        let reader = Descriptor::open_file(&volumes[0], "file", O_RDWR).await;
        assert_eq!(reader.read_bytes(0, 20).await, "");
        writer.write_bytes(3, " contents").await.unwrap();
        writer.close_file().await;
        assert_eq!(reader.read_bytes(0, 20).await, "new contents");
    });
}

#[test]
fn cycle_of_lock_waits_fails_with_edeadlk() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let volume = fixture.start_volume().await;
        let first = Descriptor::create_file(&volume, "first", O_RDWR).await;
        let second = Descriptor::create_file(&volume, "second", O_RDWR).await;
        first.set_lock(1, LockType::Write).await.unwrap();
        second.set_lock(2, LockType::Write).await.unwrap();
        let close_cycle = async {
            sleep(Duration::from_secs(1)).await;
            assert_eq!(first.set_lock(2, LockType::Write).await, Err(Errno::EDEADLK));
            second.set_lock(2, LockType::Unlock).await
        };
        assert_eq!(join!(second.set_lock(1, LockType::Write), close_cycle), (Ok(()), Ok(())));
    });
}
