//! The permissions and the durability of transferred files.

mod common;

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::process::{Command, Stdio};

use common::{Grid, Outcome, generate_data, send_signal, start_paused_download};
use rustix::fs::Mode;
use rustix::process::{Signal, umask};

fn start_grid() -> Grid {
    umask(Mode::from_raw_mode(0o022));
    let grid = Grid::start();
    grid.run(&["alias", "create", "main"]).expect_text();
    grid
}

fn set_mode(grid: &Grid, name: &str, mode: u32) {
    fs::set_permissions(grid.get_path(name), Permissions::from_mode(mode)).unwrap();
}

fn get_mode(grid: &Grid, name: &str) -> u32 {
    fs::metadata(grid.get_path(name)).unwrap().mode() & 0o7777
}

/// Creates a local file whose contents are its name.
fn create_file(grid: &Grid, name: &str, mode: u32) {
    fs::write(grid.get_path(name), name).unwrap();
    set_mode(grid, name, mode);
}

#[test]
fn private_file_stays_private_through_put_get_and_salvage() {
    let grid = start_grid();
    for (mode, expected_new, expected_existing) in
        [(0o600, 0o600, 0o600), (0o400, 0o600, 0o600), (0o750, 0o750, 0o660), (0o666, 0o644, 0o664)]
    {
        let [name, new, existing] = ["", ".new", ".old"].map(|suffix| format!("{mode:o}{suffix}"));
        create_file(&grid, &name, mode);
        let (capability, target) =
            (grid.run(&["put", &name]).expect_text(), format!("main:{name}"));
        grid.run(&["put", &name, &target]).expect_text();
        grid.run(&["get", &capability, &new]).expect_text();
        assert_eq!(get_mode(&grid, &new), expected_new, "{name}");
        create_file(&grid, &existing, 0o664);
        grid.run(&["get", &target, &existing]).expect_text();
        assert_eq!(get_mode(&grid, &existing), expected_existing, "{name}");
    }
    grid.run(&["salvage", "main:600", "salvaged"]).expect_text();
    assert_eq!(get_mode(&grid, "salvaged"), 0o600);

    grid.run(&["put", "666", "main:600"]).expect_text();
    grid.run(&["cp", "main:600", "copy"]).expect_text();
    assert_eq!(get_mode(&grid, "copy"), 0o600);
}

#[test]
fn private_tree_is_private_during_an_interrupted_copy() {
    let grid = start_grid();
    fs::create_dir(grid.get_path("private")).unwrap();
    set_mode(&grid, "private", 0o700);
    create_file(&grid, "private/key", 0o600);
    fs::write(grid.get_path("private/key"), generate_data(48 << 20)).unwrap();
    grid.run(&["cp", "-r", "private", "main:"]).expect_text();
    for (destination, directory) in [("new", "new"), ("existing", "existing/private")] {
        let output_directory = grid.get_path(directory);
        let child = start_paused_download(&output_directory, || {
            _ = fs::remove_dir_all(&output_directory);
            fs::create_dir_all(grid.get_path("existing/private")).unwrap();
            grid.build_command(&["cp", "-r", "main:private", destination])
        });
        let find_file = || fs::read_dir(&output_directory).ok()?.next()?.ok();
        let file_mode = find_file().unwrap().metadata().unwrap().mode() & 0o777;
        send_signal(child.id(), Signal::TERM);
        send_signal(child.id(), Signal::CONT);
        Outcome::wait_for_child(child).expect_failure(143, "interrupted");
        assert_eq!((get_mode(&grid, directory), file_mode), (0o700, 0o600));
        assert!(find_file().is_none());
    }

    rustix::fs::mkfifoat(rustix::fs::CWD, grid.get_path("private/fifo"), Mode::RWXU).unwrap();
    grid.run(&["cp", "-r", "private", "main:failed"]).expect_failure(1, "not a regular file");
    let listing = grid.run(&["ls", "-l", "main:"]).expect_text();
    assert_eq!(listing.matches("drwx------").count(), 2, "{listing}");
}

#[test]
fn read_only_file_is_replaced_only_by_a_forced_copy() {
    let grid = start_grid();
    create_file(&grid, "master", 0o400);
    create_file(&grid, "draft", 0o644);
    grid.run(&["cp", "master", "main:"]).expect_text();
    grid.run(&["cp", "draft", "main:"]).expect_text();
    for arguments in [
        &["put", "draft", "main:master"][..],
        &["write", "main:master", "--offset", "0", "--retry"],
        &["truncate", "main:master", "--size", "0"],
        &["cp", "draft", "main:master"],
        &["cp", "main:draft", "main:master"],
        &["cp", "main:draft", "master"],
        &["get", "main:draft", "master"],
        &["salvage", "main:draft", "master"],
    ] {
        grid.run_with_input(arguments, b"lost").expect_failure(1, "mode is read-only");
    }
    grid.assert_contents("main:master", b"master");
    assert_eq!(fs::read(grid.get_path("master")).unwrap(), b"master");

    grid.run(&["cp", "--force", "draft", "main:master"]).expect_text();
    grid.run(&["cp", "--force", "main:master", "master"]).expect_text();
    assert_eq!(fs::read(grid.get_path("master")).unwrap(), b"draft");
}

/// Runs a command under `strace`. Returns its renames and directory creations by the call's name,
/// and its syncs by the last component of their path.
fn trace_syncs(grid: &Grid, arguments: &[&str]) -> Vec<String> {
    let traced = grid.build_command(arguments);
    let mut command = Command::new("strace");
    command.args(["-fy", "-o", "trace", "-e", "trace=fsync,/^rename,/^mkdir"]);
    command.arg(traced.get_program()).args(arguments).current_dir(grid.get_directory());
    command.envs(traced.get_envs().filter_map(|(name, value)| Some((name, value?))));
    Outcome::wait_for_child(command.stderr(Stdio::piped()).spawn().unwrap()).expect_text();
    let parse_line = |line: &str| match line.split_once("fsync(") {
        Some((_, rest)) => {
            Some(rest.split('>').next()?.rsplit('/').next()?.split('-').next()?.into())
        }
        None if line.contains("resumed") => None,
        None => ["rename", "mkdir"].into_iter().find(|name| line.contains(name)).map(String::from),
    };
    fs::read_to_string(grid.get_path("trace")).unwrap().lines().filter_map(parse_line).collect()
}

#[test]
fn download_syncs_each_directory_that_it_changes() {
    let grid = start_grid();
    grid.run(&["mkdir", "main:tree"]).expect_text();
    grid.run_with_input(&["put", "-", "main:tree/f"], b"text").expect_text();
    fs::create_dir(grid.get_path("output")).unwrap();
    assert_eq!(
        trace_syncs(&grid, &["get", "main:tree/f", "output/f"]),
        [".truckee", "rename", "output"]
    );
    assert_eq!(
        trace_syncs(&grid, &["cp", "-r", "main:tree", "output"]),
        ["mkdir", ".truckee", "rename", "tree", "tree", "output"]
    );
}
