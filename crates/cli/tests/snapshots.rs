//! `truckee snapshot` and `--snapshot`, on a grid of processes.

mod common;

use common::{Grid, Outcome, generate_data, wait_until};
use serde_json::Value;

fn start_grid() -> Grid {
    let grid = Grid::start();
    let root = run_line(&grid, "mkdir").expect_text();
    grid.run(&["alias", "add", "main", &root]).expect_text();
    grid
}

/// Runs a command whose arguments contain no space.
fn run_line(grid: &Grid, line: &str) -> Outcome {
    grid.run(&line.split(' ').collect::<Vec<_>>())
}

/// Writes `target`, and retains no automatic version.
#[track_caller]
fn put_file(grid: &Grid, target: &str, contents: impl AsRef<[u8]>) {
    let arguments = ["put", "-", target, "--trash-retention", "0s"];
    grid.run_with_input(&arguments, contents.as_ref()).expect_text();
}

fn list_snapshot_names(grid: &Grid) -> Vec<String> {
    let listing: Value = run_line(grid, "snapshot list --json").expect_json();
    let parse_snapshot = |snapshot: &Value| {
        humantime::parse_rfc3339(snapshot["time"].as_str().unwrap()).unwrap();
        snapshot["name"].as_str().unwrap().to_string()
    };
    listing["snapshots"].as_array().unwrap().iter().map(parse_snapshot).collect()
}

#[test]
fn snapshot_keeps_overwritten_and_purged_files_with_two_racks_down_and_after_a_crash() {
    let (grid, scene) = (start_grid(), generate_data(5 << 20));
    run_line(&grid, "mkdir main:shot").expect_text();
    put_file(&grid, "main:scene", &scene);
    put_file(&grid, "main:shot/notes", "notes");
    grid.kill_servers(&grid.list_share_servers("main:scene")[..2]);
    let outcome = run_line(&grid, "snapshot create before");
    assert_eq!(outcome.expect_failure(0, "from its peers").lines().count(), 2);

    put_file(&grid, "main:scene", "encrypted");
    put_file(&grid, "main:new", "new");
    run_line(&grid, "version delete main:scene --all").expect_text();
    run_line(&grid, "rm -r main:shot --trash-retention 0s").expect_text();
    let assert_snapshot = || {
        let read = |line: &str| run_line(&grid, &format!("{line} --snapshot before"));
        assert!(read("get main:scene -").expect_bytes() == scene);
        let range = read("read main:scene --offset 4095 --length 3").expect_bytes();
        assert_eq!(range, scene[4095..4098]);
        assert_eq!(read("ls main:").expect_text(), "scene\nshot");
        assert_eq!(read("get main:shot/notes -").expect_text(), "notes");
        read("get main:new -").expect_failure(1, "new");
    };
    assert_snapshot();
    grid.restart_servers();
    grid.wait_until_current("main:scene");
    grid.kill_servers(&grid.list_servers());
    grid.restart_servers();
    grid.wait_until_current("main:scene");
    grid.kill_servers(&grid.list_share_servers("main:scene")[2..4]);
    assert_eq!(list_snapshot_names(&grid), ["before"]);
    assert_snapshot();

    run_line(&grid, "snapshot delete before").expect_failure(0, "from its peers");
    assert!(list_snapshot_names(&grid).is_empty());
    run_line(&grid, "get main:scene output --snapshot before").expect_failure(1, "does not exist");
    assert!(!grid.get_path("output").exists());
    grid.assert_contents("main:scene", b"encrypted");
}

#[test]
fn bad_arguments_and_a_client_credential_change_nothing() {
    let grid = start_grid();
    run_line(&grid, "snapshot create first").expect_text();
    let config = run_line(&grid, "admin credential issue artist").expect_text();
    for (line, exit_code, message) in [
        ("snapshot create first", 1, "exists"),
        ("snapshot create a/b", 2, "name"),
        ("snapshot create ..", 2, "name"),
        ("snapshot create ", 2, "name"),
        (&format!("snapshot create {}", "n".repeat(65)), 2, "64"),
        ("snapshot delete second", 1, "does not exist"),
        ("snapshot schedule --hourly 100 --daily 29", 1, "128"),
        ("snapshot schedule --hourly=-1", 2, "invalid value"),
        ("ls main: --snapshot second", 1, "does not exist"),
        ("cp file main:file --snapshot first", 2, "needs a source on the grid"),
        ("sync . main: --snapshot first", 2, "needs a source on the grid"),
        ("put - main:file --snapshot first", 2, "unexpected argument"),
        (&format!("--config {config} snapshot create second"), 1, "manager"),
        (&format!("--config {config} snapshot delete first"), 1, "manager"),
    ] {
        run_line(&grid, line).expect_failure(exit_code, message);
    }
    let table = run_line(&grid, &format!("--config {config} snapshot list")).expect_text();
    assert!(table.lines().count() == 2 && table.contains("first"), "{table}");
    assert_eq!(run_line(&grid, "snapshot schedule").expect_text(), "--hourly 0 --daily 0");
}

