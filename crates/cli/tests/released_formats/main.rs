//! Opens a killed grid of each released format. Every later release must pass these tests with the
//! same archives and the same `contents` module.

#[path = "../common/mod.rs"]
mod common;
mod contents;
mod generate;

use std::fs;
use std::process::Command;

use common::{Grid, wait_until};
use contents::*;
use serde_json::Value;
use truckee_client::Capability;
use truckee_config::{Authority, GridDirectory, load_roster, save_roster};

/// Starts an empty grid of the archive's size, without a manager.
fn start_empty_grid() -> Grid {
    Grid::start_with_options(&["--servers", &SERVER_COUNT.to_string(), "--no-manager"])
}

/// Runs the shell `script` in the grid's directory, with `archive_path` as `$1`.
fn run_script(grid: &Grid, script: &str, archive_path: &str) {
    let mut command = Command::new("sh");
    command.args(["-ec", script, "sh", archive_path]).current_dir(grid.get_directory());
    assert!(command.status().unwrap().success(), "the script failed: {script}");
}

fn wait_until_verified(grid: &Grid, target: &str) {
    wait_until("all shares are current and intact", || {
        grid.run(&["check", target, "--verify"]).exit_code == Some(0)
    });
}

fn fetch_capability(grid: &Grid, target: &str) -> Capability {
    grid.run(&["cap", target, "--write"]).expect_text().parse().unwrap()
}

fn list_holder_names(grid: &Grid, target: &str) -> Vec<String> {
    grid.list_share_servers(target).into_iter().map(|server| server.id).collect()
}

/// Has a manager move the last share of `target`, and returns the name of its former server.
fn move_share(grid: &Grid, target: &str) -> String {
    let source = list_holder_names(grid, target).pop().unwrap();
    grid.run(&["local", "up", ".", "--repair-delay=1s"]).expect_text();
    grid.run(&["admin", "drain", &source]).expect_text();
    wait_until("the share has moved", || !list_holder_names(grid, target).contains(&source));
    wait_until_verified(grid, target);
    source
}

/// Starts servers on a copy of the archive. The archive's ports may be in use, so the copy takes
/// over the ports that an empty grid has reserved.
fn start_archived_grid(format: u8) -> Grid {
    let archive_path = format!("{}/tests/format_{format}/grid.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let grid = start_empty_grid();
    let reserved_servers = grid.list_servers();
    grid.stop_servers();
    run_script(
        &grid,
        r#"rm -r servers ./*.toml; tar --extract --no-same-owner --file "$1""#,
        &archive_path,
    );

    let layout = GridDirectory::new(grid.get_directory());
    let authority = Authority::load(&layout.get_authority_path()).unwrap();
    let stored_roster = load_roster(&layout.get_roster_path(), authority.get_public_key()).unwrap();
    let mut roster = stored_roster.get_signed().content.clone();
    roster.serial += 1;
    for (entry, server) in roster.servers.iter_mut().zip(reserved_servers) {
        layout.update_listen_address(&entry.name, &entry.address, &server.address).unwrap();
        entry.address = server.address;
    }
    let roster = authority.sign_roster(roster).unwrap();
    let server_paths =
        roster.servers.iter().map(|entry| layout.get_server_roster_path(&entry.name));
    let revoked_path = grid.get_path(REVOKED_CONFIG_PATH).with_file_name("roster.toml");
    for path in server_paths.chain([layout.get_roster_path(), revoked_path]) {
        save_roster(&path, &roster).unwrap();
    }
    let expiring_path = grid.get_path(EXPIRING_CONFIG_PATH).with_file_name("roster.toml");
    if expiring_path.exists() {
        save_roster(&expiring_path, &roster).unwrap();
    }
    grid.run(&["local", "up", ".", "--no-manager"]).expect_text();
    grid
}

/// Asserts that the file's verified holes and data equal `writes` applied to `file.size` zeros.
fn assert_file_contents(grid: &Grid, file: &StoredFile, writes: &[Write]) {
    let text = fs::read_to_string(grid.get_path(&file.get_capability_path("read"))).unwrap();
    let capability: Capability = text.parse().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = grid.connect_client();
        let reader = client.open_file(&capability).await.unwrap().pin_latest().await.unwrap();
        assert_eq!(reader.get_status().size, file.size, "the size of {}", file.name);
        let data_ranges = reader.list_data_ranges(0, file.size, 100).await.unwrap();
        for range in data_ranges.into_iter().chain(writes.iter().map(Write::get_range)) {
            let actual = reader.read(range.start, range.end - range.start).await.unwrap();
            let expected = range.clone().map(|offset| compute_byte(writes, offset));
            assert!(actual.into_iter().eq(expected), "bytes {range:?} of {} differ", file.name);
        }
    });
}

