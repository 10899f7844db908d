//! Commits the changes that an unlock, a rename or a pinning `open` makes visible to others.
//!
//! Those include the stores into mappings, which Linux has not sent yet. A write lock may protect any file
//! of its holder, so its end also commits those.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use fuser::FileHandle;
use futures::future::join_all;

use super::descriptor::Descriptor;
use super::state::State;
use super::{FlushScope, Session};
use crate::errno::Result;
use crate::kernel::{ThreadId, list_ancestor_pids};

impl State {
    /// Returns the processes whose changes are buffered, or may be in the page cache.
    fn list_changing_pids(&self) -> BTreeSet<u32> {
        let buffered = self.queue.batches.iter().flat_map(|batch| batch.pids.iter().copied());
        let is_changing = |(handle, descriptor): &(&FileHandle, &Descriptor)| {
            descriptor.has_writable_mapping()
                || self.queue.batches.iter().any(|batch| batch.writers.contains_key(handle))
        };
        let descriptors = self.descriptors.iter().filter(is_changing);
        buffered.chain(descriptors.flat_map(|(_, it)| it.list_user_pids())).collect()
    }
}

impl Session {
    /// Commits the stores into mappings, and the buffered changes in `scope`.
    pub(crate) async fn publish_changes(self: &Arc<Self>, scope: FlushScope) -> Result<()> {
        self.write_back_mappings().await;
        self.flush_changes(scope).await
    }

    /// Precedes the end of the write locks of `holders`, each the descriptor and the PID of a lock. Commits the
    /// other files that those processes, their ancestors or their descendants have changed. With
    /// `ends_rewrites`, that includes each rewrite that they or a descendant have begun under the lock.
    pub(super) async fn publish_protected_files(
        self: &Arc<Self>,
        holders: &[(FileHandle, u32)],
        ends_rewrites: bool,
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
        let find_scope = |session: &Session| {
            // A mapped file with locks of its own is committed at their unlocks.
            if session.was_locked() && session.inspect_state(State::has_writable_mapping) {
                return None;
            }
            let (pids, rewriter_pids) = session.inspect_state(|state| {
                (state.list_changing_pids(), state.list_rewriters_under_lock(self.file_id))
            });
            // All processes outside the mount's PID namespace share one ID.
            let is_ended =
                |pid: &u32| ends_rewrites && *pid != ThreadId::UNMAPPED.0 && is_descendant(*pid);
            match rewriter_pids.into_iter().find(is_ended) {
                Some(pid) => Some(FlushScope::Process(pid)),
                None => (pids.iter().any(|pid| ancestor_pids.contains(pid) || is_descendant(*pid)))
                    .then_some(FlushScope::Ready),
            }
        };
        let sessions = self.write_back.list_sessions();
        let others = sessions.iter().filter(|other| !Arc::ptr_eq(other, self));
        let commits = others.filter_map(|other| Some(other.publish_changes(find_scope(other)?)));
        join_all(Vec::from_iter(commits)).await.into_iter().collect()
    }
}
