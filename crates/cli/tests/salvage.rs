//! Tests `truckee salvage` and `truckee admin tombstone` on grids of processes.

mod common;

use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use common::{Grid, Server, generate_data, wait_until};
use serde_json::Value;
use truckee_client::{Capability, Error};
use truckee_config::Authority;
use truckee_format::{Entropy, SigningKey};
use truckee_protocol::{FileRequest, Refusal, Request, Tombstone};
use truckee_quorum::Failure;
use truckee_transport::Lane;

/// Two chunks and a partial segment.
const FILE_BYTES: usize = (2 << 20) + 1000;

/// Returns a file whose first three shares are stopped at version 1, and its servers.
fn create_file_with_stopped_shares(grid: &Grid, data: &[u8]) -> (String, Vec<Server>) {
    let target = grid.put_data(data);
    grid.wait_until_current(&target);
    let servers = grid.list_share_servers(&target);
    grid.kill_servers(&servers[..3]);
    (target, servers)
}

/// Waits until the seven running shares have the last root, which follows its acknowledgement.
fn wait_for_running_shares(grid: &Grid, target: &str) {
    drop(grid.run_until(&["check", target], 1, "3 of 10 shares"));
}

/// Restarts the grid with `servers` wiped, so that no share can sync or be repaired.
fn wipe_servers<'a>(grid: &Grid, servers: impl IntoIterator<Item = &'a Server>) {
    grid.stop_servers();
    servers.into_iter().for_each(|server| fs::remove_dir_all(&server.data_directory).unwrap());
    grid.restart_servers();
}

#[test]
fn newest_version_is_salvaged_from_k_unsynced_shares() {
    let (grid, mut data) = (Grid::start(), generate_data(FILE_BYTES));
    let (target, servers) = create_file_with_stopped_shares(&grid, &data);
    grid.run_with_input(&["write", &target, "--offset", "5"], b"edit").expect_text();
    data[5..9].copy_from_slice(b"edit");
    wait_for_running_shares(&grid, &target);
    wipe_servers(&grid, &servers[..7]);
    for server in &servers[..7] {
        grid.run(&["admin", "mark-lost", &server.id, "--force"]).expect_text();
    }
    grid.run(&["get", &target, "-", "--timeout", "1s"]).expect_failure(4, "unavailable");

    let reader = grid.run(&["cap", &target, "--read"]).expect_text();
    let message = grid.run(&["salvage", &reader, "copy"]).expect_failure(0, "Salvaged version 2");
    assert!(message.contains("may not be the latest"), "{message}");
    assert!(fs::read(grid.get_path("copy")).unwrap() == data);
    let verifier = grid.run(&["cap", &target, "--verify"]).expect_text();
    grid.run(&["salvage", &verifier, "-"]).expect_failure(1, "needs a read capability");

    wipe_servers(&grid, &servers[7..8]);
    grid.run(&["salvage", &reader, "partial"])
        .expect_failure(4, "needs 3 of the servers and got 2");
    assert!(!grid.get_path("partial").exists());
}

#[test]
fn older_version_is_salvaged_when_the_newest_has_too_few_shares() {
    let (grid, data) = (Grid::start(), generate_data(FILE_BYTES));
    let (target, servers) = create_file_with_stopped_shares(&grid, &data);
    grid.run_with_input(&["write", &target, "--offset", "2000000"], b"edit").expect_text();
    wait_for_running_shares(&grid, &target);
    wipe_servers(&grid, &servers[3..8]);
    let outcome = grid.run(&["salvage", &target, "-"]);
    assert!(outcome.stdout == data);
    outcome.expect_failure(0, "version 2 exists, but too few of its blocks");
}

#[test]
fn shares_at_different_versions_are_combined() {
    let (grid, data) = (Grid::start(), generate_data(FILE_BYTES));
    let (target, servers) = create_file_with_stopped_shares(&grid, &data);
    grid.run(&["truncate", &target, "--size", "1536KiB"]).expect_text();
    wait_for_running_shares(&grid, &target);
    wipe_servers(&grid, &servers[2..9]);
    assert!(grid.run(&["salvage", &target, "-"]).expect_bytes() == data[..1536 << 10]);
}

