//! Tests `truckee admin` on grids of processes.

mod common;

use std::fs;
use std::io::Write;
use std::net::TcpListener;
use std::process::Stdio;
use std::sync::atomic::{AtomicU32, Ordering};

use common::{Grid, Outcome, build_command, generate_data, run_command, wait_until};
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use truckee_config::load_credentials;

fn run_admin(grid: &Grid, arguments: &[&str]) -> Outcome {
    grid.run(&[&["admin"], arguments].concat())
}

fn get_listing(grid: &Grid) -> Value {
    run_admin(grid, &["list", "--json"]).expect_json()
}

fn find_server(grid: &Grid, name: &str) -> Option<Value> {
    get_listing(grid)["servers"].as_array()?.iter().find(|server| server["name"] == name).cloned()
}

/// The ports lie between those of local grids and the ephemeral range, so no outgoing connection
/// takes one before its server starts.
fn find_free_address() -> String {
    static CALL_COUNT: AtomicU32 = AtomicU32::new(0);
    let get_next_address = || {
        let index = 7 * std::process::id() + CALL_COUNT.fetch_add(1, Ordering::Relaxed);
        format!("127.0.0.1:{}", 32_000 + index % 768)
    };
    let mut addresses = std::iter::repeat_with(get_next_address).take(768);
    addresses.find(|address| TcpListener::bind(address).is_ok()).expect("a port is free")
}

/// Runs `admin init`, which contacts no server.
fn run_init(directory: &TempDir, inventory: &str) -> Outcome {
    let mut command = build_command(&["admin", "init", "-", "--capacity", "1GiB"]);
    run_command(command.current_dir(directory), inventory.as_bytes())
}

fn build_inventory(server_count: usize, rack_count: usize) -> String {
    (1..=server_count)
        .map(|index| format!("s{index},127.0.0.1:{index},r{}\n", index % rack_count))
        .collect()
}

#[test]
fn init_reports_what_the_racks_allow() {
    for (server_count, rack_count, expected) in [
        (12, 12, "stay readable and writable when two racks fail"),
        (12, 6, "writes may be refused"),
        (12, 4, "coded 2-of-12 and store 6.4 bytes for each byte"),
        (12, 4, "12 servers in 9 racks would save 43%: 3-of-10, 3.7 bytes"),
        (12, 3, "cannot place a file with the default encoding: too few servers or racks"),
        (9, 9, "coded 3-of-9"),
        (5, 5, "too few servers"),
    ] {
        let directory = TempDir::new().unwrap();
        run_init(&directory, &build_inventory(server_count, rack_count))
            .expect_failure(0, expected);
        let config = fs::read_to_string(directory.path().join("servers/s5/server.toml")).unwrap();
        assert!(config.contains("capacity = 1073741824"));
        run_init(&directory, &build_inventory(12, 12)).expect_failure(1, "already holds a grid");
    }
}

#[test]
fn invalid_inventory_creates_no_file() {
    let directory = TempDir::new().unwrap();
    for (row, expected) in [
        ("x,127.0.0.1,r1", "line 13: address"),
        ("x,127.0.0.1:99,R-1", "differ only in case or separators"),
        ("x,127.0.0.1:99,r\u{2013}01", "line 13: racks \"r1\" and \"r\\u{2013}01\""),
        ("../x,127.0.0.1:99,r1", "contains '/'"),
        ("../x,127.0.0.1:99,r1", "line 13: "),
        ("x\u{7},127.0.0.1:99,r1", "line 13: "),
    ] {
        run_init(&directory, &(build_inventory(12, 12) + row)).expect_failure(1, expected);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
    }
}

#[test]
fn init_refuses_settings_with_which_no_server_would_start() {
    let directory = TempDir::new().unwrap();
    for (option, expected) in
        [("--capacity=9MB", "of a server's log"), ("--data-directory=~/data", "is not expanded")]
    {
        let mut command = build_command(&["admin", "init", "-", option]);
        run_command(command.current_dir(&directory), build_inventory(12, 12).as_bytes())
            .expect_failure(2, expected);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
    }
}

