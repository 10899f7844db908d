//! Accounts for the records that only retained versions refer to.
//!
//! An exact count needs the tiles in which the versions differ, so a mutation only adds an upper bound
//! and queues the share. A background task measures it later.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::{Instant, sleep};
use truckee_format::FileId;

use super::state::State;
use super::transition::Transition;
use super::{Entry, ShareGuard};
use crate::reader::{IoMode, Reader};
use crate::registry::Registry;
use crate::{IoPriority, Result, StoreError};

/// Further shares keep their upper bound until they are changed or loaded again.
const MAX_QUEUED_SHARE_COUNT: usize = 1 << 16;
/// With [`STEP_PAUSE`], it limits measurements to about 300 tiles a second.
const STEP_TILE_COUNT: usize = 32;
const STEP_PAUSE: Duration = Duration::from_millis(100);
/// The least pause before each pass over the queue.
const MIN_PASS_PAUSE: Duration = Duration::from_secs(3);
/// The pause is at least this many times the previous pass, up to [`MAX_PASS_PAUSE`].
const PASS_PAUSE_FACTOR: u32 = 10;
const MAX_PASS_PAUSE: Duration = Duration::from_secs(600);

/// The records that only a share's retained versions refer to.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct RetainedSpace {
    pub record_count: u64,
    /// Whether `record_count` awaits a measurement.
    pub is_estimated: bool,
}

impl Transition {
    /// Adds an upper bound of the records that leave the applied tree of `previous`.
    pub fn estimate_retained_records(&mut self, previous: &State, entry: &Entry) {
        let (state, previous_count) = (&mut self.state, previous.tree.count_records());
        if state.tree.top.hash != previous.tree.top.hash {
            let copied_count = self.editor.group_hashes.count_hashes()
                * (self.editor.reader.geometry.get_slot_count() - 1);
            let added_count = match entry {
                Entry::InstallStaging(..) => state.tree.count_records(),
                _ => self.added_record_count + copied_count as u64,
            };
            let kept_count = state.tree.count_records().saturating_sub(added_count);
            state.retained_space.record_count += previous_count.saturating_sub(kept_count);
        }
        state.retained_space.record_count =
            state.retained_space.record_count.min(state.retained.count_records());
        let has_changed =
            state.stamp != previous.stamp || !Arc::ptr_eq(&state.retained, &previous.retained);
        state.retained_space.is_estimated =
            !state.retained.stored.is_empty() && (has_changed || state.retained_space.is_estimated);
    }
}

impl ShareGuard<'_> {
    /// Returns the disk space of the records that only retained versions refer to. After a mutation it
    /// is an upper bound, until a background task has measured it.
    pub fn get_retained_bytes(&self) -> u64 {
        self.core.state.retained_space.record_count * self.share.geometry.get_slot_bytes() as u64
    }

    pub(super) fn queue_space_measurement(&self) {
        if !self.core.state.retained_space.is_estimated {
            return;
        }
        let mut file_ids = self.share.context.unmeasured_shares.lock();
        if file_ids.len() < MAX_QUEUED_SHARE_COUNT && file_ids.insert(self.share.file_id) {
            self.share.context.measurement_requested.notify_one();
        }
    }
}

/// A mutation between two steps can make the result inexact, and queues the share again.
async fn measure_share(registry: &Registry, file_id: FileId) -> Result<()> {
    let reader = Reader::for_request(&registry.context, IoMode::Async(IoPriority::Background));
    let Some(share) = registry.load_share(file_id, reader).await? else { return Ok(()) };
    // Loading a share queues it.
    registry.context.unmeasured_shares.lock().remove(&file_id);
    let (mut total_count, mut start_segment) = (0, 0);
    loop {
        let view = share.lock().get_version_set_view(IoPriority::Background)?;
        match view.count_retained_records(start_segment, STEP_TILE_COUNT).await {
            Ok((record_count, next_segment)) => {
                total_count += record_count;
                let Some(next_segment) = next_segment else { break };
                start_segment = next_segment;
            }
            Err(StoreError::Busy(_)) => {}
            Err(error) => return Err(error),
        }
        sleep(STEP_PAUSE).await;
    }
    let mut guard = share.lock();
    guard.check_intact()?;
    let is_estimated = registry.context.unmeasured_shares.lock().contains(&file_id);
    guard.submit_entry(Entry::SetRetainedSpace(RetainedSpace {
        record_count: total_count,
        is_estimated,
    }))
}

pub(crate) async fn run_space_measurements(registry: &Registry) -> Result<Infallible> {
    let (context, mut pause) = (&registry.context, MIN_PASS_PAUSE);
    loop {
        context.measurement_requested.notified().await;
        sleep(pause).await;
        let (start_time, file_ids) =
            (Instant::now(), std::mem::take(&mut *context.unmeasured_shares.lock()));
        for file_id in file_ids {
            while context.is_overlay_full() {
                sleep(STEP_PAUSE).await;
            }
            if let Err(error) = measure_share(registry, file_id).await {
                tracing::debug!(%file_id, %error, "cannot measure the retained versions' space");
            }
        }
        pause = (PASS_PAUSE_FACTOR * start_time.elapsed()).clamp(MIN_PASS_PAUSE, MAX_PASS_PAUSE);
    }
}
