//! A directory's record is correct after a sync that has not finished it, or has not used its owning entry.

use std::fs::{self, Permissions};
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;

use crate::common::{Grid, wait_until};
use crate::harness::*;

/// Runs `sync_line`, moves `main:inbox` into the destination of another sync, and runs that with `--delete`.
fn assert_moved_directory_is_kept(sync_line: &str) {
    let grid = start_grid();
    write_file(&grid, "show/scene", "scene");
    write_file(&grid, "laptop/plate", "plate");
    run_lines(&grid, &["sync show main:show", "mkdir main:inbox", "ln main:inbox main:link"]);
    run_lines(&grid, &[sync_line, "mv main:inbox main:show/inbox"]);
    let outcome = run_line(&grid, "sync --delete show main:show");
    assert_eq!(list_names(&grid, "main:show"), "inbox scene", "the moved directory is deleted");
    outcome.expect_failure(3, "conflict");
}

#[test]
fn moved_destination_of_a_single_file_sync_is_not_deleted() {
    assert_moved_directory_is_kept("sync laptop/plate main:inbox");
}

#[test]
fn moved_directory_that_was_synced_through_a_link_is_not_deleted() {
    assert_moved_directory_is_kept("sync laptop main:link");
}

#[test]
fn moved_parent_of_a_destination_is_not_deleted() {
    assert_moved_directory_is_kept("sync laptop main:inbox/monday");
}

#[test]
fn parent_of_a_destination_can_be_synced_later_unless_it_has_moved() {
    let grid = start_grid();
    write_file(&grid, "laptop/inbox/monday/plate", "first");
    run_lines(&grid, &["sync laptop/inbox/monday main:laptop/inbox/monday"]);
    run_lines(&grid, &["sync laptop/inbox/monday main:inbox/monday"]);
    write_file(&grid, "laptop/inbox/monday/plate", "second");
    run_lines(&grid, &["sync laptop main:laptop", "mkdir main:show", "mv main:inbox main:show"]);
    grid.assert_contents("main:laptop/inbox/monday/plate", b"second");
    run_line(&grid, "sync laptop main:show").expect_failure(3, "conflict");
    grid.assert_contents("main:show/inbox/monday/plate", b"first");
}

#[test]
fn syncs_of_a_renamed_directory_and_of_its_parent_accept_the_files_of_each_other() {
    let grid = start_grid();
    write_file(&grid, "tree/draft/inner/scene", "first");
    run_lines(&grid, &["sync tree main:show", "mv main:show/draft main:show/shot"]);
    fs::rename(grid.get_path("tree/draft"), grid.get_path("tree/shot")).unwrap();
    write_file(&grid, "tree/shot/inner/scene", "second");
    run_line(&grid, "sync tree main:show").expect_failure(3, "conflict");
    for (index, path) in ["/shot", "", "/shot/inner", "/shot", ""].into_iter().enumerate() {
        write_file(&grid, "tree/shot/inner/scene", index.to_string());
        run_lines(&grid, &[&format!("sync tree{path} main:show{path}")]);
    }
    run_lines(&grid, &["mv main:show/shot main:moved"]);
    write_file(&grid, "tree/shot/inner/scene", "last");
    run_lines(&grid, &["sync tree/shot main:moved"]);
}

#[test]
fn directory_first_synced_through_an_alias_or_a_link_is_updated_through_its_parent() {
    let grid = start_grid();
    let write_scenes = |data| {
        for name in ["aliased", "linked"] {
            write_file(&grid, &format!("tree/{name}/scene"), data);
        }
    };
    write_scenes("first");
    run_lines(&grid, &["mkdir -p main:tree/aliased", "mkdir main:tree/linked"]);
    run_lines(&grid, &["alias add show main:tree/aliased", "ln main:tree/linked main:link"]);
    run_lines(&grid, &["sync tree/aliased show:", "sync tree/linked main:link"]);
    write_scenes("second");
    assert_changes(&grid, "tree main:tree", &["update aliased/scene", "update linked/scene"]);
    // That sync has recorded the owning entry, so a rename is detected.
    run_lines(&grid, &["mv main:tree/linked main:tree/renamed"]);
    fs::rename(grid.get_path("tree/linked"), grid.get_path("tree/renamed")).unwrap();
    write_file(&grid, "tree/renamed/scene", "another");
    run_line(&grid, "sync tree main:tree").expect_failure(3, "conflict");
    grid.assert_contents("main:tree/renamed/scene", b"second");
}

/// Kills `sync` with `arguments` once `condition` holds. A full socket blocks its first line of output, so it
/// finishes no directory with a new entry.
fn kill_sync(grid: &Grid, arguments: [&str; 2], condition: impl FnMut() -> bool) {
    let (mut writer, _reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let mut command = grid.build_command(&["sync", "-v", arguments[0], arguments[1]]);
    let mut child = command.stdout(OwnedFd::from(writer)).spawn().unwrap();
    wait_until("the first change is applied", condition);
    child.kill().unwrap();
    child.wait().unwrap();
}

#[test]
fn mode_that_a_killed_sync_has_restricted_follows_the_source_again() {
    let grid = start_grid();
    write_file(&grid, "tree/scene", "scene");
    let set_mode =
        |mode| fs::set_permissions(grid.get_path("tree"), Permissions::from_mode(mode)).unwrap();
    let get_output_mode =
        || grid.get_path("output").metadata().unwrap().permissions().mode() & 0o777;
    set_mode(0o755);
    run_lines(&grid, &["sync tree main:source", "sync tree main:copy", "sync main:source output"]);
    set_mode(0o700);
    fs::create_dir(grid.get_path("tree/marker")).unwrap();
    run_lines(&grid, &["sync tree main:source"]);
    kill_sync(&grid, ["tree", "main:copy"], || list_names(&grid, "main:copy").contains("marker"));
    kill_sync(&grid, ["main:source", "output"], || grid.get_path("output/marker").exists());
    assert_eq!(get_output_mode(), 0o700);
    set_mode(0o755);
    run_lines(&grid, &["sync tree main:source", "sync tree main:copy", "sync main:source output"]);
    assert_eq!(get_output_mode(), 0o755);
    assert_changes(&grid, "tree main:copy", &[]);
}

#[test]
fn new_root_below_a_renamed_directory_is_updated_through_its_ancestor() {
    let grid = start_grid();
    fs::create_dir_all(grid.get_path("tree/draft")).unwrap();
    run_lines(&grid, &["sync tree main:show", "mv main:show/draft main:show/shot"]);
    fs::rename(grid.get_path("tree/draft"), grid.get_path("tree/shot")).unwrap();
    run_lines(&grid, &["sync tree main:show"]);
    for path in ["shot/take", "shot/day/take"] {
        write_file(&grid, &format!("tree/{path}/scene"), "first");
        run_lines(&grid, &[&format!("sync tree/{path} main:show/{path}")]);
        write_file(&grid, &format!("tree/{path}/scene"), "second");
        assert_changes(&grid, "tree main:show", &[&format!("update {path}/scene")]);
    }
}