#[test]
fn later_commands_refuse_second_spellings() {
    let grid = Grid::start_with_options(&["--servers", "2", "--no-manager"]);
    let add_server = |row: String| grid.run_with_input(&["admin", "add", "-"], row.as_bytes());
    for rack in ["rack-1", "rack\u{2013}01", "rack-01\u{200b}"] {
        run_admin(&grid, &["set", "server-02", "--rack", rack]).expect_failure(1, "one spelling");
        add_server(format!("new,{},{rack}", find_free_address())).expect_failure(1, "one spelling");
        run_admin(&grid, &["drain", "--rack", rack]).expect_failure(1, "has no rack");
    }
    let address = grid.list_servers()[0].address.replace(':', ":0");
    add_server(format!("new,{address},rack-03")).expect_failure(1, "has the same address");
    assert_eq!(get_listing(&grid)["serial"], 1);

    run_admin(&grid, &["set", "server-01", "--rack", "rack-1", "--weight", "9"])
        .expect_failure(0, "Rack \"rack-1\" is new");
    run_admin(&grid, &["set", "server-02", "--weight", "9"]).expect_text();
    add_server(format!("new,{},rack-03", find_free_address())).expect_failure(1, "no weights");
}

#[test]
fn add_names_the_line_of_the_first_invalid_row() {
    let grid = Grid::start_with_options(&["--servers", "2", "--no-manager"]);
    let [first, second, third] = [(); 3].map(|()| find_free_address());
    for row in [
        format!("../new,{second},rack-03"),
        format!("{},{second},rack-03", "n".repeat(65)),
        format!("new,{second},{}", "r".repeat(65)),
        format!("server-01,{second},rack-03"),
        format!("new,{},rack-03", grid.list_servers()[0].address),
        format!("new,{second},rack-1"),
    ] {
        let text = format!("name,address,rack\n\na,{first},rack-04\n{row}\nb,{third},rack-05\n");
        grid.run_with_input(&["admin", "add", "-"], text.as_bytes()).expect_failure(1, "line 4: ");
    }
    assert_eq!(get_listing(&grid)["serial"], 1);
}

#[test]
fn every_command_creates_files_with_the_encoding_for_the_racks() {
    let grid = Grid::start_with_options(&["--servers", "10", "--racks", "5", "--no-manager"]);
    let get_counts = |target: &str| {
        let status: Value = grid.run(&["stat", target, "--json"]).expect_json();
        format!("{}-of-{}", status["needed_shares"], status["total_shares"])
    };
    fs::write(grid.get_path("local"), b"data").unwrap();
    grid.run(&["alias", "create", "main"]).expect_text();
    for arguments in [
        &["mkdir", "main:directory"][..],
        &["create", "--segment-size", "64KiB", "main:sparse"],
        &["put", "local", "main:uploaded"],
        &["cp", "local", "main:copied"],
        &["ls", "main:"],
    ] {
        grid.run(arguments).expect_text();
        assert_eq!(get_counts(arguments.last().unwrap()), "2-of-10", "{arguments:?}");
    }
    assert_eq!(get_counts(&grid.put_data(b"data")), "2-of-10");
    assert_eq!(get_counts(&grid.run(&["create", "-k", "3"]).expect_text()), "3-of-10");
    run_admin(&grid, &["drain", "server-01"])
        .expect_failure(0, "existing 2-of-10 files do not fit");
}

#[test]
fn added_server_joins_and_changes_its_address() {
    let grid = Grid::start();
    fs::write(grid.get_path("new.csv"), format!("new,{},rack-13,2", find_free_address())).unwrap();
    run_admin(&grid, &["add", "new.csv"]).expect_failure(0, "(new): is unreachable");
    run_admin(&grid, &["push"]).expect_failure(4, "Roster 2 is on 12 of 13 servers");
    grid.restart_servers();
    run_admin(&grid, &["add", "new.csv"]).expect_failure(0, "Roster 2 needs no change");
    run_admin(&grid, &["push"]).expect_failure(0, "Roster 2 is on 13 of 13 servers");

    grid.stop_servers();
    let address = find_free_address();
    run_admin(&grid, &["set", "new", "--address", &address, "--rack", "rack-14"]).expect_text();
    grid.restart_servers();
    let server = find_server(&grid, "new").unwrap();
    assert_eq!((&server["address"], &server["rack"]), (&address.into(), &"rack-14".into()));
    assert_eq!(server["reachable"], true);
    assert_eq!(server["version"], env!("CARGO_PKG_VERSION"));
    run_admin(&grid, &["add", "new.csv"]).expect_failure(1, "the inventory differs");
}

#[test]
fn concurrent_commands_all_take_effect() {
    let grid = Grid::start();
    let names: Vec<_> = grid.list_servers().into_iter().map(|server| server.id).collect();
    let spawn_command = |name: &String| {
        grid.build_command(&["admin", "set", name, "--weight", "7"]).spawn().unwrap()
    };
    for child in names.iter().map(spawn_command).collect::<Vec<_>>() {
        Outcome::wait_for_child(child).expect_text();
    }
    let listing = get_listing(&grid);
    assert_eq!(listing["serial"], 13);
    assert!(listing["servers"].as_array().unwrap().iter().all(|server| server["weight"] == 7));
}

