//! A copy has the properties of its source, or the command names what it lacks.

use std::ffi::OsStr;
use std::fs::{self, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown, symlink};
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{CWD, Mode, mkfifoat};

use truckee_client::Edit;
use truckee_directory::{Attributes, SyncTag};

use crate::common::generate_data;
use crate::harness::*;

const ROUTE: [&str; 3] = [
    "tree main:a/b",
    "main:a/b backup:copy --destination-config other/client.toml",
    "backup:copy new/output --config other/client.toml",
];

#[test]
fn tree_survives_a_route_through_two_grids() {
    let grid = start_grid();
    let _other = start_other_grid(&grid, &[]);
    let get_path = |name: &str| grid.get_path("tree").join(name);
    let set_mode =
        |name, mode| fs::set_permissions(get_path(name), Permissions::from_mode(mode)).unwrap();
    for (name, size) in
        [("empty", 0), ("shots/small", 5000), ("medium", 1 << 20), ("large", 9_000_001)]
    {
        write_file(&grid, &format!("tree/{name}"), generate_data(size));
    }
    let sparse_files =
        [("sparse-small", 200 << 10), ("sparse-medium", 3 << 20), ("sparse-large", 100 << 20)];
    for (name, size) in sparse_files {
        let name = format!("tree/{name}");
        write_file(&grid, &name, "");
        overwrite_range(&grid, &name, size / 2, b"data");
        open_file(&grid, &name).set_len(size).unwrap();
    }
    fs::write(get_path("shots").join(OsStr::from_bytes(b"new\nline \xff")), "name").unwrap();
    fs::create_dir(get_path("shots/unused")).unwrap();
    symlink("../missing", get_path("symlink")).unwrap();
    for name in ["", "large", "shots", "shots/small"] {
        xattr::set(get_path(name), "user.color", b"red").unwrap();
    }
    for name in ["medium", "shots", "symlink"] {
        // It needs privileges.
        let _ = lchown(get_path(name), Some(7), Some(8));
    }
    open_file(&grid, "tree/empty").set_modified(UNIX_EPOCH - Duration::new(1000, 5)).unwrap();
    set_mode("shots/small", 0o400);
    set_mode("shots", 0o2750);
    set_mode("shots/unused", 0o511);
    for arguments in ROUTE {
        run_line(&grid, &format!("sync {arguments}")).expect_text();
        assert_changes(&grid, arguments, &[]);
    }
    assert_equal_trees(&grid, "tree", "new/output");
    for (name, _) in sparse_files {
        assert!(
            grid.get_path("new/output").join(name).metadata().unwrap().blocks() < 100,
            "{name}"
        );
    }
    assert_eq!(get_status(&grid, "main:a/b/large")["version"], 1);

    set_mode("medium", 0o700);
    xattr::remove(get_path("large"), "user.color").unwrap();
    set_mode("shots/small", 0o600);
    overwrite_range(&grid, "tree/shots/small", 10, b"edit");
    set_mode("shots/small", 0o400);
    fs::remove_file(get_path("symlink")).unwrap();
    symlink("medium", get_path("symlink")).unwrap();
    for arguments in ROUTE {
        let changes =
            ["attributes large", "attributes medium", "update shots/small", "update symlink"];
        assert_changes(&grid, arguments, &changes);
    }
    assert_equal_trees(&grid, "tree", "new/output");
}

#[test]
fn every_run_names_what_it_cannot_keep_and_copies_the_rest() {
    let grid = start_grid();
    write_file(&grid, "tree/program", "code");
    write_file(&grid, "tree/z/last", "last");
    fs::set_permissions(grid.get_path("tree/program"), Permissions::from_mode(0o4755)).unwrap();
    mkfifoat(CWD, grid.get_path("tree/fifo"), Mode::RWXU).unwrap();
    for _ in 0..2 {
        run_line(&grid, "sync tree main:tree")
            .expect_failure(1, "'fifo': it is not a regular file");
        run_line(&grid, "sync main:tree output")
            .expect_failure(1, "set-ID bits were not copied: 'program'");
    }
    assert_equal_trees(&grid, "tree/z", "output/z");
    assert_eq!(grid.get_path("output/program").metadata().unwrap().mode() & 0o7777, 0o755);
}

