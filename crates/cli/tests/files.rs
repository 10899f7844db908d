//! The file commands on a healthy grid.

mod common;

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt, symlink};

use common::{Grid, Outcome, generate_data, send_signal, start_paused_download};
use rustix::process::Signal;
use serde_json::{Value, json};

/// Above the size at which transfers are staged and pinned.
const STREAMED_BYTES: usize = (9 << 20) + 123;

fn count_temporary_files(grid: &Grid) -> usize {
    let names = fs::read_dir(grid.get_directory()).unwrap().map(|entry| entry.unwrap().file_name());
    names.filter(|name| name.to_string_lossy().starts_with(".truckee-")).count()
}

#[test]
fn sparse_file_is_written_read_truncated_and_deleted() {
    let grid = Grid::start();
    let capability = &grid.run(&["create", "--size", "60GiB"]).expect_text();
    let write = grid.run_with_input(&["write", capability, "--offset", "59GiB"], b"take");
    assert_eq!(write.expect_text(), "2");
    grid.run(&["check", capability]).expect_text();
    let read_range = |offset: u64, length| {
        let arguments = ["read", capability, "--offset", &offset.to_string(), "--length", length];
        grid.run(&arguments).expect_bytes()
    };
    assert_eq!(read_range((59 << 30) - 1, "6"), b"\0take\0");
    assert_eq!(read_range((60 << 30) - 2, "1GiB"), [0; 2]);
    assert_eq!(read_range(u64::MAX, "1KiB"), b"");

    let size = (59_u64 << 30) + 2;
    assert_eq!(grid.run(&["truncate", capability, "--size", &size.to_string()]).expect_text(), "3");
    assert_eq!(read_range(59 << 30, "1KiB"), b"ta");
    let status: Value = grid.run(&["stat", capability, "--json"]).expect_json();
    assert_eq!((&status["version"], &status["size"]), (&json!(3), &json!(size)));
    assert_eq!(grid.list_share_servers(capability).len(), 10);
    assert!(grid.run(&["stat", capability]).expect_text().contains("3-of-10"));
    grid.run(&["truncate", capability, "--size", "5TiB"]).expect_failure(1, "over the limit");

    grid.run(&["delete", capability]).expect_text();
    grid.run(&["stat", capability]).expect_failure(1, "deleted");
}

#[test]
fn put_creates_and_replaces_files_of_any_size() {
    let grid = Grid::start();
    let capability = &grid.put_data(&[]);
    grid.assert_contents(capability, &[]);
    for (size, version) in [(STREAMED_BYTES, "2"), (1, "3"), (0, "4"), (4 << 20, "5")] {
        let data = generate_data(size);
        fs::write(grid.get_path("input"), &data).unwrap();
        assert_eq!(grid.run(&["put", "input", capability]).expect_text(), version);
        grid.run(&["check", capability, "--verify"]).expect_text();
        grid.assert_contents(capability, &data);
    }
    grid.run(&["put", "input", capability, "--if-version", "4"]).expect_failure(3, "version 5");
    grid.run(&["put", "absent", capability]).expect_failure(1, "cannot read absent");
    grid.run(&["put", "servers", capability]).expect_failure(1, "directory");
}

#[test]
fn encoding_options_apply_to_a_new_file() {
    let grid = Grid::start();
    let data = generate_data(STREAMED_BYTES);
    let arguments = ["put", "-", "-k", "4", "-n", "12", "-f", "1", "--segment-size", "1MiB"];
    let capability = &grid.run_with_input(&arguments, &data).expect_text();
    let status: Value = grid.run(&["stat", capability, "--json"]).expect_json();
    let fields = ["version", "needed_shares", "total_shares", "tolerated_liars", "segment_size"];
    assert_eq!(fields.map(|field| status[field].as_u64().unwrap()), [1, 4, 12, 1, 1 << 20]);
    let range = grid.run(&["read", capability, "--offset", "7", "--length", "8MiB"]).expect_bytes();
    assert!(range == data[7..][..8 << 20]);
}

