//! `truckee log`, the access logs and `truckee audit`.

mod common;

use std::fs;

use common::{Grid, generate_data, wait_until};
use serde_json::{Value, json};
use truckee_client::{Client, ClientOptions, Edit, LeaseMode};
use truckee_format::Entropy;

fn run_audit(grid: &Grid, arguments: &[&str]) -> Vec<Value> {
    let output = grid.run(&[&["audit", "--json"], arguments].concat()).expect_text();
    output.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn select_rows<'a>(rows: &'a [Value], expected: [&str; 3]) -> Vec<&'a Value> {
    rows.iter()
        .filter(|row| [&row["credential"], &row["access"], &row["path"]] == expected)
        .collect()
}

/// Returns the text of all servers' access logs.
fn read_logs(grid: &Grid) -> String {
    let servers = grid.list_servers().into_iter();
    let directories = servers.map(|server| server.data_directory.with_file_name("access-log"));
    let entries = directories.flat_map(fs::read_dir).flatten().flatten();
    entries.map(|entry| fs::read_to_string(entry.path()).unwrap()).collect()
}

fn sum_bytes(rows: Vec<&Value>) -> u64 {
    rows.iter().map(|row| row["bytes"].as_u64().unwrap()).sum()
}

#[test]
fn audit_attributes_reads_and_writes_with_two_racks_down() {
    let grid = Grid::start_with_options(&["--site-caches", "1"]);
    let root = &grid.run(&["mkdir"]).expect_text();
    let [ana, bo] =
        ["ana", "bo"].map(|name| grid.run(&["admin", "credential", "issue", name]).expect_text());
    let [shot, plate, draft] = ["shot", "shot/plate", "draft"].map(|path| format!("{root}/{path}"));
    grid.run(&["mkdir", &shot]).expect_text();
    grid.kill_servers(&grid.list_servers()[..2]);
    let data = generate_data(3 << 20);
    grid.run_with_input(&["--config", &ana, "put", "-", &plate], &data).expect_text();
    grid.run_with_input(&["--config", &ana, "put", "-", &draft], b"draft").expect_text();
    grid.run_with_input(&["--config", &bo, "put", "-"], b"outside the tree").expect_text();
    assert!(grid.run(&["--config", &bo, "get", &plate, "-"]).expect_bytes() == data);
    grid.assert_contents(&plate, &data);
    grid.run(&["rm", &draft]).expect_text();
    grid.stop_servers();
    grid.restart_servers();

    let rows = run_audit(&grid, &[root, ".", "servers"]);
    assert!(sum_bytes(select_rows(&rows, ["ana", "write", "shot/plate"])) >= 7 << 20);
    assert!(
        (3 << 20..11 << 20).contains(&sum_bytes(select_rows(&rows, ["bo", "read", "shot/plate"])))
    );
    assert_eq!(select_rows(&rows, ["ana", "write", "draft"])[0]["in_trash"], true);
    assert!(!rows.iter().any(|row| row["credential"] == "bo" && row["access"] == "write"));
    let is_cached_read =
        |row: &&Value| row["path"] == "shot/plate" && row["logs"].to_string().contains("caches");
    assert!(sum_bytes(rows.iter().filter(is_cached_read).collect()) >= 1 << 20);

    let rows =
        run_audit(&grid, &[root, ".", "--credential", "bo", "--access", "write", "--all-files"]);
    assert!(!rows.is_empty() && rows.iter().all(|row| row["path"].is_null()), "{rows:?}");
    assert!(run_audit(&grid, &[root, ".", "--until", "1h"]).is_empty());

    // One server's repeated and forged lines count as one log.
    let mut forged = run_audit(&grid, &[&plate, "."]).remove(0);
    (forged["credential"], forged["bytes"], forged["logs"]) =
        (json!("cy\u{1b}"), json!(u64::MAX), json!(null));
    let directory = grid.list_servers()[5].data_directory.with_file_name("access-log");
    for name in ["first.jsonl", "second.jsonl"] {
        fs::write(directory.join(name), format!("{forged}\ninvalid\n")).unwrap();
    }
    let rows = run_audit(&grid, &[root, ".", "--credential", "cy\u{1b}"]);
    assert_eq!((rows.len(), rows[0]["logs"].as_array().unwrap().len()), (1, 1));
    // The files between the server's first ones and this one were evicted before a collection.
    assert!(run_audit(&grid, &[root, ".", "--credential", "nobody"]).is_empty());
    fs::write(directory.join("access-000099-29990101T000000Z-4096.jsonl"), "").unwrap();
    let rows = run_audit(&grid, &[root, ".", "--credential", "nobody"]);
    assert!(rows.len() == 1 && rows[0]["access"] == "lost", "{rows:?}");
    assert_eq!(rows[0]["end_time"], "2999-01-01T00:01:00Z");
    std::os::unix::fs::symlink("servers", grid.get_path("linked")).unwrap();
    let outcome = grid.run(&["audit", root, "."]);
    assert!(outcome.stderr.contains("skipped the link ./linked"));
    assert!(outcome.stderr.contains("skipped 1 malformed lines"));
    assert!(!outcome.expect_text().contains('\u{1b}'));
    grid.run(&["audit", root, "missing"]).expect_failure(1, "cannot read missing");
}

