//! A mount that is stopped, aborts, or reaches a limit of its machine.

use std::ffi::CString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use rustix::io::Errno;
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use tempfile::TempDir;

use crate::common::{generate_data, send_signal, wait_until};
use crate::harness::{
    Mount, assert_errno, close_file, measure_duration, open_read_write, start_grid,
    wait_for_release,
};
use crate::mappings::map_for_writing;

fn set_limit(mount: &Mount, resource: Resource, value: u64) {
    let limit = Rlimit { current: Some(value), maximum: Some(value) };
    prlimit(Pid::from_raw(mount.get_pid() as i32), resource, limit).unwrap();
}

#[test]
fn abort_releases_a_waiting_caller() {
    let (grid, root) = start_grid();
    let mut mount = Mount::start(&grid, &root, &["--timeout", "300s"]);
    set_limit(&mount, Resource::Core, 0);
    let mut log = File::options().append(true).create(true).open(mount.get_path("log")).unwrap();
    grid.signal_servers(&grid.list_servers(), Signal::STOP);
    let writer = std::thread::spawn(move || log.write_all(b"line"));
    // Only a probing thread of the mount blocks every signal.
    wait_until("a thread of the mount waits for the inode's lock", || {
        fs::read_dir(format!("/proc/{}/task", mount.get_pid())).unwrap().flatten().any(|task| {
            let status = fs::read_to_string(task.path().join("status")).unwrap_or_default();
            status.contains("SigBlk:\tffff") && status.contains("State:\tD")
        })
    });
    mount.signal_process(Signal::ABORT);
    grid.signal_servers(&grid.list_servers(), Signal::CONT);
    wait_until("the mount exits", || mount.has_exited());
    assert!(writer.join().unwrap().is_err());
}

#[test]
fn stop_of_a_detached_mount_leaves_its_successor_mounted() {
    let (grid, root) = start_grid();
    let mut detached = Mount::start(&grid, &root, &[]);
    let _file = detached.open_or_create("file");
    detached.run_fusermount();
    let mut command: Command = grid.build_command(&["mount", &root, "--cache-size=0"]);
    let mut successor = command.arg(detached.get_path("")).spawn().unwrap();
    wait_until("the successor is mounted", || detached.is_mounted());
    let exit_code = detached.stop_process(Signal::TERM);
    let is_mounted = detached.is_mounted();
    send_signal(successor.id(), Signal::TERM);
    successor.wait().unwrap();
    assert_eq!((exit_code, is_mounted), (Some(0), true));
}

#[test]
fn file_size_limit_fails_the_save_and_keeps_the_mount() {
    let (grid, root) = start_grid();
    let mount = Mount::start_in_shared_namespace(&grid, &root);
    fs::write(mount.get_path("file"), "old").unwrap();
    set_limit(&mount, Resource::Fsize, 1 << 20);
    assert_errno(fs::write(mount.get_path("file"), vec![0; 60 << 20]), Errno::NOSPC);
    assert_eq!(fs::read(mount.get_path("file")).unwrap(), b"old");
}

#[test]
fn stop_in_an_outage_takes_no_timeout_for_each_mapping() {
    const FILE_COUNT: usize = 24;
    let (grid, root) = start_grid();
    let mut mount = Mount::start(&grid, &root, &[]);
    let create_mapping = |index: usize| {
        let path = mount.get_path(&index.to_string());
        fs::write(&path, "old").unwrap();
        wait_for_release(&grid, &format!("{root}/{index}"));
        let mapping = map_for_writing(&open_read_write(&path));
        assert_eq!(&mapping[..], b"old");
        mapping
    };
    let mut mappings = Vec::from_iter((0..FILE_COUNT).map(create_mapping));
    grid.signal_servers(&grid.list_servers(), Signal::STOP);
    mappings.iter_mut().for_each(|mapping| mapping.copy_from_slice(b"new"));
    let (exit_code, duration) = measure_duration(|| mount.stop_process(Signal::TERM));
    grid.signal_servers(&grid.list_servers(), Signal::CONT);
    assert!(duration < Duration::from_secs(90), "the stop has taken {duration:?}");
    let directories = fs::read_dir(mount.find_unsaved_path().parent().unwrap()).unwrap();
    let contents = directories.map(|entry| fs::read(entry.unwrap().path().join("data")).unwrap());
    assert_eq!((exit_code, Vec::from_iter(contents)), (Some(1), vec![b"new".to_vec(); FILE_COUNT]));
}

