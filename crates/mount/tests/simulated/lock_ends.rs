//! The end of a lock publishes its holder's changes, and removes no other lock.

use fuser::LockType::{Read, Unlock, Write};
use fuser::{Errno, LockOwner};
use libc::{O_RDWR, O_TRUNC};
use tokio::join;
use tokio::time::sleep;
use truckee_mount::LockKind::{Flock, Posix};
use truckee_mount::LockRequest;

use crate::page_cache::{INVALIDATION_DURATION, run_with_page_cache, set_lock};
use crate::support::Descriptor;

#[test]
fn overlapping_unlocks_publish_mapped_stores() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_RDWR).await;
        for owner in [0, 1] {
            set_lock(&file, (Posix, owner), Write).await.unwrap();
            mounts.pages.store_bytes(&file, owner, "N").await;
        }
        set_lock(&file, (Posix, 0), Unlock).await.unwrap();
        assert_eq!(mounts.read_remotely("file").await[0], b'N');
        set_lock(&file, (Posix, 0), Write).await.unwrap();
        mounts.pages.store_bytes(&file, 0, "M").await;
        let results =
            join!(set_lock(&file, (Posix, 0), Unlock), set_lock(&file, (Posix, 1), Unlock));
        assert_eq!(results, (Ok(()), Ok(())));
        assert_eq!(mounts.read_remotely("file").await, "MNd");
    });
}

#[test]
fn downgrade_publishes_mapped_stores() {
    for kind in [Flock, Posix] {
        run_with_page_cache(async |mounts| {
            let file = mounts.open_file("file", O_RDWR).await;
            set_lock(&file, (kind, 1), Write).await.unwrap();
            mounts.pages.store_bytes(&file, 0, "new").await;
            set_lock(&file, (kind, 1), Read).await.unwrap();
            assert_eq!(mounts.read_remotely("file").await, "new");
        });
    }
}

#[test]
fn downgrade_of_a_flock_ends_the_rewrite_and_admits_remote_readers() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_RDWR).await;
        set_lock(&file, (Flock, 1), Write).await.unwrap();
        let writer = mounts.open_file("file", O_RDWR | O_TRUNC).await;
        writer.write_bytes(0, "new").await.unwrap();
        set_lock(&file, (Flock, 1), Read).await.unwrap();
        let reader = Descriptor::open_file(&mounts.remote, "file", O_RDWR).await;
        let request = LockRequest::for_whole_file(Flock, LockOwner(2), Read, 1);
        mounts.remote.set_lock(reader.handle, request, false, Default::default()).await.unwrap();
        assert_eq!(reader.read_bytes(0, 9).await, "new");
    });
}

/// The owner of such a lock is the address of a kernel object, which the next `open` may reuse.
#[test]
fn late_release_keeps_the_lock_of_a_new_descriptor_with_the_same_owner() {
    for owner in [(Flock, 1), (Posix, 1)] {
        run_with_page_cache(async |mounts| {
            let closed = mounts.open_file("file", O_RDWR).await;
            let holder = mounts.open_file("file", O_RDWR).await;
            set_lock(&closed, owner, Write).await.unwrap();
            mounts.pages.store_bytes(&closed, 0, "new").await;
            let lock_during_release = async {
                sleep(INVALIDATION_DURATION / 2).await;
                set_lock(&holder, owner, Write).await.unwrap();
            };
            join!(closed.release_file(), lock_during_release);
            let request = LockRequest::for_whole_file(owner.0, LockOwner(2), Write, 2);
            let result = mounts.local.set_lock(holder.handle, request, false, Default::default());
            assert_eq!(result.await.map_err(|failure| failure.0), Err(Errno::EAGAIN));
        });
    }
}
