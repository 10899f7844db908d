//! Names that share a file in the source share one in the copy.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::os::unix::process::CommandExt;

use rustix::process::{Resource, Rlimit, setrlimit};

use crate::harness::*;

#[test]
fn hard_links_follow_edits_and_the_removal_of_any_name() {
    let grid = start_grid();
    let sync_and_compare = || {
        run_lines(
            &grid,
            &["sync tree main: --delete", "trash purge --all main:", "sync main: output --delete"],
        );
        assert_equal_trees(&grid, "tree", "output");
        assert_changes(&grid, "tree main:", &[]);
        assert_changes(&grid, "main: output", &[]);
    };
    let link_file =
        |original, link| fs::hard_link(grid.get_path(original), grid.get_path(link)).unwrap();
    write_file(&grid, "tree/b/file", "first");
    link_file("tree/b/file", "tree/c");
    link_file("tree/b/file", "tree/d");
    sync_and_compare();
    write_file(&grid, "tree/c", "second");
    sync_and_compare();
    fs::remove_dir_all(grid.get_path("tree/b")).unwrap();
    sync_and_compare();
    link_file("tree/c", "tree/a");
    sync_and_compare();
    fs::remove_file(grid.get_path("tree/d")).unwrap();
    write_file(&grid, "tree/d", "second");
    sync_and_compare();
}

#[test]
fn grid_links_lead_into_the_copy_and_keep_their_authority() {
    let grid = start_grid();
    run_lines(
        &grid,
        &[
            "mkdir -p main:show/assets",
            "put - main:show/assets/model",
            "ln main:show/assets main:show/shared",
            "ln main:show main:show/assets/top",
            "ln --read-only main:show/assets/model main:show/review",
        ],
    );
    let source = run_line(&grid, "cap main:show --read").expect_text();
    let changes =
        ["create assets/", "create assets/model", "link assets/top", "link review", "link shared"];
    assert_changes(&grid, &format!("{source} main:copy"), &changes);
    run_line(&grid, "write main:copy/review --offset 1").expect_failure(1, "write");
    run_line(&grid, "write main:copy/assets/top/shared/model --offset 1").expect_text();
    grid.assert_contents("main:copy/review", b"iinput");
    grid.assert_contents("main:show/review", b"input");

    run_lines(&grid, &["mkdir main:outer", "ln main:show/review main:outer"]);
    run_line(&grid, "sync main:outer main:second").expect_failure(1, "separate copies: 'review'");
    grid.assert_contents("main:second/review", b"input");
}

#[test]
fn links_in_the_destination_are_replaced_and_not_followed() {
    let grid = start_grid();
    for name in ["tree/assets/model", "tree/file", "outside/model"] {
        write_file(&grid, name, name);
    }
    fs::create_dir(grid.get_path("output")).unwrap();
    symlink("../outside", grid.get_path("output/assets")).unwrap();
    symlink("../outside/model", grid.get_path("output/file")).unwrap();
    run_lines(
        &grid,
        &[
            "mkdir main:outside",
            "mkdir main:tree",
            "put - main:outside/model",
            "ln main:outside main:tree/assets",
            "ln main:outside/model main:tree/file",
            "sync tree main:tree --force",
            "sync main:tree output --force",
        ],
    );
    assert_equal_trees(&grid, "tree", "output");
    grid.assert_contents("main:outside/model", b"input");
    assert_eq!(fs::read(grid.get_path("outside/model")).unwrap(), b"outside/model");
}

#[test]
fn link_that_the_source_lacks_keeps_its_contents() {
    let grid = start_grid();
    write_file(&grid, "tree/d/b", "old");
    fs::hard_link(grid.get_path("tree/d/b"), grid.get_path("tree/a")).unwrap();
    run_lines(&grid, &["sync tree main:"]);
    fs::remove_dir_all(grid.get_path("tree")).unwrap();
    write_file(&grid, "tree/a", "unrelated");
    run_lines(&grid, &["sync tree main:"]);
    grid.assert_contents("main:a", b"unrelated");
    grid.assert_contents("main:d/b", b"old");
}

