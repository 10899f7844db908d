//! The store's two background loops: group commit, and rounds of checkpoints.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::context::Counter;
use crate::disk::run_job;
use crate::error::is_resource_shortage;
use crate::registry::Registry;
use crate::share::{Round, Share};
use crate::{LogPosition, Result, StoreError};

/// How often active shares are checked for expiry and due checkpoints.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// The least time between two warnings about failed checkpoints.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// A round is paced only if its oldest mutation is this old. Otherwise the log fills too fast.
const MIN_PACED_AGE: Duration = Duration::from_secs(1);
/// The longest time over which a round is spread.
const MAX_PACING_WINDOW: Duration = Duration::from_millis(2500);
/// The longest delay between two shares of a round, and so the longest that pacing can stall a
/// sudden burst of writes.
const MAX_PACING_DELAY: Duration = Duration::from_millis(50);

/// Returns the interval between the checkpoints of `share_count` shares.
///
/// Half of the log took `oldest_age` to fill, so a window of half that time fills a quarter more.
fn compute_pacing_interval(oldest_age: Duration, share_count: usize) -> Duration {
    if oldest_age < MIN_PACED_AGE {
        return Duration::ZERO;
    }
    let window = (oldest_age / 2).min(MAX_PACING_WINDOW);
    (window / share_count.max(1) as u32).min(MAX_PACING_DELAY)
}

pub(crate) struct Maintenance {
    pub registry: Registry,
    /// The number of callers of `wait_until_checkpointed`.
    pub flush_count: Counter,
    /// The first error of the latest round.
    pub round_error: Mutex<Option<StoreError>>,
    last_warning_time: Mutex<Option<Instant>>,
    /// Wakes all waiters after each round, and when the store fails.
    pub round_finished: Notify,
    /// The shards that are still to be swept, each once its position is durable.
    unswept_shards: Mutex<BTreeMap<u8, LogPosition>>,
}

impl Maintenance {
    pub fn new(registry: Registry) -> Self {
        let shards = registry.context.shards.lock().clone();
        let unswept_shards =
            Mutex::new(shards.into_iter().map(|shard| (shard, LogPosition::default())).collect());
        let (flush_count, round_error, last_warning_time, round_finished) = Default::default();
        Self {
            registry,
            flush_count,
            round_error,
            last_warning_time,
            round_finished,
            unswept_shards,
        }
    }

    pub async fn run_group_commit(self: &Arc<Self>) -> Result<Infallible> {
        let context = &self.registry.context;
        loop {
            context.log.check_health()?;
            if !context.log.has_commit_work() {
                // The ring may be too full for the first pending batch.
                self.request_round_if_needed();
                context.log.work_added.notified().await;
                continue;
            }
            if context.log.is_commit_short() {
                context.log.commit_batches(|| self.request_round_if_needed())?;
                continue;
            }
            let this = self.clone();
            let commit =
                move || this.registry.context.log.commit_batches(|| this.request_round_if_needed());
            run_job(&*context.disk, commit).await?;
        }
    }

    fn request_round_if_needed(&self) {
        let context = &self.registry.context;
        if context.needs_checkpoint() || self.flush_count.get_total() > 0 {
            context.maintenance_requested.notify_one();
        }
    }

    /// Expires state and chooses the round's parameters, shares and pacing interval.
    fn plan_round(&self) -> (Round, Vec<Arc<Share>>, Duration) {
        let context = &self.registry.context;
        context.was_short_of_layers.store(false, Ordering::Relaxed);
        let (now, durable_position) = (Instant::now(), context.log.get_durable_position());
        let mut shares = self.registry.list_active();
        let mut oldest_time = now;
        for share in &shares {
            let mut guard = share.lock();
            guard.expire_state(now);
            oldest_time =
                guard.get_oldest_mutation().map_or(now, |oldest| oldest.1).min(oldest_time);
        }
        let is_disk_full = context.was_disk_full.swap(false, Ordering::Relaxed);
        let (is_forced, min_age) = if self.flush_count.get_total() > 0 {
            (true, Duration::ZERO)
        } else if context.needs_checkpoint() {
            // The youngest quarter stays in memory, so that readers of recent versions succeed.
            (true, context.options.retention.min((now - oldest_time) / 4))
        } else {
            (is_disk_full, context.options.retention)
        };
        let round = Round { now, durable_position, min_age, is_forced, is_disk_full };
        shares.retain(|share| share.lock().has_due_work(&round));
        let interval = compute_pacing_interval(now - oldest_time, shares.len());
        (round, shares, interval)
    }

    /// Returns the position up to which every mutation is checkpointed.
    pub fn get_checkpointed_position(&self) -> LogPosition {
        let durable_position = self.registry.context.log.get_durable_position();
        (self.registry.list_active().iter())
            .filter_map(|share| share.lock().get_oldest_mutation())
            .fold(durable_position, |minimum, (position, _)| minimum.min(position.get_previous()))
    }