/// A tmpfs, which is unmounted at the drop.
struct SmallDisk(TempDir);

fn to_c_string(path: &Path) -> CString {
    CString::new(path.as_os_str().as_bytes()).unwrap()
}

#[expect(unsafe_code, reason = "the standard library cannot mount")]
impl SmallDisk {
    fn mount_tmpfs(size_mib: usize) -> Self {
        let directory = TempDir::new().unwrap();
        let (path, name) = (to_c_string(directory.path()), c"tmpfs".as_ptr());
        let options = CString::new(format!("size={size_mib}m")).unwrap();
        // SAFETY: each pointer is that of a terminated string.
        let result = unsafe { libc::mount(name, path.as_ptr(), name, 0, options.as_ptr().cast()) };
        assert_eq!(result, 0, "cannot mount a tmpfs: {}", io::Error::last_os_error());
        Self(directory)
    }
}

#[expect(unsafe_code, reason = "the standard library cannot unmount")]
impl Drop for SmallDisk {
    fn drop(&mut self) {
        // SAFETY: the pointer is that of a terminated string.
        unsafe { libc::umount2(to_c_string(self.0.path()).as_ptr(), libc::MNT_DETACH) };
    }
}

#[test]
fn disk_cache_gives_its_space_to_a_save() {
    let (grid, root) = start_grid();
    let disk = SmallDisk::mount_tmpfs(64);
    let options = ["cache", "recovery"]
        .map(|name| format!("--{name}-directory={}", disk.0.path().join(name).display()));
    let mount = Mount::start(&grid, &root, &options.each_ref().map(String::as_str));
    for (name, data) in [("plate", generate_data(24 << 20)), ("scene", b"old".into())] {
        grid.run_with_input(&["put", "-", &format!("{root}/{name}")], &data).expect_text();
    }
    wait_until("the cache leaves less than a spill takes", || {
        fs::read(mount.get_path("plate")).unwrap();
        let status = rustix::fs::statvfs(disk.0.path()).unwrap();
        status.f_bavail * status.f_frsize < 46 << 20
    });
    let (mut file, data) = (File::create(mount.get_path("scene")).unwrap(), vec![0; 50 << 20]);
    file.write_all(&data).and_then(|()| close_file(file)).unwrap();
    grid.assert_contents(&format!("{root}/scene"), &data);
}

#[test]
fn save_that_exceeds_the_local_disk_leaves_its_space_free() {
    let (grid, root) = start_grid();
    let disk = SmallDisk::mount_tmpfs(64);
    let option = format!("--recovery-directory={}", disk.0.path().display());
    let (mount, target) = (Mount::start(&grid, &root, &[&option]), format!("{root}/scene"));
    grid.run_with_input(&["put", "-", &target], b"old").expect_text();
    let mut file = File::create(mount.get_path("scene")).unwrap();
    assert_errno(file.write_all(&vec![1; 160 << 20]), Errno::NOSPC);
    assert_errno(close_file(file), Errno::NOSPC);
    grid.assert_contents(&target, b"old");
    assert_eq!(fs::read_dir(disk.0.path()).unwrap().count(), 0);
    wait_until("the spill file is freed", || {
        let status = rustix::fs::statvfs(disk.0.path()).unwrap();
        status.f_bavail == status.f_blocks
    });
}

#[test]
fn stop_on_a_full_local_disk_keeps_and_names_the_spilled_part() {
    let (grid, root) = start_grid();
    let disk = SmallDisk::mount_tmpfs(64);
    let option = format!("--recovery-directory={}", disk.0.path().display());
    let mount = Mount::start(&grid, &root, &[&option]);
    grid.run_with_input(&["put", "-", &format!("{root}/scene")], b"old").expect_text();
    let mut file = File::create(mount.get_path("scene")).unwrap();
    file.write_all(&vec![1; 80 << 20]).unwrap();
    send_signal(mount.get_pid(), Signal::TERM);
    wait_until("the log names the directory", || mount.read_log().contains("a part of it is in"));
    let directory = fs::read_dir(disk.0.path()).unwrap().next().unwrap().unwrap().path();
    assert!(mount.read_log().contains(directory.to_str().unwrap()));
    assert!(fs::read(directory.join("data")).unwrap().starts_with(&vec![1; 48 << 20]));
}
