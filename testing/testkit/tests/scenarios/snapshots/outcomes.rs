//! What a command reports about a snapshot is true on the servers.

use std::sync::Arc;

use truckee_client::Error;
use truckee_manager::SnapshotError;
use truckee_protocol::{CatalogRequest, Request};
use truckee_testkit::{GridOptions, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler};

use super::support::*;
use crate::support::*;

/// Runs `change` while only half of the servers receive its proposal.
async fn interrupt_change<T: std::fmt::Debug>(
    grid: &SimulatedGrid,
    change: impl Future<Output = Result<T, SnapshotError>>,
) {
    let drop_proposals = |handler: &dyn Handler, caller: &Caller, request| match request {
        Request::Catalog(CatalogRequest::Propose(_)) => drop_request(),
        request => handler.handle_request(caller, request),
    };
    (0..5).for_each(|server| grid.set_interceptor(server, Some(Arc::new(drop_proposals))));
    let result = change.await;
    assert!(matches!(result, Err(SnapshotError::Indeterminate(_))), "{result:?}");
    (0..5).for_each(|server| grid.set_interceptor(server, None));
}

#[test]
fn repeated_change_stores_the_catalog_that_it_reports() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, contents) = create_filled_file(&grid, 8 * KIB).await;
        let create = async || {
            let (manager, client) = create_manager(&grid);
            let result = manager.create_snapshot("safe").await;
            client.process.kill_process();
            result
        };
        interrupt_change(&grid, create()).await;
        let error = create().await.unwrap_err();
        assert_eq!(error.to_string(), "a snapshot named \"safe\" already exists");
        file.write(0, "after").await.unwrap();
        assert_snapshot_contents(&grid, &file, "safe", &contents).await;

        let delete = async || create_manager(&grid).0.delete_snapshot("safe").await;
        interrupt_change(&grid, delete()).await;
        assert!(matches!(delete().await, Err(SnapshotError::NotFound(_))));
        assert_eq!(list_snapshot_names(&grid).await, [""; 0]);
    });
}

/// Two of five racks have six shares of a 3-of-14 file, which is its read quorum.
#[test]
fn change_is_indeterminate_while_a_read_quorum_of_the_default_encoding_lacks_it() {
    run_simulation(async {
        let options = GridOptions { rack_count: 5, server_count: 15, ..Default::default() };
        let grid = SimulatedGrid::start(options);
        create_snapshot(&grid, "first").await;
        [0, 5, 10, 1, 6].into_iter().for_each(|server| grid.kill_server(server));
        assert_eq!(create_snapshot(&grid, "second").await, 5);
        grid.kill_server(11);
        let creation = create_manager(&grid).0.create_snapshot("third").await;
        assert!(matches!(creation, Err(SnapshotError::Unconfirmed(_))), "{creation:?}");
        let deletion = create_manager(&grid).0.delete_snapshot("first").await;
        assert!(matches!(deletion, Err(SnapshotError::Unconfirmed(_))), "{deletion:?}");
    });
}

#[test]
fn creation_is_indeterminate_while_a_files_servers_lack_it() {
    run_simulation(async {
        let grid = start_grid(30, 0);
        let (file, contents) = create_filled_file(&grid, 8 * KIB).await;
        create_snapshot(&grid, "first").await;
        grid.list_holders(&file).into_iter().for_each(|server| grid.kill_server(server));
        for _ in 0..2 {
            let error = create_manager(&grid).0.create_snapshot("second").await.unwrap_err();
            assert!(
                error.to_string().starts_with("indeterminate: the change is decided"),
                "{error}"
            );
        }
        grid.start_stopped_servers();
        let result = create_manager(&grid).0.create_snapshot("second").await;
        assert!(matches!(result, Err(SnapshotError::Invalid(_))), "{result:?}");
        file.write(0, "after").await.unwrap();
        assert_snapshot_contents(&grid, &file, "second", &contents).await;
    });
}

#[test]
fn reused_name_opens_the_new_snapshot_although_lagging_servers_answer_first() {
    for seed in 0..8 {
        run_simulation(async {
            let grid = start_grid(10, seed);
            let (file, mut contents) = create_filled_file(&grid, 8 * KIB).await;
            create_snapshot(&grid, "nightly").await;
            write_random_bytes(&grid, &file, &mut contents, 0, KIB).await;
            wait_until_current(&file).await;
            let (network, lagging_nodes) = (grid.get_network(), [0, 5].map(|it| grid.get_node(it)));
            let change_catalog = async |is_creation| {
                let (manager, _client) = create_manager(&grid);
                network.isolate_nodes(&lagging_nodes);
                match is_creation {
                    true => manager.create_snapshot("nightly").await.unwrap(),
                    false => manager.delete_snapshot("nightly").await.unwrap(),
                }
            };
            change_catalog(false).await;
            change_catalog(true).await;
            for server in [1, 2, 3, 4, 6, 7, 8, 9] {
                network
                    .set_extra_delay(grid.get_node(server), std::time::Duration::from_millis(20));
            }
            assert_snapshot_contents(&grid, &file, "nightly", &contents).await;
        });
    }
}

#[test]
fn catalog_of_a_revoked_manager_is_unavailable_and_not_empty() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (manager, client) = create_manager(&grid);
        manager.create_snapshot("before").await.unwrap();
        grid.update_roster(|roster| roster.revoked_keys.push(client.credential.key));
        let listing = grid.create_client().fetch_catalog().await;
        assert!(matches!(listing, Err(Error::Unavailable(_))), "{listing:?}");
        let opening = grid.create_client().open_snapshot("before").await.map(drop);
        assert!(matches!(opening, Err(Error::Unavailable(_))), "{opening:?}");
    });
}

