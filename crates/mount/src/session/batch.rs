//! The uncommitted changes to one file, as a queue of future versions.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use fuser::FileHandle;
use tokio::sync::OwnedSemaphorePermit;

use super::batch_limit::BatchLimit;
use super::commit_time::CommitTime;
use super::event::Reply;
use super::rewrite::RewriteState;
use super::split_calls::PartialWrite;
use super::upload::WritePattern;
use crate::errno::Result;
use crate::inode::Node;
use crate::write::attribute_change::AttributeChange;
use crate::write::changes::ChangeSet;
use crate::write::extended_attributes::ExtendedAttributeChanges;
use crate::write::retention::ParentRetention;

/// The batches that wait for the grid, past which a write waits too.
const MAX_READY_COUNT: usize = 2;
/// The buffered data that starts a background commit at once.
pub(super) const COMMIT_THRESHOLD_BYTES: usize = 8 << 20;

/// What a batch requires of its parent version. Each kind may include changes of the earlier ones.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum BatchKind {
    /// It applies to any version, whoever holds a lease.
    #[default]
    Attributes,
    /// Its data goes to the end of any version.
    Append,
    /// It applies only to the contents on which it was buffered.
    Positional,
    /// Like `Positional`, and it keeps none of those contents.
    Replacement,
}

/// The changes of one future version.
#[derive(Default)]
pub(super) struct Batch {
    pub(super) kind: BatchKind,
    pub(super) changes: Arc<ChangeSet>,
    pub(super) pattern: WritePattern,
    pub(super) attributes: AttributeChange,
    pub(super) commit_time: CommitTime,
    /// Only a `Replacement` has any.
    pub(super) extended_attributes: ExtendedAttributeChanges,
    /// The descriptors that fail if the batch does, with the nodes whose names the commit checks.
    pub(super) writers: BTreeMap<FileHandle, Arc<Node>>,
    /// The processes that have opened those descriptors.
    pub(super) pids: BTreeSet<u32>,
    /// Whether a commit of the batch has begun, after which it takes no further change.
    pub(super) is_sealed: bool,
    /// Whether the batches up to this one are to be committed now.
    pub(super) is_requested: bool,
    /// It is set from a truncation to 0 bytes until the acknowledgement.
    pub(super) rewrite: Option<RewriteState>,
    /// Whether the batch has left the queue without a commit. The readers of a rewrite share it.
    pub(super) is_dropped: Arc<AtomicBool>,
    pub(super) retention: ParentRetention,
    pub(super) partial_write: Option<PartialWrite>,
    pub(super) memory: Option<OwnedSemaphorePermit>,
    pub(super) waiters: Vec<Reply<Result<()>>>,
}

impl Batch {
    pub(super) fn from_changes(changes: ChangeSet) -> Self {
        Self { changes: Arc::new(changes), ..Self::default() }
    }

    /// Returns whether committing the batch now would publish part of a rewrite or of a call.
    pub(super) fn is_incomplete(&self) -> bool {
        self.rewrite.is_some() || self.partial_write.is_some()
    }

    /// Returns whether only the end of its calls is missing.
    pub(super) fn is_waiting_for_calls(&self) -> bool {
        self.rewrite.is_none() && self.partial_write.is_some()
    }

    fn is_full(&self, limit: BatchLimit) -> bool {
        self.changes.is_full() || self.changes.get_fill() >= limit.0
    }

    fn can_grow(&self, limit: BatchLimit) -> bool {
        self.is_incomplete() || !(self.is_sealed || self.is_full(limit))
    }

    pub(super) fn edit_changes(&mut self) -> &mut ChangeSet {
        Arc::make_mut(&mut self.changes)
    }

    pub(super) fn add_memory(&mut self, memory: Option<OwnedSemaphorePermit>) {
        match (&mut self.memory, memory) {
            (Some(reserved), Some(memory)) => reserved.merge(memory),
            (None, memory) => self.memory = memory,
            (Some(_), None) => {}
        }
    }

    pub(super) fn report_outcome(&mut self, outcome: Result<()>) {
        self.is_requested = false;
        self.waiters.drain(..).for_each(|waiter| waiter.send(outcome));
    }

    /// Returns the batch, followed by those that take its deferred pages. The last has its waiters.
    pub(super) fn split_off_pages(mut self) -> Vec<Self> {
        let mut batches = Vec::new();
        if self.changes.has_deferred_pages() {
            for changes in self.edit_changes().split_off_pages() {
                let later = Self {
                    kind: BatchKind::Positional,
                    // Any of the parts may have the first page that overwrites bytes.
                    retention: self.retention,
                    attributes: self.attributes,
                    commit_time: self.commit_time.duplicate_state(),
                    writers: self.writers.clone(),
                    pids: self.pids.clone(),
                    is_requested: self.is_requested,
                    memory: self.memory.take(),
                    waiters: std::mem::take(&mut self.waiters),
                    ..Self::from_changes(changes)
                };
                batches.push(std::mem::replace(&mut self, later));
            }
        }
        batches.push(self);
        batches
    }

