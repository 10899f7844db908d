//! A real `smbd` on loopback that exports a mount with `packaging/smb.conf`. These tests need root.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use nix::sys::signal::{Signal, killpg};
use nix::unistd::{Pid, getpgid};
use rustix::fs::{FlockOperation, copy_file_range, fcntl_lock};
use tempfile::TempDir;

use crate::common::{Outcome, generate_data, run_command, wait_until};
use crate::exits::assert_newest_version_is_restorable;
use crate::harness::{
    Mount, assert_errno, is_long_run, open_read_write, start_grid, wait_for_release,
};
use crate::smb_client::SmbClient;

const PACKAGED_CONFIG: &str = include_str!("../../../../packaging/smb.conf");
const DIRECTORY_KEYS: [&str; 6] = [
    "lock directory",
    "state directory",
    "cache directory",
    "private dir",
    "pid directory",
    "ncalrpc dir",
];

fn build_piped_command(program: &str) -> Command {
    let mut command = Command::new(program);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// Exports a mount as `truckee`, and a local directory with the same options as `local`.
struct Samba {
    directory: TempDir,
    port: u16,
    process: Child,
}

impl Samba {
    fn start(mount: &Mount) -> Self {
        Self::start_with_settings(mount, "")
    }

    /// Adds `settings` to the share `truckee`.
    fn start_with_settings(mount: &Mount, settings: &str) -> Self {
        let directory = TempDir::with_prefix("samba-").unwrap();
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let (path, port) = (directory.path().display(), address.port());
        for name in ["state", "local"] {
            fs::create_dir(directory.path().join(name)).unwrap();
        }
        // The suite `smb2.dosmode` needs `hide files`.
        let config = format!(
            "{PACKAGED_CONFIG}path = {}\nhide files = /hidefile/\n{settings}\n\
             [local]\ncopy = truckee\npath = {path}/local\n\
             [global]\ninterfaces = 127.0.0.1\nbind interfaces only = yes\nsmb ports = {port}\n\
             disable netbios = yes\nmulticast dns register = no\nload printers = no\n\
             rpc start on demand helpers = no\nlog file = {path}/log\n{}",
            mount.get_path("").display(),
            DIRECTORY_KEYS.map(|key| format!("{key} = {path}/state\n")).concat()
        );
        let config_path = format!("{path}/smb.conf");
        fs::write(&config_path, config).unwrap();
        let mut command = build_piped_command("smbpasswd");
        run_command(command.args(["-c", &config_path, "-s", "-a", "root"]), b"test\ntest\n")
            .expect_bytes();
        let mut command = Command::new("smbd");
        command.args(["-s", &config_path, "--foreground", "--no-process-group"]);
        // smbd exits when this pipe closes, also if the test is killed.
        let process = command.stdin(Stdio::piped()).process_group(0).spawn().unwrap();
        wait_until("smbd listens", || TcpStream::connect(address).is_ok());
        Self { directory, port, process }
    }

    fn build_command(&self, program: &str, share: &str) -> Command {
        let mut command = build_piped_command(program);
        command.arg(format!("//127.0.0.1/{share}")).args(["-p", &self.port.to_string()]);
        command.args(["-s", "smb.conf", "-U", "root%test", "--use-kerberos=off"]);
        command.current_dir(&self.directory);
        command
    }

    fn run_client(&self, commands: &str) -> String {
        let mut command = self.build_command("smbclient", "truckee");
        let Outcome { exit_code, stdout, stderr } =
            run_command(command.args(["-c", commands]), b"");
        let output = String::from_utf8_lossy(&stdout).into_owned();
        assert!(
            exit_code == Some(0) && !output.contains("NT_STATUS"),
            "{commands}: {output}{stderr}"
        );
        output
    }

    /// Returns whether a process of this server is in the system call that renames a file.
    fn is_renaming(&self) -> bool {
        let numbers = [libc::SYS_renameat, libc::SYS_renameat2].map(|number| format!("{number} "));
        let is_renaming = |pid: i32| {
            getpgid(Some(Pid::from_raw(pid))) == Ok(Pid::from_raw(self.process.id() as i32))
                && fs::read_to_string(format!("/proc/{pid}/syscall"))
                    .is_ok_and(|call| numbers.iter().any(|number| call.starts_with(number)))
        };
        let entries = fs::read_dir("/proc").unwrap();
        entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()).any(is_renaming)
    }

    /// Returns the output of `suite` on `share`.
    fn run_torture(&self, share: &str, suite: &str) -> String {
        let output = self.build_command("smbtorture", share).arg(suite).output().unwrap();
        String::from_utf8_lossy(&output.stdout).into_owned()
    }
}

