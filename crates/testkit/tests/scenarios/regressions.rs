//! Failures that the randomized simulation found. Seeds change with the code, so each is a scenario.

use truckee_client::Error;
use truckee_testkit::run_simulation;

use crate::support::{KIB, create_filled_file, reopen_file, start_grid};

/// The read failed as unavailable, which invites the caller to try again forever.
#[test]
fn pinned_read_reports_a_deletion() {
    run_simulation(async {
        let grid = start_grid(10, 0);
        let (file, _) = create_filled_file(&grid, 16 * KIB).await;
        let reader = reopen_file(&grid, &file).await.pin_latest().await.unwrap();
        file.delete().await.unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        let result = reader.read(0, KIB).await;
        assert!(matches!(result, Err(Error::Deleted)), "{result:?}");
    });
}
