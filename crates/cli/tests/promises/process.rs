//! A child process that logs to a file and ends with its handle.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, WaitOptions, waitpid};

use crate::common::{send_signal, wait_until};

/// Dropping it sends SIGKILL and waits for the exit.
pub struct Process {
    child: Child,
    log_path: PathBuf,
    /// The length of the log before this process started.
    log_offset: usize,
}

impl Process {
    /// Starts `command`, and appends its output to `log_path`.
    pub fn start(command: &mut Command, log_path: PathBuf) -> Self {
        let log = File::options().create(true).append(true).open(&log_path).unwrap();
        let log_offset = log.metadata().unwrap().len() as usize;
        command.stdin(Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log);
        Self { child: command.spawn().unwrap(), log_path, log_offset }
    }

    /// Returns the output of this process so far.
    pub fn read_log(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log_path).unwrap()[self.log_offset..]).into()
    }

    #[track_caller]
    pub fn assert_running(&mut self) {
        if let Some(status) = self.child.try_wait().unwrap() {
            panic!("the process of {:?} ended ({status}):\n{}", self.log_path, self.read_log());
        }
    }

    /// Waits for the line `listening on [SCHEME://]ADDRESS`, and returns the address.
    pub fn wait_for_address(&mut self) -> String {
        let mut address = None;
        wait_until("the process listens", || {
            self.assert_running();
            let log = self.read_log();
            let url = log.split_once("listening on ").and_then(|it| it.1.split_once([' ', '\n']));
            address = url.and_then(|(url, _)| url.rsplit("://").next()).map(String::from);
            address.is_some()
        });
        address.unwrap()
    }

    /// Sends SIGSTOP, and returns once all threads have stopped.
    pub fn pause_threads(&self) {
        send_signal(self.child.id(), Signal::STOP);
        let (_, status) =
            waitpid(Some(Pid::from_child(&self.child)), WaitOptions::UNTRACED).unwrap().unwrap();
        assert!(status.stopped(), "the process of {:?} ended: {status:?}", self.log_path);
    }

    pub fn resume_threads(&self) {
        send_signal(self.child.id(), Signal::CONT);
    }

    /// Sends SIGKILL without waiting. It panics if the process has ended by itself.
    pub fn send_kill_signal(&mut self) {
        self.assert_running();
        self.child.kill().unwrap();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}
