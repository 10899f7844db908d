//! Files whose latest write has no root: their status, their repair and their retention.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::sleep;
use truckee_client::{Encoding, Error};
use truckee_protocol::{FileRequest, Request, Role, ServerState};
use truckee_testkit::{GridOptions, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Outcome};

use crate::support::*;

fn drop_requests(grid: &SimulatedGrid, predicate: fn(&Caller, &FileRequest) -> bool) {
    let filter = move |handler: &dyn Handler, caller: &Caller, request: Request| match &request {
        Request::File(_, request) if predicate(caller, request) => {
            Outcome::Pending(std::future::pending().boxed())
        }
        _ => handler.handle_request(caller, request),
    };
    for server in grid.list_servers() {
        grid.set_interceptor(server, Some(Arc::new(filter)));
    }
}

fn is_root_request(_: &Caller, request: &FileRequest) -> bool {
    use FileRequest::{Commit, PublishRoot, Recover};
    matches!(request, PublishRoot { .. } | Commit { .. } | Recover(_))
}

/// Returns a file and its holders. Its version `version` is acknowledged and its writer is dead. The
/// version gets no root until the interceptors are replaced.
async fn write_without_root(grid: &SimulatedGrid, version: u64) -> (ModeledFile, Vec<usize>) {
    let client = grid.create_client();
    let file = client.allocate_file(Encoding::THREE_OF_TEN).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    drop_requests(grid, is_root_request);
    let mut contents = Vec::new();
    for _ in 0..version {
        contents = grid.fork_generator().generate_bytes(60_000);
        file.write(0, contents.clone()).await.unwrap();
    }
    sleep(Duration::from_millis(100)).await;
    client.process.kill_process();
    let holders = grid.list_holders(&file);
    (ModeledFile { file, contents }, holders)
}

async fn wait_for_abandonment() {
    sleep(GridOptions::default().server.abandonment_timeout * 3 / 2).await;
}

#[test]
fn first_version_without_a_root_is_counted_kept_and_recovered() {
    run_simulation(async {
        let grid = start_grid(14, 14, 0);
        let (modeled, holders) = write_without_root(&grid, 1).await;
        holders[..4].iter().for_each(|server| grid.kill_server(*server));
        drop_requests(&grid, |_, _| false);
        set_server_states(&grid, &holders[..4], ServerState::Lost).await;
        wait_for_abandonment().await;

        let files = survey_grid(&grid).await.files;
        assert_eq!(
            (files.total, files.unfinished, files.unreadable, files.unwritable),
            (1, 0, 1, 1)
        );
        let report = SimulatedManager::create(&grid, Default::default()).recover_files().await;
        assert!(report.changed_count == 1 && report.failures.is_empty(), "{report:?}");
        sleep(Duration::from_secs(60)).await;
        modeled.assert_intact(&grid).await;
        assert!(survey_grid(&grid).await.can_lose_two_racks);
    });
}

#[test]
fn first_version_without_a_root_moves_off_draining_servers() {
    run_simulation(async {
        let grid = start_grid(20, 20, 0);
        let (modeled, holders) = write_without_root(&grid, 1).await;
        let manager = SimulatedManager::start(&grid);
        set_server_states(&grid, &holders, ServerState::Draining).await;
        wait_until("all shares have moved", async || manager.count_all_moves() == 10).await;
        wait_until_healthy(&grid).await;
        holders.iter().for_each(|server| grid.kill_server(*server));
        drop_requests(&grid, |_, _| false);
        sleep(Duration::from_secs(60)).await;
        modeled.assert_intact(&grid).await;
    });
}

#[test]
fn first_version_without_a_root_is_kept_during_a_stalled_handover() {
    run_simulation(async {
        let grid = start_grid(13, 13, 0);
        let (modeled, holders) = write_without_root(&grid, 1).await;
        drop_requests(&grid, |caller, request| {
            let is_installation = matches!(request, FileRequest::InstallPlacement { .. });
            (is_installation && caller.role == Role::Server) || is_root_request(caller, request)
        });
        let manager = SimulatedManager::start(&grid);
        set_server_states(&grid, &holders[..3], ServerState::Draining).await;
        wait_until("the move is decided", async || manager.count_all_moves() == 3).await;
        manager.client.process.kill_process();
        wait_for_abandonment().await;

        assert!((0..13).all(|server| grid.get_store_usage(server).share_count == 1));
        assert_eq!(survey_grid(&grid).await.files.total, 1);
        drop_requests(&grid, |_, _| false);
        let _manager = SimulatedManager::start(&grid);
        wait_until("the file is usable", async || survey_grid(&grid).await.can_lose_two_racks)
            .await;
        modeled.assert_intact(&grid).await;
    });
}

#[test]
fn proposal_that_gets_no_root_makes_its_file_unreadable_and_unwritable() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let (modeled, _) = write_without_root(&grid, 2).await;
        let file = grid.create_client().open_file(modeled.file.get_capability()).await.unwrap();
        assert!(matches!(file.read(0, 1).await, Err(Error::Unavailable(_))));
        let status = survey_grid(&grid).await;
        assert_eq!(status.describe_answer(), "No: 1 of 1 files are not readable now.");
        assert!(!status.can_lose_two_racks && status.files.unwritable == 1);

        // A proposal that merely awaits its recovery raises no alarm.
        drop_requests(&grid, |_, _| false);
        sleep(Duration::from_secs(60)).await;
        write_without_root(&grid, 2).await;
        drop_requests(&grid, |_, _| false);
        assert!(survey_grid(&grid).await.can_lose_two_racks);
    });
}
