//! Retained versions survive lost racks, liars, restarts, outages, rot and full disks.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_client::{DEFAULT_VERSION_RETENTION, Edit, Error, Retention, Version};
use truckee_protocol::FileRequest;
use truckee_quorum::RemoteFile;
use truckee_store::{BlockKind, find_blocks};
use truckee_testkit::{Disk, Lie, PowerLoss, run_simulation};

use super::fixture::{FILE_BYTES, Fixture, SETTLING_TIME, SWEEP_TIME};
use crate::support::{
    KIB, MIB, RACK_COUNTS, assert_contents, drop_requests, reopen_file, start_grid,
    wait_until_current,
};

#[test]
fn acknowledged_versions_survive_a_power_loss_and_then_two_racks() {
    for rack_count in RACK_COUNTS {
        run_simulation(async {
            let mut fixture = Fixture::start(rack_count).await;
            fixture.build_history().await;
            let Fixture { grid, holders, .. } = &fixture;
            holders.iter().for_each(|server| grid.cut_power(*server, PowerLoss::TearUnsynced));
            grid.start_stopped_servers();
            sleep(SWEEP_TIME).await;
            let mut racks: Vec<_> = holders.iter().map(|server| grid.get_rack(*server)).collect();
            racks.sort();
            racks.dedup();
            let servers = racks[..2].iter().flat_map(|rack| grid.list_rack_servers(rack));
            servers.for_each(|server| grid.kill_server(server));
            fixture.assert_versions_readable().await;
        });
    }
}

#[test]
fn versions_on_a_bare_write_quorum_survive_two_racks_and_two_liars() {
    use Lie::*;
    for lie in [
        AcknowledgeWithoutStoring,
        CorruptBlocks,
        CorruptHashes,
        CorruptRoots,
        DenyHistory,
        ReplayVersions,
    ] {
        run_simulation(async {
            let mut fixture = Fixture::start(10).await;
            fixture.holders[7..].iter().for_each(|server| fixture.grid.kill_server(*server));
            fixture.build_history().await;
            sleep(SETTLING_TIME).await;
            let Fixture { grid, holders, .. } = &fixture;
            holders[..2].iter().for_each(|server| grid.kill_server(*server));
            fixture.install_liars(&holders[2..4], lie);
            holders[7..].iter().for_each(|server| grid.start_server(*server));
            sleep(SWEEP_TIME).await;
            fixture.assert_versions_readable().await;
            for server in &holders[4..] {
                assert_eq!(
                    fixture.inspect_retention(*server).await.stored_versions.len(),
                    8,
                    "{lie:?}"
                );
            }
        });
    }
}

#[test]
fn catch_up_fetches_only_what_no_other_version_has() {
    run_simulation(async {
        let mut fixture = Fixture::start(10).await;
        let server = fixture.holders[0];
        fixture.grid.kill_server(server);
        fixture.build_history().await;
        let expected_bytes = fixture.measure_record_bytes(fixture.holders[1]).await;
        let (network, node) = (fixture.grid.get_network(), fixture.grid.get_node(server));
        let initial_bytes = network.get_traffic(node).received_bytes;
        fixture.grid.start_server(server);
        wait_until_current(&fixture.file).await;
        let received_bytes = network.get_traffic(node).received_bytes - initial_bytes;
        println!("the catch-up received {received_bytes} bytes");
        assert!(received_bytes < FILE_BYTES * 3 / 2);
        fixture.assert_sharing(server, expected_bytes).await;
        fixture.assert_versions_sound().await;
    });
}

#[test]
fn rot_in_all_versions_is_healed_and_they_share_the_replacement() {
    run_simulation(async {
        let mut fixture = Fixture::start(10).await;
        fixture.build_history().await;
        let server = fixture.holders[0];
        let expected_bytes = fixture.measure_record_bytes(server).await;
        fixture.rot_records(server);
        sleep(SETTLING_TIME).await;
        let file = reopen_file(&fixture.grid, &fixture.file).await;
        assert!(!file.verify(|_, _| {}).await.unwrap().is_healthy());
        // The scrubber runs once an hour.
        sleep(10 * SWEEP_TIME).await;
        fixture.assert_versions_sound().await;
        fixture.assert_sharing(server, expected_bytes).await;
    });
}

