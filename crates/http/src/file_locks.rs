//! Makes one gateway's commits to a path take turns.
//!
//! Each is conditional on the file's version, so concurrent ones would fail one another.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::{Mutex, OwnedMutexGuard};
use truckee_client::FileId;

/// It has at most one entry for each request in progress.
#[derive(Default)]
pub(crate) struct FileLocks(parking_lot::Mutex<BTreeMap<FileId, Arc<Mutex<()>>>>);

impl FileLocks {
    pub(crate) fn lock_file(&self, file_id: FileId) -> impl Future<Output = OwnedMutexGuard<()>> {
        let mut locks = self.0.lock();
        locks.retain(|_, lock| Arc::strong_count(lock) > 1);
        locks.entry(file_id).or_default().clone().lock_owned()
    }
}