#[test]
fn stale_directory_adopts_the_newest_roster_before_a_change() {
    let grid = Grid::start();
    fs::create_dir(grid.get_path("backup")).unwrap();
    for name in ["authority.toml", "roster.toml"] {
        fs::copy(grid.get_path(name), grid.get_path("backup").join(name)).unwrap();
    }
    run_admin(&grid, &["drain", "server-01"]).expect_text();
    run_admin(&grid, &["--grid", "backup", "drain", "server-02"])
        .expect_failure(0, "Roster 3 is on 12");
    for name in ["server-01", "server-02"] {
        assert_eq!(find_server(&grid, name).unwrap()["state"], "draining");
    }
    run_admin(&grid, &["remove", "server-01"]).expect_text();
    run_admin(&grid, &["--grid", "backup", "push"]).expect_failure(0, "Roster 4 is on 11 of 11");
}

#[test]
fn needed_server_is_only_revoked_with_force() {
    let grid = Grid::start_with_options(&["--no-manager"]);
    run_admin(&grid, &["drain", "--rack", "rack-01"]).expect_text();
    let data = generate_data(50_000);
    let target = grid.put_data(&data);
    grid.wait_until_current(&target);
    let names: Vec<_> =
        grid.list_share_servers(&target).into_iter().map(|server| server.id).collect();
    assert!(!names.contains(&"server-01".into()));
    run_admin(&grid, &["undrain", "server-01"]).expect_text();
    run_admin(&grid, &["remove", "server-01"]).expect_text();
    assert_eq!(find_server(&grid, "server-01"), None);

    for (server_count, expected) in [
        (1, "1 files would survive fewer failures"),
        (4, "`truckee admin recover`"),
        (7, "`truckee salvage`"),
        (8, "could not be read at all"),
    ] {
        let selected = names[..server_count].iter().map(String::as_str);
        for action in ["remove", "mark-lost"] {
            let arguments: Vec<_> = [action].into_iter().chain(selected.clone()).collect();
            run_admin(&grid, &arguments).expect_failure(1, expected);
        }
    }
    assert_eq!(get_listing(&grid)["serial"], 4);
    run_admin(&grid, &["mark-lost", &names[0], "--force"]).expect_failure(0, "still needed");
    run_admin(&grid, &["undrain", &names[0]]).expect_failure(1, "is marked lost");
    run_admin(&grid, &["remove", &names[0]]).expect_text();
    run_admin(&grid, &["drain", "absent"]).expect_failure(1, "no server \"absent\"");
    grid.assert_contents(&target, &data);
}

#[test]
fn revoked_client_is_rejected_without_a_restart() {
    let grid = Grid::start();
    let target = grid.put_data(b"data");
    let config = run_admin(&grid, &["credential", "issue", "ana"]).expect_text();
    assert_eq!(grid.run(&["--config", &config, "get", &target, "-"]).expect_text(), "data");
    run_admin(&grid, &["credential", "issue", "ana"]).expect_failure(1, "already called");
    run_admin(&grid, &["credential", "issue", "../ana"]).expect_failure(2, "expected a letter");
    run_admin(&grid, &["credential", "issue", "bo", "--output", "."])
        .expect_failure(1, "already exists");

    run_admin(&grid, &["credential", "revoke", "ana"]).expect_failure(0, "on 12 of 12 servers");
    grid.run(&["--config", &config, "get", &target, "-"]).expect_failure(4, "revoked");
    grid.assert_contents(&target, b"data");

    let config = run_admin(&grid, &["credential", "issue", "ana"]).expect_text();
    assert_eq!(grid.run(&["--config", &config, "get", &target, "-"]).expect_text(), "data");
    let listing: Value = run_admin(&grid, &["credential", "list", "--json"]).expect_json();
    let states: Vec<_> =
        listing["credentials"].as_array().unwrap().iter().map(|row| &row["state"]).collect();
    assert_eq!(states, ["valid", "valid", "revoked", "valid"]);
}

