//! Writes an archive with the current code. `docs/contributing.md` says when that is allowed.

use std::fs;
use std::time::Duration;

use futures::future::join_all;
use rustix::process::Signal;
use truckee_client::{Edit, Error, ExtendedAttributes, LeaseMode};
use truckee_directory::{Directories, FileKind, NewEntry, Precondition};
use truckee_server::ServerOptions;

use crate::common::Grid;
use crate::contents::*;
use crate::{fetch_capability, move_share, run_script, start_empty_grid, wait_until_verified};

const MAX_ARCHIVE_BYTES: u64 = 1_600_000;
/// Above the duration of a checkpoint round.
const CHECKPOINT_MARGIN: Duration = Duration::from_secs(10);

/// The logs are preallocated, so their zeros become holes first.
const ARCHIVE_SCRIPT: &str = r#"
    for log in servers/*/data/log; do fallocate --dig-holes "$log"; done
    rm -f manager.address manager.log manager.pid manager.repair-delay servers/*/server.log \
        servers/*/server.pid
    rm -rf user-cache
    mkdir -p "$(dirname "$1")"
    XZ_OPT=-9e tar --create --xz --sparse --sort=name --owner=0 --group=0 --numeric-owner --file "$1" *
"#;

/// `$1` is the binary. The mount keeps the contents that the redirection replaces.
const SAVE_SCRIPT: &str = r#"
    mkdir mount_point
    "$1" --config client.toml mount @files/saves.write mount_point --trash-retention=100years &
    until mountpoint -q mount_point; do sleep 1; done
    echo 'take two' > mount_point/saved.txt
    kill $! && wait $!
    rmdir mount_point
"#;

fn save_output(grid: &Grid, path: &str, arguments: &[&str]) {
    fs::write(grid.get_path(path), grid.run(arguments).expect_bytes()).unwrap();
}

fn create_file(grid: &Grid, file: &StoredFile) {
    let (size, target) = (file.size.to_string(), file.get_target());
    let arguments = [&["create", "--size", &size], file.encoding_options].concat();
    save_output(grid, &file.get_capability_path("write"), &arguments);
    save_output(grid, &file.get_capability_path("read"), &["cap", &target, "--read"]);
    save_output(grid, &file.get_capability_path("verify"), &["cap", &target, "--verify"]);
    for write in file.checkpointed_writes {
        write.apply(grid, &target);
    }
    wait_until_verified(grid, &target);
}

fn run_commands(grid: &Grid, commands: &[&[&str]]) {
    for arguments in commands {
        grid.run(arguments).expect_text();
    }
}

/// Pauses four servers during the last write, so that it stays one acceptance short of a quorum.
fn create_uncommitted_proposal(grid: &Grid, capability_path: &str) {
    save_output(grid, capability_path, &["create"]);
    let text = fs::read_to_string(grid.get_path(capability_path)).unwrap();
    let target = format!("@{capability_path}");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let file = grid.connect_client().open_file(&text.parse().unwrap()).await.unwrap();
        file.write(0, COMMITTED_WRITE.build_data()).await.unwrap();
        wait_until_verified(grid, &target);
        grid.signal_servers(&grid.list_share_servers(&target)[..4], Signal::STOP);
        let result = file.write(0, UNCOMMITTED_WRITE.build_data()).await;
        assert!(matches!(result, Err(Error::Indeterminate { .. })), "{result:?}");
    });
}

/// Leaves a proposal without its writer, and reads the file so that the servers certify a root.
fn create_certified_root(grid: &Grid) {
    create_uncommitted_proposal(grid, RECOVERED_CAPABILITY_PATH);
    grid.signal_servers(&grid.list_servers(), Signal::CONT);
    let target = format!("@{RECOVERED_CAPABILITY_PATH}");
    grid.assert_contents(&target, &UNCOMMITTED_WRITE.build_data());
    wait_until_verified(grid, &target);
}

/// Replaces `TRASHED_TEXT` with `NOTES_TEXT` in place, through a mount.
fn create_saved_file(grid: &Grid) {
    save_output(grid, "files/saves.write", &["mkdir"]);
    grid.run(&["alias", "add", "saves", "@files/saves.write"]).expect_text();
    grid.run_with_input(&["put", "-", SAVED_TARGET], TRASHED_TEXT).expect_text();
    run_script(grid, SAVE_SCRIPT, env!("CARGO_BIN_EXE_truckee"));
}

fn set_attribute(grid: &Grid, value: &'static [u8]) {
    let capability = fetch_capability(grid, HISTORY_TARGET);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = grid.connect_client();
        let update = |attributes: &mut ExtendedAttributes| {
            attributes.insert(ATTRIBUTE_NAME.into(), value.into());
            Ok(())
        };
        let file = client.open_file(&capability).await.unwrap();
        file.commit(Edit::new().update_extended_attributes(update)).await.unwrap();
        client.flush_requests().await;
    });
}

fn create_snapshot(grid: &Grid, name: &str) {
    grid.run(&["--config", "manager.toml", "snapshot", "create", name]).expect_text();
}

/// Creates the first snapshot, and everything that precedes it.
fn create_history(grid: &Grid) {
    fs::write(grid.get_path(SYNC_SOURCE_PATH), NOTES_TEXT).unwrap();
    run_commands(
        grid,
        &[
            &["alias", "create", "history"],
            &["create", HISTORY_TARGET],
            &["sync", SYNC_SOURCE_PATH, "history:"],
            &["admin", "credential", "issue", "freelancer", "--expires", "2999-01-01"],
        ],
    );
    grid.run_with_input(&["put", "-", PURGED_TARGET], TRASHED_TEXT).expect_text();
    HISTORY_WRITES[0].apply(grid, HISTORY_TARGET);
    set_attribute(grid, ATTRIBUTE_VALUES[0]);
    grid.run(&["version", "keep", HISTORY_TARGET, "--name", VERSION_NAME]).expect_text();
    set_attribute(grid, ATTRIBUTE_VALUES[1]);
    HISTORY_WRITES[1].apply(grid, HISTORY_TARGET);
    create_snapshot(grid, SNAPSHOT_NAMES[0]);
    let purged = fetch_capability(grid, PURGED_TARGET).expose_text();
    run_commands(grid, &[&["rm", PURGED_TARGET, "--trash-retention=0s"], &["ls", "history:"]]);
    drop(grid.run_until(&["stat", &purged], 1, "deleted"));
}

fn create_busy_directory(grid: &Grid) {
    save_output(grid, BUSY_CAPABILITY_PATH, &["mkdir"]);
    let root = fetch_capability(grid, &format!("@{BUSY_CAPABILITY_PATH}"));
    let capability = fetch_capability(grid, "main:shots/notes.txt");
    let link = NewEntry { kind: FileKind::File, capability, is_owner: false };
    let writer_count = 3;
    let insert_links = async |first_index| {
        let client = grid.connect_client();
        let directories = Directories::new(client.clone(), Default::default());
        let directory = directories.open_root(&root).await.unwrap();
        for index in (first_index..BUSY_ENTRY_COUNT).step_by(writer_count) {
            let name = format!("{index:02}");
            directory.insert_entry(name.as_bytes(), &link, Precondition::Absent).await.unwrap();
        }
        client.flush_requests().await;
    };
    tokio::runtime::Runtime::new().unwrap().block_on(join_all((0..writer_count).map(insert_links)));
}

#[test]
#[ignore = "writes an archive to the absolute path in TRUCKEE_ARCHIVE_PATH"]
fn generate_archive() {
    let archive_path = std::env::var("TRUCKEE_ARCHIVE_PATH").unwrap();
    assert!(!fs::exists(&archive_path).unwrap(), "{archive_path} exists and must not be replaced");
    let grid = start_empty_grid();
    fs::create_dir(grid.get_path("files")).unwrap();
    create_file(&grid, &MOVED_FILE);
    let drained_server = move_share(&grid, &MOVED_FILE.get_target());
    run_commands(
        &grid,
        &[
            &["admin", "undrain", &drained_server],
            &["local", "down", "."],
            &["local", "up", ".", "--no-manager"],
        ],
    );
    let (logged_files, checkpointed_files): (Vec<_>, Vec<_>) =
        FILES.iter().partition(|file| file.checkpointed_writes.is_empty());
    for file in checkpointed_files.iter().filter(|file| file.name != MOVED_FILE.name) {
        create_file(&grid, file);
    }
    run_commands(&grid, &[&["alias", "create", "main"], &["mkdir", "main:shots"]]);
    grid.run_with_input(&["put", "-", "main:shots/notes.txt"], NOTES_TEXT).expect_text();
    grid.run_with_input(&["put", "-", "main:trashed.txt"], TRASHED_TEXT).expect_text();
    save_output(&grid, DELETED_CAPABILITY_PATH, &["create"]);
    save_output(&grid, TOMBSTONED_CAPABILITY_PATH, &["create"]);
    let tombstoned = grid.run(&["cap", &format!("@{TOMBSTONED_CAPABILITY_PATH}"), "--verify"]);
    run_commands(
        &grid,
        &[
            &["ln", "--read-only", "main:shots/notes.txt", "main:link"],
            &["ln", "-s", SYMLINK_TARGET, "main:symlink"],
            &["delete", &format!("@{DELETED_CAPABILITY_PATH}")],
            &["admin", "tombstone", &tombstoned.expect_text(), "--force"],
            &["admin", "credential", "issue", "former-client"],
            &["admin", "credential", "revoke", "former-client"],
        ],
    );
    create_saved_file(&grid);
    create_certified_root(&grid);
    create_busy_directory(&grid);
    create_history(&grid);
    std::thread::sleep(ServerOptions::default().store.checkpoint_interval + CHECKPOINT_MARGIN);

    // With the default retention, a later `ls` would purge the entry.
    grid.run(&["rm", "main:trashed.txt", "--trash-retention=100years"]).expect_text();
    run_script(&grid, "grep -rq '\"submit\"' servers/*/access-log", "");
    HISTORY_WRITES[2].apply(&grid, HISTORY_TARGET);
    create_snapshot(&grid, SNAPSHOT_NAMES[1]);
    HISTORY_WRITES[3].apply(&grid, HISTORY_TARGET);
    wait_until_verified(&grid, HISTORY_TARGET);
    logged_files.iter().for_each(|file| create_file(&grid, file));
    for file in &FILES {
        for write in file.logged_writes {
            write.apply(&grid, &file.get_target());
        }
        wait_until_verified(&grid, &file.get_target());
        save_output(&grid, &file.get_status_path(), &["stat", &file.get_target(), "--json"]);
    }
    let leased = grid.run_with_input(&["put", "-"], NOTES_TEXT).expect_text();
    fs::write(grid.get_path(LEASED_CAPABILITY_PATH), &leased).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _lease = runtime.block_on(async {
        let file = grid.connect_client().open_file(&leased.parse().unwrap()).await.unwrap();
        file.acquire_lease(LeaseMode::Exclusive).await.unwrap()
    });
    let servers = grid.list_servers();
    create_uncommitted_proposal(&grid, UNCOMMITTED_CAPABILITY_PATH);
    grid.kill_servers(&servers);
    run_script(&grid, ARCHIVE_SCRIPT, &archive_path);
    let archive_bytes = fs::metadata(&archive_path).unwrap().len();
    assert!(archive_bytes <= MAX_ARCHIVE_BYTES, "the archive has {archive_bytes} bytes");
}
