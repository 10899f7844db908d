//! Stops the changes that a lock may protect once that lock is lost, and delays them while it may be.
//!
//! A lock on one file often protects others, and their commits have no condition on its lease. This
//! table depends on no session's state, so a commit never waits for that of the locked file.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fuser::Errno;
use futures::future::join_all;
use parking_lot::Mutex;
use truckee_client::{Error, Expiry, FileId, Lease, LockedRanges};

use super::checked_files::CheckedFiles;
use crate::errno::Failure;
use crate::inode::EntryKey;

/// The locks that this mount has granted on one file.
pub(crate) struct LockedFile {
    pub(crate) file_id: FileId,
    pub(crate) path: String,
    /// The entry through which one holder has found it.
    pub(crate) entry: Option<EntryKey>,
    /// It is `None` if the session knows it to be lost.
    pub(crate) lease: Option<Arc<Lease>>,
    /// One holder, for messages.
    pub(crate) holder_pid: u32,
    pub(crate) has_write_lock: bool,
    /// The processes that have set a lock, or opened its descriptor.
    pub(crate) pids: BTreeSet<u32>,
}

/// A change by the processes `pids` to `files`, each given by its path and, if known, its ID.
#[derive(Clone, Copy)]
pub(crate) struct ChangeScope<'a> {
    pub(crate) pids: &'a BTreeSet<u32>,
    pub(crate) files: &'a [(&'a str, Option<FileId>)],
    /// The file whose locks do not count, because the change is conditional on its own lease.
    pub(crate) own_file_id: Option<FileId>,
}

pub(crate) enum LockError {
    /// It has the reason for the log.
    Lost(String),
    Unverified(Error),
}

impl LockError {
    /// Logs the refusal of a change to `path`.
    pub(crate) fn report_refusal(self, path: &str) -> Failure {
        match self {
            Self::Lost(reason) => {
                tracing::error!("cannot change {path}: {reason}");
                Errno::ESTALE.into()
            }
            Self::Unverified(error) => {
                tracing::warn!(
                    "cannot change {path} until this mount's locks are renewed: {error}"
                );
                Errno::EIO.into()
            }
        }
    }
}

impl LockedFile {
    /// Returns the marks of its locks. That of the entry outlasts a lock file that each holder removes.
    pub(crate) fn compute_marks(&self) -> LockedRanges {
        let entry_mark =
            self.entry.as_ref().map(|(id, name)| LockedRanges::compute_mark(*id, name));
        entry_mark.into_iter().chain([LockedRanges::compute_mark(self.file_id, b"")]).collect()
    }

    /// A write lock may protect any file, also for a child of its holder. A read lock restricts only its
    /// holder and its file. Paths are compared too, because the next holder may have replaced that file.
    fn may_protect(&self, scope: ChangeScope) -> bool {
        let is_locked_file = |&(path, file_id): &(&str, Option<FileId>)| {
            path == self.path || file_id == Some(self.file_id)
        };
        scope.own_file_id != Some(self.file_id)
            && (self.has_write_lock
                || !self.pids.is_disjoint(scope.pids)
                || scope.files.iter().any(is_locked_file))
    }

    fn describe_loss(&self) -> String {
        format!("process {} has lost a lock on {}", self.holder_pid, self.path)
    }

    pub(crate) fn has_valid_lease(&self) -> bool {
        self.lease.as_ref().is_some_and(|lease| lease.is_valid())
    }

    async fn verify_lease(&self, renewal: Renewal) -> Result<(), LockError> {
        let result = match (&self.lease, renewal) {
            (None, _) => Ok(false),
            (Some(lease), Renewal::IfInvalid) => lease.verify_held().await,
            (Some(lease), Renewal::Always) => lease.verify_with_renewal().await,
        };
        match result.map_err(LockError::Unverified)? {
            true => Ok(()),
            false => Err(LockError::Lost(self.describe_loss())),
        }
    }
}

/// When a verification asks the servers.
#[derive(Clone, Copy)]
pub(crate) enum Renewal {
    /// After a pause or an outage. That misses a break since the last renewal.
    IfInvalid,
    Always,
}

/// Succeeds if the lease of each of `files` is still held.
pub(crate) async fn verify_locks(
    files: Vec<Arc<LockedFile>>,
    renewal: Renewal,
) -> Result<(), LockError> {
    let results = join_all(files.iter().map(|file| file.verify_lease(renewal))).await;
    let errors = results.into_iter().filter_map(Result::err);
    errors.max_by_key(|error| matches!(error, LockError::Lost(_))).map_or(Ok(()), Err)
}

/// Returns the expiry that keeps a change from arriving under the next holder of one of `files`.
pub(crate) fn build_expiry(files: &[Arc<LockedFile>]) -> Option<Expiry> {
    Expiry::from_leases(files.iter().filter_map(|file| file.lease.as_ref()))
}

#[derive(Default)]
pub(crate) struct LockedFiles {
    files: Mutex<BTreeMap<FileId, Arc<LockedFile>>>,
    pub(crate) checked: CheckedFiles,
}

impl LockedFiles {
    pub(crate) fn insert_file(&self, file: LockedFile, is_read_only: bool) {
        // Only the holder's processes wait.
        file.lease.as_ref().inspect(|lease| lease.skip_rewrite_waits());
        match &file.lease {
            Some(lease) if is_read_only => lease.protect_reads_without_commits(),
            Some(lease) => lease.protect_reads(),
            None => {}
        }
        self.files.lock().insert(file.file_id, Arc::new(file));
    }

    pub(crate) fn remove_file(&self, file_id: FileId) {
        self.files.lock().remove(&file_id);
    }

    pub(crate) fn list_files(&self) -> Vec<Arc<LockedFile>> {
        self.files.lock().values().cloned().collect()
    }

    /// Returns the marks of the locks on `file_id`.
    pub(crate) fn compute_marks(&self, file_id: FileId) -> LockedRanges {
        self.files.lock().get(&file_id).map(|file| file.compute_marks()).unwrap_or_default()
    }

    /// Returns the files whose locks may protect `scope`.
    pub(crate) fn select_files(&self, scope: ChangeScope) -> Vec<Arc<LockedFile>> {
        self.files.lock().values().filter(|file| file.may_protect(scope)).cloned().collect()
    }

    /// Returns the files that have a write lock, and on which the process `pid` holds a lock.
    pub(crate) fn list_write_locked_ids(&self, pid: u32) -> Vec<FileId> {
        let files = self.files.lock();
        let locked_files = files.values().filter(|it| it.has_write_lock && it.pids.contains(&pid));
        locked_files.map(|file| file.file_id).collect()
    }

    /// Describes a lock that may protect `scope` and is known to be lost. It asks no server.
    pub(crate) fn find_loss(&self, scope: ChangeScope) -> Option<String> {
        let is_lost = |file: &LockedFile| file.lease.as_ref().is_none_or(|lease| lease.is_lost());
        let files = self.files.lock();
        Some(files.values().find(|file| file.may_protect(scope) && is_lost(file))?.describe_loss())
    }
}
