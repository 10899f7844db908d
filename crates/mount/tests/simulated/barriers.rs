//! Nothing that the mount has read before a lock, a write or a newer `fstat` answers a read after it.

use std::time::Duration;

use fuser::{Errno, LockOwner, LockType, Whence};
use libc::{O_CREAT, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};
use tokio::time::sleep;
use truckee_mount::{LockKind, LockRequest, ThreadId};

use crate::process::{File, Process, Result, run_on_two_mounts};
use crate::support::CHILD_PID_OFFSET;

const MIB: u64 = 1 << 20;
const OPENER: u32 = 1;
const CHILD: u32 = OPENER + CHILD_PID_OFFSET;
const GRANDCHILD: u32 = CHILD + CHILD_PID_OFFSET;
/// It can get a descriptor only through a socket.
const STRANGER: u32 = 7;
const UNMAPPED: u32 = ThreadId::UNMAPPED.0;

/// The PIDs that open the file, set the barrier and read.
const ROLES: [[u32; 3]; 6] = [
    [OPENER; 3],
    [OPENER, CHILD, CHILD],
    [OPENER, CHILD, OPENER],
    [OPENER, CHILD, GRANDCHILD],
    [OPENER, STRANGER, STRANGER],
    [UNMAPPED; 3],
];

/// Runs `test` with process `opener_pid`, its descriptor of `f`, and a process on another mount.
fn run_with_open_file(opener_pid: u32, test: impl AsyncFnOnce(Process, File, Process)) {
    run_on_two_mounts(async |local, remote| {
        let opener = Process::new(local.volume, opener_pid);
        remote.write_file("lock", "").await.unwrap();
        save_version(remote, "a").await;
        let file = opener.open_file("f", O_RDONLY).await.unwrap();
        // This request stands for the permission check of the `open`.
        file.get_size().await.unwrap();
        Box::pin(test(opener, file, remote)).await;
    });
}

/// Rewrites `f` with a block of `letter` at the start of each of 5 MiB.
async fn save_version(saver: Process<'_>, letter: &str) {
    let file = saver.open_file("f", O_WRONLY | O_CREAT | O_TRUNC).await.unwrap();
    for index in 0..5 {
        file.write_bytes(index * MIB, &letter.repeat(4096)).await.unwrap();
    }
    file.close_file().await.unwrap();
}

/// The ways in which a descriptor keeps a replaced version.
#[derive(Clone, Copy, Debug)]
enum Access {
    Run,
    Pass,
    ExtentListing,
    PageCache,
}

const ACCESSES: [Access; 4] = [Access::Run, Access::Pass, Access::ExtentListing, Access::PageCache];

impl Access {
    /// Makes the request with `index`, and returns the first byte of any data.
    async fn run_step(self, file: &File<'_>, index: u64) -> Result<u8> {
        let data = match self {
            Self::Run => file.read_bytes((1 + index) * MIB, MIB as u32).await?,
            Self::Pass => file.read_bytes(index, 1).await?,
            Self::PageCache => file.read_pages(index * MIB, 4096).await?,
            Self::ExtentListing if index > 0 => file.read_bytes(index - 1, 1).await?,
            Self::ExtentListing => {
                let mut offset = 0;
                for whence in [Whence::Data, Whence::Hole, Whence::Data] {
                    offset = file.seek_extent(offset, whence).await?;
                }
                return Ok(0);
            }
        };
        Ok(data[0])
    }
}

/// Returns the cases in which a read after a remote save and `set_barrier` lacks that save.
fn list_stale_reads(
    roles: &[[u32; 3]],
    accesses: &[Access],
    set_barrier: impl AsyncFn(Process, &File),
) -> Vec<String> {
    let mut cases = Vec::new();
    for pids @ [opener_pid, barrier_pid, reader_pid] in roles.iter().copied() {
        for access in accesses {
            run_with_open_file(opener_pid, async |opener, file, remote| {
                let file = file.to_inherited(reader_pid);
                access.run_step(&file, 0).await.unwrap();
                save_version(remote, "b").await;
                set_barrier(
                    Process::new(opener.volume, barrier_pid),
                    &file.to_inherited(barrier_pid),
                )
                .await;
                let mut result = access.run_step(&file, 1).await;
                // Only a barrier by the reading thread shows that the request starts a new call.
                let may_continue_call = reader_pid != barrier_pid || reader_pid == UNMAPPED;
                if may_continue_call && matches!((access, result), (Access::Run, Err(Errno::EINTR)))
                {
                    result = access.run_step(&file, 1).await;
                }
                // The child may have closed its copy, and its lock must not mix the parent's pass.
                if pids == [OPENER, CHILD, OPENER]
                    && matches!(
                        (access, result),
                        (Access::Pass | Access::ExtentListing, Err(Errno::ESTALE))
                    )
                {
                    result = access.run_step(&file, 1).await;
                }
                if result != Ok(b'b') {
                    cases.push(format!("{pids:?}, {access:?}: {result:?}"));
                }
            });
        }
    }
    cases
}

