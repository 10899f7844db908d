//! `sync --delete` removes only copies, and only after all of the source is copied.

use std::fs;

use crate::harness::*;

#[test]
fn old_names_stay_until_the_new_ones_are_copied() {
    let grid = start_grid();
    write_file(&grid, "tree/old/scene", "scene");
    write_file(&grid, "tree/slot/scene", "scene");
    write_file(&grid, "tree/take", "take");
    run_lines(&grid, &["sync tree main:", "put - main:new"]);
    fs::rename(grid.get_path("tree/old/scene"), grid.get_path("tree/new")).unwrap();
    for name in ["tree/old", "tree/slot"] {
        fs::remove_dir_all(grid.get_path(name)).unwrap();
    }
    write_file(&grid, "tree/slot", "file");
    fs::remove_file(grid.get_path("tree/take")).unwrap();
    write_file(&grid, "tree/take/child", "child");
    run_line(&grid, "sync tree main: --delete").expect_failure(1, "'old/' is not deleted");
    grid.assert_contents("main:old/scene", b"scene");
    grid.assert_contents("main:slot/scene", b"scene");
    grid.assert_contents("main:take", b"take");

    // A FIFO has no data, so its failure prevents no removal.
    nix::unistd::mkfifo(&grid.get_path("tree/fifo"), nix::sys::stat::Mode::S_IRWXU).unwrap();
    run_lines(&grid, &["rm main:new"]);
    run_line(&grid, "sync tree main: --delete").expect_failure(1, "failed entries: 1");
    assert_eq!(list_names(&grid, "main:"), "new slot take");
    grid.assert_contents("main:slot", b"file");
}

#[test]
fn files_without_a_record_are_deleted_only_with_force() {
    let grid = start_grid();
    for name in ["edited/a", "edited/b", "saved"] {
        write_file(&grid, &format!("tree/{name}"), name);
    }
    run_lines(&grid, &["sync tree main:source", "sync tree main:copy", "sync main:source output"]);
    write_file(&grid, "work", "work");
    run_lines(&grid, &["cp work main:copy/saved", "cp work main:copy/edited/b"]);
    write_file(&grid, "output/edited/b", "work");
    fs::rename(grid.get_path("work"), grid.get_path("output/renamed")).unwrap();
    fs::remove_file(grid.get_path("output/saved")).unwrap();
    run_lines(&grid, &["rm -r main:source/edited main:source/saved"]);
    for destination in ["main:copy", "output"] {
        run_line(&grid, &format!("sync main:source {destination} --delete"))
            .expect_failure(3, "refused entries: 2");
    }
    assert_eq!(list_names(&grid, "main:copy"), "edited saved");
    for name in ["edited/a", "edited/b", "renamed"] {
        assert!(grid.get_path("output").join(name).exists(), "{name}");
    }
    let arguments = "main:source output --delete --force";
    assert_changes(&grid, arguments, &["delete edited/", "delete renamed"]);
}

#[test]
fn configuration_directory_is_neither_copied_nor_deleted() {
    let grid = start_grid();
    write_file(&grid, "user-config/notes", "notes");
    run_line(&grid, "sync user-config main:").expect_failure(0, "'truckee' is skipped");
    assert_eq!(list_names(&grid, "main:"), "notes");
    run_lines(&grid, &["alias create project", "put - project:scene"]);
    run_lines(&grid, &["sync main: user-config --delete --force", "mkdir main:empty"]);
    fs::create_dir(grid.get_path("home")).unwrap();
    fs::rename(grid.get_path("user-config"), grid.get_path("home/config")).unwrap();
    std::os::unix::fs::symlink("home/config", grid.get_path("user-config")).unwrap();
    run_line(&grid, "sync main:empty home --delete --force").expect_failure(1, "has the aliases");
    grid.assert_contents("project:scene", b"input");
}

#[test]
fn dry_run_lists_the_file_that_a_directory_replaces() {
    let grid = start_grid();
    write_file(&grid, "output/notes", "notes");
    run_lines(&grid, &["mkdir main:notes"]);
    let plan = run_line(&grid, "sync --force --dry-run main: output").expect_text();
    assert!(plan.contains("delete notes\n"), "{plan}");
}

/// No output marks the time at which the probe file exists, so `create` leaves it instead of a kill.
#[test]
fn sync_removes_the_probe_file_of_a_killed_run() {
    let grid = start_grid();
    write_file(&grid, "tree/scene", "scene");
    run_lines(&grid, &["create main:.truckee-partial-1f", "sync --delete tree main:"]);
    assert_eq!(list_names(&grid, "main:"), "scene");
    run_lines(&grid, &["put - main:.truckee-partial-2f"]);
    run_line(&grid, "sync --delete tree main:").expect_failure(3, "conflict");
}
