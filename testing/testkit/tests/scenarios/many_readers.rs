//! A render farm's readers of one file.

use std::time::Duration;

use tokio::time::sleep;
use truckee_testkit::run_simulation;

use crate::support::{create_filled_file, reopen_file, start_grid};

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
