//! Which changes of another client refuse the writes of an open descriptor.

use std::time::Duration;

use fuser::{Errno, LockType};
use libc::{O_RDWR, O_SYNC};
use tokio::time::sleep;
use truckee_mount::Volume;
use truckee_testkit::run_simulation;

use crate::support::{Descriptor, Fixture};

const SIZE: u64 = 1 << 30;
const STALE: Result<(), Errno> = Err(Errno::ESTALE);

async fn edit_file(volume: &Volume, name: &str, offset: u64) {
    let file = Descriptor::open_file(volume, name, O_RDWR | O_SYNC).await;
    file.write_bytes(offset, "x").await.unwrap();
    file.release_file().await;
}

async fn create_large_file(volume: &Volume, name: &str) {
    Descriptor::create_file(volume, name, O_RDWR).await.release_file().await;
    edit_file(volume, name, SIZE - 1).await;
}

#[test]
fn write_conflicts_only_with_a_change_of_bytes_that_its_descriptor_depends_on() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (local, remote) = (fixture.start_volume().await, fixture.start_volume().await);
        let cases = [
            (Some(100), 99, 5, Ok(())),
            (Some(100), 100, 5, STALE),
            (Some(100), 6000, 5, STALE),
            (Some(100), 10_099, 5, STALE),
            (Some(100), 10_100, 5, Ok(())),
            (Some(100), SIZE, 5, Ok(())),
            (None, 5, 5, Ok(())),
            // These depend on the old end of the file.
            (Some(SIZE - 1), SIZE, 5, STALE),
            (None, SIZE, SIZE, STALE),
            (None, 2 * SIZE, SIZE, Ok(())),
        ];
        for (index, (read_offset, remote_offset, write_offset, expected)) in
            cases.iter().enumerate()
        {
            // The longer pause exceeds the servers' retention of a replaced version.
            for pause_seconds in [0, 300] {
                let name = format!("{index}-{pause_seconds}");
                create_large_file(&remote, &name).await;
                let file = Descriptor::open_file(&local, &name, O_RDWR).await;
                if let Some(offset) = read_offset {
                    file.read_bytes(*offset, 10_000).await;
                }
                edit_file(&remote, &name, *remote_offset).await;
                sleep(Duration::from_secs(pause_seconds)).await;
                assert_eq!(file.write_bytes(*write_offset, "y").await, *expected, "{name}");
                assert_eq!(file.sync_file().await, *expected, "{name}");
                file.release_file().await;
            }
        }
    });
}

#[test]
fn written_range_counts_after_the_lease_has_ended() {
    run_simulation(async {
        let fixture = Fixture::start().await;
        let (local, remote) = (fixture.start_volume().await, fixture.start_volume().await);
        for (name, remote_offset, expected) in [("same", 7, STALE), ("other", 9000, Ok(()))] {
            create_large_file(&remote, name).await;
            let file = Descriptor::open_file(&local, name, O_RDWR).await;
            file.set_lock(1, LockType::Write).await.unwrap();
            file.write_bytes(7, "y").await.unwrap();
            file.set_lock(1, LockType::Unlock).await.unwrap();
            edit_file(&remote, name, remote_offset).await;
            assert_eq!(file.write_bytes(5, "y").await, expected);
        }
    });
}

/// SQLite opens its log, waits for the database's lock, and then reads the log in parts.
#[test]
fn write_succeeds_if_the_bytes_changed_before_the_descriptor_first_read_them() {
    for (reads_growth, expected) in [(true, Ok(())), (false, Err(Errno::ESTALE))] {
        crate::process::run_on_two_mounts(async |local, remote| {
            remote.write_file("log", "old").await.unwrap();
            let file = local.open_file("log", O_RDWR).await.unwrap();
            remote.write_at("log", O_RDWR, 0, "newer").await.unwrap();
            assert_eq!(file.read_bytes(0, 3).await.unwrap(), "new");
            if reads_growth {
                assert_eq!(file.read_bytes(3, 2).await.unwrap(), "er");
            }
            assert_eq!(file.write_bytes(3, "X").await, expected);
        });
    }
}
