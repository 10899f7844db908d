//! The next holder of a lock never reads the contents that an earlier holder's unfinished rewrite replaces.

use bytes::Bytes;
use fuser::LockType::{Read, Unlock, Write};
use fuser::{Errno, INodeNo, LockType, OpenFlags};
use libc::{O_RDONLY, O_RDWR, O_TRUNC};
use tokio::join;
use tokio::time::{Instant, sleep};
use truckee_client::{Error, File, Lease, LeaseMode};
use truckee_directory::Directories;
use truckee_mount::LockKind::Flock;
use truckee_mount::ThreadId;

use crate::page_cache::{
    SECOND, TwoMounts, run_with_page_cache, run_with_short_version_lists, set_lock,
};
use crate::process::Process;
use crate::support::{Descriptor, ROUND_TRIP};

/// Rewrites `file` under a lock of `lock`, and ends that with `lock_type`. Returns both descriptors.
async fn rewrite_under_lock(mounts: &TwoMounts, lock_type: LockType) -> [Descriptor<'_>; 2] {
    mounts.create_file("lock", "").await;
    let lock_file = mounts.open_file("lock", O_RDWR).await;
    set_lock(&lock_file, (Flock, 1), Write).await.unwrap();
    let file = mounts.open_file("file", O_RDWR | O_TRUNC).await;
    file.write_bytes(0, "newer").await.unwrap();
    set_lock(&lock_file, (Flock, 1), lock_type).await.unwrap();
    [lock_file, file]
}

/// Locks `lock` for process 1 of the remote mount, which must not take long.
async fn lock_remotely(mounts: &TwoMounts, lock_type: LockType) -> Descriptor<'_> {
    let lock_file = Descriptor::open_file(&mounts.remote, "lock", O_RDWR).await;
    let start_time = Instant::now();
    set_lock(&lock_file, (Flock, 1), lock_type).await.unwrap();
    assert!(start_time.elapsed() < SECOND / 4, "the lock has taken {:?}", start_time.elapsed());
    lock_file
}

async fn read_as_process(file: &Descriptor<'_>, pid: u32) -> Result<Bytes, Errno> {
    file.volume.read_file(file.handle, 0, 4096, ThreadId(pid)).await.map_err(|failure| failure.0)
}

#[test]
fn next_holder_reads_a_rewrite_that_is_closed_just_after_the_unlock() {
    for (end_type, next_type) in [(Unlock, Write), (Unlock, Read), (Read, Read)] {
        run_with_page_cache(async |mounts| {
            let reader = Descriptor::open_file(&mounts.remote, "file", O_RDONLY).await;
            assert_eq!(reader.read_bytes(0, 4096).await, "old");
            let [_, file] = rewrite_under_lock(mounts, end_type).await;
            lock_remotely(mounts, next_type).await;
            let close_later = async {
                sleep(3 * SECOND).await;
                file.close_file().await;
                file.release_file().await;
            };
            assert_eq!(join!(read_as_process(&reader, 1), close_later).0, Ok("newer".into()));
        });
    }
}

#[test]
fn next_holder_finds_the_size_of_a_rewrite_that_is_synced_after_the_unlock() {
    run_with_page_cache(async |mounts| {
        let ([_, file], caller) = (rewrite_under_lock(mounts, Unlock).await, ThreadId(1));
        lock_remotely(mounts, Write).await;
        let entry = mounts.remote.look_up_entry(INodeNo::ROOT, b"file", caller).await.unwrap();
        let sync_later = async {
            sleep(SECOND).await;
            file.sync_file().await.unwrap();
        };
        let (attributes, ()) =
            join!(mounts.remote.get_attributes_under_locks(entry.ino, None, caller), sync_later);
        assert_eq!(attributes.unwrap().size, 5);
    });
}

#[test]
fn rewrite_that_stays_open_fails_the_open_of_a_holder_but_not_its_stat() {
    run_with_page_cache(async |mounts| {
        let (_files, caller) = (rewrite_under_lock(mounts, Unlock).await, ThreadId(1));
        lock_remotely(mounts, Write).await;
        let number = mounts.remote.look_up_entry(INodeNo::ROOT, b"file", caller).await.unwrap().ino;
        let attributes = mounts.remote.get_attributes_under_locks(number, None, caller).await;
        assert_eq!(attributes.unwrap().size, 3);
        let result = mounts.remote.open_file(number, OpenFlags(O_RDONLY), caller).await;
        assert_eq!(result.unwrap_err().0, Errno::EBUSY);
    });
}

