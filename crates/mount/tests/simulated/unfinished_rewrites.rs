//! The closes that the mount cannot tell from the last close of a rewrite.

use fuser::{INodeNo, LockOwner, OpenFlags};
use libc::{O_TRUNC, O_WRONLY};
use truckee_mount::ThreadId;

use crate::page_cache::run_with_page_cache;

#[test]
#[should_panic(expected = "the rewrite is published before its end")]
fn close_of_a_duplicate_descriptor_keeps_the_old_contents() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY | O_TRUNC).await;
        file.write_bytes(0, "first").await.unwrap();
        file.close_file().await;
        file.write_bytes(5, "second").await.unwrap();
        let contents = mounts.read_remotely("file").await;
        assert!(contents == "old", "the rewrite is published before its end");
    });
}

#[test]
#[should_panic(expected = "the truncation is published by a child")]
fn child_outside_the_pid_namespace_keeps_the_old_contents() {
    run_with_page_cache(async |mounts| {
        let (volume, caller) = (&mounts.local, ThreadId::UNMAPPED);
        let number = volume.look_up_entry(INodeNo::ROOT, b"file", caller).await.unwrap().ino;
        let handle = volume.open_file(number, OpenFlags(O_WRONLY | O_TRUNC), caller).await.unwrap();
        volume.flush_handle(handle, LockOwner(2), caller).await.unwrap();
        assert!(
            mounts.read_remotely("file").await == "old",
            "the truncation is published by a child"
        );
    });
}
