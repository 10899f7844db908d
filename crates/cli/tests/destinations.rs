//! Downloads to symbolic links, descriptors and paths below `/proc`.

mod common;

use std::fs;
use std::io::Write;
use std::os::unix::fs::symlink;

use common::Grid;

fn start_grid() -> Grid {
    let grid = Grid::start();
    grid.run(&["alias", "create", "main"]).expect_text();
    grid.run(&["mkdir", "main:tree"]).expect_text();
    grid.run_with_input(&["put", "-", "main:tree/file"], b"stored").expect_text();
    grid
}

#[test]
fn only_a_descriptor_is_appended_to() {
    let grid = start_grid();
    let (path, directory) = (grid.get_path("file"), fs::File::open(grid.get_directory()).unwrap());
    let directory_descriptor = std::os::fd::AsRawFd::as_raw_fd(&directory);
    for destination in [
        format!("/proc/self/root{}", path.display()),
        "/proc/self/cwd/file".into(),
        format!("/proc/{}/fd/{directory_descriptor}/file", std::process::id()),
    ] {
        for command in ["get", "cp"] {
            fs::write(&path, "old contents").unwrap();
            grid.run(&[command, "main:tree/file", &destination]).expect_text();
            assert_eq!(fs::read_to_string(&path).unwrap(), "stored", "{command} {destination}");
        }
    }
    symlink("/dev/stdout", grid.get_path("link")).unwrap();
    for destination in ["/dev/stdout", "/dev/fd/1", "/proc/thread-self/fd/1", "link"] {
        fs::write(&path, "old ").unwrap();
        let output = fs::File::options().append(true).open(&path).unwrap();
        let mut command = grid.build_command(&["get", "main:tree/file", destination]);
        assert!(command.stdout(output).status().unwrap().success());
        assert_eq!(fs::read_to_string(&path).unwrap(), "old stored", "{destination}");
    }
}

#[test]
fn symbolic_link_is_followed_or_replaced_atomically() {
    let grid = start_grid();
    fs::create_dir(grid.get_path("tree")).unwrap();
    let link = grid.get_path("tree/file");
    symlink("missing", &link).unwrap();
    grid.run(&["get", "main:tree/file", "tree/file"]).expect_text();
    assert!(link.is_symlink());
    assert_eq!(fs::read_to_string(grid.get_path("tree/missing")).unwrap(), "stored");

    let capability = grid.put_data(b"deleted");
    grid.run(&["mkdir", "main:broken"]).expect_text();
    grid.run(&["ln", &capability, "main:broken/file"]).expect_text();
    grid.run(&["delete", &capability]).expect_text();
    fs::rename(grid.get_path("tree"), grid.get_path("broken")).unwrap();
    grid.run(&["cp", "-r", "main:broken", "."]).expect_failure(1, "deleted");
    fs::rename(grid.get_path("broken"), grid.get_path("tree")).unwrap();
    assert!(link.is_symlink());

    fs::write(grid.get_path("tree/missing"), "outside").unwrap();
    grid.run(&["ln", "-s", "text", "main:tree/symlink"]).expect_text();
    for _ in 0..2 {
        grid.run(&["cp", "-r", "main:tree", "."]).expect_text();
    }
    assert!(!link.is_symlink());
    assert_eq!(fs::read_to_string(grid.get_path("tree/missing")).unwrap(), "outside");
    assert_eq!(fs::read_link(grid.get_path("tree/symlink")).unwrap(), *"text");
}

#[test]
fn link_that_the_kernel_does_not_follow_is_refused() {
    // The kernel counts the links of all components towards its limit of 40.
    let grid = start_grid();
    symlink(".", grid.get_path("here")).unwrap();
    symlink("target", grid.get_path("last")).unwrap();
    symlink("last", grid.get_path("first")).unwrap();
    let destination = format!("{}first", "here/".repeat(39));
    grid.run(&["get", "main:tree/file", &destination]).expect_failure(1, "symbolic links");
}

#[test]
fn error_escapes_the_control_characters_of_a_path() {
    let grid = start_grid();
    grid.run(&["mkdir", "main:tree/\x1b[2J"]).expect_text();
    fs::create_dir(grid.get_path("tree")).unwrap();
    fs::write(grid.get_path("tree/\x1b[2J"), "").unwrap();
    for arguments in [
        &["cp", "-r", "main:tree", "."][..],
        &["get", "main:tree/file", "x/\x1b[2J"],
        &["put", "\x1b[2J"],
    ] {
        let message = grid.run(arguments).expect_failure(1, "\\x1b[2J");
        assert!(!message.contains('\x1b'), "{message:?}");
    }
}

#[test]
fn later_output_to_a_descriptor_follows_the_download() {
    let grid = start_grid();
    let path = grid.get_path("file");
    for (destination, uses_standard_error) in [("/dev/stdout", false), ("/dev/fd/2", true)] {
        let mut output = fs::File::create(&path).unwrap();
        output.write_all(b"before ").unwrap();
        let mut command = grid.build_command(&["get", "main:tree/file", destination]);
        match uses_standard_error {
            true => command.stderr(output.try_clone().unwrap()),
            false => command.stdout(output.try_clone().unwrap()),
        };
        assert!(command.status().unwrap().success());
        output.write_all(b" after").unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), "before stored after", "{destination}");
    }
}