#[test]
fn read_capability_needs_a_history_credential_for_a_changed_file() {
    let grid = start_grid();
    put_file(&grid, "main:scene", "uncut");
    run_line(&grid, "snapshot create first").expect_text();
    put_file(&grid, "main:scene", "cut");
    let reader = run_line(&grid, "cap main:scene --read").expect_text();
    let line = format!("get {reader} - --snapshot first");
    run_line(&grid, &line).expect_failure(1, "--read-history");
    let config = run_line(&grid, "admin credential issue farm --read-history").expect_text();
    assert_eq!(run_line(&grid, &format!("--config {config} {line}")).expect_text(), "uncut");
}

#[test]
fn revoking_the_manager_that_created_a_snapshot_keeps_it() {
    let grid = start_grid();
    put_file(&grid, "main:scene", "one");
    let config = run_line(&grid, "admin credential issue former --manager").expect_text();
    run_line(&grid, &format!("--config {config} snapshot create first")).expect_text();
    run_line(&grid, "admin credential revoke former").expect_text();
    put_file(&grid, "main:scene", "two");
    assert_eq!(run_line(&grid, "get main:scene - --snapshot first").expect_text(), "one");
}

#[test]
fn manager_runs_the_schedule() {
    let grid = start_grid();
    run_line(&grid, "snapshot schedule --hourly 24").expect_text();
    run_line(&grid, "snapshot schedule --daily 7").expect_text();
    assert_eq!(run_line(&grid, "snapshot schedule").expect_text(), "--hourly 24 --daily 7");
    wait_until("both periods have a snapshot", || {
        let names = list_snapshot_names(&grid);
        ["hourly-", "daily-"].iter().all(|prefix| names.iter().any(|it| it.starts_with(prefix)))
    });
}

#[test]
fn cp_and_sync_read_a_snapshot_even_into_the_same_tree() {
    let (grid, scene) = (start_grid(), generate_data(5 << 20));
    run_line(&grid, "mkdir -p main:show/shot").expect_text();
    put_file(&grid, "main:show/shot/scene", &scene);
    run_line(&grid, "snapshot create first").expect_text();
    for (line, copy) in [
        ("sync --force main:show main:show", "main:show/shot/scene"),
        ("cp -r main:show main:", "main:show/shot/scene"),
        ("cp -r main:show main:show/shot", "main:show/shot/show/shot/scene"),
        ("sync main:show main:show/old", "main:show/old/shot/scene"),
    ] {
        put_file(&grid, "main:show/shot/scene", "encrypted");
        run_line(&grid, &format!("{line} --snapshot first")).expect_text();
        grid.assert_contents(copy, &scene);
    }
    run_line(&grid, "rm -r main:show --trash-retention 0s").expect_text();
    for (command, path) in [("cp -r", "copied"), ("sync", "synced")] {
        run_line(&grid, &format!("{command} main:show {path} --snapshot first")).expect_text();
        assert!(std::fs::read(grid.get_path(path).join("shot/scene")).unwrap() == scene);
    }
    let usage: Value = run_line(&grid, "du main:show --json --snapshot first").expect_json();
    assert_eq!(usage["entries"][0]["size"], scene.len());
    assert!(usage["entries"][0]["stored_bytes"].as_u64().unwrap() > 3 * scene.len() as u64);
}

#[test]
fn status_shows_the_space_of_a_purged_file_until_its_snapshot_is_deleted() {
    let grid = start_grid();
    put_file(&grid, "main:scene", generate_data(1 << 20));
    run_line(&grid, "snapshot create first").expect_text();
    run_line(&grid, "rm main:scene --trash-retention 0s").expect_text();
    let fetch_usage = || {
        let status: Value = run_line(&grid, "status --json").expect_json();
        [&status["snapshots"]["total"], &status["files"]["versions"]["stored_bytes"]]
            .map(|value| value.as_u64().unwrap())
    };
    wait_until("status counts the snapshot", || matches!(fetch_usage(), [1, 3_000_000..5_000_000]));
    assert!(run_line(&grid, "status").expect_text().contains("Snapshots: 1, the newest from 2"));
    run_line(&grid, "snapshot delete first").expect_text();
    wait_until("the space is free", || fetch_usage() == [0, 0]);
}
