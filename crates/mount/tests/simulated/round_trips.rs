//! The round trips of uncontended calls.

use std::time::Duration;

use fuser::LockType;
use libc::{O_APPEND, O_RDWR, O_TRUNC, O_WRONLY};
use tokio::time::{Instant, sleep};
use truckee_mount::{LockKind, ThreadId};
use truckee_testkit::run_simulation;

use crate::page_cache::{run_with_page_cache, set_lock};
use crate::support::{Descriptor, Fixture, ROUND_TRIP};

pub async fn count_round_trips<T>(operation: impl Future<Output = T>) -> (u128, T) {
    let start_time = Instant::now();
    let output = Box::pin(operation).await;
    ((start_time.elapsed() + ROUND_TRIP / 2).as_millis() / ROUND_TRIP.as_millis(), output)
}

async fn edit_durably(file: &Descriptor<'_>) {
    file.write_bytes(0, vec![1; 4096]).await.unwrap();
    file.sync_file().await.unwrap();
}

#[test]
fn lease_adds_no_round_trip_to_an_edit() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let volumes = [fixture.start_volume().await, fixture.start_volume().await];
        let file = Descriptor::create_file(&volumes[0], "file", O_WRONLY).await;
        assert_eq!(count_round_trips(edit_durably(&file)).await.0, 1);
        file.release_file().await;
        // The first lookup locates the file.
        Descriptor::open_file(&volumes[1], "file", O_RDWR).await.release_file().await;

        for (pid, flags) in (2..).zip([O_RDWR, O_WRONLY | O_TRUNC, O_WRONLY | O_APPEND]) {
            // These are the lookup, the promise and the proposal, also after another writer.
            for volume in [&volumes[1], &volumes[1], &volumes[0]] {
                let (count, file) = count_round_trips(async {
                    let file =
                        Descriptor::open_in_process(volume, "file", flags, ThreadId(pid)).await;
                    edit_durably(&file).await;
                    file.close_file().await;
                    file
                })
                .await;
                // An append also takes and releases the lease for its call.
                let max_count = if flags & O_APPEND != 0 { 4 } else { 3 };
                assert!(count <= max_count, "{count} round trips with flags {flags:#o}");
                for pause_ms in [1500, 0, 2900, 3100, 60_000] {
                    sleep(Duration::from_millis(pause_ms)).await;
                    // An append of 256 bytes or more first takes the lease for its call.
                    let expected_count = if flags & O_APPEND != 0 { 2 } else { 1 };
                    assert_eq!(
                        count_round_trips(edit_durably(&file)).await.0,
                        expected_count,
                        "flags {flags:#o}, pause_ms {pause_ms}"
                    );
                }
                if flags & O_APPEND != 0 {
                    file.write_bytes(0, vec![1; 255]).await.unwrap();
                    let append = count_round_trips(file.write_bytes(0, vec![1; 255])).await;
                    assert_eq!(append, (1, Ok(())));
                }
                file.release_file().await;
                // A short append releases no lease, so its last root leaves only after 2 ms.
                if flags & O_APPEND != 0 {
                    sleep(Duration::from_millis(4)).await;
                }
            }
        }
    });
}

#[test]
fn each_lock_and_the_last_unlock_take_a_round_trip() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let volume = fixture.start_volume().await;
        Descriptor::create_file(&volume, "file", O_RDWR).await.release_file().await;
        let file = Descriptor::open_file(&volume, "file", O_RDWR).await;
        assert_eq!(count_round_trips(file.set_lock(1, LockType::Read)).await, (1, Ok(())));
        assert_eq!(count_round_trips(file.set_lock(2, LockType::Read)).await, (1, Ok(())));
        assert_eq!(count_round_trips(file.set_lock(1, LockType::Unlock)).await, (0, Ok(())));
        assert_eq!(count_round_trips(file.set_lock(2, LockType::Unlock)).await, (1, Ok(())));

        assert_eq!(count_round_trips(file.set_lock(1, LockType::Write)).await, (1, Ok(())));
        assert_eq!(count_round_trips(file.set_lock(1, LockType::Read)).await, (1, Ok(())));
        assert_eq!(count_round_trips(file.set_lock(2, LockType::Read)).await, (1, Ok(())));
        assert_eq!(count_round_trips(edit_durably(&file)).await.0, 1);
        assert_eq!(count_round_trips(file.read_bytes(0, 4096)).await.0, 1);
        assert_eq!(count_round_trips(file.set_lock(1, LockType::Unlock)).await, (0, Ok(())));
        assert_eq!(count_round_trips(file.set_lock(2, LockType::Unlock)).await, (1, Ok(())));
    });
}

#[test]
fn unaligned_edit_fetches_its_segments_during_the_acquisition() {
    run_with_page_cache(async |mounts| {
        let creator = mounts.open_with_library("file").await;
        creator.write(0, vec![7; 64 << 10]).await.unwrap();
        let file = mounts.open_file("file", O_RDWR).await;
        edit_durably(&file).await;
        file.release_file().await;
        let file = mounts.open_file("file", O_RDWR).await;
        let edit_unaligned = async || {
            file.write_bytes(20_000, vec![2; 10_000]).await.unwrap();
            file.sync_file().await.unwrap();
        };
        assert_eq!(count_round_trips(edit_unaligned()).await.0, 2);
        sleep(Duration::from_secs(60)).await;
        assert_eq!(count_round_trips(edit_unaligned()).await.0, 1, "the segments are cached");
        let expected = [vec![7; 4000], vec![2; 10_000], vec![7; 4000]].concat();
        assert!(creator.read(16_000, 18_000).await.unwrap().data == expected);
    });
}

#[test]
fn fault_after_an_unlock_takes_a_round_trip_only_without_another_lock() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_RDWR).await;
        let read_page = async || {
            let read = mounts.local.read_pages(file.handle, 0, 4096, ThreadId(1));
            let (count, result) = count_round_trips(read).await;
            (count, result.unwrap())
        };
        for owner in [1, 2] {
            set_lock(&file, (LockKind::Posix, owner), LockType::Write).await.unwrap();
        }
        mounts.pages.store_bytes(&file, 0, "new").await;
        set_lock(&file, (LockKind::Posix, 1), LockType::Unlock).await.unwrap();
        assert_eq!(mounts.read_remotely("file").await, "new");
        assert_eq!(read_page().await, (0, "new".into()));
        file.write_bytes(3, "er").await.unwrap();
        assert_eq!(read_page().await, (0, "newer".into()));
        set_lock(&file, (LockKind::Posix, 2), LockType::Unlock).await.unwrap();
        assert_eq!(read_page().await, (1, "newer".into()));
    });
}
