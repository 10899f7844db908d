//! Checks the blocks of a loaded share that otherwise only its next load would read.

use std::sync::Arc;
use std::time::Duration;

use truckee_format::SignedRoot;

use super::{Header, Share};
use crate::block::BlockKind;
use crate::reader::{IoMode, Reader};
use crate::{IoPriority, Result};

impl Share {
    /// Reads the header from the disk. If it is corrupt, a checkpoint rewrites it from memory.
    pub async fn scrub_header(&self, priority: IoPriority) -> Result<()> {
        let reader = Reader::for_request(&self.context, IoMode::Async(priority));
        let entry = self.context.get_catalog().shares.get_value(&reader, self.file_id).await?;
        let Some(pointer) = entry.and_then(|entry| entry.header) else { return Ok(()) };
        if reader.skip_cache().read_block::<Header>(BlockKind::Header, pointer).await?.is_none() {
            let mut guard = self.lock();
            let control = guard.get_control().clone();
            guard.set_control(control)?;
            self.context.schedule_checkpoint(Duration::ZERO);
        }
        Ok(())
    }

    /// Reads the history blocks from the disk. The roots of a corrupt one become a gap in the history.
    pub async fn scrub_history(&self) -> Result<()> {
        let numbers: Vec<u64> = self.lock().core.history_blocks.keys().copied().collect();
        for number in numbers {
            let mode = IoMode::Async(IoPriority::Background);
            let reader = Reader::for_request(&self.context, mode).skip_cache();
            let pointer = self.lock().core.history_blocks.get(&number).copied();
            let Some(pointer) = pointer else { continue };
            let roots = reader.read_block::<Vec<Arc<SignedRoot>>>(BlockKind::History, pointer);
            if roots.await?.is_none() {
                self.context.metadata.cache.remove_value(pointer.address);
            }
        }
        Ok(())
    }
}