impl Drop for Samba {
    fn drop(&mut self) {
        _ = killpg(Pid::from_raw(self.process.id() as i32), Signal::SIGKILL);
        _ = self.process.wait();
    }
}

#[test]
fn overwrite_streams_and_dos_attributes_reach_a_second_gateway() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &["--allow-other"]));
    let [first, second] = mounts.each_ref().map(Samba::start);
    let contents = generate_data(1 << 20);
    fs::write(mounts[1].get_path("scene"), "old contents").unwrap();
    fs::write(first.directory.path().join("source"), &contents).unwrap();
    fs::write(first.directory.path().join("tag"), "red").unwrap();
    first.run_client("put source scene; put tag scene:tag; setmode scene +h; rename scene final");
    second.run_client("get final copy; get final:tag tag");
    assert!(fs::read(second.directory.path().join("copy")).unwrap() == contents);
    assert_eq!(fs::read(second.directory.path().join("tag")).unwrap(), b"red");
    let listing = second.run_client("ls final");
    assert!(listing.contains(" AH "), "{listing}");
    second.run_client("del final");
    assert!(!mounts[0].get_path("final").exists());
}

#[test]
fn stale_save_and_read_of_a_locked_file_are_refused() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start_in_shared_namespace(&grid, &root));
    let (samba, path) = (Samba::start(&mounts[0]), mounts[1].get_path("scene"));
    let assert_refusal = |commands: &str, status| {
        let output =
            run_command(&mut samba.build_command("smbclient", "truckee"), commands.as_bytes());
        let output = String::from_utf8(output.stdout).unwrap() + &output.stderr;
        assert!(output.contains(status), "{commands}: {output}");
    };
    fs::write(&path, "old").unwrap();
    let commands = format!("get scene copy\n!printf newer > {}\nput copy scene\n", path.display());
    assert_refusal(&commands, "NT_STATUS_ACCESS_DENIED");
    assert_eq!(fs::read(&path).unwrap(), b"newer");
    let file = open_read_write(&path);
    fcntl_lock(&file, FlockOperation::LockExclusive).unwrap();
    assert_refusal("get scene copy\n", "NT_STATUS_FILE_LOCK_CONFLICT");
}

#[test]
fn interrupted_overwrite_is_restorable() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &["--allow-other"]);
    let (samba, path, contents) =
        (Samba::start(&mount), mount.get_path("scene"), generate_data(8 << 20));
    fs::write(&path, &contents).unwrap();
    let mut client =
        samba.build_command("smbclient", "truckee").args(["-c", "put - scene"]).spawn().unwrap();
    client.stdin.as_mut().unwrap().write_all(&vec![1; 2 << 20]).unwrap();
    client.kill().unwrap();
    client.wait().unwrap();
    let target = format!("{root}/scene");
    let run_json = |arguments: &[&str]| grid.run(arguments).expect_json::<serde_json::Value>();
    wait_until("smbd has closed the file", || {
        run_json(&["stat", &target, "--json"])["size"] != contents.len()
    });
    let version =
        run_json(&["version", "list", &target, "--json"])["versions"][0]["version"].to_string();
    wait_for_release(&grid, &target);
    grid.run(&["version", "restore", &target, &version]).expect_text();
    assert!(fs::read(&path).unwrap() == contents);
}

