//! Connects a session to the mount's table of locked files, as a holder and as a writer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fuser::{FileHandle, LockType};
use tokio::time::Instant;
use truckee_client::{Edit, Error, FileId, LeaseMode};

use super::state::State;
use super::write_back::{STALL_TIMEOUT, WriteBack};
use crate::lock::locked_files::{
    ChangeScope, LockError, LockedFile, LockedFiles, Renewal, build_expiry, verify_locks,
};

/// The reason with which [`Protection::require_valid_locks`] rejects an edit.
pub(super) const INVALID_LOCK_REASON: &str = "a lock of this mount needs a renewal";

/// The locks under which a commit has failed, and since when. Their leases outlast an unlock, so that
/// the delayed commit does not change the file under the next holder.
pub(super) type RetainedLocks = BTreeMap<FileId, (Arc<LockedFile>, Instant)>;

/// What decides which locks on other files may protect a change to the session's file.
#[derive(Clone)]
pub(super) struct Protection {
    write_back: Arc<WriteBack>,
    pids: BTreeSet<u32>,
    path: String,
    file_id: FileId,
    retained_files: Vec<Arc<LockedFile>>,
    /// Whether the file is new, so that a lock without a valid lease refuses no change.
    is_new_file: bool,
}

impl Protection {
    fn inspect_table<T>(&self, inspect: impl FnOnce(&LockedFiles, ChangeScope) -> T) -> T {
        let (files, own_file_id) = (&[(&*self.path, None)], Some(self.file_id));
        inspect(&self.write_back.locked_files, ChangeScope { pids: &self.pids, files, own_file_id })
    }

    fn list_files(&self) -> Vec<Arc<LockedFile>> {
        [self.inspect_table(LockedFiles::select_files), self.retained_files.clone()].concat()
    }

    /// Returns the files whose locks a proposal requires.
    fn list_required_files(&self) -> Vec<Arc<LockedFile>> {
        let mut files = self.list_files();
        files.retain(|file| !self.is_new_file || file.has_valid_lease());
        files
    }

    pub(super) async fn verify_locks(&self, renewal: Renewal) -> Result<(), LockError> {
        let result = verify_locks(self.list_files(), renewal).await;
        if self.is_new_file { Ok(()) } else { result }
    }

    /// Makes the client check the locks each time that it builds a proposal from `edit`. That can be
    /// long after the commit's start: after a pause, an outage or a conflict. Servers refuse a proposal
    /// that arrives after the locks may have ended.
    pub(super) fn require_valid_locks(&self, edit: Edit) -> Edit {
        let protection = self.clone();
        edit.clone().set_expiry(build_expiry(&self.list_required_files())).update_metadata(
            move |metadata| match protection
                .list_required_files()
                .iter()
                .all(|file| file.has_valid_lease())
            {
                true => edit.compute_metadata(metadata),
                false => Err(Error::Rejected { reason: INVALID_LOCK_REASON }),
            },
        )
    }
}

impl State {
    /// Follows each change of `locks`, or of their lease.
    pub(super) fn publish_locks(&self) {
        let (table, file_id) = (&self.write_back.locked_files, self.get_file_id());
        let locks = self.locks.list_locks();
        let Some(held) = locks.max_by_key(|held| held.lock.lock_type == LockType::Write) else {
            return table.remove_file(file_id);
        };
        let lease = match self.locks.needs_lease(LeaseMode::Exclusive) {
            true => &self.exclusive_lease,
            false => &self.shared_lease,
        };
        let pids = self.locks.list_locks().flat_map(|held| {
            let opener = self.descriptors.get(&held.handle).map(|opened| opened.process.pid);
            opener.into_iter().chain([held.lock.pid])
        });
        let file = LockedFile {
            file_id,
            path: self.path.clone(),
            entry: self
                .descriptors
                .get(&held.handle)
                .map(|it| it.node.get_location().entry.clone()),
            lease: lease.clone().filter(|_| !self.are_locks_lost),
            holder_pid: held.lock.pid,
            has_write_lock: held.lock.lock_type == LockType::Write,
            pids: pids.collect(),
        };
        table.insert_file(file, self.write_back.is_read_only);
    }

    /// Returns whether the file is one that no other holder of a lock has used: this session has created
    /// it, and has committed no data to it while all locks held. So a program can save a copy.
    fn is_new_file(&self) -> bool {
        self.creation_version == Some(self.last_foreign_change.version)
    }

    /// Returns the protection of a change by the processes `pids`.
    fn build_protection(&self, pids: BTreeSet<u32>) -> Protection {
        let retained = self.commits.retained_locks.values();
        Protection {
            write_back: self.write_back.clone(),
            pids,
            path: self.path.clone(),
            file_id: self.get_file_id(),
            retained_files: retained.map(|(file, _)| file.clone()).collect(),
            is_new_file: self.is_exempt_from_locks(),
        }
    }

    /// Returns whether no lost lock forbids a change to the file, because it is new.
    pub(crate) fn is_exempt_from_locks(&self) -> bool {
        // A change without the lease would not notice that the next holder has used the file.
        self.is_new_file() && (self.exclusive_lease.is_some() || self.is_created_after_loss)
    }

    /// Returns the protection of a change by the processes `pids`, unless it needs none.
    pub(super) fn find_protection(&self, pids: &BTreeSet<u32>) -> Option<Protection> {
        Some(self.build_protection(pids.clone()))
            .filter(|protection| !protection.is_new_file || !protection.list_files().is_empty())
    }

    /// Returns the protection that may refuse a change through `handle`.
    pub(super) fn find_writer_protection(&self, handle: FileHandle) -> Option<Protection> {
        self.find_protection(&[self.descriptors.get(&handle)?.process.pid].into())
            .filter(|protection| !protection.is_new_file)
    }

    /// Describes a lost lock that forbids a change through `handle`.
    pub(super) fn find_lost_lock(&self, handle: FileHandle) -> Option<String> {
        self.find_writer_protection(handle)?.inspect_table(LockedFiles::find_loss)
    }

    /// Follows this session's creation of the file.
    pub(super) fn begin_new_file(&mut self) {
        let pids = self.descriptors.values().map(|descriptor| descriptor.process.pid).collect();
        self.is_created_after_loss =
            self.build_protection(pids).inspect_table(LockedFiles::find_loss).is_some();
        self.creation_version = Some(self.last_foreign_change.version);
    }

    /// Follows a commit of data by the processes `pids`.
    pub(super) fn end_new_file(&mut self, pids: &BTreeSet<u32>) {
        if self.is_new_file()
            && self.build_protection(pids.clone()).inspect_table(LockedFiles::find_loss).is_none()
        {
            self.creation_version = None;
        }
    }

    /// Follows a commit that has failed in an outage.
    pub(super) fn retain_locks(&mut self, protection: &Protection) {
        for file in protection.inspect_table(LockedFiles::select_files) {
            self.commits.retained_locks.entry(file.file_id).or_insert((file, Instant::now()));
        }
    }

    /// Follows a verification of the retained locks. One unavailable file must not keep them for good.
    pub(super) fn release_old_locks(&mut self) {
        self.commits.retained_locks.retain(|_, (_, time)| time.elapsed() < STALL_TIMEOUT);
    }
}
