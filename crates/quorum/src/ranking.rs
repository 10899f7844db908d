//! Which shares to ask first, and how long to wait before asking others.

use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{SegmentRange, ShareIndex};
use truckee_protocol::{Placement, ShareSet};

use crate::RemoteFile;

/// How long a server that returned invalid data is asked last, at its first fault.
pub(crate) const INVALID_REPLY_PENALTY: Duration = Duration::from_secs(60);
/// How long a share that refused, lagged or was outrun by a hedge is asked last.
pub(crate) const LATE_REPLY_PENALTY: Duration = Duration::from_secs(1);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(3);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// The longest hedge delay of a handle that has used up its budget.
const MAX_THROTTLED_HEDGE_DELAY: Duration = Duration::from_secs(3);
/// The hedge delay settles where one freshness round in this many hedges. See journal/hedging.md.
const ROUNDS_PER_HEDGE: u32 = 5;
/// The hedges that may follow each other after a quiet period, without lengthening the delay.
const MAX_HEDGE_BURST: u32 = 8;
/// The further hedges that take the delay to its longest.
const HEDGE_RAMP_LENGTH: u32 = 16;
/// Long reads that start within one multiple of this prefer the same shares.
const STRIPE_BYTES: u64 = 1 << 20;

/// Which shares a handle asks last, and how often it has hedged.
pub(crate) struct SharePenalties {
    penalized_until: Vec<Option<Instant>>,
    /// Each hedge adds [`ROUNDS_PER_HEDGE`], and each freshness round subtracts 1.
    hedge_debt: u32,
}

impl SharePenalties {
    pub(crate) fn new(share_count: usize) -> Self {
        Self { penalized_until: vec![None; share_count], hedge_debt: 0 }
    }
}

/// The shares of a placement from the most to the least promising.
pub(crate) struct Ranking {
    pub(crate) shares: Vec<ShareIndex>,
    /// The median round trip of the servers that have been contacted.
    pub(crate) median_latency: Option<Duration>,
}

impl Ranking {
    /// Returns how long to wait for a small reply before asking another share.
    pub(crate) fn get_hedge_delay(&self) -> Duration {
        (self.median_latency).map_or(MAX_HEDGE_DELAY / 10, |median| {
            (3 * median).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
        })
    }
}

impl RemoteFile {
    /// Returns the shares whose servers are not known to be unreachable.
    pub fn get_reachable_shares(&self, placement: &Placement) -> ShareSet {
        let is_reachable = |index: &ShareIndex| {
            self.0.pool.estimate_latency(placement.get_member(*index).server).is_some()
        };
        placement.encoding.list_share_indexes().filter(is_reachable).collect()
    }

    /// Returns all shares, from the one that is most likely to answer quickly and honestly.
    pub fn list_ranked_shares(&self, placement: &Placement) -> Vec<ShareIndex> {
        self.rank_shares(placement, placement.get_all_shares()).shares
    }

    /// Returns how long to wait for a small reply before treating it as late.
    pub fn estimate_hedge_delay(&self, placement: &Placement) -> Duration {
        self.rank_shares(placement, placement.get_all_shares()).get_hedge_delay()
    }

    /// Returns the shortest round trip to a server of the file that has been contacted.
    pub fn estimate_min_latency(&self) -> Option<Duration> {
        let members = &self.get_placement().members;
        let latencies = members.iter().filter_map(|it| self.0.pool.estimate_latency(it.server));
        latencies.filter(|latency| !latency.is_zero()).min()
    }

    /// Returns the hedge delay of a new freshness round.
    ///
    /// It is 1.5 median round trips while few rounds hedge, and grows while many do. So on a noisy network
    /// only the slowest rounds hedge, and in an overload, which hedges would add to, hardly any.
    pub(crate) fn begin_hedged_round(&self, ranking: &Ranking) -> Duration {
        let min_delay = MIN_HEDGE_DELAY.max(ranking.get_hedge_delay() / 2);
        let hedge_debt = &mut self.0.state.lock().penalties.hedge_debt;
        *hedge_debt = hedge_debt.saturating_sub(1);
        let Some(excess_debt) = hedge_debt.checked_sub(MAX_HEDGE_BURST * ROUNDS_PER_HEDGE) else {
            return min_delay;
        };
        let median = ranking.median_latency.unwrap_or_default();
        let max_delay = (4 * min_delay).max(8 * median).min(MAX_THROTTLED_HEDGE_DELAY);
        let fraction = f64::from(excess_debt) / f64::from(HEDGE_RAMP_LENGTH * ROUNDS_PER_HEDGE);
        min_delay + (max_delay - min_delay).mul_f64(fraction * fraction)
    }

