//! Mutated requests, replies and disks under the operations on retained versions, snapshots and attributes.

use std::collections::BTreeMap;

use tokio::time::sleep;
use truckee_client::Capability;
use truckee_testkit::SimulatedGrid;

use super::replies::{OPERATION_SCRIPT_BYTES, get_request_kind, install_liars};
use crate::Verdict;
use crate::choices::Choices;
use crate::damage::{HISTORY_DISKS, build_damaged_disk, mutate_catalog_file};
use crate::fixture::{CHECKPOINT_DELAY, CONTENTS, SERVER_COUNT, run_with_timeout};
use crate::history::{HISTORY, run_history_operation};
use crate::sender::Sender;
use crate::workload::{assert_readable, assert_servers_running};

/// Runs three operations with a new client. Returns what they have read, or `None` for each failure.
async fn run_operations(
    grid: &SimulatedGrid,
    capability: &Capability,
    choices: &mut Choices<'_>,
) -> Vec<Option<Option<Vec<u8>>>> {
    let Ok(file) = grid.create_client().open_file(capability).await else { return vec![None] };
    let mut results = Vec::new();
    for _ in 0..3 {
        results.push(run_history_operation(grid, &file, choices).await.ok());
    }
    results
}

/// Asserts that no operation reads wrong data. Returns whether all succeed.
async fn check_operations(grid: &SimulatedGrid, choices: &mut Choices<'_>) -> bool {
    let results = run_operations(grid, &HISTORY.capability, choices).await;
    let is_correct = results.iter().flatten().flatten().all(|contents| contents == CONTENTS);
    assert!(is_correct, "a read of an earlier version returned wrong data");
    results.iter().all(Option::is_some)
}

/// A writer and manager replays mutated requests. No server may stop, and another file must stay readable.
pub(super) fn send_requests(script: &[u8]) -> Verdict {
    run_with_timeout(async {
        let grid = HISTORY.image.start_grid();
        assert_readable(&grid, &HISTORY.capability).await;
        let mut requests_by_kind = BTreeMap::<_, Vec<_>>::new();
        for (request, _) in &HISTORY.exchanges {
            requests_by_kind.entry(get_request_kind(request)).or_default().push(request);
        }
        let kinds = Vec::from_iter(requests_by_kind.values());
        let mut sender = Sender::connect(&grid, &HISTORY.capability, Choices(script)).await;
        for _ in 0..sender.choices.choose_index(16) {
            let requests = sender.choices.choose_item(&kinds);
            let request = sender.choices.choose_item(requests).clone();
            sender.replay_request(request).await;
            if sender.choices.choose_one_in(4) {
                let step = sender.choices.choose_index(Sender::STEP_COUNT);
                sender.run_step(step).await;
            }
        }
        let results = run_operations(&grid, &HISTORY.capability, &mut sender.choices).await;
        sleep(CHECKPOINT_DELAY).await;
        assert_readable(&grid, &HISTORY.other_capability).await;
        assert_servers_running(&grid);
        results.iter().all(Option::is_some).into()
    })
}

/// Any number of servers may lie, and one has to catch up from them.
pub(super) fn mutate_replies(script: &[u8]) -> Verdict {
    run_with_timeout(async {
        let (grid, mut script) = (HISTORY.image.start_grid(), Choices(script));
        let mut choices = script.split_script(OPERATION_SCRIPT_BYTES);
        install_liars(&grid, &HISTORY.exchanges, script, &mut choices);
        if choices.choose_one_in(2) {
            grid.kill_server(choices.choose_index(SERVER_COUNT));
        }
        let is_successful = check_operations(&grid, &mut choices).await;
        grid.start_stopped_servers();
        sleep(CHECKPOINT_DELAY).await;
        assert_servers_running(&grid);
        is_successful.into()
    })
}

/// One bad disk is within the file's tolerance. Accepted if no operation fails and its server keeps running.
pub(super) fn start_on_damaged_disk(script: &[u8]) -> Verdict {
    run_with_timeout(async {
        let mut choices = Choices(script);
        let (image, disk) = build_damaged_disk(&HISTORY_DISKS, &mut choices);
        if choices.choose_one_in(3) {
            mutate_catalog_file(&disk, &mut choices);
        }
        let grid = image.restore_grid();
        grid.get_disk(HISTORY.holder).restore_snapshot(&disk.take_snapshot());
        grid.start_stopped_servers();
        let is_successful = check_operations(&grid, &mut choices).await;
        sleep(CHECKPOINT_DELAY).await;
        assert_readable(&grid, &HISTORY.capability).await;
        let exits = grid.take_exit_errors();
        assert!(exits.iter().all(|(server, _)| *server == HISTORY.holder), "{exits:?}");
        (is_successful && exits.is_empty()).into()
    })
}
