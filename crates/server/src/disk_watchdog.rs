//! Detects a disk that hangs, or fails its writes while the store is idle.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use truckee_store::{Disk, Store, is_disk_failure};

use crate::rollback::state_file::save_state_file;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The consecutive samples without progress after which the disk counts as hung. Counting samples
/// instead of time keeps a paused process from blaming its disk.
const HUNG_SAMPLE_COUNT: u64 = 10;
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// The file that a probe writes. Nothing reads it.
const PROBE_PATH: &str = "disk-probe";

pub(crate) struct DiskWatchdog {
    disk: Arc<dyn Disk>,
    probe_request: Notify,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_probing: bool,
    /// The consecutive samples at which a write was pending, and none had completed.
    stalled_sample_count: u64,
    last_progress_time: Option<Instant>,
    /// The error of the last probe, if it shows a disk failure.
    probe_error: Option<io::Error>,
}

impl DiskWatchdog {
    pub(crate) fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, probe_request: Notify::new(), state: Mutex::default() }
    }

    /// Has an idle disk written to, since it would otherwise hang unnoticed. Returns whether that
    /// write, or one that has stalled, is pending.
    pub(crate) fn request_probe(&self) -> bool {
        let state = self.state.lock();
        let is_due =
            state.last_progress_time.is_some_and(|time| time.elapsed() >= MIN_PROBE_INTERVAL);
        if is_due && !state.is_probing {
            self.probe_request.notify_one();
        }
        is_due || state.is_probing || state.stalled_sample_count > 0
    }

    /// Returns why the disk of `store` completes no write.
    pub(crate) fn get_error(&self, store: &Store) -> Option<String> {
        if let Some(error) = store.get_failure() {
            return Some(format!("its store has stopped: {error}"));
        }
        let state = self.state.lock();
        if let Some(error) = &state.probe_error {
            return Some(format!("its disk has failed a test write: {error}"));
        }
        let sample_count = state.stalled_sample_count;
        let seconds = sample_count * SAMPLE_INTERVAL.as_secs();
        (sample_count >= HUNG_SAMPLE_COUNT)
            .then(|| format!("its disk has completed no write for {seconds} s"))
    }

    pub(crate) async fn watch_store(&self, store: &Store) {
        tokio::join!(biased; self.run_samples(store), self.run_probes());
    }

    async fn run_samples(&self, store: &Store) {
        let mut last_counters = None;
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let (usage, durable_position) = (store.get_usage(), store.get_durable_position());
            let counters = (durable_position, usage.data_written_bytes, usage.checkpoint_count);
            let has_progress = last_counters.replace(counters) != Some(counters);
            // A failing checkpoint blocks the log too, and is reported with its own error.
            let is_waiting = store.get_checkpoint_error().is_none()
                && (store.get_last_position() > durable_position || !store.has_log_space());
            let mut state = self.state.lock();
            if has_progress {
                state.last_progress_time = Some(Instant::now());
            }
            let is_stalled = !has_progress && (is_waiting || state.is_probing);
            state.stalled_sample_count =
                if is_stalled { state.stalled_sample_count + 1 } else { 0 };
            if state.stalled_sample_count == HUNG_SAMPLE_COUNT {
                tracing::error!(durable_position, "the disk has stopped completing writes");
            }
        }
    }

    async fn run_probes(&self) {
        loop {
            self.probe_request.notified().await;
            self.state.lock().is_probing = true;
            let result = save_state_file(&self.disk, PROBE_PATH, ()).await;
            let probe_error = result.err().filter(is_disk_failure);
            let has_failed = probe_error.is_some();
            if let (Some(error), None) = (&probe_error, &self.state.lock().probe_error) {
                tracing::error!(%error, path = PROBE_PATH, "the disk has failed a test write");
            }
            *self.state.lock() =
                State { last_progress_time: Some(Instant::now()), probe_error, ..State::default() };
            if has_failed {
                // Only a successful probe clears `probe_error`.
                sleep(SAMPLE_INTERVAL).await;
                self.probe_request.notify_one();
            }
        }
    }
}
