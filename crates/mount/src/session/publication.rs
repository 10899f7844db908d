//! Commits the changes that an unlock, a rename or a pinning `open` makes visible to others.
//!
//! Those include the stores into mappings, which Linux has not sent yet. A write lock may protect any file
//! of its holder, so its end also commits those. It ends no rewrite of another file, which may be half written, and
//! [marks](super::rewrite_marks) that instead.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use fuser::{Errno, FileHandle, INodeNo};
use futures::future::join_all;
use truckee_client::LockedRanges;

use super::state::State;
use super::{FlushScope, Session};
use crate::errno::Result;
use crate::kernel::list_ancestor_pids;

impl State {
    /// Returns the inodes whose pages may be dirty.
    pub(super) fn list_mapped_inodes(&self) -> BTreeSet<INodeNo> {
        let mapped = self.descriptors.values().filter(|it| it.has_writable_mapping());
        mapped.map(|it| it.inode).collect()
    }

    /// Returns the processes whose changes are buffered.
    fn list_writer_pids(&self) -> BTreeSet<u32> {
        let buffered = self.queue.batches.iter().flat_map(|batch| batch.pids.iter().copied());
        let writers = self.descriptors.iter().filter(|(handle, _)| {
            self.queue.batches.iter().any(|batch| batch.writers.contains_key(*handle))
        });
        buffered.chain(writers.flat_map(|(_, it)| it.list_user_pids())).collect()
    }

    /// Returns the processes whose stores may be in the page cache.
    fn list_mapping_pids(&self) -> BTreeSet<u32> {
        let mapped = self.descriptors.values().filter(|it| it.has_writable_mapping());
        mapped.flat_map(|it| it.list_user_pids()).collect()
    }
}

impl Session {
    /// Commits the stores into mappings, and the buffered changes in `scope`.
    pub(crate) async fn publish_changes(self: &Arc<Self>, scope: FlushScope) -> Result<()> {
        self.write_back_mappings().await;
        self.flush_changes(scope).await
    }

    /// Commits the changes that an unlock of another file by `holder_pids` acknowledges. It reports another
    /// client's lease to them only once for the same changes, which stay buffered.
    async fn flush_for_unlock(
        self: &Arc<Self>,
        holder_pids: &BTreeSet<u32>,
        marks: &LockedRanges,
    ) -> Result<()> {
        for inode in self.inspect_state(State::list_mapped_inodes) {
            let permit = self.write_back.invalidations.acquire().await;
            let result = self.write_back.kernel.write_back_pages(inode).await;
            drop(permit);
            if result.is_err() {
                self.invalidate_inodes([inode]).await;
            }
        }
        let (epoch, busy_unlock) =
            (self.write_back.barriers.get_epoch(), self.inspect_state(|it| it.busy_unlock.clone()));
        let is_reported = busy_unlock
            .is_some_and(|(epoch, pids)| pids == *holder_pids && !self.has_write_after(epoch))
            && self.inspect_state(|state| state.commits.is_delayed);
        let result = if is_reported { Ok(()) } else { self.flush_changes(FlushScope::Ready).await };
        if result.is_err_and(|failure| failure.0 == Errno::EBUSY) {
            self.state.lock().busy_unlock = Some((epoch, holder_pids.clone()));
        }
        let result = result.and(self.publish_rewrite_marks(marks).await);
        self.release_mapping_leases().await;
        self.acknowledge_publication(result).await
    }

    /// Lets the lock's next holder write a mapped file. No `close` ends a mapping's turn.
    async fn release_mapping_leases(self: &Arc<Self>) {
        if self.inspect_state(|state| state.has_writable_mapping() && !state.has_rewrite()) {
            for descriptor in self.state.lock().descriptors.values_mut() {
                descriptor.holds_lease &= !descriptor.has_writable_mapping();
            }
            self.release_unused_leases().await;
        }
    }

    /// Precedes the end of the write locks of `holders`, each the descriptor and the PID of a lock. Commits the
    /// other files that those processes or their descendants have changed, or that their ancestors have written.
    pub(super) async fn publish_protected_files(
        self: &Arc<Self>,
        holders: &[(FileHandle, u32)],
    ) -> Result<()> {
        // `flock(1)` locks on behalf of the shell that has opened its descriptor.
        let holder_pids: BTreeSet<_> = self.inspect_state(|state| {
            let openers = holders.iter().filter_map(|(handle, _)| state.descriptors.get(handle));
            openers.map(|it| it.process.pid).chain(holders.iter().map(|it| it.1)).collect()
        });
        let kernel = &*self.write_back.kernel;
        let ancestor_pids = LazyLock::new(|| {
            BTreeSet::from_iter(holder_pids.iter().flat_map(|it| list_ancestor_pids(kernel, *it)))
        });
        let is_descendant =
            |pid| list_ancestor_pids(kernel, pid).any(|it| holder_pids.contains(&it));
        let is_mapped = self.inspect_state(State::has_writable_mapping);
        let is_protected = |session: &Session| {
            // A mapped file with locks of its own is committed at their unlocks. Otherwise a program that
            // locks each of its mapped files in turn would commit all of them each time.
            if session.was_locked()
                && session
                    .inspect_state(|it| it.has_writable_mapping() && (is_mapped || it.has_locks()))
            {
                return false;
            }
            let (writer_pids, mapping_pids) = session
                .inspect_state(|state| (state.list_writer_pids(), state.list_mapping_pids()));
            writer_pids.iter().any(|pid| ancestor_pids.contains(pid))
                || writer_pids.union(&mapping_pids).any(|pid| is_descendant(*pid))
        };
        let sessions = self.write_back.list_sessions();
        let others = sessions.iter().filter(|other| !Arc::ptr_eq(other, self));
        let protected = Vec::from_iter(others.filter(|other| is_protected(other)));
        let marks = self.write_back.locked_files.compute_marks(self.file_id);
        let commits = protected.iter().map(|other| other.flush_for_unlock(&holder_pids, &marks));
        let results = join_all(Vec::from_iter(commits)).await;
        for other in sessions.iter().filter(|other| !Arc::ptr_eq(other, self)) {
            other.finish_protected_saves(|pid| ancestor_pids.contains(&pid) || is_descendant(pid));
        }
        results.into_iter().collect()
    }
}