#[test]
fn holes_of_a_sparse_file_are_skipped() {
    const SIZE: u64 = (1 << 40) + 5;
    let (grid, data) = (Grid::start(), generate_data(FILE_BYTES));
    let target = grid.run(&["create", "--size", &SIZE.to_string()]).expect_text();
    let offsets: [u64; 4] = [1000, 9 << 20, (1 << 30) - 4097, 700 << 30];
    for offset in offsets {
        let arguments = ["write", &target, "--offset", &offset.to_string()];
        grid.run_with_input(&arguments, &data).expect_text();
    }
    grid.wait_until_current(&target);
    wipe_servers(&grid, &grid.list_share_servers(&target)[..7]);
    grid.run(&["salvage", &target, "copy"]).expect_failure(0, "Salvaged version 5");
    let copy = fs::File::open(grid.get_path("copy")).unwrap();
    assert_eq!(copy.metadata().unwrap().len(), SIZE);
    let expected = [&[0], &data[..], &[0]].concat();
    for offset in offsets {
        let mut actual = vec![1; expected.len()];
        copy.read_exact_at(&mut actual, offset - 1).unwrap();
        assert!(actual == expected, "the data at offset {offset} differs");
    }
}

#[test]
fn holes_reach_a_pipe_as_zeros() {
    let grid = Grid::start();
    let mut expected = vec![0; (20 << 20) + 7];
    let target = grid.run(&["create", "--size", &expected.len().to_string()]).expect_text();
    grid.run_with_input(&["write", &target, "--offset", "9000000"], b"edit").expect_text();
    expected[9_000_000..][..4].copy_from_slice(b"edit");
    assert!(grid.run(&["salvage", &target, "-"]).expect_bytes() == expected);
}

#[test]
fn tombstone_reaches_stopped_servers_and_open_handles() {
    let grid = Grid::start();
    let other = grid.put_data(b"other");
    let (target, servers) = create_file_with_stopped_shares(&grid, &generate_data(FILE_BYTES));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let file = runtime.block_on(async {
        let file = grid.connect_client().open_file(&target.parse().unwrap()).await.unwrap();
        file.write(0, "edit").await.unwrap();
        file
    });
    let status: Value = grid.run(&["stat", &target, "--json"]).expect_json();
    let file_id = status["file_id"].as_str().unwrap();
    assert!(grid.run(&["admin", "files"]).expect_text().contains(file_id));
    grid.run(&["admin", "tombstone", file_id]).expect_failure(1, "pass --force");
    grid.run(&["admin", "tombstone", &"0".repeat(64), "--force"]).expect_failure(1, "no reachable");
    grid.run(&["admin", "tombstone", file_id, "--force"]).expect_failure(0, "7 servers have");

    grid.run(&["get", &target, "-"]).expect_failure(1, "deleted");
    grid.run(&["salvage", &target, "-"]).expect_failure(1, "deleted");
    grid.run(&["truncate", &target, "--size", "1"]).expect_failure(1, "deleted");
    runtime.block_on(async {
        // A writer that has been idle for a second reads the head before it proposes.
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        let result = file.write(0, vec![1; 4096]).await;
        assert!(matches!(result, Err(Error::Deleted)), "{result:?}");
        assert!(matches!(file.read(0, 1).await, Err(Error::Deleted)));
        let result = file.write(0, "edit").await;
        assert!(matches!(result, Err(Error::Deleted)), "{result:?}");
    });

    grid.restart_servers();
    wait_until("the restarted servers have the tombstone", || {
        let is_installed = |server: &Server| {
            let log = fs::read_to_string(server.data_directory.with_file_name("server.log"));
            log.unwrap().contains("installing the administrator's tombstone")
        };
        servers.iter().all(is_installed)
    });
    assert!(!grid.run(&["admin", "files"]).expect_text().contains(file_id));
    grid.assert_contents(&other, b"other");
    wipe_servers(&grid, &servers[3..]);
    grid.run(&["salvage", &target, "-"]).expect_failure(1, "deleted");
}

