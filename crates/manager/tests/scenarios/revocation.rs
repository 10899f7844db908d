//! No revocation of a manager leaves a file unopenable without saying so.

use std::time::Duration;

use tokio::time::sleep;
use truckee_manager::{ListedKind, MoveError};
use truckee_protocol::ServerState;
use truckee_testkit::{SimulatedGrid, run_simulation};

use crate::deletions::{assert_tombstone_outlasts_servers, install_tombstone};
use crate::support::*;

/// Has a new manager move the first share of `modeled`, and stops that manager.
async fn move_first_share(grid: &SimulatedGrid, modeled: &ModeledFile) -> SimulatedManager {
    let server = modeled.list_holders(grid).await[0];
    set_server_states(grid, &[server], ServerState::Draining).await;
    let manager = SimulatedManager::start(grid);
    wait_until("the share has moved", async || manager.count_all_moves() == 1).await;
    wait_until_healthy(grid).await;
    manager.client.process.kill_process();
    manager
}

async fn revoke_manager(grid: &SimulatedGrid, manager: &SimulatedManager) {
    publish_roster(grid, |roster| roster.revoked_keys.push(manager.client.credential.key)).await;
}

#[test]
fn running_manager_is_found_after_all_relays_restart() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let running = SimulatedManager::start_with_options(&grid, Default::default());
        let key = running.client.credential.key;
        sleep(Duration::from_secs(6)).await;
        grid.list_servers().into_iter().for_each(|server| grid.start_server(server));
        assert!(survey_grid(&grid).await.managers.is_empty());
        let operator = SimulatedManager::create(&grid, Default::default());
        assert!(operator.is_manager_running(key).await);

        running.client.process.kill_process();
        sleep(Duration::from_secs(20)).await;
        assert!(!operator.is_manager_running(key).await);
    });
}

#[test]
fn re_signing_fails_if_changed_racks_allow_no_new_placement() {
    run_simulation(async {
        let grid = start_grid(11, 11, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        let old = move_first_share(&grid, &modeled).await;
        let holders = modeled.list_holders(&grid).await;
        publish_roster(&grid, |roster| {
            holders[..4].iter().for_each(|it| roster.servers[*it].rack = "merged".into())
        })
        .await;
        let operator = SimulatedManager::create(&grid, Default::default());
        let report = operator.resign_placements(old.client.credential.key).await;
        assert!(matches!(report.failures[..], [(_, MoveError::NoTarget)]), "{report:?}");
    });
}

#[test]
fn unopenable_file_is_reported_beside_an_older_redirect_and_can_be_restored() {
    run_simulation(async {
        let grid = start_grid(12, 12, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        let first_holder = modeled.list_holders(&grid).await[0];
        move_first_share(&grid, &modeled).await;
        // It keeps the redirect to the first manager's placement.
        grid.kill_server(first_holder);
        let old = move_first_share(&grid, &modeled).await;
        revoke_manager(&grid, &old).await;
        grid.start_server(first_holder);

        let status = survey_grid(&grid).await;
        assert_eq!(status.describe_answer(), "No: 1 of 1 files are not readable now.");
        let (operator, mut kinds) = (SimulatedManager::create(&grid, Default::default()), vec![]);
        operator.visit_files(|file| kinds.push(file.kind)).await;
        assert_eq!(kinds, [ListedKind::Unopenable]);

        let report = operator.restore_placements(old.client.credential.key).await;
        assert!(report.changed_count == 1 && report.failures.is_empty(), "{report:?}");
        assert!(survey_grid(&grid).await.can_lose_two_racks);
        modeled.assert_intact(&grid).await;
        modeled.reopen_file(&grid).await.write(0, "next").await.unwrap();
    });
}

#[test]
fn files_of_a_manager_that_is_revoked_during_its_moves_are_restored() {
    for delay_ms in (0..80).step_by(2) {
        run_simulation(async {
            let grid = start_grid(11, 11, delay_ms);
            let modeled = ModeledFile::create(&grid, 4 * KIB).await;
            set_server_states(&grid, &grid.list_holders(&modeled.file)[..1], ServerState::Draining)
                .await;
            let old = SimulatedManager::start(&grid);
            sleep(Duration::from_millis(delay_ms)).await;
            revoke_manager(&grid, &old).await;
            let operator = SimulatedManager::create(&grid, Default::default());
            let report = operator.restore_placements(old.client.credential.key).await;
            assert!(report.failures.is_empty(), "{delay_ms}: {report:?}");
            let file = grid.create_client().open_file(modeled.file.get_capability()).await.unwrap();
            assert!(file.read(0, 4 * KIB).await.unwrap().data == modeled.contents, "{delay_ms}");
            file.write(0, "next").await.unwrap();
        });
    }
}

#[test]
fn deleted_file_with_a_revoked_signer_is_unopenable_until_it_is_restored() {
    run_simulation(async {
        let grid = start_grid(11, 11, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        let old = move_first_share(&grid, &modeled).await;
        modeled.file.delete().await.unwrap();
        sleep(Duration::from_secs(1)).await;
        revoke_manager(&grid, &old).await;
        let status = survey_grid(&grid).await;
        assert!(status.files.unopenable == 1 && !status.can_lose_two_racks);

        let operator = SimulatedManager::create(&grid, Default::default());
        assert_eq!(operator.restore_placements(old.client.credential.key).await.changed_count, 1);
        assert!(survey_grid(&grid).await.can_lose_two_racks);
    });
}

#[test]
fn tombstone_with_a_revoked_signer_needs_no_restoration_and_is_copied() {
    run_simulation(async {
        let grid = start_grid(11, 11, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        let old = move_first_share(&grid, &modeled).await;
        install_tombstone(&grid, &modeled).await;
        revoke_manager(&grid, &old).await;
        let operator = SimulatedManager::create(&grid, Default::default());
        let report = operator.restore_placements(old.client.credential.key).await;
        assert!(report.failures.is_empty(), "{report:?}");
        assert_tombstone_outlasts_servers(&grid, &modeled).await;
    });
}
