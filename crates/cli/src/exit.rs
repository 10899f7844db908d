//! Turns an error into a message on standard error and an exit code.

use std::io;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::Signal;
use truckee_client::{Error, Unavailable};
use truckee_directory::{Error as DirectoryError, PendingChange};
use truckee_manager::SnapshotError;
pub use truckee_target::UsageError;

use crate::output::print_message;
use crate::signals::Interrupted;

const FAILURE: u8 = 1;
const USAGE: u8 = 2;
const CONFLICT: u8 = 3;
const UNAVAILABLE: u8 = 4;
const INDETERMINATE: u8 = 5;
/// Shells report a process that signal N ended as 128 + N.
const SIGNAL_BASE: u8 = 128;

pub const EXIT_CODE_HELP: &str = "\
Exit codes:
  0  Success; for a write, acknowledged
  1  Any other error
  2  Usage
  3  Conflict: not applied
  4  Unavailable: refused and not applied, or the read failed
  5  Indeterminate: may or may not be applied; see `truckee resolve`";

/// The target of `recover` is not the version that the changes were made to, for this reason.
#[derive(Debug, thiserror::Error)]
#[error(
    "conflict: {0}; nothing was written. Write the result elsewhere with --output, or pass --force"
)]
pub struct ChangedBase(pub String);

/// Another client created a name after this command found it free.
#[derive(Debug, thiserror::Error)]
#[error("conflict: another client has just created the name; nothing was written")]
pub struct LostRace;

impl LostRace {
    /// Converts the failure to create a name that was free.
    pub fn from_creation(error: DirectoryError) -> anyhow::Error {
        match error {
            DirectoryError::AlreadyExists(_) => Self.into(),
            error => error.into(),
        }
    }
}

/// `resolve` has found that this change of a directory is not applied.
#[derive(Debug, thiserror::Error)]
#[error("conflict: {0} is not applied")]
pub struct UnappliedChange(pub PendingChange);

/// The target is not the file that `--if-version` names.
#[derive(Debug, thiserror::Error)]
#[error("conflict: the target is another file than --if-version names; nothing was written")]
pub struct OtherFile;

/// Someone else has written a file that `sync` would replace or remove.
#[derive(Debug, Default, thiserror::Error)]
#[error("conflict: {}", match is_concurrent {
    true => "someone else has changed the destination during the sync",
    false => "no sync has written the destination's file, or someone has changed it since; --force overrides that",
})]
pub struct ChangedDestination {
    pub is_concurrent: bool,
}

/// `sync` has refused this many entries, and changed no other.
#[derive(Debug, thiserror::Error)]
#[error("conflict: nothing was copied; refused entries: {0}")]
pub struct RefusedFiles(pub usize);

/// The context of a refusal that follows an applied step of the same command.
#[derive(Debug, thiserror::Error)]
#[error(
    "indeterminate: only a part of the command is applied; list the directory, and repeat the rest"
)]
struct PartlyApplied;

/// Records whether a command of several steps may have applied one.
#[derive(Default)]
pub struct AppliedSteps(AtomicBool);