#[test]
fn recovery_needs_absent_servers_marked_lost_and_keeps_every_write() {
    let grid = Grid::start_with_options(&["--servers", "14", "--racks", "14", "--no-manager"]);
    let mut data = generate_data(100_000);
    let target = grid.put_data(&data);
    grid.wait_until_current(&target);
    let servers = grid.list_share_servers(&target);
    // One of the six survivors misses the last write.
    grid.kill_servers(&servers[9..]);
    grid.run_with_input(&["write", &target, "--offset", "0"], b"last").expect_text();
    data[..4].copy_from_slice(b"last");
    grid.stop_servers();
    servers[..4].iter().for_each(|server| fs::remove_dir_all(&server.data_directory).unwrap());
    grid.run(&["local", "up", ".", "--no-manager"]).expect_text();
    run_admin(&grid, &["recover"]).expect_failure(1, "marked lost");

    let names = servers[..4].iter().map(|server| server.id.as_str());
    run_admin(&grid, &["mark-lost", "--force"].into_iter().chain(names).collect::<Vec<_>>())
        .expect_text();
    run_admin(&grid, &["recover"]).expect_failure(0, "Recovered 1 files");
    grid.wait_until_current(&target);
    grid.assert_contents(&target, &data);
    grid.run_with_input(&["write", &target, "--offset", "0"], b"next").expect_text();
    run_admin(&grid, &["recover"]).expect_failure(0, "Recovered 0 files");
}

#[test]
fn file_that_a_revoked_manager_moved_stays_usable() {
    let (grid, data) =
        (Grid::start_with_options(&["--repair-delay", "1s"]), generate_data(100_000));
    let target = grid.put_data(&data);
    let drained = grid.list_share_servers(&target).swap_remove(0).id;
    run_admin(&grid, &["drain", &drained]).expect_text();
    wait_until("the server can be removed", || {
        run_admin(&grid, &["remove", &drained]).exit_code == Some(0)
    });
    run_admin(&grid, &["credential", "revoke", "manager"]).expect_failure(1, "stop it first");

    // A restart of the servers clears the announcement.
    grid.stop_servers();
    grid.run(&["local", "up", ".", "--no-manager"]).expect_text();
    grid.wait_until_current(&target);
    run_admin(&grid, &["credential", "revoke", "manager"])
        .expect_failure(0, "placements of 1 files");
    grid.assert_contents(&target, &data);
    grid.run_with_input(&["write", &target, "--offset", "0"], b"next").expect_text();
    assert!(grid.run(&["status"]).exit_code != Some(0), "the revoked manager still lists shares");
}

/// Revokes the name of a manager that has moved a file, with a list that has that name as a client's.
fn revoke_unlisted_manager(is_client_revoked: bool) {
    let grid = Grid::start_with_options(&["--no-manager"]);
    let list_path = grid.get_path("credentials.toml");
    let backup = fs::read(&list_path).unwrap();
    let config = run_admin(&grid, &["credential", "issue", "ops", "--manager"]).expect_text();
    fs::copy(grid.get_path(&config), grid.get_path("manager.toml")).unwrap();
    grid.run(&["local", "up", ".", "--repair-delay", "1s"]).expect_text();
    let target = grid.put_data(b"data");
    let drained = grid.list_share_servers(&target).swap_remove(0).id;
    run_admin(&grid, &["drain", &drained]).expect_text();
    wait_until("the server can be removed", || {
        run_admin(&grid, &["remove", &drained]).exit_code == Some(0)
    });
    grid.stop_servers();
    grid.run(&["local", "up", ".", "--no-manager"]).expect_text();
    grid.wait_until_current(&target);

    fs::write(&list_path, backup).unwrap();
    run_admin(&grid, &["credential", "issue", "ops"]).expect_text();
    if is_client_revoked {
        let key = load_credentials(&list_path).unwrap().pop().unwrap().key;
        run_admin(&grid, &["credential", "revoke", &key.to_string()]).expect_text();
    }
    run_admin(&grid, &["credential", "revoke", "ops"]).expect_text();
    assert!(grid.run(&["status"]).exit_code != Some(0), "the revoked manager still lists shares");
    let outcome = grid.run(&["get", &target, "-"]);
    assert!(!outcome.stderr.contains("returned data that failed"), "the moved file is unreadable");
    assert_eq!(outcome.expect_text(), "data");
}

#[test]
fn repeated_revocation_in_an_outage_says_that_the_client_is_revoked() {
    let grid = Grid::start_with_options(&["--no-manager"]);
    run_admin(&grid, &["credential", "issue", "ana"]).expect_text();
    run_admin(&grid, &["credential", "revoke", "ana"]).expect_text();
    grid.kill_servers(&grid.list_servers()[..5]);
    run_admin(&grid, &["credential", "revoke", "ana"])
        .expect_failure(1, "every client called \"ana\" is revoked");
}

