//! Below ten racks, a read returns a classic root only with W holders or evidence that W have had it.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Error, File};
use truckee_format::{Signature, Signed, Version};
use truckee_protocol::{FileRequest, FinalVersion, Finality, Reply, Request};
use truckee_testkit::{GridOptions, PowerLoss, SimulatedGrid, run_simulation};
use truckee_transport::{Caller, Handler, Lane, Outcome};

use crate::old_disks::{FIRST, create_current_file, kill_servers, start_servers};
use crate::open_bugs::run_dying_writer;
use crate::support::{KIB, assert_contents, create_filled_file, drop_requests, reopen_file};

/// The time in which every share has asked its peers about a root without a statement.
const INSPECTION_DURATION: Duration = Duration::from_secs(4);

/// Starts a grid at feature level 0, whose writers create classic proposals below ten racks.
pub fn start_classic_grid(rack_count: usize, seed: u64) -> SimulatedGrid {
    SimulatedGrid::start(GridOptions {
        seed,
        feature_level: 0,
        ..GridOptions::from_rack_count(rack_count)
    })
}

pub fn is_second_commit(request: &FileRequest) -> bool {
    matches!(request, FileRequest::Commit { root, .. } if root.version == Version(2))
}

fn is_finality_statement(request: &FileRequest) -> bool {
    matches!(request, FileRequest::PublishFinality(_))
}

/// Returns the version that a new client reads from the servers `reachable`, or `None` if it is unavailable.
pub async fn read_version(
    grid: &SimulatedGrid,
    file: &File,
    reachable: &[usize],
) -> Option<Version> {
    let others = grid.list_servers().into_iter().filter(|server| !reachable.contains(server));
    let (client, nodes) =
        (grid.create_client(), Vec::from_iter(others.map(|it| grid.get_node(it))));
    grid.get_network().block_direction(&[client.process.get_node()], &nodes);
    match client.open_file(file.get_capability()).await.unwrap().get_status().await {
        Ok(status) => Some(status.version),
        Err(Error::Unavailable(_)) => None,
        Err(error) => panic!("expected a version or Unavailable, got {error}"),
    }
}

/// Returns a file and its servers by rack. Only the first has the root of version 2, and the first five
/// cannot reach the others.
async fn interrupt_commit(grid: &SimulatedGrid) -> (File, Vec<usize>) {
    let (file, _) = create_filled_file(grid, 4 * KIB).await;
    let mut servers = grid.list_holders(&file);
    servers.sort_by_key(|server| grid.get_rack(*server));
    let nodes = Vec::from_iter(servers.iter().map(|server| grid.get_node(*server)));
    grid.get_network().block_direction(&nodes[..5], &nodes[5..]);
    run_dying_writer(grid, &file, &servers[1..], is_second_commit).await;
    (file, servers)
}

fn list_servers_outside_two_racks(grid: &SimulatedGrid) -> Vec<usize> {
    let failed_racks = [0, 1].map(|server| grid.get_rack(server));
    grid.list_servers()
        .into_iter()
        .filter(|it| !failed_racks.contains(&grid.get_rack(*it)))
        .collect()
}

#[test]
fn reads_are_monotonic_on_five_racks() {
    run_simulation(async {
        let grid = start_classic_grid(5, 0);
        let (file, servers) = interrupt_commit(&grid).await;
        // Two racks and one more server are unreachable for each reader.
        assert_eq!(read_version(&grid, &file, &servers[..5]).await, None);
        assert_eq!(read_version(&grid, &file, &servers[5..]).await, Some(Version(1)));
        assert_eq!(read_version(&grid, &file, &servers[..8]).await, Some(Version(2)));
        assert_ne!(read_version(&grid, &file, &servers[5..]).await, Some(Version(1)));
    });
}

