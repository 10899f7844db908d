//! Rule 4 of `docs/mount-rules.md`: which commits retain the version that they replace.
//!
//! Except for an extension, it depends only on the descriptor and the change, so it holds for every caller.

use truckee_client::{Edit, Retention, SaveLimiter};

/// When a batch retains its parent. A batch has the highest value of its changes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ParentRetention {
    #[default]
    Never,
    /// If the parent has another client's change that this mount has not retained.
    AfterOtherClient,
    Always,
    /// Even if the batch only extends it.
    IncludingExtension,
}

impl ParentRetention {
    pub(crate) fn extend_edit(self, edit: Edit) -> Edit {
        match self {
            Self::Never => edit.retain_parent(Retention::Never),
            Self::AfterOtherClient => edit.retain_parent(Retention::AfterOtherClient),
            Self::Always => edit.retain_parent(Retention::Always),
            Self::IncludingExtension => edit.retain_extended_parent(),
        }
    }
}

/// How a change removes bytes of its batch's parent.
#[derive(Clone, Copy)]
pub(crate) enum DestructiveChange {
    Overwrite,
    /// `O_TRUNC`, or a truncation.
    Shrink,
}

/// What the rule needs to know of one descriptor.
#[derive(Default)]
pub(crate) struct RetentionTracker {
    /// It is set from an overwrite until its acknowledgement, to whether that save retains.
    current_save: Option<bool>,
    limiter: SaveLimiter,
    /// Whether its next change is an extension that an overwrite from its base could not follow.
    pub(crate) has_stale_extension: bool,
}

impl RetentionTracker {
    /// Records `change` through the descriptor, and returns what it requires of its batch.
    pub(crate) fn record_change(&mut self, change: DestructiveChange) -> ParentRetention {
        match (change, self.current_save) {
            (DestructiveChange::Shrink, _) => ParentRetention::Always,
            (_, Some(_)) => ParentRetention::AfterOtherClient,
            (_, None) => match self.current_save.insert(self.limiter.should_retain()) {
                true => ParentRetention::Always,
                false => ParentRetention::AfterOtherClient,
            },
        }
    }

    /// Returns whether an overwrite through the descriptor awaits its acknowledgement.
    pub(crate) fn is_saving(&self) -> bool {
        self.current_save.is_some()
    }

    /// Follows a call that has acknowledged the descriptor's changes. Its next overwrite begins a save.
    pub(crate) fn finish_save(&mut self) {
        if let Some(has_retained) = self.current_save.take() {
            self.limiter.record_save(has_retained);
        }
    }
}
