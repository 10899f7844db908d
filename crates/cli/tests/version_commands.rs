//! `truckee version` and `--at-version`, on a grid of processes.

mod common;

use std::fs;

use common::{Grid, Outcome, generate_data, wait_until};
use serde_json::Value;
use truckee_directory::Directories;

fn start_grid() -> Grid {
    let grid = Grid::start();
    let root = run_line(&grid, "mkdir").expect_text();
    grid.run(&["alias", "add", "main", &root]).expect_text();
    fs::write(grid.get_path("root.cap"), root).unwrap();
    grid
}

/// Returns the write capability of `main:scene`, which no command prints.
fn find_capability(grid: &Grid) -> String {
    let root = fs::read_to_string(grid.get_path("root.cap")).unwrap().parse().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let directories = Directories::new(grid.connect_client(), Default::default());
        let entry = directories.open_root(&root).await.unwrap().get_entry(b"scene").await.unwrap();
        entry.get_capability().unwrap().expose_text()
    })
}

/// Runs a command whose arguments contain no space.
fn run_line(grid: &Grid, line: &str) -> Outcome {
    grid.run(&line.split(' ').collect::<Vec<_>>())
}

#[track_caller]
fn put_scene(grid: &Grid, contents: &[u8]) -> String {
    grid.run_with_input(&["put", "-", "main:scene"], contents).expect_text()
}

fn list_versions(grid: &Grid) -> Vec<Value> {
    let listing: Value = run_line(grid, "version list main:scene --json").expect_json();
    listing["versions"].as_array().unwrap().clone()
}

#[track_caller]
fn assert_version(grid: &Grid, version: impl std::fmt::Display, expected: &[u8]) {
    let actual = run_line(grid, &format!("get main:scene - --at-version {version}")).expect_bytes();
    assert!(actual == expected, "version {version} differs");
}

#[test]
fn every_command_is_undone_with_two_racks_down_and_after_a_crash() {
    let (grid, first, second) = (start_grid(), generate_data(6 << 20), generate_data(70_001));
    put_scene(&grid, &first);
    grid.kill_servers(&grid.list_share_servers("main:scene")[..2]);
    put_scene(&grid, &second);
    grid.run_with_input(&["write", "main:scene", "--offset", "0"], b"edit").expect_text();
    grid.run_with_input(&["write", "main:scene", "--offset", "70001"], b"tail").expect_text();
    run_line(&grid, "truncate main:scene --size 2").expect_text();
    let kept_version = run_line(&grid, "version keep main:scene --name cut").expect_text();
    run_line(&grid, "version restore main:scene 1").expect_text();
    grid.assert_contents("main:scene", &first);

    let edited = [b"edit", &second[4..], b"tail"].concat();
    let assert_history = || {
        let versions = list_versions(&grid);
        assert_eq!(versions.len(), 5, "{versions:?}");
        for (entry, expected) in versions.iter().zip([b"ed", b"ed", &edited[..], &second, &first]) {
            assert_eq!(entry["size"], expected.len());
            assert!(entry["writer"].as_str().unwrap().contains('@'), "{entry}");
            humantime::parse_rfc3339(entry["replaced_time"].as_str().unwrap()).unwrap();
            assert_version(&grid, &entry["version"], expected);
        }
        assert_eq!(versions[1]["version"].to_string(), kept_version);
        assert_eq!((&versions[1]["name"], &versions[0]["name"]), (&"cut".into(), &Value::Null));
    };
    assert_history();
    grid.restart_servers();
    grid.wait_until_current("main:scene");
    grid.kill_servers(&grid.list_servers());
    grid.restart_servers();
    let report: Value =
        grid.run_until(&["check", "main:scene", "--verify", "--json"], 0, "").expect_json();
    assert_eq!(report["retained_versions"].as_array().unwrap().len(), 5);
    let status: Value = run_line(&grid, "stat main:scene --json").expect_json();
    assert_eq!(status["retained_version_count"], 5);
    let servers = grid.list_share_servers("main:scene");
    grid.kill_servers(&servers[2..4]);
    assert_history();
    let range = run_line(&grid, "read main:scene --at-version 1 --offset 4095 --length 3");
    assert_eq!(range.expect_bytes(), first[4095..4098]);

    // Only k shares remain, and two of them have fetched the version from their peers.
    let version = list_versions(&grid)[3]["version"].to_string();
    let capability = find_capability(&grid);
    grid.kill_servers(&servers[4..9]);
    let salvaged = grid.run(&["salvage", &capability, "-", "--at-version", &version]);
    assert!(salvaged.expect_bytes() == second);
    grid.run(&["salvage", &capability, "-", "--at-version", "99"])
        .expect_failure(1, "not retained");
}

