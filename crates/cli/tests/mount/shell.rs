//! Runs shell scripts, for tests in which the calling process or its working directory matters.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use crate::common::Outcome;

/// Returns a command that runs `script` in a new process group, with pipes for its output.
pub fn build_script(shell: &str, working_directory: &Path, script: &str) -> Command {
    let mut command = Command::new(shell);
    command.args(["-ec", script]).current_dir(working_directory).env("LC_ALL", "C");
    command.process_group(0).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// Runs `script`, which must succeed, and returns its output.
#[track_caller]
pub fn run_script(working_directory: &Path, script: &str) -> String {
    Outcome::wait_for_child(build_script("sh", working_directory, script).spawn().unwrap())
        .expect_text()
}
