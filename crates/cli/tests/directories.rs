//! The directory commands, on a grid of processes.

mod common;

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use common::{Grid, generate_data, run_command};
use serde_json::Value;

fn start_grid() -> Grid {
    let grid = Grid::start();
    run_line(&grid, "alias create main");
    grid
}

/// Runs a command whose arguments contain no space, and returns its output.
#[track_caller]
fn run_line(grid: &Grid, line: &str) -> String {
    grid.run(&line.split(' ').collect::<Vec<_>>()).expect_text()
}

#[track_caller]
fn expect_failure(grid: &Grid, line: &str, exit_code: i32, message: &str) {
    grid.run(&line.split(' ').collect::<Vec<_>>()).expect_failure(exit_code, message);
}

#[track_caller]
fn put_text(grid: &Grid, target: &str, text: &str) -> String {
    grid.run_with_input(&["put", "-", target], text.as_bytes()).expect_text()
}

fn list_trash_paths(grid: &Grid) -> Vec<String> {
    let trash: Value = grid.run(&["trash", "list", "main:", "--json"]).expect_json();
    let entries = trash["entries"].as_array().unwrap();
    entries.iter().map(|entry| entry["path"].as_str().unwrap().into()).collect()
}

#[test]
fn paths_are_targets_of_every_file_command() {
    let grid = start_grid();
    run_line(&grid, "mkdir -p main:shots/010");
    assert_eq!(put_text(&grid, "main:shots/010/scene", "first take"), "1");
    let capability = run_line(&grid, "cap main:shots/010/scene --read");
    assert_eq!(put_text(&grid, "main:shots/010/scene", "second take"), "2");
    grid.run_with_input(&["write", "main:shots/010/scene", "--offset", "0"], b"S").expect_text();
    run_line(&grid, "truncate main:shots/010/scene --size 6");
    grid.assert_contents(&capability, b"Second");
    assert_eq!(run_line(&grid, "read main:shots/010/scene --offset 1 --length 3"), "eco");
    run_line(&grid, "create main:disk --size 60GiB");

    let listing: Value = grid.run(&["ls", "-l", "--json", "main:shots/010"]).expect_json();
    let entry = &listing["entries"][0];
    assert_eq!((&entry["size"], &entry["version"]), (&6.into(), &4.into()));
    assert!(!entry["modification_time"].as_str().unwrap().starts_with("1970"));
    assert!(run_line(&grid, "ls -l main:disk").starts_with("-rw-r--r-- owner   64424509440 "));

    for line in ["put - main:shots", "write main:shots --offset 0", "truncate main: --size 0"] {
        expect_failure(&grid, line, 1, "the target is a directory");
    }
    expect_failure(&grid, "get main:shots shots", 1, "the target is a directory");
    assert!(!grid.get_path("shots").exists());
    expect_failure(&grid, "ls main", 1, "not a capability, @FILE or ALIAS:path");
    expect_failure(&grid, "delete main:", 1, "has entries");
    expect_failure(&grid, "get main:shots/missing -", 1, "no such file or directory: 'missing'");
    expect_failure(&grid, "put - main:missing/", 1, "no such file or directory");
    expect_failure(&grid, "put - main:new --if-version 3-0123456789abcdef", 3, "conflict");
    expect_failure(&grid, "ls main:disk/x", 1, "not a directory");
    expect_failure(&grid, "ls main:shots/..", 1, "invalid name");
    expect_failure(&grid, "mkdir main:shots", 1, "already exists");
    expect_failure(&grid, "ls other:", 1, "no alias 'other'");
    assert_eq!(run_line(&grid, "ls main:"), "disk\nshots");
}

#[test]
fn aliases_are_private_and_never_overwritten() {
    let grid = start_grid();
    let root = run_line(&grid, "mkdir");
    fs::write(grid.get_path("root.cap"), format!("\u{feff}{root}\r\n")).unwrap();
    run_line(&grid, "alias add work @root.cap");
    put_text(&grid, &format!("{root}/a"), "text");
    grid.assert_contents("work:a", b"text");
    expect_failure(&grid, "alias create work", 1, "already exists");
    expect_failure(&grid, "alias create ../work", 2, "an alias has up to 64");

    let read_capability = run_line(&grid, "cap work: --read");
    run_line(&grid, &format!("alias add review {read_capability}"));
    assert_eq!(run_line(&grid, "alias list"), "main\twrite\nreview\tread\nwork\twrite");
    for line in ["put - review:a", "put - review:b", "rm review:a", "mv review:a main:"] {
        expect_failure(&grid, line, 1, "needs a write capability");
    }
    let store = fs::read_dir(grid.get_path("user-config/truckee/aliases")).unwrap();
    let store = store.last().unwrap().unwrap().path();
    assert_eq!(fs::metadata(&store).unwrap().mode() & 0o777, 0o700);
    assert_eq!(fs::metadata(store.join("work")).unwrap().mode() & 0o777, 0o600);
    assert_eq!(run_line(&grid, "alias remove work"), root);
    expect_failure(&grid, "ls work:", 1, "no alias");
}

