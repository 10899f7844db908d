//! A name on the grid, and the operations on directories.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use rustix::io::Errno;
use truckee_client::{Error as ClientError, FileStatus, LeaseMode};
use truckee_directory::{
    Attributes, Directory, Entry, Error as DirectoryError, FileKind, PendingChange, Precondition,
    split_path,
};
use truckee_target::redact::redact_capabilities;
use truckee_target::target::Target;

use crate::client::Connection;
use crate::commit::{OpenFile, RequiredEntry};
use crate::draft::{Draft, DraftState};
use crate::error::{Exception, Result};
use crate::file::File;
use crate::lock::check_unlocked;
use crate::runtime::ProcessBound;
use crate::status::StatusFields;
use crate::unsettled::Subject;

/// The entries of a listing whose attributes are fetched at once.
const STATUS_WINDOW: usize = 32;

/// A capability or an alias, and the names that lead from it to a file.
#[derive(Clone)]
pub(crate) struct GridPath {
    pub(crate) connection: Arc<Connection>,
    origin: Target,
    names: Vec<Vec<u8>>,
}

impl GridPath {
    pub(crate) fn parse(connection: Arc<Connection>, target: &Target) -> Result<Self> {
        Ok(Self { connection, origin: target.to_origin(), names: target.list_names()? })
    }

    pub(crate) fn get_parent_names(&self) -> &[Vec<u8>] {
        &self.names[..self.names.len().saturating_sub(1)]
    }

    async fn open_names(&self, names: &[Vec<u8>]) -> Result<Directory> {
        let directory = self.origin.open_names(&self.connection.directories, names).await?;
        self.connection.unsettled.settle_changes(directory.get_file_id()).await?;
        Ok(directory)
    }

    /// Runs `change` on the parent directory and the last name, while the client's locks hold. The
    /// entry `source` changes too.
    async fn change_entry<T: Send + 'static, F>(
        &self,
        source: Option<(Directory, Vec<u8>)>,
        change: impl FnOnce(Directory, Vec<u8>) -> F,
    ) -> Result<()>
    where
        F: Future<Output = Result<T, DirectoryError>> + Send + 'static,
    {
        let (parent, name) = self.open_parent().await?;
        let locks = &self.connection.locks;
        let _change = locks.begin_change(None)?;
        let mut other_locks = locks.list_other_threads_locks();
        other_locks.retain(|(_, mode)| *mode == LeaseMode::Exclusive);
        // Only a rename refuses another client's lock.
        if let Some((source_parent, source_name)) =
            source.as_ref().filter(|_| !other_locks.is_empty())
        {
            for (directory, name) in [(source_parent, &source_name[..]), (&parent, name)] {
                let file_id = directory.find_entry(name).await?.map(|entry| entry.file_id);
                check_unlocked(other_locks.iter().any(|it| Some(it.0) == file_id))?;
            }
        }
        let source_id = source.map(|(directory, _)| directory.get_file_id());
        let change = change(parent.to_expiring(locks.verify_locks(None).await?), name.to_vec());
        self.connection.run_change(Subject::Directory(parent, source_id), change).await?;
        Ok(())
    }

    /// Decides `pending`, which is a change of this name or a write of its file.
    async fn resolve_change(&self, pending: PendingChange) -> Result<bool> {
        if !self.names.is_empty() {
            let directories = &self.connection.directories;
            let parent = self.origin.open_names(directories, self.get_parent_names()).await?;
            match parent.resolve_change(&pending).await {
                Err(DirectoryError::Client(ClientError::Rejected { .. })) => {}
                result => return Ok(result?),
            }
        }
        let PendingChange::Write(pending) = pending else {
            let message = "the pending change belongs to another directory";
            return Err(PyValueError::new_err(message).into());
        };
        Ok(self.require_file().await?.0.file.resolve_write(pending).await?)
    }

    /// Opens the parent directory in order to change it, and returns the path's last name.
    pub(crate) async fn open_parent(&self) -> Result<(Directory, &[u8])> {
        let message = "expected a target with a path, such as ALIAS:path/name";
        let name = self.names.last().ok_or_else(|| PyValueError::new_err(message))?;
        let parent = self.open_names(self.get_parent_names()).await?;
        self.connection.start_trash_collector(&parent);
        Ok((parent, name))
    }

    pub(crate) fn require_entry(&self, parent: Directory, entry: Entry) -> RequiredEntry {
        RequiredEntry { parent, parent_names: self.get_parent_names().to_vec(), entry }
    }

    /// Opens the file, of any kind, for commits that require this path to refer to it. Returns `None`
    /// if only the last name is missing.
    pub(crate) async fn find_file(&self) -> Result<Option<(OpenFile, FileStatus)>> {
        let client = self.connection.directories.get_client();
        let (capability, required_entry) = match self.names.split_last() {
            None => (self.origin.resolve_capability(client).await?, None),
            Some((name, names)) => {
                let parent = self.open_names(names).await?;
                let Some(entry) = parent.find_entry(name).await? else { return Ok(None) };
                (entry.get_capability()?, Some(self.require_entry(parent, entry)))
            }
        };
        let mut open = OpenFile::new(self.connection.clone(), client.open_file(&capability).await?);
        open.required_entry = required_entry;
        let status = open.settle_file().await?.get_status().await?;
        Ok(Some((open, status)))
    }

    async fn require_file(&self) -> Result<(OpenFile, FileStatus)> {
        self.find_file().await?.ok_or_else(|| self.build_error(Errno::NOENT, "does not exist"))
    }

    /// Fails unless `status` is that of a regular file.
    pub(crate) fn check_regular_file(&self, status: &FileStatus) -> Result<()> {
        match Attributes::from_metadata(&status.metadata).kind {
            FileKind::File => Ok(()),
            FileKind::Directory => Err(self.build_error(Errno::ISDIR, "is a directory")),
            FileKind::Symlink => {
                Err(self.build_error(Errno::LOOP, "is a symbolic link, which only a mount follows"))
            }
        }
    }

    pub(crate) fn build_error(&self, errno: Errno, predicate: &str) -> Exception {
        Exception::from_errno(errno, format!("'{}' {predicate}", self.format_redacted()))
    }

    fn format_redacted(&self) -> String {
        let origin = String::from_utf8_lossy(self.origin.expose_bytes());
        let separator = if origin.ends_with(':') || self.names.is_empty() { "" } else { "/" };
        let path = self.names.join(&b'/');
        redact_capabilities(&format!("{origin}{separator}{}", String::from_utf8_lossy(&path)))
    }
}