#[test]
fn new_hard_links_are_deleted_without_a_conflict() {
    let grid = start_grid();
    write_file(&grid, "tree/d/b", "old");
    fs::hard_link(grid.get_path("tree/d/b"), grid.get_path("tree/a")).unwrap();
    let removals = ["rm main:d/b main:a", "sync main: output --delete"];
    run_lines(&grid, &[["sync tree main:", "sync main: output"], removals].concat());
    assert!(!grid.get_path("output/a").exists());
}

#[test]
fn link_that_the_source_lacks_outlasts_the_replacement_of_its_owner() {
    let grid = start_grid();
    for name in ["directory", "link"] {
        write_file(&grid, &format!("tree/{name}"), name);
        let path = grid.get_path(&format!("tree/{name}"));
        fs::hard_link(&path, path.with_extension("extra")).unwrap();
    }
    run_lines(&grid, &["sync tree main:"]);
    fs::remove_dir_all(grid.get_path("tree")).unwrap();
    write_file(&grid, "tree/directory/a", "unrelated");
    fs::hard_link(grid.get_path("tree/directory/a"), grid.get_path("tree/link")).unwrap();
    run_lines(&grid, &["sync tree main: --trash-retention 0s"]);
    grid.assert_contents("main:link", b"unrelated");
    for name in ["directory", "link"] {
        grid.assert_contents(&format!("main:{name}.extra"), name.as_bytes());
    }
}

#[test]
fn round_trip_through_a_local_disk_keeps_owners_and_read_only_links() {
    let grid = start_grid();
    run_lines(
        &grid,
        &["mkdir main:show", "put - main:show/owner", "ln main:show/owner main:outside"],
    );
    run_lines(
        &grid,
        &["ln main:show/owner main:show/link", "ln --read-only main:show/owner main:show/a"],
    );
    run_line(&grid, "sync main:show local").expect_failure(1, "separate copies: 'a'");
    run_lines(&grid, &["sync local main:show", "sync local main:new", "trash purge --all main:"]);
    run_line(&grid, "write main:show/a --offset 1").expect_failure(1, "write");
    run_lines(&grid, &["write main:new/a --offset 1", "write main:show/link --offset 2"]);
    grid.assert_contents("main:new/owner", b"input");
    for target in ["main:outside", "main:show/a"] {
        grid.assert_contents(target, b"ininput");
    }
}

#[test]
fn read_only_link_that_stays_outlasts_the_deletion_of_its_owner() {
    let grid = start_grid();
    run_lines(&grid, &["put - main:owner", "ln --read-only main:owner main:link"]);
    write_file(&grid, "tree/link", "input");
    run_lines(&grid, &["sync tree main: --delete --force", "trash purge --all main:"]);
    grid.assert_contents("main:link", b"input");
}

#[test]
fn link_becomes_read_only_with_its_source() {
    let grid = start_grid();
    run_lines(
        &grid,
        &["mkdir main:show", "put - main:show/owner", "ln main:show/owner main:show/link"],
    );
    run_lines(&grid, &["sync main:show main:copy", "rm main:show/link"]);
    run_lines(&grid, &["ln --read-only main:show/owner main:show/link"]);
    assert_changes(&grid, "main:show main:copy", &["link link"]);
    run_line(&grid, "write main:copy/link --offset 1").expect_failure(1, "write");
}

#[test]
fn former_link_never_shows_the_new_bytes_of_its_owner() {
    let grid = start_grid();
    write_file(&grid, "tree/latest", "first");
    fs::hard_link(grid.get_path("tree/latest"), grid.get_path("tree/old")).unwrap();
    run_lines(&grid, &["sync tree main:"]);
    fs::remove_dir_all(grid.get_path("tree")).unwrap();
    write_file(&grid, "tree/latest", "second");
    // The entry of the link fails, as after an interruption.
    nix::unistd::mkfifo(&grid.get_path("tree/old"), nix::sys::stat::Mode::S_IRWXU).unwrap();
    run_line(&grid, "sync tree main: --delete").expect_failure(1, "failed entries: 1");
    grid.assert_contents("main:latest", b"second");
    grid.assert_contents("main:old", b"first");
}

