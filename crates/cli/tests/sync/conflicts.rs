//! A sync destroys nobody's changes.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::*;

#[test]
fn changed_files_on_a_grid_are_refused_unless_forced() {
    let (grid, names) = (start_grid(), ["created", "replaced", "written"]);
    for name in ["named", "replaced", "written"] {
        write_file(&grid, &format!("tree/{name}"), "first");
    }
    write_file(&grid, "input", "input");
    run_lines(
        &grid,
        &[
            "sync tree main:",
            "put - main:created",
            "cp input main:replaced",
            "write main:written --offset 0",
            "version keep main:named --name approved",
        ],
    );
    run_line(&grid, "sync tree main:").expect_failure(3, "refused entries: 2");
    for name in names.iter().chain(&["named"]) {
        write_file(&grid, &format!("tree/{name}"), "later");
    }
    let errors = run_line(&grid, "sync tree main:").expect_failure(1, "failed entries: 3");
    grid.assert_contents("main:named", b"later");
    for name in names {
        assert!(errors.contains(&format!("'{name}': conflict")), "{errors}");
        grid.assert_contents(&format!("main:{name}"), b"input");
    }
    assert_changes(
        &grid,
        "tree main: --force",
        &["update created", "update replaced", "update written"],
    );
    grid.assert_contents("main:written", b"later");
    assert_eq!(run_line(&grid, "get main:written - --at-version 2").expect_text(), "input");
}

#[test]
fn changed_local_files_are_neither_replaced_nor_deleted() {
    let grid = start_grid();
    run_lines(
        &grid,
        &["mkdir main:old", "put - main:old/file", "put - main:file", "sync main: output"],
    );
    for name in ["output/file", "output/old/file"] {
        overwrite_range(&grid, name, 0, b"local");
    }
    write_file(&grid, "output/created", "local");
    run_lines(&grid, &["rm -r main:old", "write main:file --offset 1", "put - main:created"]);
    run_line(&grid, "sync main: output --delete").expect_failure(3, "refused entries: 3");
    for name in ["output/created", "output/file", "output/old/file"] {
        assert_eq!(fs::read(grid.get_path(name)).unwrap(), b"local");
    }
    assert_changes(
        &grid,
        "main: output --delete --force",
        &["delete old/", "update created", "update file"],
    );
}

#[test]
fn first_sync_adopts_an_earlier_copy() {
    let grid = start_grid();
    write_file(&grid, "tree/changed", "first");
    write_file(&grid, "tree/equal", "equal");
    run_line(&grid, "cp -r tree main:").expect_text();
    write_file(&grid, "tree/changed", "later");
    run_line(&grid, "sync tree main:tree").expect_failure(3, "refused entries: 1");
    run_line(&grid, "sync tree main:tree --force").expect_failure(0, "copied: 5 B");
    grid.assert_contents("main:tree/changed", b"later");
    assert_eq!(run_line(&grid, "get main:tree/changed - --at-version 1").expect_text(), "first");
}

#[test]
fn only_delete_removes_entries_and_the_trash_restores_them() {
    let grid = start_grid();
    write_file(&grid, "tree/file", "data");
    run_lines(&grid, &["mkdir main:old", "put - main:old/file", "put - main:extra"]);
    assert_changes(&grid, "tree main:", &["create file"]);
    run_line(&grid, "sync tree main: --delete").expect_failure(3, "refused entries: 2");
    assert_changes(&grid, "tree main: --delete --force", &["delete extra", "delete old/"]);
    assert_eq!(run_line(&grid, "ls main:").expect_text(), "file");
    run_lines(&grid, &["trash restore main:old", "trash restore main:extra"]);
    grid.assert_contents("main:old/file", b"input");
    grid.assert_contents("main:extra", b"input");
}

#[test]
fn copy_that_a_user_has_renamed_over_another_is_refused() {
    let grid = start_grid();
    write_file(&grid, "tree/file", "draft");
    write_file(&grid, "other/file", "final");
    run_lines(
        &grid,
        &["sync tree main:tree", "sync other main:other", "mv main:other/file main:tree/file"],
    );
    run_line(&grid, "sync tree main:tree").expect_failure(3, "refused entries: 1");
    grid.assert_contents("main:tree/file", b"final");
}

