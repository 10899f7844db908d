//! The product's interfaces as blocking calls. A result that the docs do not list causes a panic.

mod command_line;
mod http;
mod library;
mod nbd;

use std::ops::Range;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

pub use command_line::CommandLine;
pub use http::HttpGateway;
pub use library::Library;
pub use nbd::NbdExport;

use crate::common::build_command;
use crate::history::WriteOutcome;

/// What one client needs to reach the grid.
#[derive(Clone)]
pub struct ClientSettings {
    pub config_path: PathBuf,
    /// The write capability of each file.
    pub capabilities: Vec<String>,
    pub timeout: Duration,
}

impl ClientSettings {
    fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = build_command(arguments);
        command.arg(format!("--timeout={}ms", self.timeout.as_millis()));
        command.env("TRUCKEE_CONFIG", &self.config_path);
        command.env("XDG_CONFIG_HOME", self.config_path.with_file_name("user-config"));
        command
    }
}

pub struct ReadReply {
    pub version: Option<u64>,
    pub data: Vec<u8>,
}

pub struct WriteRequest {
    pub file_index: usize,
    pub offset: usize,
    pub data: Vec<u8>,
    pub base_version: Option<u64>,
    /// Whether an unconditional write is applied again after it loses its version.
    pub retries_conflicts: bool,
}

pub enum WriteFailure {
    Unavailable { message: String },
    Indeterminate { pending_write: String, message: String },
}

pub trait Interface: Send + Sync {
    /// Returns the message of an unavailable result as the error. Empty `bytes` ask for the version.
    fn read_range(&self, file_index: usize, bytes: Range<usize>) -> Result<ReadReply, String>;

    fn write_range(&self, request: WriteRequest) -> Result<WriteOutcome, WriteFailure>;

    /// Returns whether `pending_write` is applied, or `None` while it stays indeterminate.
    fn resolve_write(&self, file_index: usize, pending_write: &str) -> Option<bool>;

    /// Kills the interface's long-lived process, if it has one.
    fn kill_process(&self) {}
}