#[test]
fn weaker_capabilities_allow_less() {
    let grid = Grid::start();
    let capability = &grid.put_data(b"rushes");
    fs::write(grid.get_path("write.cap"), format!("\u{feff}\r\n{capability}\r\n\r\n")).unwrap();
    let reader = &grid.run(&["cap", "@write.cap", "--read"]).expect_text();
    let verifier = &grid.run(&["cap", reader, "--verify"]).expect_text();
    grid.assert_contents(reader, b"rushes");
    grid.run(&["write", reader, "--offset", "0"]).expect_failure(1, "needs a write capability");
    grid.run(&["delete", reader]).expect_failure(1, "needs a write capability");
    grid.run(&["get", verifier, "-"]).expect_failure(1, "needs a read capability");
    grid.run(&["cap", verifier, "--read"]).expect_failure(1, "cannot derive");
    let report: Value = grid.run(&["check", verifier, "--verify", "--json"]).expect_json();
    assert_eq!((&report["healthy"], &report["version"]), (&json!(true), &json!(1)));

    let empty_verifier = grid.run(&["cap", &grid.put_data(&[]), "--verify"]).expect_text();
    grid.run(&["get", &empty_verifier, "-"]).expect_failure(1, "needs a read capability");
}

#[test]
fn get_keeps_the_kind_and_mode_of_its_destination() {
    let grid = Grid::start();
    let mut data = generate_data(STREAMED_BYTES);
    let capability = &grid.put_data(&data);
    grid.run(&["truncate", capability, "--size", "32MiB"]).expect_text();
    data.resize(32 << 20, 0);

    let (output_path, link_path) = (grid.get_path("output"), grid.get_path("link"));
    fs::write(&output_path, "old").unwrap();
    fs::set_permissions(&output_path, Permissions::from_mode(0o660)).unwrap();
    symlink("output", &link_path).unwrap();
    grid.run(&["get", capability, "link"]).expect_text();
    assert!(link_path.is_symlink() && fs::read(&output_path).unwrap() == data);
    assert_eq!(fs::metadata(&output_path).unwrap().mode() & 0o777, 0o660);

    let fifo_path = grid.get_path("fifo");
    rustix::fs::mkfifoat(rustix::fs::CWD, &fifo_path, rustix::fs::Mode::RWXU).unwrap();
    let child = grid.build_command(&["get", capability, "fifo"]).spawn().unwrap();
    assert!(fs::read(&fifo_path).unwrap() == data);
    Outcome::wait_for_child(child).expect_text();
    assert!(fs::metadata(&fifo_path).unwrap().file_type().is_fifo());

    grid.run(&["get", capability, "servers"]).expect_failure(1, "Is a directory");
    grid.run(&["get", capability, "absent/output"]).expect_failure(1, "No such file");
    assert_eq!(count_temporary_files(&grid), 0);
}

#[test]
fn interrupted_transfers_change_nothing() {
    let grid = Grid::start();
    fs::write(grid.get_path("input"), generate_data(48 << 20)).unwrap();
    let capability = &grid.run(&["put", "input"]).expect_text();
    for (signal, exit_code) in [(Signal::INT, 130), (Signal::TERM, 143)] {
        let child = start_paused_download(grid.get_directory(), || {
            fs::write(grid.get_path("output"), "old").unwrap();
            grid.build_command(&["get", capability, "output"])
        });
        send_signal(child.id(), signal);
        send_signal(child.id(), Signal::CONT);
        Outcome::wait_for_child(child).expect_failure(exit_code, "interrupted");
        assert_eq!(count_temporary_files(&grid), 0);
        assert_eq!(fs::read(grid.get_path("output")).unwrap(), b"old");
    }

    let mut child = grid.build_command(&["put", "-", capability]).spawn().unwrap();
    let mut stdin = child.stdin.take().unwrap();
    stdin.write_all(&generate_data(32 << 20)).unwrap();
    send_signal(child.id(), Signal::TERM);
    Outcome::wait_for_child(child).expect_failure(143, "interrupted");
    assert_eq!(grid.run(&["stat", capability, "--json"]).expect_json::<Value>()["version"], 1);
}