#[test]
fn edit_of_a_hard_linked_copy_is_refused_despite_an_equal_size_and_time() {
    let (grid, mut data) = (start_grid(), crate::common::generate_data(3 << 20));
    data[5000..2_000_000].fill(0);
    let link_file = |name: &str| {
        fs::hard_link(grid.get_path(name), grid.get_path(&format!("{name}-link"))).unwrap()
    };
    let names = ["edited", "linked", "unedited"];
    names.iter().for_each(|name| write_file(&grid, &format!("tree/{name}"), &data));
    link_file("tree/linked");
    run_lines(&grid, &["sync tree main:", "sync main: output"]);
    link_file("output/edited");
    link_file("output/unedited");
    for name in ["output/edited", "output/linked"] {
        overwrite_range(&grid, name, 0, b"local");
    }
    run_line(&grid, "sync main: output").expect_failure(1, "failed entries: 3");
    for name in names {
        run_line(&grid, &format!("write main:{name} --offset 0")).expect_text();
    }
    run_line(&grid, "sync main: output").expect_failure(1, "failed entries: 3");
    let read_prefix = |name| fs::read(grid.get_path("output").join(name)).unwrap()[..5].to_vec();
    assert_eq!(names.map(read_prefix), [b"local", b"local", b"input"]);
}

#[test]
fn temporary_hard_link_is_no_conflict_but_a_change_of_contents_or_attributes_is() {
    let (grid, names) = (start_grid(), ["attribute", "contents", "mode", "unchanged"]);
    names.iter().for_each(|name| write_file(&grid, &format!("tree/{name}"), "first"));
    run_lines(&grid, &["sync tree main:", "sync main: output"]);
    for name in names {
        fs::hard_link(grid.get_path("output").join(name), grid.get_path("link")).unwrap();
        fs::remove_file(grid.get_path("link")).unwrap();
        run_line(&grid, &format!("write main:{name} --offset 0")).expect_text();
    }
    xattr::set(grid.get_path("output/attribute"), "user.note", b"local").unwrap();
    overwrite_range(&grid, "output/contents", 0, b"local");
    fs::set_permissions(grid.get_path("output/mode"), PermissionsExt::from_mode(0o700)).unwrap();
    run_line(&grid, "sync main: output").expect_failure(1, "failed entries: 3");
    let read_file = |name| fs::read(grid.get_path("output").join(name)).unwrap();
    assert_eq!(names.map(read_file), [b"first", b"local", b"first", b"input"]);
}

#[test]
fn differing_file_without_a_record_is_refused() {
    let grid = start_grid();
    write_file(&grid, "scene", "synced");
    write_file(&grid, "work", "work");
    run_lines(&grid, &["sync scene main:", "sync main: output", "cp work main:scene"]);
    run_line(&grid, "sync scene main:").expect_failure(3, "refused entries: 1");
    grid.assert_contents("main:scene", b"work");

    write_file(&grid, "output/renders/frame", "local work");
    run_lines(&grid, &["mkdir main:renders", "put - main:renders/frame"]);
    run_line(&grid, "sync main: output").expect_failure(1, "failed entries: 1");
    // Another user has no records.
    fs::remove_dir_all(grid.get_path("user-config/truckee/sync")).unwrap();
    run_line(&grid, "sync main: output").expect_failure(3, "refused entries: 1");
    assert_eq!(fs::read(grid.get_path("output/renders/frame")).unwrap(), b"local work");
}

#[test]
fn file_that_leaves_the_destination_during_its_update_is_not_changed() {
    let (grid, size) = (start_grid(), 48 << 20);
    write_file(&grid, "tree/plate", "approved");
    run_lines(&grid, &["sync tree main:incoming"]);
    write_file(&grid, "tree/plate", crate::common::generate_data(size));
    let child = grid.build_command(&["sync", "tree", "main:incoming"]).spawn().unwrap();
    let io_path = format!("/proc/{}/io", child.id());
    let count_read_bytes =
        || fs::read_to_string(&io_path).ok()?.split_whitespace().nth(1)?.parse::<usize>().ok();
    // A process that has exited keeps its counters until it is reaped.
    crate::common::wait_until("the upload has begun", || count_read_bytes() >= Some(size / 8));
    let signal_sync = |signal| _ = kill_process(Pid::from_child(&child), signal);
    signal_sync(Signal::STOP);
    run_lines(&grid, &["mv main:incoming/plate main:approved"]);
    let moved_contents = run_line(&grid, "get main:approved -").expect_bytes();
    signal_sync(Signal::CONT);
    child.wait_with_output().unwrap();
    grid.assert_contents("main:approved", &moved_contents);
}

