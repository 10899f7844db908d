//! Makes a root durable on a write quorum, so that no later reader finds an older one.

use std::sync::Arc;

use truckee_format::ShareIndex;

use crate::machine::Timer;
use crate::{ShareSet, SignedPlacement};

/// An input of a [`WriteBack`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteBackEvent {
    /// Begins the write-back.
    Start,
    /// A share has the root durably.
    Committed(ShareIndex),
    /// A share has the root, and has answered [`crate::Refusal::ReadOnly`].
    Recorded(ShareIndex),
    /// A share has failed in a way that will not end soon. The driver may repeat its request.
    Failure(ShareIndex),
    /// [`Timer::ReducedWriteBack`] has expired.
    Timer,
}

/// An output of a [`WriteBack`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteBackAction {
    /// Sends `Commit` to these shares.
    Commit(ShareSet),
    /// Starts a timer.
    SetTimer(Timer),
    /// A write quorum has the root, so anyone may return it or report an outcome from it.
    Confirmed,
    /// All reachable shares, at least R, have the root. Only a read may return it.
    Readable,
}

/// The write-back of one root in one epoch. After a move, start another.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct WriteBack {
    placement: Arc<SignedPlacement>,
    holders: ShareSet,
    read_only_holders: ShareSet,
    awaited: ShareSet,
    is_for_read: bool,
}

impl WriteBack {
    /// Creates a write-back of a root that `holders` have durably in the epoch of `placement`.
    pub fn new(placement: Arc<SignedPlacement>, holders: ShareSet, is_for_read: bool) -> Self {
        let awaited = placement.get_all_shares().difference(holders);
        Self { placement, holders, read_only_holders: ShareSet::default(), awaited, is_for_read }
    }

    /// Returns the shares that have the root durably.
    pub fn get_holders(&self) -> ShareSet {
        self.holders
    }

    fn has_reduced_quorum(&self) -> bool {
        let (quorums, encoding) = (self.placement.quorums, &self.placement.encoding);
        let holders = self.holders.union(self.read_only_holders);
        // An honest share is read-only only if its previous placement allowed a reduced write-back.
        let was_reduced = self.read_only_holders.count_shares() > encoding.tolerated_liars();
        quorums.is_reduced_write_back_quorum(encoding, holders)
            || (was_reduced && quorums.is_read_quorum(holders))
    }

    /// Applies `event`, and appends the resulting actions.
    pub fn handle_event(&mut self, event: WriteBackEvent, actions: &mut Vec<WriteBackAction>) {
        match event {
            WriteBackEvent::Start => {}
            WriteBackEvent::Committed(index) => {
                self.holders.insert(index);
                self.awaited.remove(index);
            }
            WriteBackEvent::Recorded(index) => {
                self.read_only_holders.insert(index);
                self.awaited.remove(index);
            }
            WriteBackEvent::Failure(index) => self.awaited.remove(index),
            WriteBackEvent::Timer => self.awaited = ShareSet::default(),
        }
        if self.placement.quorums.is_write_quorum(self.holders) {
            actions.push(WriteBackAction::Confirmed);
        } else if event == WriteBackEvent::Start {
            actions.push(WriteBackAction::Commit(self.awaited));
            actions.extend(
                self.is_for_read.then_some(WriteBackAction::SetTimer(Timer::ReducedWriteBack)),
            );
        } else if self.is_for_read && self.awaited.is_empty() && self.has_reduced_quorum() {
            actions.push(WriteBackAction::Readable);
        }
    }
}
