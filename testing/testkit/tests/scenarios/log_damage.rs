//! Servers that lose batches of their logs, or start on a damaged or foreign data directory.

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

#[test]
fn zeroed_log_ends_on_most_servers_hide_no_write() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let (file, holders) = create_current_file(&grid).await;
        sleep(Duration::from_secs(20)).await;
        let get_log_end =
            |server: &usize| RING_OFFSET + grid.get_store_usage(*server).log_written_bytes;
        let starts: Vec<_> = holders[..8].iter().map(get_log_end).collect();
        file.write(0, ACKNOWLEDGED).await.unwrap();
        sleep(Duration::from_millis(100)).await;
        kill_servers(&grid, &holders);
        for (server, start) in holders.iter().zip(starts) {
            grid.get_disk(*server).open_file("log").unwrap().write_at(start, &[0; 65536]).unwrap();
        }
        start_servers(&grid, &holders[..8]);
        if let Ok(read) = reopen_file(&grid, &file).await.read(0, 100).await {
            assert!(read.data == ACKNOWLEDGED, "the read returned the previous version");
        }
    });
}

#[test]
fn server_starts_with_unreadable_state_files() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let (file, holders) = create_current_file(&grid).await;
        sleep(Duration::from_secs(20)).await;
        for (server, path) in holders.iter().zip(["boot-history", "peer-positions"]) {
            grid.kill_server(*server);
            grid.get_disk(*server).mark_unreadable(path, 0);
            grid.start_server(*server);
        }
        assert_eq!(grid.take_exit_errors(), []);
        assert_shares_sound(&file).await;
    });
}

#[test]
fn server_refuses_the_data_directory_of_another_and_leaves_it_unchanged() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let (file, _) = create_current_file(&grid).await;
        kill_servers(&grid, &[0, 1]);
        let [own, foreign] = [0, 1].map(|server| grid.get_disk(server).take_snapshot());
        grid.get_disk(0).restore_snapshot(&foreign);
        let written_bytes = grid.get_disk(0).get_counters().written_bytes;
        grid.start_server(0);
        let errors = grid.take_exit_errors();
        assert!(matches!(&errors[..], [(0, error)] if error.contains("belongs to")), "{errors:?}");
        assert_eq!(grid.get_disk(0).get_counters().written_bytes, written_bytes);
        grid.get_disk(0).restore_snapshot(&own);
        start_servers(&grid, &[0, 1]);
        assert_shares_sound(&file).await;
    });
}
