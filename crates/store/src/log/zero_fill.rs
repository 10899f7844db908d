//! Writes zeros a short distance ahead of the batches, during the first lap over new log space.
//!
//! The file is allocated without being written, so the first write of each page also changes the file's
//! extent map, and its sync must commit that. One write of zeros pays this cost for many small batches.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::sleep;

use super::superblock::{SUPERBLOCK_BYTES, Superblock};
use super::{Log, LogState};
use crate::disk::{AlignedBuffer, Disk, PAGE_BYTES};
use crate::{IoPriority, Result};

/// A write of zeros is as long as the used part of the lap, within these bounds. So a store that logs
/// little writes none.
const MIN_STEP_BYTES: u64 = 128 << 10;
const MAX_STEP_BYTES: u64 = 512 << 10;
/// The zeros start this far after the last write, so that the next commits need not wait for them.
const GAP_BYTES: u64 = 128 << 10;
/// The pause after each write, which limits the zeros to 8 MiB a second. A faster log overtakes them,
/// and its batches are long enough to amortize the change of the extent map.
const STEP_PAUSE: Duration = Duration::from_millis(62);

impl LogState {
    /// Returns the stream offset and the length of the next write of zeros, if one is due.
    pub(super) fn plan_zero_fill(&self) -> Option<(u64, u64)> {
        let Superblock { ring_origin, ring_bytes, .. } = self.superblock;
        let step_bytes = (self.end_offset - ring_origin).min(MAX_STEP_BYTES);
        let head_offset = (self.claimed_offset + GAP_BYTES).next_multiple_of(PAGE_BYTES as u64);
        let (start, lap_end) = (self.zeroed_offset.max(head_offset), ring_origin + ring_bytes);
        let is_due = step_bytes >= MIN_STEP_BYTES && start < lap_end.min(head_offset + step_bytes);
        is_due.then(|| (start, step_bytes.next_multiple_of(PAGE_BYTES as u64).min(lap_end - start)))
    }
}

impl Log {
    /// Waits until no write of zeros overlaps the claimed offsets.
    pub(super) async fn wait_for_zero_fill(&self) {
        let overlaps = |state: &LogState| {
            state.zero_fill_offset.is_some_and(|offset| offset < state.claimed_offset)
        };
        while overlaps(&self.state.lock()) {
            self.zero_fill_finished.notified().await;
        }
    }

    pub async fn run_zero_fill(&self, disk: &dyn Disk) -> Result<Infallible> {
        let claim_range = |state: &mut LogState| {
            let (start, length) = state.plan_zero_fill()?;
            (state.zero_fill_offset, state.zeroed_offset) = (Some(start), start + length);
            Some((SUPERBLOCK_BYTES + start - state.superblock.ring_origin, length))
        };
        loop {
            self.zero_fill_requested.notified().await;
            let Some((file_offset, length)) = claim_range(&mut self.state.lock()) else { continue };
            let writes =
                vec![(file_offset, AlignedBuffer::from_zeros(length as usize).into_bytes())];
            // A commit may have to wait for this write.
            let result =
                disk.submit_writes(self.file.clone(), writes, IoPriority::Foreground).await;
            if let Err(error) = result {
                tracing::warn!(%error, file_offset, "cannot write zeros to unused log space");
            }
            self.state.lock().zero_fill_offset = None;
            self.zero_fill_finished.notify_one();
            sleep(STEP_PAUSE).await;
        }
    }
}
