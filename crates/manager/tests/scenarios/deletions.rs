//! A deleted file's last version can decide a rename, so it is repaired and counted like any file.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Capability, Edit, Encoding, Error};
use truckee_manager::{ListedKind, ManagerOptions, MoveError, ServerHealth};
use truckee_protocol::{FileRequest, Request, ServerState, Tombstone};
use truckee_testkit::{SimulatedGrid, run_simulation};
use truckee_transport::Lane;

use crate::support::*;

const FINAL_METADATA: &[u8] = b"committed";

async fn create_deleted_file(grid: &SimulatedGrid) -> (Capability, Vec<usize>) {
    let file = grid.create_client().create_file(Encoding::THREE_OF_TEN, 0).await.unwrap();
    file.commit(Edit::new().delete_file().set_metadata(FINAL_METADATA.to_vec())).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    (file.get_capability().clone(), grid.list_holders(&file))
}

async fn read_final_metadata(
    grid: &SimulatedGrid,
    capability: &Capability,
) -> Result<Vec<u8>, Error> {
    let file = grid.create_client().open_file(capability).await?;
    Ok(file.get_final_metadata().await?.expect("the file is deleted"))
}

#[test]
fn status_counts_a_deleted_file_while_it_can_be_repaired() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        create_deleted_file(&grid).await;
        for wiped_count in 1..10 {
            wipe_server(&grid, wiped_count - 1);
            let status = survey_grid(&grid).await;
            let is_repairable = wiped_count <= 3;
            assert_eq!((status.files.total, status.files.deleted), (0, 1), "{wiped_count}");
            assert_eq!(status.files.degraded, u64::from(is_repairable), "{wiped_count}");
            assert_eq!(status.can_lose_two_racks, wiped_count == 1 || !is_repairable);
            assert_eq!(status.describe_answer().starts_with("Yes"), status.can_lose_two_racks);
        }
    });
}

/// Two racks would leave four shares even if the file had all six, and W is five.
#[test]
fn deleted_file_of_a_small_encoding_affects_the_answer_only_while_it_lacks_a_share() {
    run_simulation(async {
        let (grid, encoding) = (start_grid(12, 12, 0), Encoding::new(3, 6, 0, 4096).unwrap());
        let file = grid.create_client().create_file(encoding, 0).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        assert!(!survey_grid(&grid).await.can_lose_two_racks);
        file.delete().await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let status = survey_grid(&grid).await;
        assert!(status.can_lose_two_racks, "{}", status.describe_answer());
        wipe_server(&grid, grid.list_holders(&file)[0]);
        assert!(!survey_grid(&grid).await.can_lose_two_racks);
    });
}

#[test]
fn deleted_files_keep_all_shares_while_disks_are_replaced_in_turn() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let mut capabilities = Vec::new();
        for _ in 0..20 {
            capabilities.push(create_deleted_file(&grid).await.0);
        }
        let manager = SimulatedManager::start(&grid);
        for server in grid.list_servers() {
            wipe_server(&grid, server);
            wait_until_healthy(&grid).await;
        }
        assert_eq!(manager.count_all_moves(), 200);
        for capability in &capabilities {
            assert_eq!(read_final_metadata(&grid, capability).await.unwrap(), FINAL_METADATA);
        }
    });
}

#[test]
fn deleted_file_without_a_spare_voter_is_repaired_before_live_files_with_one() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        create_deleted_file(&grid).await;
        (0..2).for_each(|server| wipe_server(&grid, server));
        ModeledFile::create_many(&grid, 30, 4 * KIB).await;
        wipe_server(&grid, 2);
        let options = ManagerOptions { max_moves_per_second: 2, ..build_manager_options() };
        let _manager = SimulatedManager::start_with_options(&grid, options);
        sleep(Duration::from_secs(3)).await;
        let files = survey_grid(&grid).await.files;
        assert_eq!(files.by_survivable_failures.get(&6), Some(&files.degraded), "{files:?}");
        assert!(files.degraded > 20, "{files:?}");
    });
}

