//! Notices roots that contradict each other. Every later round on the handle then fails.

use std::sync::Arc;
use std::time::Duration;

use truckee_format::SignedRoot;
use truckee_protocol::{FileRequest, Fork};

use crate::{RemoteFile, Unavailable};

/// How often a freshness round asks for a root that the handle has, in order to compare it.
const ROOT_COMPARISON_INTERVAL: Duration = Duration::from_secs(1);

impl RemoteFile {
    /// Returns the proof that the file has two histories, if this handle has seen one.
    pub fn get_fork(&self) -> Option<&Fork> {
        self.0.fork.get()
    }

    /// Fails if this handle has seen a fork.
    pub fn check_fork(&self) -> Result<(), Unavailable> {
        self.get_fork().map_or(Ok(()), |fork| Err(Unavailable::from_fork(fork)))
    }

    /// Sends both roots of the valid `fork` to all members. If it is proven, they and this handle stop.
    /// Otherwise each member checks whether the others corroborate it.
    pub fn report_fork(&self, fork: &Fork) {
        if fork.is_proven() {
            if self.0.fork.set(fork.clone()).is_err() {
                return;
            }
            let (file_id, version) = (self.get_file_id(), fork.get_version().0);
            tracing::error!(%file_id, version, "the file is forked: one version has two signed roots");
        }
        let placement = self.get_placement();
        if let Fork::Roots(roots) = fork {
            let request = FileRequest::ReportFork(roots.clone());
            self.notify_shares(&placement, placement.get_all_shares(), &request);
        }
    }

    /// Reports a fork if `root` contradicts a root that the handle remembers, and returns whether it does.
    pub(crate) fn compare_root(&self, root: &Arc<SignedRoot>) -> bool {
        let fork = {
            let state = self.0.state.lock();
            let readable_root = state.readable_root.iter();
            let other_root = readable_root.filter(|it| Some(*it) != state.highest_root.as_ref());
            let mut known_roots = state.highest_root.iter().chain(other_root);
            known_roots
                .find_map(|known| Fork::find_contradiction(&self.0.pool.get_roster(), known, root))
        };
        fork.inspect(|fork| self.report_fork(fork)).is_some()
    }

    /// Returns whether the next freshness round must ask for the root of the known version.
    pub(crate) fn is_root_comparison_due(&self) -> bool {
        let last_time = self.0.state.lock().last_root_comparison;
        last_time.is_none_or(|time| time.elapsed() >= ROOT_COMPARISON_INTERVAL)
    }
}
