//! Compares incoming roots with a share's own, and stops the share if they prove a fork.

use std::sync::Arc;

use truckee_format::SignedRoot;
use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{Fork, Refusal};

use crate::hosted_share::LockedShare;

impl LockedShare<'_> {
    /// Stops the share from voting and from catching up, so that it keeps its branch.
    pub(crate) fn record_fork(&mut self, fork: &Fork) {
        if self.server.blocked_files.add_fork(fork) {
            // The repair task logs the fork and sends it to the peers.
            self.state.needs_resync = true;
            self.start_repair();
        }
    }

    fn refuse_fork(&mut self, fork: Option<Fork>) -> Result<(), Refusal> {
        let Some(fork) = fork else { return self.check_fork() };
        self.record_fork(&fork);
        Err(Refusal::Forked(fork))
    }

    /// Fails if `root` contradicts the applied or the latest root, or a fork is known already.
    pub(crate) fn compare_with_head(&mut self, root: &Arc<SignedRoot>) -> Result<(), Refusal> {
        let latest_root = self.store.get_latest_root().filter(|_| self.is_behind());
        let mut own_roots = self.store.get_applied_root().into_iter().chain(latest_root);
        self.refuse_fork(
            own_roots.find_map(|own| Fork::from_roots(&self.server.pool.get_roster(), own, root)),
        )
    }

    /// Like [`Self::compare_with_head`], and reads the history for a root below the applied one.
    pub(crate) fn compare_with_history(&mut self, root: &Arc<SignedRoot>) -> Result<(), Refusal> {
        if root.version >= self.store.get_applied_version() {
            return self.compare_with_head(root);
        }
        let own_root = self.store.get_historic_root(root.version).ok().flatten();
        self.refuse_fork(
            own_root.and_then(|own| Fork::from_roots(&self.server.pool.get_roster(), &own, root)),
        )
    }
}
