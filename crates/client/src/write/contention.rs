//! Spaces the attempts of rival writers, and tells their progress from an outage.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_format::{Entropy, Version};
use truckee_protocol::machine::Timer;
use truckee_quorum::RemoteFile;

use super::host::WriteContext;
use crate::{Error, Result};

/// For how many timeouts one batch tries while other writers commit.
const MAX_CONTENDED_TIMEOUTS: u32 = 16;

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
    pub(super) fn check_duration(&self, timeout: Duration) -> Result<()> {
        match self.start_time.map(|start_time| start_time.elapsed()) {
            Some(duration) if duration > timeout * MAX_CONTENDED_TIMEOUTS => {
                Err(Error::Contended { duration })
            }
            _ => Ok(()),
        }
    }

    /// Returns a future that sleeps for a random time that doubles with each call, so that one rival
    /// gets ahead, and then learns the latest root.
    pub(super) fn start_backoff(
        &mut self,
        context: &WriteContext,
        deadline: Instant,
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
        async move {
            // The read below needs time to see the rivals' progress.
            sleep(delay.min((deadline - Instant::now()) / 2)).await;
            // A preemption carries no root. If this read fails, the next ballot reports why.
            let _ = remote.refresh_highest_root(deadline).await;
        }
    }

    /// Returns whether a new root has appeared since the previous backoff, so that the servers work.
    pub(super) fn observe_progress(&mut self, remote: &RemoteFile) -> bool {
        let version = remote.get_highest_version();
        std::mem::replace(&mut self.last_version, version) < version
    }
}