#[test]
fn files_of_a_revoked_clients_unlisted_successor_stay_readable() {
    revoke_unlisted_manager(true);
}

/// Open: journal/bugs/341-revocation-skips-unlisted-managers-files.md.
#[test]
#[should_panic(expected = "the moved file is unreadable")]
fn files_of_an_unlisted_manager_with_a_valid_clients_name_stay_readable() {
    revoke_unlisted_manager(false);
}

#[test]
fn deleted_file_needs_its_servers_and_takes_no_tombstone() {
    let grid = Grid::start_with_options(&["--servers=10", "--racks=10", "--no-manager"]);
    let target = grid.put_data(b"data");
    grid.wait_until_current(&target);
    let names: Vec<_> = grid.list_servers().into_iter().map(|server| server.id).collect();
    let remove_servers = |names: &[String], options: &[&str]| {
        let names = Vec::from_iter(names.iter().map(String::as_str));
        run_admin(&grid, &[&["remove"], &names[..], options].concat())
    };
    let capability = grid.run(&["cap", &target, "--verify"]).expect_text();
    grid.run(&["delete", &target]).expect_text();
    wait_until("the deletion is listed", || {
        run_admin(&grid, &["files", "--json"]).expect_json::<Value>()["files"][0].is_null()
    });
    remove_servers(&names[..1], &[]).expect_failure(1, "1 deleted files");
    run_admin(&grid, &["tombstone", &capability, "--force"]).expect_failure(0, "already deleted");

    // No repair is possible below R shares, so only the last copies are a reason to refuse.
    remove_servers(&names[..5], &["--force"]).expect_failure(0, "still needed");
    remove_servers(&names[5..6], &[]).expect_text();
    remove_servers(&names[6..], &[]).expect_failure(1, "1 deleted files");
}

#[test]
fn running_manager_is_not_revoked_by_a_key_that_the_list_lacks() {
    let grid = Grid::start();
    let listing: Value = run_admin(&grid, &["credential", "list", "--json"]).expect_json();
    let mut credentials = listing["credentials"].as_array().unwrap().iter();
    let key = credentials.find(|row| row["name"] == "manager").unwrap()["key"].as_str().unwrap();
    fs::create_dir(grid.get_path("backup")).unwrap();
    for name in ["authority.toml", "roster.toml"] {
        fs::copy(grid.get_path(name), grid.get_path("backup").join(name)).unwrap();
    }
    truckee_config::save_credentials(&grid.get_path("backup/credentials.toml"), &[]).unwrap();
    wait_for_manager(&grid);
    run_admin(&grid, &["--grid", "backup", "credential", "revoke", key])
        .expect_failure(1, "stop it first");
}

fn wait_for_manager(grid: &Grid) {
    wait_until("the manager has announced itself", || {
        let status: Value =
            serde_json::from_slice(&grid.run(&["status", "--json"]).stdout).unwrap();
        status["managers"][0] == "manager"
    });
}

/// Returns a grid and a file that a forced revocation has left unopenable.
fn start_grid_with_unopenable_file() -> (Grid, String) {
    let grid = Grid::start_with_options(&["--repair-delay", "1s"]);
    let target = grid.put_data(b"data");
    let drained = grid.list_share_servers(&target).swap_remove(0).id;
    run_admin(&grid, &["drain", &drained]).expect_text();
    wait_until("the server can be removed", || {
        run_admin(&grid, &["remove", &drained]).exit_code == Some(0)
    });
    grid.stop_servers();
    grid.run(&["local", "up", ".", "--no-manager"]).expect_text();
    let servers = grid.list_share_servers(&target);
    grid.kill_servers(&servers[..4]);
    run_admin(&grid, &["credential", "revoke", "manager", "--force", "--timeout=2s"])
        .expect_failure(0, "1 files are not re-signed");
    grid.run(&["local", "up", ".", "--no-manager"]).expect_text();

    run_admin(&grid, &["remove", &servers[9].id]).expect_failure(1, "1 files have a revoked");
    (grid, target)
}

