//! Spaces the attempts of rival writers, and tells their progress from an outage.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_format::{Entropy, Version};

use super::proposer::Proposer;
use crate::{Error, Result};

/// For how many timeouts one batch tries while other writers commit.
const MAX_CONTENDED_TIMEOUTS: u32 = 16;
/// The base-2 logarithm of the longest backoff, in hedge delays.
const MAX_BACKOFF_EXPONENT: u32 = 12;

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

impl Proposer {
    /// Fails if other writers have kept this batch from a version for too long.
    pub(super) fn check_contention(&self) -> Result<()> {
        match self.contention.start_time.map(|start_time| start_time.elapsed()) {
            Some(duration) if duration > self.timeout * MAX_CONTENDED_TIMEOUTS => {
                Err(Error::Contended { duration })
            }
            _ => Ok(()),
        }
    }

    /// Sleeps for a random time that doubles with each call, so that one rival gets ahead, and then
    /// learns the latest root. A new one shows that the servers work, so it extends `deadline`.
    pub(super) async fn back_off(&mut self, deadline: &mut Instant) {
        let (remote, contention) = (&self.remote, &mut self.contention);
        if contention.start_time.is_none() {
            contention.start_time = Some(Instant::now());
            contention.last_version = remote.get_highest_version();
        }
        contention.backoff_count += 1;
        let unit = remote.estimate_hedge_delay(&remote.get_placement());
        let limit = unit * (1 << contention.backoff_count.min(MAX_BACKOFF_EXPONENT));
        let delay = generate_delay(remote.get_entropy(), limit.min(self.timeout / 2));
        // The read below needs time to see the rivals' progress.
        sleep(delay.min((*deadline - Instant::now()) / 2)).await;
        // A preemption carries no root. If this read fails, the next ballot reports why.
        let _ = Box::pin(remote.read_latest(None, *deadline)).await;
        let version = remote.get_highest_version();
        if std::mem::replace(&mut contention.last_version, version) < version {
            *deadline = Instant::now() + self.timeout;
        }
    }
}
