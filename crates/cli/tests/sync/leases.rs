//! `sync`, `recode` and `snapshot restore` leave alone what another client has locked.

use truckee_client::{Client, Lease, LeaseMode};

use crate::common::{Grid, Outcome, generate_data};
use crate::harness::*;
use crate::restores::run_with_pause;

/// A shared lease of another client, as an open SQLite database has.
pub struct SharedLock {
    lease: Lease,
    _client: Client,
    runtime: tokio::runtime::Runtime,
}

impl SharedLock {
    pub fn acquire(grid: &Grid, target: &str) -> Self {
        let capability = run_line(grid, &format!("cap {target} --write")).expect_text();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let (lease, _client) = runtime.block_on(async {
            let client = grid.connect_client();
            let file = client.open_file(&capability.parse().unwrap()).await.unwrap();
            (file.acquire_lease(LeaseMode::Shared).await.unwrap(), client)
        });
        Self { lease, _client, runtime }
    }

    pub fn release(self) {
        self.runtime.block_on(self.lease.release());
    }
}

#[test]
fn recode_and_sync_replace_no_file_with_a_shared_lock() {
    let grid = start_grid();
    for name in ["db", "db-wal", "other"] {
        write_file(&grid, &format!("tree/{name}"), generate_data(1 << 20));
    }
    run_lines(&grid, &["sync tree main:"]);
    let (lock, file_ids) = (SharedLock::acquire(&grid, "main:db"), || {
        ["db", "db-wal"].map(|name| get_status(&grid, &format!("main:{name}"))["file_id"].clone())
    });
    let expected_ids = file_ids();
    run_line(&grid, "recode -r main: --profile archive").expect_failure(1, "failed entries: 2");
    run_line(&grid, "sync tree main: --profile archive").expect_failure(3, "refused entries: 2");
    assert_eq!(file_ids(), expected_ids);
    lock.release();
    run_line(&grid, "recode -r main: --profile archive").expect_failure(0, "recoded files: 2");
}

#[test]
fn sync_deletes_nothing_beside_or_above_a_locked_file() {
    let grid = start_grid();
    for name in ["kept/journal", "kept/lock", "removed/deep/lock", "unused/file"] {
        write_file(&grid, &format!("tree/{name}"), name);
    }
    run_lines(&grid, &["sync tree main:"]);
    std::fs::remove_dir_all(grid.get_path("tree")).unwrap();
    write_file(&grid, "tree/kept/lock", "kept/lock");
    run_lines(&grid, &["sync tree main:"]);
    let locks =
        ["main:kept/lock", "main:removed/deep/lock"].map(|it| SharedLock::acquire(&grid, it));
    run_line(&grid, "sync tree main: --delete --force").expect_failure(1, "'lock' in the same");
    assert_eq!(list_names(&grid, "main:"), "kept removed");
    assert_eq!(list_names(&grid, "main:kept"), "journal lock");
    locks.into_iter().for_each(SharedLock::release);
    assert_changes(&grid, "tree main: --delete", &["delete kept/journal", "delete removed/"]);
}

#[test]
fn restore_changes_neither_a_locked_file_nor_its_journal() {
    let grid = start_grid();
    write_file(&grid, "later", "later");
    run_lines(
        &grid,
        &["put - main:db", "put - main:db-wal", "put - main:scene", "snapshot create first"],
    );
    run_lines(&grid, &["put later main:db-wal", "cp later main:scene"]);
    let locks = ["main:db", "main:scene"].map(|target| SharedLock::acquire(&grid, target));
    run_line(&grid, "snapshot restore first main:").expect_failure(1, "failed entries: 2");
    assert_eq!(list_names(&grid, "main:"), "db db-wal scene");
    grid.assert_contents("main:db-wal", b"later");
    grid.assert_contents("main:scene", b"later");
    locks.into_iter().for_each(SharedLock::release);
    run_lines(&grid, &["snapshot restore first main:"]);
    grid.assert_contents("main:scene", b"input");
}

