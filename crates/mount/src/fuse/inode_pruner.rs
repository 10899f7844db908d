//! Asks the kernel to forget unused inodes, which bounds the mount's memory.

use std::sync::Arc;

use fuser::Notifier;
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use crate::volume::Volume;

/// Prunes until it is dropped.
pub(crate) struct InodePruner {
    _task: AbortOnDropHandle<()>,
}

impl InodePruner {
    pub(crate) fn start_task(volume: Arc<Volume>, notifier: Notifier) -> Self {
        Self { _task: AbortOnDropHandle::new(tokio::spawn(prune_inodes(volume, notifier))) }
    }
}

async fn prune_inodes(volume: Arc<Volume>, notifier: Notifier) {
    let signal = volume.nodes.lock().eviction_order.eviction_signal.clone();
    loop {
        signal.notified().await;
        tracing::debug!(inode_count = volume.nodes.lock().count_nodes(), "pruning inodes");
        let (numbers, notifier) =
            (volume.nodes.lock().eviction_order.take_candidates(), notifier.clone());
        // Evicting an inode waits for the reads of its pages.
        if let Ok(Err(error)) = spawn_blocking(move || notifier.prune(&numbers)).await {
            return tracing::warn!("cannot free unused inodes, which needs Linux 6.18: {error}");
        }
    }
}
