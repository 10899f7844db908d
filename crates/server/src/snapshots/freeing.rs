//! Visits the shares that may have versions to free, whenever a snapshot is deleted.
//!
//! A sweep frees whatever this misses, as it frees an expired version.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use truckee_format::{FileId, SignedRoot, Stamp};
use truckee_protocol::Catalog;
use truckee_protocol::machine::share::ShareHost;
use truckee_store::StoreError;

use crate::Server;
use crate::hosted_share::LockedShare;
use crate::repair::list_file_ids;

/// With more shares than this, a pass visits all shares of the server.
const MAX_TRACKED_SHARES: usize = 1 << 20;
/// A pass pauses after this many shares, which limits it to 6,400 a second.
const BATCH_SHARE_COUNT: usize = 64;
const BATCH_PAUSE: Duration = Duration::from_millis(10);

/// The shares that may retain a version for a snapshot. It is `None` after a start, and over the limit.
#[derive(Default)]
pub(crate) struct RetainingShares(Mutex<Option<BTreeSet<FileId>>>);

impl RetainingShares {
    pub(crate) fn record_root(&self, root: &SignedRoot) {
        if root.stamp > Stamp(0) && !root.retained_digest.is_hole() {
            self.insert_file(root.file_id);
        }
    }

    fn insert_file(&self, file_id: FileId) {
        self.0
            .lock()
            .take_if(|file_ids| file_ids.insert(file_id) && file_ids.len() > MAX_TRACKED_SHARES);
    }
}

impl LockedShare<'_> {
    /// Returns whether a later deletion of a snapshot may free more.
    fn free_snapshot_versions(&mut self, catalog: &Catalog) -> Result<bool, StoreError> {
        self.get_machine().free_snapshot_versions()?;
        // Sweeps must now check the expiry of a version that a snapshot had kept.
        self.update_digest();
        let mut ranges = self.get_retained_list().get_entries().iter().filter_map(|it| it.stamps);
        Ok(self.is_behind() || ranges.any(|range| catalog.needs_range(range)))
    }
}

/// Returns whether `new` shows that no snapshot was deleted after `old`.
fn has_only_additions(old: &Catalog, new: &Catalog) -> bool {
    new.snapshots.starts_with(&old.snapshots)
        && new.serial.0 - old.serial.0 <= 1.max((new.snapshots.len() - old.snapshots.len()) as u64)
}

impl Server {
    pub(super) async fn run_snapshot_freeing(&self) {
        let (cell, mut previous) = (self.pool.get_catalog_cell(), Arc::<Catalog>::default());
        loop {
            let catalog = cell.get_catalog();
            if !has_only_additions(&previous, &catalog) {
                Box::pin(self.run_freeing_pass(&catalog)).await;
            }
            cell.wait_for_successor(catalog.serial).await;
            previous = catalog;
        }
    }

    async fn run_freeing_pass(&self, catalog: &Catalog) {
        let shares = &self.snapshots.retaining_shares;
        let tracked_ids = shares.0.lock().replace(BTreeSet::new());
        let file_ids = match tracked_ids {
            Some(file_ids) => stream::iter(file_ids).left_stream(),
            None => list_file_ids(self, None).right_stream(),
        };
        let mut batches = std::pin::pin!(file_ids.chunks(BATCH_SHARE_COUNT));
        while let Some(batch) = batches.next().await {
            for file_id in batch {
                let may_retain = self.load_share(file_id).await.and_then(|hosted| {
                    hosted.map_or(Ok(false), |it| it.lock(self).free_snapshot_versions(catalog))
                });
                if may_retain.unwrap_or(true) {
                    shares.insert_file(file_id);
                }
            }
            tokio::time::sleep(BATCH_PAUSE).await;
        }
    }
}
