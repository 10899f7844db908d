//! Which positions are durable, and waiting for them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::{Log, LogPosition};
use crate::{Result, StoreError};

impl Log {
    /// Returns the position up to which every entry is durable.
    pub fn get_durable_position(&self) -> LogPosition {
        LogPosition(self.durable_position.load(Ordering::Acquire))
    }

    /// Returns whether the entry at `position`, and so each earlier one of its file, is durable.
    pub fn is_durable(&self, position: LogPosition) -> bool {
        position <= self.get_durable_position() || {
            let state = self.state.lock();
            position < state.end_position
                && !state.deferred.volatile_positions.contains_key(&position)
        }
    }

    /// Reports as durable the entries before `end_position`, except for deferred ones whose position
    /// `is_covered` rejects.
    pub(super) fn publish_durable(
        &self,
        end_position: LogPosition,
        is_covered: impl Fn(LogPosition) -> bool,
    ) {
        let mut state = self.state.lock();
        state.end_position = state.end_position.max(end_position);
        let (end_position, volatile) = (state.end_position, &mut state.deferred.volatile_positions);
        let covered = volatile.extract_if(..end_position, |position, _| is_covered(*position));
        covered.for_each(|(_, signal)| signal.notify_waiters());
        let prefix_end =
            volatile.keys().next().map_or(end_position, |first| end_position.min(*first));
        self.durable_position.store(prefix_end.get_previous().0, Ordering::Release);
        drop(state);
        self.durability_changed.notify_waiters();
    }

    /// Returns whether no write of an entry up to `position` is in flight, and none can start until a
    /// checkpoint frees the ring.
    fn is_stalled(&self, position: LogPosition) -> bool {
        let state = self.state.lock();
        !state.is_writing_batch
            && !state.deferred.has_unwritten_entry(position)
            && state.pending.front().is_some_and(|batch| !state.has_room_for(batch))
    }

    /// Returns true once all entries that precede the call are durable, or false if the ring is full.
    /// Either way, their direct writes have finished.
    pub async fn wait_for_all_entries(&self) -> Result<bool> {
        let position = self.get_last_position();
        loop {
            let changed = self.durability_changed.notified();
            self.check_health()?;
            if position <= self.get_durable_position() {
                return Ok(true);
            }
            if self.is_stalled(position) {
                return Ok(false);
            }
            self.request_commit(position);
            changed.await;
        }
    }

    /// Waits until [`Log::is_durable`] holds for `position`.
    pub async fn wait_until_durable(&self, position: LogPosition) -> Result<()> {
        loop {
            let signal = self.state.lock().deferred.volatile_positions.get(&position).cloned();
            let changed = signal.as_deref().unwrap_or(&self.durability_changed).notified();
            self.check_health()?;
            if self.is_durable(position) {
                return Ok(());
            }
            // A deferred entry starts its commit when its direct writes finish.
            if signal.is_none() {
                self.request_commit(position);
            }
            changed.await;
        }
    }

    pub fn check_health(&self) -> Result<()> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    /// Stops the store if `result`, of a sync or a log write, is an error.
    pub fn require_success(&self, result: io::Result<()>) -> Result<()> {
        result.map_err(|error| self.record_failure(StoreError::Failed(Arc::new(error))))
    }

    /// Stops the store. Returns the first failure.
    pub fn record_failure(&self, error: StoreError) -> StoreError {
        let failure = self.failure.get_or_init(|| error).clone();
        self.state
            .lock()
            .deferred
            .volatile_positions
            .values()
            .for_each(|signal| signal.notify_waiters());
        self.durability_changed.notify_waiters();
        self.work_added.notify_one();
        failure
    }
}