#[test]
fn removed_files_pass_through_the_trash_and_links_destroy_nothing() {
    let grid = start_grid();
    run_line(&grid, "mkdir -p main:a/b");
    put_text(&grid, "main:a/b/old", "old");
    put_text(&grid, "main:new", "new");
    let old = run_line(&grid, "cap main:a/b/old --read");
    run_line(&grid, "ln main:a/b/old main:link");
    run_line(&grid, "ln main:a main:directory-link");
    expect_failure(&grid, "delete main:link", 1, "does not own");
    run_line(&grid, "rm -r main:link main:directory-link --trash-retention 0s");
    grid.assert_contents("main:a/b/old", b"old");

    expect_failure(&grid, "mv -n main:new main:a/b/old", 1, "already exists");
    expect_failure(&grid, "mv main:a main:a/b", 1, "own subtree");
    expect_failure(&grid, "rm main:a", 1, "not empty");
    run_line(&grid, "mv main:new main:a/b/old");
    run_line(&grid, "rm -r main:a");
    assert_eq!(list_trash_paths(&grid), ["a", "a/b/old"]);
    run_line(&grid, "trash purge main:");
    run_line(&grid, "trash restore main:a");
    expect_failure(&grid, "trash restore main:a/b/old", 1, "already exists");
    run_line(&grid, "trash restore main:a/b/old --as older");
    grid.assert_contents("main:a/b/older", b"old");
    grid.assert_contents("main:a/b/old", b"new");

    // A later command that names neither the file nor its directory frees it.
    run_line(&grid, "rm main:a/b/older --trash-retention 1s");
    common::wait_until("the file is purged", || {
        run_line(&grid, "ls main:");
        grid.run(&["stat", &old]).stderr.contains("the file is deleted")
    });
    let new = run_line(&grid, "cap main:a/b/old --read");
    run_line(&grid, "rm -r main:a");
    run_line(&grid, "trash purge main: --all");
    expect_failure(&grid, &format!("stat {new}"), 1, "the file is deleted");
    assert!(list_trash_paths(&grid).is_empty());
}

#[test]
fn any_legal_name_works_and_stays_text() {
    let grid = start_grid();
    let long_name = [b'n'; 255];
    let names: [&[u8]; 6] =
        [b"\x1b[2J\n", b"-r a:b", b"\\xff", &long_name, "é\"<b>".as_bytes(), b"\xff"];
    for name in names {
        let target = [b"main:", name].concat();
        run_command(grid.build_command(&["put", "-"]).arg(OsStr::from_bytes(&target)), name)
            .expect_text();
        let mut command = grid.build_command(&["read"]);
        assert_eq!(run_command(command.arg(OsStr::from_bytes(&target)), &[]).expect_bytes(), name);
    }
    let long_name = "n".repeat(255);
    let expected = ["\\x1b[2J\\x0a", "-r a:b", "\\\\xff", &long_name, "é\"<b>", "\\xff"];
    assert_eq!(run_line(&grid, "ls main:"), expected.join("\n"));
    let listing: Value = grid.run(&["ls", "main:", "--json"]).expect_json();
    assert_eq!(listing["entries"][0]["name"], "\x1b[2J\n");
    assert_eq!(listing["entries"][5]["encoded_name"], "%FF");
    expect_failure(&grid, &format!("mkdir main:{long_name}n"), 1, "over the limit of 255");
}

/// Returns the mode, modification time and contents of everything below `root`.
fn describe_tree(root: &Path) -> BTreeMap<PathBuf, (u32, i64, Vec<u8>)> {
    let (mut tree, mut pending) = (BTreeMap::new(), vec![root.to_path_buf()]);
    while let Some(path) = pending.pop() {
        let metadata = path.symlink_metadata().unwrap();
        let (time, contents) = if metadata.is_symlink() {
            (0, path.read_link().unwrap().as_os_str().as_bytes().to_vec())
        } else if metadata.is_dir() {
            pending.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
            (metadata.mtime_nsec(), Vec::new())
        } else {
            (metadata.mtime_nsec(), fs::read(&path).unwrap())
        };
        tree.insert(path.strip_prefix(root).unwrap().into(), (metadata.mode(), time, contents));
    }
    tree
}

