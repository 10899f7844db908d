//! The time of retention: a stamp that starts a period, and a cutoff that ends one. Neither is too early,
//! whatever the client's clock or a minority of the servers' clocks says.

use std::time::Duration;

const MIN_STAMP_AGE: Duration = Duration::from_secs(3);
const MAX_STAMP_AGE: Duration = Duration::from_mins(10);

/// Returns how many of `server_count` clocks must have passed an expiry.
pub fn count_clock_majority(server_count: usize) -> usize {
    server_count / 2 + 1
}

/// Two times in milliseconds since 1970, between which the true time lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeBounds {
    /// A majority of all the servers has reached it. It is 0 if no majority has answered.
    pub earliest_ms: u64,
    /// A majority has not passed it, unless that would let the liars among few answers choose it.
    pub latest_ms: u64,
}

impl TimeBounds {
    /// `times_ms` has the clocks of some of `server_count` servers, of which `liar_count` may lie. Returns
    /// `None` if all of those may be liars.
    pub fn from_clocks(
        mut times_ms: Vec<u64>,
        server_count: usize,
        liar_count: usize,
    ) -> Option<Self> {
        times_ms.sort_unstable();
        let majority_count = count_clock_majority(server_count);
        let honest_index = times_ms.len().checked_sub(liar_count + 1)?.max(liar_count);
        let earliest_index = times_ms.len().checked_sub(majority_count);
        Some(Self {
            earliest_ms: earliest_index.map_or(0, |index| times_ms[index]),
            latest_ms: *times_ms.get(honest_index.min(majority_count - 1)).or(times_ms.last())?,
        })
    }
}

/// One moment by the servers' clocks and by a client's, in milliseconds since 1970.
#[derive(Clone, Copy, Debug)]
pub struct GridTime {
    /// The servers' time.
    pub servers: TimeBounds,
    /// The client's time.
    pub client_ms: u64,
}

impl GridTime {
    /// Returns how long before its commit a change may be stamped for a period of `retention`.
    pub fn compute_max_stamp_age(retention: Duration) -> Duration {
        (retention / 1000).clamp(MIN_STAMP_AGE, MAX_STAMP_AGE)
    }

    /// Returns the time at which a retention period starts now.
    pub fn get_stamp_ms(self) -> u64 {
        self.servers.latest_ms.max(self.client_ms)
    }

    /// Returns the latest expiry that has surely passed.
    pub fn get_cutoff_ms(self) -> u64 {
        self.servers.earliest_ms.min(self.client_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: u64 = 1000;

    fn compute_bounds(slow_count: usize, fast_count: usize, silent_count: usize) -> TimeBounds {
        let mut times_ms = [vec![1; slow_count], vec![u64::MAX; fast_count]].concat();
        times_ms.resize(10 - silent_count, NOW_MS);
        TimeBounds::from_clocks(times_ms, 10, 2).unwrap()
    }

    #[test]
    fn no_minority_moves_a_bound_past_the_true_time() {
        for (slow_count, silent_count) in (0..=4).flat_map(|it| [0, 1, 2, 3].map(|n| (it, n))) {
            for fast_count in 0..=4 - slow_count {
                let bounds = compute_bounds(slow_count, fast_count, silent_count);
                assert!((bounds.earliest_ms..=bounds.latest_ms).contains(&NOW_MS), "{bounds:?}");
            }
        }
    }

    #[test]
    fn two_liars_beside_two_silent_servers_delay_nothing() {
        for slow_count in 0..=2 {
            let expected = TimeBounds { earliest_ms: NOW_MS, latest_ms: NOW_MS };
            assert_eq!(compute_bounds(slow_count, 2 - slow_count, 2), expected);
        }
    }
}