/// Bug 132: programs would take an error for a missing file, as in bug 399.
#[test]
#[should_panic(expected = "the next holder sees the old size")]
fn next_holder_does_not_see_the_old_size_of_a_rewrite_that_stays_open() {
    run_with_page_cache(async |mounts| {
        let (_files, caller) = (rewrite_under_lock(mounts, Unlock).await, ThreadId(1));
        lock_remotely(mounts, Write).await;
        let number = mounts.remote.look_up_entry(INodeNo::ROOT, b"file", caller).await.unwrap().ino;
        let attributes = mounts.remote.get_attributes_under_locks(number, None, caller).await;
        assert_ne!(attributes.unwrap().size, 3, "the next holder sees the old size");
    });
}

#[test]
fn holder_that_has_seen_the_old_size_fails_one_open_of_the_new_contents() {
    run_with_page_cache(async |mounts| {
        let ([_, file], caller) = (rewrite_under_lock(mounts, Unlock).await, ThreadId(1));
        lock_remotely(mounts, Write).await;
        let number = mounts.remote.look_up_entry(INodeNo::ROOT, b"file", caller).await.unwrap().ino;
        let get_size = async || {
            mounts.remote.get_attributes_under_locks(number, None, caller).await.unwrap().size
        };
        assert_eq!(get_size().await, 3);
        file.close_file().await;
        file.release_file().await;
        // The kernel asks before each `open`.
        assert_eq!(get_size().await, 5);
        let flags = OpenFlags(O_RDONLY);
        let result = mounts.remote.open_file_until(number, flags, caller, Default::default()).await;
        assert_eq!(result.unwrap_err().0, Errno::EBUSY);
        let reader = Descriptor::open_file(&mounts.remote, "file", O_RDONLY).await;
        assert_eq!(read_as_process(&reader, 1).await, Ok("newer".into()));
    });
}

#[test]
fn rewrite_that_stays_open_fails_only_the_reads_of_a_holder() {
    run_with_page_cache(async |mounts| {
        let [_, file] = rewrite_under_lock(mounts, Unlock).await;
        let reader = Descriptor::open_file(&mounts.remote, "file", O_RDONLY).await;
        for _ in 0..2 {
            let lock_file = lock_remotely(mounts, Write).await;
            assert_eq!(read_as_process(&reader, 1).await, Err(Errno::EBUSY));
            assert_eq!(read_as_process(&reader, 2).await, Ok("old".into()));
            set_lock(&lock_file, (Flock, 1), Unlock).await.unwrap();
            assert_eq!(read_as_process(&reader, 1).await, Ok("old".into()));
            file.write_bytes(5, " still").await.unwrap();
        }
    });
}

#[test]
fn holder_of_a_recreated_lock_file_does_not_read_the_old_contents() {
    run_with_page_cache(async |mounts| {
        let _files = rewrite_under_lock(mounts, Unlock).await;
        Process::new(&mounts.local, 1).rename_file("lock", "old lock").await.unwrap();
        mounts.create_file("lock", "").await;
        let reader = Descriptor::open_file(&mounts.remote, "file", O_RDONLY).await;
        lock_remotely(mounts, Write).await;
        assert_eq!(read_as_process(&reader, 1).await, Err(Errno::EBUSY));
    });
}

#[test]
fn holder_of_another_lock_in_the_directory_does_not_wait() {
    run_with_page_cache(async |mounts| {
        let _files = rewrite_under_lock(mounts, Unlock).await;
        mounts.create_file("other lock", "").await;
        let lock_file = Descriptor::open_file(&mounts.remote, "other lock", O_RDWR).await;
        set_lock(&lock_file, (Flock, 1), Write).await.unwrap();
        let reader = Descriptor::open_file(&mounts.remote, "file", O_RDONLY).await;
        assert_eq!(read_as_process(&reader, 1).await, Ok("old".into()));
    });
}

#[test]
fn each_lock_checks_a_file_once() {
    run_with_page_cache(async |mounts| {
        mounts.create_file("lock", "").await;
        let reader = Descriptor::open_file(&mounts.remote, "file", O_RDONLY).await;
        let remote_lock = lock_remotely(mounts, Write).await;
        assert_eq!(read_as_process(&reader, 1).await, Ok("old".into()));
        let start_time = Instant::now();
        assert_eq!(read_as_process(&reader, 1).await, Ok("old".into()));
        assert!(start_time.elapsed() < 2 * ROUND_TRIP);
        set_lock(&remote_lock, (Flock, 1), Unlock).await.unwrap();

        let lock_file = mounts.open_file("lock", O_RDWR).await;
        set_lock(&lock_file, (Flock, 1), Write).await.unwrap();
        mounts.open_file("file", O_RDWR | O_TRUNC).await;
        set_lock(&lock_file, (Flock, 1), Unlock).await.unwrap();
        set_lock(&remote_lock, (Flock, 1), Write).await.unwrap();
        assert_eq!(read_as_process(&reader, 1).await, Err(Errno::EBUSY));
    });
}