#[test]
fn restore_removes_nothing_beside_or_above_a_locked_file() {
    let grid = start_grid();
    run_lines(&grid, &["mkdir main:data", "put - main:data/lock", "snapshot create first"]);
    run_lines(&grid, &["put - main:data/journal", "mkdir main:new", "put - main:new/lock"]);
    for (target, message) in [("data", "'lock' in the same"), ("new", "'./new'")] {
        let lock = SharedLock::acquire(&grid, &format!("main:{target}/lock"));
        run_line(&grid, "snapshot restore first main:").expect_failure(1, message);
        assert_eq!(list_names(&grid, "main:"), "data new");
        assert_eq!(list_names(&grid, "main:data").contains("journal"), target == "data");
        lock.release();
    }
    run_lines(&grid, &["snapshot restore first main:"]);
    assert_eq!(list_names(&grid, "main:"), "data");
}

#[test]
fn sync_neither_replaces_a_locked_link_nor_deletes_beside_it() {
    let grid = start_grid();
    write_file(&grid, "tree/a", "first");
    write_file(&grid, "tree/links/journal", "journal");
    std::fs::hard_link(grid.get_path("tree/a"), grid.get_path("tree/links/b")).unwrap();
    run_lines(&grid, &["sync tree main:"]);
    let lock = SharedLock::acquire(&grid, "main:links/b");
    std::fs::remove_file(grid.get_path("tree/links/journal")).unwrap();
    run_line(&grid, "sync --delete tree main:").expect_failure(3, "'b' in the same");
    std::fs::remove_file(grid.get_path("tree/links/b")).unwrap();
    write_file(&grid, "tree/links/b", "saved by rename");
    run_line(&grid, "sync tree main:").expect_failure(3, "refused entries: 1");
    grid.assert_contents("main:links/b", b"first");
    lock.release();
}

#[test]
fn sync_deletes_no_directory_above_a_locked_link() {
    let grid = start_grid();
    write_file(&grid, "tree/library/db", "db");
    std::fs::create_dir(grid.get_path("tree/old")).unwrap();
    run_lines(&grid, &["sync tree main:"]);
    std::fs::hard_link(grid.get_path("tree/library/db"), grid.get_path("tree/old/db")).unwrap();
    run_lines(&grid, &["sync tree main:"]);
    assert!(run_line(&grid, "ls -l main:old").expect_text().contains(" link "));
    std::fs::remove_dir_all(grid.get_path("tree/old")).unwrap();
    let lock = SharedLock::acquire(&grid, "main:old/db");
    let outcome = run_line(&grid, "sync --delete tree main:");
    lock.release();
    assert_eq!(
        list_names(&grid, "main:"),
        "library old",
        "the directory above the locked link is removed"
    );
    assert_ne!(outcome.exit_code, Some(0));
    run_lines(&grid, &["sync --delete tree main:"]);
    assert_eq!(list_names(&grid, "main:"), "library");
}

/// Runs `line`, which removes all but `main:lock`, and locks that file after the first removal.
pub fn lock_during_removals(grid: &Grid, line: &str) -> Outcome {
    // It exceeds the number of directories that `sync` removes at once.
    const DIRECTORY_COUNT: usize = 40;
    write_file(grid, "tree/lock", "lock");
    run_lines(grid, &["sync tree main:", "snapshot create first"]);
    for index in 0..DIRECTORY_COUNT {
        std::fs::create_dir_all(grid.get_path(&format!("extra/{index}"))).unwrap();
    }
    run_lines(grid, &["sync extra main:"]);
    let has_removal = || list_names(grid, "main:").split(' ').count() <= DIRECTORY_COUNT;
    let mut lock = None;
    run_with_pause(grid, line, has_removal, || lock = Some(SharedLock::acquire(grid, "main:lock")))
}

#[test]
fn lock_that_is_taken_during_the_removals_beside_it_is_reported() {
    for line in ["sync -v --delete tree main:", "snapshot restore first main:"] {
        lock_during_removals(&start_grid(), line).expect_failure(1, "are in the trash");
    }
}
