//! Lets concurrent reads of one file share a freshness round.
//!
//! A round is fresh only for reads that were issued before it sent any request. So the leader stops
//! admitting followers first, and sends its requests afterwards.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::{FutureExt, Shared};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use truckee_format::SignedRoot;

/// The round's root, once the leader may return it.
type RoundResult = Option<Arc<SignedRoot>>;

/// A `watch` channel would wake its receivers in a random order, so simulations would not replay.
type RootReceiver = Shared<oneshot::Receiver<RoundResult>>;

/// The freshness rounds of one file.
#[derive(Default)]
pub(crate) struct SharedRounds {
    /// The round that has sent nothing yet.
    open_round: Mutex<Option<RootReceiver>>,
    active_read_count: AtomicUsize,
}

/// Counts one read as active until it is dropped.
pub(crate) struct ActiveRead<'a>(&'a SharedRounds);

pub(crate) enum RoundRole<'a> {
    Leader(OpenRound<'a>),
    Follower(Follower),
}

/// A round that admits followers until this is dropped.
pub(crate) struct OpenRound<'a> {
    rounds: &'a SharedRounds,
    leader: Option<Leader>,
}

/// Dropping it without a result makes each follower run a round of its own.
pub(crate) struct Leader(oneshot::Sender<RoundResult>);

pub(crate) struct Follower(RootReceiver);

impl SharedRounds {
    pub(crate) fn begin_read(&self) -> ActiveRead<'_> {
        self.active_read_count.fetch_add(1, Ordering::Relaxed);
        ActiveRead(self)
    }

    pub(crate) fn count_active_reads(&self) -> usize {
        self.active_read_count.load(Ordering::Relaxed)
    }

    /// Makes the next read lead a new round. That is safe at any time.
    pub(crate) fn close_round(&self) {
        *self.open_round.lock() = None;
    }

    /// Follows the open round, or opens one.
    pub(crate) fn join_round(&self) -> RoundRole<'_> {
        let mut open_round = self.open_round.lock();
        if let Some(receiver) = &*open_round {
            return RoundRole::Follower(Follower(receiver.clone()));
        }
        let (sender, receiver) = oneshot::channel();
        *open_round = Some(receiver.shared());
        RoundRole::Leader(OpenRound { rounds: self, leader: Some(Leader(sender)) })
    }
}

impl Drop for ActiveRead<'_> {
    fn drop(&mut self) {
        self.0.active_read_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl OpenRound<'_> {
    /// Lets the reads that are runnable now join, and closes the round. It waits for no timer.
    pub(crate) async fn admit_followers(mut self) -> Leader {
        // A lone read skips the trip through the scheduler.
        if self.rounds.count_active_reads() > 1 {
            tokio::task::yield_now().await;
        }
        self.leader.take().expect("only this method takes the leader")
    }
}

impl Drop for OpenRound<'_> {
    fn drop(&mut self) {
        self.rounds.close_round();
    }
}

impl Leader {
    pub(crate) fn publish_root(self, root: RoundResult) {
        // A round may have no follower.
        let _ = self.0.send(root);
    }
}

impl Follower {
    /// Returns `None` if the leader failed, was cancelled or found no version.
    pub(crate) async fn wait_for_root(self) -> RoundResult {
        self.0.await.ok()?
    }
}