#[test]
fn second_revocation_of_a_reissued_name_needs_the_key() {
    let (grid, target) = start_grid_with_unopenable_file();
    run_admin(&grid, &["credential", "issue", "manager", "--manager"]).expect_text();
    let list_credentials =
        || -> Value { run_admin(&grid, &["credential", "list", "--json"]).expect_json() };
    let listing = list_credentials();
    let credentials = listing["credentials"].as_array().unwrap();
    let old_key =
        credentials.iter().find(|it| it["state"] == "revoked").unwrap()["key"].as_str().unwrap();
    run_admin(&grid, &["credential", "revoke", "manager"]).expect_failure(1, old_key);
    run_admin(&grid, &["credential", "revoke", old_key]).expect_failure(0, "Restored 1 files");
    assert_eq!(list_credentials(), listing);
    grid.assert_contents(&target, b"data");
}

#[test]
fn unopenable_file_needs_its_servers_until_a_second_revocation_restores_it() {
    let (grid, target) = start_grid_with_unopenable_file();
    run_admin(&grid, &["recover"]).expect_failure(1, "1 files have a revoked signer");
    run_admin(&grid, &["credential", "revoke", "manager"]).expect_failure(0, "Restored 1 files");
    grid.assert_contents(&target, b"data");
}

#[test]
fn first_upload_needs_its_servers() {
    let grid = Grid::start_with_options(&["--servers=10", "--racks=10", "--no-manager"]);
    let mut upload = grid.build_command(&["put", "-"]).stdin(Stdio::piped()).spawn().unwrap();
    // The upload's window is smaller, so its servers have stagings when this returns.
    let data = generate_data(96 << 20);
    upload.stdin.as_mut().unwrap().write_all(&data).unwrap();
    run_admin(&grid, &["remove", "server-01", "server-02", "server-03", "server-04"])
        .expect_failure(1, "1 new files are being uploaded");
    drop(upload.stdin.take());
    grid.assert_contents(&Outcome::wait_for_child(upload).expect_text(), &data);
}

#[test]
fn dead_servers_in_three_racks_can_be_removed() {
    let grid = Grid::start_with_options(&["--servers=14", "--racks=14", "--no-manager"]);
    grid.kill_servers(&grid.list_servers()[..3]);
    let target = grid.put_data(b"data");
    run_admin(&grid, &["remove", "server-01", "server-02", "server-03", "--timeout=2s"])
        .expect_text();
    grid.assert_contents(&target, b"data");
}

#[test]
fn grid_with_only_deleted_files_can_shrink_below_their_read_quorum() {
    let grid = Grid::start_with_options(&["--servers", "10", "--racks", "10", "--no-manager"]);
    let [deleted, tombstoned] = [b"data", b"more"].map(|data| grid.put_data(data));
    grid.wait_until_current(&deleted);
    grid.wait_until_current(&tombstoned);
    grid.run(&["delete", &deleted]).expect_text();
    run_admin(&grid, &["tombstone", &tombstoned, "--force"]).expect_text();
    let servers = grid.list_servers();
    let run_on_servers = |action, range: std::ops::Range<usize>| {
        let names = servers[range].iter().map(|server| server.id.as_str());
        run_admin(&grid, &Vec::from_iter([action].into_iter().chain(names)))
    };
    run_on_servers("drain", 0..8).expect_text();
    run_on_servers("remove", 0..8).expect_failure(1, "would lose their last version");
    run_on_servers("remove", 0..5).expect_text();
}

#[test]
fn revocation_is_reported_only_when_it_has_an_effect() {
    let grid = Grid::start_with_options(&["--no-manager"]);
    let roster = fs::read_to_string(grid.get_path("roster.toml")).unwrap();
    let server_key = roster.lines().find_map(|line| line.strip_prefix("key = ")).unwrap();
    run_admin(&grid, &["credential", "revoke", server_key.trim_matches('"')])
        .expect_failure(1, "admin mark-lost server-01");

    run_admin(&grid, &["credential", "issue", "ana"]).expect_text();
    run_admin(&grid, &["credential", "revoke", "ana"]).expect_failure(0, "is revoked");
    let message =
        run_admin(&grid, &["credential", "revoke", "ana"]).expect_failure(0, "from a backup");
    assert!(!message.contains("is revoked"), "{message}");
}

