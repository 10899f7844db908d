//! Neither a creation nor a move leaves a default file weaker than two racks and two liars.

use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Encoding, Error};
use truckee_manager::MoveReason;
use truckee_protocol::{Placement, Quorums, ServerState};
use truckee_testkit::{SimulatedGrid, run_simulation};

use crate::support::*;

async fn create_default_file(grid: &SimulatedGrid) -> ModeledFile {
    let contents = grid.fork_generator().generate_bytes(16 * KIB as usize);
    let file = grid.create_client().allocate_file(Encoding::default()).await.unwrap();
    file.write(0, contents.clone()).await.unwrap();
    ModeledFile { file, contents }
}

fn list_servers_in_racks(grid: &SimulatedGrid, rack_count: usize) -> Vec<usize> {
    (0..rack_count).flat_map(|index| grid.list_rack_servers(&format!("rack-{index}"))).collect()
}

/// Returns, for each file, how many of W holders may be corrupt after two racks are lost.
async fn list_liar_margins(grid: &SimulatedGrid) -> Vec<usize> {
    let compute_margin = |Placement { quorums, encoding, .. }: &Placement| {
        usize::from(quorums.write - quorums.two_rack_shares) - encoding.needed_shares()
    };
    let (manager, mut margins) =
        (SimulatedManager::create(grid, build_manager_options()), Vec::new());
    manager.visit_files(|file| margins.push(compute_margin(&file.placement))).await;
    margins
}

#[test]
fn creation_without_two_racks_is_as_durable_as_any() {
    for is_full in [false, true] {
        run_simulation(async {
            let grid = start_grid(10, 20, 0);
            let absent_servers = list_servers_in_racks(&grid, 2);
            for server in &absent_servers {
                match is_full {
                    true => grid.get_disk(*server).set_capacity(0),
                    false => grid.kill_server(*server),
                }
            }
            let file = create_default_file(&grid).await;
            assert_eq!(list_liar_margins(&grid).await, [2]);

            absent_servers.iter().for_each(|server| grid.get_disk(*server).set_capacity(1 << 30));
            grid.start_stopped_servers();
            let _manager = SimulatedManager::start(&grid);
            wait_until_healthy(&grid).await;
            file.assert_intact(&grid).await;
        });
    }
}

#[test]
fn creation_that_cannot_be_durable_is_refused_unless_the_counts_are_explicit() {
    run_simulation(async {
        let grid = start_grid(10, 30, 0);
        list_servers_in_racks(&grid, 6).into_iter().for_each(|server| grid.kill_server(server));
        let error = grid.create_client().create_file(Encoding::default(), 0).await.err();
        assert!(matches!(error, Some(Error::Unavailable(_))), "{error:?}");
        grid.create_client().create_file(Encoding::THREE_OF_TEN, 0).await.unwrap();
    });
}

#[test]
fn creation_does_not_count_draining_racks() {
    run_simulation(async {
        let grid = start_grid(10, 20, 0);
        let client_with_old_roster = grid.create_client();
        set_server_states(&grid, &list_servers_in_racks(&grid, 2), ServerState::Draining).await;
        let file = client_with_old_roster.create_file(Encoding::default(), 0).await.unwrap();
        assert_eq!(file.get_encoding().format_counts(), "3-of-11");
        assert_eq!(list_liar_margins(&grid).await, [2]);
    });
}

#[test]
fn creation_fetches_the_roster_before_it_fails_for_lack_of_racks() {
    run_simulation(async {
        let grid = start_grid(3, 3, 0);
        let client_with_old_roster = grid.create_client();
        (3..10).for_each(|rack_index| _ = grid.add_server(rack_index));
        survey_grid(&grid).await;
        client_with_old_roster.create_file(Encoding::default(), 0).await.unwrap();
    });
}

#[test]
fn shares_are_crowded_into_fewer_racks_only_after_the_roster_shrinks() {
    run_simulation(async {
        let grid = start_grid(10, 20, 0);
        let (file, manager) = (create_default_file(&grid).await, SimulatedManager::start(&grid));
        let dead_servers = list_servers_in_racks(&grid, 2);
        dead_servers.iter().for_each(|server| grid.kill_server(*server));
        sleep(Duration::from_secs(60)).await;
        assert_eq!(list_liar_margins(&grid).await, [2]);
        assert_eq!(manager.count_moves(MoveReason::Dead), 1);
        assert_eq!(manager.get_progress().blocked_files, 1);

        set_server_states(&grid, &dead_servers, ServerState::Draining).await;
        wait_until_healthy(&grid).await;
        assert_eq!(list_liar_margins(&grid).await, [1]);
        file.assert_intact(&grid).await;
    });
}

#[test]
fn dead_server_is_replaced_without_weakening_on_small_grids() {
    for (rack_count, server_count) in [(4, 20), (5, 15), (6, 18), (8, 16)] {
        run_simulation(async {
            let grid = start_grid(rack_count, server_count, 0);
            let file = create_default_file(&grid).await;
            let _manager = SimulatedManager::start(&grid);
            grid.kill_server(grid.list_holders(&file.file)[0]);
            wait_until_healthy(&grid).await;
            assert_eq!(list_liar_margins(&grid).await, [2]);
            file.assert_intact(&grid).await;
        });
    }
}

/// The worst case: only W servers have the write, the two fullest racks hold L of them, and the data
/// of two more is corrupt.
#[test]
fn acknowledged_write_survives_two_racks_and_two_corrupt_servers() {
    let grids =
        [(4, 10), (4, 12), (4, 16), (5, 10), (6, 6), (6, 12), (7, 10), (8, 10), (8, 16), (9, 10)];
    for (rack_count, server_count) in grids {
        run_simulation(async {
            let grid = start_grid(rack_count, server_count, 0);
            let file = grid.create_client().create_file(Encoding::default(), 0).await.unwrap();
            let mut holders = grid.list_holders(&file);
            let racks: Vec<_> = holders.iter().map(|server| grid.get_rack(*server)).collect();
            let labels = racks.iter().map(String::as_str);
            let quorums = Quorums::compute(&file.get_encoding(), labels).unwrap();
            holders.sort_by_key(|server| {
                let rack = grid.get_rack(*server);
                (racks.iter().filter(|other| **other != rack).count(), rack)
            });
            let (writers, missed) = holders.split_at(quorums.write.into());
            let (lost, survivors) = writers.split_at(quorums.two_rack_shares.into());

            sleep(Duration::from_secs(1)).await;
            missed.iter().for_each(|server| grid.kill_server(*server));
            let contents = grid.fork_generator().generate_bytes(4 * KIB as usize);
            file.write(0, contents.clone()).await.unwrap();
            sleep(Duration::from_secs(20)).await;
            lost.iter().for_each(|server| grid.kill_server(*server));
            for disk in survivors[..2].iter().map(|server| grid.get_disk(*server)) {
                for _ in 0..200 {
                    disk.corrupt_random_byte(|path| path == "records.0").unwrap();
                }
            }
            missed.iter().for_each(|server| grid.start_server(*server));

            let reader = grid.create_client().open_file(file.get_capability()).await.unwrap();
            let result = reader.read(0, 4 * KIB).await.map(|read| read.data == contents);
            assert!(matches!(result, Ok(true)), "{server_count} in {rack_count} racks: {result:?}");
        });
    }
}
