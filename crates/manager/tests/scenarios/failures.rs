//! Dead and wiped servers, interrupted moves, and the cost and order of repair.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::sleep;
use truckee_client::Encoding;
use truckee_manager::{ManagerOptions, MoveError, MoveReason};
use truckee_protocol::{FileRequest, Reply, Request, Role, ServerState};
use truckee_testkit::{SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Outcome};

use crate::support::*;

#[test]
fn server_that_returns_within_the_grace_period_keeps_its_shares() {
    run_simulation(async {
        let grid = start_grid(12, 12, 0);
        let modeled = ModeledFile::create(&grid, 64 * KIB).await;
        let manager = SimulatedManager::start_with_options(&grid, ManagerOptions::default());
        let server = grid.list_holders(&modeled.file)[0];
        for down_seconds in [590, 590] {
            grid.kill_server(server);
            sleep(Duration::from_secs(down_seconds)).await;
            grid.start_server(server);
            sleep(Duration::from_secs(10)).await;
        }
        assert_eq!(manager.count_all_moves(), 0);
        grid.kill_server(server);
        sleep(Duration::from_secs(630)).await;
        assert_eq!(manager.count_moves(MoveReason::Dead), 1);
        modeled.assert_intact(&grid).await;
    });
}

#[test]
fn wiped_server_is_refilled_in_place_however_often_it_is_wiped() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        let (files, manager) =
            (ModeledFile::create_many(&grid, 5, 64 * KIB).await, SimulatedManager::start(&grid));
        for wipe_count in 1..=5 {
            wipe_server(&grid, 3);
            wait_until_healthy(&grid).await;
            assert_eq!(manager.count_moves(MoveReason::Missing), 5 * wipe_count);
        }
        for modeled in &files {
            modeled.assert_intact(&grid).await;
        }
    });
}

#[test]
fn share_that_was_never_created_is_built() {
    run_simulation(async {
        let grid = start_grid(10, 10, 0);
        grid.kill_server(0);
        let modeled = ModeledFile::create(&grid, 64 * KIB).await;
        let manager = SimulatedManager::start(&grid);
        sleep(3 * REPAIR_DELAY).await;
        assert_eq!(manager.get_progress().blocked_files, 1);
        grid.start_server(0);
        wait_until_healthy(&grid).await;
        modeled.assert_intact(&grid).await;
    });
}

#[test]
fn former_holder_takes_the_share_back_when_its_successor_dies() {
    run_simulation(async {
        let grid = start_grid(11, 11, 0);
        let (modeled, _manager) =
            (ModeledFile::create(&grid, 64 * KIB).await, SimulatedManager::start(&grid));
        let former = grid.list_holders(&modeled.file)[4];
        grid.kill_server(former);
        wait_until_healthy(&grid).await;
        grid.kill_server(modeled.list_holders(&grid).await[4]);
        grid.start_server(former);
        wait_until_healthy(&grid).await;
        assert_eq!(modeled.list_holders(&grid).await[4], former);
        modeled.assert_intact(&grid).await;
    });
}

/// Drops managers' requests for which `is_dropped` holds, on `servers`.
pub fn drop_manager_requests(
    grid: &SimulatedGrid,
    servers: &[usize],
    is_dropped: fn(&FileRequest) -> bool,
) {
    let intercept = move |handler: &dyn Handler, caller: &Caller, request: Request| match &request {
        Request::File(_, inner) if caller.role == Role::Manager && is_dropped(inner) => {
            Outcome::Pending(std::future::pending().boxed())
        }
        _ => handler.handle_request(caller, request),
    };
    servers.iter().for_each(|server| grid.set_interceptor(*server, Some(Arc::new(intercept))));
}