#[test]
fn overwrite_retains_the_streams_of_the_replaced_version() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &["--allow-other"]);
    let samba = Samba::start(&mount);
    for name in ["old", "new"] {
        fs::write(samba.directory.path().join(name), name).unwrap();
    }
    let output =
        samba.run_client("put old scene; put old scene:notes; put new scene; allinfo scene");
    assert!(!output.contains("notes"), "{output}");
    assert_newest_version_is_restorable(&grid, &format!("{root}/scene"), b"old");
    samba.run_client("get scene:notes notes");
    assert_eq!(fs::read(samba.directory.path().join("notes")).unwrap(), b"old");
}

#[test]
fn download_across_a_save_has_one_version() {
    // It exceeds what `smbclient` requests ahead of its output.
    const FILE_BYTES: usize = 64 << 20;
    let (grid, root) = start_grid();
    let target = format!("{root}/scene");
    grid.run_with_input(&["put", "-", &target], &vec![b'A'; FILE_BYTES]).expect_text();
    let mount = Mount::start(&grid, &root, &["--allow-other"]);
    let samba = Samba::start(&mount);
    let mut command = samba.build_command("smbclient", "truckee");
    let mut client = command.args(["-t", "600", "-c", "get scene -"]).spawn().unwrap();
    let mut contents = vec![0; 20 << 20];
    client.stdout.as_mut().unwrap().read_exact(&mut contents).unwrap();
    grid.run_with_input(&["put", "-", &target], &vec![b'B'; FILE_BYTES]).expect_text();
    contents.extend(Outcome::wait_for_child(client).expect_bytes());
    assert!(contents == vec![b'A'; FILE_BYTES]);
}

/// These are the calls of a server-side copy.
#[test]
fn copy_that_asks_for_the_size_before_each_range_does_not_mix_versions() {
    const CHUNK_BYTES: usize = 1 << 20;
    let (grid, root) = start_grid();
    let save = |byte| {
        let target = format!("{root}/scene");
        grid.run_with_input(&["put", "-", &target], &vec![byte; 3 * CHUNK_BYTES]).expect_text();
    };
    save(b'A');
    let mount = Mount::start(&grid, &root, &[]);
    let source = fs::File::open(mount.get_path("scene")).unwrap();
    let destination = mount.open_or_create("copy");
    let copy_chunk = |index: usize| {
        source.metadata()?;
        let [from, to] = &mut [(index * CHUNK_BYTES) as u64; 2];
        let byte_count = copy_file_range(&source, Some(from), &destination, Some(to), CHUNK_BYTES)?;
        assert_eq!(byte_count, CHUNK_BYTES);
        std::io::Result::Ok(())
    };
    (0..2).try_for_each(copy_chunk).unwrap();
    save(b'B');
    let result = copy_chunk(2);
    assert!(!fs::read(mount.get_path("copy")).unwrap().contains(&b'B'), "{result:?}");
    assert!(result.is_ok() || result.is_err_and(|it| it.raw_os_error() == Some(libc::ESTALE)));
}

/// `smbd` calls `fstat` again before the copy, whose length its client has from the first one.
#[test]
fn copy_of_the_shown_size_does_not_cut_a_larger_version() {
    let (grid, root) = start_grid();
    let (mount, target) = (Mount::start(&grid, &root, &[]), format!("{root}/scene"));
    for repeats_status in [true, false] {
        grid.run_with_input(&["put", "-", &target], &[b'A'; 30_000]).expect_text();
        let source = fs::File::open(mount.get_path("scene")).unwrap();
        let destination = mount.open_or_create("copy");
        let size = source.metadata().unwrap().len() as usize;
        grid.run_with_input(&["put", "-", &target], &[b'B'; 50_000]).expect_text();
        if repeats_status {
            source.metadata().unwrap();
        }
        let copy =
            |length| copy_file_range(&source, Some(&mut 0), &destination, Some(&mut 0), length);
        assert_eq!(copy(size), Err(rustix::io::Errno::STALE), "repeats_status={repeats_status}");
        assert_eq!(copy(source.metadata().unwrap().len() as usize), Ok(50_000));
        assert!(fs::read(mount.get_path("copy")).unwrap() == [b'B'; 50_000]);
    }
}

