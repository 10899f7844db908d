//! Damage that a server has caused or found is healed, or stays reported across restarts.

use std::time::Duration;

use tokio::time::sleep;
use truckee_client::{Edit, File, Retention, ShareState, Version};
use truckee_store::{BlockKind, find_blocks};
use truckee_testkit::{Disk, GridOptions, SimulatedGrid, run_simulation};

use crate::support::{
    KIB, MIB, assert_contents, create_filled_file, reopen_file, start_grid, wait_until_current,
    write_random_bytes,
};

/// Longer than a checkpoint, and than a repair task's retries.
const SETTLING_TIME: Duration = Duration::from_secs(60);

fn read_disk_file(grid: &SimulatedGrid, server: usize, path: &str) -> Vec<u8> {
    let file = grid.get_disk(server).open_file(path).unwrap();
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

async fn restart_servers(grid: &SimulatedGrid) {
    for server in grid.list_servers() {
        grid.stop_server(server).await;
    }
    grid.start_stopped_servers();
}

/// Asserts that the first verification finds no damage. A second would pass after the first's report.
async fn assert_verified_once(file: &File) {
    let report = file.verify(|_, _| {}).await.unwrap();
    assert!(report.is_healthy(), "{report:?}");
}

#[test]
fn share_refetches_released_ranges_that_a_restore_brings_back() {
    const FILE_BYTES: u64 = 24 * MIB;
    for is_restarted in [true, false] {
        run_simulation(async {
            let grid = start_grid(10, 0);
            let (file, mut expected) = create_filled_file(&grid, FILE_BYTES).await;
            let edit = Edit::new().write(FILE_BYTES - 4 * KIB, vec![1; 4096]);
            file.commit(edit.retain_parent(Retention::Always)).await.unwrap();
            sleep(SETTLING_TIME).await;
            grid.kill_server(0);
            let disk = grid.get_disk(0);
            disk.set_capacity(disk.get_allocated_bytes() + 5 * MIB);
            write_random_bytes(&grid, &file, &mut expected.clone(), 0, 20 * MIB).await;
            // Version 1 shares the records that the catch-up releases, so it never fits.
            grid.start_server(0);
            sleep(2 * SETTLING_TIME).await;
            assert!(!file.check().await.unwrap().is_healthy());
            match is_restarted {
                true => grid.kill_server(0),
                false => grid.get_network().set_paused(grid.get_node(0), true),
            }
            file.restore_version(Version(1), Edit::new()).await.unwrap();
            write_random_bytes(&grid, &file, &mut expected, FILE_BYTES - 4 * KIB, 4 * KIB).await;
            file.delete_all_versions().await.unwrap();
            disk.set_capacity(1 << 30);
            match is_restarted {
                true => grid.start_server(0),
                false => grid.get_network().set_paused(grid.get_node(0), false),
            }
            wait_until_current(&file).await;
            assert_verified_once(&file).await;
            assert_contents(&file, &expected).await;
        });
    }
}

#[test]
fn scrubbing_replaces_the_corrupt_header_of_a_loaded_share() {
    for is_verified_by_client in [false, true] {
        run_simulation(async {
            let grid = start_grid(10, 0);
            let (file, contents) = create_filled_file(&grid, 64 * KIB).await;
            sleep(SETTLING_TIME).await;
            for server in grid.list_servers() {
                let blocks = find_blocks(&read_disk_file(&grid, server, "metadata.0"));
                let headers = blocks.iter().filter(|block| block.kind == BlockKind::Header);
                let header = headers.max_by_key(|block| block.stamp).unwrap();
                assert!(grid.get_disk(server).corrupt_byte("metadata.0", header.offset + 100));
            }
            match is_verified_by_client {
                true => assert_verified_once(&file).await,
                false => sleep(GridOptions::default().server.scrub_interval).await,
            }
            sleep(SETTLING_TIME).await;
            restart_servers(&grid).await;
            assert_contents(&reopen_file(&grid, &file).await, &contents).await;
        });
    }
}

#[test]
fn scrubbing_rewrites_corrupt_state_files() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        create_filled_file(&grid, 4 * KIB).await;
        sleep(SETTLING_TIME).await;
        let paths = ["boot-history", "server-id", "peer-positions", "peer-quorums"];
        let corrupt_contents = paths.map(|path| {
            assert!(grid.get_disk(0).corrupt_byte(path, 0));
            read_disk_file(&grid, 0, path)
        });
        sleep(GridOptions::default().server.scrub_interval + SETTLING_TIME).await;
        for (path, corrupt) in paths.iter().zip(corrupt_contents) {
            assert!(read_disk_file(&grid, 0, path) != corrupt, "{path} is still corrupt");
        }
    });
}

