//! The modification time of buffered writes, by which another machine's `make` decides.

use std::time::SystemTime;

use fuser::{INodeNo, Mode, SetAttr, TimeOrNow};
use libc::{O_TRUNC, O_WRONLY};
use tokio::join;
use tokio::time::sleep;
use truckee_mount::{ThreadId, Volume};

use crate::page_cache::{TwoMounts, run_with_page_cache};
use crate::support::ROUND_TRIP;

async fn fetch_local_time(mounts: &TwoMounts) -> SystemTime {
    mounts.local.look_up_entry(INodeNo::ROOT, b"file", ThreadId(1)).await.unwrap().mtime
}

#[test]
fn edit_in_place_has_the_time_of_its_commit() {
    run_with_page_cache(async |mounts| {
        let file = mounts.open_file("file", O_WRONLY).await;
        file.write_bytes(0, "n").await.unwrap();
        fetch_local_time(mounts).await;
        file.write_bytes(1, "ew").await.unwrap();
        let build_time = SystemTime::now();
        file.close_file().await;
        let time = fetch_local_time(mounts).await;
        assert!(time > build_time, "the edit is older than a build that has not seen it");
    });
}

#[test]
fn commit_keeps_the_time_that_stat_has_shown() {
    run_with_page_cache(async |mounts| {
        for delay in (0..12).map(|index| index * ROUND_TRIP / 4) {
            let file = mounts.open_file("file", O_WRONLY).await;
            file.write_bytes(0, "new").await.unwrap();
            let fetch_during_commit = async {
                sleep(delay).await;
                fetch_local_time(mounts).await
            };
            let (shown_time, ()) = join!(fetch_during_commit, file.close_file());
            assert_eq!(fetch_local_time(mounts).await, shown_time, "{delay:?}");
        }
    });
}

/// A queued batch is proposed after the last write of a later one.
#[test]
fn commit_of_several_batches_keeps_the_time_that_stat_has_shown() {
    run_with_page_cache(async |mounts| {
        for delay in (0..16).map(|index| index * ROUND_TRIP / 4) {
            let file = mounts.open_file("file", O_WRONLY).await;
            file.write_bytes(0, "a").await.unwrap();
            let write_and_commit = async |delay| {
                sleep(delay).await;
                file.write_bytes(0, "b").await.unwrap();
                mounts.local.sync_volume().await.unwrap();
            };
            let fetch_during_commits = async {
                sleep(ROUND_TRIP / 4).await;
                // A request that may have a successor joins no batch whose commit is requested.
                file.write_bytes(0, vec![1; 4096]).await.unwrap();
                sleep(delay).await;
                fetch_local_time(mounts).await
            };
            let (shown_time, ..) = join!(
                fetch_during_commits,
                write_and_commit(ROUND_TRIP / 16),
                write_and_commit(ROUND_TRIP / 8),
            );
            file.close_file().await;
            assert_eq!(fetch_local_time(mounts).await, shown_time, "{delay:?}");
        }
    });
}

/// Applies `request` to `file` through `volume`, in a process that has no descriptor of it.
async fn set_attributes(volume: &Volume, request: SetAttr) {
    let number = volume.look_up_entry(INodeNo::ROOT, b"file", ThreadId(7)).await.unwrap().ino;
    Box::pin(volume.set_attributes(number, request, None, ThreadId(7))).await.unwrap();
}

/// Opens `file` with `flags`, and makes a write, a `touch`, a write and a `chmod`.
fn assert_write_replaces_earlier_time(flags: i32, is_remote_touch: bool) {
    run_with_page_cache(async |mounts| {
        let (mut touch, mut chmod) = (SetAttr::default(), SetAttr::default());
        touch.mtime = Some(TimeOrNow::SpecificTime(SystemTime::UNIX_EPOCH));
        chmod.mode = Some(Mode::from_bits_truncate(0o664));
        let file = mounts.open_file("file", flags).await;
        file.write_bytes(0, "n").await.unwrap();
        set_attributes(if is_remote_touch { &mounts.remote } else { &mounts.local }, touch).await;
        let write_time = SystemTime::now();
        file.write_bytes(1, "ew").await.unwrap();
        set_attributes(&mounts.local, chmod).await;
        file.close_file().await;
        let time = fetch_local_time(mounts).await;
        assert!(time > write_time, "the file has the time of a touch before its last write");
    });
}

#[test]
fn rewrite_replaces_the_time_of_an_earlier_touch() {
    assert_write_replaces_earlier_time(O_WRONLY | O_TRUNC, true);
    assert_write_replaces_earlier_time(O_WRONLY | O_TRUNC, false);
}

#[test]
fn edit_replaces_the_time_of_an_earlier_local_touch() {
    assert_write_replaces_earlier_time(O_WRONLY, false);
}

/// A known bug: the attributes equal those after a `touch` that has followed the write.
#[test]
#[should_panic(expected = "the file has the time of a touch before its last write")]
fn edit_replaces_the_time_of_an_earlier_remote_touch() {
    assert_write_replaces_earlier_time(O_WRONLY, true);
}

/// Bug 387: an incremental `tar` selects a known name by its times.
#[test]
#[should_panic(expected = "the rename has kept the change time")]
fn rename_advances_the_change_time() {
    crate::process::run_on_two_mounts(async |local, _| {
        let fetch_change_time = async |name: &[u8]| {
            let lookup = local.volume.look_up_entry(fuser::INodeNo::ROOT, name, local.caller);
            Box::pin(lookup).await.unwrap().ctime
        };
        for name in ["f", "new"] {
            local.write_file(name, name).await.unwrap();
        }
        let old_time = fetch_change_time(b"new").await;
        local.rename_file("new", "f").await.unwrap();
        assert!(fetch_change_time(b"f").await > old_time, "the rename has kept the change time");
    });
}
