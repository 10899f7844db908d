//! The states in which a server must not free a share, and the evidence on which it does.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::File;
use truckee_format::ShareIndex;
use truckee_protocol::{FileRequest, MembershipState, Refusal, Request};
use truckee_store::{BlockKind, Disk, DiskSnapshot, Store, StoreOptions, find_blocks};
use truckee_testkit::{GridOptions, SimulatedGrid, run_simulation};
use truckee_transport::Lane;

use crate::support::{
    KIB, RawManager, assert_contents, assert_shares_sound, create_filled_file, reopen_file,
    start_grid,
};

/// Longer than a checkpoint interval, and than a sweep after a start.
const QUIESCENCE_TIME: Duration = Duration::from_secs(60);

async fn create_checkpointed_file(grid: &SimulatedGrid) -> (File, Vec<u8>) {
    let created = create_filled_file(grid, 64 * KIB).await;
    sleep(QUIESCENCE_TIME).await;
    created
}

fn has_blocks(grid: &SimulatedGrid, server: usize) -> bool {
    grid.get_disk(server).open_file("records.0").unwrap().get_allocated_bytes().unwrap() > 0
}

/// Kills each server of `offsets`, and flips the bit at that offset of its metadata file.
fn flip_bits(grid: &SimulatedGrid, offsets: &[(usize, u64)]) {
    for &(server, offset) in offsets {
        grid.kill_server(server);
        assert!(grid.get_disk(server).corrupt_byte("metadata.0", offset));
    }
}

/// Kills `servers`, and flips one bit of their share's header. Returns the offsets.
fn flip_header_bits(grid: &SimulatedGrid, servers: &[usize]) -> Vec<(usize, u64)> {
    let find_header = |&server: &usize| {
        let file = grid.get_disk(server).open_file("metadata.0").unwrap();
        let mut bytes = vec![0; file.get_length().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        let headers =
            find_blocks(&bytes).into_iter().filter(|block| block.kind == BlockKind::Header);
        (server, headers.max_by_key(|header| header.stamp).expect("the header exists").offset + 100)
    };
    let offsets: Vec<_> = servers.iter().map(find_header).collect();
    flip_bits(grid, &offsets);
    offsets
}

/// Exchanges the version byte of each share's control record with its entry in `versions`.
async fn swap_control_versions(grid: &SimulatedGrid, file: &File, versions: &mut [u8]) {
    grid.list_servers().into_iter().for_each(|server| grid.kill_server(server));
    for (server, version) in grid.list_holders(file).into_iter().zip(versions) {
        let store =
            Store::open(Arc::new(grid.get_disk(server)), StoreOptions::build_small()).unwrap();
        let share = store.get_share(file.get_capability().get_file_id()).unwrap();
        let share = share.expect("the share still exists");
        let mut control = share.lock().get_control().to_vec();
        std::mem::swap(&mut control[0], version);
        share.lock().set_control(control.into()).unwrap();
        tokio::select! {
            biased;
            result = store.wait_until_checkpointed() => result.unwrap(),
            error = store.run() => panic!("{error}"),
        }
    }
}

#[test]
fn unknown_control_version_stops_the_server_and_loses_nothing() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, contents) = create_checkpointed_file(&grid).await;
        let mut versions = [200; 10];
        swap_control_versions(&grid, &file, &mut versions).await;
        grid.start_stopped_servers();
        sleep(QUIESCENCE_TIME).await;
        let errors = grid.take_exit_errors();
        assert_eq!(errors.len(), 10);
        for (_, error) in errors {
            assert!(error.contains("control record") && error.contains("version 200"), "{error}");
        }

        swap_control_versions(&grid, &file, &mut versions).await;
        grid.start_stopped_servers();
        assert_contents(&file, &contents).await;
        assert_shares_sound(&file).await;
    });
}

#[test]
fn lost_shares_are_kept_while_the_file_lacks_a_write_quorum() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, contents) = create_checkpointed_file(&grid).await;
        let (manager, holders) = (RawManager::create(&grid, &file), grid.list_holders(&file));
        let placement = manager.inspect_share(&grid, holders[9]).await.placement;
        let flipped = flip_header_bits(&grid, &holders[..4]);
        grid.start_stopped_servers();
        sleep(10 * QUIESCENCE_TIME).await;

        let (file_id, server_id) = (placement.file_id, grid.get_server_id(holders[0]));
        let key = file.get_capability().get_write_key().unwrap().get_signing_key();
        let send_request = |request| {
            let request = Request::File(file_id, request);
            manager.client.get_pool().send(server_id, Lane::Interactive, request, Some(key))
        };
        let creation = send_request(FileRequest::Create {
            placement: placement.clone(),
            uses_reserve: false,
            needs_sync: false,
        })
        .await;
        assert!(matches!(creation, Ok(Err(Refusal::Invalid(_)))), "{creation:?}");
        let request = FileRequest::PrepareTarget { placement, share_index: ShareIndex(0) };
        assert_eq!(send_request(request).await, Ok(Err(Refusal::Syncing)));

        flip_bits(&grid, &flipped);
        grid.start_stopped_servers();
        assert_contents(&reopen_file(&grid, &file).await, &contents).await;
        assert_shares_sound(&file).await;
    });
}

