//! Servers that lose several consecutive batches of their logs.

use std::time::Duration;

use tokio::time::sleep;
use truckee_client::Error;
use truckee_store::Disk;
use truckee_testkit::run_simulation;

use crate::old_disks::{
    ACKNOWLEDGED, create_current_file, fetch_sync_status, kill_servers, start_servers,
};
use crate::support::{assert_contents, assert_shares_sound, reopen_file, start_grid};

/// The file offset of the first batch.
const RING_OFFSET: u64 = 8192;

#[test]
fn shares_do_not_vote_on_their_old_state_and_then_catch_up() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let (file, holders) = create_current_file(&grid).await;
        let (other_file, _) = create_current_file(&grid).await;
        let (missed, damaged) = (&holders[..3], &holders[3..7]);
        sleep(Duration::from_secs(20)).await;
        kill_servers(&grid, missed);
        let list_log_ends = || -> Vec<u64> {
            let usages = damaged.iter().map(|server| grid.get_store_usage(*server));
            usages.map(|usage| RING_OFFSET + usage.log_written_bytes).collect()
        };
        let starts = list_log_ends();
        other_file.write(0, ACKNOWLEDGED).await.unwrap();
        sleep(Duration::from_millis(10)).await;
        for _ in 0..6 {
            file.write(0, ACKNOWLEDGED).await.unwrap();
        }
        let ends = list_log_ends();
        file.write(0, ACKNOWLEDGED).await.unwrap();
        kill_servers(&grid, &holders);
        for ((server, start), end) in damaged.iter().zip(starts).zip(ends) {
            let log = grid.get_disk(*server).open_file("log").unwrap();
            log.write_at(start, &vec![0; (end - start) as usize]).unwrap();
        }

        start_servers(&grid, &holders[..7]);
        for server in damaged {
            assert!(fetch_sync_status(&grid, *server, None).await.rollback_age_seconds.is_some());
        }
        kill_servers(&grid, damaged);
        start_servers(&grid, damaged);
        let read = reopen_file(&grid, &file).await.read(0, 100).await.map(|read| read.data);
        assert!(matches!(read, Err(Error::Unavailable(_))), "{read:?}");

        grid.start_stopped_servers();
        assert_contents(&reopen_file(&grid, &file).await, ACKNOWLEDGED).await;
        assert_shares_sound(&other_file).await;
        assert_shares_sound(&file).await;
    });
}