#[tokio::test]
async fn tombstone_of_another_signer_or_file_is_rejected() {
    let grid = Grid::start();
    let [target, other] = [b"data", b"more"].map(|data| grid.put_data(data));
    let [file_id, other_id] =
        [&target, &other].map(|text| text.parse::<Capability>().unwrap().get_file_id());
    grid.wait_until_current(&target);
    let authority = Authority::load(&grid.get_path("authority.toml")).unwrap();
    let (client, other_key) =
        (grid.connect_client(), SigningKey::generate(&Entropy::from_system()));
    let roster = client.get_pool().get_roster();
    for tombstone in [
        other_key.sign_record(Tombstone { file_id }),
        authority.get_signing_key().sign_record(Tombstone { file_id: other_id }),
    ] {
        let tombstone = Arc::new(tombstone);
        for server in &roster.servers {
            let request = Request::File(file_id, FileRequest::InstallTombstone(tombstone.clone()));
            let response =
                client.get_pool().send(server.id, Lane::Interactive, request, None).await;
            assert!(matches!(response, Ok(Err(Refusal::Forbidden | Refusal::NoSuchShare))));
        }
        let failure = Failure::from_refusal(Refusal::Tombstoned(tombstone), &roster, &file_id);
        assert!(matches!(failure, Failure::InvalidReply));
    }
    grid.assert_contents(&target, b"data");
}

#[test]
fn file_is_salvaged_through_a_directory_without_a_quorum() {
    let grid = Grid::start_with_options(&["--servers=10", "--racks=10", "--no-manager"]);
    let root = grid.run(&["mkdir"]).expect_text();
    let path = format!("{root}/scene");
    grid.run_with_input(&["put", "-", &path], b"data").expect_text();
    let capability = grid.run(&["cap", &path, "--read"]).expect_text();
    [&root, &path].into_iter().for_each(|target| grid.wait_until_current(target));
    grid.kill_servers(&grid.list_servers()[..6]);
    assert_eq!(grid.run(&["salvage", &capability, "-"]).expect_text(), "data");
    let outcome = grid.run(&["salvage", &path, "-", "--timeout=2s"]);
    assert!(outcome.stdout == b"data", "the path of an intact file is not resolved");
}

#[test]
fn file_is_salvaged_through_nested_directories_of_several_pages() {
    let grid = Grid::start_with_options(&["--servers=10", "--racks=10", "--no-manager"]);
    let (root, source) = (grid.run(&["mkdir"]).expect_text(), grid.get_path("source"));
    fs::create_dir(&source).unwrap();
    let build_name = |index: usize| format!("{index:0200}");
    (0..30).for_each(|it| fs::write(source.join(build_name(it)), it.to_string()).unwrap());
    let directory = format!("{root}/shots");
    grid.run(&["cp", "-r", source.to_str().unwrap(), &directory]).expect_text();
    let path = format!("{directory}/{}", build_name(29));
    [&root, &directory, &path].into_iter().for_each(|target| grid.wait_until_current(target));
    grid.kill_servers(&grid.list_servers()[..6]);
    let salvage_path = |path: &str| grid.run(&["salvage", path, "-", "--timeout=1s"]);
    let outcome = salvage_path(&path);
    assert_eq!(outcome.stdout, b"29");
    outcome.expect_failure(0, "looking up 'shots' in the salvaged version");
    salvage_path(&format!("{directory}/absent")).expect_failure(1, "no such file");
    salvage_path(&format!("{path}/child")).expect_failure(1, "not a directory");
}

#[test]
fn symbolic_link_and_directory_are_not_salvaged_as_files() {
    let grid = Grid::start_with_options(&["--no-manager"]);
    let (root, source) = (grid.run(&["mkdir"]).expect_text(), grid.get_path("source"));
    fs::create_dir(&source).unwrap();
    std::os::unix::fs::symlink("take2", source.join("latest")).unwrap();
    grid.run(&["cp", "-r", source.to_str().unwrap(), &format!("{root}/shots")]).expect_text();
    for (path, expected) in [("shots", "is a directory"), ("shots/latest", "is a symbolic link")] {
        grid.run(&["salvage", &format!("{root}/{path}"), "-"]).expect_failure(1, expected);
    }
}