#[test]
fn status_answers_no_while_the_catalog_of_a_revoked_manager_blocks_writes() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, _) = create_filled_file(&grid, 8 * KIB).await;
        let (signer, signer_client) = create_manager(&grid);
        signer.create_snapshot("before").await.unwrap();
        grid.update_roster(|roster| roster.revoked_keys.push(signer_client.credential.key));
        let (manager, _client) = create_manager(&grid);
        let status = manager.survey_grid().await;
        let answer = status.describe_answer();
        assert!(!status.can_lose_two_racks && answer.contains("is revoked"), "{answer}");
        manager.renew_catalog().await.unwrap();
        reopen_file(&grid, &file).await.write(0, "after").await.unwrap();
        wait_for_publication().await;
        assert!(create_manager(&grid).0.survey_grid().await.can_lose_two_racks);
    });
}

#[test]
fn catalog_that_is_signed_again_before_a_revocation_stays_readable() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (signer, signer_client) = create_manager(&grid);
        signer.create_snapshot("before").await.unwrap();
        let (manager, client) = create_manager(&grid);
        client.fetch_catalog().await.unwrap();
        manager.resign_catalog(signer_client.credential.key).await.unwrap();
        grid.update_roster(|roster| roster.revoked_keys.push(signer_client.credential.key));
        assert_eq!(list_snapshot_names(&grid).await, ["before"]);
    });
}

#[test]
fn scheduled_snapshot_waits_for_a_files_servers() {
    run_simulation(async {
        let grid = start_grid(30, 0);
        create_manager(&grid).0.set_snapshot_schedule(None, Some(1)).await.unwrap();
        (0..10).for_each(|server| grid.kill_server(server));
        start_manager(&grid);
        for expected_count in [0, 1] {
            tokio::time::sleep(std::time::Duration::from_secs(45)).await;
            assert_eq!(list_snapshot_names(&grid).await.len(), expected_count);
            grid.start_stopped_servers();
        }
    });
}

/// Adds a sixth rack to five, and stops two of those. A file from before that is 3-of-14 with R = 5.
async fn start_grown_grid_without_two_racks(has_earlier_file: bool) -> SimulatedGrid {
    start_grown_grid_with_options(has_earlier_file, GridOptions::default()).await
}

async fn start_grown_grid_with_options(
    has_earlier_file: bool,
    options: GridOptions,
) -> SimulatedGrid {
    let grid = SimulatedGrid::start(GridOptions { rack_count: 5, server_count: 15, ..options });
    let create_file =
        async || grid.create_client().create_file(Default::default(), 100).await.unwrap();
    if has_earlier_file {
        crate::support::wait_until_current(&create_file().await).await;
    }
    (0..3).for_each(|_| _ = grid.add_server(5));
    create_snapshot(&grid, "first").await;
    crate::support::wait_until_current(&create_file().await).await;
    [0, 5, 10, 1, 6, 11].into_iter().for_each(|server| grid.kill_server(server));
    grid
}

#[test]
fn change_is_indeterminate_while_a_read_quorum_of_an_earlier_default_lacks_it() {
    run_simulation(async {
        let grid = start_grown_grid_without_two_racks(true).await;
        let creation = create_manager(&grid).0.create_snapshot("second").await;
        assert!(
            matches!(creation, Err(SnapshotError::Unconfirmed(_))),
            "a read quorum of an earlier file lacks the snapshot: {creation:?}"
        );
        let deletion = create_manager(&grid).0.delete_snapshot("first").await;
        assert!(matches!(deletion, Err(SnapshotError::Unconfirmed(_))), "{deletion:?}");
    });
}

/// Bug 312: the search for such files needs feature level 1.
#[test]
#[should_panic(expected = "a read quorum of an earlier file lacks the snapshot")]
fn creation_at_feature_level_zero_fails_while_a_read_quorum_of_an_earlier_default_lacks_it() {
    run_simulation(async {
        let options = GridOptions { feature_level: 0, ..GridOptions::default() };
        let grid = start_grown_grid_with_options(true, options).await;
        let creation = create_manager(&grid).0.create_snapshot("second").await;
        assert!(creation.is_err(), "a read quorum of an earlier file lacks the snapshot");
    });
}

#[test]
fn change_succeeds_without_two_of_six_racks_if_no_file_has_an_earlier_default() {
    run_simulation(async {
        let grid = start_grown_grid_without_two_racks(false).await;
        assert_eq!(create_snapshot(&grid, "second").await, 6);
    });
}

#[test]
fn change_is_indeterminate_if_the_servers_do_not_search_their_shares() {
    run_simulation(async {
        let grid = start_grown_grid_without_two_racks(true).await;
        let drop_search = |handler: &dyn truckee_transport::Handler,
                           caller: &truckee_transport::Caller,
                           request| match request {
            truckee_protocol::Request::FindReadQuorum(_) => crate::support::drop_request(),
            request => handler.handle_request(caller, request),
        };
        (0..15).for_each(|server| {
            grid.set_interceptor(server, Some(std::sync::Arc::new(drop_search)))
        });
        let creation = create_manager(&grid).0.create_snapshot("second").await;
        assert!(matches!(creation, Err(SnapshotError::Unconfirmed(_))), "{creation:?}");
    });
}
