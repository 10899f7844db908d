//! Below ten racks, a file stays readable when two racks fail during an edit.

use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Error, File};
use truckee_format::Version;
use truckee_protocol::FileRequest;
use truckee_testkit::{PowerLoss, SimulatedGrid, run_simulation};

use crate::finality::{is_second_commit, read_version};
use crate::old_disks::{kill_servers, start_servers};
use crate::open_bugs::run_dying_writer;
use crate::support::{
    KIB, create_filled_file, drop_requests, reopen_file, start_grid, wait_until_current,
};

/// Returns a file at version 1, its servers in the two fullest racks, and its other servers.
async fn create_file_on_racks(grid: &SimulatedGrid) -> (File, Vec<usize>, Vec<usize>) {
    let (file, _) = create_filled_file(grid, 4 * KIB).await;
    wait_until_current(&file).await;
    let holders = grid.list_holders(&file);
    let mut racks = Vec::from_iter(holders.iter().map(|server| grid.get_rack(*server)));
    let all_racks = racks.clone();
    racks.sort_by_key(|rack| (all_racks.iter().filter(|it| *it == rack).count(), rack.clone()));
    racks.dedup();
    let failed_racks = &racks[racks.len() - 2..];
    let (failed, survivors) =
        holders.into_iter().partition(|server| failed_racks.contains(&grid.get_rack(*server)));
    (file, failed, survivors)
}

#[test]
fn file_stays_readable_if_two_racks_and_its_writer_fail_during_its_commit() {
    for rack_count in 4..10 {
        run_simulation(async {
            let grid = start_grid(rack_count, 0);
            let (file, failed, survivors) = create_file_on_racks(&grid).await;
            run_dying_writer(&grid, &file, &failed, is_second_commit).await;
            kill_servers(&grid, &failed);
            assert_eq!(read_version(&grid, &file, &survivors).await, Some(Version(2)));
        });
    }
}

#[test]
fn file_stays_readable_if_two_racks_fail_during_any_round_of_a_running_writer() {
    type Predicate = fn(&FileRequest) -> bool;
    let rounds: [(Predicate, u64); 3] = [
        (|it| matches!(it, FileRequest::Propose { .. }), 1),
        (|it| matches!(it, FileRequest::Confirm(_)), 1),
        (is_second_commit, 2),
    ];
    for (rack_count, (predicate, expected_version)) in
        (4..10).flat_map(|it| rounds.map(|round| (it, round)))
    {
        run_simulation(async {
            let grid = start_grid(rack_count, 0);
            let (file, failed, survivors) = create_file_on_racks(&grid).await;
            let writer = reopen_file(&grid, &file).await;
            drop_requests(&grid, &failed, predicate);
            let fail_and_read = async {
                sleep(Duration::from_millis(100)).await;
                kill_servers(&grid, &failed);
                read_version(&grid, &file, &survivors).await
            };
            let (result, version) = tokio::join!(writer.write(0, "second"), fail_and_read);
            assert_eq!(version, Some(Version(expected_version)), "rack_count={rack_count}");
            assert!(matches!(result, Err(Error::Indeterminate { .. })), "{result:?}");
            assert_eq!(read_version(&grid, &file, &survivors).await, version);
            kill_servers(&grid, &survivors);
            start_servers(&grid, &survivors);
            assert_eq!(read_version(&grid, &file, &survivors).await, version, "after a restart");

            drop_requests(&grid, &failed, |_| false);
            start_servers(&grid, &failed);
            writer.append("next").await.unwrap();
        });
    }
}

#[test]
fn acknowledged_write_is_readable_after_an_immediate_power_loss_without_two_racks() {
    for rack_count in 4..10 {
        run_simulation(async {
            let grid = start_grid(rack_count, 0);
            let (file, _, survivors) = create_file_on_racks(&grid).await;
            let writer = grid.create_client();
            let handle = writer.open_file(file.get_capability()).await.unwrap();
            let version = handle.write(0, "second").await.unwrap().version;
            writer.process.kill_process();
            grid.list_servers().iter().for_each(|it| grid.cut_power(*it, PowerLoss::DropUnsynced));
            start_servers(&grid, &survivors);
            assert_eq!(read_version(&grid, &file, &survivors).await, Some(version));
        });
    }
}

/// Open: journal/bugs/110-commit-during-rack-loss.md.
#[test]
#[should_panic(expected = "the restart has spread the confirmation")]
fn file_with_one_surviving_confirmation_stays_readable_after_a_restart_without_two_racks() {
    run_simulation(async {
        let grid = start_grid(5, 0);
        let (file, failed, survivors) = create_file_on_racks(&grid).await;
        run_dying_writer(&grid, &file, &survivors[1..], |it| matches!(it, FileRequest::Confirm(_)))
            .await;
        kill_servers(&grid, &failed);
        assert_eq!(read_version(&grid, &file, &survivors).await, Some(Version(1)));
        kill_servers(&grid, &survivors);
        start_servers(&grid, &survivors);
        sleep(Duration::from_secs(90)).await;
        let version = read_version(&grid, &file, &survivors).await;
        assert_eq!(version, Some(Version(1)), "the restart has spread the confirmation");
    });
}

#[test]
fn root_on_one_server_is_followed_by_no_older_read() {
    run_simulation(async {
        let grid = start_grid(5, 0);
        let (file, _) = create_filled_file(&grid, 4 * KIB).await;
        let servers = grid.list_holders(&file);
        let nodes = Vec::from_iter(servers.iter().map(|server| grid.get_node(*server)));
        grid.get_network().block_direction(&nodes[..5], &nodes[5..]);
        grid.get_network().block_direction(&nodes[5..], &nodes[..5]);
        run_dying_writer(&grid, &file, &servers[1..], is_second_commit).await;
        assert_eq!(read_version(&grid, &file, &servers[..5]).await, Some(Version(2)));
        assert_eq!(read_version(&grid, &file, &servers[5..]).await, None);
        assert_eq!(read_version(&grid, &file, &servers[4..]).await, Some(Version(2)));
    });
}

#[test]
fn servers_recover_the_confirmed_proposal_of_a_dead_writer_without_a_reader() {
    run_simulation(async {
        let grid = start_grid(5, 0);
        let (file, failed, survivors) = create_file_on_racks(&grid).await;
        run_dying_writer(&grid, &file, &grid.list_servers(), is_second_commit).await;
        sleep(Duration::from_secs(4)).await;
        kill_servers(&grid, &failed);
        assert_eq!(read_version(&grid, &file, &survivors).await, Some(Version(2)));
    });
}

#[test]
fn resolution_acknowledges_a_write_only_with_its_root_on_a_write_quorum() {
    run_simulation(async {
        let grid = start_grid(5, 0);
        let (file, _, survivors) = create_file_on_racks(&grid).await;
        let nodes = Vec::from_iter(grid.list_servers().iter().map(|it| grid.get_node(*it)));
        grid.get_network().block_direction(&nodes, &nodes);
        drop_requests(&grid, &survivors, is_second_commit);
        let result = file.write(0, "second").await;
        let Err(Error::Indeterminate { pending, .. }) = result else { panic!("{result:?}") };
        let resolution = file.resolve_write(pending).await;
        assert!(matches!(resolution, Err(Error::Indeterminate { .. })), "{resolution:?}");

        drop_requests(&grid, &survivors, |_| false);
        assert!(file.resolve_write(pending).await.unwrap());
        assert_eq!(read_version(&grid, &file, &survivors).await, Some(pending.version));
    });
}
