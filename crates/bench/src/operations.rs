//! Carries out one read or write through any interface, and reports it to the file's model.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use tokio::time::Instant;
use truckee_client::{Error, File, ReadResult, Version};

use crate::content::Tag;
use crate::interface::{FileHandle, UnversionedFile};
use crate::model::{OperationId, WriteOutcome};
use crate::scan::{RETRY_TIMEOUT, Subject, retry_matching_errors};
use crate::workload::OperationKind;

pub(crate) const CONFLICT: &str = "conflict";

/// The version that was read or applied, if the interface reports it, the time of the interface's
/// answer, and the kind of its error.
pub(crate) type Answer = (Option<Version>, Instant, Option<&'static str>);

fn classify_error(error: &Error) -> &'static str {
    tracing::debug!(%error, "an operation failed");
    match error {
        Error::Conflict { .. } => CONFLICT,
        Error::Unavailable(_) => "unavailable",
        Error::Indeterminate { .. } => "indeterminate",
        Error::DiskFull { .. } => "disk_full",
        Error::Overloaded => "overloaded",
        _ => "other",
    }
}

fn classify_io_error(error: &io::Error) -> &'static str {
    tracing::debug!(%error, "an operation failed");
    if error.kind() == io::ErrorKind::StorageFull { "disk_full" } else { "io" }
}

impl Subject {
    pub(crate) async fn execute_operation(
        &self,
        (client_index, handle): (usize, &FileHandle),
        kind: OperationKind,
        range: Range<u64>,
    ) -> Answer {
        match (handle, kind) {
            (FileHandle::Library(file), OperationKind::Read) => {
                match self.read_range(file, range).await {
                    Ok((version, end_time)) => (Some(version), end_time, None),
                    Err(error) => (None, Instant::now(), Some(classify_error(&error))),
                }
            }
            (FileHandle::Library(file), OperationKind::Write) => {
                self.write_versioned(client_index, file, range).await
            }
            (FileHandle::Unversioned(file), _) => {
                let _guard = self.range_lock.lock_range(kind, range.clone()).await;
                match kind {
                    OperationKind::Read => self.read_unversioned(file, range).await,
                    OperationKind::Write => self.write_unversioned(client_index, file, range).await,
                }
            }
        }
    }

    async fn read_unversioned(&self, file: &UnversionedFile, range: Range<u64>) -> Answer {
        let read = async {
            let data = file.read_range(range.clone()).await?;
            Ok(ReadResult { version: Version(0), size: self.size, data })
        };
        match self.verify_read(&range, read).await {
            Ok((_, end_time)) => (None, end_time, None),
            Err(error) => (None, Instant::now(), Some(classify_io_error(&error))),
        }
    }

    /// Generates new data for `range`, and registers its write with the model.
    fn begin_write(&self, client_index: usize, range: Range<u64>) -> (OperationId, Bytes) {
        let tag = Tag(rand::random());
        let data = self.content.generate_data(range.clone(), tag);
        (self.model.lock().begin_write(client_index, range, tag), data.into())
    }

    async fn write_versioned(&self, client_index: usize, file: &File, range: Range<u64>) -> Answer {
        let (id, data) = self.begin_write(client_index, range.clone());
        let result = file.write(range.start, data).await;
        let (end_time, error) = (Instant::now(), result.as_ref().err().map(classify_error));
        let outcome = match result {
            Ok(receipt) => WriteOutcome::Acknowledged(receipt.version),
            Err(Error::Indeterminate { pending, .. }) => {
                let deadline = tokio::time::Instant::now() + RETRY_TIMEOUT;
                match Box::pin(file.resolve_write_until(pending, deadline)).await {
                    Ok(Some(_)) => WriteOutcome::Resolved(pending.version),
                    Ok(None) => WriteOutcome::NotApplied,
                    Err(cause) => {
                        // The write stays open in the model, which then judges no later read.
                        tracing::warn!(file_index = self.file_index, "{cause}");
                        return (None, end_time, error);
                    }
                }
            }
            Err(_) => WriteOutcome::NotApplied,
        };
        self.model.lock().finish_write(id, outcome);
        (outcome.get_version(), end_time, error)
    }

    async fn write_unversioned(
        &self,
        client_index: usize,
        file: &UnversionedFile,
        range: Range<u64>,
    ) -> Answer {
        let (id, data) = self.begin_write(client_index, range.clone());
        let write_data = || file.write_durably(range.start, data.clone());
        let result = write_data().await;
        let (end_time, error) = (Instant::now(), result.as_ref().err().map(classify_io_error));
        // A failed write may be applied, so only a successful repetition makes the content known.
        // After one has timed out, the model judges no later read, and repetitions are pointless.
        if result.is_err() {
            let repetition = retry_matching_errors(write_data, |_| true);
            if !matches!(
                self.verification_ended.run_until_cancelled(repetition).await,
                Some(Ok(()))
            ) {
                self.verification_ended.cancel();
                return (None, end_time, error);
            }
        }
        let mut model = self.model.lock();
        let version = Version(model.get_acknowledged_version().0 + 1);
        model.finish_write(id, WriteOutcome::Acknowledged(version));
        (None, end_time, error)
    }
}
