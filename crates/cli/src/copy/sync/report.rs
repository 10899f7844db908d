//! Prints what a sync changes and what fails, and decides its exit code.

use std::collections::BTreeSet;
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use bytesize::ByteSize;
use indicatif::ProgressBar;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::Synchronizer;
use crate::exit::{AppliedSteps, RefusedFiles, describe_error, is_conflict, is_outage};
use crate::output::{escape_path, print_line, print_message};

/// Keeps the report of an outage, which takes the default 7 s, within 10 s.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// A change of one entry of the destination.
#[derive(Clone, Copy)]
pub enum Action {
    Create,
    Update,
    SetAttributes,
    Link,
    Rename,
    Delete,
}

/// The context of an error that ends the command, instead of failing one entry.
#[derive(Debug, thiserror::Error)]
#[error("the sync has stopped; run it again to resume")]
struct Stopped;

/// The failure of an entry that has no data, so that no removal can lose its only copy.
#[derive(Debug, thiserror::Error)]
#[error("it is not a regular file, directory or symbolic link")]
pub struct UnsupportedType;

#[derive(Default)]
struct Counts {
    entry_count: u64,
    change_count: u64,
    /// Whether any change is of more than attributes.
    has_changed_contents: bool,
    compared_bytes: ByteSize,
    conflict_count: usize,
    failed_paths: BTreeSet<PathBuf>,
    /// Whether the destination lacks data that the source may have.
    has_failed_copy: bool,
    allows_removals: bool,
}

impl fmt::Display for Counts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { entry_count, change_count, compared_bytes, .. } = self;
        write!(
            formatter,
            "entries: {entry_count}, changes: {change_count}, compared: {compared_bytes}"
        )
    }
}

/// The results so far.
pub struct Report {
    bar: ProgressBar,
    counts: Mutex<Counts>,
    /// Whether a write to the destination has begun.
    pub steps: Arc<AppliedSteps>,
}

impl Report {
    pub fn new(bar: ProgressBar, steps: Arc<AppliedSteps>) -> Self {
        Self { bar, counts: Mutex::default(), steps }
    }

    fn update_counts(&self, update: impl FnOnce(&mut Counts)) {
        let mut counts = self.counts.lock();
        update(&mut counts);
        if !self.bar.is_hidden() {
            self.bar.set_message(counts.to_string());
        }
    }

    pub fn add_compared_bytes(&self, byte_count: u64) {
        self.update_counts(|counts| counts.compared_bytes += byte_count);
    }

    pub fn print_warning(&self, path: &Path, message: &str) {
        self.bar
            .suspend(|| print_message(format_args!("warning: '{}' {message}", escape_path(path))));
    }

    /// Allows the removals of the next step if no entry has failed so far.
    pub fn decide_removals(&self) {
        self.update_counts(|counts| counts.allows_removals = !counts.has_failed_copy);
    }

    pub fn has_failed_copy(&self) -> bool {
        self.counts.lock().has_failed_copy
    }

    pub fn allows_removals(&self) -> bool {
        self.counts.lock().allows_removals
    }

    /// Records a removal, which may be only a part of a change that then fails.
    pub fn record_removal(&self) {
        self.steps.record_step();
        self.update_counts(|counts| counts.has_changed_contents = true);
    }

    /// Returns whether `path`, or a directory above it, has failed.
    pub fn has_failed(&self, path: &Path) -> bool {
        let counts = self.counts.lock();
        path.ancestors().any(|path| counts.failed_paths.contains(path))
    }
}

impl Synchronizer {
    pub(super) fn report_action(&self, path: &Path, action: Action) -> Result<()> {
        self.report.update_counts(|counts| {
            counts.change_count += 1;
            counts.has_changed_contents |= !matches!(action, Action::SetAttributes);
        });
        if !self.options.dry_run {
            self.report.steps.record_step();
            if !self.options.verbose {
                return Ok(());
            }
        }
        let verb = match action {
            Action::Create => "create",
            Action::Update => "update",
            Action::SetAttributes => "attributes",
            Action::Link => "link",
            Action::Rename => "rename",
            Action::Delete => "delete",
        };
        let line = format!("{verb} {}", escape_path(path));
        self.report.bar.suspend(|| print_line(line)).map_err(|error| error.context(Stopped))
    }

    /// Returns whether the roots of both trees can be read, which tells a lost file from an outage.
    async fn can_read_roots(&self) -> bool {
        let read_destination = async {
            match self.destination_root.to_node()? {
                Some(node) => node.fetch_description().await.map(drop),
                None => Ok(()),
            }
        };
        let read_roots =
            async { tokio::try_join!(self.source_root.fetch_description(), read_destination) };
        matches!(timeout(PROBE_TIMEOUT, read_roots).await, Ok(Ok(_)))
    }

    /// Records the `result` of the entry at `path`. It fails only if the command must end.
    pub(super) async fn report_entry(
        &self,
        path: &Path,
        result: Result<Option<Action>>,
    ) -> Result<()> {
        let Report { bar, counts, .. } = &self.report;
        self.report.update_counts(|counts| counts.entry_count += 1);
        let error = match result {
            Ok(action) => return action.map_or(Ok(()), |action| self.report_action(path, action)),
            Err(error) if error.is::<Stopped>() => return Err(error),
            Err(error) => error.context(format!("cannot sync '{}'", escape_path(path))),
        };
        if is_outage(&error) && !Box::pin(self.can_read_roots()).await {
            return Err(error.context(Stopped));
        }
        bar.suspend(|| print_message(format_args!("error: {}", describe_error(&error))));
        let mut counts = counts.lock();
        counts.conflict_count += usize::from(is_conflict(&error));
        counts.has_failed_copy |= !error.is::<UnsupportedType>();
        counts.failed_paths.insert(path.into());
        Ok(())
    }

    /// Prints the summary, and returns the result of the command, given the `result` of its walk.
    pub(super) fn report_outcome(&self, result: Result<()>) -> Result<()> {
        let (byte_count, counts) =
            (ByteSize(self.report.bar.position()), self.report.counts.lock());
        self.engine.progress.hide_bar();
        result.map_err(|error| self.report.steps.convert_error(error, true))?;
        let Counts { has_changed_contents, conflict_count, .. } = *counts;
        print_message(match self.options.dry_run {
            true => format!("dry run: {counts}"),
            false => format!("{counts}, copied: {byte_count}"),
        });
        let has_changes = has_changed_contents && !self.options.dry_run;
        match (counts.failed_paths.len(), self.engine.omissions.count_omissions()) {
            (0, 0) => Ok(()),
            (failure_count, 0) if failure_count == conflict_count && !has_changes => {
                Err(RefusedFiles(failure_count).into())
            }
            (failure_count, omission_count) => bail!(
                "the copy is incomplete; failed entries: {failure_count}, omitted properties: {omission_count}"
            ),
        }
    }
}