#[test]
fn deleted_expired_and_unknown_versions_are_errors() {
    let grid = start_grid();
    ["one", "two", "three"].into_iter().for_each(|text| _ = put_scene(&grid, text.as_bytes()));
    run_line(&grid, "version delete main:scene 1").expect_text();
    run_line(&grid, "truncate main:scene --size 4 --trash-retention 1s").expect_text();
    run_line(&grid, "truncate main:scene --size 3 --trash-retention 0s").expect_text();
    wait_until("version 4 has expired", || list_versions(&grid).len() == 1);
    for version in [0, 1, 3, 4, 5, u64::MAX] {
        let message = format!("version {version} is not retained");
        for command in [
            "get main:scene output --at-version",
            "read main:scene --at-version",
            "version restore main:scene",
            "version delete main:scene",
        ] {
            run_line(&grid, &format!("{command} {version}")).expect_failure(1, &message);
        }
    }
    assert!(!grid.get_path("output").exists());
    assert_version(&grid, 2, b"two");
    assert_version(&grid, 6, b"thr");
    run_line(&grid, "version keep main:scene --name final").expect_text();
    run_line(&grid, "version delete main:scene --all").expect_text();
    assert!(list_versions(&grid).is_empty());
    grid.assert_contents("main:scene", b"thr");
}

#[test]
fn bad_arguments_change_nothing() {
    let grid = start_grid();
    ["one", "two"].into_iter().for_each(|text| _ = put_scene(&grid, text.as_bytes()));
    let reviewer = run_line(&grid, "cap main:scene --read").expect_text();
    for (line, exit_code, message) in [
        ("version delete main:scene", 2, "required"),
        ("version delete main:scene 1 --all", 2, "cannot be used with"),
        ("version restore main:scene first", 2, "expected a version"),
        ("version restore main:scene 1-0000000000000000", 1, "another file"),
        ("version keep main:scene --name=", 1, "name is empty"),
        (&format!("version keep main:scene --name {}", "n".repeat(65)), 1, "limit of 64"),
        ("version keep main: --name root", 1, "not a regular file"),
        (&format!("get {reviewer} - --at-version 1"), 1, "--read-history"),
        (&format!("version restore {reviewer} 1"), 1, "write capability"),
        (&format!("version delete {reviewer} --all"), 1, "write capability"),
    ] {
        run_line(&grid, line).expect_failure(exit_code, message);
    }
    assert_eq!(
        grid.run(&["version", "keep", "main:scene", "--name", "a\n\x1b[2J"]).expect_text(),
        "2"
    );
    let table = run_line(&grid, "version list main:scene").expect_text();
    assert!(table.lines().count() == 3 && !table.contains('\x1b'), "{table}");
    assert_eq!(list_versions(&grid)[0]["name"], "a\n\x1b[2J");
}

#[test]
fn versions_follow_a_replaced_file_into_the_trash() {
    let grid = start_grid();
    ["one", "two"].into_iter().for_each(|text| _ = put_scene(&grid, text.as_bytes()));
    let capability = find_capability(&grid);
    fs::write(grid.get_path("copy"), "copy").unwrap();
    run_line(&grid, "cp copy main:scene").expect_text();
    // The metadata of this version marks the file as replaced, and that of version 1 as live.
    let trashed_version = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let file = grid.connect_client().open_file(&capability.parse().unwrap()).await.unwrap();
        file.keep_version("old").await.unwrap().to_string()
    });
    for (action, argument) in [("restore", "1"), ("keep", "--name=late"), ("delete", "--all")] {
        let outcome = grid.run(&["version", action, &capability, argument]);
        outcome.expect_failure(3, "replaced or removed");
    }

    run_line(&grid, "mv main:scene main:copy").expect_text();
    run_line(&grid, "trash restore main:scene").expect_text();
    for (version, expected) in [("1", b"one"), (&trashed_version, b"two"), ("1", b"one")] {
        grid.run(&["version", "restore", "main:scene", version]).expect_text();
        grid.assert_contents("main:scene", expected);
    }

    run_line(&grid, "rm main:scene --trash-retention 0s").expect_text();
    grid.run_until(&["get", &capability, "-", "--at-version", &trashed_version], 1, "deleted")
        .expect_failure(1, "the file is deleted");
}

#[test]
fn history_credential_reads_versions_with_a_read_capability() {
    let grid = start_grid();
    ["one", "two"].into_iter().for_each(|text| _ = put_scene(&grid, text.as_bytes()));
    let reader = run_line(&grid, "cap main:scene --read").expect_text();
    run_line(&grid, "admin credential issue backup --read-history --manager")
        .expect_failure(2, "cannot be used with");
    let config = run_line(&grid, "admin credential issue backup --read-history").expect_text();
    assert!(run_line(&grid, "admin credential list").expect_text().contains("history-client"));
    let read_line = format!("--config {config} get {reader} - --at-version 1");
    assert_eq!(run_line(&grid, &read_line).expect_text(), "one");
    run_line(&grid, &format!("--config {config} version restore {reader} 1"))
        .expect_failure(1, "write capability");
    run_line(&grid, "admin credential revoke backup").expect_text();
    run_line(&grid, &read_line).expect_failure(4, "revoked");
}
