//! The one path on which an existing file's contents change.

use std::sync::Arc;

use parking_lot::Mutex;
use truckee_client::{
    Edit, Error as ClientError, File, FileStatus, Retention, SaveLimiter, Version, WriteReceipt,
};
use truckee_directory::{
    Directory, Entry, Error as DirectoryError, check_modifiable, mark_modified,
};

use crate::client::Connection;
use crate::error::{ConflictError, IndeterminateError, Result};
use crate::unsettled::Subject;

/// How often a commit is repeated after it loses to a version that keeps the contents.
const MAX_RETRY_COUNT: usize = 16;

/// The directory entry that must still refer to a file object's file when it commits.
#[derive(Clone)]
pub(crate) struct RequiredEntry {
    pub(crate) parent: Directory,
    pub(crate) parent_names: Vec<Vec<u8>>,
    pub(crate) entry: Entry,
}

impl RequiredEntry {
    /// Returns whether the path still refers to the entry's file.
    async fn is_current(&self) -> Result<bool> {
        let find_entry = async {
            let parent = self.parent.get_root().open_path(&self.parent_names).await?;
            parent.find_entry(&self.entry.name).await
        };
        match find_entry.await {
            Err(
                DirectoryError::NotFound(_)
                | DirectoryError::NotDirectory
                | DirectoryError::Removed,
            ) => Ok(false),
            result => Ok(result?.is_some_and(|entry| entry.file_id == self.entry.file_id)),
        }
    }
}

/// A regular file that one Python object has open.
pub(crate) struct OpenFile {
    pub(crate) connection: Arc<Connection>,
    pub(crate) file: File,
    pub(crate) required_entry: Option<RequiredEntry>,
    save_limiter: Mutex<SaveLimiter>,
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
        Self { connection, file, required_entry: None, save_limiter: Mutex::default() }
    }

    /// Returns the file, once no interrupted write of this client can change it.
    pub(crate) async fn settle_file(&self) -> Result<&File> {
        self.connection.unsettled.settle_changes(self.file.get_capability().get_file_id()).await?;
        Ok(&self.file)
    }

    /// Fails unless the capability and the mode in `status` allow writing.
    pub(crate) fn check_writable(&self, status: &FileStatus) -> Result<()> {
        check_modifiable(&status.metadata)?;
        match self.file.get_capability().get_write_key() {
            Some(_) => Ok(()),
            None => Err(ClientError::PermissionDenied { required: "write" }.into()),
        }
    }

    /// Returns an edit without steps. It sets the modification time, and retains the replaced version
    /// as a mount does for a descriptor.
    pub(crate) fn start_edit(&self) -> Edit {
        let limiter = self.save_limiter.lock();
        let retention = match limiter.should_retain() {
            true => Retention::Always,
            false => Retention::AfterOtherClient,
        };
        let edit = mark_modified(Edit::new().retain_parent(retention));
        if limiter.has_saved() { edit.continue_save() } else { edit }
    }

    /// Commits `edit`. With `base`, it fails with a conflict unless the file has those contents.
    pub(crate) async fn commit_edit(
        &self,
        base: Option<&FileStatus>,
        edit: Edit,
    ) -> Result<WriteReceipt> {
        let (locks, file) = (&self.connection.locks, self.settle_file().await?);
        let _change = locks.begin_change(Some(file.get_capability().get_file_id()))?;
        let fence = locks.find_fence(file);
        let fenced_id = fence.as_ref().map(|_| file.get_capability().get_file_id());
        let edit = edit.set_expiry(locks.verify_locks(fenced_id).await?);
        let receipt = match fence {
            None => self.commit_on_contents(base, edit).await?,
            Some(fence) => {
                let commit = |locked: FileStatus| async move {
                    base.map_or(Ok(()), |base| check_unchanged(base, &locked))?;
                    self.commit_on_contents(Some(&locked), edit).await
                };
                fence.run_commit(&self.file, commit).await?
            }
        };
        self.save_limiter.lock().record_save(receipt.retained_version.is_some());
        Ok(receipt)
    }

    async fn commit_on_contents(
        &self,
        base: Option<&FileStatus>,
        edit: Edit,
    ) -> Result<WriteReceipt> {
        if let Some(required_entry) = &self.required_entry {
            return match base {
                Some(base) => Box::pin(self.commit_to_entry(required_entry, base, edit)).await,
                None => Box::pin(self.commit_between_lookups(required_entry, edit)).await,
            };
        }
        let file =
            base.map_or_else(|| self.file.clone(), |base| self.file.to_content_exclusive(base));
        self.commit_to_file(file, edit).await
    }

    async fn commit_to_file(&self, file: File, edit: Edit) -> Result<WriteReceipt> {
        let (directories, subject) = (self.connection.directories.clone(), self.to_subject());
        let commit = async move { Ok(directories.commit_edit(&file, edit).await?) };
        Ok(self.connection.run_change(subject, commit).await?)
    }

    fn to_subject(&self) -> Subject {
        Subject::File(self.file.clone())
    }

    /// Frees the retained `version`, or all of them for `None`.
    pub(crate) async fn delete_versions(&self, version: Option<Version>) -> Result<()> {
        let expiry = self.connection.locks.verify_locks(None).await?;
        let edit = Edit::from_version_deletion(version).set_expiry(expiry);
        self.commit_to_file(self.file.clone(), edit).await.map(drop)
    }

    /// Commits an append without locking the entry, since concurrent appenders abort each other's locks.
    async fn commit_between_lookups(
        &self,
        required_entry: &RequiredEntry,
        edit: Edit,
    ) -> Result<WriteReceipt> {
        if !required_entry.is_current().await? {
            return Err(DirectoryError::EntryChanged(required_entry.entry.name.clone()).into());
        }
        let receipt = self.commit_to_file(self.file.clone(), edit).await?;
        if !matches!(required_entry.is_current().await, Ok(true)) {
            let message = "indeterminate: the append is in the opened file, but that file may have been \
                           renamed or removed first";
            return Err(IndeterminateError::new_err(message).into());
        }
        Ok(receipt)
    }

    async fn commit_to_entry(
        &self,
        required_entry: &RequiredEntry,
        base: &FileStatus,
        edit: Edit,
    ) -> Result<WriteReceipt> {
        let mut retry_count = 0;
        loop {
            let status = self.file.get_status().await?;
            check_unchanged(base, &status)?;
            let attempt = edit.clone().if_version(status.version);
            let RequiredEntry { parent, parent_names, entry } = required_entry.clone();
            let commit =
                async move { parent.commit_to_entry(&parent_names, &entry, attempt).await };
            match self.connection.run_change(self.to_subject(), commit).await {
                Err(DirectoryError::Client(ClientError::Conflict { .. }))
                    if retry_count < MAX_RETRY_COUNT =>
                {
                    retry_count += 1
                }
                Err(DirectoryError::Removed | DirectoryError::Client(ClientError::Deleted)) => {
                    return Err(
                        DirectoryError::EntryChanged(required_entry.entry.name.clone()).into()
                    );
                }
                result => return Ok(result?),
            }
        }
    }
}