#[test]
fn neither_f_liars_nor_a_client_without_the_key_make_a_root_final() {
    for is_signed in [false, true] {
        run_simulation(async {
            let grid = start_classic_grid(5, 0);
            let (file, servers) = interrupt_commit(&grid).await;
            let (file_id, version) = (file.get_capability().get_file_id(), Version(2));
            let statement =
                Arc::new(Signed::from_parts(FinalVersion { file_id, version }, Signature([1; 64])));
            let finality = match is_signed {
                true => Finality::Signed(statement.clone()),
                false => Finality::Observed(version),
            };
            let lie =
                Arc::new(move |handler: &dyn Handler, caller: &Caller, request| match request {
                    Request::File(_, FileRequest::Commit { .. }) => {
                        Outcome::Ready(Ok(Reply::Final(finality.clone())))
                    }
                    request => handler.handle_request(caller, request),
                });
            servers[3..5].iter().for_each(|it| grid.set_interceptor(*it, Some(lie.clone())));
            let client = grid.create_client();
            let request = Request::File(file_id, FileRequest::PublishFinality(statement));
            let (pool, server) = (client.get_pool(), grid.get_server_id(servers[0]));
            drop(pool.send(server, Lane::Interactive, request, None));
            assert_eq!(read_version(&grid, &file, &servers[..5]).await, None);

            let request = Request::File(file_id, FileRequest::Inspect);
            let response = pool.send(server, Lane::Interactive, request, None).await;
            let Ok(Ok(Reply::Share(report))) = response else { panic!("{response:?}") };
            assert_eq!(report.finality.unwrap().get_version(), Version(1));
        });
    }
}

/// No share can ask a peer, and only one has the statement.
#[test]
fn one_signed_statement_keeps_an_acknowledged_write_readable_without_two_racks() {
    for rack_count in [4, 5] {
        run_simulation(async {
            let grid = start_classic_grid(rack_count, 0);
            let (file, holders) = create_current_file(&grid).await;
            let servers = list_servers_outside_two_racks(&grid);
            drop_requests(&grid, &holders, |it| {
                is_finality_statement(it) || *it == FileRequest::Inspect
            });
            let recipient = *holders.iter().find(|server| servers.contains(server)).unwrap();
            drop_requests(&grid, &[recipient], |it| *it == FileRequest::Inspect);
            let receipt = file.write(0, "second").await.unwrap();
            assert_eq!(read_version(&grid, &file, &servers).await, Some(receipt.version));
        });
    }
}

#[test]
fn idle_file_without_a_statement_stays_readable_after_a_power_loss_without_two_racks() {
    for rack_count in [4, 5] {
        run_simulation(async {
            let grid = start_classic_grid(rack_count, 0);
            drop_requests(&grid, &grid.list_servers(), is_finality_statement);
            let (file, _) = create_current_file(&grid).await;
            sleep(INSPECTION_DURATION).await;
            grid.list_servers().iter().for_each(|it| grid.cut_power(*it, PowerLoss::DropUnsynced));
            start_servers(&grid, &list_servers_outside_two_racks(&grid));
            assert_contents(&reopen_file(&grid, &file).await, FIRST).await;
        });
    }
}

/// The shares start without evidence, as those of an earlier release do.
#[test]
fn shares_that_start_one_at_a_time_gain_evidence_without_any_client() {
    run_simulation(async {
        let grid = start_classic_grid(5, 0);
        drop_requests(&grid, &grid.list_servers(), is_finality_statement);
        let (file, _) = create_current_file(&grid).await;
        let mut servers = grid.list_servers();
        kill_servers(&grid, &servers);
        servers.sort_by_key(|server| grid.get_rack(*server));
        for server in servers.iter().rev() {
            grid.start_server(*server);
            sleep(Duration::from_secs(2)).await;
        }
        kill_servers(&grid, &servers[..4]);
        assert_contents(&reopen_file(&grid, &file).await, FIRST).await;
    });
}

#[test]
fn shares_finish_a_dead_writers_commit_so_that_it_is_readable_without_two_racks() {
    run_simulation(async {
        let grid = start_classic_grid(5, 0);
        let (file, _) = create_filled_file(&grid, 4 * KIB).await;
        let (mut unreached, remaining) =
            (grid.list_servers(), list_servers_outside_two_racks(&grid));
        unreached.retain(|server| *server != remaining[0]);
        run_dying_writer(&grid, &file, &unreached, is_second_commit).await;
        // The read begins before any share has evidence. It reaches only R servers, so it meets the root.
        assert_eq!(read_version(&grid, &file, &remaining[..5]).await, Some(Version(2)));
    });
}
