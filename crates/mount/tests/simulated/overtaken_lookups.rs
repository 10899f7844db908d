//! A lookup that runs at the same time as the mount's own rename of its name.

use std::time::Duration;

use fuser::{Errno, INodeNo, OpenFlags, WriteFlags};
use libc::{O_APPEND, O_WRONLY};
use tokio::time::timeout;
use truckee_mount::Failure;
use truckee_testkit::run_simulation;

use crate::process::Process;
use crate::support::{Fixture, ROUND_TRIP};

/// Suspends a lookup after `delay` for the duration of a rename, and then appends through its result.
/// Returns `false` if the lookup ended before `delay`.
async fn append_after_overtaken_lookup(delay: Duration) -> bool {
    let fixture = Fixture::start().await;
    let (creator, volume) = (fixture.start_volume().await, fixture.start_volume().await);
    Process::new(&creator, 1).write_file("log", "old").await.unwrap();
    let (appender, renamer) = (Process::new(&volume, 2), Process::new(&volume, 3));
    let mut lookup = Box::pin(volume.look_up_entry(INodeNo::ROOT, b"log", appender.caller));
    if timeout(delay, &mut lookup).await.is_ok() {
        return false;
    }
    let renamed = volume.look_up_entry(INodeNo::ROOT, b"log", renamer.caller).await.unwrap();
    renamer.read_file("log").await;
    renamer.rename_file("log", "log~").await.unwrap();
    volume.forget_lookups(renamed.ino, 3);
    match lookup.await {
        Err(Failure(errno)) => assert_eq!(errno, Errno::ENOENT),
        Ok(attributes) => {
            let flags = OpenFlags(O_WRONLY | O_APPEND);
            let handle = volume.open_file(attributes.ino, flags, appender.caller).await.unwrap();
            let flags = (flags, WriteFlags::empty());
            volume.write_file(handle, 3, "new".into(), flags, appender.caller).await.unwrap();
            volume.sync_file(handle).await.unwrap();
            assert_eq!(Process::new(&creator, 4).read_file("log~").await, "oldnew");
        }
    }
    true
}

#[test]
fn lookup_that_a_local_backup_rename_overtakes_causes_no_conflict() {
    let is_overtaken =
        |step: &u32| run_simulation(append_after_overtaken_lookup(ROUND_TRIP / 2 * *step));
    assert!((0..).take_while(is_overtaken).count() > 2);
}
