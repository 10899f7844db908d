//! Finds the root that decides what a snapshot shows of a file.

use std::sync::Arc;

use tokio::time::Instant;
use truckee_format::{SignedRoot, Stamp};
use truckee_protocol::SNAPSHOT_FENCE_FEATURE_LEVEL;
use truckee_protocol::machine::reader::{ReadGoal, SnapshotRound};

use crate::{RemoteFile, Unavailable};

impl RemoteFile {
    /// Returns the latest root, once the members that answer accept no new write that the snapshot with
    /// `serial` would show. This process must have the catalog of that serial, or a later one.
    pub async fn read_snapshot_head(
        &self,
        serial: Stamp,
        deadline: Instant,
    ) -> Result<Option<Arc<SignedRoot>>, Unavailable> {
        let first_deadline = deadline - (deadline - Instant::now()) / 2;
        let has_fences = self.get_pool().get_roster().feature_level >= SNAPSHOT_FENCE_FEATURE_LEVEL;
        let round = if has_fences { SnapshotRound::Inspection } else { SnapshotRound::Legacy };
        let goal = ReadGoal::Snapshot(serial, round);
        let read = |deadline| self.run_freshness_round(None, goal, deadline);
        let latest = match self.run_in_window(None, first_deadline, read).await {
            Err(cause) if cause.has_undecided_snapshot_write() => Err(cause),
            // Shares that cannot vote answer this round too. It ignores stale proposals, so only a root
            // that ends the snapshot's versions may be returned.
            Err(cause) => self.read_latest(None, deadline).await.and_then(|latest| {
                match latest.root.as_ref().is_some_and(|root| root.is_final_in_snapshot(serial)) {
                    true => Ok(latest),
                    false => Err(Unavailable {
                        operation: Unavailable::SNAPSHOT_WRITE_OPERATION,
                        ..cause
                    }),
                }
            }),
            result => result,
        };
        match latest {
            Ok(latest) => Ok(latest.root),
            Err(cause) => self.find_deletion_root().await.ok_or(cause).map(Some),
        }
    }

    /// Makes every later [`Self::read_latest`] on this handle return `root`, with no request.
    pub fn set_snapshot_root(&self, root: Arc<SignedRoot>) {
        self.0.snapshot_root.get_or_init(|| root);
    }

    /// Returns the root of [`Self::set_snapshot_root`].
    pub fn get_snapshot_root(&self) -> Option<&Arc<SignedRoot>> {
        self.0.snapshot_root.get()
    }
}
