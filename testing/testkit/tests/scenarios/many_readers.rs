//! A render farm's readers of one file.

use std::time::Duration;

use tokio::time::sleep;
use truckee_testkit::{GridOptions, SimulatedGrid, run_simulation};

use crate::support::{KIB, create_filled_file, reopen_file, start_grid};

#[test]
fn thousands_of_pins_outlast_an_overwrite_and_share_one_log_entry() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let (file, contents) = create_filled_file(&grid, 100).await;
        sleep(Duration::from_secs(30)).await;
        let (initial_count, mut readers) = (grid.get_store_usage(0).commit_count, Vec::new());
        for _ in 0..50 {
            let handle = reopen_file(&grid, &file).await;
            for _ in 0..100 {
                readers.push(handle.pin_latest().await.unwrap());
            }
        }
        sleep(Duration::from_secs(5)).await;
        assert_eq!(grid.get_store_usage(0).commit_count - initial_count, 1);
        file.write(0, "new").await.unwrap();
        let last_reader = readers.pop().unwrap();
        drop(readers);
        sleep(Duration::from_secs(100)).await;
        assert!(last_reader.read(0, 100).await.unwrap() == contents);
    });
}

/// Servers retain a replaced version for less than the reader's round trip, as they do under pressure.
#[test]
fn distant_reader_pins_a_busy_file_whose_versions_end_within_a_round_trip() {
    for rack_count in [10, 5] {
        run_simulation(async {
            let mut options = GridOptions::from_rack_count(rack_count);
            options.server.store.retention = Duration::ZERO;
            options.server.store.checkpoint_interval = Duration::from_millis(50);
            let grid = SimulatedGrid::start(options);
            let (writer, contents) = create_filled_file(&grid, 64 * KIB).await;
            let client = grid.create_client();
            let file = client.open_file(writer.get_capability()).await.unwrap();
            let node = client.process.get_node();
            grid.get_network().set_extra_delay(node, Duration::from_millis(300));
            let write_continuously = async {
                loop {
                    writer.write(0, "edit").await.unwrap();
                    sleep(Duration::from_millis(10)).await;
                }
            };
            let read_from_a_distance = async {
                for _ in 0..5 {
                    sleep(Duration::from_secs(1)).await;
                    let min_version = writer.get_status().await.unwrap().version;
                    let reader = file.pin_latest().await.unwrap();
                    assert!(reader.get_status().version >= min_version);
                    let data = reader.read(0, 64 * KIB).await.unwrap();
                    assert!(data[..4] == *b"edit" && data[4..] == contents[4..]);
                }
            };
            tokio::select! {
                biased;
                () = read_from_a_distance => {}
                _ = write_continuously => {}
            }
        });
    }
}
