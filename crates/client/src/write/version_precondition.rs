//! Tracks whether an exclusive handle has made every change since its base.

use std::sync::Arc;

use parking_lot::Mutex;
use truckee_format::{SignedRoot, Version, WriteId};

use crate::ContentId;

/// The undecided attempts that a handle remembers. If an older one wins, it counts as foreign.
const MAX_ATTEMPT_COUNT: usize = 4096;
/// An attempt that is more versions old counts as foreign too. Servers keep 16,384 roots.
const MAX_CHECKED_AGE: u64 = 8192;

#[derive(Clone)]
pub(crate) struct VersionPrecondition(Arc<Mutex<State>>);

struct State {
    version: Version,
    /// The contents of `version`, if the handle follows foreign versions that keep them.
    content_id: Option<ContentId>,
    /// The handle's proposals for the next version. Any of them may win, even after it timed out.
    attempts: Vec<WriteId>,
}

impl VersionPrecondition {
    pub(crate) fn new(version: Version, content_id: Option<ContentId>) -> Self {
        Self(Arc::new(Mutex::new(State { version, content_id, attempts: Vec::new() })))
    }

    pub(super) fn record_attempt(&self, write_id: WriteId) {
        let attempts = &mut self.0.lock().attempts;
        if attempts.len() == MAX_ATTEMPT_COUNT {
            attempts.remove(0);
        }
        attempts.push(write_id);
    }

    /// Returns the version below `current` that one of the handle's proposals may have won unnoticed.
    pub(super) fn find_unchecked_version(&self, current: Version) -> Option<Version> {
        let state = self.0.lock();
        let version = state.version.get_next();
        let is_in_history = (1..=MAX_CHECKED_AGE).contains(&current.0.saturating_sub(version.0));
        (is_in_history && !state.attempts.is_empty()).then_some(version)
    }

    /// Advances to `head` if the handle may follow it, and returns the base of its next write.
    pub(super) fn follow_head(&self, head: Option<&Arc<SignedRoot>>) -> Version {
        let mut state = self.0.lock();
        let Some(head) = head.filter(|head| head.version > state.version) else {
            return state.version;
        };
        let content_id = ContentId::from_root(head);
        if state.content_id == Some(content_id)
            || (head.version == state.version.get_next() && state.attempts.contains(&head.write_id))
        {
            (state.version, state.content_id) =
                (head.version, state.content_id.and(Some(content_id)));
            state.attempts.clear();
        } else if head.version == state.version.get_next() {
            state.attempts.clear();
        }
        state.version
    }
}

impl PartialEq for VersionPrecondition {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}
