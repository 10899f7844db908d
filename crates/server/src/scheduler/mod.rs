//! Decides when each piece of work may use the disk: fairly among credentials, and small requests first.
//!
//! A request that must wait stops its connection, so the wait reaches the caller through TCP. `queues`
//! has the rule, without I/O or a clock, and `class` its limits.

mod bulk_pacer;
mod class;
mod load;
mod queues;
mod stall_timer;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

pub(crate) use class::{MIN_REPAIR_BYTES_PER_SECOND, WorkClass};
use parking_lot::Mutex;
pub(crate) use queues::Work;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};
use truckee_format::PublicKey;
use truckee_store::Store;

use queues::{BUSY_WAIT_TIME, FairQueues};
use stall_timer::{StallTimer, WaitGuard};

/// How often waiting work is checked against the store's fill and the pauses of its class.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A server is also busy while its disk has finished nothing for this long.
const SLOW_DISK_TIME: Duration = Duration::from_secs(3);

/// Clones refer to the same scheduler.
#[derive(Clone)]
pub(crate) struct Scheduler(Arc<Shared>);

struct Shared {
    store: Store,
    /// The account of background work.
    server_key: PublicKey,
    queues: Mutex<FairQueues<oneshot::Sender<Permit>>>,
    work_queued: Notify,
    is_busy: AtomicBool,
    /// These cover the requests that need no permit.
    log_space_timer: StallTimer,
    sync_timer: StallTimer,
}

/// The right to use the disk. Drop it when the work is durable.
pub(crate) struct Permit {
    scheduler: Scheduler,
    work: Work,
    start_time: Instant,
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut queues = self.scheduler.0.queues.lock();
        queues.finish_work(&self.work, self.start_time, Instant::now());
        if queues.has_waiters(self.work.class) {
            drop(queues);
            self.scheduler.start_waiting_work(self.work.class);
        }
    }
}

impl Scheduler {
    pub(crate) fn new(store: Store, server_key: PublicKey) -> Self {
        let (queues, work_queued, is_busy, log_space_timer, sync_timer) = Default::default();
        Self(Arc::new(Shared {
            store,
            server_key,
            queues,
            work_queued,
            is_busy,
            log_space_timer,
            sync_timer,
        }))
    }

    /// While checkpoints fail, waiting for them is useless, and the work itself reports the error.
    fn get_fill(&self, class: WorkClass) -> f64 {
        let fill = if class.writes_records() { self.0.store.get_fill() } else { 0.0 };
        if fill < class::MAX_BULK_FILL {
            fill
        } else if self.0.store.get_checkpoint_error().is_some() {
            0.0
        } else if self.0.queues.lock().is_stalled(class, Instant::now()) {
            self.0.store.get_space_fill()
        } else {
            fill
        }
    }

    /// Returns a permit if `work` may start now, and otherwise queues it.
    pub(crate) fn admit_work(
        &self,
        work: Work,
    ) -> Result<Permit, impl Future<Output = Permit> + use<>> {
        let (fill, start_time) = (self.get_fill(work.class), Instant::now());
        let mut queues = self.0.queues.lock();
        if queues.try_start_work(&work, fill, start_time) {
            return Ok(Permit { scheduler: self.clone(), work, start_time });
        }
        let (sender, receiver) = oneshot::channel();
        queues.queue_work(work, sender, start_time);
        drop(queues);
        self.start_waiting_work(work.class);
        self.0.work_queued.notify_one();
        Err(async { receiver.await.expect("a waiter is dropped only after its receiver") })
    }

    /// Waits until the server's own work may read or write `byte_count` bytes. Hold the permit only
    /// during that disk access, since the pause that follows grows with it.
    pub(crate) async fn admit_background(&self, class: WorkClass, byte_count: usize) -> Permit {
        let key = self.0.server_key;
        self.wait_for_permit(Work {
            class,
            key,
            connection_id: None,
            byte_count,
            is_foreground: false,
        })
        .await
    }

    pub(crate) async fn wait_for_permit(&self, work: Work) -> Permit {
        match self.admit_work(work) {
            Ok(permit) => permit,
            Err(wait) => wait.await,
        }
    }

    fn start_waiting_work(&self, class: WorkClass) {
        let (fill, start_time) = (self.get_fill(class), Instant::now());
        let started = self.0.queues.lock().start_waiting_work(
            class,
            fill,
            start_time,
            oneshot::Sender::is_closed,
        );
        for (work, sender) in started {
            drop(sender.send(Permit { scheduler: self.clone(), work, start_time }));
        }
    }

    /// Waits while the store is full. If checkpoints are failing, the next mutation reports the error.
    pub(crate) async fn wait_for_log_space(&self) {
        let _guard = self.0.log_space_timer.start_wait();
        let mut wait = std::pin::pin!(self.0.store.wait_for_log_space());
        while timeout(BUSY_WAIT_TIME, &mut wait).await.is_err() {
            self.0.queues.lock().mark_busy(Instant::now());
            self.0.is_busy.store(true, Ordering::Relaxed);
            self.0.work_queued.notify_one();
        }
    }

    /// Records that a reply waits for a sync, until the result is dropped.
    pub(crate) fn start_sync_wait(&self) -> WaitGuard {
        self.0.sync_timer.start_wait()
    }

    /// Returns how long some kind of work has been waiting without any of it finishing.
    pub(crate) fn get_stall_duration(&self) -> Duration {
        let checkpoint_time = self.0.store.get_checkpoint_progress_time();
        let progress_times = [
            self.0.queues.lock().get_progress_time(checkpoint_time),
            self.0.log_space_timer.get_progress_time().and_then(|it| checkpoint_time.max(Some(it))),
            self.0.sync_timer.get_progress_time(),
        ];
        progress_times.into_iter().flatten().min().map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Returns whether work has recently waited for long, for its turn or for the disk.
    pub(crate) fn is_busy(&self) -> bool {
        self.0.is_busy.load(Ordering::Relaxed) || self.get_stall_duration() >= SLOW_DISK_TIME
    }

    /// Returns whether any client has recently sent a small read or edit.
    pub(crate) fn has_foreground(&self) -> bool {
        self.0.queues.lock().has_other_connection(None, Instant::now())
    }

    /// Returns 1 while copies delay no small request, and up to 7 the more they delay.
    pub(crate) fn get_repair_slowdown(&self) -> f64 {
        self.0.queues.lock().repair_pacer.get_pause_factor()
    }

    /// Starts the work that waits for time to pass or for a checkpoint.
    pub(crate) async fn run_polls(&self) {
        loop {
            self.0.work_queued.notified().await;
            let has_waiters = |class: &WorkClass| self.0.queues.lock().has_waiters(*class);
            while WorkClass::ALL.iter().any(has_waiters) || self.0.is_busy.load(Ordering::Relaxed) {
                sleep(POLL_INTERVAL).await;
                WorkClass::ALL
                    .into_iter()
                    .filter(has_waiters)
                    .for_each(|it| self.start_waiting_work(it));
                self.0
                    .is_busy
                    .store(self.0.queues.lock().is_busy(Instant::now()), Ordering::Relaxed);
            }
        }
    }
}
