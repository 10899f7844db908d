//! Limits the repair tasks that copy data, so that syncs and handovers always find a free task.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use truckee_format::FileId;

use super::MAX_REPAIR_TASKS;
use crate::Server;
use crate::hosted_share::HostedShare;

/// The tasks that copy, or wait for a copy's memory.
const MAX_COPYING_TASKS: usize = MAX_REPAIR_TASKS * 3 / 4;
/// A request or a sweep finds the shares beyond this many again.
const MAX_DEFERRED_SHARES: usize = 16384;

pub(crate) struct CopySlots {
    slots: Semaphore,
    /// The shares that need a copy and have no task.
    deferred_shares: Mutex<BTreeMap<FileId, Arc<HostedShare>>>,
}

impl CopySlots {
    pub(super) fn new() -> Self {
        Self { slots: Semaphore::new(MAX_COPYING_TASKS), deferred_shares: Mutex::default() }
    }

    pub(super) fn try_acquire_slot(&self) -> Option<SemaphorePermit<'_>> {
        self.slots.try_acquire().ok()
    }

    pub(super) fn defer_copy(&self, hosted: &Arc<HostedShare>) {
        let mut shares = self.deferred_shares.lock();
        if shares.len() < MAX_DEFERRED_SHARES {
            shares.insert(hosted.get_file_id(), hosted.clone());
        }
    }

    /// Queues the repair of one deferred share if a slot is free. No share may be locked.
    pub(super) fn resume_copy(&self, server: &Server) {
        if self.slots.available_permits() > 0 {
            let deferred = self.deferred_shares.lock().pop_first();
            deferred.inspect(|(_, hosted)| hosted.lock(server).start_repair());
        }
    }
}
