//! Spaces the attempts of rival writers, and tells their progress from an outage.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_format::{Entropy, SignedProposal, Version};
use truckee_protocol::machine::Timer;
use truckee_quorum::RemoteFile;

use super::host::WriteContext;
use crate::{Error, Result};

/// For how many timeouts one batch tries while other writers commit.
const MAX_CONTENDED_TIMEOUTS: u32 = 16;
/// The base-2 logarithm of the most counters that a writer skips after a backoff.
const MAX_SKIP_EXPONENT: u32 = 16;
/// How long a writer yields to a rival, for each counter that the rival has skipped.
const YIELD_DURATION_PER_COUNTER: Duration = Duration::from_millis(50);
const MIN_YIELD_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Returns a uniformly random duration below `limit`.
pub(crate) fn generate_delay(entropy: &Entropy, limit: Duration) -> Duration {
    Duration::from_micros(entropy.generate_below(1 + limit.as_micros() as u64))
}

/// The lost attempts of one batch.
#[derive(Default)]
pub(super) struct Contention {
    backoff_count: u32,
    start_time: Option<Instant>,
    /// The latest version after the previous backoff.
    last_version: Version,
}

impl Contention {
    /// Fails if other writers have kept this batch from a version for too long.
    pub(super) fn check_duration(&self, context: &WriteContext) -> Result<()> {
        let (pool, max_duration) =
            (context.remote.get_pool(), context.timeout * MAX_CONTENDED_TIMEOUTS);
        match self.start_time.filter(|time| pool.is_past_deadline(*time + max_duration)) {
            Some(start_time) => Err(Error::Contended { duration: start_time.elapsed() }),
            None => Ok(()),
        }
    }

    /// Returns how many counters the next ballot skips. It doubles with each backoff.
    pub(super) fn get_counter_step(&self) -> u64 {
        1 << self.backoff_count.min(MAX_SKIP_EXPONENT)
    }

    /// Returns a future that sleeps for a random time that doubles with each call, so that one rival
    /// gets ahead, and then learns the latest root.
    ///
    /// `preemption` has this writer's failed proposal, and the highest counter that it has seen. If that
    /// shows a rival which has lost more often, the future also waits a while for the rival's version.
    /// Otherwise a writer with a shorter round trip would always outbid that rival before its proposal.
    pub(super) fn start_backoff(
        &mut self,
        context: &WriteContext,
        deadline: Instant,
        preemption: Option<(Arc<SignedProposal>, u64)>,
    ) -> impl Future<Output = ()> + use<> {
        let remote = context.remote.clone();
        if self.start_time.is_none() {
            self.start_time = Some(Instant::now());
            self.last_version = remote.get_highest_version();
        }
        let hedge_delay = remote.estimate_hedge_delay(&remote.get_placement());
        let limit = Timer::Backoff.get_duration(hedge_delay, self.backoff_count);
        self.backoff_count += 1;
        let delay = generate_delay(remote.get_entropy(), limit.min(context.timeout / 2));
        let own_step = self.get_counter_step();
        let turn = preemption.and_then(|(proposal, counter)| {
            let rival_step = counter.saturating_sub(proposal.ballot.counter);
            let duration =
                YIELD_DURATION_PER_COUNTER * rival_step.min(1 << MAX_SKIP_EXPONENT) as u32;
            let duration = duration.min((deadline - Instant::now()) / 3);
            (rival_step >= 2 * own_step).then(|| (proposal, Instant::now() + duration))
        });
        async move {
            // The read below needs time to see the rivals' progress.
            sleep(delay.min((deadline - Instant::now()) / 2)).await;
            // A preemption carries no root. If this read fails, the next ballot reports why.
            let _ = remote.refresh_highest_root(deadline).await;
            let Some((proposal, end_time)) = turn else { return };
            // The rival may first have to finish this writer's proposal.
            let has_rival_won = || {
                remote.get_highest_root().is_some_and(|root| {
                    root.version >= proposal.body.version && root.write_id != proposal.body.write_id
                })
            };
            while !has_rival_won() && Instant::now() < end_time {
                sleep(hedge_delay.max(MIN_YIELD_POLL_INTERVAL)).await;
                let _ = remote.refresh_highest_root(deadline).await;
            }
        }
    }

    /// Returns whether a new root has appeared since the previous backoff, so that the servers work.
    pub(super) fn observe_progress(&mut self, remote: &RemoteFile) -> bool {
        let version = remote.get_highest_version();
        std::mem::replace(&mut self.last_version, version) < version
    }
}
