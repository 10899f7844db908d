//! Locks that must be granted, and waiters that must get their turn.

use std::cell::Cell;
use std::time::Duration;

use fuser::LockType::{self, Read, Unlock, Write};
use fuser::{Errno, INodeNo, LockOwner, OpenFlags};
use libc::{O_RDWR, O_TRUNC, O_WRONLY};
use tokio::join;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use truckee_mount::{LockKind, LockRequest, ThreadId, Volume};
use truckee_testkit::run_simulation;

use crate::support::{Descriptor, Fixture};

const SECOND: Duration = Duration::from_secs(1);

fn build_request(owner: u64, lock_type: LockType, byte: u64) -> LockRequest {
    let request = LockRequest::for_whole_file(LockKind::Posix, LockOwner(owner), lock_type, 1);
    LockRequest { start: byte, end: byte, ..request }
}

async fn lock_byte(
    file: &Descriptor<'_>,
    owner: u64,
    lock_type: LockType,
    byte: u64,
) -> Result<(), Errno> {
    let request = build_request(owner, lock_type, byte);
    file.volume.set_lock(file.handle, request, true, Default::default()).await.map_err(|it| it.0)
}

async fn try_write_lock(file: &Descriptor<'_>) -> Result<(), Errno> {
    let request = build_request(2, Write, 0);
    file.volume.set_lock(file.handle, request, false, Default::default()).await.map_err(|it| it.0)
}

/// Runs `test` with a descriptor of one file on each of two mounts.
fn run_with_two_mounts(test: impl AsyncFnOnce(&Fixture, &Descriptor<'_>, &Descriptor<'_>)) {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let volumes = [fixture.start_volume().await, fixture.start_volume().await];
        let first = Descriptor::create_file(&volumes[0], "lock", O_RDWR).await;
        let second = Descriptor::open_file(&volumes[1], "lock", O_RDWR).await;
        sleep(SECOND).await;
        Box::pin(test(&fixture, &first, &second)).await;
    });
}

#[test]
fn read_locks_coexist_and_report_their_ranges_until_a_write_lock() {
    run_with_two_mounts(async |_, first, second| {
        let find_conflict = async |lock_type, byte| {
            let held = second.volume.get_lock(second.handle, build_request(2, lock_type, byte));
            held.await.unwrap().map(|held| held.lock_type)
        };
        for (file, byte) in [(first, 1), (second, 1), (first, 3)] {
            lock_byte(file, 2, Read, byte).await.unwrap();
        }
        assert_eq!(find_conflict(Write, 3).await, Some(Read));
        assert_eq!(find_conflict(Write, 2).await, None);
        assert_eq!(find_conflict(Read, 1).await, None);
        second.set_lock(2, Unlock).await.unwrap();
        for lock_type in [Write, Unlock] {
            lock_byte(first, 2, lock_type, 5).await.unwrap();
            assert_eq!(find_conflict(Read, 2).await, Some(Write));
        }
        first.set_lock(2, Unlock).await.unwrap();
        assert_eq!(find_conflict(Write, 1).await, None);
    });
}

#[test]
fn interrupt_ends_only_a_contended_lock() {
    run_with_two_mounts(async |_, first, second| {
        let interrupt = CancellationToken::new();
        interrupt.cancel();
        for (file, expected) in [(first, Ok(())), (second, Err(Errno::EINTR))] {
            let result = file.volume.set_lock(
                file.handle,
                build_request(1, Write, 0),
                true,
                interrupt.clone(),
            );
            assert_eq!(result.await.map_err(|failure| failure.0), expected);
        }
    });
}

#[test]
fn two_local_lockers_do_not_starve_another_mount() {
    run_with_two_mounts(async |_, first, second| {
        let grant_count = Cell::new(0);
        let take_turns = async |owner| {
            for _ in 0..5 {
                first.set_lock(owner, Write).await.unwrap();
                grant_count.set(grant_count.get() + 1);
                sleep(SECOND).await;
                first.set_lock(owner, Unlock).await.unwrap();
            }
        };
        let wait_for_turn = async {
            sleep(SECOND / 2).await;
            second.set_lock(3, Write).await.unwrap();
            assert_eq!(grant_count.get(), 1);
            second.set_lock(3, Unlock).await.unwrap();
        };
        join!(take_turns(1), take_turns(2), wait_for_turn);
    });
}