#[test]
fn lock_through_the_reading_descriptor_is_a_barrier() {
    assert_eq!(
        list_stale_reads(&ROLES, &ACCESSES, async |_, file| file.lock_file().await),
        [""; 0]
    );
}

#[test]
fn lock_through_another_descriptor_or_on_a_lock_file_is_a_barrier() {
    for name in ["f", "lock"] {
        let cases = list_stale_reads(&ROLES, &ACCESSES, async |locker, _| {
            locker.open_file(name, O_RDWR).await.unwrap().lock_file().await;
        });
        assert_eq!(cases, [""; 0], "after a lock on {name}");
    }
}

#[test]
fn write_through_another_descriptor_is_a_barrier() {
    let cases = list_stale_reads(&ROLES, &ACCESSES, async |writer, _| {
        writer.write_at("f", O_WRONLY, 9 * MIB, "x").await.unwrap();
    });
    assert_eq!(cases, [""; 0]);
}

#[test]
fn fstat_of_a_newer_version_is_a_barrier_before_the_first_read() {
    let cases = list_stale_reads(&ROLES, &[Access::ExtentListing], async |_, file| {
        sleep(Duration::from_secs(15)).await;
        file.get_size().await.unwrap();
    });
    assert_eq!(cases, [""; 0]);
}

#[test]
fn strangers_lock_file_and_fstat_leave_a_copy_at_its_version() {
    for access in ACCESSES {
        run_with_open_file(OPENER, async |opener, file, remote| {
            access.run_step(&file, 0).await.unwrap();
            save_version(remote, "b").await;
            let stranger = Process::new(opener.volume, STRANGER);
            stranger.open_file("lock", O_RDWR).await.unwrap().lock_file().await;
            stranger.open_file("f", O_RDONLY).await.unwrap().get_size().await.unwrap();
            assert_eq!(access.run_step(&file, 1).await, Ok(b'a'), "{access:?}");
        });
    }
}

#[test]
fn strangers_lock_on_the_file_fails_a_copy_that_would_mix_versions() {
    for (access, errno) in [(Access::Run, Errno::EINTR), (Access::Pass, Errno::ESTALE)] {
        run_with_open_file(OPENER, async |opener, file, remote| {
            access.run_step(&file, 0).await.unwrap();
            save_version(remote, "b").await;
            let stranger = Process::new(opener.volume, STRANGER);
            stranger.open_file("f", O_RDWR).await.unwrap().lock_file().await;
            assert_eq!(access.run_step(&file, 1).await, Err(errno));
            assert_eq!(access.run_step(&file, 1).await, Ok(b'b'));
        });
    }
}

#[test]
fn lock_by_another_thread_ends_a_split_call_without_mixing_versions() {
    for start in [0, MIB] {
        run_with_open_file(OPENER, async |opener, file, remote| {
            let read_part =
                async |index: u64| Ok(file.read_bytes(start + index * MIB, MIB as u32).await?[0]);
            assert_eq!(read_part(0).await, Ok(b'a'));
            save_version(remote, "b").await;
            assert_eq!(read_part(1).await, Ok(b'a'));
            let handle = opener.open_file("lock", O_RDWR).await.unwrap().handle;
            let lock =
                LockRequest::for_whole_file(LockKind::Flock, LockOwner(1), LockType::Write, OPENER);
            let request = opener.volume.set_thread_lock(
                (handle, ThreadId(9)),
                lock,
                true,
                Default::default(),
            );
            Box::pin(request).await.unwrap();
            assert_eq!([read_part(2).await, read_part(2).await], [Err(Errno::EINTR), Ok(b'b')]);
        });
    }
}

