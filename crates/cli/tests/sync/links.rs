//! Names that share a file in the source share one in the copy.

use std::fs;
use std::os::unix::fs::symlink;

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
            "sync tree main:tree",
            "sync main:tree output",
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
