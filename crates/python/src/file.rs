//! Range reads, atomic writes, locks and versions of one file.

use std::time::Duration;

use bytes::Bytes;
use pyo3::prelude::*;
use truckee_client::{Edit, LeaseMode, Version};
use truckee_directory::mark_rewritten;

use crate::commit::OpenFile;
use crate::error::Result;
use crate::lock::Lock;
use crate::reader::{Reader, VersionReader};
use crate::runtime::ProcessBound;
use crate::status::{HolderFields, StatusFields, VersionFields};

/// The required base version, and whether a lost race is retried.
type Condition = (Option<u64>, bool);

fn start_conditional_edit(open: &OpenFile, condition: Condition) -> Edit {
    match condition {
        (Some(version), _) => open.start_edit().if_version(Version(version)),
        (None, true) => open.start_edit().retry_on_conflict(),
        (None, false) => open.start_edit(),
    }
}

#[pyclass(frozen, module = "truckee._native")]
pub(crate) struct File(pub(crate) ProcessBound<OpenFile>);

impl File {
    /// Commits the edit with the steps of `add_steps`, and returns its version.
    fn commit_steps(
        &self,
        python: Python,
        condition: Condition,
        add_steps: impl FnOnce(Edit) -> Edit,
    ) -> Result<u64> {
        let commit_edit = |open| {
            OpenFile::commit_edit(open, None, add_steps(start_conditional_edit(open, condition)))
        };
        Ok(self.0.run_operation(python, commit_edit)?.version.0)
    }
}

#[pymethods]
impl File {
    fn get_status(&self, python: Python) -> Result<StatusFields> {
        self.0.run_operation(python, |open| async {
            Ok(open.settle_file().await?.get_status().await?.into())
        })
    }

    fn expose_capability(&self) -> Result<String> {
        Ok(self.0.get_value()?.file.get_capability().expose_text())
    }

    /// Returns the bytes, their version and its size.
    fn read_range(&self, python: Python, offset: u64, length: u64) -> Result<(Bytes, u64, u64)> {
        self.0.run_operation(python, |open| async move {
            let result = open.settle_file().await?.read(offset, length).await?;
            Ok((result.data, result.version.0, result.size))
        })
    }

    fn read_bytes(&self, python: Python, offset: u64, length: u64) -> Result<Bytes> {
        self.0.run_operation(python, |open| async move {
            Ok(open.settle_file().await?.read_bytes(offset, length).await?.0)
        })
    }

    fn write_ranges(
        &self,
        python: Python,
        ranges: Vec<(u64, Bytes)>,
        size: Option<u64>,
        condition: Condition,
    ) -> Result<u64> {
        self.commit_steps(python, condition, |edit| {
            #[expect(
                clippy::disallowed_methods,
                reason = "`truncate(0)` frees space on full servers"
            )]
            let edit = if ranges.is_empty() { edit.free_space_if_full() } else { edit };
            let edit =
                ranges.into_iter().fold(edit, |edit, (offset, data)| edit.write(offset, data));
            size.into_iter().fold(edit, Edit::set_size)
        })
    }

    fn append_data(&self, python: Python, data: Bytes, condition: Condition) -> Result<u64> {
        self.commit_steps(python, condition, |edit| edit.append(data))
    }

    fn resolve_write(&self, python: Python, pending_write: &str) -> Result<bool> {
        self.0.run_operation(python, |open| async {
            Ok(open.file.resolve_write(pending_write.parse()?).await?)
        })
    }

    fn open_reader(&self, python: Python, version: Option<u64>, is_pinned: bool) -> Result<Reader> {
        let result = self.0.derive_value(python, |open| async move {
            open.settle_file().await?;
            Ok(match version {
                Some(version) => {
                    VersionReader::from_pin(open, open.file.open_version(Version(version)).await?)
                }
                None if is_pinned => VersionReader::from_pin(open, open.file.pin_latest().await?),
                None => VersionReader::from_latest(open, open.file.get_status().await?),
            })
        });
        result.map(Reader)
    }

    fn acquire_lock(
        &self,
        python: Python,
        is_shared: bool,
        timeout: Option<Duration>,
    ) -> Result<Lock> {
        let mode = if is_shared { LeaseMode::Shared } else { LeaseMode::Exclusive };
        let result = self.0.derive_value(python, |open| async move {
            let timeout = timeout.unwrap_or(Duration::MAX);
            let lock = open.connection.acquire_lock(&open.file, mode, timeout).await?;
            open.connection.directories.check_lockable(&open.file, lock.get_status()).await?;
            Ok(Some(lock).into())
        });
        result.map(Lock)
    }

    fn list_lock_holders(&self, python: Python) -> Result<Vec<HolderFields>> {
        self.0.run_operation(python, |open| async {
            Ok(open.file.list_leases().await?.into_iter().map(Into::into).collect())
        })
    }

    fn break_locks(&self, python: Python) -> Result<()> {
        self.0.run_operation(python, |open| async { Ok(open.file.break_locks().await?) })
    }

    fn list_versions(&self, python: Python) -> Result<Vec<VersionFields>> {
        self.0.run_operation(python, |open| async {
            Ok(open
                .settle_file()
                .await?
                .list_versions()
                .await?
                .into_iter()
                .map(Into::into)
                .collect())
        })
    }

    fn keep_version(&self, python: Python, name: &str) -> Result<u64> {
        self.0.run_operation(python, |open| async {
            Ok(open.connection.directories.keep_version(&open.file, name).await?.0)
        })
    }

    fn restore_version(&self, python: Python, version: u64, condition: Condition) -> Result<u64> {
        let receipt = self.0.run_operation(python, |open| async move {
            let settings = mark_rewritten(start_conditional_edit(open, condition));
            open.commit_edit(None, open.file.stage_restore(Version(version), settings).await?).await
        });
        Ok(receipt?.version.0)
    }

    fn delete_version(&self, python: Python, version: u64) -> Result<()> {
        self.0.run_operation(python, |open| open.delete_versions(Some(Version(version))))
    }

    fn delete_all_versions(&self, python: Python) -> Result<()> {
        self.0.run_operation(python, |open| open.delete_versions(None))
    }
}
