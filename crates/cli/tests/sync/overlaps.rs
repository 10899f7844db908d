//! No copy changes its own source, or anything outside its destination.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use crate::harness::*;

#[test]
fn overlap_through_an_alias_or_a_link_changes_nothing() {
    let grid = start_grid();
    for name in ["notes", "show/notes", "show/shots/scene"] {
        write_file(&grid, &format!("tree/{name}"), name);
    }
    fs::set_permissions(grid.get_path("tree/show"), PermissionsExt::from_mode(0o700)).unwrap();
    run_lines(&grid, &["sync tree main:tree", "alias add show main:tree/show", "mkdir main:links"]);
    run_lines(&grid, &["ln main:tree/show main:links/directory", "put - main:links/notes"]);
    run_lines(&grid, &["mkdir main:files", "ln main:tree/notes main:files/other"]);
    run_lines(&grid, &["put - main:files/notes"]);
    for (arguments, exit_code, message) in [
        ("main:tree show:", 1, "contains its copy"),
        ("main:tree show:new", 1, "contains its copy"),
        ("main:links main:tree/show/shots", 1, "contains its copy"),
        ("show: main:tree", 1, "contains the source"),
        ("main:links main:tree", 1, "contains the source"),
        ("main:tree/show main:tree", 2, "inside the destination"),
    ] {
        run_line(&grid, &format!("sync --delete --force {arguments}"))
            .expect_failure(exit_code, message);
        run_lines(&grid, &["sync main:tree output"]);
        assert_equal_trees(&grid, "tree", "output");
    }
    run_line(&grid, "sync --force main:files main:tree").expect_failure(1, "contains the source");
    grid.assert_contents("main:files/other", b"notes");
}

#[test]
fn copied_symbolic_link_redirects_no_later_copy() {
    let grid = start_grid();
    write_file(&grid, "outside/settings", "original");
    fs::create_dir(grid.get_path("copied")).unwrap();
    run_lines(&grid, &["ln -s ../outside main:inbox", "ln -s ../outside/settings main:file"]);
    let copies = ["cp -r main:inbox copied", "cp main:file copied"];
    run_lines(&grid, &copies);
    run_lines(&grid, &["sync main:inbox synced", "rm main:inbox main:file", "mkdir main:inbox"]);
    run_lines(&grid, &["put - main:inbox/settings", "put - main:file"]);
    run_lines(&grid, &copies);
    run_line(&grid, "sync --force main:inbox synced/inbox").expect_failure(1, "symbolic link");
    assert_eq!(fs::read(grid.get_path("outside/settings")).unwrap(), b"original");
    assert_eq!(fs::read(grid.get_path("copied/inbox/settings")).unwrap(), b"input");
}