/// Returns `None` for a link whose file is deleted.
async fn fetch_entry_status(
    directory: &Directory,
    entry: Entry,
) -> Result<(OsString, Option<StatusFields>), DirectoryError> {
    let fetch_status = async { Ok(directory.open_file(&entry).await?.get_status().await?) };
    let status = match fetch_status.await {
        Err(DirectoryError::Client(ClientError::Deleted)) => None,
        result => Some(StatusFields::from_entry(Some(&entry), result?)),
    };
    Ok((OsString::from_vec(entry.name), status))
}

#[pyclass(frozen, module = "truckee._native")]
pub(crate) struct Location(pub(crate) ProcessBound<GridPath>);

impl Location {
    fn replace_names(&self, names: Vec<Vec<u8>>) -> Result<Self> {
        Ok(Self(self.0.executor.bind_value(GridPath { names, ..self.0.get_value()?.clone() })))
    }
}

#[pymethods]
impl Location {
    fn join_path(&self, relative_path: OsString) -> Result<Self> {
        let names = split_path(relative_path.as_bytes())?;
        self.replace_names([self.0.get_value()?.names.clone(), names].concat())
    }

    fn get_parent(&self) -> Result<Self> {
        self.replace_names(self.0.get_value()?.get_parent_names().to_vec())
    }

    /// Returns the origin, which can be a secret, and the names.
    fn expose_parts(&self) -> Result<Vec<OsString>> {
        let path = self.0.get_value()?;
        let parts = [path.origin.expose_bytes().to_vec()].into_iter().chain(path.names.clone());
        Ok(parts.map(OsString::from_vec).collect())
    }

    fn format_redacted(&self) -> Result<String> {
        Ok(self.0.get_value()?.format_redacted())
    }

