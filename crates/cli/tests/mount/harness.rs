//! Starts and stops mounts.
//!
//! A mount has the default timeouts, unless its test sets one.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use nix::sched::{CloneFlags, unshare};
use rustix::io::Errno;
use rustix::process::Signal;
use tempfile::TempDir;

use crate::common::{Grid, send_signal, wait_until};

const UNAVAILABLE_EXIT_CODE: i32 = 4;

/// Returns whether `TRUCKEE_LONG_TESTS` asks for the full sizes.
pub fn is_long_run() -> bool {
    std::env::var_os("TRUCKEE_LONG_TESTS").is_some()
}

/// Starts a grid, and returns it with the write capability of an empty directory.
pub fn start_grid() -> (Grid, String) {
    let grid = Grid::start();
    let root = grid.run(&["mkdir"]).expect_text();
    (grid, root)
}

pub fn open_read_write(path: &Path) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

/// Returns the result of one `pread`.
pub fn read_range(file: &File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    let mut buffer = vec![0; length];
    let count = file.read_at(&mut buffer, offset)?;
    buffer.truncate(count);
    Ok(buffer)
}

#[track_caller]
pub fn assert_errno<T: std::fmt::Debug>(result: io::Result<T>, expected: Errno) {
    assert_eq!(Errno::from_io_error(&result.unwrap_err()), Some(expected));
}

/// Returns the first result of `operation` that is not the error `errno`.
#[track_caller]
pub fn retry_on_errno<T>(
    errno: Errno,
    mut operation: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    let mut result = Err(errno.into());
    wait_until(&format!("a call no longer fails with {errno}"), || {
        result = operation();
        result.as_ref().err().and_then(Errno::from_io_error) != Some(errno)
    });
    result
}

/// Waits until `target` has no lease. A mount releases its lease only after `close` has returned.
pub fn wait_for_release(grid: &Grid, target: &str) {
    wait_until("the lease is released", || {
        let outcome = grid.run(&["lock", "list", "--json", target]);
        outcome.expect_json::<serde_json::Value>()["holders"].as_array().unwrap().is_empty()
    });
}

/// Returns the result of `operation` and its duration.
pub fn measure_duration<T>(operation: impl FnOnce() -> T) -> (T, Duration) {
    let start_time = Instant::now();
    (operation(), start_time.elapsed())
}

/// Closes `file`, and returns the result that dropping it would discard.
#[expect(unsafe_code, reason = "the standard library has no fallible close")]
pub fn close_file(file: File) -> io::Result<()> {
    // SAFETY: the descriptor is owned, and is not used again.
    Ok(unsafe { rustix::io::try_close(std::os::fd::IntoRawFd::into_raw_fd(file)) }?)
}

/// If this variable is set, each mount runs in its own PID namespace, and so sees no caller's ID.
pub const PID_NAMESPACE_VARIABLE: &str = "TRUCKEE_TEST_PID_NAMESPACE";

fn spawn_mount_process(mut command: Command, has_pid_namespace: bool) -> Child {
    // `CLONE_NEWPID` applies to all later children of the calling thread.
    let spawn_process = move || {
        if has_pid_namespace {
            unshare(CloneFlags::CLONE_NEWPID).expect("the test has CAP_SYS_ADMIN");
        }
        command.spawn().unwrap()
    };
    std::thread::spawn(spawn_process).join().unwrap()
}

fn is_mount_point(path: &Path) -> bool {
    fs::read_to_string("/proc/self/mountinfo").unwrap().contains(&format!(" {} ", path.display()))
}

/// A `truckee mount` process. Dropping it unmounts.
pub struct Mount {
    /// It holds the mount point, the log and the recovery directory.
    directory: TempDir,
    process: Child,
}

impl Mount {
    pub fn start(grid: &Grid, target: &str, options: &[&str]) -> Self {
        Self::start_process(
            grid,
            target,
            options,
            std::env::var_os(PID_NAMESPACE_VARIABLE).is_some(),
        )
    }

    /// Starts a mount that sees its callers' IDs, whatever [`PID_NAMESPACE_VARIABLE`] says.
    pub fn start_in_shared_namespace(grid: &Grid, target: &str) -> Self {
        Self::start_process(grid, target, &[], false)
    }