fn check_file(grid: &Grid, file: &StoredFile) {
    let target = file.get_target();
    for (access, option) in [("read", "--read"), ("verify", "--verify")] {
        let stored = fs::read(grid.get_path(&file.get_capability_path(access))).unwrap();
        assert!(
            grid.run(&["cap", &target, option]).expect_bytes() == stored,
            "{access} capability"
        );
    }
    wait_until_verified(grid, &format!("@{}", file.get_capability_path("verify")));
    let stored_status = fs::read(grid.get_path(&file.get_status_path())).unwrap();
    let stored_status: Value = serde_json::from_slice(&stored_status).unwrap();
    let status: Value = grid.run(&["stat", &target, "--json"]).expect_json();
    for (key, expected) in stored_status.as_object().unwrap() {
        assert_eq!(&status[key], expected, "{key} of {}", file.name);
    }
    let mut writes = [file.checkpointed_writes, file.logged_writes].concat();
    assert_file_contents(grid, file, &writes);

    let edit = Write { offset: 2000, length: 200, seed: 99 };
    assert_eq!(edit.apply(grid, &target), status["version"].as_u64().unwrap() + 1);
    writes.push(edit);
    assert_file_contents(grid, file, &writes);
}

/// `visible_write` is what a reader gets before the next writer commits the proposal.
fn check_unsigned_version(grid: &Grid, capability_path: &str, visible_write: Write) {
    let target = format!("@{capability_path}");
    wait_until_verified(grid, &target);
    grid.assert_contents(&target, &visible_write.build_data());
    let append = Write { offset: UNCOMMITTED_WRITE.length, length: 1, seed: 99 };
    assert_eq!(append.apply(grid, &target), 4);
    grid.assert_contents(&target, &[UNCOMMITTED_WRITE.build_data(), append.build_data()].concat());
}

fn check_directories(grid: &Grid) {
    assert_eq!(grid.run(&["ls", "main:"]).expect_text(), "link\nshots\nsymlink");
    assert_eq!(grid.run(&["ls", "main:shots"]).expect_text(), "notes.txt");
    grid.assert_contents("main:shots/notes.txt", NOTES_TEXT);
    grid.assert_contents("main:link", NOTES_TEXT);
    grid.run_with_input(&["write", "main:link", "--offset=0"], b"x")
        .expect_failure(1, "write capability");
    grid.run(&["cp", "-r", "main:", "copy"]).expect_text();
    assert_eq!(fs::read_link(grid.get_path("copy/symlink")).unwrap(), *SYMLINK_TARGET);
    grid.run(&["trash", "restore", "main:trashed.txt"]).expect_text();
    grid.assert_contents("main:trashed.txt", TRASHED_TEXT);
}

fn check_common_contents(grid: &Grid) {
    FILES.iter().for_each(|file| check_file(grid, file));
    check_directories(grid);
    for path in [DELETED_CAPABILITY_PATH, TOMBSTONED_CAPABILITY_PATH] {
        grid.run(&["get", &format!("@{path}"), "-"]).expect_failure(1, "deleted");
    }
    grid.run(&["--config", REVOKED_CONFIG_PATH, "stat", &MOVED_FILE.get_target()])
        .expect_failure(4, "revoked");
    assert!(grid.run(&["admin", "credential", "list"]).expect_text().contains("revoked"));
    move_share(grid, &MOVED_FILE.get_target());
}

#[test]
fn format_1_grid_is_readable_and_writable() {
    let grid = start_archived_grid(1);
    // A classic proposal is invisible without its root.
    check_unsigned_version(&grid, UNCOMMITTED_CAPABILITY_PATH, COMMITTED_WRITE);
    check_common_contents(&grid);
}

fn check_grid_with_certified_root(format: u8) -> Grid {
    let grid = start_archived_grid(format);
    // Four non-holders cannot exclude a fast proposal, so the servers recover it.
    check_unsigned_version(&grid, UNCOMMITTED_CAPABILITY_PATH, UNCOMMITTED_WRITE);
    check_unsigned_version(&grid, RECOVERED_CAPABILITY_PATH, UNCOMMITTED_WRITE);
    check_common_contents(&grid);
    grid
}

#[test]
fn format_2_grid_is_readable_and_writable() {
    check_grid_with_certified_root(2);
}

#[test]
fn format_3_grid_is_readable_and_writable() {
    check_grid_with_certified_root(3);
}

#[test]
fn format_4_grid_is_readable_and_writable() {
    let grid = check_grid_with_certified_root(4);
    grid.assert_contents(SAVED_TARGET, NOTES_TEXT);
    grid.run(&["mv", SAVED_TARGET, "saves:current.txt"]).expect_text();
    grid.run(&["trash", "restore", SAVED_TARGET]).expect_text();
    grid.assert_contents(SAVED_TARGET, TRASHED_TEXT);
    check_leased_file(&grid);
}