    fn get_status(&self, python: Python) -> Result<StatusFields> {
        self.0.run_operation(python, |path| async {
            let (open, status) = path.require_file().await?;
            Ok(StatusFields::from_entry(open.required_entry.as_ref().map(|it| &it.entry), status))
        })
    }

    fn resolve_write(&self, python: Python, pending_write: &str) -> Result<bool> {
        let pending = pending_write.parse()?;
        self.0.run_operation(python, |path| path.resolve_change(pending))
    }

    fn open_file(&self, python: Python) -> Result<File> {
        let result = self.0.derive_value(python, |path| async {
            let (mut open, status) = path.require_file().await?;
            open.required_entry = None;
            path.check_regular_file(&status).map(|()| open)
        });
        result.map(File)
    }

    /// Like `open_file`, but it needs write permission, and commits require the path.
    fn open_appender(&self, python: Python) -> Result<File> {
        let result = self.0.derive_value(python, |path| async {
            let (open, status) = path.require_file().await?;
            path.check_regular_file(&status)?;
            open.check_writable(&status).map(|()| open)
        });
        result.map(File)
    }

    fn open_draft(&self, python: Python, may_exist: bool, is_truncating: bool) -> Result<Draft> {
        let open_state = |path| DraftState::open(path, may_exist, is_truncating);
        let state = self.0.run_blocking_operation(python, open_state)?;
        Ok(Draft(self.0.executor.bind_value(state)))
    }

    fn list_names(&self, python: Python) -> Result<Vec<OsString>> {
        self.0.run_operation(python, |path| async {
            let entries = path.open_names(&path.names).await?.stream_entries();
            Ok(entries.map_ok(|entry| OsString::from_vec(entry.name)).try_collect().await?)
        })
    }

    fn list_statuses(&self, python: Python) -> Result<Vec<(OsString, Option<StatusFields>)>> {
        self.0.run_operation(python, |path| async {
            let directory = path.open_names(&path.names).await?;
            let fetches =
                directory.stream_entries().map_ok(|entry| fetch_entry_status(&directory, entry));
            Ok(fetches.try_buffered(STATUS_WINDOW).boxed().try_collect().await?)
        })
    }

    fn create_directory(&self, python: Python) -> Result<()> {
        self.0.run_operation(python, |path| async {
            if path.names.is_empty() {
                return Err(path.build_error(Errno::EXIST, "is a root"));
            }
            let create = |parent: Directory, name: Vec<u8>| async move {
                parent.create_directory(&name, Attributes::new(FileKind::Directory)).await
            };
            path.change_entry(None, create).await
        })
    }

    fn remove_file(&self, python: Python) -> Result<()> {
        let remove = |parent: Directory, name: Vec<u8>| async move {
            parent.remove_file(&name, Precondition::Any).await
        };
        self.0.run_operation(python, |path| path.change_entry(None, remove))
    }

    fn remove_directory(&self, python: Python) -> Result<()> {
        let remove =
            |parent: Directory, name: Vec<u8>| async move { parent.remove_directory(&name).await };
        self.0.run_operation(python, |path| path.change_entry(None, remove))
    }

    fn remove_tree(&self, python: Python) -> Result<()> {
        let remove = |parent: Directory, name: Vec<u8>| async move {
            parent.remove_tree(&name, Precondition::Any).await
        };
        self.0.run_operation(python, |path| path.change_entry(None, remove))
    }

    fn rename_entry(&self, python: Python, destination: &Self, may_replace: bool) -> Result<()> {
        let destination = destination.0.get_value()?;
        if !Arc::ptr_eq(&self.0.get_value()?.connection, &destination.connection) {
            return Err(destination.build_error(Errno::XDEV, "belongs to another truckee.Client"));
        }
        let precondition = if may_replace { Precondition::Any } else { Precondition::Absent };
        self.0.run_operation(python, |source| async move {
            let (parent, name) = source.open_parent().await?;
            let (source, name) = ((parent.clone(), name.to_vec()), name.to_vec());
            let rename = |new_parent: Directory, new_name: Vec<u8>| async move {
                parent.rename_entry(&name, &new_parent, &new_name, precondition).await
            };
            destination.change_entry(Some(source), rename).await
        })
    }
}
