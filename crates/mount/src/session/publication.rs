//! Commits the changes that an unlock, a rename or a pinning `open` makes visible to others.
//!
//! Those include the stores into mappings, which Linux has not sent yet. A write lock may protect any file
//! of its holder, so its end also commits those. It ends no rewrite of another file, which may be half written.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use fuser::FileHandle;
use futures::future::join_all;

use super::state::State;
use super::{FlushScope, Session};
use crate::errno::Result;
use crate::kernel::list_ancestor_pids;

impl State {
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
        let is_protected = |session: &Session| {
            // A mapped file with locks of its own is committed at their unlocks.
            if session.was_locked() && session.inspect_state(State::has_writable_mapping) {
                return false;
            }
            let (writer_pids, mapping_pids) = session
                .inspect_state(|state| (state.list_writer_pids(), state.list_mapping_pids()));
            writer_pids.iter().any(|pid| ancestor_pids.contains(pid))
                || writer_pids.union(&mapping_pids).any(|pid| is_descendant(*pid))
        };
        let sessions = self.write_back.list_sessions();
        let others = sessions.iter().filter(|other| !Arc::ptr_eq(other, self));
        let commits =
            others.filter(|other| is_protected(other)).map(|other| other.flush_for_unlock());
        join_all(Vec::from_iter(commits)).await.into_iter().collect()
    }
}