#[test]
fn final_metadata_is_readable_from_one_share() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let (capability, _) = create_deleted_file(&grid).await;
        (0..5).for_each(|server| wipe_server(&grid, server));
        (5..9).for_each(|server| grid.kill_server(server));
        // The last share cannot sync after its restart.
        grid.start_server(9);
        assert_eq!(read_final_metadata(&grid, &capability).await.unwrap(), FINAL_METADATA);
    });
}

#[test]
fn classic_deletion_is_readable_once_no_read_quorum_can_miss_it() {
    run_simulation(async {
        let grid = start_grid(5, 10, 0);
        let (capability, _) = create_deleted_file(&grid).await;
        (1..10).for_each(|server| grid.kill_server(server));
        let result = read_final_metadata(&grid, &capability).await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        (1..10).for_each(|server| wipe_server(&grid, server));
        assert_eq!(read_final_metadata(&grid, &capability).await.unwrap(), FINAL_METADATA);
    });
}

#[test]
fn live_file_without_a_read_quorum_has_no_known_outcome() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        (0..5).for_each(|server| wipe_server(&grid, server));
        let result = read_final_metadata(&grid, modeled.file.get_capability()).await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    });
}

#[test]
fn deleted_file_whose_servers_may_return_blocks_re_signing() {
    run_simulation(async {
        let grid = start_grid(11, 11, 0);
        let (_, holders) = create_deleted_file(&grid).await;
        let old = SimulatedManager::start(&grid);
        set_server_states(&grid, &holders[..1], ServerState::Draining).await;
        wait_until("the share has moved", async || old.count_all_moves() == 1).await;
        wait_until_healthy(&grid).await;
        old.client.process.kill_process();
        holders[1..5].iter().for_each(|server| grid.kill_server(*server));
        let new = SimulatedManager::create(&grid, build_manager_options());
        let report = new.resign_placements(old.client.credential.key).await;
        assert!(matches!(report.failures[..], [(_, MoveError::NoQuorum { .. })]), "{report:?}");
    });
}

#[test]
fn history_of_a_deleted_file_moves_with_it() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        for _ in 0..4 {
            modeled.file.write(0, "edit").await.unwrap();
        }
        modeled.file.delete().await.unwrap();
        let (old_servers, manager) = (grid.list_servers(), SimulatedManager::start(&grid));
        (10..20).for_each(|rack_index| _ = grid.add_server(rack_index));
        set_server_states(&grid, &old_servers, ServerState::Draining).await;
        wait_until("all shares have moved", async || manager.count_all_moves() == 10).await;
        wait_until_healthy(&grid).await;
        set_server_states(&grid, &old_servers, ServerState::Lost).await;

        let file = grid.create_client().open_file(modeled.file.get_capability()).await.unwrap();
        let lost_write = format!("3-{}", "1".repeat(32)).parse().unwrap();
        assert!(!file.resolve_write(lost_write).await.unwrap());
    });
}

pub async fn install_tombstone(grid: &SimulatedGrid, modeled: &ModeledFile) {
    let (client, file_id) = (grid.create_client(), modeled.file.get_capability().get_file_id());
    let tombstone = Arc::new(grid.get_authority().sign_record(Tombstone { file_id }));
    for server in grid.list_servers().into_iter().map(|server| grid.get_server_id(server)) {
        let request = Request::File(file_id, FileRequest::InstallTombstone(tombstone.clone()));
        client.get_pool().send(server, Lane::Interactive, request, None).await.unwrap().unwrap();
    }
}

pub async fn assert_tombstone_outlasts_servers(grid: &SimulatedGrid, modeled: &ModeledFile) {
    let (old_servers, _manager) = (grid.list_servers(), SimulatedManager::start(grid));
    (20..30).for_each(|rack_index| _ = grid.add_server(rack_index));
    set_server_states(grid, &old_servers, ServerState::Draining).await;
    sleep(Duration::from_secs(60)).await;
    set_server_states(grid, &old_servers, ServerState::Lost).await;
    let result = read_final_metadata(grid, modeled.file.get_capability()).await;
    assert!(matches!(result, Err(Error::Deleted)), "the tombstone is lost: {result:?}");
}

#[test]
fn tombstone_outlasts_the_replacement_of_all_its_servers() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        install_tombstone(&grid, &modeled).await;
        assert_tombstone_outlasts_servers(&grid, &modeled).await;
    });
}

