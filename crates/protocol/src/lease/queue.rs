//! The clients that wait for leases on one server.
//!
//! A waiter chooses its own ticket, as in Lamport's bakery, so all servers have the same order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use truckee_format::FileId;

use crate::{ClientId, ConnectionId, LeaseCaller, LeaseClaim, LeaseMode};

/// How long a waiter keeps its position after its last request.
const WAITER_LIFETIME: Duration = Duration::from_secs(2);
/// The most waiters with the file's key, and the most without. Further ones hold nobody back.
const MAX_WAITER_COUNT: usize = 16_384;

type Position = (u64, ClientId, LeaseMode, LeaseCaller);

#[derive(Clone, Debug)]
pub(super) struct Waiter {
    pub(super) claim: Arc<LeaseClaim>,
    pub(super) connection_id: ConnectionId,
    pub(super) is_upgrade: bool,
    pub(super) request_time: Duration,
}

impl Waiter {
    fn is_active(&self, now: Duration) -> bool {
        now < self.request_time + WAITER_LIFETIME
    }
}

fn get_position(caller: LeaseCaller, claim: &LeaseClaim) -> Position {
    (claim.ticket, claim.client_id, claim.mode, caller)
}

#[derive(Clone, Debug, Default)]
pub(super) struct WaitQueues {
    files: BTreeMap<FileId, BTreeMap<Position, Waiter>>,
    /// Indexed by [`LeaseCaller::is_writer`].
    waiter_counts: [usize; 2],
}

impl WaitQueues {
    pub(super) fn add_waiter(&mut self, file_id: FileId, caller: LeaseCaller, waiter: Waiter) {
        self.remove_waiter(file_id, caller, &waiter.claim);
        let waiter_count = &mut self.waiter_counts[usize::from(caller.is_writer)];
        if *waiter_count < MAX_WAITER_COUNT {
            *waiter_count += 1;
            self.files
                .entry(file_id)
                .or_default()
                .insert(get_position(caller, &waiter.claim), waiter);
        }
    }

    pub(super) fn remove_waiter(
        &mut self,
        file_id: FileId,
        caller: LeaseCaller,
        claim: &LeaseClaim,
    ) {
        if let Some(queue) = self.files.get_mut(&file_id)
            && queue.remove(&get_position(caller, claim)).is_some()
        {
            self.waiter_counts[usize::from(caller.is_writer)] -= 1;
        }
    }

    /// Removes the waiters without the file's key.
    pub(super) fn remove_readers(&mut self, file_id: FileId) {
        if let Some(queue) = self.files.get_mut(&file_id) {
            self.waiter_counts[0] -=
                queue.extract_if(.., |(.., caller), _| !caller.is_writer).count();
        }
    }

    pub(super) fn remove_expired(&mut self, now: Duration) {
        self.files.retain(|_, queue| {
            for ((.., caller), _) in queue.extract_if(.., |_, waiter| !waiter.is_active(now)) {
                self.waiter_counts[usize::from(caller.is_writer)] -= 1;
            }
            !queue.is_empty()
        });
    }

    /// Returns the active waiters in order.
    pub(super) fn list_waiters(
        &self,
        file_id: FileId,
        now: Duration,
    ) -> impl DoubleEndedIterator<Item = &Waiter> {
        let waiters = self.files.get(&file_id).into_iter().flat_map(BTreeMap::values);
        waiters.filter(move |waiter| waiter.is_active(now))
    }

    /// Returns the earlier waiters whose lease would conflict with `claim`.
    pub(super) fn list_predecessors<'a>(
        &'a self,
        file_id: FileId,
        claim: &'a LeaseClaim,
        now: Duration,
    ) -> impl Iterator<Item = &'a Waiter> {
        self.list_waiters(file_id, now)
            .take_while(|it| {
                (it.claim.ticket, it.claim.client_id) < (claim.ticket, claim.client_id)
            })
            .filter(|waiter| waiter.claim.conflicts_with(claim))
    }
}
