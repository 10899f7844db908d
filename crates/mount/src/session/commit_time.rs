//! The modification time of a batch's writes.
//!
//! Other clients see those writes only at their commit, so they get its time: otherwise `make` would keep an
//! output that was built in between. A time that `stat` has shown stays, because git compares it later.

use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use truckee_directory::Attributes;

use crate::write::attribute_change::{AttributeChange, TimeChange};

#[derive(Clone, Copy, Default)]
struct TimeState {
    /// The time in the batch's last proposal, if that is not the time of its last write.
    proposed_time: Option<SystemTime>,
    is_shown: bool,
}

/// It is shared by a batch and its commit attempts.
#[derive(Clone, Default)]
pub(super) struct CommitTime(Arc<Mutex<TimeState>>);

impl CommitTime {
    /// Returns an independent copy, for a batch that is split off.
    pub(super) fn duplicate_state(&self) -> Self {
        Self(Arc::new(Mutex::new(*self.0.lock())))
    }

    /// Follows a change of the batch's modification time.
    pub(super) fn reset_state(&self) {
        *self.0.lock() = TimeState::default();
    }

    /// Follows a status request that includes the batch. Later proposals keep the time that it shows.
    pub(super) fn mark_shown(&self) {
        self.0.lock().is_shown = true;
    }

    /// Chooses the time of a proposal that is being built. With `is_rewrite`, even a shown time changes.
    pub(super) fn advance_time(&self, is_rewrite: bool) {
        let state = &mut *self.0.lock();
        if is_rewrite || !state.is_shown {
            state.proposed_time = Some(SystemTime::now());
        }
    }

    /// Returns the modification time that the batch with `change` has last proposed, or would propose.
    pub(super) fn get_time(&self, change: &AttributeChange) -> Option<SystemTime> {
        Some(match change.modification_time? {
            TimeChange::Written(time) => self.0.lock().proposed_time.unwrap_or(time),
            TimeChange::Explicit(time) => time,
        })
    }

    /// Like [`AttributeChange::update_attributes`], with the proposed time in place of that of a write.
    pub(super) fn update_attributes(
        &self,
        change: &AttributeChange,
        attributes: &mut Attributes,
        base_time: SystemTime,
    ) {
        change.update_attributes(attributes, base_time);
        if let Some(TimeChange::Written(write_time)) = change.modification_time
            && attributes.modification_time == write_time
            && let Some(time) = self.0.lock().proposed_time
        {
            (attributes.modification_time, attributes.change_time) = (time, time);
        }
    }
}