#[test]
fn deleted_file_that_does_not_fit_the_roster_raises_no_alarm() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        create_deleted_file(&grid).await;
        set_server_states(&grid, &[0, 1], ServerState::Lost).await;
        let (operator, mut kinds) = (SimulatedManager::create(&grid, Default::default()), vec![]);
        assert!(operator.visit_files(|file| kinds.push(file.kind)).await.can_lose_two_racks);
        assert_eq!(kinds, [ListedKind::OversizedDeleted]);
        (0..2).for_each(|rack_index| _ = grid.add_server(rack_index));
        assert!(!survey_grid(&grid).await.can_lose_two_racks);
    });
}

#[test]
fn deleted_files_without_a_quorum_delay_no_repair_and_raise_no_alarm() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        for _ in 0..30 {
            create_deleted_file(&grid).await;
        }
        (10..16).for_each(|rack_index| _ = grid.add_server(rack_index));
        set_server_states(&grid, &[0, 1, 2, 3, 4], ServerState::Lost).await;
        let modeled = ModeledFile::create(&grid, 4 * KIB).await;
        (5..10).for_each(|server| grid.start_server(server));
        sleep(Duration::from_secs(20)).await;
        let status = survey_grid(&grid).await;
        assert!(status.servers[5..].iter().all(|it| it.health == ServerHealth::Up), "{status:?}");

        set_server_states(&grid, &modeled.list_holders(&grid).await[..1], ServerState::Draining)
            .await;
        let options = ManagerOptions { max_concurrent_moves: 1, ..build_manager_options() };
        let manager = SimulatedManager::start_with_options(&grid, options);
        sleep(Duration::from_secs(20)).await;
        let progress = manager.get_progress();
        assert_eq!((manager.count_all_moves(), progress.failed_repairs), (1, 0), "{progress:?}");
    });
}

#[test]
fn tombstone_reaches_returning_members_whose_peers_were_replaced() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let modeled = ModeledFile::create(&grid, 1024 * KIB).await;
        sleep(Duration::from_secs(60)).await;
        (0..3).for_each(|server| grid.kill_server(server));
        let snapshots = [0, 1, 2].map(|server| grid.get_disk(server).take_snapshot());
        grid.start_stopped_servers();
        install_tombstone(&grid, &modeled).await;
        (0..3).for_each(|server| grid.kill_server(server));
        let (old_servers, _manager) = (Vec::from_iter(3..10), SimulatedManager::start(&grid));
        (10..17).for_each(|rack_index| _ = grid.add_server(rack_index));
        set_server_states(&grid, &old_servers, ServerState::Draining).await;
        sleep(Duration::from_secs(60)).await;
        set_server_states(&grid, &old_servers, ServerState::Lost).await;
        (0..3).for_each(|server| grid.get_disk(server).restore_snapshot(&snapshots[server]));
        (0..3).for_each(|server| grid.start_server(server));
        assert!(grid.get_store_usage(0).record_bytes > 0);
        let are_freed =
            async || (0..3).all(|server| grid.get_store_usage(server).record_bytes == 0);
        wait_until("the returned members have freed their records", are_freed).await;
    });
}

#[test]
fn write_after_a_tombstone_is_in_doubt_only_if_its_writer_was_busy() {
    for is_idle in [false, true] {
        run_simulation(async {
            let grid = start_grid(10, 10, 0);
            let modeled = ModeledFile::create(&grid, 4 * KIB).await;
            install_tombstone(&grid, &modeled).await;
            if is_idle {
                sleep(Duration::from_secs(2)).await;
            }
            // An aligned write of a busy writer is proposed at once.
            let error = modeled.file.write(0, vec![1; 4096]).await.unwrap_err();
            match error {
                Error::Deleted if is_idle => {}
                Error::Indeterminate { pending, .. } if !is_idle => {
                    assert!(error.to_string().contains("administrator's tombstone"), "{error}");
                    let result = modeled.file.resolve_write(pending).await;
                    assert!(matches!(result, Err(Error::OutcomeUnknown { .. })), "{result:?}");
                }
                _ => panic!("is_idle = {is_idle}: {error}"),
            }
        });
    }
}
