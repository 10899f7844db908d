//! What an `fstat` after another client's save does to cached pages, and to the passes of other descriptors.

use std::sync::atomic::Ordering;
use std::time::Duration;

use fuser::{Errno, Whence};
use libc::{O_CREAT, O_RDONLY, O_TRUNC, O_WRONLY};
use tokio::time::{Instant, sleep};

use crate::page_cache::{INVALIDATION_DURATION, run_with_page_cache};
use crate::process::{Process, run_on_two_mounts};
use crate::support::THREAD_ID_OFFSET;

const MIB: u64 = 1 << 20;

/// Linux may ignore the reply, and then keeps the pages although the size differs.
#[test]
fn fstat_that_moves_the_pages_invalidates_them() {
    // A second invalidation precedes the probe that lowers the size.
    for (contents, expected_count) in [("longer", 1), ("s", 2), ("new", 1)] {
        run_with_page_cache(async |mounts| {
            let file = Process::new(&mounts.local, 1).open_file("file", O_RDONLY).await.unwrap();
            file.read_pages(0, 4096).await.unwrap();
            Process::new(&mounts.remote, 2).write_file("file", contents).await.unwrap();
            assert_eq!(file.get_size().await, Ok(contents.len() as u64));
            assert_eq!(
                mounts.pages.invalidation_count.load(Ordering::Relaxed),
                expected_count,
                "{contents}"
            );
        });
    }
}

#[test]
fn fstat_returns_only_after_the_invalidation_that_another_has_started() {
    run_with_page_cache(async |mounts| {
        let file = Process::new(&mounts.local, 1).open_file("file", O_RDONLY).await.unwrap();
        file.read_pages(0, 4096).await.unwrap();
        Process::new(&mounts.remote, 2).write_file("file", "new").await.unwrap();
        let get_end_time = async |thread, delay| {
            sleep(delay).await;
            assert_eq!(file.to_inherited(thread).get_size().await, Ok(3));
            Instant::now()
        };
        let (first_end, second_end) = tokio::join!(
            biased;
            get_end_time(1, Duration::ZERO),
            get_end_time(3, INVALIDATION_DURATION / 5),
        );
        assert!(second_end >= first_end, "the second call has returned during the invalidation");
    });
}

#[test]
fn sparse_copy_starts_in_the_version_of_its_fstat_beside_an_older_pass() {
    run_on_two_mounts(async |local, remote| {
        let save_file =
            async |offset| remote.write_at("f", O_WRONLY | O_CREAT | O_TRUNC, offset, "x").await;
        save_file(MIB).await.unwrap();
        let older = local.open_file("f", O_RDONLY).await.unwrap();
        let file = Process::new(local.volume, 3).open_file("f", O_RDONLY).await.unwrap();
        // These requests stand for the permission checks of the opens.
        older.get_size().await.and(file.get_size().await).unwrap();
        assert_eq!(older.seek_extent(0, Whence::Data).await, Ok(MIB));
        save_file(2 * MIB).await.unwrap();
        assert_eq!(file.get_size().await, Ok(2 * MIB + 1));
        save_file(3 * MIB).await.unwrap();
        assert_eq!(file.seek_extent(0, Whence::Data).await, Ok(2 * MIB));
    });
}

#[test]
fn close_fails_after_the_fstat_of_another_thread_has_moved_the_pages() {
    for has_own_descriptor in [true, false] {
        run_on_two_mounts(async |local, remote| {
            let get_thread_id = |index| local.caller.0 + index * THREAD_ID_OFFSET;
            let open_file = async |index| {
                Process::new(local.volume, get_thread_id(index))
                    .open_file("f", O_RDONLY)
                    .await
                    .unwrap()
            };
            remote.write_file("f", "old").await.unwrap();
            let (copied, fetched) = (open_file(0).await, open_file(1).await);
            let observed = if has_own_descriptor {
                open_file(2).await
            } else {
                copied.to_inherited(get_thread_id(2))
            };
            // This request stands for the permission check of the `open`.
            observed.get_size().await.unwrap();
            fetched.read_pages(0, 4096).await.and(fetched.close_file().await).unwrap();
            remote.write_file("f", "new").await.unwrap();
            observed.get_size().await.unwrap();
            let expected = if has_own_descriptor { Err(Errno::ESTALE) } else { Ok(()) };
            assert_eq!(copied.close_file().await, expected);
        });
    }
}
