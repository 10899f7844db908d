//! Time in which a client's process is stopped counts toward no timeout.

use std::time::Duration;

use tokio::time::{Instant, advance, sleep};
use truckee_client::{Client, Edit, Encoding, Error, File, LeaseMode, StreamPosition};
use truckee_testkit::run_simulation;

use crate::support::{MIB, create_filled_file, start_grid};

const TIMEOUT: Duration = Duration::from_secs(7);

/// Runs `operation` on a new client, which is stopped after each of its first 30 ms in turn. No task runs meanwhile.
fn assert_success_after_any_pause(operation: impl AsyncFn(&Client, &File) -> Result<(), Error>) {
    for pause in
        [TIMEOUT - Duration::from_millis(2), Duration::from_secs(10), Duration::from_secs(200)]
    {
        run_simulation(async {
            let grid = start_grid(10, 1);
            for delay_ms in 0..30 {
                let ((file, _), client) =
                    (create_filled_file(&grid, 3).await, grid.create_client());
                let pause_process = async {
                    sleep(Duration::from_millis(delay_ms)).await;
                    advance(pause).await;
                };
                if let (_, Err(error)) =
                    tokio::join!(biased; pause_process, operation(&client, &file))
                {
                    panic!(
                        "a pause of {pause:?} after {delay_ms} ms failed the operation: {error}"
                    );
                }
            }
        });
    }
}

#[test]
fn upload_succeeds_after_a_pause_at_any_step() {
    let data = vec![1; 5 * MIB as usize];
    assert_success_after_any_pause(async |client, file| {
        let file = client.open_file(file.get_capability()).await?;
        file.write_stream(StreamPosition::Replace, &data[..], Edit::new()).await.map(drop)
    });
}

#[test]
fn other_operations_succeed_after_a_pause_at_any_step() {
    assert_success_after_any_pause(async |client, file| {
        let file = client.open_file(file.get_capability()).await?;
        file.pin_latest().await?.read(0, 3).await?;
        file.append("next").await?;
        file.acquire_lease(LeaseMode::Shared).await.map(drop)
    });
    assert_success_after_any_pause(async |client, _| {
        client.allocate_file(Encoding::THREE_OF_TEN).await?.write(0, "first").await.map(drop)
    });
}

#[test]
fn check_reports_no_fault_after_a_pause_at_any_step() {
    assert_success_after_any_pause(async |client, file| {
        let report = client.open_file(file.get_capability()).await?.verify(|_, _| {}).await?;
        assert!(report.is_healthy(), "{report:?}");
        Ok(())
    });
}

#[test]
fn pause_before_an_operation_does_not_delay_the_report_of_an_outage() {
    run_simulation(async {
        let grid = start_grid(10, 1);
        let (file, _) = create_filled_file(&grid, 3).await;
        advance(Duration::from_secs(60)).await;
        for server in &grid.list_holders(&file)[..5] {
            grid.get_network().set_paused(grid.get_node(*server), true);
        }
        let start_time = Instant::now();
        assert!(matches!(file.read(0, 3).await, Err(Error::Unavailable(_))));
        assert!(
            start_time.elapsed() < TIMEOUT + Duration::from_secs(1),
            "{:?}",
            start_time.elapsed()
        );
    });
}
