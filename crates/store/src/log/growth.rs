//! Lengthens the ring while the store runs.
//!
//! The file is first extended with zeros. A checkpoint whose live batches lie within one lap then moves
//! the ring's origin to that lap, so that they have the same file offsets under both superblocks.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::superblock::{SUPERBLOCK_BYTES, Superblock};
use super::{Log, LogState};
use crate::context::Context;
use crate::disk::{PAGE_BYTES, SECTOR_BYTES};
use crate::reader::IoMode;
use crate::{IoPriority, Result};

/// One write of zeros and the pause after it, which give about 50 MiB a second.
const STEP_BYTES: usize = 256 << 10;
const STEP_PAUSE: Duration = Duration::from_millis(4);
/// The log takes at most the free space divided by this.
const FREE_SPACE_DIVISOR: u64 = 4;

impl LogState {
    /// Lengthens the ring in `superblock`, if the file is longer and the live batches do not wrap. No
    /// batch wraps until `lap_end_offset` is cleared.
    pub(super) fn extend_ring(&mut self, superblock: &mut Superblock) {
        let Superblock { start_offset, ring_origin, ring_bytes, .. } = *superblock;
        let lap_start = start_offset - (start_offset - ring_origin) % ring_bytes;
        let end_offset = self.claimed_offset.max(self.end_offset) + SECTOR_BYTES as u64;
        if self.zeroed_ring_bytes > ring_bytes && end_offset <= lap_start + ring_bytes {
            self.lap_end_offset = Some(lap_start + ring_bytes);
            (superblock.ring_origin, superblock.ring_bytes) = (lap_start, self.zeroed_ring_bytes);
        }
    }
}

impl Log {
    /// Extends the file to `max_log_bytes`, if space is ample.
    pub async fn extend_file(context: &Arc<Context>) -> Result<()> {
        let (log, zeros) = (&context.log, Bytes::from(vec![0; STEP_BYTES]));
        let zeroed_bytes = log.state.lock().zeroed_ring_bytes;
        let start = SUPERBLOCK_BYTES + zeroed_bytes.max(log.get_capacity_bytes());
        let end = context.options.max_log_bytes.next_multiple_of(PAGE_BYTES as u64);
        if end <= start || context.get_space()?.free_bytes / FREE_SPACE_DIVISOR < end - start {
            return Ok(());
        }
        for offset in (start..end).step_by(STEP_BYTES) {
            let bytes = zeros.slice(..STEP_BYTES.min((end - offset) as usize));
            context
                .disk
                .submit_writes(log.file.clone(), vec![(offset, bytes)], IoPriority::Background)
                .await?;
            tokio::time::sleep(STEP_PAUSE).await;
        }
        let sync_file = |context: &Arc<Context>| {
            let file = context.log.superblock_file.lock();
            context.log.require_success(file.sync_data())
        };
        IoMode::Async(IoPriority::Background).run_job(context, sync_file).await?;
        log.state.lock().zeroed_ring_bytes = end - SUPERBLOCK_BYTES;
        Ok(())
    }
}
