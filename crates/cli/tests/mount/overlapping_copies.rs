//! `sync` and `cp` recognize a grid's directory in a mount.

use std::os::unix::fs::symlink;

use crate::harness::{Mount, start_grid};
use crate::shell::run_script;

#[test]
fn copy_whose_arguments_overlap_through_a_mount_is_refused() {
    let (grid, root) = start_grid();
    let run_line = |line: &str| grid.run(&Vec::from_iter(line.split(' ')));
    grid.run(&["alias", "add", "main", &root]).expect_text();
    let start_mount = |name: &str, target: &str, options: &[&str]| {
        let mount = Mount::start(&grid, &format!("{root}/{target}"), options);
        symlink(mount.get_path(""), grid.get_path(name)).unwrap();
        mount
    };
    let mount = start_mount("all", "", &[]);
    run_script(&mount.get_path(""), "mkdir -p x/d/e; echo data > x/d/e/f");
    for line in ["ln main:x/d main:link", "alias add inner main:x/d/e", "snapshot create first"] {
        run_line(line).expect_text();
    }
    let _mounts =
        [start_mount("inner", "x/d/e", &[]), start_mount("old", "x", &["--snapshot", "first"])];
    for (line, exit_code, message) in [
        ("sync --delete all/x/d main:x", 2, "inside the destination"),
        ("sync --delete main:x/d all/x", 2, "inside the destination"),
        ("sync all/x main:x/backup", 2, "inside it"),
        ("sync main:x all/x/backup/new", 2, "inside it"),
        ("sync all main:", 2, "is the source"),
        ("sync --delete inner main:x", 1, "contains the source"),
        ("sync --delete all/link main:x", 1, "contains the source"),
        ("sync --delete inner: all/x", 1, "contains the source"),
        ("sync all/x/d inner:copy", 1, "its copy"),
        ("sync main:x/d inner/copy", 1, "its copy"),
        ("cp -r all/x/d inner:", 1, "its copy"),
        ("cp -r main:x/d inner", 1, "its copy"),
    ] {
        println!("{line}");
        run_line(line).expect_failure(exit_code, message);
        grid.assert_contents("main:x/d/e/f", b"data\n");
    }
    for source in ["old", "all/.snapshots/first/x"] {
        run_line(&format!("sync --delete --force {source} main:x")).expect_text();
    }
    assert_eq!(run_script(&mount.get_path(""), "find x -type f"), "x/d/e/f");
}

#[test]
fn download_onto_its_own_source_is_refused() {
    let (grid, root) = start_grid();
    let run_line = |line: &str| grid.run(&Vec::from_iter(line.split(' ')));
    grid.run(&["alias", "add", "main", &root]).expect_text();
    let mount = Mount::start(&grid, &root, &[]);
    symlink(mount.get_path(""), grid.get_path("all")).unwrap();
    run_script(&mount.get_path(""), "echo data > f; ln -s f symlink");
    for line in ["snapshot create first", "version keep main:f --name first"] {
        run_line(line).expect_text();
    }
    let capability = run_line("cap main:f --read").expect_text();
    for line in ["cp main:f all/f", "cp main:f all", "cp main:f all/symlink", "get main:f all/f"] {
        run_line(line).expect_failure(1, "the same file");
        assert_eq!(run_line("cap main:f --read").expect_text(), capability, "{line}");
    }
    run_script(&mount.get_path(""), "echo more >> f");
    run_line("get --snapshot first main:f all/f").expect_text();
    grid.assert_contents("main:f", b"data\n");
}
