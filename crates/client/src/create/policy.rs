//! Decides after each attempt whether a creation succeeds, fails or tries again.

use std::time::Duration;

use tokio::time::Instant;
use truckee_quorum::Unavailable;

use super::attempt::Attempt;
use crate::server_status::RESEND_DELAY;
use crate::{Error, Result};

/// The keys that a creation tries before it accepts fewer than N shares.
const MAX_PARTIAL_ATTEMPTS: usize = 4;
/// How long a creation tries for more than W shares, whatever the other servers have said.
const BARE_QUORUM_DELAY: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(250);

pub(super) enum NextStep {
    /// The file is this attempt's.
    Finish(Box<Attempt>),
    /// Try again without the servers that failed.
    Retry,
    /// Like `Retry`, after a pause.
    RetryAfter(Duration),
    /// Pause, and try again with every server that answers then.
    ProbeAgainAfter(Duration),
}

pub(super) struct RetryPolicy {
    start_time: Instant,
    /// Waits for the link postpone it.
    pub(super) deadline: Instant,
    attempt_count: usize,
    /// When the previous attempt ended, or `start_time`.
    evaluation_time: Instant,
    /// The attempt with the most shares, if one has a write quorum. A later attempt may do worse.
    best_attempt: Option<Box<Attempt>>,
}

impl RetryPolicy {
    pub(super) fn new(deadline: Instant) -> Self {
        let start_time = Instant::now();
        Self {
            start_time,
            deadline,
            attempt_count: 0,
            evaluation_time: start_time,
            best_attempt: None,
        }
    }

    pub(super) fn evaluate_attempt(&mut self, mut attempt: Attempt) -> Result<NextStep> {
        self.attempt_count += 1;
        let was_paused = attempt.remote.get_pool().has_paused_since(self.evaluation_time);
        self.evaluation_time = Instant::now();
        match attempt.failure.take() {
            None => Ok(self.evaluate_success(attempt, was_paused)),
            Some(cause) => self.evaluate_failure(&attempt, cause),
        }
    }

    fn has_time_for_retry(&self) -> bool {
        Instant::now() + 2 * RETRY_DELAY < self.deadline
    }

    fn evaluate_success(&mut self, attempt: Attempt, was_paused: bool) -> NextStep {
        let Attempt { created_shares, has_lost_connection, may_improve, .. } = attempt;
        let placement = attempt.remote.get_placement();
        // With fewer shares, a writer that dies can leave its version undecided.
        let is_decisive = placement.quorums.is_decisive_quorum(&placement.encoding, created_shares);
        // A pause of this process makes probes and handshakes with healthy servers time out.
        let is_inconclusive = was_paused && created_shares != placement.get_all_shares();
        let best_attempt = (self.best_attempt.take())
            .filter(|best| best.created_shares.count_shares() > created_shares.count_shares())
            .unwrap_or_else(|| Box::new(attempt));
        let step = if !self.has_time_for_retry() {
            return NextStep::Finish(best_attempt);
        } else if (!is_decisive && self.start_time.elapsed() < BARE_QUORUM_DELAY)
            || (is_inconclusive && self.attempt_count <= MAX_PARTIAL_ATTEMPTS)
        {
            NextStep::ProbeAgainAfter(RETRY_DELAY)
        } else if !may_improve || self.attempt_count > MAX_PARTIAL_ATTEMPTS {
            return NextStep::Finish(best_attempt);
        } else if has_lost_connection {
            // The pool fails requests at once while it backs off from a failed handshake.
            NextStep::RetryAfter(RESEND_DELAY * (1 << self.attempt_count))
        } else {
            NextStep::Retry
        };
        self.best_attempt = Some(best_attempt);
        step
    }

    fn evaluate_failure(&mut self, attempt: &Attempt, cause: Unavailable) -> Result<NextStep> {
        let is_final = !self.has_time_for_retry() || !cause.may_be_transient();
        if let Some(best_attempt) = self.best_attempt.take_if(|_| is_final) {
            return Ok(NextStep::Finish(best_attempt));
        }
        let (full_count, total) =
            (cause.count_full_disks(), attempt.remote.get_encoding().total_shares());
        // Full disks end the creation early only if they deny a quorum by themselves.
        if cause.usable_count + full_count >= cause.needed_count
            && (is_final || total - full_count < cause.needed_count)
        {
            return Err(Error::DiskFull { full_count });
        }
        if is_final { Err(cause.into()) } else { Ok(NextStep::ProbeAgainAfter(RETRY_DELAY)) }
    }
}