    fn find_unswept_shard(&self) -> Option<u8> {
        let durable_position = self.registry.context.log.get_durable_position();
        let shards = self.unswept_shards.lock();
        shards.iter().find(|(_, position)| **position <= durable_position).map(|(shard, _)| *shard)
    }

    pub fn has_pending_work(&self) -> bool {
        let round = Round {
            now: Instant::now(),
            durable_position: LogPosition(u64::MAX),
            min_age: Duration::ZERO,
            is_forced: true,
            is_disk_full: false,
        };
        !self.unswept_shards.lock().is_empty()
            || self.registry.list_active().iter().any(|share| share.lock().has_due_work(&round))
    }

    /// Returns whether anything waits for the current round, or soon will.
    fn is_round_urgent(&self, round: &Round) -> bool {
        let context = &self.registry.context;
        round.is_disk_full
            || self.flush_count.get_total() > 0
            || context.was_short_of_layers.load(Ordering::Relaxed)
            || context.is_overlay_nearly_full()
    }

    /// Checkpoints `shares` one `interval` apart, so that their CPU time, writes and syncs do not
    /// reach the event loop and the log's device as one burst.
    ///
    /// Returns the first error that a later round can retry; a fatal error is returned as `Err`.
    async fn run_round(
        self: &Arc<Self>,
        round: Round,
        shares: Vec<Arc<Share>>,
        interval: Duration,
    ) -> Result<Option<StoreError>> {
        let context = &self.registry.context;
        let (mut first_failure, mut failed_share_count, mut start_time) = (None, 0, round.now);
        let mut next_mark_sync = round.now + TICK_INTERVAL;
        for share in shares {
            if start_time > Instant::now() && !self.is_round_urgent(&round) {
                tokio::time::sleep_until(start_time).await;
            }
            if Instant::now() >= next_mark_sync {
                next_mark_sync = Instant::now() + TICK_INTERVAL;
                context.log.request_mark_sync();
            }
            start_time = (start_time + interval).min(Instant::now() + MAX_PACING_DELAY);
            context.log.check_health()?;
            // A later share also takes the mutations that have become eligible during the round.
            let (now, durable_position) = (Instant::now(), context.log.get_durable_position());
            let (round, file_id) = (Round { now, durable_position, ..round }, share.get_file_id());
            let checkpoint = move || Ok(share.run_checkpoint(&round));
            if let Err(error) = run_job(&*context.disk, checkpoint).await? {
                failed_share_count += 1;
                first_failure.get_or_insert((file_id, error));
            }
        }
        if let Some((file_id, error)) = &first_failure {
            let mut last_warning_time = self.last_warning_time.lock();
            if last_warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
                *last_warning_time = Some(Instant::now());
                tracing::warn!(%file_id, %error, failed_share_count, "checkpoint failed");
            }
        }
        let this = self.clone();
        let sweep_error = run_job(&*context.disk, move || this.finish_round()).await?;
        Ok(first_failure.map(|(_, error)| error).or(sweep_error))
    }

    /// Releases the checkpointed part of the log and sweeps one shard. Blocks.
    ///
    /// Returns the error of a sweep that the next round retries.
    fn finish_round(&self) -> Result<Option<StoreError>> {
        let log = &self.registry.context.log;
        log.check_health()?;
        log.release_through(self.get_checkpointed_position())?;
        if let Some(shard) = self.find_unswept_shard() {
            let retry_position = match self.registry.sweep_shard(shard) {
                Ok(retry_position) => retry_position,
                Err(StoreError::Io(error)) if is_resource_shortage(&error) => {
                    return Ok(Some(StoreError::Io(error)));
                }
                Err(error) => {
                    tracing::warn!(shard, %error, "cannot remove leftover files");
                    None
                }
            };
            let mut unswept_shards = self.unswept_shards.lock();
            unswept_shards.remove(&shard);
            unswept_shards.extend(retry_position.map(|position| (shard, position)));
        }
        Ok(None)
    }

    pub async fn run_rounds(self: &Arc<Self>) -> Result<Infallible> {
        let context = &self.registry.context;
        let mut next_tick = Instant::now() + TICK_INTERVAL;
        loop {
            let (round, shares, interval) = self.plan_round();
            let has_work = !shares.is_empty()
                || self.find_unswept_shard().is_some()
                || context.log.can_release(self.get_checkpointed_position());
            let mut error = None;
            if has_work {
                error = self.run_round(round, shares, interval).await?;
            }
            let has_failed = error.is_some();
            *self.round_error.lock() = error;
            self.registry.evict_shares();
            self.round_finished.notify_waiters();
            if has_failed {
                tokio::time::sleep(TICK_INTERVAL).await;
            } else if !has_work && self.registry.list_active().is_empty() {
                context.maintenance_requested.notified().await;
            } else if !has_work {
                let requested = context.maintenance_requested.notified();
                let _ = tokio::time::timeout_at(next_tick, requested).await;
            }
            if Instant::now() >= next_tick {
                next_tick = Instant::now() + TICK_INTERVAL;
                context.log.request_mark_sync();
            }
        }
    }
}
