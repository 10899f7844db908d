//! Applies [the rule for retained versions](crate::write::retention) to the queue, and records killed
//! saves, so that thinning evicts their versions first.

use std::sync::Arc;

use fuser::FileHandle;
use truckee_client::WriteReceipt;

use super::Session;
use super::batch::{Batch, BatchKind};
use super::descriptor::Revision;
use super::event::{Change, FlushScope};
use super::state::State;
use crate::write::retention::{DestructiveChange, ParentRetention};

impl Change {
    /// Returns how it removes bytes from a file of `size` bytes, of which the first `inherited_size` may
    /// be those of its batch's parent.
    fn classify_destruction(&self, size: u64, inherited_size: u64) -> Option<DestructiveChange> {
        let start = match self {
            Self::Truncate(0) => return (size > 0).then_some(DestructiveChange::Shrink),
            Self::Truncate(new_size) => {
                return (*new_size < inherited_size).then_some(DestructiveChange::Shrink);
            }
            Self::Rewrite => return Some(DestructiveChange::Shrink),
            Self::Write(request) if !request.is_append => request.offset,
            Self::Pages { offset, .. } => *offset,
            Self::Allocate { zeros, .. } if !zeros.is_empty() => zeros.start,
            Self::Write(_) | Self::Allocate { .. } | Self::Claim(_) | Self::Attributes(_) => {
                return None;
            }
        };
        (start < inherited_size).then_some(DestructiveChange::Overwrite)
    }
}

impl State {
    /// Follows the addition to the last batch of `change`, through `handle` to a file of `size` bytes.
    pub(super) fn require_retention(&mut self, handle: FileHandle, change: &Change, size: u64) {
        let parent_size = self.queue.get_last_parent_size(self.base.size);
        let batch = self.queue.batches.back_mut().expect("the change is in a batch");
        let inherited_size =
            if batch.kind == BatchKind::Replacement { 0 } else { size.min(parent_size) };
        if let Some(change) = change.classify_destruction(size, inherited_size)
            && let Some(descriptor) = self.descriptors.get_mut(&handle)
        {
            batch.retention = batch.retention.max(descriptor.retention.record_change(change));
        }
        if matches!(change, Change::Truncate(_) | Change::Allocate { .. })
            && let Some(descriptor) = self.descriptors.get_mut(&handle)
            && std::mem::take(&mut descriptor.retention.has_stale_extension)
        {
            batch.retention = ParentRetention::IncludingExtension;
        }
    }

    /// Follows a flush of `scope` that has succeeded.
    pub(super) fn finish_saves(&mut self, scope: FlushScope) {
        for (handle, descriptor) in &mut self.descriptors {
            let is_acknowledged = match scope {
                FlushScope::All => true,
                FlushScope::Descriptor { handle: flushed, .. } => flushed == *handle,
                FlushScope::Ready | FlushScope::Process(_) => false,
            };
            if is_acknowledged {
                descriptor.retention.finish_save();
            }
        }
    }

    /// Follows the commit of `batch`, whose result is the base.
    pub(super) fn record_saved_version(&mut self, batch: &Batch, has_full_servers: bool) {
        let lacks_space =
            has_full_servers && self.base.size == 0 && batch.retention >= ParentRetention::Always;
        let saved_version = Some(Revision::from(&self.base));
        for handle in batch.writers.keys().filter(|_| batch.kind >= BatchKind::Positional) {
            self.descriptors
                .entry(*handle)
                .and_modify(|it| (it.saved_version, it.lacks_space) = (saved_version, lacks_space));
        }
    }

    /// Returns whether the base was written through a descriptor of `batch`, or one that is still open.
    pub(super) fn continues_save(&self, batch: &Batch) -> bool {
        self.descriptors.iter().any(|(handle, descriptor)| {
            (batch.writers.contains_key(handle) || !descriptor.is_closed_by_opener)
                && self.find_current_save(*handle).is_some()
        })
    }

    /// Returns the last save through `handle`, if the file still has those contents.
    pub(super) fn find_current_save(&self, handle: FileHandle) -> Option<WriteReceipt> {
        let saved = self.descriptors.get(&handle)?.saved_version?;
        let Revision { version, size, content_id } = (&self.base).into();
        (saved.content_id == content_id && size > 0).then_some(WriteReceipt {
            version,
            size,
            content_id,
            retained_version: None,
            has_full_servers: false,
        })
    }
}

impl Session {
    /// Follows an unlock of another file. Ends the saves through the descriptors that have a user whose
    /// PID satisfies `is_protected`, even if a background commit has left nothing to flush.
    pub(super) fn finish_protected_saves(&self, is_protected: impl Fn(u32) -> bool) {
        let savers = self.inspect_state(|state| {
            let savers = state.descriptors.iter().filter(|(_, it)| it.retention.is_saving());
            Vec::from_iter(
                savers.map(|(handle, it)| (*handle, Vec::from_iter(it.list_user_pids()))),
            )
        });
        for (handle, pids) in savers {
            if pids.into_iter().any(&is_protected) {
                self.state.lock().finish_saves(FlushScope::Descriptor { handle, pid: None });
            }
        }
    }

    /// Records in the file that a process was killed whose save through `handle` has `receipt`.
    pub(super) async fn record_failed_save(
        self: &Arc<Self>,
        handle: FileHandle,
        receipt: WriteReceipt,
    ) {
        self.state.lock().descriptors.entry(handle).and_modify(|it| it.saved_version = None);
        let commit_record = async {
            let _pause = self.pause_commits().await?;
            self.get_file().record_failed_save(&receipt).await
        };
        if let Err(error) = commit_record.await {
            let path = self.inspect_state(|state| state.path.clone());
            tracing::warn!("cannot record that the writer of {path} was killed: {error}");
        }
    }
}
