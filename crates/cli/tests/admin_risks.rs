//! What the commands that can destroy data say of archived, removed and snapshotted files.

mod common;

use common::{Grid, Outcome, generate_data, wait_until};
use serde_json::Value;

/// Runs a command whose arguments contain no space.
fn run_line(grid: &Grid, line: &str) -> Outcome {
    grid.run(&line.split(' ').collect::<Vec<_>>())
}

/// Returns a grid of `rack_count` servers, and the servers of the archived file `main:final`.
fn start_archive(rack_count: usize) -> (Grid, Vec<String>) {
    let count = rack_count.to_string();
    let grid = Grid::start_with_options(&["--servers", &count, "--racks", &count, "--no-manager"]);
    run_line(&grid, "alias create main").expect_text();
    let arguments = ["put", "-", "main:final", "--profile", "archive"];
    grid.run_with_input(&arguments, &generate_data(2 << 20)).expect_text();
    grid.wait_until_current("main:final");
    let names = grid.list_share_servers("main:final").into_iter().map(|it| it.id).collect();
    (grid, names)
}

fn find_row(grid: &Grid, file_id: &Value) -> Option<Value> {
    let listing: Value = run_line(grid, "admin files --json").expect_json();
    listing["files"].as_array()?.iter().find(|row| row["file_id"] == *file_id).cloned()
}

#[test]
fn deleted_file_in_a_snapshot_needs_its_servers_and_takes_a_tombstone() {
    let (grid, names) = start_archive(12);
    let file_id =
        run_line(&grid, "stat --json main:final").expect_json::<Value>()["file_id"].take();
    run_line(&grid, "snapshot create delivery").expect_text();
    run_line(&grid, "delete main:final").expect_text();
    wait_until("the deleted file is listed", || {
        find_row(&grid, &file_id).is_some_and(|row| row["is_deleted"] == true)
    });
    // The other servers cannot hold its 12 shares, so no manager can move it.
    run_line(&grid, &format!("admin drain {}", names[0])).expect_text();
    let status: Value = serde_json::from_slice(&run_line(&grid, "status --json").stdout).unwrap();
    assert!(status["files"]["unrepaired_bytes"].as_u64().unwrap() > 200_000, "{status}");
    run_line(&grid, &format!("admin remove {}", names[..3].join(" ")))
        .expect_failure(1, "1 files would lack a write quorum");

    let read_snapshot = || run_line(&grid, "get main:final - --snapshot delivery");
    assert_eq!(read_snapshot().expect_bytes().len(), 2 << 20);
    run_line(&grid, &format!("admin tombstone {} --force", file_id.as_str().unwrap()))
        .expect_failure(0, "have replaced their shares");
    assert_ne!(read_snapshot().exit_code, Some(0));
}

#[test]
fn loss_that_leaves_a_read_quorum_below_k_is_reported_as_unreadable() {
    // The file is 9-of-15 with R = 5. It has no directory, whose random placement could need a recovery.
    let grid = Grid::start_with_options(&["--servers", "15", "--racks", "15", "--no-manager"]);
    let arguments = ["put", "-", "--profile", "archive"];
    let capability = &grid.run_with_input(&arguments, &generate_data(2 << 20)).expect_text();
    grid.wait_until_current(capability);
    let names: Vec<_> = grid.list_share_servers(capability).into_iter().map(|it| it.id).collect();
    let command = format!("admin mark-lost {}", names[..7].join(" "));
    let message = run_line(&grid, &command).expect_failure(1, "could not be read at all");
    assert!(!message.contains("admin recover` has run"), "{message}");
    run_line(&grid, &format!("{command} --force")).expect_text();
    run_line(&grid, "admin recover").expect_failure(1, "8 shares are intact, and the data needs 9");
}

#[test]
fn rack_changes_report_what_an_archived_file_survives() {
    let (grid, names) = start_archive(12);
    let file_id =
        run_line(&grid, "stat --json main:final").expect_json::<Value>()["file_id"].take();
    assert_eq!(find_row(&grid, &file_id).unwrap()["survived_liars"], 2);
    let rack = &grid.list_share_servers("main:final")[0].rack;
    run_line(&grid, &format!("admin set {} --rack {rack}", names[1]))
        .expect_failure(0, "existing 6-of-12 files will survive two racks and only 1 of 2");
    assert_eq!(find_row(&grid, &file_id).unwrap()["survived_liars"], 1);
}

#[test]
fn purge_that_has_deleted_part_of_a_tree_reports_no_refusal() {
    let (grid, _) = start_archive(12);
    grid.run_with_input(&["put", "-", "main:locked"], b"data").expect_text();
    let capability = run_line(&grid, "cap --write main:locked").expect_text().parse().unwrap();
    for line in
        ["rm main:locked", "mkdir main:tree", "mv main:final main:tree/final", "rm -r main:tree"]
    {
        run_line(&grid, line).expect_text();
    }
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _lease = runtime.block_on(async {
        let file = grid.connect_client().open_file(&capability).await.unwrap();
        file.acquire_lease(truckee_client::LeaseMode::Exclusive).await.unwrap()
    });
    // The archived file then has a read quorum, and no write quorum for its deletion.
    grid.kill_servers(&grid.list_servers()[..3]);
    grid.run_until(&["trash", "purge", "--all", "main:"], 5, "cannot purge 'locked'")
        .expect_failure(5, "purged 0 of 2");
}

#[test]
fn purge_without_all_keeps_a_file_that_was_written_after_its_expiry() {
    let grid = Grid::start_with_options(&["--no-manager"]);
    run_line(&grid, "alias create main").expect_text();
    grid.run_with_input(&["put", "-", "main:scene"], b"old").expect_text();
    run_line(&grid, "alias add scene main:scene").expect_text();
    run_line(&grid, "rm main:scene --trash-retention 20s").expect_text();
    std::thread::sleep(std::time::Duration::from_secs(22));
    grid.run_with_input(&["write", "scene:", "--offset", "0"], b"new").expect_text();
    run_line(&grid, "trash purge main:").expect_failure(0, "purged 0 of 1");
    run_line(&grid, "trash restore main:scene").expect_text();
    grid.assert_contents("main:scene", b"new");
}
