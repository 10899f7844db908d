//! A new `truckee` process for each operation.

use std::io::Write;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::Value;

use super::{ClientSettings, Interface, ReadReply, WriteFailure, WriteRequest};
use crate::common::{Outcome, run_command};
use crate::history::WriteOutcome;

const INITIAL_KILL_DELAY: Duration = Duration::from_millis(50);
const MAX_KILL_DELAY: Duration = Duration::from_secs(1);

pub struct CommandLine {
    pub settings: ClientSettings,
    /// If it is set, conditional writers get SIGKILL after about this delay. The version of an
    /// unconditional write would be unknown.
    kill_delay: Option<Mutex<Duration>>,
}

impl CommandLine {
    pub fn new(settings: ClientSettings, kills_writers: bool) -> Self {
        Self { settings, kill_delay: kills_writers.then(|| Mutex::new(INITIAL_KILL_DELAY)) }
    }

    fn run_on_file(&self, subcommand: &str, file_index: usize, arguments: &[String]) -> Outcome {
        let capability = &self.settings.capabilities[file_index];
        run_command(self.settings.build_command(&[subcommand, capability]).args(arguments), &[])
    }
}

impl Interface for CommandLine {
    fn read_range(&self, file_index: usize, bytes: Range<usize>) -> Result<ReadReply, String> {
        let range = [format!("--offset={}", bytes.start), format!("--length={}", bytes.len())];
        let outcome = match bytes.is_empty() {
            true => self.run_on_file("stat", file_index, &["--json".into()]),
            false => self.run_on_file("read", file_index, &range),
        };
        if outcome.exit_code == Some(4) {
            Err(outcome.stderr)
        } else if bytes.is_empty() {
            let version = outcome.expect_json::<Value>()["version"].as_u64().unwrap();
            Ok(ReadReply { version: Some(version), data: Vec::new() })
        } else {
            Ok(ReadReply { version: None, data: outcome.expect_bytes() })
        }
    }

    fn write_range(&self, request: WriteRequest) -> Result<WriteOutcome, WriteFailure> {
        let capability = &self.settings.capabilities[request.file_index];
        let mut command = self.settings.build_command(&["write", capability]);
        command.arg(format!("--offset={}", request.offset));
        command.args(match request.base_version {
            Some(base) => Some(format!("--if-version={base}")),
            None => request.retries_conflicts.then(|| "--retry".into()),
        });
        let mut child = command.spawn().unwrap();
        // A command that fails does not read all of its input.
        let _ = child.stdin.take().unwrap().write_all(&request.data);
        let kill_delay = self.kill_delay.as_ref().filter(|_| request.base_version.is_some());
        if let Some(delay) = kill_delay.map(|delay| *delay.lock()) {
            std::thread::sleep(delay.mul_f64(rand::random_range(0.5..1.5)));
            child.kill().unwrap();
        }
        let outcome = Outcome::wait_for_child(child);
        if let Some(mut delay) = kill_delay.map(Mutex::lock) {
            // Two in three writers die, so the signal falls late in a write on any machine.
            let factor = if outcome.exit_code.is_none() { 1.12 } else { 0.8 };
            *delay = MAX_KILL_DELAY.min(delay.mul_f64(factor));
        }
        match outcome.exit_code {
            None if kill_delay.is_some() => Ok(WriteOutcome::Unknown),
            Some(3) => Ok(WriteOutcome::Conflict),
            Some(4) => Err(WriteFailure::Unavailable { message: outcome.stderr }),
            Some(5) => {
                let (_, rest) = outcome.stderr.split_once("truckee resolve TARGET ").unwrap();
                let pending_write = rest.split_whitespace().next().unwrap().into();
                Err(WriteFailure::Indeterminate { pending_write, message: outcome.stderr })
            }
            _ => Ok(WriteOutcome::Applied { version: Some(outcome.expect_json()) }),
        }
    }

    fn resolve_write(&self, file_index: usize, pending_write: &str) -> Option<bool> {
        let outcome = self.run_on_file("resolve", file_index, &[pending_write.into()]);
        match outcome.exit_code {
            Some(0) => Some(true),
            Some(3) => Some(false),
            Some(5) => None,
            _ => panic!("unexpected result of resolve: {outcome:?}"),
        }
    }
}