#[test]
fn waiters_on_both_mounts_outlast_an_unlock_in_an_outage() {
    run_with_two_mounts(async |fixture, first, second| {
        first.set_lock(1, Write).await.unwrap();
        let take_turn = async |file: &Descriptor<'_>| {
            file.set_lock(2, Write).await.unwrap();
            file.set_lock(2, Unlock).await.unwrap();
        };
        let unlock_in_outage = async {
            sleep(SECOND).await;
            join!(biased; fixture.inject_outage(40 * SECOND), first.set_lock(1, Unlock)).1.unwrap();
        };
        join!(take_turn(first), take_turn(second), unlock_in_outage);
    });
}

#[test]
fn downgrade_ends_a_wait_before_the_waiter_runs() {
    run_with_two_mounts(async |_, file, _| {
        lock_byte(file, 1, Write, 1).await.unwrap();
        lock_byte(file, 2, Write, 2).await.unwrap();
        let run_waiter = async {
            lock_byte(file, 2, Read, 1).await.unwrap();
            file.set_lock(2, Unlock).await.unwrap();
        };
        let run_holder = async {
            sleep(SECOND).await;
            lock_byte(file, 1, Read, 1).await.unwrap();
            lock_byte(file, 1, Write, 2).await.unwrap();
        };
        join!(run_waiter, run_holder);
    });
}

#[test]
fn upgrades_on_two_mounts_report_their_deadlock() {
    run_with_two_mounts(async |_, first, second| {
        let upgrade_lock = async |file: &Descriptor<'_>, delay| {
            file.set_lock(1, Read).await.unwrap();
            sleep(delay).await;
            let result = file.set_lock(1, Write).await;
            file.set_lock(1, Unlock).await.and(result)
        };
        let results = join!(upgrade_lock(first, SECOND), upgrade_lock(second, 2 * SECOND));
        assert_eq!(results, (Ok(()), Err(Errno::EDEADLK)));
    });
}

async fn open_with_truncation(volume: &Volume, flags: i32) -> Result<(), Errno> {
    let file_attr = volume.look_up_entry(INodeNo::ROOT, b"lock", ThreadId(1)).await.unwrap();
    let flags = OpenFlags(flags | O_TRUNC);
    let result =
        volume.open_file_until(file_attr.ino, flags, ThreadId(2), Default::default()).await;
    result.map(drop).map_err(|failure| failure.0)
}

#[test]
fn truncating_open_waits_without_a_timeout_only_for_a_write_lock() {
    for (flags, lock_type, expected) in [
        (O_WRONLY, Write, Ok(())),
        (O_RDWR, Write, Ok(())),
        (O_WRONLY, Unlock, Err(Errno::EBUSY)),
        (O_WRONLY | libc::O_NONBLOCK, Write, Err(Errno::EBUSY)),
    ] {
        run_with_two_mounts(async |_, first, second| {
            first.set_lock(1, lock_type).await.unwrap();
            first.write_bytes(0, vec![1; 4096]).await.unwrap();
            first.sync_file().await.unwrap();
            let unlock_later = async {
                sleep(60 * SECOND).await;
                first.set_lock(1, Unlock).await.unwrap();
            };
            assert_eq!(join!(open_with_truncation(second.volume, flags), unlock_later).0, expected);
        });
    }
}

/// The process tests wait for a release, so the lease's expiry would satisfy them too.
#[test]
fn non_blocking_lock_succeeds_directly_after_another_mounts_unlock() {
    for lock_type in [Read, Write] {
        run_with_two_mounts(async |_, first, second| {
            first.set_lock(1, lock_type).await.unwrap();
            assert_eq!(try_write_lock(second).await, Err(Errno::EAGAIN));
            first.set_lock(1, Unlock).await.unwrap();
            assert_eq!(try_write_lock(second).await, Ok(()));
        });
    }
}

#[test]
fn write_waits_five_seconds_for_another_mounts_writer_whose_close_releases_the_lease() {
    run_with_two_mounts(async |_, first, second| {
        let writer = Descriptor::open_file(first.volume, "lock", O_WRONLY).await;
        writer.write_bytes(0, "first").await.unwrap();
        let start_time = Instant::now();
        assert_eq!(second.write_bytes(0, "second").await, Err(Errno::EBUSY));
        assert_eq!(start_time.elapsed().as_secs(), 5);
        writer.close_file().await;
        writer.release_file().await;
        assert_eq!(try_write_lock(second).await, Ok(()));
    });
}
