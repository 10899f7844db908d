//! The store's background loops: group commit, checkpoints, expiry and the log's growth.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use crate::checkpoint::{CheckpointSnapshot, Pacing};
use crate::context::Context;
use crate::counter::Counter;
use crate::direct_writer::flush_direct_writes;
use crate::log::Log;
use crate::reader::{IoMode, run_inline};
use crate::registry::Registry;
use crate::{IoPriority, LogPosition, Result, StoreError};

/// How often active shares are checked for expiry, and the log is flushed.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// The least time between two warnings about failed checkpoints.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// A checkpoint starts once the reservations exceed the free space divided by this.
const RESERVATION_DIVISOR: u64 = 16;

fn request_checkpoint_if_needed(context: &Context) {
    if context.needs_checkpoint() {
        context.expedite_checkpoint();
        context.maintenance_requested.notify_one();
    }
}

fn is_short_of_space(context: &Context) -> bool {
    has_large_reservations(context)
        || context.get_space().is_ok_and(|space| context.is_short_of_space(space.free_bytes))
}

/// Returns whether the reservations take so much of the file system's free space that, with those of
/// other servers on it, they could take all of it before a checkpoint ends.
fn has_large_reservations(context: &Context) -> bool {
    let reserved_bytes = context.get_reservation_bytes();
    reserved_bytes > context.options.headroom_bytes
        && (context.disk.get_space())
            .is_ok_and(|space| reserved_bytes > space.free_bytes / RESERVATION_DIVISOR)
}

pub(crate) struct Maintenance {
    pub registry: Registry,
    /// The number of callers of `wait_until_checkpointed`.
    pub flush_count: Counter,
    /// Wakes all waiters after each checkpoint, and when the store fails.
    pub checkpoint_finished: Notify,
    /// Wakes all waiters when a checkpoint's writes lower the fill.
    pub checkpoint_advanced: Notify,
    pub checkpoint_progress_time: Mutex<Option<Instant>>,
    /// Wakes the loop that extends the log.
    log_filled: Notify,
    /// Whether a checkpoint needs the space of the reserve file.
    is_reserve_released: AtomicBool,
    /// It is held during each checkpoint.
    pub checkpoint_lock: tokio::sync::Mutex<()>,
    pub checkpointed_position: Mutex<LogPosition>,
}

impl Maintenance {
    pub fn new(registry: Registry) -> Self {
        let context = &registry.context;
        if context.log.get_used_bytes() > 0 || !context.get_catalog().garbage.is_empty() {
            context.schedule_checkpoint(context.options.checkpoint_interval);
        }
        Self {
            registry,
            flush_count: Counter::default(),
            checkpoint_finished: Notify::new(),
            checkpoint_advanced: Notify::new(),
            checkpoint_progress_time: Mutex::default(),
            log_filled: Notify::new(),
            is_reserve_released: AtomicBool::new(false),
            checkpoint_lock: Default::default(),
            checkpointed_position: Mutex::default(),
        }
    }

    /// Makes the next batches durable.
    async fn commit_batches(&self, mode: IoMode) -> Result<()> {
        let context = &self.registry.context;
        context
            .log
            .commit_batches(&*context.disk, mode, || request_checkpoint_if_needed(context))
            .await
    }

    pub async fn run_group_commit(&self) -> Result<Infallible> {
        let context = &self.registry.context;
        loop {
            context.log.check_health()?;
            if context.log.has_commit_work() {
                self.commit_batches(IoMode::Async(IoPriority::Bulk)).await?;
            } else {
                // The ring may be too full for the first pending batch.
                request_checkpoint_if_needed(context);
                context.log.work_added.notified().await;
            }
        }
    }

    /// Returns whether any share was active.
    fn expire_shares(&self, is_disk_full: bool) -> bool {
        let (shares, position) = (self.registry.list_active(), *self.checkpointed_position.lock());
        let has_active_shares = !shares.is_empty();
        shares.into_iter().for_each(|share| share.lock().expire_state(position, is_disk_full));
        self.registry.evict_shares();
        has_active_shares
    }

    /// Returns whether the length has changed.
    async fn resize_reserve_file(&self, length: u64) -> Result<bool> {
        let context = &self.registry.context;
        let old_length = context.reserve_file.get_allocated_bytes();
        if old_length == length {
            return Ok(false);
        }
        let resize = move |context: &Arc<Context>| {
            context.reserve_file.set_length(&*context.disk, length);
            Ok(context.reserve_file.get_allocated_bytes() != old_length)
        };
        IoMode::Async(IoPriority::Background).run_job(context, resize).await
    }

    pub async fn run_ticks(&self) -> Result<Infallible> {
        let context = &self.registry.context;
        loop {
            sleep(TICK_INTERVAL).await;
            let is_disk_full = context.was_disk_full.swap(false, Ordering::Relaxed);
            let has_active_shares = self.expire_shares(is_disk_full);
            if is_disk_full || has_large_reservations(context) {
                context.expedite_checkpoint();
            }
            if !self.is_reserve_released.load(Ordering::Relaxed) {
                self.resize_reserve_file(context.compute_reserve_length()).await?;
            }
            let has_refused_punches =
                context.records.has_refused_punches() || context.metadata.has_refused_punches();
            if has_refused_punches {
                let punch = |context: &Arc<Context>| {
                    context.records.repeat_refused_punches();
                    context.metadata.repeat_refused_punches();
                    Ok(())
                };
                IoMode::Async(IoPriority::Background).run_job(context, punch).await?;
            }
            if !context.log.request_flush() && !has_active_shares && !has_refused_punches {
                context.share_activated.notified().await;
            }
        }
    }

