//! Lengthens the ring while the store runs.
//!
//! The file is first extended. A checkpoint whose live batches lie within one lap then moves
//! the ring's origin to that lap, so that they have the same file offsets under both superblocks.

use std::sync::Arc;

use super::superblock::{SUPERBLOCK_BYTES, Superblock};
use super::{Log, LogState};
use crate::context::Context;
use crate::disk::{PAGE_BYTES, SECTOR_BYTES};
use crate::reader::IoMode;
use crate::{IoPriority, Result};

/// The log takes at most the free space divided by this.
const FREE_SPACE_DIVISOR: u64 = 4;

impl LogState {
    /// Lengthens the ring in `superblock`, if the file is longer and the live batches do not wrap. No
    /// batch wraps until `lap_end_offset` is cleared.
    pub(super) fn extend_ring(&mut self, superblock: &mut Superblock) {
        let Superblock { start_offset, ring_origin, ring_bytes, .. } = *superblock;
        let lap_start = start_offset - (start_offset - ring_origin) % ring_bytes;
        let end_offset = self.claimed_offset.max(self.end_offset) + SECTOR_BYTES as u64;
        if self.allocated_ring_bytes > ring_bytes && end_offset <= lap_start + ring_bytes {
            self.lap_end_offset = Some(lap_start + ring_bytes);
            if lap_start > ring_origin {
                self.zeroed_offset = lap_start + ring_bytes;
            }
            (superblock.ring_origin, superblock.ring_bytes) =
                (lap_start, self.allocated_ring_bytes);
        }
    }
}

impl Log {
    /// Extends the file to `max_log_bytes`, if space is ample.
    pub async fn extend_file(context: &Arc<Context>) -> Result<()> {
        let log = &context.log;
        let allocated_bytes = log.state.lock().allocated_ring_bytes;
        let start = SUPERBLOCK_BYTES + allocated_bytes.max(log.get_capacity_bytes());
        let end = context.options.max_log_bytes.next_multiple_of(PAGE_BYTES as u64);
        if end <= start || context.get_space()?.free_bytes / FREE_SPACE_DIVISOR < end - start {
            return Ok(());
        }
        let allocate_space = move |context: &Arc<Context>| {
            let file = context.log.superblock_file.lock();
            file.resize_allocation(end)?;
            context.log.require_success(file.sync_data())
        };
        IoMode::Async(IoPriority::Background).run_job(context, allocate_space).await?;
        log.state.lock().allocated_ring_bytes = end - SUPERBLOCK_BYTES;
        Ok(())
    }
}
