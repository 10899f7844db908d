//! The servers whose recent replies were useless. All files of a process ask them last.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::RwLock;
use tokio::time::Instant;
use truckee_protocol::ServerId;

const MAX_PENALTY: Duration = Duration::from_secs(1024);
/// A repeated fault multiplies the penalty by this.
const GROWTH_FACTOR: u32 = 4;
/// A fault counts as repeated for this long after the end of the last penalty.
const PROBATION_DURATION: Duration = Duration::from_secs(60);

struct Penalty {
    duration: Duration,
    end_time: Instant,
}

/// The penalty of each server that has had one. It only orders requests, so a wrong one costs no answer.
#[derive(Default)]
pub struct ServerPenalties(RwLock<BTreeMap<ServerId, Penalty>>);

impl ServerPenalties {
    /// Penalizes `server` for at least `min_duration`, and for longer if it was penalized recently.
    pub fn add_penalty(&self, server: ServerId, min_duration: Duration) {
        let (now, mut penalties) = (Instant::now(), self.0.write());
        let duration = match penalties.get(&server) {
            // Concurrent requests meet the same fault.
            Some(last) if now < last.end_time && min_duration <= last.duration => return,
            Some(last) if now < last.end_time + PROBATION_DURATION => {
                (GROWTH_FACTOR * last.duration).clamp(min_duration, MAX_PENALTY)
            }
            _ => min_duration,
        };
        penalties.insert(server, Penalty { duration, end_time: now + duration });
    }

    /// Returns when the last penalty of `server` ends or has ended.
    pub fn get_end_time(&self, server: &ServerId) -> Option<Instant> {
        self.0.read().get(server).map(|penalty| penalty.end_time)
    }
}