/// These are the calls with which `smbd` opens a file, and serves a download of the first size.
#[test]
fn reopened_descriptor_does_not_cut_a_larger_version() {
    let (grid, root) = start_grid();
    let (mount, target) = (Mount::start_in_shared_namespace(&grid, &root), format!("{root}/scene"));
    grid.run_with_input(&["put", "-", &target], b"old").expect_text();
    let mut options = fs::File::options();
    let path_file =
        options.read(true).custom_flags(libc::O_PATH).open(mount.get_path("scene")).unwrap();
    assert_eq!(path_file.metadata().unwrap().len(), 3);
    grid.run_with_input(&["put", "-", &target], b"larger").expect_text();
    let file = fs::File::open(format!("/proc/self/fd/{}", path_file.as_raw_fd())).unwrap();
    assert_eq!(file.metadata().unwrap().len(), 6);
    assert_errno(file.read_at(&mut [0; 3], 0), rustix::io::Errno::STALE);
    assert_eq!(file.read_at(&mut [0; 6], 0).unwrap(), 6);
}

#[test]
fn reopened_descriptor_inherits_each_size_that_its_thread_was_shown() {
    let (grid, root) = start_grid();
    let (mount, target) = (Mount::start_in_shared_namespace(&grid, &root), format!("{root}/scene"));
    grid.run_with_input(&["put", "-", &target], b"old").expect_text();
    let mut options = fs::File::options();
    let path_file =
        options.read(true).custom_flags(libc::O_PATH).open(mount.get_path("scene")).unwrap();
    for (size, next_contents) in [(3, "newer"), (5, "largest")] {
        assert_eq!(path_file.metadata().unwrap().len(), size);
        grid.run_with_input(&["put", "-", &target], next_contents.as_bytes()).expect_text();
    }
    let file = fs::File::open(format!("/proc/self/fd/{}", path_file.as_raw_fd())).unwrap();
    for length in [3, 5] {
        assert_errno(file.read_at(&mut vec![0; length], 0), rustix::io::Errno::STALE);
    }
    assert_eq!(file.read_at(&mut [0; 7], 0).unwrap(), 7);
}

/// Opens `path` for reading with the calls of `smbd`. Also returns the size that its client gets.
fn reopen_file(path: &std::path::Path) -> (fs::File, usize) {
    let path_file = fs::File::options().read(true).custom_flags(libc::O_PATH).open(path).unwrap();
    let size = path_file.metadata().unwrap().len() as usize;
    (fs::File::open(format!("/proc/self/fd/{}", path_file.as_raw_fd())).unwrap(), size)
}

/// Bug 345: a reader of a running job's log sends the same requests.
#[test]
#[should_panic(expected = "the download is a part of an unfinished rewrite")]
fn reopened_descriptor_reads_no_unfinished_rewrite_of_another_process() {
    run_during_rewrite(b"half", |path| {
        let (file, size) = reopen_file(path);
        let result = file.read_at(&mut vec![0; size], 0);
        assert!(!matches!(result, Ok(4)), "the download is a part of an unfinished rewrite");
        assert_errno(result, rustix::io::Errno::STALE);
    });
}

/// Runs `test` on a file that another process has emptied, has written `contents` to, and keeps open.
fn run_during_rewrite(contents: &[u8], test: impl FnOnce(&std::path::Path)) {
    let (grid, root) = start_grid();
    let mount = Mount::start_in_shared_namespace(&grid, &root);
    let path = mount.get_path("log");
    fs::write(&path, "previous run").unwrap();
    let mut job =
        Command::new("tee").arg(&path).stdout(Stdio::null()).stdin(Stdio::piped()).spawn().unwrap();
    let mut input = job.stdin.take().unwrap();
    input.write_all(contents).unwrap();
    wait_until("the rewrite is visible", || fs::read(&path).is_ok_and(|it| it == contents));
    test(&path);
    drop(input);
    assert!(job.wait().unwrap().success());
}

#[test]
fn running_log_is_readable_through_dev_stdin() {
    run_during_rewrite(b"line\n", |path| {
        let input = fs::File::open(path).unwrap();
        let output = Command::new("sort").arg("/dev/stdin").stdin(input).output().unwrap();
        assert_eq!(output.stdout, b"line\n", "{output:?}");
    });
}

