//! The one path on which an existing file's contents change.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use truckee_client::{Edit, File, FileStatus, Retention, WriteReceipt};
use truckee_directory::mark_modified;

use crate::client::Connection;
use crate::error::{ConflictError, Result};

/// A regular file that one Python object has open.
pub(crate) struct OpenFile {
    pub(crate) connection: Arc<Connection>,
    pub(crate) file: File,
    has_retained: AtomicBool,
}

/// Fails with a conflict unless `current` has the contents of `base`.
pub(crate) fn check_unchanged(base: &FileStatus, current: &FileStatus) -> Result<()> {
    if current.content_id == base.content_id {
        return Ok(());
    }
    let message = format!(
        "conflict: the file object is based on version {}, but version {} has other contents; \
         open the file again, or read it with pin=True",
        base.version, current.version
    );
    Err(ConflictError::new_err(message).into())
}

/// Returns the status of the written version, without its metadata.
pub(crate) fn describe_contents(receipt: &WriteReceipt) -> FileStatus {
    let WriteReceipt { version, size, content_id, .. } = *receipt;
    FileStatus { version, size, content_id, metadata: Vec::new() }
}

impl OpenFile {
    pub(crate) fn new(connection: Arc<Connection>, file: File) -> Self {
        Self { connection, file, has_retained: AtomicBool::new(false) }
    }

    /// Returns an edit without steps. It sets the modification time, and retains the replaced version
    /// as a mount does for a descriptor.
    pub(crate) fn start_edit(&self) -> Edit {
        let retention = match self.has_retained.load(Ordering::Relaxed) {
            true => Retention::AfterOtherClient,
            false => Retention::Always,
        };
        mark_modified(Edit::new().retain_parent(retention).free_space_if_full())
    }

    /// Commits `edit`. With `base`, it fails with a conflict unless the file has those contents.
    pub(crate) async fn commit_edit(
        &self,
        base: Option<&FileStatus>,
        edit: Edit,
    ) -> Result<WriteReceipt> {
        let directories = &self.connection.directories;
        let commit = |file| async move { directories.commit_edit(&file, edit).await };
        let receipt = match (self.connection.locks.find_fence(&self.file), base) {
            (None, None) => commit(self.file.clone()).await?,
            (None, Some(base)) => commit(self.file.to_content_exclusive(base)).await?,
            (Some(fence), _) => {
                let mut locked = fence.base.lock().await;
                if !fence.lease.verify_held().await? {
                    let message =
                        "conflict: the lock was broken or has expired; nothing was written";
                    return Err(ConflictError::new_err(message).into());
                }
                base.map_or(Ok(()), |base| check_unchanged(base, &locked))?;
                let receipt = commit(self.file.to_content_exclusive(&locked)).await?;
                *locked = describe_contents(&receipt);
                receipt
            }
        };
        self.has_retained.fetch_or(receipt.retained_version.is_some(), Ordering::Relaxed);
        Ok(receipt)
    }
}