fn check_leased_file(grid: &Grid) {
    let leased_target = format!("@{LEASED_CAPABILITY_PATH}");
    grid.assert_contents(&leased_target, NOTES_TEXT);
    wait_until("the stored lease has expired", || {
        grid.run_with_input(&["put", "-", &leased_target], TRASHED_TEXT).exit_code == Some(0)
    });
    grid.assert_contents(&leased_target, TRASHED_TEXT);
}

/// Asserts that `HISTORY_TARGET`, read with `option`, has the first `write_count` of `HISTORY_WRITES`.
fn assert_history_contents(grid: &Grid, option: &[&str], write_count: usize) {
    let actual = grid.run(&[&["get", HISTORY_TARGET, "-"], option].concat()).expect_bytes();
    let offsets = HISTORY_WRITES[0].get_range();
    let expected = offsets.map(|offset| compute_byte(&HISTORY_WRITES[..write_count], offset));
    assert!(actual.into_iter().eq(expected), "the contents differ with {option:?}");
}

fn assert_attribute(grid: &Grid, expected: &[u8]) {
    let capability = fetch_capability(grid, HISTORY_TARGET);
    let attributes = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let file = grid.connect_client().open_file(&capability).await.unwrap();
        file.read_extended_attributes().await.unwrap()
    });
    assert_eq!(attributes, [(ATTRIBUTE_NAME.into(), expected.into())].into());
}

/// Returns the number of the retained version of `target` whose `key` is `value`.
fn find_version(grid: &Grid, target: &str, key: &str, value: Value) -> String {
    let listing: Value = grid.run(&["version", "list", target, "--json"]).expect_json();
    let version = listing["versions"].as_array().unwrap().iter().find(|it| it[key] == value);
    version.unwrap_or_else(|| panic!("no {key} is {value} in {listing}"))["version"].to_string()
}

fn check_history(grid: &Grid) {
    let version = &find_version(grid, HISTORY_TARGET, "name", VERSION_NAME.into());
    let assert_earlier_contents = || {
        wait_until_verified(grid, HISTORY_TARGET);
        assert_history_contents(grid, &["--at-version", version], 1);
        assert_history_contents(grid, &["--snapshot", SNAPSHOT_NAMES[0]], 2);
        assert_history_contents(grid, &["--snapshot", SNAPSHOT_NAMES[1]], 3);
    };
    assert_earlier_contents();
    assert_history_contents(grid, &[], 4);
    assert_attribute(grid, ATTRIBUTE_VALUES[1]);
    let read_purged = |name| grid.run(&["get", PURGED_TARGET, "-", "--snapshot", name]);
    assert_eq!(read_purged(SNAPSHOT_NAMES[0]).expect_bytes(), TRASHED_TEXT);
    read_purged(SNAPSHOT_NAMES[1]).expect_failure(1, "purged.txt");

    grid.run(&["version", "restore", HISTORY_TARGET, version]).expect_text();
    assert_history_contents(grid, &[], 1);
    assert_attribute(grid, ATTRIBUTE_VALUES[0]);
    grid.run(&["--config", "manager.toml", "snapshot", "create", "later"]).expect_text();
    assert_history_contents(grid, &["--snapshot", "later"], 1);
    assert_earlier_contents();
}

fn check_busy_directory(grid: &Grid) {
    let root = grid.run(&["cap", &format!("@{BUSY_CAPABILITY_PATH}"), "--write"]).expect_text();
    grid.run(&["mkdir", &format!("{root}/new")]).expect_text();
    let names = Vec::from_iter((0..BUSY_ENTRY_COUNT).map(|index| format!("{index:02}")));
    assert_eq!(grid.run(&["ls", &root]).expect_text(), names.join("\n") + "\nnew");
    names.iter().for_each(|name| grid.assert_contents(&format!("{root}/{name}"), NOTES_TEXT));
    let report = grid.run(&["audit", &root, "servers", "--access", "submit"]).expect_text();
    assert!(report.contains("submit"), "{report}");
}

#[test]
fn format_5_grid_is_readable_and_writable() {
    let grid = check_grid_with_certified_root(5);
    grid.assert_contents(SAVED_TARGET, NOTES_TEXT);
    let version = find_version(&grid, SAVED_TARGET, "size", TRASHED_TEXT.len().into());
    grid.run(&["version", "restore", SAVED_TARGET, &version]).expect_text();
    grid.assert_contents(SAVED_TARGET, TRASHED_TEXT);
    check_leased_file(&grid);
    check_history(&grid);
    check_busy_directory(&grid);

    // Without its tag, `sync` would refuse to replace the copy.
    let read_copy = || grid.run(&["--config", EXPIRING_CONFIG_PATH, "get", SYNC_TARGET, "-"]);
    assert_eq!(read_copy().expect_bytes(), NOTES_TEXT);
    fs::write(grid.get_path(SYNC_SOURCE_PATH), b"take three\n").unwrap();
    grid.run(&["sync", SYNC_SOURCE_PATH, "history:"]).expect_text();
    assert_eq!(read_copy().expect_bytes(), b"take three\n");
}