#[test]
fn credentials_that_were_issued_after_the_backup_are_revoked_by_name() {
    let grid = Grid::start_with_options(&["--no-manager"]);
    let target = grid.put_data(b"data");
    let run_credential = |action, name| run_admin(&grid, &["credential", action, name]);
    let issue_credential = |name, directory| {
        run_admin(&grid, &["credential", "issue", name, "--output", directory]).expect_text()
    };
    issue_credential("ana", "first");
    let paths = ["credentials.toml", "roster.toml"].map(|name| grid.get_path(name));
    let backup = paths.each_ref().map(|path| fs::read(path).unwrap());
    run_credential("revoke", "ana").expect_text();
    let configs = [issue_credential("ana", "second"), issue_credential("bo", "third")];
    issue_credential("cy", "revoked");
    run_credential("revoke", "cy").expect_text();
    paths.iter().zip(backup).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    let reissued = issue_credential("cy", "reissued");
    let read_file = |config: &str| grid.run(&["--config", config, "get", &target, "-"]);
    configs.iter().for_each(|config| assert_eq!(read_file(config).expect_text(), "data"));
    assert_eq!(read_file(&reissued).expect_text(), "data");

    run_credential("revoke", "ana").expect_text();
    run_credential("revoke", "bo").expect_failure(1, "no credential is called");
    issue_credential("bo", "fourth");
    run_credential("revoke", "bo").expect_text();
    for config in &configs {
        read_file(config).expect_failure(4, "revoked");
    }
    assert_eq!(read_file(&issue_credential("ana", "fifth")).expect_text(), "data");
}

#[test]
fn revocation_by_name_ends_an_unlisted_credential_of_another_role() {
    let grid = Grid::start_with_options(&["--no-manager"]);
    let target = grid.put_data(b"data");
    let list_path = grid.get_path("credentials.toml");
    for (name, option) in [("farm", "--read-history"), ("repair", "--manager")] {
        let backup = fs::read(&list_path).unwrap();
        let config = run_admin(&grid, &["credential", "issue", name, option, "--output", name])
            .expect_text();
        fs::write(&list_path, backup).unwrap();
        let read_file = || grid.run(&["--config", &config, "get", &target, "-"]);
        assert_eq!(read_file().expect_text(), "data");
        run_admin(&grid, &["credential", "issue", name]).expect_text();
        run_admin(&grid, &["credential", "revoke", name]).expect_text();
        read_file().expect_failure(4, "revoked");
    }
}

#[test]
fn roster_counts_as_pushed_only_once_it_is_saved() {
    let grid = Grid::start_with_options(&["--servers=2", "--no-manager"]);
    run_admin(&grid, &["credential", "issue", "ana"]).expect_text();
    let paths = ["server-01", "server-02"]
        .map(|name| grid.get_path("servers").join(name).join("roster.toml"));
    // No file can replace a directory.
    for path in &paths {
        fs::remove_file(path).unwrap();
        fs::create_dir(path).unwrap();
    }
    let message = run_admin(&grid, &["credential", "revoke", "ana", "--timeout=2s"])
        .expect_failure(4, "has not saved the roster");
    assert!(!message.contains("is revoked"), "{message}");
    run_admin(&grid, &["push", "--timeout=2s"]).expect_failure(4, "is on 0 of 2 servers");

    // The servers retry, and replace a missing or damaged file.
    paths.iter().for_each(|path| fs::remove_dir(path).unwrap());
    fs::write(&paths[0], "damaged").unwrap();
    grid.run_until(&["admin", "push"], 0, "is on 2 of 2 servers").expect_text();
    assert!(fs::read_to_string(&paths[1]).unwrap().contains("serial = 2"));
}

#[test]
fn new_grid_has_the_highest_feature_level_and_status_names_silent_servers() {
    let grid = Grid::start_with_options(&["--servers", "2", "--no-manager"]);
    grid.kill_servers(&grid.list_servers()[1..]);
    let level = truckee_protocol::MAX_FEATURE_LEVEL;
    let expected = serde_json::json!({
        "feature_level": level,
        "max_feature_level": level,
        "silent_servers": ["server-02"],
        "outdated_servers": [],
        "outdated_credentials": [],
    });
    assert_eq!(run_admin(&grid, &["upgrade", "status", "--json"]).expect_json::<Value>(), expected);
    run_admin(&grid, &["upgrade", "finalize"]).expect_failure(0, "Roster 1 needs no change");
}

fn back_up_directory(grid: &Grid) {
    fs::create_dir(grid.get_path("backup")).unwrap();
    for name in ["authority.toml", "credentials.toml", "roster.toml"] {
        fs::copy(grid.get_path(name), grid.get_path("backup").join(name)).unwrap();
    }
}

fn run_in_backup(grid: &Grid, line: &str) -> Outcome {
    run_admin(grid, &[vec!["--grid", "backup"], line.split(' ').collect()].concat())
}

/// Lets the backup sign `change_count` rosters while no server answers.
fn change_backup_offline(grid: &Grid, change_count: usize) {
    grid.stop_servers();
    for index in 0..change_count {
        run_in_backup(grid, &format!("set server-01 --weight {}", index + 2)).expect_text();
    }
    grid.restart_servers();
}

