//! A lost connection costs a new file neither a share nor its creation.

use std::time::Duration;

use futures::future::join;
use tokio::time::sleep;
use truckee_client::{Encoding, Error, File, ShareState};
use truckee_protocol::FileRequest;
use truckee_testkit::{SimulatedGrid, run_simulation};

use crate::old_disks::{fetch_sync_status, kill_servers, start_servers};
use crate::support::{
    assert_contents, assert_shares_sound, create_filled_file, drop_requests, reopen_file,
    start_grid,
};

/// Longer than a creation on the default simulated network.
const CREATION_MS: u64 = 24;

/// Creates a file through a new client, while the connections of `servers` are reset after each of
/// `delays_ms` in turn.
async fn create_under_resets(
    grid: &SimulatedGrid,
    servers: &[usize],
    delays_ms: &[u64],
) -> Result<File, Error> {
    let client = grid.create_client();
    let reset_connections = async {
        for delay_ms in delays_ms {
            sleep(Duration::from_millis(*delay_ms)).await;
            for server in servers {
                grid.get_network().reset_connections(grid.get_node(*server), 100);
            }
        }
    };
    join(client.create_file(Encoding::THREE_OF_TEN, 0), reset_connections).await.0
}

async fn list_missing_servers(grid: &SimulatedGrid, file: &File) -> Vec<usize> {
    let shares = grid.list_holders(file).into_iter().zip(file.check().await.unwrap().shares);
    let missing = shares.filter(|(_, share)| share.state == ShareState::Missing);
    let mut servers: Vec<_> = missing.map(|(server, _)| server).collect();
    servers.sort_unstable();
    servers
}

fn fill_disks(grid: &SimulatedGrid, servers: &[usize]) {
    for disk in servers.iter().map(|server| grid.get_disk(*server)) {
        disk.set_capacity(disk.get_allocated_bytes());
    }
}

/// One reset during the handshake marked a server as down, and the file was created without it.
#[test]
fn connection_resets_cost_no_share() {
    for first_delay_ms in 0..CREATION_MS {
        for second_delay_ms in 0..CREATION_MS / 2 {
            run_simulation(async {
                let (grid, delays_ms) = (start_grid(10, 0), [first_delay_ms, second_delay_ms]);
                let file = create_under_resets(&grid, &[0, 1, 2], &delays_ms).await.unwrap();
                let missing_servers = list_missing_servers(&grid, &file).await;
                assert!(missing_servers.is_empty(), "{delays_ms:?}: {missing_servers:?}");
            });
        }
    }
}

/// Two full disks and two lost connections failed as `DiskFull`, although eight servers had space.
#[test]
fn connection_resets_are_not_reported_as_full_disks() {
    for delay_ms in 0..CREATION_MS {
        run_simulation(async {
            let grid = start_grid(10, 0);
            fill_disks(&grid, &[8, 9]);
            let file = create_under_resets(&grid, &[0, 1], &[delay_ms]).await.unwrap();
            assert_eq!(list_missing_servers(&grid, &file).await, [8, 9], "{delay_ms}");
        });
    }
}

#[test]
fn creation_fails_if_fewer_than_a_write_quorum_have_space() {
    for (full_servers, stopped_servers) in [(&[0, 1, 2, 3][..], &[][..]), (&[0, 1, 2], &[3])] {
        run_simulation(async {
            let grid = start_grid(10, 0);
            fill_disks(&grid, full_servers);
            stopped_servers.iter().for_each(|server| grid.kill_server(*server));
            let error = create_under_resets(&grid, &[], &[]).await.err();
            let expected_count = full_servers.len();
            assert!(
                matches!(error, Some(Error::DiskFull { full_count }) if full_count == expected_count),
                "{error:?}"
            );
        });
    }
}

/// Files that were created while their grid started had only W shares.
#[test]
fn creation_waits_briefly_for_more_than_a_write_quorum() {
    for (start_delay_ms, expected_servers) in [(300, &[][..]), (3000, &[0, 1, 2])] {
        run_simulation(async {
            let grid = start_grid(10, 0);
            (0..3).for_each(|server| grid.kill_server(server));
            let start_servers = async {
                sleep(Duration::from_millis(start_delay_ms)).await;
                (0..3).for_each(|server| grid.start_server(server));
                sleep(Duration::from_secs(1)).await;
            };
            let file = join(create_under_resets(&grid, &[], &[]), start_servers).await.0.unwrap();
            let file = reopen_file(&grid, &file).await;
            assert_eq!(list_missing_servers(&grid, &file).await, expected_servers);
        });
    }
}

/// A creation had a write quorum, tried for more shares, and reported the failure of its last attempt.
#[test]
fn creation_falls_back_to_an_earlier_attempt() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        (0..3).for_each(|server| grid.kill_server(server));
        let interrupt_server = async {
            sleep(Duration::from_millis(150)).await;
            grid.kill_server(3);
        };
        let client = grid.create_client();
        let file =
            join(client.allocate_file(Encoding::THREE_OF_TEN), interrupt_server).await.0.unwrap();
        grid.start_server(3);
        sleep(Duration::from_secs(2)).await;
        file.write(0, vec![1; 4096]).await.unwrap();
        assert!(file.read(0, 4096).await.unwrap().data == vec![1; 4096]);
    });
}