#[test]
fn trees_survive_copies_with_two_racks_killed() {
    let grid = start_grid();
    let source = grid.get_path("tree");
    fs::create_dir_all(source.join("deep/empty")).unwrap();
    for index in 0..60 {
        fs::write(source.join(format!("deep/{index}")), generate_data(index * 100)).unwrap();
    }
    fs::write(source.join(OsStr::from_bytes(b"large\xff")), generate_data(5 << 20)).unwrap();
    fs::set_permissions(source.join("deep/7"), Permissions::from_mode(0o751)).unwrap();
    symlink("deep/7", source.join("link")).unwrap();

    expect_failure(&grid, "cp tree main:", 1, "use -r");
    run_line(&grid, "cp -r tree main:");
    grid.kill_servers(&grid.list_share_servers("main:")[..2]);
    run_line(&grid, "cp -r main:tree main:second");
    run_line(&grid, "cp -r main:second copy");
    assert!(describe_tree(&grid.get_path("copy")) == describe_tree(&source));
    expect_failure(&grid, "cp -r main:tree/deep main:tree/deep/empty", 1, "itself or its copy");

    // A symbolic link from an earlier copy does not redirect a later one.
    fs::create_dir_all(grid.get_path("output/second")).unwrap();
    fs::create_dir(grid.get_path("outside")).unwrap();
    symlink("../../outside", grid.get_path("output/second/deep")).unwrap();
    run_line(&grid, "cp -r main:second output");
    assert_eq!(grid.get_path("outside").read_dir().unwrap().count(), 0);

    grid.stop_servers();
    expect_failure(&grid, "ls main: --timeout 1s", 4, "unavailable");
}

#[test]
fn tree_with_more_directories_than_permits_is_copied() {
    let grid = start_grid();
    let source = grid.get_path("tree");
    for index in 0..40 {
        fs::create_dir_all(source.join(format!("{index}/inner"))).unwrap();
    }
    // A download is pinned above 256 KiB.
    for length in [256 << 10, (256 << 10) + 1] {
        fs::write(source.join(format!("7/inner/{length}")), generate_data(length)).unwrap();
    }
    run_line(&grid, "cp -r tree main:");
    run_line(&grid, "cp -r main:tree copy");
    assert!(describe_tree(&grid.get_path("copy")) == describe_tree(&source));
}

#[test]
fn concurrent_processes_all_add_their_entries() {
    let grid = start_grid();
    std::thread::scope(|scope| {
        for writer in 0..4 {
            let grid = &grid;
            scope.spawn(move || {
                for index in 0..5 {
                    put_text(grid, &format!("main:{writer}-{index}"), "text");
                }
            });
        }
    });
    assert_eq!(run_line(&grid, "ls main:").lines().count(), 20);
}

#[test]
fn trash_entries_have_a_size_and_a_remover_and_are_purged_singly() {
    let grid = start_grid();
    run_line(&grid, "mkdir -p main:tree/inner");
    for (path, text) in [("tree/a", "12"), ("tree/inner/b", "345"), ("c", "6789")] {
        put_text(&grid, &format!("main:{path}"), text);
    }
    let purged = run_line(&grid, "cap main:c --read");
    run_line(&grid, "rm -r main:tree main:c");
    let trash: Value = grid.run(&["trash", "list", "main:", "--json"]).expect_json();
    let [file, tree] = [0, 1].map(|index| &trash["entries"][index]);
    assert_eq!((&file["size"], &tree["size"]), (&4.into(), &5.into()));
    let host = fs::read_to_string("/proc/sys/kernel/hostname").unwrap();
    let remover = file["removed_by"].as_str().unwrap();
    assert!(remover.ends_with(&format!("@{}", host.trim())), "{remover}");
    assert!(run_line(&grid, "trash list main:").contains(remover));

    let purge = format!("trash purge main: --id {}", file["id"].as_str().unwrap());
    run_line(&grid, &purge);
    expect_failure(&grid, &format!("stat {purged}"), 1, "the file is deleted");
    expect_failure(&grid, &purge, 1, "cannot find the trash entry");
    assert_eq!(list_trash_paths(&grid), ["tree"]);
    run_line(&grid, &format!("trash purge main:tree --id {}", tree["id"].as_str().unwrap()));
    assert!(list_trash_paths(&grid).is_empty());
}

#[test]
fn restore_undoes_a_bottom_up_removal() {
    let grid = start_grid();
    run_line(&grid, "mkdir -p main:tree/inner");
    put_text(&grid, "main:tree/a", "a");
    put_text(&grid, "main:tree/inner/b", "b");
    run_line(&grid, "rm main:tree/a main:tree/inner/b main:tree/inner main:tree");
    run_line(&grid, "trash restore main:tree");
    grid.assert_contents("main:tree/a", b"a");
    grid.assert_contents("main:tree/inner/b", b"b");
    put_text(&grid, "main:tree/inner/c", "c");

    run_line(&grid, "rm main:tree/inner/b");
    run_line(&grid, "trash restore -r main:tree");
    assert_eq!(run_line(&grid, "ls main:tree/inner"), "b\nc");
}