#[test]
fn running_log_is_readable_through_a_reopened_descriptor() {
    run_during_rewrite(b"line\n", |path| {
        let (file, size) = reopen_file(path);
        let result = file.read_at(&mut vec![0; size], 0).map_err(|it| it.raw_os_error());
        assert_eq!(result, Ok(5));
    });
}

/// Bug 404: a client that is shown a size of 0 sends no read that could fail.
#[test]
#[should_panic(expected = "the download is empty")]
fn reopened_descriptor_gets_no_empty_contents_of_an_unfinished_rewrite() {
    run_during_rewrite(b"", |path| assert_ne!(reopen_file(path).1, 0, "the download is empty"));
}

#[test]
fn reopened_descriptor_reads_a_rewrite_of_its_own_process_only_with_a_later_size() {
    let (grid, root) = start_grid();
    let mount = Mount::start_in_shared_namespace(&grid, &root);
    let path = mount.get_path("scene");
    fs::write(&path, "old").unwrap();
    let (earlier_file, old_size) = reopen_file(&path);
    let mut output = fs::File::create(&path).unwrap();
    output.write_all(b"larger").unwrap();
    assert_errno(earlier_file.read_at(&mut vec![0; old_size], 0), rustix::io::Errno::STALE);
    let (later_file, new_size) = reopen_file(&path);
    assert_eq!(later_file.read_at(&mut vec![0; new_size], 0).unwrap(), 6);
}

#[test]
fn copy_continues_after_the_commit_of_its_own_rewrite() {
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    fs::write(mount.get_path("scene"), "old").unwrap();
    let mut options = fs::File::options();
    let source = options.read(true).write(true).truncate(true).open(mount.get_path("scene"));
    let (mut source, destination) = (source.unwrap(), mount.open_or_create("copy"));
    for offset in [0, 3, 6] {
        source.write_all(b"new").unwrap();
        let [from, to] = &mut [offset; 2];
        assert_eq!(copy_file_range(&source, Some(from), &destination, Some(to), 3), Ok(3));
        source.sync_all().unwrap();
    }
    assert_eq!(fs::read(mount.get_path("copy")).unwrap(), b"newnewnew");
}

#[test]
fn recursive_deletion_enters_no_linked_directory() {
    let (grid, root) = start_grid();
    let [film, library] = ["film", "library"].map(|name| format!("{root}/{name}"));
    grid.run(&["mkdir", &film]).expect_text();
    grid.run(&["mkdir", &library]).expect_text();
    grid.run_with_input(&["put", "-", &format!("{library}/rock")], b"rock").expect_text();
    grid.run_with_input(&["put", "-", &format!("{film}/draft")], b"draft").expect_text();
    grid.run(&["ln", &library, &format!("{film}/assets")]).expect_text();
    let mount = Mount::start(&grid, &root, &["--allow-other"]);
    let samba = Samba::start(&mount);
    _ = run_command(samba.build_command("smbclient", "truckee").args(["-c", "deltree film"]), b"");
    assert!(!mount.get_path("film/draft").exists());
    grid.assert_contents(&format!("{library}/rock"), b"rock");
}

#[test]
fn read_succeeds_while_another_machine_writes_without_a_lock() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &["--allow-other"]));
    let (samba, mut log) = (Samba::start(&mounts[0]), mounts[1].open_or_create("log"));
    log.write_all(b"frame 1001").unwrap();
    log.sync_all().unwrap();
    samba.run_client("get log copy");
}

#[test]
#[should_panic(expected = "both gateways have granted the lock")]
fn exclusive_lock_through_a_read_only_handle_excludes_another_gateway() {
    let (grid, root) = start_grid();
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &["--allow-other"]));
    fs::write(mounts[0].get_path("shot"), [0; 100]).unwrap();
    wait_for_release(&grid, &format!("{root}/shot"));
    let settings = "guest ok = yes\n[global]\nguest account = root";
    let gateways = mounts.each_ref().map(|mount| Samba::start_with_settings(mount, settings));
    let mut clients = gateways.each_ref().map(|samba| SmbClient::connect(samba.port));
    let statuses = clients.each_mut().map(|client| client.lock_read_only_file("shot"));
    assert_eq!(statuses[0], 0);
    assert_ne!(statuses[1], 0, "both gateways have granted the lock");
}