    fn merge_batch(&mut self, mut later: Self) {
        self.retention = self.retention.max(later.retention);
        self.kind = self.kind.max(later.kind);
        self.edit_changes().merge_changes(Arc::unwrap_or_clone(later.changes));
        self.attributes.merge_change(later.attributes);
        self.commit_time = later.commit_time;
        self.pattern = WritePattern::Other;
        self.writers.append(&mut later.writers);
        self.pids.append(&mut later.pids);
        self.waiters.append(&mut later.waiters);
        self.is_requested |= later.is_requested;
        self.add_memory(later.memory);
    }
}

/// Only the first batch can be sealed, and only the last can be incomplete. The others are *ready*.
#[derive(Default)]
pub(super) struct BatchQueue {
    pub(super) batches: VecDeque<Batch>,
    /// How often batches have left the queue without a commit.
    pub(super) drop_count: u64,
    pub(super) limit: BatchLimit,
}

impl BatchQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Returns whether another client's change of the contents conflicts with the queue.
    pub(super) fn is_positional(&self) -> bool {
        self.batches.iter().any(|batch| batch.kind >= BatchKind::Positional)
    }

    pub(super) fn find_rewrite(&self) -> Option<&Batch> {
        self.batches.back().filter(|batch| batch.rewrite.is_some())
    }

    /// Returns the size before the last batch. `base_size` is the size before the first.
    pub(super) fn get_last_parent_size(&self, base_size: u64) -> u64 {
        self.batches.iter().rev().nth(1).map_or(base_size, |batch| batch.changes.get_size())
    }

    /// Requests the commit of all ready batches, and returns the last.
    pub(super) fn request_commit(&mut self) -> Option<&mut Batch> {
        let batch = self.batches.iter_mut().rfind(|batch| !batch.is_incomplete())?;
        batch.is_requested = true;
        Some(batch)
    }

    /// Returns whether a write may be buffered without waiting for a commit.
    pub(super) fn has_room(&self) -> bool {
        let mut ready = self.batches.iter().filter(|batch| !batch.is_incomplete());
        ready
            .nth(MAX_READY_COUNT - 1)
            .is_none_or(|last| last.can_grow(self.limit) && ready.next().is_none())
    }

    /// Returns whether the first batch should be committed without the usual delay.
    pub(super) fn is_commit_due(&self) -> bool {
        let is_due = |batch: &Batch| {
            batch.changes.get_byte_count() >= COMMIT_THRESHOLD_BYTES || batch.is_full(self.limit)
        };
        let mut unsealed = self.batches.iter().filter(|batch| !batch.is_sealed);
        !self.has_room() || unsealed.any(|batch| !batch.is_incomplete() && is_due(batch))
    }

    /// Returns the batch that takes the next change. With `needs_own_batch`, it is a new one unless
    /// the last is incomplete. `base_size` is the size before the first batch.
    pub(super) fn open_batch(&mut self, base_size: u64, needs_own_batch: bool) -> &mut Batch {
        let last = self.batches.back();
        if !last.is_some_and(|last| {
            last.is_incomplete() || (last.can_grow(self.limit) && !needs_own_batch)
        }) {
            let size = last.map_or(base_size, |last| last.changes.get_size());
            self.batches.push_back(Batch::from_changes(ChangeSet::new(size)));
        }
        self.batches.back_mut().expect("the queue has a batch")
    }

    /// Returns whether [`Self::end_partial_write`] may join two batches.
    pub(super) fn may_merge(&self) -> bool {
        let mut batches = self.batches.iter().rev();
        batches.next().is_some_and(|last| last.can_grow(self.limit))
            && batches.next().is_some_and(|previous| !previous.is_sealed)
    }

    /// Returns whether [`Self::end_partial_write`] may split the last batch.
    pub(super) fn may_split(&self) -> bool {
        self.batches.back().is_some_and(|last| last.changes.has_deferred_pages())
    }

    /// Declares the partial write complete, and adds it to the previous batch if it fits.
    pub(super) fn end_partial_write(&mut self) {
        let Some(mut last) = self.batches.pop_back_if(|last| last.partial_write.is_some()) else {
            return;
        };
        (last.partial_write, last.is_requested) = (None, !last.waiters.is_empty());
        if last.changes.has_deferred_pages() {
            return self.batches.extend(last.split_off_pages());
        }
        match self.batches.back_mut() {
            Some(previous)
                if last.kind != BatchKind::Replacement
                    && !last.pattern.has_upload()
                    && !previous.is_sealed
                    && !previous.is_full(self.limit)
                    && previous.changes.can_merge(&last.changes) =>
            {
                previous.merge_batch(last);
            }
            _ => self.batches.push_back(last),
        }
    }

    /// Moves a queue that is not positional to the end of a file of `size` bytes.
    pub(super) fn rebase_appends(&mut self, mut size: u64) {
        for batch in &mut self.batches {
            batch.edit_changes().rebase_appends(size);
            size = batch.changes.get_size();
        }
    }
}