#[test]
fn share_catches_up_past_a_listed_proposal_that_damage_keeps_it_from_applying() {
    run_simulation(async {
        let fixture = Fixture::start(10).await;
        // A checkpoint writes a tile above each of the file's two ranges.
        fixture.file.write(50 << 30, "end").await.unwrap();
        sleep(3 * SETTLING_TIME).await;
        let (Fixture { grid, file, .. }, server) = (&fixture, fixture.holders[0]);
        let save_byte = async |byte| {
            let edit = Edit::new().write(0, vec![byte]).retain_parent(Retention::Always);
            file.commit(edit).await.unwrap();
        };
        drop_requests(grid, &[server], |request| !matches!(request, FileRequest::Propose { .. }));
        save_byte(1).await;
        sleep(Duration::from_millis(20)).await;
        grid.kill_server(server);
        grid.set_interceptor(server, None);
        save_byte(2).await;
        save_byte(3).await;
        let metadata = grid.get_disk(server).open_file("metadata.0").unwrap();
        let mut bytes = vec![0; metadata.get_length().unwrap() as usize];
        metadata.read_at(0, &mut bytes).unwrap();
        let mut tiles = find_blocks(&bytes);
        tiles.retain(|block| block.kind == BlockKind::Tile);
        assert!(!tiles.is_empty());
        for tile in tiles {
            assert!(grid.get_disk(server).corrupt_byte("metadata.0", tile.offset + 53));
        }
        sleep(SETTLING_TIME).await;
        grid.start_server(server);
        wait_until_current(file).await;
    });
}

/// Returns a file with 12 MiB in each share, and a stopped holder that has 5 MiB of free space.
async fn stop_nearly_full_server(save_count: usize) -> (Fixture, usize) {
    let mut fixture = Fixture::from_grid(start_grid(10, 0), 32 * MIB).await;
    for _ in 0..save_count {
        fixture.save_range(0, 32 * MIB).await;
    }
    sleep(SETTLING_TIME).await;
    let server = fixture.holders[0];
    fixture.grid.kill_server(server);
    let disk = fixture.grid.get_disk(server);
    disk.set_capacity(disk.get_allocated_bytes() + 5 * MIB);
    (fixture, server)
}

#[test]
fn catch_up_on_a_full_disk_releases_no_listed_version() {
    run_simulation(async {
        let (mut fixture, server) = stop_nearly_full_server(0).await;
        fixture.save_range(0, 32 * MIB).await;
        sleep(SETTLING_TIME).await;
        fixture.grid.start_server(server);
        sleep(SWEEP_TIME).await;
        let report = fixture.manager.inspect_share(&fixture.grid, server).await;
        assert_eq!(report.acceptor.applied_version, Version(1));
        fixture.grid.get_disk(server).set_capacity(1 << 30);
        sleep(SWEEP_TIME).await;
        fixture.assert_versions_sound().await;
    });
}

#[test]
fn full_share_catches_up_once_the_version_in_its_way_is_deleted() {
    for save_count in [0, 1] {
        run_simulation(async {
            let (mut fixture, server) = stop_nearly_full_server(save_count).await;
            fixture.save_range(0, 32 * MIB).await;
            sleep(SETTLING_TIME).await;
            fixture.grid.start_server(server);
            sleep(SETTLING_TIME).await;
            fixture.file.delete_version(Version(1)).await.unwrap();
            fixture.versions.remove(&Version(1));
            sleep(SWEEP_TIME).await;
            fixture.assert_versions_sound().await;
        });
    }
}

#[test]
fn full_share_catches_up_once_its_applied_version_has_expired() {
    run_simulation(async {
        let (mut fixture, server) = stop_nearly_full_server(0).await;
        fixture.save_range(0, 32 * MIB).await;
        sleep(SETTLING_TIME).await;
        fixture.grid.start_server(server);
        sleep(SETTLING_TIME).await;
        fixture.grid.get_wall_clock().advance_time(DEFAULT_VERSION_RETENTION);
        fixture.versions.clear();
        sleep(SWEEP_TIME).await;
        fixture.assert_versions_sound().await;
    });
}

