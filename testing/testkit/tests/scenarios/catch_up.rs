//! A server that missed writes catches up at a cost that follows what it missed.

use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{File, ShareState};
use truckee_testkit::{DiskSnapshot, PowerLoss, SimulatedGrid, run_simulation};

use crate::support::{
    KIB, MIB, RACK_COUNTS, assert_contents, assert_shares_sound, create_filled_file, reopen_file,
    start_grid, wait_until_current, write_random_bytes,
};

const FILE_BYTES: u64 = 8 * MIB;
/// Longer than every timeout after which a request to the absent server is still delivered.
const OUTAGE: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug)]
enum Outage {
    Kill,
    PowerLoss,
    Pause,
    Partition,
    InboundPartition,
    OutboundPartition,
    OldDisk,
}

/// Returns the disk's content at the start of the outage.
async fn begin_outage(grid: &SimulatedGrid, server: usize, outage: Outage) -> DiskSnapshot {
    let (network, node) = (grid.get_network(), grid.get_node(server));
    match outage {
        Outage::Kill => grid.kill_server(server),
        Outage::PowerLoss => grid.cut_power(server, PowerLoss::TearUnsynced),
        Outage::Pause => network.set_paused(node, true),
        Outage::Partition => network.isolate_nodes(&[node]),
        Outage::InboundPartition => network.block_direction(&network.list_nodes(), &[node]),
        Outage::OutboundPartition => network.block_direction(&[node], &network.list_nodes()),
        Outage::OldDisk => {}
    }
    grid.get_disk(server).take_snapshot()
}

fn end_outage(grid: &SimulatedGrid, server: usize, outage: Outage, snapshot: &DiskSnapshot) {
    if let Outage::OldDisk = outage {
        grid.kill_server(server);
        grid.get_disk(server).restore_snapshot(snapshot);
    }
    // Without this, the missed proposals would arrive late and leave nothing to catch up on.
    grid.get_network().reset_connections(grid.get_node(server), 100);
    grid.get_network().set_paused(grid.get_node(server), false);
    grid.get_network().heal_partitions();
    grid.start_stopped_servers();
}

async fn write_random_segment(grid: &SimulatedGrid, file: &File, model: &mut [u8]) {
    let segment = grid.fork_generator().generate_in(0..=FILE_BYTES / 4096 - 1);
    write_random_bytes(grid, file, model, segment * 4096, 4096).await;
}

async fn run_outages(rack_count: usize, outage: Outage) {
    let grid = start_grid(rack_count, 0);
    let (file, mut model) = create_filled_file(&grid, FILE_BYTES).await;
    let server = grid.list_holders(&file)[0];
    let count_received_bytes =
        || grid.get_network().get_traffic(grid.get_node(server)).received_bytes;
    for missed_count in [1, 64] {
        wait_until_current(&file).await;
        let snapshot = begin_outage(&grid, server, outage).await;
        for _ in 0..missed_count {
            write_random_segment(&grid, &file, &mut model).await;
        }
        sleep(OUTAGE).await;
        let received_before = count_received_bytes();
        end_outage(&grid, server, outage, &snapshot);
        wait_until_current(&file).await;
        let received_bytes = count_received_bytes() - received_before;
        println!("{outage:?}, {rack_count} racks, {missed_count} edits: {received_bytes} bytes");
        // Copying the whole share would take over 9 MB.
        assert!(received_bytes <= 64 * KIB + missed_count * 16 * KIB);
    }

    let snapshot = begin_outage(&grid, server, outage).await;
    write_random_bytes(&grid, &file, &mut model, 0, FILE_BYTES / 2).await;
    sleep(OUTAGE).await;
    end_outage(&grid, server, outage, &snapshot);
    let observer = reopen_file(&grid, &file).await;
    let catch_up = tokio::spawn(async move { wait_until_current(&observer).await });
    while !catch_up.is_finished() {
        write_random_segment(&grid, &file, &mut model).await;
    }
    catch_up.await.unwrap();
    assert_shares_sound(&file).await;
    assert_contents(&file, &model).await;
    assert_eq!(grid.take_exit_errors(), []);
}

macro_rules! define_tests {
    ($($name:ident: $outage:ident;)*) => {$(
        #[test]
        fn $name() {
            for rack_count in RACK_COUNTS {
                run_simulation(run_outages(rack_count, Outage::$outage));
            }
        }
    )*};
}

define_tests! {
    catches_up_after_kill: Kill;
    catches_up_after_power_loss: PowerLoss;
    catches_up_after_pause: Pause;
    catches_up_after_partition: Partition;
    catches_up_after_inbound_partition: InboundPartition;
    catches_up_after_outbound_partition: OutboundPartition;
    catches_up_on_old_disk: OldDisk;
}

/// More than f old disks are safe as long as a peer with the newer state answers their restart.
#[test]
fn old_disks_sync_before_they_vote() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, mut model) = create_filled_file(&grid, 64 * KIB).await;
        wait_until_current(&file).await;
        let servers = &grid.list_holders(&file)[..6];
        let snapshots: Vec<_> =
            servers.iter().map(|it| grid.get_disk(*it).take_snapshot()).collect();
        write_random_bytes(&grid, &file, &mut model, 0, 64 * KIB).await;
        wait_until_current(&file).await;
        for (server, snapshot) in servers.iter().zip(&snapshots) {
            end_outage(&grid, *server, Outage::OldDisk, snapshot);
        }
        for _ in 0..10 {
            assert_contents(&reopen_file(&grid, &file).await, &model).await;
        }
        assert_shares_sound(&file).await;
    });
}

#[test]
fn wiped_server_does_not_vote_again() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, model) = create_filled_file(&grid, 64 * KIB).await;
        let holders = grid.list_holders(&file);
        end_outage(&grid, holders[0], Outage::OldDisk, &DiskSnapshot::default());
        assert_contents(&file, &model).await;
        sleep(OUTAGE).await;
        assert_eq!(file.check().await.unwrap().shares[0].state, ShareState::Missing);
        holders[7..].iter().for_each(|server| grid.kill_server(*server));
        let result = reopen_file(&grid, &file).await.write(0, "edit").await;
        assert!(matches!(result, Err(truckee_client::Error::Unavailable(_))), "{result:?}");
    });
}
