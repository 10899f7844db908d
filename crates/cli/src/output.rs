//! Results go to standard output and messages to standard error. Unlike `println!`, nothing here
//! panics on a closed pipe.

use std::fmt::Display;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use serde::Serialize;
use truckee_client::{Capability, Version};
use truckee_directory::escape_name;
pub use truckee_directory::format_time;

use crate::redact::redact_capabilities;
use crate::standard_streams::{duplicate_standard_output, get_standard_output};

/// Prints a result.
pub fn print_line(line: impl Display) -> Result<()> {
    writeln!(get_standard_output()?, "{line}").context("cannot write to standard output")
}

/// Prints a result as one line of JSON.
pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_line(serde_json::to_string(value)?)
}

/// Prints a message, without any capability that it contains.
pub fn print_message(message: impl Display) {
    // No stream is left on which to report this failure.
    let _ = writeln!(io::stderr(), "{}", redact_capabilities(&message.to_string()));
}

/// Returns `path`, whose names may come from the grid, as text that is safe on a terminal.
pub fn escape_path(path: &Path) -> String {
    escape_name(path.as_os_str().as_bytes())
}

/// Prints the result of a change that is applied. It cannot fail, because the exit code must say so.
pub fn print_applied_result(description: &str, value: impl Display) {
    if let Ok(mut output) = get_standard_output()
        && let Err(error) = writeln!(output, "{value}")
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        print_message(format_args!("warning: cannot print {description} {value}: {error}"));
    }
}

/// Prints an acknowledged write's version.
pub fn print_version(version: Version) {
    print_applied_result("the new version", version);
}

/// Prints the only copy of a new capability, durably if standard output is a file. Even a closed
/// pipe is reported.
pub fn print_new_capability(capability: &Capability) -> Result<()> {
    get_standard_output()
        .and_then(|mut output| writeln!(output, "{}", capability.expose_text()))
        .and_then(|()| sync_standard_output())
        .map_err(|error| anyhow!("cannot print the capability, so the file is unusable: {error}"))
}

/// Syncs standard output if it is a regular file.
pub fn sync_standard_output() -> io::Result<()> {
    let file = duplicate_standard_output()?;
    if file.metadata()?.is_file() { file.sync_all() } else { Ok(()) }
}

/// Prints `rows` in aligned columns below `header`.
pub fn print_table<const COLUMN_COUNT: usize>(
    header: [&str; COLUMN_COUNT],
    rows: impl IntoIterator<Item = [String; COLUMN_COUNT]>,
) -> Result<()> {
    let rows: Vec<_> = [header.map(String::from)].into_iter().chain(rows).collect();
    let widths: [usize; COLUMN_COUNT] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    rows.iter().try_for_each(|row| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        print_line(cells.collect::<String>().trim_end())
    })
}
