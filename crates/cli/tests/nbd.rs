//! `truckee nbd` with real clients: fio, nbdcopy, nbdinfo and qemu-img.

mod common;

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, ChildStderr, Command, Stdio};

use common::{Grid, Outcome, generate_data, send_signal, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use truckee_client::Version;

/// A running `truckee nbd`. Dropping it kills the process.
struct Export {
    process: Child,
    log: BufReader<ChildStderr>,
    uri: String,
}

impl Export {
    fn start(grid: &Grid, target: &str, address: &str) -> Self {
        Self::start_with_arguments(grid, &["nbd", target, "--listen", address])
    }

    /// Starts an export that several connections may write.
    fn start_shared(grid: &Grid, target: &str) -> Self {
        Self::start_with_arguments(grid, &["nbd", target, "--listen", "127.0.0.1:0", "--shared"])
    }

    fn start_with_arguments(grid: &Grid, arguments: &[&str]) -> Self {
        let mut process = grid.build_command(arguments).spawn().unwrap();
        let (mut log, mut line) = (BufReader::new(process.stderr.take().unwrap()), String::new());
        log.read_line(&mut line).unwrap();
        if line.contains("expires at") {
            line.clear();
            log.read_line(&mut line).unwrap();
        }
        let mut export = Self { process, log, uri: String::new() };
        export.uri =
            line.strip_prefix("listening on ").expect(&line).split(' ').next().unwrap().into();
        export
    }

    /// Sends SIGTERM, asserts exit code 0, and returns the rest of standard error.
    fn stop_process(mut self) -> String {
        send_signal(self.process.id(), Signal::TERM);
        let mut log = String::new();
        self.log.read_to_string(&mut log).unwrap();
        assert_eq!(self.process.wait().unwrap().code(), Some(0), "{log}");
        log
    }
}

impl Drop for Export {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// Starts `command_line`, which is split at spaces, in the grid's directory.
fn start_tool(grid: &Grid, command_line: &str) -> Child {
    let mut words = command_line.split_whitespace();
    let mut command = Command::new(words.next().unwrap());
    command.args(words).current_dir(grid.get_directory());
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().expect(command_line)
}

fn run_tool(grid: &Grid, command_line: &str) -> Outcome {
    Outcome::wait_for_child(start_tool(grid, command_line))
}

/// Four connections write their own 4 MiB at depth 16, with unaligned sizes, and verify it.
fn build_fio_command(export: &Export, options: &str) -> String {
    format!(
        "fio --name=verify --ioengine=nbd --uri={} --rw=randwrite --bsrange=512-64k --iodepth=16 \
         --numjobs=4 --size=4m --offset_increment=4m --verify=crc32c --verify_fatal=1 \
         --verify_state_save=0 --fsync=32 {options}",
        export.uri
    )
}

fn create_file(grid: &Grid, size: &str) -> String {
    grid.run(&["create", "--size", size]).expect_text()
}

fn get_version(grid: &Grid, target: &str) -> u64 {
    grid.run(&["stat", target, "--json"]).expect_json::<Value>()["version"].as_u64().unwrap()
}

#[test]
fn fio_verifies_its_writes_while_two_racks_are_killed() {
    check_fio_during_rack_failure(Export::start_shared, 4);
}

#[test]
fn single_writer_verifies_its_writes_while_two_racks_are_killed() {
    check_fio_during_rack_failure(|grid, target| Export::start(grid, target, "127.0.0.1:0"), 1);
}

fn check_fio_during_rack_failure(start_export: fn(&Grid, &str) -> Export, job_count: usize) {
    let grid = Grid::start();
    let capability = create_file(&grid, "16MiB");
    let export = start_export(&grid, &capability);
    // If the test stalls until fio has ended, it repeats the run at half the rate.
    let has_written_after_kill = (0..6).any(|exponent| {
        grid.restart_servers();
        let (servers, first_version) =
            (grid.list_share_servers(&capability), get_version(&grid, &capability));
        let options = format!("--numjobs={job_count} --rate=,{}k", 1024 >> exponent);
        let fio = start_tool(&grid, &build_fio_command(&export, &options));
        wait_until("fio has written", || get_version(&grid, &capability) > first_version + 4);
        grid.kill_servers(&servers[..2]);
        let version_at_kill = get_version(&grid, &capability);
        Outcome::wait_for_child(fio).expect_text();
        get_version(&grid, &capability) > version_at_kill
    });
    assert!(has_written_after_kill, "fio ended before each kill");

    // Acknowledged writes outlive the export.
    drop(export);
    let export = Export::start(&grid, &capability, "127.0.0.1:0");
    let options = format!("--numjobs={job_count} --verify_only=1");
    run_tool(&grid, &build_fio_command(&export, &options)).expect_text();
    assert_eq!(export.stop_process(), "");
}

#[test]
fn nbdcopy_and_qemu_img_copy_a_sparse_image_both_ways() {
    let grid = Grid::start();
    let mut image = generate_data(24 << 20);
    image[1 << 20..17 << 20].fill(0);
    fs::write(grid.get_path("image"), &image).unwrap();
    let capability = grid.put_data(&generate_data(image.len()));
    let export = Export::start(&grid, &capability, "export.sock");
    let uri = &export.uri;
    assert_eq!(
        fs::metadata(grid.get_path("export.sock")).unwrap().permissions().mode() & 0o777,
        0o600
    );

    run_tool(&grid, &format!("nbdcopy --connections=4 --threads=4 --flush image {uri}"))
        .expect_text();
    grid.assert_contents(&capability, &image);
    let extents: Vec<Value> = run_tool(&grid, &format!("nbdinfo --map --json {uri}")).expect_json();
    let extents: Vec<_> =
        extents.iter().map(|extent| [&extent["length"], &extent["type"]]).collect();
    assert_eq!(json!(extents), json!([[1 << 20, 0], [16 << 20, 3], [7 << 20, 0]]));
    run_tool(&grid, &format!("qemu-img convert -f raw -O qcow2 {uri} copy.qcow2")).expect_text();
    run_tool(&grid, "qemu-img compare -f raw -F qcow2 image copy.qcow2").expect_text();

    image.rotate_left((5 << 20) + 123);
    fs::write(grid.get_path("image"), &image).unwrap();
    run_tool(&grid, &format!("qemu-img convert -n -W -f raw -O raw image {uri}")).expect_text();
    run_tool(&grid, &format!("nbdcopy {uri} copy")).expect_text();
    assert!(fs::read(grid.get_path("copy")).unwrap() == image);

    assert_eq!(export.stop_process(), "");
    assert!(!grid.get_path("export.sock").exists());
    // The export has released its lease.
    grid.run(&["truncate", &capability, "--size", "0"]).expect_text();
}

#[test]
fn capability_decides_what_the_export_offers() {
    let grid = Grid::start();
    let data = generate_data(10_001);
    let capability = grid.put_data(&data);
    let read_capability = grid.run(&["cap", &capability, "--read"]).expect_text();
    for (target, is_writable) in [(&capability, true), (&read_capability, false)] {
        // The second export replaces the socket file that the first leaves when it is killed.
        let export = Export::start(&grid, target, "export.sock");
        let info: Value =
            run_tool(&grid, &format!("nbdinfo --list --json {}", export.uri)).expect_json();
        let expected = json!({
            "export-name": "", "export-size": 10_001, "contexts": ["base:allocation"],
            "is_read_only": !is_writable, "can_trim": is_writable, "can_zero": is_writable,
            "can_flush": true, "can_multi_conn": !is_writable, "block_size_preferred": 4096,
        });
        for (name, value) in expected.as_object().unwrap() {
            assert_eq!(&info["exports"][0][name], value, "{name}");
        }
        assert!(run_tool(&grid, &format!("nbdcopy {} -", export.uri)).expect_bytes() == data);
        grid.run(&["nbd", &read_capability, "--listen", "export.sock"]).expect_failure(1, "in use");
    }
    let verify_capability = grid.run(&["cap", &capability, "--verify"]).expect_text();
    grid.run(&["nbd", &verify_capability, "--listen", "x.sock"])
        .expect_failure(1, "read capability");
    grid.run(&["nbd", &capability, "--listen", "10809"]).expect_failure(2, "HOST:PORT");

    fs::write(grid.get_path("notes"), "kept").unwrap();
    grid.run(&["nbd", &capability, "--listen", "notes"])
        .expect_failure(1, "cannot listen on notes");
    assert_eq!(fs::read(grid.get_path("notes")).unwrap(), b"kept");
}

#[test]
fn attributes_limit_the_export_and_writes_update_them() {
    let grid = Grid::start();
    grid.run(&["alias", "create", "main"]).expect_text();
    grid.run(&["nbd", "main:", "--listen", "x.sock"]).expect_failure(1, "is a directory");
    for (name, mode) in [("disk", "600"), ("master", "400")] {
        fs::write(grid.get_path(name), name).unwrap();
        run_tool(&grid, &format!("touch -d 2001-02-03T12:00Z {name}")).expect_text();
        run_tool(&grid, &format!("chmod {mode} {name}")).expect_text();
        grid.run(&["cp", name, "main:"]).expect_text();
    }
    let export = Export::start(&grid, "main:master", "127.0.0.1:0");
    run_tool(&grid, &format!("nbdcopy disk {}", export.uri)).expect_failure(1, "read-only");
    grid.assert_contents("main:master", b"master");

    let export = Export::start(&grid, "main:disk", "localhost:0");
    run_tool(&grid, &format!("nbdcopy disk {}", export.uri)).expect_text();
    let listing = grid.run(&["ls", "-l", "main:"]).expect_text();
    let is_old: Vec<_> = listing.lines().map(|line| line.contains("2001-02-03")).collect();
    assert!(is_old == [false, true] && listing.starts_with("-rw-------"), "{listing}");
}

#[test]
fn rival_writer_makes_fio_fail_and_keeps_the_last_version() {
    let grid = Grid::start();
    let capability = create_file(&grid, "16MiB");
    let export = Export::start_shared(&grid, &capability);
    let mut fio = start_tool(&grid, &build_fio_command(&export, "--time_based --runtime=900"));
    wait_until("fio has written", || get_version(&grid, &capability) > 5);
    let arguments = ["write", &capability, "--offset", "0", "--retry", "--timeout", "60s"];
    grid.run_with_input(&arguments[..4], b"lost").expect_failure(3, "locked by");
    grid.run(&["nbd", &capability, "--listen", "x.sock"]).expect_failure(3, "locked by");
    if fio.try_wait().unwrap().is_some() {
        let Outcome { exit_code, stdout, stderr } = Outcome::wait_for_child(fio);
        let (stdout, log) = (String::from_utf8_lossy(&stdout), export.stop_process());
        panic!("fio exited with {exit_code:?} before the break: {stdout}{stderr}export: {log}");
    }
    grid.run(&["lock", "break", &capability]).expect_text();
    let rival_version = grid.run_with_input(&arguments, b"rival").expect_text();
    assert_ne!(Outcome::wait_for_child(fio).exit_code, Some(0));

    assert_ne!(run_tool(&grid, &build_fio_command(&export, "")).exit_code, Some(0));
    // Taking the lease back may add a version, but none that changes the bytes.
    Runtime::new().unwrap().block_on(async {
        let file = grid.connect_client().open_file(&capability.parse().unwrap()).await.unwrap();
        let rival = file.fetch_past_status(Version(rival_version.parse().unwrap())).await.unwrap();
        assert_eq!(file.get_status().await.unwrap().content_id, rival.content_id);
    });
    assert_eq!(
        &run_tool(&grid, &format!("nbdcopy {} -", export.uri)).expect_bytes()[..5],
        b"rival"
    );
    let log = export.stop_process();
    assert!(log.contains("another writer has changed the file"), "{log}");
}

#[test]
fn export_retains_the_image_at_its_first_write_and_another_serves_that_version() {
    let (grid, image) = (Grid::start(), generate_data(8 << 20));
    let capability = grid.put_data(&image);
    let export = Export::start(&grid, &capability, "127.0.0.1:0");
    fs::write(grid.get_path("new.img"), generate_data(8 << 20)).unwrap();
    run_tool(&grid, &format!("nbdcopy new.img {}", export.uri)).expect_text();
    // Naming a version is no conflict for the export.
    grid.run(&["version", "keep", &capability, "--name", "installed"]).expect_text();
    run_tool(&grid, &format!("nbdcopy new.img {}", export.uri)).expect_text();
    assert_eq!(export.stop_process(), "");
    let listing: Value = grid.run(&["version", "list", &capability, "--json"]).expect_json();
    assert_eq!(listing["versions"].as_array().unwrap().len(), 2, "{listing}");

    grid.run(&["truncate", &capability, "--size", "1MiB"]).expect_text();
    let version = listing["versions"][1]["version"].to_string();
    let arguments = ["nbd", &capability, "--listen", "127.0.0.1:0", "--at-version", &version];
    let export = Export::start_with_arguments(&grid, &arguments);
    run_tool(&grid, &format!("nbdinfo --is read-only {}", export.uri)).expect_text();
    let copy_image = || run_tool(&grid, &format!("nbdcopy {} -", export.uri));
    assert!(copy_image().expect_bytes() == image);
    grid.run(&["version", "delete", &capability, &version]).expect_text();
    wait_until("reads of the deleted version fail", || {
        let outcome = copy_image();
        assert!(image.starts_with(&outcome.stdout));
        outcome.exit_code != Some(0)
    });
    assert!(export.stop_process().contains("is not retained"));
}

#[test]
fn export_of_a_snapshot_is_read_only_and_ignores_later_writes() {
    let (grid, image) = (Grid::start(), generate_data(2 << 20));
    let capability = grid.put_data(&image);
    grid.run(&["snapshot", "create", "first"]).expect_text();
    let arguments = ["nbd", &capability, "--listen", "127.0.0.1:0", "--snapshot", "first"];
    let export = Export::start_with_arguments(&grid, &arguments);
    grid.run(&["truncate", &capability, "--size", "1", "--trash-retention", "0s"]).expect_text();
    run_tool(&grid, &format!("nbdinfo --is read-only {}", export.uri)).expect_text();
    assert!(run_tool(&grid, &format!("nbdcopy {} -", export.uri)).expect_bytes() == image);
}

#[test]
fn export_fails_requests_after_its_credential_expires_and_resumes_after_a_renewal() {
    let grid = Grid::start();
    let (capability, data) = (create_file(&grid, "1MiB"), generate_data(1 << 20));
    fs::write(grid.get_path("image"), &data).unwrap();
    grid.install_credential("issue", "20s");
    let export = Export::start(&grid, &capability, "127.0.0.1:0");
    run_tool(&grid, &format!("nbdcopy --flush image {}", export.uri)).expect_text();
    drop(grid.run_until(&["stat", &capability], 4, "the credential expired at"));
    let download_command = format!("nbdcopy {} copy", export.uri);
    assert_ne!(run_tool(&grid, &download_command).exit_code, Some(0));
    grid.install_credential("renew", "30d");
    wait_until("the export has loaded the renewal", || {
        run_tool(&grid, &download_command).exit_code == Some(0)
    });
    assert!(fs::read(grid.get_path("copy")).unwrap() == data);
    assert!(export.stop_process().contains("the credential expired at"));
}
