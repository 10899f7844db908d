//! Detached processes of this binary.
//!
//! A process inherits its locked pid file as standard input, so the kernel holds that lock exactly
//! as long as the process lives. An unlocked pid file is stale, whichever process has its pid now.

use std::ffi::OsString;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

/// How long processes may take to exit after SIGTERM.
const STOP_TIMEOUT: Duration = Duration::from_secs(15);
/// The same after SIGKILL, which waits for the disk requests in progress.
const KILL_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// `truckee SUBCOMMAND --config FILE`, with a pid file and a log beside `FILE`.
///
/// Its methods need the grid's lock, because testing a pid file's lock briefly takes it.
pub struct Daemon {
    subcommand: &'static str,
    config_path: PathBuf,
    arguments: Vec<OsString>,
}

/// Takes the lock of `file`, and returns whether it was free.
fn acquire_lock(file: &File) -> io::Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

impl Daemon {
    /// Refers to the process that runs `subcommand` with the absolute `config_path`.
    pub fn new(subcommand: &'static str, config_path: PathBuf) -> Self {
        Self { subcommand, config_path, arguments: Vec::new() }
    }

    /// Adds `arguments` to the process's command line.
    pub fn with_arguments(self, arguments: Vec<OsString>) -> Self {
        Self { arguments, ..self }
    }

    /// Returns the file that receives the process's output.
    pub fn get_log_path(&self) -> PathBuf {
        self.config_path.with_extension("log")
    }

    fn get_pid_path(&self) -> PathBuf {
        self.config_path.with_extension("pid")
    }

    /// Returns the pid if the process is alive.
    pub fn find_pid(&self) -> Result<Option<Pid>> {
        let path = self.get_pid_path();
        let read_pid = || -> Result<_> {
            let file = match File::open(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
                result => result?,
            };
            if acquire_lock(&file)? {
                return Ok(None);
            }
            let pid = io::read_to_string(file)?.trim().parse().ok().filter(|pid| *pid > 0);
            pid.and_then(Pid::from_raw).map(Some).context("it is locked but holds no pid")
        };
        read_pid().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Starts the process in a process group of its own, unless it is alive.
    pub fn start_if_stopped(&self) -> Result<Option<Child>> {
        let open_file = |path| File::options().create(true).read(true).append(true).open(path);
        let start_process = || -> io::Result<_> {
            let mut pid_file = open_file(self.get_pid_path())?;
            if !acquire_lock(&pid_file)? {
                return Ok(None);
            }
            pid_file.set_len(0)?;
            let log = open_file(self.get_log_path())?;
            let mut child = Command::new(std::env::current_exe()?)
                .args([self.subcommand, "--config"])
                .arg(&self.config_path)
                .args(&self.arguments)
                .stdin(pid_file.try_clone()?)
                .stdout(log.try_clone()?)
                .stderr(log)
                .current_dir("/")
                .process_group(0)
                .spawn()?;
            if let Err(error) = writeln!(pid_file, "{}", child.id()) {
                // Without its pid, no later command could stop the process.
                child.kill()?;
                return Err(error);
            }
            Ok(Some(child))
        };
        start_process().with_context(|| format!("cannot start {}", self.config_path.display()))
    }

    /// Fails with the last line of the log if `child` has exited.
    pub fn check_child(&self, child: &mut Child) -> Result<()> {
        let Some(status) = child.try_wait()? else { return Ok(()) };
        let log_path = self.get_log_path();
        let log = fs::read_to_string(&log_path).unwrap_or_default();
        let last_line = log.lines().last().unwrap_or_default();
        bail!("the process ended ({status}); {} ends with: {last_line}", log_path.display())
    }

    /// Sends `signal` if the process is alive.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let Some(pid) = self.find_pid()? else { return Ok(()) };
        match kill_process(pid, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot signal process {pid}")),
        }
    }

    /// Returns whether the process exits before `deadline`.
    fn wait_for_exit(&self, deadline: Instant) -> Result<bool> {
        while self.find_pid()?.is_some() {
            if Instant::now() >= deadline {
                return Ok(false);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(true)
    }
}

/// Sends SIGTERM, then SIGKILL to the processes that remain, and waits until all have exited.
pub fn stop_daemons(daemons: &[Daemon]) -> Result<()> {
    for daemon in daemons {
        daemon.send_signal(Signal::TERM)?;
        // A paused process handles SIGTERM only once it continues.
        daemon.send_signal(Signal::CONT)?;
    }
    let deadline = Instant::now() + STOP_TIMEOUT;
    for daemon in daemons {
        if !daemon.wait_for_exit(deadline)? {
            daemon.send_signal(Signal::KILL)?;
        }
    }
    let deadline = Instant::now() + KILL_TIMEOUT;
    for daemon in daemons {
        if !daemon.wait_for_exit(deadline)? {
            bail!("the process in {} survived SIGKILL", daemon.get_pid_path().display());
        }
    }
    Ok(())
}