#[test]
fn get_returns_one_version_while_the_file_is_replaced() {
    let grid = Grid::start();
    let data = generate_data(48 << 20);
    let capability = &grid.put_data(&data);
    let mut child = grid.build_command(&["get", capability, "-"]).spawn().unwrap();
    // The pipe is full from here on, so most of the file is fetched after its replacement.
    let mut first_byte = [0];
    child.stdout.as_mut().unwrap().read_exact(&mut first_byte).unwrap();
    grid.run_with_input(&["put", "-", capability], &generate_data(STREAMED_BYTES)).expect_text();
    assert!([&first_byte[..], &Outcome::wait_for_child(child).expect_bytes()].concat() == data);
}

#[test]
fn closed_pipe_is_quiet_and_does_not_fail_an_acknowledged_write() {
    let grid = Grid::start();
    let capability = &grid.put_data(&generate_data(STREAMED_BYTES));
    for (arguments, exit_code) in [
        (["get", capability, "-"].as_slice(), 141),
        (&["stat", capability], 141),
        (&["truncate", capability, "--size", "0"], 0),
    ] {
        let (_, writer) = std::io::pipe().unwrap();
        let child = grid.build_command(arguments).stdout(writer).spawn().unwrap();
        let outcome = Outcome::wait_for_child(child);
        assert_eq!((outcome.exit_code, &*outcome.stderr), (Some(exit_code), ""));
    }
    grid.assert_contents(capability, &[]);
}

#[test]
fn upload_fails_if_its_target_is_renamed_or_replaced_meanwhile() {
    let grid = Grid::start();
    grid.run(&["alias", "create", "main"]).expect_text();
    for (upload, [source, destination]) in [
        (&["put", "-", "main:f"][..], ["main:f", "main:f.bak"]),
        (&["put", "-", "main:f", "--retry"], ["main:g", "main:f"]),
        (&["write", "main:f", "--offset", "0"], ["main:g", "main:f"]),
    ] {
        grid.run_with_input(&["put", "-", "main:g"], b"other").expect_text();
        grid.run_with_input(&["put", "-", "main:f"], b"original").expect_text();
        let original = grid.run(&["cap", "main:f", "--read"]).expect_text();
        let mut child = grid.build_command(upload).spawn().unwrap();
        // This exceeds the pipe's capacity, so the command has resolved its target when it returns.
        child.stdin.as_mut().unwrap().write_all(&generate_data(STREAMED_BYTES)).unwrap();
        grid.run(&["mv", source, destination]).expect_text();
        Outcome::wait_for_child(child).expect_failure(3, "conflict");
        grid.assert_contents(&original, b"original");
    }
}

#[test]
fn retrying_upload_replaces_a_name_that_was_created_meanwhile() {
    let grid = Grid::start();
    grid.run(&["alias", "create", "main"]).expect_text();
    let data = generate_data(STREAMED_BYTES);
    let mut child = grid.build_command(&["put", "-", "main:f", "--retry"]).spawn().unwrap();
    child.stdin.as_mut().unwrap().write_all(&data).unwrap();
    grid.run_with_input(&["put", "-", "main:f"], b"rival").expect_text();
    let rival = grid.run(&["cap", "main:f", "--read"]).expect_text();
    Outcome::wait_for_child(child).expect_text();
    grid.assert_contents("main:f", &data);
    grid.assert_contents(&rival, b"rival");
}

#[test]
fn only_a_regular_file_has_contents_and_only_an_absolute_size_applies() {
    let grid = Grid::start();
    grid.run(&["alias", "create", "main"]).expect_text();
    fs::create_dir(grid.get_path("tree")).unwrap();
    symlink("scene", grid.get_path("tree/link")).unwrap();
    fs::write(grid.get_path("tree/scene"), "contents").unwrap();
    grid.run(&["cp", "-r", "tree", "main:"]).expect_text();
    for (target, message) in [("main:tree", "is a directory"), ("main:tree/link", "symbolic link")]
    {
        for command in [
            &["get", target, "tree/scene"][..],
            &["read", target],
            &["read", target, "--length=1"],
            &["nbd", target, "--read-only", "--listen=./socket"],
        ] {
            grid.run(command).expect_failure(1, message);
        }
    }
    assert_eq!(fs::read(grid.get_path("tree/scene")).unwrap(), b"contents");
    grid.run(&["truncate", "main:tree/scene", "--size", "+4"]).expect_failure(2, "takes no sign");
    grid.assert_contents("main:tree/scene", b"contents");
}