/// Returns a lock of `lock` and the file `file`, both of one new client of the library.
async fn lock_with_library(mounts: &TwoMounts) -> (Lease, File) {
    let client = (*mounts.fixture.grid.create_client()).clone();
    let root = Directories::new(client, Default::default()).open_root(&mounts.fixture.root).await;
    let root = root.unwrap();
    let open_file =
        async |name| root.open_file(&root.get_entry(name).await.unwrap()).await.unwrap();
    let lease = open_file(b"lock").await.acquire_lease(LeaseMode::Exclusive).await.unwrap();
    lease.protect_reads();
    (lease, open_file(b"file").await)
}

#[test]
fn next_holder_in_the_library_does_not_read_the_old_contents() {
    run_with_page_cache(async |mounts| {
        let [_, writer] = rewrite_under_lock(mounts, Unlock).await;
        let (_lease, file) = lock_with_library(mounts).await;
        assert!(matches!(file.read(0, 4096).await, Err(Error::Leased { .. })));
        let close_later = async {
            sleep(SECOND).await;
            writer.close_file().await;
        };
        assert_eq!(join!(file.read(0, 4096), close_later).0.unwrap().data, "newer");
    });
}

/// Bug 132: a mark would fail each `open` of a daemon's PID file by its rivals.
#[test]
#[should_panic(expected = "the next holder reads the old contents")]
fn next_holder_does_not_read_the_old_contents_of_a_file_with_its_own_lock() {
    run_with_page_cache(async |mounts| {
        set_lock(&mounts.open_file("file", O_RDWR).await, (Flock, 1), Write).await.unwrap();
        let _files = rewrite_under_lock(mounts, Unlock).await;
        lock_remotely(mounts, Write).await;
        let reader = Descriptor::open_file(&mounts.remote, "file", O_RDONLY).await;
        let result = read_as_process(&reader, 1).await;
        assert_ne!(result, Ok("old".into()), "the next holder reads the old contents");
    });
}

/// Bug 132: a mark needs feature level 1.
#[test]
#[should_panic(expected = "the next holder reads the old contents")]
fn next_holder_at_feature_level_zero_does_not_read_the_old_contents() {
    run_with_short_version_lists(async |mounts| {
        let _files = rewrite_under_lock(mounts, Unlock).await;
        lock_remotely(mounts, Write).await;
        let reader = Descriptor::open_file(&mounts.remote, "file", O_RDONLY).await;
        let result = read_as_process(&reader, 1).await;
        assert_ne!(result, Ok("old".into()), "the next holder reads the old contents");
    });
}

/// Bug 132: a read through a pin from before the lock checks no mark.
#[test]
#[should_panic(expected = "the next holder reads the old contents")]
fn next_holder_does_not_read_the_old_contents_through_an_earlier_pin() {
    run_with_page_cache(async |mounts| {
        let (_, volume) = mounts.start_pinning_volume().await;
        let reader = Descriptor::open_file(&volume, "file", O_RDONLY).await;
        assert_eq!(reader.read_bytes(0, 4096).await, "old");
        let _files = rewrite_under_lock(mounts, Unlock).await;
        let lock_file = Descriptor::open_file(&volume, "lock", O_RDWR).await;
        set_lock(&lock_file, (Flock, 1), Write).await.unwrap();
        let result = read_as_process(&reader, 1).await;
        assert_ne!(result, Ok("old".into()), "the next holder reads the old contents");
    });
}

/// Bug 132: a page read checks no mark.
#[test]
#[should_panic(expected = "the next holder reads the old contents")]
fn next_holder_does_not_read_the_old_contents_through_an_earlier_mapping() {
    run_with_page_cache(async |mounts| {
        let (_, volume) = mounts.start_volume().await;
        let mapped_file = Process::new(&volume, 1).open_file("file", O_RDONLY).await.unwrap();
        assert_eq!(mapped_file.read_pages(0, 4096).await, Ok("old".into()));
        let _files = rewrite_under_lock(mounts, Unlock).await;
        let lock_file = Descriptor::open_file(&volume, "lock", O_RDWR).await;
        set_lock(&lock_file, (Flock, 1), Write).await.unwrap();
        let result = mapped_file.read_pages(0, 4096).await;
        assert_ne!(result, Ok("old".into()), "the next holder reads the old contents");
    });
}

/// Bug 132: the library checks the mark of the lock file, and not that of its directory.
#[test]
#[should_panic(expected = "the next holder reads the old contents")]
fn library_holder_of_a_recreated_lock_file_does_not_read_the_old_contents() {
    run_with_page_cache(async |mounts| {
        let _files = rewrite_under_lock(mounts, Unlock).await;
        Process::new(&mounts.local, 1).rename_file("lock", "old lock").await.unwrap();
        mounts.create_file("lock", "").await;
        let (_lease, file) = lock_with_library(mounts).await;
        let contents = file.read(0, 4096).await.ok().map(|result| result.data);
        assert_ne!(contents, Some("old".into()), "the next holder reads the old contents");
    });
}
