//! Runs the `truckee` binary and other programs.

use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};

/// What an interface needs to reach the grid, besides `TRUCKEE_CONFIG`.
#[derive(Clone)]
pub struct Environment {
    pub binary: PathBuf,
    /// The write capability of the root directory, which lasts only as long as the benchmark.
    pub root_capability: String,
}

impl Environment {
    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(arguments);
        command
    }

    pub fn build_target(&self, path: &str) -> String {
        format!("{}/{path}", self.root_capability)
    }
}

/// Runs `command` with `input`, and returns its standard output.
pub fn run_command(command: &mut Command, input: &[u8]) -> Result<Vec<u8>> {
    let program = command.get_program().display().to_string();
    let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
    let mut child = child.with_context(|| format!("cannot start {program}"))?;
    child.stdin.take().context("standard input is piped")?.write_all(input)?;
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "{program} failed with {}", output.status);
    Ok(output.stdout)
}

/// A background process. Dropping it sends SIGTERM and waits.
pub struct Daemon(Child);

impl Daemon {
    /// Starts `command` and waits for `marker` on its standard error. Returns the rest of that line.
    pub fn start(command: &mut Command, marker: &str) -> Result<(Self, String)> {
        let mut daemon = Self(command.stderr(Stdio::piped()).spawn()?);
        let stream = daemon.0.stderr.take().context("standard error is piped")?;
        let mut lines = BufReader::new(stream).lines().map_while(Result::ok);
        while let Some(line) = lines.next() {
            if let Some((_, rest)) = line.split_once(marker) {
                let is_problem = |line: &String| line.contains("WARN") || line.contains("ERROR");
                std::thread::spawn(move || {
                    lines.filter(is_problem).for_each(|line| eprintln!("{line}"));
                });
                return Ok((daemon, rest.into()));
            }
            eprintln!("{line}");
        }
        bail!("the process exited before it printed '{marker}'")
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        let _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
        let _ = self.0.wait();
    }
}