#[test]
fn version_that_cannot_fit_waits_for_space_without_rewriting() {
    run_simulation(async {
        let (mut fixture, server) = stop_nearly_full_server(0).await;
        fixture.save_range(0, 32 * MIB).await;
        fixture.restore_version(Version(1)).await;
        sleep(SETTLING_TIME).await;
        let disk = fixture.grid.get_disk(server);
        disk.set_capacity(disk.get_allocated_bytes() + 10 * MIB);
        let initial_bytes = disk.get_counters().written_bytes;
        fixture.grid.start_server(server);
        sleep(SWEEP_TIME).await;
        let written_bytes = disk.get_counters().written_bytes - initial_bytes;
        assert!((MIB..20 * MIB).contains(&written_bytes), "it wrote {written_bytes} bytes");
        disk.set_capacity(1 << 30);
        sleep(SWEEP_TIME).await;
        fixture.assert_versions_sound().await;
    });
}

#[test]
fn full_grid_keeps_restores_and_frees_versions() {
    run_simulation(async {
        let mut fixture = Fixture::start(10).await;
        fixture.build_history().await;
        sleep(SETTLING_TIME).await;
        for disk in fixture.holders.iter().map(|server| fixture.grid.get_disk(*server)) {
            disk.set_capacity(disk.get_allocated_bytes() + 128 * KIB);
        }
        sleep(SWEEP_TIME).await;
        fixture.file.append(vec![1; MIB as usize]).await.unwrap_err();
        fixture.restore_version(Version(6)).await;
        fixture.assert_versions_sound().await;

        fixture.file.commit(Edit::new().set_size(0)).await.unwrap();
        fixture.contents.clear();
        fixture.assert_versions_sound().await;
        fixture.file.delete_all_versions().await.unwrap();
        sleep(SWEEP_TIME).await;
        for server in &fixture.holders {
            assert_eq!(fixture.measure_record_bytes(*server).await, 0);
        }
    });
}

#[test]
fn fetch_of_a_replaced_list_does_not_wait_for_silent_servers() {
    run_simulation(async {
        let mut fixture = Fixture::start(10).await;
        fixture.save_range(0, KIB).await;
        sleep(SETTLING_TIME).await;
        let report = fixture.manager.inspect_share(&fixture.grid, fixture.holders[0]).await;
        let root = report.acceptor.latest_root.unwrap();
        fixture.save_range(0, KIB).await;
        sleep(SETTLING_TIME).await;
        // A restart ends the servers' memory of replaced lists.
        fixture.holders.iter().for_each(|server| fixture.grid.start_server(*server));
        sleep(SETTLING_TIME).await;
        fixture.install_liars(&fixture.holders[..2], Lie::WithholdReplies);
        let client = fixture.grid.create_client();
        // Some of these fetches ask a silent server last.
        for _ in 0..20 {
            let remote = RemoteFile::new(
                client.get_pool().clone(),
                client.get_entropy().clone(),
                report.placement.clone(),
            );
            let start_time = Instant::now();
            remote.fetch_retained_list(&root, SETTLING_TIME).await.unwrap_err();
            assert!(start_time.elapsed() < SETTLING_TIME);
        }
    });
}

#[test]
fn version_that_is_known_to_be_damaged_cannot_replace_the_latest() {
    run_simulation(async {
        let fixture = Fixture::start(10).await;
        let edit = Edit::new().set_size(0).retain_parent(Retention::Always);
        fixture.file.commit(edit).await.unwrap();
        sleep(SETTLING_TIME).await;
        fixture.holders[..8].iter().for_each(|server| fixture.rot_records(*server));
        sleep(5 * SWEEP_TIME).await;
        fixture.file.write(0, "latest").await.unwrap();
        let result = fixture.file.restore_version(Version(1), Edit::new()).await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        assert_contents(&fixture.file, b"latest").await;
    });
}