/// Destroys the first group of a file's first version on eight servers, and has them find that.
async fn destroy_first_group(grid: &SimulatedGrid, file: &File) {
    sleep(SETTLING_TIME).await;
    for server in 0..8 {
        assert!(grid.get_disk(server).corrupt_byte("records.0", 4 * KIB + 100));
    }
    restart_servers(grid).await;
    sleep(SETTLING_TIME).await;
    assert!(!file.verify(|_, _| {}).await.unwrap().is_healthy());
}

#[test]
fn unhealable_damage_counts_until_it_is_overwritten() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, mut contents) = create_filled_file(&grid, 64 * KIB).await;
        destroy_first_group(&grid, &file).await;
        for _ in 0..2 {
            sleep(SETTLING_TIME).await;
            let status = grid.create_manager().0.survey_grid().await;
            assert_eq!((status.files.unreadable, status.can_lose_two_racks), (1, false));
            let shares = file.check().await.unwrap().shares;
            assert_eq!(shares.iter().filter(|it| it.state == ShareState::Corrupt).count(), 8);
            restart_servers(&grid).await;
        }
        write_random_bytes(&grid, &file, &mut contents, 0, 64 * KIB).await;
        sleep(2 * SETTLING_TIME).await;
        assert!(grid.create_manager().0.survey_grid().await.can_lose_two_racks);
        assert_verified_once(&file).await;
    });
}

#[test]
fn unrecoverable_version_is_not_restored_after_a_restart() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, _) = create_filled_file(&grid, 64 * KIB).await;
        sleep(SETTLING_TIME).await;
        let edit = Edit::new().write(0, vec![1; 64 << 10]).retain_parent(Retention::Always);
        file.commit(edit).await.unwrap();
        destroy_first_group(&grid, &file).await;
        sleep(SETTLING_TIME).await;
        restart_servers(&grid).await;
        for _ in 0..2 {
            let result = file.restore_version(Version(1), Edit::new()).await;
            assert!(result.is_err(), "{result:?}");
            sleep(SETTLING_TIME).await;
        }
        assert!(!grid.create_manager().0.survey_grid().await.can_lose_two_racks);
        assert_contents(&file, &[1; 64 << 10]).await;
    });
}

#[test]
fn read_error_during_a_checkpoint_leaves_no_zeros() {
    for failed_read_count in [1, u64::MAX] {
        run_simulation(async {
            let grid = start_grid(10, 0);
            let (file, _) = create_filled_file(&grid, 4 * MIB).await;
            sleep(SETTLING_TIME).await;
            // The checkpoint copies the rest of the group, which the read evicts from the cache.
            file.commit(Edit::new().zero(4 * KIB, 4 * KIB)).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            for offset in (MIB..4 * MIB).step_by(64 << 10) {
                reopen_file(&grid, &file).await.read(offset, 64 * KIB).await.unwrap();
            }
            for server in 0..5 {
                grid.get_disk(server).fail_reads("records.0", failed_read_count);
            }
            sleep(Duration::from_secs(20)).await;
            (0..5).for_each(|server| grid.get_disk(server).fail_reads("records.0", 0));
            sleep(SETTLING_TIME).await;
            assert_verified_once(&file).await;
        });
    }
}

/// Bug 247: a share may free superseded records early only once it can record that.
#[test]
#[should_panic(expected = "the share is behind at feature_level=0")]
fn nearly_full_share_catches_up_at_every_feature_level() {
    for feature_level in [1, 0] {
        run_simulation(async {
            let grid =
                SimulatedGrid::start(GridOptions { feature_level, ..GridOptions::default() });
            let (file, mut expected) = create_filled_file(&grid, 24 * MIB).await;
            sleep(SETTLING_TIME).await;
            grid.kill_server(0);
            let disk = grid.get_disk(0);
            disk.set_capacity(disk.get_allocated_bytes() + 7 * MIB);
            write_random_bytes(&grid, &file, &mut expected, 0, 24 * MIB).await;
            grid.start_server(0);
            sleep(4 * SETTLING_TIME).await;
            file.check().await.unwrap();
            sleep(4 * SETTLING_TIME).await;
            let is_healthy = file.check().await.unwrap().is_healthy();
            assert!(is_healthy, "the share is behind at feature_level={feature_level}");
        });
    }
}