impl AppliedSteps {
    pub fn record_step(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    pub fn has_step(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Keeps `error` from denying a recorded step, or from hiding the steps after an indeterminate one.
    pub fn convert_error(&self, error: anyhow::Error, has_later_steps: bool) -> anyhow::Error {
        match get_exit_code(&error) {
            CONFLICT | UNAVAILABLE if self.has_step() => error.context(PartlyApplied),
            INDETERMINATE if has_later_steps => error.context(PartlyApplied),
            _ => error,
        }
    }
}

/// Prints the parser's help or error text.
pub fn report_usage(error: &clap::Error) -> ExitCode {
    if error.use_stderr() {
        print_message(error.render().to_string().trim_end());
        return ExitCode::from(USAGE);
    }
    error.print().map_or_else(|error| report_error(&error.into()), |()| ExitCode::SUCCESS)
}

/// Prints `error`, and returns the exit code of the first cause in its chain that has one.
pub fn report_error(error: &anyhow::Error) -> ExitCode {
    let is_broken_pipe = |cause: &io::Error| cause.kind() == io::ErrorKind::BrokenPipe;
    if find_cause(error).is_some_and(is_broken_pipe) {
        return ExitCode::from(get_signal_code(Signal::PIPE));
    }
    print_message(format_args!("error: {}", describe_error(error)));
    if let Some(Error::Indeterminate { pending, .. }) = find_cause(error) {
        print_message(format_args!(
            "Do not repeat the write yet. To learn its outcome, run: truckee resolve TARGET {pending}"
        ));
    }
    if let Some(pending) = find_cause(error).and_then(DirectoryError::get_pending_change) {
        print_message(format_args!(
            "To learn its outcome, run this on the directory that was being changed (for mv, the \
             destination): truckee resolve DIRECTORY {pending}"
        ));
    }
    ExitCode::from(get_exit_code(error))
}

pub fn find_cause<T: std::error::Error + 'static>(error: &anyhow::Error) -> Option<&T> {
    error.chain().find_map(|cause| cause.downcast_ref())
}

/// Joins the chain's messages, and omits a cause that its predecessor already includes.
pub fn describe_error(error: &anyhow::Error) -> String {
    let mut messages: Vec<_> = error.chain().map(ToString::to_string).collect();
    messages.dedup_by(|cause, predecessor| predecessor.contains(cause.as_str()));
    messages.join(": ")
}

/// Converts the error for a deleted file to `None`.
pub fn ignore_deleted<T>(result: anyhow::Result<T>) -> anyhow::Result<Option<T>> {
    match result {
        Err(error) if matches!(find_cause(&error), Some(Error::Deleted)) => Ok(None),
        Err(error) if find_cause(&error).is_some_and(DirectoryError::is_deleted) => Ok(None),
        result => result.map(Some),
    }
}

pub fn is_conflict(error: &anyhow::Error) -> bool {
    get_exit_code(error) == CONFLICT
}

/// Returns whether too few servers have answered.
pub fn is_outage(error: &anyhow::Error) -> bool {
    matches!(get_exit_code(error), UNAVAILABLE | INDETERMINATE)
}

fn get_signal_code(signal: Signal) -> u8 {
    SIGNAL_BASE + signal.as_raw() as u8
}

fn get_directory_exit_code(error: &DirectoryError) -> Option<u8> {
    match error {
        _ if error.is_indeterminate() => Some(INDETERMINATE),
        DirectoryError::EntryChanged(_)
        | DirectoryError::Contended { .. }
        | DirectoryError::Client(
            Error::Conflict { .. }
            | Error::Leased { .. }
            | Error::Contended { .. }
            | Error::Replaced,
        ) => Some(CONFLICT),
        _ => None,
    }
}

fn get_exit_code(error: &anyhow::Error) -> u8 {
    if error.is::<PartlyApplied>() {
        return INDETERMINATE;
    }
    let classify_cause = |cause: &(dyn std::error::Error + 'static)| match cause.downcast_ref() {
        Some(
            Error::Conflict { .. }
            | Error::Leased { .. }
            | Error::Contended { .. }
            | Error::Replaced,
        ) => Some(CONFLICT),
        Some(Error::Indeterminate { .. } | Error::BreakIncomplete(_)) => Some(INDETERMINATE),
        // The source of a copy between grids has failed.
        Some(Error::Source(cause)) => match cause.get_ref()?.downcast_ref() {
            Some(Error::Unavailable(_)) => Some(UNAVAILABLE),
            _ => None,
        },
        _ if cause.is::<ChangedDestination>() || cause.is::<RefusedFiles>() => Some(CONFLICT),
        _ if matches!(
            cause.downcast_ref(),
            Some(SnapshotError::Indeterminate(_) | SnapshotError::Unconfirmed(_))
        ) =>
        {
            Some(INDETERMINATE)
        }
        _ if cause.is::<UnappliedChange>() => Some(CONFLICT),
        _ if cause.is::<Unavailable>() => Some(UNAVAILABLE),
        _ if cause.is::<LostRace>() || cause.is::<ChangedBase>() || cause.is::<OtherFile>() => {
            Some(CONFLICT)
        }
        _ if cause.is::<DirectoryError>() => cause.downcast_ref().and_then(get_directory_exit_code),
        _ if cause.is::<UsageError>() => Some(USAGE),
        _ => cause.downcast_ref().map(|Interrupted(signal)| get_signal_code(*signal)),
    };
    error.chain().find_map(classify_cause).unwrap_or(FAILURE)
}

#[cfg(test)]
mod tests {
    use truckee_client::Version;

    use super::*;

    fn build_cause() -> Unavailable {
        Unavailable { operation: "reading", needed_count: 6, usable_count: 2, failures: Vec::new() }
    }

    #[test]
    fn exit_code_is_found_below_context() {
        let pending = format!("7-{:032x}", 1).parse().unwrap();
        for (error, expected) in [
            (Error::Conflict { base: Version(1), current: Version(2) }, CONFLICT),
            (Error::Unavailable(build_cause()), UNAVAILABLE),
            (Error::Indeterminate { pending, cause: build_cause() }, INDETERMINATE),
            (Error::BreakIncomplete(Error::Unavailable(build_cause()).into()), INDETERMINATE),
            (Error::WrongKey, FAILURE),
        ] {
            assert_eq!(get_exit_code(&anyhow::Error::new(error).context("outer")), expected);
        }
    }

    #[test]
    fn indeterminate_step_reports_the_later_steps() {
        let pending = format!("7-{:032x}", 1).parse().unwrap();
        for has_later_steps in [false, true] {
            let error = Error::Indeterminate { pending, cause: build_cause() };
            let error = AppliedSteps::default().convert_error(error.into(), has_later_steps);
            assert_eq!(describe_error(&error).contains("only a part"), has_later_steps);
            assert!(find_cause::<Error>(&error).is_some());
        }
    }

    #[test]
    fn message_states_each_cause_once() {
        let error = anyhow::Error::new(Error::Unavailable(build_cause())).context("outer");
        let expected = "outer: unavailable: reading needs 6 of the servers and got 2";
        assert_eq!(describe_error(&error), expected);
    }
}