#[test]
fn another_manager_finishes_a_move_whose_reason_has_passed() {
    // The first manager's decision reaches no server, or only one.
    for installed_count in [0, 1] {
        run_simulation(async {
            let grid = start_grid(11, 11, 0);
            let modeled = ModeledFile::create(&grid, 64 * KIB).await;
            let holders = grid.list_holders(&modeled.file);
            let mut servers = grid.list_servers();
            servers.retain(|server| !holders[1..][..installed_count].contains(server));
            drop_manager_requests(&grid, &servers, |request| {
                matches!(request, FileRequest::InstallPlacement { .. })
            });
            grid.kill_server(holders[0]);
            let first = SimulatedManager::start(&grid);
            wait_until("the move is decided", async || first.count_all_moves() == 1).await;
            first.client.process.kill_process();
            servers.iter().for_each(|server| grid.set_interceptor(*server, None));
            grid.start_server(holders[0]);

            let second = SimulatedManager::start(&grid);
            let is_moved =
                async || survey_grid(&grid).await.servers[holders[0]].assigned_shares == 0;
            wait_until("the decision is installed", is_moved).await;
            wait_until_healthy(&grid).await;
            assert_eq!(second.count_all_moves(), 0);
            modeled.assert_intact(&grid).await;
        });
    }
}

#[test]
fn managers_divide_the_files_and_take_over_from_a_dead_one() {
    run_simulation(async {
        let grid = start_grid(13, 13, 0);
        ModeledFile::create_many(&grid, 30, 4 * KIB).await;
        let managers = [(); 3].map(|()| SimulatedManager::start(&grid));
        sleep(REPAIR_DELAY).await;
        let status = survey_grid(&grid).await;
        assert_eq!(status.managers.len(), 3);
        grid.kill_server(0);
        wait_until_healthy(&grid).await;
        let move_counts = managers.each_ref().map(|manager| manager.count_moves(MoveReason::Dead));
        assert!(move_counts.iter().all(|count| *count > 0), "{move_counts:?}");
        assert_eq!(move_counts.iter().sum::<u64>(), status.servers[0].assigned_shares);

        managers[1..].iter().for_each(|manager| manager.client.process.kill_process());
        grid.kill_server(1);
        wait_until_healthy(&grid).await;
        assert_eq!(survey_grid(&grid).await.managers.len(), 1);
    });
}

#[test]
fn most_endangered_files_move_first() {
    run_simulation(async {
        let grid = start_grid(20, 20, 0);
        let files = ModeledFile::create_many(&grid, 24, 4 * KIB).await;
        let started_files = Arc::new(Mutex::new(Vec::new()));
        for server in grid.list_servers() {
            let started_files = started_files.clone();
            let observe = move |handler: &dyn Handler, caller: &Caller, request: Request| {
                if let Request::File(file_id, FileRequest::PrepareTarget { .. }) = &request {
                    started_files.lock().push(*file_id);
                }
                handler.handle_request(caller, request)
            };
            grid.set_interceptor(server, Some(Arc::new(observe)));
        }
        let count_failed_holders = |file_id: &_| {
            let modeled =
                files.iter().find(|it| it.file.get_capability().get_file_id() == *file_id);
            grid.list_holders(&modeled.unwrap().file).iter().filter(|server| **server < 3).count()
        };
        (0..3).for_each(|server| grid.kill_server(server));
        let options = ManagerOptions { max_concurrent_moves: 1, ..build_manager_options() };
        let _manager = SimulatedManager::start_with_options(&grid, options);
        wait_until_healthy(&grid).await;
        let mut counts: Vec<_> = started_files.lock().iter().map(count_failed_holders).collect();
        counts.dedup();
        assert_eq!(counts, [3, 2, 1]);
    });
}

