//! The files on which this server does not vote: for lack of synced peers, or because of a fork.
//!
//! Nothing here is durable. After a restart each share syncs, or has logged its fork.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use truckee_format::FileId;
use truckee_protocol::{Fork, MAX_AWAITED_SERVERS, ServerId};

/// Further waiting shares still wait, and are not counted.
const MAX_WAITING_COUNT: usize = 65536;
/// Further forks are refused only in the request that shows them.
const MAX_FORK_COUNT: usize = 16384;

#[derive(Default)]
pub(crate) struct BlockedFiles {
    /// Each with the servers that were silent in its last attempt.
    waiting_files: Mutex<BTreeMap<FileId, Vec<ServerId>>>,
    /// A deleted file needs no vote, and nobody can remove one that has lost its quorum. So these are
    /// not counted.
    waiting_deleted_files: Mutex<BTreeSet<FileId>>,
    forks: Mutex<BTreeMap<FileId, Fork>>,
}

impl BlockedFiles {
    /// Records whether the share of `file_id` is unsynced after an attempt to sync. If it is,
    /// `awaited_servers` has the members that did not answer.
    pub(crate) fn set_waiting(
        &self,
        file_id: FileId,
        awaited_servers: Option<Vec<ServerId>>,
        is_deleted: bool,
    ) {
        let is_waiting = awaited_servers.is_some();
        let (mut waiting_files, mut deleted_files) =
            (self.waiting_files.lock(), self.waiting_deleted_files.lock());
        deleted_files.remove(&file_id);
        if is_waiting && is_deleted && deleted_files.len() < MAX_WAITING_COUNT {
            deleted_files.insert(file_id);
        }
        if !is_waiting || is_deleted {
            waiting_files.remove(&file_id);
        } else if (waiting_files.len() < MAX_WAITING_COUNT || waiting_files.contains_key(&file_id))
            && waiting_files.insert(file_id, awaited_servers.unwrap_or_default()).is_none()
            && waiting_files.len() == 1
        {
            tracing::warn!(%file_id, "shares are waiting for more peers before they vote");
        }
    }

    pub(crate) fn is_waiting(&self, file_id: &FileId) -> bool {
        self.waiting_files.lock().contains_key(file_id)
            || self.waiting_deleted_files.lock().contains(file_id)
    }

    pub(crate) fn count_waiting_shares(&self) -> u64 {
        self.waiting_files.lock().len() as u64
    }

    /// Returns the servers that the most waiting shares need, each with the number of those shares.
    pub(crate) fn list_awaited_servers(&self) -> Vec<(ServerId, u64)> {
        let mut share_counts = BTreeMap::<ServerId, u64>::new();
        for server in self.waiting_files.lock().values().flatten() {
            *share_counts.entry(*server).or_default() += 1;
        }
        let mut servers = Vec::from_iter(share_counts);
        servers.sort_by_key(|(_, share_count)| Reverse(*share_count));
        servers.truncate(MAX_AWAITED_SERVERS);
        servers
    }

    /// Records the verified `fork`, and returns whether it is new. A proven one replaces any other.
    pub(crate) fn add_fork(&self, fork: &Fork) -> bool {
        let (mut forks, file_id) = (self.forks.lock(), fork.get_file_id());
        let is_new = match forks.get(&file_id) {
            Some(known) => fork.is_proven() && !known.is_proven(),
            None => forks.len() < MAX_FORK_COUNT,
        };
        if is_new {
            forks.insert(file_id, fork.clone());
        }
        is_new
    }

    /// Forgets `fork`, and returns whether it was recorded.
    pub(crate) fn remove_fork(&self, fork: &Fork) -> bool {
        let (mut forks, file_id) = (self.forks.lock(), &fork.get_file_id());
        forks.get(file_id) == Some(fork) && forks.remove(file_id).is_some()
    }

    pub(crate) fn get_fork(&self, file_id: &FileId) -> Option<Fork> {
        self.forks.lock().get(file_id).cloned()
    }

    pub(crate) fn count_forks(&self) -> u64 {
        self.forks.lock().len() as u64
    }

    pub(crate) fn list_forks(&self, limit: usize) -> Vec<Fork> {
        self.forks.lock().values().take(limit).cloned().collect()
    }

    /// Forgets `file_id`, whose share has been removed or replaced.
    pub(crate) fn remove_file(&self, file_id: &FileId) {
        self.set_waiting(*file_id, None, false);
        self.forks.lock().remove(file_id);
    }
}
