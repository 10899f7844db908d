//! Known faults. Each test asserts the promised behaviour, and fails for the stated reason.

use std::time::Duration;

use tokio::time::sleep;
use truckee_client::File;
use truckee_protocol::FileRequest;
use truckee_testkit::{SimulatedGrid, run_simulation};

use crate::old_disks::kill_servers;
use crate::support::{
    KIB, create_filled_file, drop_requests, reopen_file, start_grid, wait_until_current,
};

/// Runs a writer that dies after the requests that `predicate` selects have missed `unreached`.
pub async fn run_dying_writer(
    grid: &SimulatedGrid,
    file: &File,
    unreached: &[usize],
    predicate: fn(&FileRequest) -> bool,
) {
    wait_until_current(file).await;
    let writer = grid.create_client();
    let handle = writer.open_file(file.get_capability()).await.unwrap();
    drop_requests(grid, unreached, predicate);
    writer.process.spawn_task(async move { handle.write(0, vec![2; 4096]).await });
    sleep(Duration::from_millis(100)).await;
    writer.process.kill_process();
    drop_requests(grid, unreached, |_| false);
}

#[test]
#[should_panic(expected = "deciding an unfinished write")]
fn file_stays_readable_with_four_full_disks_and_two_racks_down() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, _) = create_filled_file(&grid, 4 * KIB).await;
        let servers = grid.list_holders(&file);
        wait_until_current(&file).await;
        run_dying_writer(&grid, &file, &servers[6..], |it| {
            matches!(it, FileRequest::Propose { .. })
        })
        .await;
        for disk in servers[6..].iter().map(|server| grid.get_disk(*server)) {
            disk.set_capacity(disk.get_allocated_bytes());
        }
        kill_servers(&grid, &servers[..2]);
        reopen_file(&grid, &file).await.get_status().await.unwrap();
    });
}

#[test]
#[should_panic(expected = "settling an earlier write")]
fn legacy_proposal_does_not_block_a_write_quorum() {
    run_simulation(async {
        let writer = crate::raw_writer::RawWriter::start().await;
        let mut edit = writer.build_edit(1);
        edit.body.kind = truckee_format::ProposalKind::Legacy;
        writer.propose_edit(0..2, &edit, 1).await;
        kill_servers(&writer.grid, &writer.holders[7..]);
        reopen_file(&writer.grid, &writer.file).await.write(0, "next").await.unwrap();
    });
}