#[test]
fn entry_can_change_its_type() {
    let grid = start_grid();
    for name in ["tree/a", "tree/b/child", "tree/c"] {
        write_file(&grid, name, "a");
    }
    run_lines(&grid, &["sync tree main:tree", "sync main:tree output"]);
    fs::remove_dir_all(grid.get_path("tree")).unwrap();
    write_file(&grid, "tree/a/child", "new");
    write_file(&grid, "tree/b", "new");
    symlink("a", grid.get_path("tree/c")).unwrap();
    for arguments in ["tree main:tree", "main:tree output"] {
        run_line(&grid, &format!("sync -n {arguments}")).expect_failure(1, "--delete removes it");
        let changes =
            ["create a/", "create a/child", "create b", "delete a", "delete b/", "update c"];
        assert_changes(&grid, &format!("{arguments} --delete"), &changes);
    }
    assert_equal_trees(&grid, "tree", "output");
}

#[test]
fn invalid_arguments_change_nothing() {
    let grid = start_grid();
    write_file(&grid, "tree/file", "data");
    run_lines(
        &grid,
        &["mkdir -p main:a/b/c", "put - main:a/b/c/file", "alias add inner main:a/b/c"],
    );
    let read_capability = run_line(&grid, "cap main:a --read").expect_text();
    for (arguments, exit_code, message) in [
        ("tree output", 2, "both arguments are local"),
        ("main:a output --profile archive", 2, "on a grid"),
        ("main:a main:a", 2, "is the source"),
        ("main:a main:a/b/new", 2, "inside it"),
        ("main:a/b main:a --delete", 2, "inside the destination"),
        ("tree/file main:a --delete", 2, "needs a directory"),
        ("missing main:a --delete", 1, "cannot read missing"),
        ("main:missing tree --delete", 1, "no such file"),
        ("tree main:a/b/c/file", 1, "not a directory"),
        ("main:a tree/file", 1, "not a directory"),
        (&format!("tree {read_capability}"), 1, "write"),
        ("main:a main:new --destination-config missing.toml", 1, "missing.toml"),
    ] {
        run_line(&grid, &format!("sync {arguments}")).expect_failure(exit_code, message);
    }
    run_lines(&grid, &["sync -n tree main:new/tree", "sync -n main:a output"]);
    assert_eq!(run_line(&grid, "ls main:").expect_text(), "a");
    assert_eq!(run_line(&grid, "ls main:a/b").expect_text(), "c");
    assert!(!grid.get_path("output").exists());
    run_line(&grid, "sync inner: main: --delete").expect_failure(1, "contains the source");
    grid.assert_contents("main:a/b/c/file", b"input");
    assert_changes(&grid, "tree/file main:single", &["create file"]);
    assert_changes(&grid, "main:single/file output", &["create file"]);
}

#[test]
fn directory_attributes_that_a_sync_drops_without_a_record_go_to_the_trash() {
    let grid = start_grid();
    write_file(&grid, "tree/scene", "scene");
    xattr::set(grid.get_path("tree"), "user.status", b"approved").unwrap();
    run_lines(&grid, &["sync tree main:legacy", "cp -r tree main:unsynced"]);
    let capability = run_line(&grid, "cap main:legacy --write").expect_text();
    // Release 0.3.0 gives each directory this tag.
    let edit = Edit::new().update_metadata(|metadata| {
        Ok(SyncTag::default().replace_in_metadata(Attributes::from_metadata(metadata), metadata))
    });
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = grid.connect_client();
        let file = client.open_file(&capability.parse().unwrap()).await.unwrap();
        #[expect(clippy::disallowed_methods, reason = "a directory is never marked as replaced")]
        file.commit(edit).await.unwrap();
    });
    xattr::remove(grid.get_path("tree"), "user.status").unwrap();
    run_line(&grid, "sync tree main:unsynced").expect_failure(3, "conflict");
    run_lines(&grid, &["sync tree main:legacy", "sync --force tree main:unsynced"]);
    for name in ["legacy", "unsynced"] {
        let path = format!("{name}/directory.displaced-attributes");
        run_lines(
            &grid,
            &[&format!("trash restore main:{path}"), &format!("sync main:{name} {name}")],
        );
        let get_value = |path: &str| xattr::get(grid.get_path(path), "user.status").unwrap();
        assert_eq!((get_value(name), get_value(&path)), (None, Some(b"approved".into())));
    }
}