#[test]
fn fstat_through_a_later_descriptor_leaves_a_listing_at_its_version() {
    for [opener_pid, other_pid] in [[OPENER, CHILD], [UNMAPPED; 2]] {
        run_with_open_file(opener_pid, async |opener, file, remote| {
            Access::ExtentListing.run_step(&file, 0).await.unwrap();
            save_version(remote, "b").await;
            Process::new(opener.volume, other_pid)
                .open_file("f", O_RDONLY)
                .await
                .unwrap()
                .get_size()
                .await
                .unwrap();
            assert_eq!(Access::ExtentListing.run_step(&file, 1).await, Ok(b'a'));
        });
    }
}

#[test]
fn lock_file_revokes_pages_that_only_another_process_has_read() {
    run_with_open_file(OPENER, async |opener, file, remote| {
        let stranger = Process::new(opener.volume, STRANGER);
        let idle_file = stranger.open_file("f", O_RDONLY).await.unwrap();
        Access::PageCache.run_step(&file, 0).await.unwrap();
        save_version(remote, "b").await;
        stranger.open_file("lock", O_RDWR).await.unwrap().lock_file().await;
        for reader in [&idle_file, &file] {
            assert_eq!(Access::PageCache.run_step(reader, 0).await, Err(Errno::ESTALE));
        }
        let reopened_file = stranger.open_file("f", O_RDONLY).await.unwrap();
        assert_eq!(Access::PageCache.run_step(&reopened_file, 0).await, Ok(b'b'));
        assert_eq!(file.close_file().await, Err(Errno::ESTALE));
        assert_eq!(Access::PageCache.run_step(&idle_file, 0).await, Ok(b'b'));
    });
}

#[test]
fn lock_gives_new_pages_beside_an_idle_descriptor_or_another_user_of_the_lock() {
    for is_idle in [true, false] {
        run_with_open_file(OPENER, async |opener, file, remote| {
            let stranger = Process::new(opener.volume, STRANGER);
            let other_file = stranger.open_file("f", O_RDONLY).await.unwrap();
            if !is_idle {
                let lock_file = stranger.open_file("lock", O_RDWR).await.unwrap();
                lock_file.lock_file().await;
                Access::PageCache.run_step(&other_file, 0).await.unwrap();
                lock_file.close_file().await.unwrap();
            }
            Access::PageCache.run_step(&file, 0).await.unwrap();
            save_version(remote, "b").await;
            opener.open_file("lock", O_RDWR).await.unwrap().lock_file().await;
            assert_eq!(Access::PageCache.run_step(&file, 0).await, Ok(b'b'), "is_idle={is_idle}");
        });
    }
}

/// A known bug: a mapping sends the same requests as a copy, which must not continue in the new version.
#[test]
#[should_panic(expected = "the lock has revoked the pages of its holder")]
fn lock_gives_new_pages_beside_the_mapping_of_a_process_without_locks() {
    run_with_open_file(OPENER, async |opener, file, remote| {
        let mapped = Process::new(opener.volume, STRANGER).open_file("f", O_RDONLY).await.unwrap();
        Access::PageCache.run_step(&mapped, 0).await.unwrap();
        save_version(remote, "b").await;
        opener.open_file("lock", O_RDWR).await.unwrap().lock_file().await;
        let result = Access::PageCache.run_step(&file, 0).await;
        assert_eq!(result, Ok(b'b'), "the lock has revoked the pages of its holder");
    });
}

/// Bug 134: a process that can write the file, and relies on another's lock, sends the same requests.
#[test]
#[should_panic(expected = "the copy has mixed two versions")]
fn strangers_lock_does_not_mix_a_copy_through_a_writable_descriptor() {
    run_with_open_file(OPENER, async |opener, _, remote| {
        let file = opener.open_file("f", O_RDWR).await.unwrap();
        let other_file = Process::new(opener.volume, STRANGER).open_file("f", O_RDONLY).await;
        assert_eq!(Access::PageCache.run_step(&file, 0).await, Ok(b'a'));
        save_version(remote, "b").await;
        other_file.unwrap().lock_file().await;
        let result = Access::PageCache.run_step(&file, 1).await;
        assert_ne!(result, Ok(b'b'), "the copy has mixed two versions");
    });
}