    /// Starts an `--allow-other` mount that sees its callers' IDs and lacks `CAP_SYS_PTRACE`. It needs root.
    #[expect(unsafe_code, reason = "the standard library cannot change the bounding set")]
    pub fn start_without_ptrace_capability(grid: &Grid, target: &str) -> Self {
        const CAP_SYS_PTRACE: libc::c_ulong = 19;
        // The bounding set belongs to the calling thread, and its later children inherit it.
        let start_mount = || {
            // SAFETY: `PR_CAPBSET_DROP` takes one integer and accesses no memory.
            let result = unsafe { libc::prctl(libc::PR_CAPBSET_DROP, CAP_SYS_PTRACE) };
            assert_eq!(result, 0, "PR_CAPBSET_DROP failed: {}", io::Error::last_os_error());
            Self::start_process(grid, target, &["--allow-other"], false)
        };
        std::thread::scope(|scope| scope.spawn(start_mount).join().unwrap())
    }

    /// Like [`Self::start_in_shared_namespace`], for a test whose calls wait past the default busy timeout.
    pub fn start_with_long_busy_timeout(grid: &Grid, target: &str) -> Self {
        Self::start_process(grid, target, &["--busy-timeout", "300s"], false)
    }

    /// Starts a mount that sees no caller's ID.
    pub fn start_in_own_namespace(grid: &Grid, target: &str) -> Self {
        Self::start_process(grid, target, &[], true)
    }

    fn start_process(grid: &Grid, target: &str, options: &[&str], has_pid_namespace: bool) -> Self {
        let directory = TempDir::with_prefix("mount-").unwrap();
        fs::set_permissions(&directory, Permissions::from_mode(0o755)).unwrap();
        let mount_point = directory.path().join("root");
        fs::create_dir(&mount_point).unwrap();
        let start_mount = || {
            let mut command = grid.build_command(&[&["mount", target], options].concat());
            command.arg(&mount_point).env("XDG_DATA_HOME", directory.path());
            command.env("TRUCKEE_LOG", "info,truckee_mount::fuse::inode_pruner=debug");
            command.stderr(File::create(directory.path().join("log")).unwrap());
            spawn_mount_process(command, has_pid_namespace)
        };
        let mut process = start_mount();
        wait_until("the directory is mounted", || {
            if let Some(status) = process.try_wait().unwrap() {
                let log = fs::read_to_string(directory.path().join("log")).unwrap();
                let is_unavailable = status.code() == Some(UNAVAILABLE_EXIT_CODE);
                assert!(is_unavailable && options.contains(&"--timeout"), "{status}: {log}");
                process = start_mount();
            }
            is_mount_point(&mount_point)
        });
        Self { directory, process }
    }

    /// Returns the path of `name` in the mount.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join("root").join(name)
    }

    /// Opens or creates `name` for reading and writing.
    pub fn open_or_create(&self, name: &str) -> File {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        options.open(self.get_path(name)).unwrap()
    }

    pub fn is_mounted(&self) -> bool {
        is_mount_point(&self.directory.path().join("root"))
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(self.directory.path().join("log")).unwrap()
    }

    /// Returns the path that the last message about unsaved data names.
    pub fn find_unsaved_path(&self) -> PathBuf {
        let log = self.read_log();
        let (_, rest) = log.rsplit_once("unsaved data is in ").expect("a message names the path");
        rest.lines().next().unwrap().into()
    }

    /// Returns the process's peak resident memory.
    pub fn get_peak_memory_bytes(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id())).unwrap();
        let line = status.lines().find(|line| line.starts_with("VmHWM:")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() << 10
    }

    pub fn signal_process(&self, signal: Signal) {
        send_signal(self.process.id(), signal);
    }

    /// Sends `signal`, and returns the exit code.
    pub fn stop_process(&mut self, signal: Signal) -> Option<i32> {
        self.signal_process(signal);
        self.wait_for_exit()
    }

    pub fn get_pid(&self) -> u32 {
        self.process.id()
    }

    pub fn has_exited(&mut self) -> bool {
        self.process.try_wait().unwrap().is_some()
    }

    pub fn wait_for_exit(&mut self) -> Option<i32> {
        self.process.wait().unwrap().code()
    }

    pub fn run_fusermount(&self) {
        let mut command = Command::new("fusermount3");
        assert!(
            command.arg("-uz").arg(self.directory.path().join("root")).status().unwrap().success()
        );
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.read_log().lines().take(40).for_each(|line| eprintln!("mount: {line}"));
        }
        if self.process.try_wait().unwrap().is_none() {
            self.stop_process(Signal::TERM);
        }
        if self.is_mounted() {
            self.run_fusermount();
        }
    }
}