#[tokio::test(flavor = "multi_thread")]
async fn log_names_the_writer_of_each_save_across_pages_with_two_racks_down() {
    let grid = Grid::start();
    let target = &grid.put_data(b"first");
    for (name, edit_count) in [("ana", 1100), ("bo", 1)] {
        let pool = grid.connect_client().get_pool().clone();
        let client =
            Client::with_host_name(pool, Entropy::from_system(), ClientOptions::default(), name);
        let file = client.open_file(&target.parse().unwrap()).await.unwrap();
        for _ in 0..edit_count {
            file.commit(Edit::new().write(0, generate_data(8))).await.unwrap();
        }
        client.flush_requests().await;
    }
    grid.run(&["version", "keep", target, "--name", "approved"]).expect_text();
    grid.kill_servers(&grid.list_share_servers(target)[..2]);
    let list_writers = |options: &[&str]| {
        let log: Value = grid.run(&[&["log", target, "--json"], options].concat()).expect_json();
        assert_eq!(log["oldest_version"], 1);
        Vec::from_iter(log["saves"].as_array().unwrap().iter().map(|save| save["writer"].clone()))
    };
    let writers = list_writers(&[]);
    assert!(writers.len() == 3 && writers[..2] == ["bo", "ana"], "{writers:?}");
    assert_eq!(list_writers(&["--all"]).len(), 1102);
    let verify_capability = grid.run(&["cap", target, "--verify"]).expect_text();
    grid.run(&["log", &verify_capability]).expect_failure(1, "needs a read capability");
}

/// Open: journal/bugs/334-log-names-the-stated-writer.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the log has the name of another credential")]
async fn log_does_not_name_a_writer_that_the_client_has_only_stated() {
    let grid = Grid::start();
    let target = &grid.put_data(b"first");
    grid.run(&["admin", "credential", "issue", "ana"]).expect_text();
    let pool = grid.connect_client().get_pool().clone();
    let client = Client::with_host_name(pool, Entropy::from_system(), Default::default(), "ana");
    let file = client.open_file(&target.parse().unwrap()).await.unwrap();
    file.commit(Edit::new().write(0, generate_data(8))).await.unwrap();
    let log: Value = grid.run(&["log", target, "--json"]).expect_json();
    assert_ne!(log["saves"][0]["writer"], "ana", "the log has the name of another credential");
}

/// A known bug: the servers see only the freshness round of such a read.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the audit lacks the cached reads")]
async fn audit_counts_the_reads_from_a_clients_cache() {
    const FILE_BYTES: u64 = 4096;
    const READ_COUNT: u64 = 50;
    let grid = Grid::start();
    let (root, target) = (&grid.run(&["mkdir"]).expect_text(), "plate");
    let path = &format!("{root}/{target}");
    grid.run_with_input(&["put", "-", path], &generate_data(FILE_BYTES as usize)).expect_text();
    let capability = grid.run(&["cap", path, "--read"]).expect_text().parse().unwrap();
    let client = grid.connect_client();
    let file = client.open_file(&capability).await.unwrap();
    for _ in 0..READ_COUNT {
        assert_eq!(file.read(0, FILE_BYTES).await.unwrap().data.len() as u64, FILE_BYTES);
    }
    grid.stop_servers();
    grid.restart_servers();
    let rows = run_audit(&grid, &[root, ".", "--access", "read"]);
    let read_bytes = sum_bytes(rows.iter().filter(|row| row["path"] == target).collect());
    assert!(read_bytes >= FILE_BYTES, "the first read is not logged: {rows:?}");
    assert!(read_bytes >= READ_COUNT * FILE_BYTES, "the audit lacks the cached reads");
}

#[test]
fn write_capability_of_a_path_grants_that_subtree() {
    let grid = Grid::start();
    let show = &format!("{}/show", grid.run(&["mkdir"]).expect_text());
    grid.run(&["mkdir", show]).expect_text();
    let [writer, reader] =
        ["--write", "--read"].map(|it| grid.run(&["cap", show, it]).expect_text());
    grid.run_with_input(&["put", "-", &format!("{writer}/notes")], b"notes").expect_text();
    grid.assert_contents(&format!("{show}/notes"), b"notes");
    grid.run(&["cap", &reader, "--write"]).expect_failure(1, "needs a write capability");
}

