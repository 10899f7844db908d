//! Writes whose version is older than the roots that the servers keep.

use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Edit, Error, File, LeaseMode};
use truckee_protocol::FileRequest;
use truckee_testkit::{GridOptions, SimulatedGrid, run_simulation};

use crate::support::{assert_contents, create_filled_file, drop_requests, reopen_file, start_grid};

async fn commit_versions(file: &File, version_count: u64) {
    for _ in 0..version_count {
        file.commit(Edit::new().set_metadata([1])).await.unwrap();
    }
}

#[test]
fn idle_writer_appends_after_its_next_version_has_left_the_history() {
    run_simulation(async {
        let mut options = GridOptions::default();
        options.server.store.history_length = 8;
        let grid = SimulatedGrid::start(options);
        let (file, mut contents) = create_filled_file(&grid, 0).await;
        commit_versions(&reopen_file(&grid, &file).await, 20).await;
        sleep(Duration::from_secs(2)).await;
        file.append("next").await.unwrap();
        contents.extend(b"next");
        assert_contents(&file, &contents).await;
    });
}

#[test]
fn renewal_that_reports_an_unknown_version_is_no_head_check() {
    run_simulation(async {
        let mut options = GridOptions::default();
        options.server.store.history_length = 8;
        let grid = SimulatedGrid::start(options);
        let (file, mut contents) = create_filled_file(&grid, 0).await;
        let _lease = file.acquire_lease(LeaseMode::Exclusive).await.unwrap();
        let other = reopen_file(&grid, &file).await;
        for _ in 0..200 {
            other.commit(Edit::new().set_metadata([1]).ignore_leases()).await.unwrap();
        }
        sleep(Duration::from_secs(10)).await;
        file.append("next").await.unwrap();
        contents.extend(b"next");
        assert_contents(&file, &contents).await;
    });
}

/// Returns a writer whose file another client has changed 70 times and deleted, `idle_duration` ago.
async fn open_writer_below_deletion(grid: &SimulatedGrid, idle_duration: Duration) -> File {
    let (file, _) = create_filled_file(grid, 0).await;
    let other = reopen_file(grid, &file).await;
    commit_versions(&other, 70).await;
    other.delete().await.unwrap();
    sleep(idle_duration).await;
    file
}

#[test]
fn idle_writer_below_a_deletion_reports_the_deletion() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let file = open_writer_below_deletion(&grid, Duration::from_secs(2)).await;
        let result = file.append("next").await;
        assert!(matches!(result, Err(Error::Deleted)), "{result:?}");
    });
}

/// The refusals are those that a proposal gets if a rival has applied it while its requests were delayed.
#[test]
fn proposal_below_a_deletion_has_an_unknown_outcome() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let file = open_writer_below_deletion(&grid, Duration::from_millis(20)).await;
        let result = file.append("next").await;
        let Err(Error::Indeterminate { pending, .. }) = result else { panic!("{result:?}") };
        let result = file.resolve_write(pending).await;
        assert!(matches!(result, Err(Error::OutcomeUnknown { .. })), "{result:?}");
        let result = file.append("next").await;
        assert!(matches!(result, Err(Error::Deleted)), "{result:?}");
    });
}

#[test]
fn resolution_past_the_history_fails_permanently() {
    for (version_count, is_deleted) in [(70, true), (16_400, false)] {
        run_simulation(async {
            let grid = start_grid(10, 2);
            let (file, _) = create_filled_file(&grid, 0).await;
            let servers = grid.list_holders(&file);
            drop_requests(&grid, &servers, |it| matches!(it, FileRequest::Propose { .. }));
            let Err(Error::Indeterminate { pending, .. }) = file.append("lost").await else {
                panic!("expected an indeterminate write");
            };
            drop_requests(&grid, &servers, |_| false);
            let other = reopen_file(&grid, &file).await;
            commit_versions(&other, version_count).await;
            if is_deleted {
                other.delete().await.unwrap();
            }
            sleep(Duration::from_secs(1)).await;
            let error = file.resolve_write(pending).await.unwrap_err();
            assert!(matches!(error, Error::OutcomeUnknown { .. }), "{error}");
            assert!(!error.is_transient());
        });
    }
}
