//! Limits how long an upload waits for each share beyond the write quorum.
//!
//! Only time in which the quorum has nothing left to do is charged. A share that is as fast as the
//! others therefore costs nothing, and the charge of a slower one follows the ratio of their rates.

use std::time::Duration;

use tokio::time::Instant;
use truckee_format::ShareIndex;
use truckee_protocol::ShareSet;

const INITIAL_CREDIT: Duration = Duration::from_millis(25);
/// A share that turns very slow late in an upload is dropped after about this long.
const MAX_CREDIT: Duration = Duration::from_secs(10);
/// Until an upload has taken this long, a share may double its time. Catching up on it costs little.
const SHORT_UPLOAD_TIME: Duration = Duration::from_millis(250);
/// After that, the upload keeps a share that is up to this many times slower than the quorum. A share
/// that is dropped costs k times the traffic to rebuild.
const MAX_SLOWDOWN: u32 = 4;

pub(super) struct StragglerBudget {
    start_time: Instant,
    update_time: Instant,
    /// The shares for which alone the upload has waited since `update_time`.
    stragglers: ShareSet,
    /// For each share index, the remaining wait.
    credits: Vec<Duration>,
}

impl StragglerBudget {
    pub(super) fn new(share_count: usize) -> Self {
        let (now, credits) = (Instant::now(), vec![INITIAL_CREDIT; share_count]);
        Self { start_time: now, update_time: now, stragglers: ShareSet::default(), credits }
    }

    /// Accounts for the time since the last call, and charges `stragglers` from now on.
    pub(super) fn set_stragglers(&mut self, stragglers: ShareSet) {
        let now = Instant::now();
        let elapsed = now - self.update_time;
        for index in self.stragglers.iter() {
            self.credits[index.as_usize()] = self.get_credit(index).saturating_sub(elapsed);
        }
        if self.stragglers.is_empty() {
            let long_part = elapsed.min(now - (self.start_time + SHORT_UPLOAD_TIME));
            let earned = elapsed + (MAX_SLOWDOWN - 2) * long_part;
            self.credits.iter_mut().for_each(|credit| *credit = MAX_CREDIT.min(*credit + earned));
        }
        (self.update_time, self.stragglers) = (now, stragglers);
    }

    /// Makes the next [`Self::set_stragglers`] ignore a `pause` of this process.
    pub(super) fn discount_pause(&mut self, pause: Duration) {
        self.update_time += pause;
    }

    pub(super) fn get_credit(&self, index: ShareIndex) -> Duration {
        self.credits[index.as_usize()]
    }
}
