//! Applies a deleting root that skips versions. It must not free the data of another branch of a fork.

use std::sync::Arc;

use truckee_format::SignedRoot;
use truckee_protocol::machine::share::ShareHost;

use super::{Repair, RepairError, RepairResult};
use crate::hosted_share::LockedShare;

impl LockedShare<'_> {
    /// Returns the latest root if it deletes the file and is not applied.
    pub(super) fn get_pending_deletion(&self) -> Option<Arc<SignedRoot>> {
        self.store.get_latest_root().filter(|root| root.deleted && self.is_behind()).cloned()
    }
}

impl Repair<'_> {
    pub(super) async fn apply_deletion(&self, root: Arc<SignedRoot>) -> RepairResult {
        // Only an alarm keeps the data. Silent peers must not keep a full disk full.
        drop(self.check_branch().await);
        self.adopt_findings()?;
        self.hosted.lock(self.server).check_fork().map_err(|_| RepairError::Forked)?;
        let list = match self.prepare_retained_list(&self.remote, &root).await {
            Err(RepairError::Fetch(_)) if let Some(former) = self.open_previous_placement() => {
                self.prepare_retained_list(&former, &root).await?
            }
            result => result?,
        };
        {
            let mut share = self.hosted.lock(self.server);
            share.check_fork().map_err(|_| RepairError::Forked)?;
            share.store.offer_retained_list(list)?;
            self.server.catch_up_failures.clear_failure(&root.file_id);
            share.store.record_root(root)?;
        }
        self.fill_deleted_history().await;
        Ok(())
    }

    /// Copies the roots before an applied deletion, which needs no catch-up. A gap is no failure.
    pub(super) async fn fill_deleted_history(&self) {
        let applied_root = self.hosted.store_share.lock().get_applied_root().cloned();
        if let Some(root) = applied_root.filter(|root| root.deleted) {
            let _ = self.fill_history(root.version).await;
        }
    }
}