#[test]
fn audit_reports_history_reads_denials_lock_breaks_and_deletions() {
    let grid = Grid::start();
    let (root, target) = (&grid.run(&["mkdir"]).expect_text(), &grid.put_data(b"first"));
    let ana = &grid.run(&["admin", "credential", "issue", "ana"]).expect_text();
    let run_as_ana = |arguments: &[&str]| grid.run(&[&["--config", ana], arguments].concat());
    let reader = &grid.run(&["cap", target, "--read"]).expect_text();
    let version = &grid.run(&["version", "keep", target, "--name", "approved"]).expect_text();
    grid.run_with_input(&["put", "-", target], b"second").expect_text();
    grid.wait_until_current(target);
    assert_eq!(run_as_ana(&["get", target, "-", "--at-version", version]).expect_text(), "first");
    run_as_ana(&["get", reader, "-", "--at-version", version]).expect_failure(1, "history");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _lease = runtime.block_on(async {
        let file = grid.connect_client().open_file(&target.parse().unwrap()).await.unwrap();
        file.acquire_lease(LeaseMode::Exclusive).await.unwrap()
    });
    run_as_ana(&["lock", "break", target]).expect_text();
    run_as_ana(&["delete", target]).expect_text();
    grid.stop_servers();
    grid.restart_servers();

    let rows = run_audit(&grid, &[root, ".", "--credential", "ana", "--all-files"]);
    for access in ["read-history", "denied", "break-lock", "delete"] {
        assert!(rows.iter().any(|row| row["access"] == access), "no {access} in {rows:?}");
    }
    let log_text = read_logs(&grid);
    let config_text = fs::read_to_string(grid.get_path(ana)).unwrap();
    let private_key = config_text.lines().find(|line| line.starts_with("private_key")).unwrap();
    for secret in [private_key.split('"').nth(1).unwrap(), target, reader] {
        assert!(!log_text.contains(&secret[5..25]), "the log has a part of a secret key");
    }
}

#[test]
fn log_is_written_each_minute_and_counts_lines_that_it_could_not_write() {
    let grid = Grid::start();
    let target = &grid.put_data(b"first");
    let directory = grid.list_share_servers(target)[0].data_directory.with_file_name("access-log");
    // A regular file in the directory's place fails every flush.
    wait_until("the directory is replaced", || {
        fs::remove_dir_all(&directory).is_ok() && fs::write(&directory, b"").is_ok()
    });
    wait_until("a flush has failed", || {
        grid.run_with_input(&["put", "-", target], b"second").expect_text();
        let server_log = fs::read_to_string(directory.with_file_name("server.log")).unwrap();
        server_log.contains("cannot write the access log")
    });
    wait_until("the other servers have flushed", || read_logs(&grid).contains(r#""write""#));
    grid.wait_until_current(target);
    fs::remove_file(&directory).unwrap();
    grid.stop_servers();
    grid.restart_servers();
    let rows = run_audit(&grid, &[target, ".", "--credential", "nobody"]);
    assert!(rows.len() == 1 && rows[0]["access"] == "lost", "{rows:?}");
    assert!(rows[0]["requests"].as_u64() > Some(0));
}

#[test]
fn audit_enters_links_counts_a_server_once_and_shows_an_earlier_gap() {
    let grid = Grid::start_with_options(&["--no-manager"]);
    let [root, assets] = [(); 2].map(|()| grid.run(&["mkdir"]).expect_text());
    let plate = format!("{assets}/plate");
    grid.run_with_input(&["put", "-", &plate], b"plate").expect_text();
    grid.run(&["ln", &assets, &format!("{root}/assets")]).expect_text();
    grid.run(&["ln", &root, &format!("{assets}/cycle")]).expect_text();
    let file_id = grid.run(&["stat", "--json", &plate]).expect_json::<Value>()["file_id"].take();
    let write_log = |directory: &str, line: &Value| {
        let directory = grid.get_path(directory);
        fs::create_dir_all(&directory).unwrap();
        fs::write(directory.join("access.jsonl"), line.to_string()).unwrap();
    };
    let write = json!({ "time": "2026-01-01T10:00:00Z", "credential": "ana", "file": file_id,
        "access": "write", "requests": 1, "bytes": 1 });
    for directory in ["logs/honest", "logs/liar/a", "logs/liar/b", "logs/liar/b/c"] {
        write_log(directory, &write);
    }
    let gap = json!({ "time": "2026-01-01T11:00:00Z", "end_time": "2026-01-01T13:00:00Z",
        "access": "lost", "requests": 9, "bytes": 0 });
    write_log("logs/full", &gap);

    for logs in [&["logs"][..], &["logs/honest", "logs/liar"]] {
        let rows = run_audit(&grid, &[&[&root[..]], logs].concat());
        let rows = select_rows(&rows, ["ana", "write", "assets/plate"]);
        assert_eq!((rows.len(), rows[0]["logs"].as_array().unwrap().len()), (1, 2));
    }
    for (since, row_count) in [("2026-01-01T12:00:00Z", 1), ("2026-01-01T13:00:00Z", 0)] {
        assert_eq!(run_audit(&grid, &[&root, "logs", "--since", since]).len(), row_count);
    }
}