#[test]
fn lost_shares_are_freed_by_a_write_quorum_or_a_signed_deletion() {
    for is_deleted in [false, true] {
        run_simulation(async {
            let grid = start_grid(10, 0);
            let (file, _) = create_checkpointed_file(&grid).await;
            let holders = grid.list_holders(&file);
            let (lost, intact) = holders.split_at(3);
            flip_header_bits(&grid, lost);
            if is_deleted {
                file.delete().await.unwrap();
                intact[1..].iter().for_each(|server| grid.kill_server(*server));
            }
            lost.iter().for_each(|server| grid.start_server(*server));
            sleep(QUIESCENCE_TIME).await;
            assert!(lost.iter().all(|server| !has_blocks(&grid, *server)), "{is_deleted}");
        });
    }
}

#[test]
fn abandoned_target_is_kept_only_while_the_file_lacks_a_write_quorum() {
    for (wiped_count, is_kept) in [(3, false), (4, true)] {
        run_simulation(async {
            let grid = start_grid(10, 0);
            let (file, _) = create_checkpointed_file(&grid).await;
            let (holders, target) = (grid.list_holders(&file), grid.add_server(0));
            grid.start_stopped_servers();
            let manager = RawManager::create(&grid, &file);
            let placement = manager.inspect_share(&grid, holders[0]).await.placement;
            let report = manager.prepare_target(&grid, target, &placement, ShareIndex(0)).await;
            assert_eq!(report.membership_state, MembershipState::Target);
            sleep(QUIESCENCE_TIME).await;
            assert!(has_blocks(&grid, target));
            for &server in &holders[..wiped_count] {
                grid.kill_server(server);
                grid.get_disk(server).restore_snapshot(&DiskSnapshot::default());
            }
            grid.start_stopped_servers();
            sleep(2 * GridOptions::default().server.abandonment_timeout).await;
            assert_eq!(has_blocks(&grid, target), is_kept, "{wiped_count} wiped");
        });
    }
}

/// The count outdates a manager's published status, and makes partial scans list the file.
#[test]
fn other_members_count_a_lost_share_before_their_next_sweep() {
    assert_members_count_lost_share(false);
}

#[test]
fn failed_report_of_a_lost_share_is_repeated_at_the_next_access() {
    assert_members_count_lost_share(true);
}

/// If `fails_first_report`, the server that has lost its share starts without a connection to its peers.
fn assert_members_count_lost_share(fails_first_report: bool) {
    run_simulation(async move {
        let grid = start_grid(10, 0);
        let (file, _) = create_checkpointed_file(&grid).await;
        let (manager, holders) = (RawManager::create(&grid, &file), grid.list_holders(&file));
        flip_header_bits(&grid, &holders[..1]);
        grid.start_stopped_servers();
        if fails_first_report {
            let nodes = Vec::from_iter(holders.iter().map(|server| grid.get_node(*server)));
            grid.get_network().block_direction(&nodes[..1], &nodes[1..]);
            for _ in 0..2 {
                sleep(Duration::from_secs(10)).await;
                let request =
                    Request::File(file.get_capability().get_file_id(), FileRequest::Locate);
                let (pool, server_id) = (manager.client.get_pool(), grid.get_server_id(holders[0]));
                _ = pool.send(server_id, Lane::Interactive, request, None).await.unwrap();
                sleep(Duration::from_secs(10)).await;
                grid.get_network().heal_partitions();
            }
        }
        sleep(Duration::from_secs(10)).await;
        for server in &holders[1..] {
            let (pool, server_id) = (manager.client.get_pool(), grid.get_server_id(*server));
            let response = pool.send(server_id, Lane::Interactive, Request::GetHealth, None).await;
            let Ok(Ok(truckee_protocol::Reply::Health(health))) = response else {
                panic!("{response:?}")
            };
            assert_eq!(health.incomplete_creation_count, 1, "server {server}");
        }
    });
}