    /// Waits until the versions that `snapshot` ends have been retained for long enough. Under pressure
    /// that is an eighth of `age`, the time in which the snapshot's mutations arrived.
    async fn wait_for_retention(&self, snapshot: &CheckpointSnapshot, age: Duration) {
        let (context, start_time) = (&self.registry.context, Instant::now());
        let retention = context.options.retention;
        while snapshot.has_replaced_trees() && self.flush_count.get_total() == 0 {
            let delay = match context.needs_checkpoint() || is_short_of_space(context) {
                _ if context.is_overlay_nearly_full() => Duration::ZERO,
                true => retention.min(age / 8),
                false => retention,
            };
            let requested = context.maintenance_requested.notified();
            if Instant::now() >= start_time + delay
                || timeout_at(start_time + delay, requested).await.is_err()
            {
                return;
            }
        }
    }

    async fn write_checkpoint(&self, mode: IoMode) -> Result<()> {
        let context = &self.registry.context;
        let age = context
            .schedule
            .lock()
            .map_or(Duration::ZERO, |schedule| schedule.first_time.elapsed());
        let snapshot =
            CheckpointSnapshot::take_from(&self.registry, *self.checkpointed_position.lock());
        if mode != IoMode::Blocking {
            self.wait_for_retention(&snapshot, age).await;
        }
        let is_urgent = || {
            self.flush_count.get_total() > 0
                || context.is_overlay_nearly_full()
                || is_short_of_space(context)
        };
        let report_progress = |written_fraction| {
            context.checkpoint_progress.lock().written_fraction = written_fraction;
            *self.checkpoint_progress_time.lock() = Some(Instant::now());
            self.checkpoint_advanced.notify_waiters();
        };
        // The mutations arrived in `age`, so the fill falls during this window.
        let pacing =
            Pacing { window: age / 2, is_urgent: &is_urgent, report_progress: &report_progress };
        let position = snapshot.write_checkpoint(context, mode, &pacing).await?;
        *self.checkpointed_position.lock() = position;
        if !context.get_catalog().garbage.is_empty() {
            context.schedule_checkpoint(Duration::ZERO);
        }
        Ok(())
    }

    /// Writes a checkpoint, and repeats it without the reserve file if the disk is full. It then
    /// allocates that file again, before another program takes the space.
    async fn write_checkpoint_using_reserve(&self) -> Result<()> {
        let _checkpoint_lock = self.checkpoint_lock.lock().await;
        let (context, mut released_bytes) = (&self.registry.context, 0);
        loop {
            let result =
                Box::pin(self.write_checkpoint(IoMode::Async(IoPriority::Background))).await;
            if result.is_ok() && released_bytes > 0 {
                let length = context.compute_restored_reserve_length(released_bytes);
                self.resize_reserve_file(length).await?;
            }
            released_bytes += context.reserve_file.get_allocated_bytes();
            let is_disk_full = matches!(result, Err(StoreError::DiskFull));
            self.is_reserve_released.store(is_disk_full, Ordering::Relaxed);
            if !is_disk_full || !self.resize_reserve_file(0).await? {
                return result;
            }
        }
    }

    /// Commits and checkpoints everything on this thread. Nothing expires.
    pub fn flush_blocking(&self) -> Result<()> {
        let context = &self.registry.context;
        while context.schedule.lock().is_some() {
            flush_direct_writes(context)?;
            context.log.request_commit(context.log.get_last_position());
            while context.log.has_commit_work() {
                run_inline(self.commit_batches(IoMode::Blocking))?;
            }
            run_inline(self.write_checkpoint(IoMode::Blocking))?;
        }
        let position = *self.checkpointed_position.lock();
        self.registry
            .list_active()
            .into_iter()
            .for_each(|share| share.lock().deactivate_if_idle(position));
        self.registry.evict_shares();
        Ok(())
    }

    pub async fn run_log_growth(&self) -> Result<Infallible> {
        loop {
            self.log_filled.notified().await;
            if let Err(error) = Log::extend_file(&self.registry.context).await {
                tracing::warn!(%error, "cannot extend the log");
            }
        }
    }

    pub async fn run_checkpoints(&self) -> Result<Infallible> {
        let (context, mut last_warning_time) = (&self.registry.context, None::<Instant>);
        loop {
            let schedule = *context.schedule.lock();
            let Some(schedule) = schedule else {
                context.maintenance_requested.notified().await;
                continue;
            };
            let is_forced = self.flush_count.get_total() > 0 || context.needs_checkpoint();
            if !is_forced && Instant::now() < schedule.due_time {
                let _ =
                    timeout_at(schedule.due_time, context.maintenance_requested.notified()).await;
                continue;
            }
            if context.is_log_short() {
                self.log_filled.notify_one();
            }
            let running = context.running_checkpoint_count.charge_amount(1);
            let result = self.write_checkpoint_using_reserve().await;
            context.log.check_health()?;
            *context.checkpoint_error.lock() = result.clone().err();
            self.expire_shares(false);
            drop(running);
            self.checkpoint_finished.notify_waiters();
            if let Err(error) = result {
                if last_warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
                    last_warning_time = Some(Instant::now());
                    tracing::warn!(%error, "checkpoint failed");
                }
                sleep(TICK_INTERVAL).await;
            }
        }
    }
}