/// After resets, the quorum depended on a silent server, and the attempt waited out the timeout.
#[test]
fn silent_server_does_not_hold_up_the_retry_after_a_reset() {
    for delay_ms in 0..CREATION_MS {
        run_simulation(async {
            let grid = start_grid(5, 0);
            drop_requests(&grid, &[9], |request| {
                matches!(request, FileRequest::Create { needs_sync: false, .. })
            });
            let file = create_under_resets(&grid, &[0, 1], &[delay_ms]).await;
            assert_eq!(list_missing_servers(&grid, &file.unwrap()).await, [9], "{delay_ms}");
        });
    }
}

#[test]
fn request_that_is_lost_after_the_creation_returns_is_repeated() {
    for downtime_ms in [0, 3000] {
        run_simulation(async {
            let grid = start_grid(10, 0);
            drop_requests(&grid, &[0, 1], |request| {
                matches!(request, FileRequest::Create { needs_sync: false, .. })
            });
            let (file, _) = create_filled_file(&grid, 8192).await;
            kill_servers(&grid, &[0, 1]);
            sleep(Duration::from_millis(downtime_ms)).await;
            grid.start_stopped_servers();
            assert_shares_sound(&file).await;
        });
    }
}

#[test]
fn share_from_a_repeated_request_syncs_before_it_votes() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        drop_requests(&grid, &grid.list_servers(), |request| *request == FileRequest::Inspect);
        drop_requests(&grid, &[0], |request| {
            matches!(request, FileRequest::Create { needs_sync: false, .. })
        });
        let (file, contents) = create_filled_file(&grid, 8192).await;
        grid.get_network().reset_connections(grid.get_node(0), 100);
        sleep(Duration::from_secs(5)).await;
        assert!(list_missing_servers(&grid, &file).await.is_empty());
        kill_servers(&grid, &[6, 7, 8, 9]);
        assert!(matches!(file.get_status().await, Err(Error::Unavailable(_))));

        drop_requests(&grid, &grid.list_servers(), |_| false);
        start_servers(&grid, &[6]);
        sleep(Duration::from_secs(60)).await;
        kill_servers(&grid, &[6]);
        assert_contents(&file, &contents).await;
    });
}

#[test]
fn shares_of_an_abandoned_creation_do_not_count_as_waiting() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let servers = grid.list_servers();
        drop_requests(&grid, &servers[3..], |request| {
            matches!(request, FileRequest::Create { needs_sync: false, .. })
        });
        assert!(grid.create_client().create_file(Encoding::THREE_OF_TEN, 0).await.is_err());
        start_servers(&grid, &servers[..3]);
        sleep(Duration::from_secs(30)).await;
        for server in &servers[..3] {
            assert_eq!(fetch_sync_status(&grid, *server, None).await.waiting_share_count, 0);
        }
    });
}

#[test]
fn shares_of_a_creation_on_removed_servers_do_not_count_as_waiting() {
    run_simulation(async {
        let grid = start_grid(16, 0);
        let client = grid.create_client();
        let holders =
            grid.list_holders(&client.allocate_file(Encoding::THREE_OF_TEN).await.unwrap());
        sleep(Duration::from_secs(5)).await;
        client.process.kill_process();
        let removed_ids = Vec::from_iter(holders[..6].iter().map(|it| grid.get_server_id(*it)));
        grid.update_roster(|roster| roster.servers.retain(|it| !removed_ids.contains(&it.id)));
        kill_servers(&grid, &holders);
        start_servers(&grid, &holders[6..]);
        sleep(Duration::from_secs(30)).await;
        for server in &holders[6..] {
            assert_eq!(grid.get_store_usage(*server).share_count, 1);
            assert_eq!(fetch_sync_status(&grid, *server, None).await.waiting_share_count, 0);
        }
        sleep(Duration::from_secs(2 * 3600)).await;
        assert!(holders[6..].iter().all(|server| grid.get_store_usage(*server).share_count == 0));
    });
}

/// Bug 386: a server without a share may have lost it, so it counts toward no quorum.
#[test]
#[should_panic(expected = "needs 6 of the servers and got 5")]
fn file_that_three_servers_have_missed_is_readable_without_two_others() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        (0..3).for_each(|server| grid.kill_server(server));
        let creator = grid.create_client();
        let file = creator.create_file(Encoding::THREE_OF_TEN, 0).await.unwrap();
        creator.process.kill_process();
        grid.start_stopped_servers();
        sleep(Duration::from_secs(30)).await;
        (8..10).for_each(|server| grid.kill_server(server));
        let reader = grid.create_client();
        let read_file = async { reader.open_file(file.get_capability()).await?.read(0, 1).await };
        read_file.await.map_err(|error| error.to_string()).unwrap();
    });
}