#[test]
fn new_mode_does_not_reach_a_former_hard_link() {
    let grid = start_grid();
    write_file(&grid, "tree/asset", "asset");
    fs::hard_link(grid.get_path("tree/asset"), grid.get_path("tree/link")).unwrap();
    run_lines(&grid, &["sync tree main:", "sync main: output", "rm main:link"]);
    fs::remove_file(grid.get_path("tree/link")).unwrap();
    fs::set_permissions(grid.get_path("tree/asset"), PermissionsExt::from_mode(0o600)).unwrap();
    run_lines(&grid, &["sync tree main:", "sync main: output --delete"]);
    assert_equal_trees(&grid, "tree", "output");
}

#[test]
fn directories_with_links_hold_no_descriptors() {
    let grid = start_grid();
    write_file(&grid, "tree/asset", "asset");
    for index in 0..200 {
        fs::create_dir(grid.get_path(&format!("tree/shot{index}"))).unwrap();
        let link = grid.get_path(&format!("tree/shot{index}/asset"));
        fs::hard_link(grid.get_path("tree/asset"), link).unwrap();
    }
    run_lines(&grid, &["sync tree main:"]);
    let mut command = grid.build_command(&["sync", "main:", "output"]);
    let limit_descriptors = || {
        let limit = Rlimit { current: Some(190), maximum: Some(190) };
        Ok(setrlimit(Resource::Nofile, limit)?)
    };
    #[expect(unsafe_code, reason = "the standard library cannot set a child's limits")]
    // SAFETY: `setrlimit` is a single system call, which allocates nothing.
    let command = unsafe { command.pre_exec(limit_descriptors) };
    crate::common::run_command(command, &[]).expect_text();
    assert_equal_trees(&grid, "tree", "output");
}

#[test]
fn links_that_no_sync_has_made_need_force() {
    let grid = start_grid();
    write_file(&grid, "later", "later");
    run_lines(&grid, &["mkdir main:show", "mkdir main:library", "put - main:library/wood"]);
    run_lines(&grid, &["ln main:library/wood main:show", "ln main:library main:show"]);
    run_line(&grid, "sync main:show local").expect_failure(1, "separate copies");
    run_line(&grid, "sync local main:show").expect_failure(3, "refused entries: 1");
    run_lines(&grid, &["put later main:library/wood", "ln main:library/wood main:show/added"]);
    run_line(&grid, "sync local main:show --delete").expect_failure(3, "refused entries: 3");
    for name in ["added", "library/wood", "wood"] {
        grid.assert_contents(&format!("main:show/{name}"), b"later");
    }
    run_lines(&grid, &["sync local main:show --delete --force"]);
    grid.assert_contents("main:show/wood", b"input");
    grid.assert_contents("main:library/wood", b"later");
}

#[test]
fn link_to_a_directory_replaces_a_file() {
    let grid = start_grid();
    run_lines(
        &grid,
        &["mkdir -p main:show/take", "put - main:show/latest", "sync main:show main:copy"],
    );
    run_lines(&grid, &["rm main:show/latest", "ln main:show/take main:show/latest"]);
    assert_changes(&grid, "main:show main:copy", &["delete latest", "link latest"]);
}

#[test]
fn link_whose_owner_an_earlier_sync_has_displaced_is_not_refused() {
    let grid = start_grid();
    write_file(&grid, "tree/library/a", "first");
    fs::hard_link(grid.get_path("tree/library/a"), grid.get_path("tree/z")).unwrap();
    run_lines(&grid, &["sync tree/library main:tree/library", "sync tree main:tree"]);
    fs::remove_file(grid.get_path("tree/library/a")).unwrap();
    fs::remove_file(grid.get_path("tree/z")).unwrap();
    write_file(&grid, "tree/z", "later");
    // This leaves the destination as a kill does after the owner's removal.
    run_lines(&grid, &["sync --delete tree/library main:tree/library", "sync tree main:tree"]);
    grid.assert_contents("main:tree/z", b"later");
}

#[test]
fn sync_of_one_file_changes_no_other_name() {
    let grid = start_grid();
    write_file(&grid, "scene", "first");
    run_lines(&grid, &["sync scene main:", "ln main:scene main:link"]);
    write_file(&grid, "scene", "later");
    run_lines(&grid, &["sync scene main:"]);
    grid.assert_contents("main:link", b"first");
}