#[test]
fn added_and_removed_servers_outlast_another_directorys_higher_serial() {
    let grid = Grid::start_with_options(&["--no-manager"]);
    back_up_directory(&grid);
    fs::write(grid.get_path("new.csv"), format!("new,{},rack-13,1", find_free_address())).unwrap();
    run_admin(&grid, &["add", "new.csv"]).expect_failure(0, "(new): is unreachable");
    grid.restart_servers();
    run_admin(&grid, &["remove", "server-02"]).expect_text();
    change_backup_offline(&grid, 3);
    run_in_backup(&grid, "push").expect_failure(1, "have signed different rosters");
    assert!(find_server(&grid, "new").is_some());
    assert_eq!(find_server(&grid, "server-02"), None);
    run_in_backup(&grid, "push").expect_failure(0, "Roster 5 is on 12 of 12");
}

#[test]
fn every_command_compares_the_rosters_before_it_sends_its_own() {
    for line in ["credential issue bo", "list", "files"] {
        let grid = Grid::start_with_options(&["--no-manager"]);
        let target = grid.put_data(b"data");
        let config = run_admin(&grid, &["credential", "issue", "ana"]).expect_text();
        back_up_directory(&grid);
        run_admin(&grid, &["credential", "revoke", "ana"]).expect_text();
        change_backup_offline(&grid, 2);
        run_in_backup(&grid, line).expect_failure(1, "have signed different rosters");
        grid.run(&["--config", &config, "get", &target, "-"]).expect_failure(4, "revoked");
    }
}

#[test]
fn comparison_of_rosters_waits_for_servers_that_answer_late() {
    let grid = Grid::start_with_options(&["--no-manager"]);
    let target = grid.put_data(b"data");
    let config = run_admin(&grid, &["credential", "issue", "ana"]).expect_text();
    back_up_directory(&grid);
    run_admin(&grid, &["credential", "revoke", "ana"]).expect_text();
    change_backup_offline(&grid, 2);
    let servers = grid.list_servers();
    grid.signal_servers(&servers, Signal::STOP);
    std::thread::scope(|scope| {
        let push = scope.spawn(|| run_in_backup(&grid, "push --timeout 60s"));
        std::thread::sleep(std::time::Duration::from_secs(3));
        grid.signal_servers(&servers, Signal::CONT);
        push.join().unwrap().expect_failure(1, "have signed different rosters");
    });
    grid.run(&["--config", &config, "get", &target, "-"]).expect_failure(4, "revoked");
}

#[test]
fn revocation_outlasts_a_client_with_another_directorys_higher_serial() {
    let grid = Grid::start_with_options(&["--no-manager"]);
    let target = grid.put_data(b"data");
    let config = run_admin(&grid, &["credential", "issue", "ana"]).expect_text();
    back_up_directory(&grid);
    run_admin(&grid, &["credential", "revoke", "ana"]).expect_text();
    change_backup_offline(&grid, 2);
    fs::copy(grid.get_path("backup/roster.toml"), grid.get_path("roster.toml")).unwrap();
    let read_with_revoked_credential = || grid.run(&["--config", &config, "get", &target, "-"]);
    grid.run(&["get", &target, "-"]).expect_failure(4, "have signed different rosters");
    read_with_revoked_credential().expect_failure(4, "revoked");

    run_admin(&grid, &["push"]).expect_failure(1, "have signed different rosters");
    grid.assert_contents(&target, b"data");
    read_with_revoked_credential().expect_failure(4, "revoked");
}

#[test]
fn revocation_outlasts_another_directory_that_has_signed_the_same_serial() {
    // With two changes, the backup's serial is also above that of the servers.
    for offline_change_count in [1, 2] {
        let grid = Grid::start_with_options(&["--no-manager"]);
        let target = grid.put_data(b"data");
        let config =
            run_admin(&grid, &["credential", "issue", "ana", "--output", "ana"]).expect_text();
        back_up_directory(&grid);
        run_admin(&grid, &["credential", "revoke", "ana"]).expect_text();
        change_backup_offline(&grid, offline_change_count);

        let first_outcome = run_in_backup(&grid, "drain server-02");
        run_in_backup(&grid, "drain server-02").expect_text();
        grid.run(&["--config", &config, "get", &target, "-"]).expect_failure(4, "revoked");
        first_outcome.expect_failure(1, "have signed different rosters");
        assert_eq!(find_server(&grid, "server-02").unwrap()["state"], "draining");
    }
}
