//! Well-formed requests with arbitrary values, from a proven writer and manager, to real servers.

use tokio::time::sleep;
use truckee_client::Capability;

use crate::Verdict;
use crate::choices::Choices;
use crate::fixture::{CHECKPOINT_DELAY, FILES, SERVER_COUNT, run_with_timeout};
use crate::sender::Sender;
use crate::workload::{assert_readable, assert_servers_running, run_operation};

/// The sender may ruin its own file, but no server may stop, and another file must stay readable.
/// Accepted if a client can still use the sender's file.
pub(super) fn send_requests(script: &[u8]) -> Verdict {
    run_with_timeout(async {
        let grid = FILES.image.start_grid();
        // This also waits until the shares have synced.
        assert_readable(&grid, &FILES.capability).await;
        let mut sender = Sender::connect(&grid, &FILES.capability, Choices(script)).await;
        for _ in 0..sender.choices.choose_index(8) {
            let step = sender.choices.choose_index(Sender::STEP_COUNT);
            sender.run_step(step).await;
            match sender.choices.choose_index(12) {
                10 => sleep(CHECKPOINT_DELAY).await,
                11 => grid.start_server(sender.choices.choose_index(SERVER_COUNT)),
                _ => {}
            }
        }
        let use_file = async {
            let file = grid.create_client().open_file(&Capability::Write(sender.key)).await?;
            let first_result = run_operation(&grid, &file, &mut sender.choices).await;
            run_operation(&grid, &file, &mut sender.choices).await.and(first_result)
        };
        let verdict = use_file.await.is_ok().into();
        sleep(CHECKPOINT_DELAY).await;
        assert_readable(&grid, &FILES.other_capability).await;
        assert_servers_running(&grid);
        verdict
    })
}