    /// Charges one hedge to the budget of [`Self::begin_hedged_round`].
    pub(crate) fn record_hedge(&self) {
        let hedge_debt = &mut self.0.state.lock().penalties.hedge_debt;
        let max_debt = (MAX_HEDGE_BURST + HEDGE_RAMP_LENGTH) * ROUNDS_PER_HEDGE;
        *hedge_debt = max_debt.min(*hedge_debt + ROUNDS_PER_HEDGE);
    }

    pub(crate) fn penalize_share(&self, index: ShareIndex, duration: Duration) {
        let until = &mut self.0.state.lock().penalties.penalized_until[index.as_usize()];
        *until = (*until).max(Some(Instant::now() + duration));
    }

    /// Like [`Self::penalize_share`], for every file that the share's server holds.
    pub(crate) fn penalize_server(
        &self,
        placement: &Placement,
        index: ShareIndex,
        duration: Duration,
    ) {
        self.0.pool.get_penalties().add_penalty(placement.get_member(index).server, duration);
    }

    pub(crate) fn rank_shares(&self, placement: &Placement, candidates: ShareSet) -> Ranking {
        self.rank_shares_for_range(placement, candidates, None)
    }

    /// Like [`Self::rank_shares`]. A long `range` prefers other shares for each mebibyte of the file, because
    /// k servers would limit the rate of concurrent reads.
    pub(crate) fn rank_shares_for_range(
        &self,
        placement: &Placement,
        candidates: ShareSet,
        range: Option<SegmentRange>,
    ) -> Ranking {
        let segment_bytes = placement.encoding.segment_bytes() as u64;
        let range = range.filter(|it| it.count_segments() * segment_bytes > STRIPE_BYTES / 3);
        let stripe_index = range.map_or(0, |it| it.start * segment_bytes / STRIPE_BYTES);
        let first_share = (self.0.first_share
            + stripe_index as usize * placement.encoding.needed_shares())
            % placement.members.len();
        let estimate_latency =
            |index: ShareIndex| self.0.pool.estimate_latency(placement.get_member(index).server);
        let mut shares: Vec<_> =
            candidates.iter().map(|index| (index, estimate_latency(index))).collect();
        // A server that was never contacted reports zero, which says nothing about the network.
        let mut latencies: Vec<_> = shares
            .iter()
            .filter_map(|share| share.1)
            .filter(|latency| !latency.is_zero())
            .collect();
        latencies.sort_unstable();
        let median_latency = latencies.get(latencies.len().saturating_sub(1) / 2).copied();
        let mut ranking = Ranking { shares: Vec::new(), median_latency };
        let hedge_delay = ranking.get_hedge_delay();
        // Shares within a fifth of the median keep a fixed order, so that requests coalesce and
        // caches stay warm. Slower ones go last, which takes reads off a busy server.
        let slow_latency = hedge_delay * 2 / 5;
        let (now, total) = (Instant::now(), placement.members.len());
        let state = self.0.state.lock();
        shares.sort_by_cached_key(|(index, latency)| {
            let server_penalty =
                self.0.pool.get_penalties().get_end_time(&placement.get_member(*index).server);
            let penalty = state.penalties.penalized_until[index.as_usize()]
                .max(server_penalty)
                .filter(|until| *until > now);
            (
                latency.is_none(),
                latency.filter(|latency| *latency > hedge_delay),
                penalty,
                latency.filter(|latency| *latency > slow_latency),
                (index.as_usize() + total - first_share) % total,
            )
        });
        ranking.shares = shares.into_iter().map(|share| share.0).collect();
        ranking
    }
}
