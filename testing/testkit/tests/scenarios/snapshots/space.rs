//! Deleting a snapshot frees what only it holds, with no write to the files, also on a full grid.

use std::time::Duration;

use tokio::time::sleep;
use truckee_manager::SnapshotError;
use truckee_testkit::{SimulatedGrid, run_simulation};

use super::support::*;
use crate::support::*;

/// Returns the record bytes of the fullest server, in units of one version's share.
async fn count_stored_versions(grid: &SimulatedGrid) -> u64 {
    sleep(Duration::from_secs(20)).await;
    let usages = grid.list_servers().into_iter().map(|it| grid.get_store_usage(it).record_bytes);
    usages.max().unwrap() / (2 * MIB / 3)
}

#[test]
fn snapshots_free_their_versions_in_any_order() {
    for order in [[0, 1, 2, 3], [3, 2, 1, 0], [1, 3, 0, 2], [2, 0, 3, 1]] {
        run_simulation(async {
            let grid = start_grid(10, 0);
            let (file, mut contents) = create_filled_file(&grid, 2 * MIB).await;
            let mut snapshots = Vec::new();
            for index in 0..4 {
                create_snapshot(&grid, &index.to_string()).await;
                snapshots.push((index, contents.clone()));
                if index != 1 {
                    write_random_bytes(&grid, &file, &mut contents, 0, 2 * MIB).await;
                }
            }
            file.delete().await.unwrap();
            for deleted_index in order {
                // This server misses the deletion.
                grid.kill_server(deleted_index);
                delete_snapshot(&grid, &deleted_index.to_string()).await;
                grid.start_server(deleted_index);
                snapshots.retain(|(index, _)| *index != deleted_index);
                let version_count = snapshots.chunk_by(|first, second| first.1 == second.1).count();
                assert_eq!(count_stored_versions(&grid).await, version_count as u64, "{order:?}");
                for (index, expected) in &snapshots {
                    assert_snapshot_contents(&grid, &file, &index.to_string(), expected).await;
                }
            }
        });
    }
}

#[test]
fn verification_skips_the_version_of_a_deleted_snapshot() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, mut contents) = create_filled_file(&grid, 2 * MIB).await;
        create_snapshot(&grid, "before").await;
        write_random_bytes(&grid, &file, &mut contents, 0, 2 * MIB).await;
        assert_eq!(file.verify(|_, _| {}).await.unwrap().retained_versions.len(), 1);
        delete_snapshot(&grid, "before").await;
        assert_eq!(count_stored_versions(&grid).await, 1);
        let report = file.verify(|_, _| {}).await.unwrap();
        assert!(report.is_healthy() && report.retained_versions.is_empty(), "{report:?}");
    });
}

#[test]
fn scratch_file_is_not_retained_and_does_not_exclude_other_writes_of_its_process() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let client = grid.create_client();
        let scratch = client.allocate_file(Default::default()).await.unwrap();
        scratch.exclude_from_snapshots();
        scratch.write(0, vec![1; 2 << 20]).await.unwrap();
        let file = client.create_file(Default::default(), 0).await.unwrap();
        file.exclude_from_snapshots();
        file.write(0, "before").await.unwrap();
        create_snapshot(&grid, "first").await;
        scratch.write(0, vec![2; 2 << 20]).await.unwrap();
        file.write(0, "later!").await.unwrap();
        assert_eq!(count_stored_versions(&grid).await, 1);
        assert_snapshot_contents(&grid, &file, "first", b"before").await;
        let error = open_in_snapshot(&grid, &scratch, "first").await.err();
        assert!(matches!(error, Some(truckee_client::Error::NotInSnapshot { .. })), "{error:?}");
    });
}

#[test]
fn full_grid_refuses_a_new_snapshot_and_deletes_an_old_one() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, mut contents) = create_filled_file(&grid, 2 * MIB).await;
        create_snapshot(&grid, "before").await;
        write_random_bytes(&grid, &file, &mut contents, 0, 2 * MIB).await;
        assert_eq!(count_stored_versions(&grid).await, 2);
        for disk in grid.list_servers().into_iter().map(|server| grid.get_disk(server)) {
            disk.set_capacity(disk.get_allocated_bytes());
        }
        sleep(Duration::from_secs(20)).await;
        let result = create_manager(&grid).0.create_snapshot("refused").await;
        assert!(matches!(result, Err(SnapshotError::GridFull(10))), "{result:?}");
        delete_snapshot(&grid, "before").await;
        assert_eq!(count_stored_versions(&grid).await, 1);
        assert_contents(&file, &contents).await;
    });
}