#[test]
#[should_panic(expected = "the rename has replaced the other file")]
fn rename_without_replacement_keeps_a_file_of_another_machine() {
    let (grid, root) = start_grid();
    let options = ["--allow-other", "--busy-timeout", "300s"];
    let mounts = [(); 2].map(|()| Mount::start(&grid, &root, &options));
    let samba = Samba::start(&mounts[0]);
    // Its lease delays the rename, after smbd has found the destination free.
    let source = mounts[1].open_or_create("draft");
    fcntl_lock(&source, FlockOperation::LockExclusive).unwrap();
    let mut command = samba.build_command("smbclient", "truckee");
    let client = command.args(["-t", "600", "-c", "rename draft final"]).spawn().unwrap();
    wait_until("smbd renames the file", || samba.is_renaming());
    let target = format!("{root}/final");
    grid.run_with_input(&["put", "-", &target], b"other").expect_text();
    drop(source);
    _ = Outcome::wait_for_child(client);
    let contents = grid.run(&["get", &target, "-"]).expect_bytes();
    assert_eq!(contents, b"other", "the rename has replaced the other file");
}

/// Flushes an overwrite whose lease is broken, so that the `fsync` of `smbd` fails at once.
fn assert_failed_flush_is_reported(settings: &str, timeout: Option<Duration>) {
    let (grid, root) = start_grid();
    let (mount, target) = (Mount::start(&grid, &root, &["--allow-other"]), format!("{root}/scene"));
    grid.run_with_input(&["put", "-", &target], b"old").expect_text();
    let settings = format!("{settings}\nguest ok = yes\n[global]\nguest account = root");
    let samba = Samba::start_with_settings(&mount, &settings);
    let mut client = SmbClient::connect(samba.port);
    let file_id = client.begin_overwrite("scene", b"new");
    grid.run(&["lock", "break", &target]).expect_text();
    grid.run_with_input(&["put", "-", &target], b"rival").expect_text();
    assert_ne!(client.flush_file(&file_id, timeout), 0);
    grid.assert_contents(&target, b"rival");
}

#[test]
fn failed_flush_is_reported_without_the_stream_modules() {
    assert_failed_flush_is_reported("vfs objects =", None);
}

#[test]
#[should_panic(expected = "command 7 has no response: WouldBlock")]
fn failed_flush_is_reported() {
    assert_failed_flush_is_reported("", Some(Duration::from_secs(15)));
}

fn assert_suite_passes_as_on_a_local_disk(suite: &str) {
    // The other tests of `smb2.dir` create thousands of files.
    let suite = if suite == "smb2.dir" && !is_long_run() { "smb2.dir.find" } else { suite };
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &["--allow-other"]);
    let samba = Samba::start(&mount);
    let outputs = ["local", "truckee"].map(|share| samba.run_torture(share, suite));
    let [expected, actual] = outputs.each_ref().map(|output| {
        BTreeSet::from_iter(output.lines().filter_map(|line| line.strip_prefix("success: ")))
    });
    println!("{suite}: {} pass locally, {} on the mount", expected.len(), actual.len());
    assert!(!expected.is_empty(), "{}", outputs[0]);
    let failures = &expected - &actual;
    assert!(failures.is_empty(), "{failures:?}\n{}\n{}", outputs[1], mount.read_log());
}

macro_rules! define_suite_tests {
    ($($suite:ident),*) => {
        mod smbtorture {$(
            #[test]
            fn $suite() {
                super::assert_suite_passes_as_on_a_local_disk(concat!("smb2.", stringify!($suite)));
            }
        )*}
    };
}

define_suite_tests!(
    connect, create, dir, dosmode, fileid, getinfo, lock, mkdir, openattr, read, rename, rw,
    sharemode, streams, timestamps, winattr
);