#[test]
fn repair_moves_at_most_k_plus_one_bytes_for_each_byte_rebuilt() {
    run_simulation(async {
        let grid = start_grid(14, 14, 0);
        let (size, encoding) = (12 << 20, Encoding::default());
        let file = grid.create_client().allocate_file(encoding).await.unwrap();
        for offset in (0..size).step_by(1 << 20) {
            file.write(offset, grid.fork_generator().generate_bytes(1 << 20)).await.unwrap();
        }
        let (manager, network) = (SimulatedManager::start(&grid), grid.get_network());
        sleep(REPAIR_DELAY).await;
        let start_bytes = network.count_sent_bytes();
        grid.list_holders(&file)[..2].iter().for_each(|server| grid.kill_server(*server));
        wait_until("two shares have moved", async || manager.count_all_moves() == 2).await;
        sleep(REPAIR_DELAY).await;

        // This counts every byte on the network, also probes, scans and audits.
        let sent_bytes = network.count_sent_bytes() - start_bytes;
        let rebuilt_bytes = 2 * encoding.count_segments(size) * encoding.record_bytes() as u64;
        let ratio = sent_bytes as f64 / rebuilt_bytes as f64;
        println!("{ratio:.2} bytes moved for each byte rebuilt");
        assert!((3.0..=4.0).contains(&ratio), "{ratio}");
        let manager_bytes = network.get_traffic(manager.client.process.get_node()).received_bytes;
        assert!(manager_bytes < rebuilt_bytes / 8, "the manager received {manager_bytes} bytes");
        assert!(file.verify(|_, _| {}).await.unwrap().is_healthy());
    });
}

#[test]
fn sparse_file_moves_to_a_disk_that_is_smaller_than_its_size() {
    run_simulation(async {
        let mut options = build_grid_options(11, 11, 0);
        options.server.store.capacity_bytes = Some(16 << 20);
        let grid = SimulatedGrid::start(options);
        let file = grid.create_client().create_file(Encoding::default(), 1 << 40).await.unwrap();
        file.write(1 << 39, "middle").await.unwrap();
        let _manager = SimulatedManager::start(&grid);
        grid.kill_server(grid.list_holders(&file)[0]);
        wait_until_healthy(&grid).await;
        assert_eq!(file.read(1 << 39, 6).await.unwrap().data, "middle");
    });
}

/// The move went ahead, its handover waited forever, and a readable file became unreadable.
#[test]
fn file_with_an_undecided_write_stays_readable_until_its_absent_holders_are_lost() {
    run_simulation(async {
        let grid = start_grid(13, 13, 0);
        let modeled = ModeledFile::create(&grid, 64 * KIB).await;
        sleep(REPAIR_DELAY).await;
        let holders = grid.list_holders(&modeled.file);
        modeled.file.force_classic_proposals(true);
        modeled.file.check().await.unwrap();
        // Two liars help five members to confirm a classic proposal, and three of those are wiped. The other
        // two are too few to rebuild it, and their confirmations prevent its exclusion.
        for (index, server) in holders.iter().enumerate().skip(5) {
            let skip_votes = move |handler: &dyn Handler, caller: &Caller, request| match request {
                Request::File(_, FileRequest::Propose { .. }) if index < 7 => {
                    Outcome::Ready(Ok(Reply::Accepted { proof: None, has_space: true }))
                }
                Request::File(_, FileRequest::Propose { .. } | FileRequest::Confirm(_)) => {
                    Outcome::Pending(std::future::pending().boxed())
                }
                request => handler.handle_request(caller, request),
            };
            grid.set_interceptor(*server, Some(Arc::new(skip_votes)));
        }
        modeled.file.write(0, vec![1; 4096]).await.unwrap_err();
        holders[5..].iter().for_each(|server| grid.set_interceptor(*server, None));
        modeled.file.force_classic_proposals(false);
        holders[..3].iter().for_each(|server| wipe_server(&grid, *server));

        let manager = SimulatedManager::start(&grid);
        wait_until("the repair fails", async || manager.get_progress().failed_repairs > 0).await;
        assert_eq!(manager.count_all_moves(), 0);
        let read = modeled.reopen_file(&grid).await.read(0, 64 * KIB).await.unwrap();
        assert!(read.data == modeled.contents);

        let failures = manager.recover_files().await.failures;
        let [(_, MoveError::UndecidedWrite { absent_servers })] = &failures[..] else {
            panic!("unexpected failures: {failures:?}")
        };
        assert_eq!(absent_servers.len(), 3);

        set_server_states(&grid, &holders[..3], ServerState::Lost).await;
        wait_until_healthy(&grid).await;
        modeled.assert_intact(&grid).await;
        modeled.reopen_file(&grid).await.write(0, vec![2; 4096]).await.unwrap();
    });
}