#[test]
fn replaced_extended_attributes_stay_as_a_version() {
    let grid = start_grid();
    write_file(&grid, "tree/plate", "pixels");
    let sync_attribute = |value: &str| {
        xattr::set(grid.get_path("tree/plate"), "user.review", value.as_bytes()).unwrap();
        run_lines(&grid, &["sync tree main:"]);
    };
    let restore_attribute = || {
        let listing: serde_json::Value =
            run_line(&grid, "version list main:plate --json").expect_json();
        let line = format!("version restore main:plate {}", listing["versions"][0]["version"]);
        run_lines(&grid, &[&line, "sync main: output"]);
        xattr::get(grid.get_path("output/plate"), "user.review").unwrap().unwrap()
    };
    sync_attribute("draft");
    run_lines(&grid, &["snapshot create first"]);
    sync_attribute("approved");
    run_lines(&grid, &["snapshot restore first main:"]);
    assert_eq!(restore_attribute(), b"approved");
    xattr::set(grid.get_path("tree/plate"), "user.review", b"rejected").unwrap();
    run_lines(&grid, &["sync tree main: --force"]);
    assert_eq!(restore_attribute(), b"approved");
}

#[test]
fn local_copy_that_is_extended_with_zeros_is_refused() {
    let grid = start_grid();
    run_lines(&grid, &["create main:image --size 8192", "sync main: output"]);
    let file = open_file(&grid, "output/image");
    let modification_time = file.metadata().unwrap().modified().unwrap();
    file.set_len(16384).and_then(|()| file.set_modified(modification_time)).unwrap();
    run_line(&grid, "sync main: output").expect_failure(3, "refused entries: 1");
    run_lines(&grid, &["sync main: output --force"]);
    assert_eq!(fs::read(grid.get_path("output/image")).unwrap(), [0; 8192]);
}

#[test]
fn files_of_a_moved_directory_are_neither_deleted_nor_overwritten() {
    let grid = start_grid();
    for name in ["show/scene", "delivery/deep/final", "delivery/deep/notes"] {
        write_file(&grid, name, name);
    }
    run_lines(
        &grid,
        &[
            "sync show main:show",
            "sync delivery main:incoming",
            "mv main:incoming main:show/delivery",
        ],
    );
    run_line(&grid, "sync --delete show main:show").expect_failure(3, "conflict");
    write_file(&grid, "show/delivery/deep/new", "new");
    run_lines(&grid, &["sync show main:show"]);
    // The directory has been synced at its new path, which must not adopt its other files.
    run_line(&grid, "sync --delete show main:show").expect_failure(3, "conflict");
    write_file(&grid, "show/delivery/deep/final", "other");
    run_line(&grid, "sync show main:show").expect_failure(3, "conflict");
    grid.assert_contents("main:show/delivery/deep/final", b"delivery/deep/final");
    run_lines(&grid, &["sync --force show main:show", "mv main:show main:renamed"]);
    write_file(&grid, "show/delivery/deep/final", "later");
    run_lines(&grid, &["sync show main:renamed"]);
    grid.assert_contents("main:renamed/delivery/deep/final", b"later");
}

#[test]
fn changed_attributes_and_mode_of_a_local_directory_are_not_reverted() {
    let grid = start_grid();
    write_file(&grid, "tree/shots/scene", "scene");
    let [source, copy] = ["tree/shots", "output/shots"].map(|path| grid.get_path(path));
    let set_mode = |path, mode| {
        std::fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(mode)).unwrap()
    };
    let lines = ["sync tree main:", "sync main: output"];
    xattr::set(&source, "user.status", b"draft").unwrap();
    set_mode(&source, 0o705);
    run_lines(&grid, &lines);
    xattr::remove(&source, "user.status").unwrap();
    set_mode(&source, 0o750);
    run_lines(&grid, &lines);
    assert_eq!(xattr::get(&copy, "user.status").unwrap(), None);

    xattr::set(&copy, "user.status", b"approved").unwrap();
    run_line(&grid, lines[1]).expect_failure(3, "conflict");
    xattr::remove(&copy, "user.status").unwrap();
    set_mode(&copy, 0o700);
    run_line(&grid, lines[1]).expect_failure(3, "conflict");
    run_lines(&grid, &["sync --force main: output"]);
    assert_equal_trees(&grid, "tree", "output");
}
