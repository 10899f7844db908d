//! Spaces the attempts of rival writers, and tells their progress from an outage.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_format::{Ballot, Entropy, SignedBallot, SignedProposal, Version};
use truckee_protocol::Priority;
use truckee_protocol::machine::Timer;
use truckee_quorum::RemoteFile;

use super::host::WriteContext;
use crate::{Error, Result};

/// For how many timeouts one batch tries while other writers commit.
const MAX_CONTENDED_TIMEOUTS: u32 = 16;
/// For how many timeouts a writer waits for one extended turn.
const MAX_TURN_TIMEOUTS: u32 = 6;
/// The base-2 logarithm of the most counters that a writer skips after a backoff.
const MAX_SKIP_EXPONENT: u32 = 16;
/// A takeover, a read of partial segments and a proposal fit this many hedge delays.
const TURN_HEDGE_DELAYS: u32 = 4;
/// The backoffs after which a batch that no lease refuses takes ordinary ballots.
const MAX_EXEMPT_BACKOFF_COUNT: u32 = 3;
const MIN_YIELD_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How often a writer that waits for an extended turn sends a request to every member.
const MEMBER_PROBE_INTERVAL: Duration = Duration::from_secs(1);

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
    /// The priority that the round trip needs, since the first backoff.
    distance_priority: u32,
    /// The priority that the caller's earlier attempts have earned.
    min_priority: Priority,
    /// The batch's last ballot. A liar can replay a lower one, whose turn is over.
    own_ballot: Option<Ballot>,
    /// When that ballot was made, until it has failed.
    ballot_time: Option<Instant>,
    /// The two longest durations of failed ballots, in descending order. One alone may include a pause.
    longest_attempts: [Duration; 2],
    /// The priority of a rival for which the next backoff waits.
    rival_priority: Option<Priority>,
    /// The version that a conditional edit requires, while it waits for a ballot.
    pub(super) required_version: Option<Version>,
}

impl Contention {
    pub(super) fn from_priority(min_priority: Priority) -> Self {
        Self { min_priority, ..Self::default() }
    }

    pub(super) fn get_priority(&self) -> Priority {
        Priority((self.backoff_count + self.distance_priority).min(MAX_SKIP_EXPONENT) as u8)
            .max(self.min_priority)
            .max(Priority::from_slow_attempt(self.longest_attempts[1]))
    }

    /// Returns whether the batch could starve under exempt ballots, which have no priority.
    pub(super) fn needs_priority(&self) -> bool {
        self.backoff_count >= MAX_EXEMPT_BACKOFF_COUNT || self.min_priority > Priority::default()
    }

    fn record_attempt_end(&mut self) {
        let duration = self.ballot_time.take().map_or(Duration::ZERO, |time| time.elapsed());
        let [first, second] = self.longest_attempts;
        self.longest_attempts = [first.max(duration), duration.clamp(second, first)];
    }

    pub(super) fn record_own_ballot(&mut self, ballot: Ballot) {
        (self.own_ballot, self.rival_priority) = (Some(ballot), None);
        self.record_attempt_end();
        self.ballot_time = Some(Instant::now());
    }

    /// Records that a share has refused this writer during the turn of `ballot`.
    pub(super) fn record_rival(&mut self, ballot: &SignedBallot) {
        let priority = Priority(ballot.priority);
        if Some(ballot.content) > self.own_ballot && priority.is_above(self.get_priority()) {
            self.rival_priority = self.rival_priority.max(Some(priority));
        }
    }

    pub(super) fn has_prior_rival(&self) -> bool {
        self.rival_priority.is_some()
    }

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
        1 << MAX_SKIP_EXPONENT.min(self.get_priority().0.into())
    }

    /// Returns a future that sleeps for a random time that doubles with each call, so that one rival
    /// gets ahead, and then learns the latest root.
    ///
    /// After a refusal for a rival with priority, the future also waits a while for that rival's version.
    /// Otherwise a writer with a shorter round trip would always outbid it before its proposal.
    /// `proposal` is this writer's failed one, if any.
    ///
    /// The output is the wait for an extended turn, which `deadline` must not count.
    pub(super) fn start_backoff(
        &mut self,
        context: &WriteContext,
        deadline: Instant,
        proposal: Option<Arc<SignedProposal>>,
    ) -> impl Future<Output = Duration> + use<> {
        let remote = context.remote.clone();
        self.record_attempt_end();
        if self.start_time.is_none() {
            self.start_time = Some(Instant::now());
            self.last_version = remote.get_highest_version();
        }
        let hedge_delay = remote.estimate_hedge_delay(&remote.get_placement());
        let limit = Timer::Backoff.get_duration(hedge_delay, self.backoff_count);
        self.backoff_count += 1;
        self.distance_priority = Priority::from_duration(TURN_HEDGE_DELAYS * hedge_delay).0.into();
        let delay = generate_delay(remote.get_entropy(), limit.min(context.timeout / 2));
        let (start_time, mut extension) = (Instant::now(), Duration::ZERO);
        let is_extended = self.rival_priority.is_some_and(Priority::has_extended_turn);
        let max_wait = if is_extended {
            context.timeout * MAX_TURN_TIMEOUTS
        } else {
            (deadline - start_time) / 3
        };
        let turn_end_time =
            self.rival_priority.take().map(|it| start_time + it.get_turn_duration().min(max_wait));
        async move {
            // The read below needs time to see the rivals' progress.
            sleep(delay.min((deadline - Instant::now()) / 2)).await;
            // A preemption carries no root. If this read fails, the next ballot reports why.
            let _ = remote.refresh_highest_root(deadline).await;
            let Some(end_time) = turn_end_time else { return extension };
            let version = (proposal.as_ref())
                .map_or(remote.get_highest_version().get_next(), |own| own.body.version);
            // The rival may first have to finish this writer's proposal.
            let own_id = proposal.map(|own| own.body.write_id);
            let has_rival_won = || {
                let root = remote.get_highest_root();
                root.is_some_and(|root| root.version >= version && Some(root.write_id) != own_id)
            };
            let mut probe_time = Instant::now();
            while !has_rival_won() && Instant::now() < end_time {
                sleep(hedge_delay.max(MIN_YIELD_POLL_INTERVAL)).await;
                let result = remote.refresh_highest_root(deadline + extension).await;
                if is_extended {
                    let placement = remote.get_placement();
                    // A poll asks only a read quorum, and a silent server counts as reachable
                    // until a request to it times out.
                    if probe_time.elapsed() >= MEMBER_PROBE_INTERVAL {
                        probe_time = Instant::now();
                        for member in &placement.members {
                            drop(remote.get_pool().probe(member.server));
                        }
                    }
                    let reachable_shares = remote.get_reachable_shares(&placement);
                    if result.is_err() || !placement.quorums.is_write_quorum(reachable_shares) {
                        return extension.saturating_sub(remote.get_pool().get_stall_timeout());
                    }
                    extension = start_time.elapsed();
                }
            }
            extension
        }
    }

    /// Returns whether a new root has appeared since the previous backoff, so that the servers work.
    pub(super) fn observe_progress(&mut self, remote: &RemoteFile) -> bool {
        let version = remote.get_highest_version();
        std::mem::replace(&mut self.last_version, version) < version
    }
}
