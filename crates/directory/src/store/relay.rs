//! What one client knows of a directory's committer, which may be itself. All of it is only a hint.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use truckee_client::relay::{COMMITTER_TERM, RelayAddress};
use truckee_client::{File, Version};
use truckee_format::ShareIndex;

use super::Snapshot;
use super::forwarding::Answer;
use super::receipts::RequestId;

/// A committer renews its term this often.
const ANNOUNCEMENT_INTERVAL: Duration = COMMITTER_TERM.checked_div(4).unwrap();
/// A committer without changes of its own for this long lets its term end, because it may be a distant one.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(10);
/// Servers keep the pages of a replaced version for longer than this.
const MAX_SNAPSHOT_AGE: Duration = Duration::from_millis(500);

#[derive(Default)]
struct State {
    /// The last sign of another committer, since this client last committed or was asked to.
    other_committer_time: Option<Instant>,
    /// The newest version that an answer has reported.
    answered_version: Version,
    /// The share that last returned an answer. All clients start at 0, so that one server elects.
    preferred_share: usize,
    waiters: BTreeMap<RequestId, watch::Sender<Answer>>,
    last_submitter: Option<RelayAddress>,
    /// Whether this client has had changes of two clients since its last announcement.
    has_several_writers: bool,
    announcement_time: Option<Instant>,
    own_change_time: Option<Instant>,
}

#[derive(Default)]
pub(super) struct RelayState(Mutex<State>);

impl RelayState {
    pub(super) fn has_other_committer(&self) -> bool {
        self.0.lock().other_committer_time.is_some_and(|time| time.elapsed() < COMMITTER_TERM)
    }

    /// Returns whether a change should read the directory again instead of using `snapshot`.
    pub(super) fn is_outdated(&self, snapshot: &Snapshot) -> bool {
        let state = self.0.lock();
        snapshot.get_version() < state.answered_version
            || (state.other_committer_time.is_some()
                && snapshot.creation_time.elapsed() > MAX_SNAPSHOT_AGE)
    }

    pub(super) fn record_other_committer(&self) {
        self.0.lock().other_committer_time = Some(Instant::now());
    }

    /// Records that another client has won a version. Returns whether one was known to commit already.
    pub(super) fn record_conflict(&self) -> bool {
        let was_known = self.has_other_committer();
        self.record_other_committer();
        was_known
    }

    /// Records a change from `submitter`, or from this client.
    pub(super) fn record_writer(&self, submitter: Option<RelayAddress>) {
        let mut state = self.0.lock();
        if submitter.is_none() {
            state.own_change_time = Some(Instant::now());
        }
        state.has_several_writers |=
            std::mem::replace(&mut state.last_submitter, submitter) != submitter;
    }

    /// Records that this client has won a version of `file`. It stays the committer only while several
    /// clients write, because a lone one is faster by itself.
    pub(super) fn record_commit(&self, file: &File) {
        let mut state = self.0.lock();
        state.other_committer_time = None;
        if state.announcement_time.is_none_or(|time| time.elapsed() >= ANNOUNCEMENT_INTERVAL)
            && state.own_change_time.is_some_and(|time| time.elapsed() < MAX_IDLE_DURATION)
            && std::mem::take(&mut state.has_several_writers)
        {
            state.announcement_time = Some(Instant::now());
            drop(state);
            file.announce_committer();
        }
    }

    /// Returns the receiver of the answers to the request `id`, and the share to try first.
    pub(super) fn add_waiter(&self, id: RequestId) -> (watch::Receiver<Answer>, usize) {
        let ((sender, receiver), mut state) = (watch::channel(Answer::Conflict), self.0.lock());
        state.waiters.insert(id, sender);
        (receiver, state.preferred_share)
    }

    pub(super) fn remove_waiter(&self, id: RequestId) {
        self.0.lock().waiters.remove(&id);
    }

    pub(super) fn deliver_answer(&self, relay: ShareIndex, id: RequestId, answer: Answer) {
        let mut state = self.0.lock();
        let Some(waiter) = state.waiters.get(&id) else { return };
        waiter.send_replace(answer);
        if let Answer::Decided(_, version) = answer {
            state.waiters.remove(&id);
            state.answered_version = state.answered_version.max(version);
            state.preferred_share = relay.as_usize();
        }
    }
}
