//! Tracks whether an exclusive handle has made every version since its base.

use std::sync::Arc;

use parking_lot::Mutex;
use truckee_format::{SignedRoot, Version, WriteId};

/// The undecided attempts that a handle remembers. If an older one wins, it counts as foreign.
const MAX_ATTEMPT_COUNT: usize = 4096;

#[derive(Clone)]
pub(crate) struct Lineage(Arc<Mutex<State>>);

struct State {
    version: Version,
    /// The handle's proposals for the next version. Any of them may win, even after it timed out.
    attempts: Vec<WriteId>,
}

impl Lineage {
    pub(crate) fn new(version: Version) -> Self {
        Self(Arc::new(Mutex::new(State { version, attempts: Vec::new() })))
    }

    pub(super) fn record_attempt(&self, write_id: WriteId) {
        let attempts = &mut self.0.lock().attempts;
        if attempts.len() == MAX_ATTEMPT_COUNT {
            attempts.remove(0);
        }
        attempts.push(write_id);
    }

    /// Advances to `head` if the handle made it, and returns the version that its next write follows.
    pub(super) fn follow_head(&self, head: Option<&Arc<SignedRoot>>) -> Version {
        let mut state = self.0.lock();
        if let Some(head) = head.filter(|head| {
            head.version == state.version.get_next() && state.attempts.contains(&head.write_id)
        }) {
            state.version = head.version;
            state.attempts.clear();
        }
        state.version
    }
}

impl PartialEq for Lineage {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}
