//! Admits mutations by the space of their **rewrites**: the groups, tiles, headers and index pages that
//! the next checkpoint writes anew before it frees the old ones.
//!
//! That space comes back with the checkpoint, so it may be part of the headroom, and a mutation that
//! does not fit is delayed rather than refused.

use std::sync::atomic::Ordering;

use crate::context::Context;
use crate::{Result, StoreError};

/// The error of a mutation that will fit after a checkpoint.
pub(crate) const AWAITING_CHECKPOINT: StoreError =
    StoreError::Busy("reservations for the next checkpoint");

/// How much of the headroom a mutation must leave.
#[derive(Clone, Copy)]
pub(crate) enum Margin {
    Half = 2,
    Quarter = 4,
    Eighth = 8,
}

impl Context {
    /// Returns the space that a checkpoint can use, whatever the quota.
    pub fn get_available_bytes(&self) -> Result<u64> {
        let free_bytes =
            self.disk.get_space()?.free_bytes + self.reserve_file.get_allocated_bytes();
        Ok(free_bytes.saturating_sub(self.unwritten_bytes.get_total()))
    }

    /// Returns the most space that the next checkpoint needs, if every accepted proposal is applied.
    pub fn get_committed_bytes(&self) -> u64 {
        let counters = [&self.reserved_bytes, &self.rewrite_bytes, &self.accepted_rewrite_bytes];
        counters.into_iter().map(|counter| counter.get_total()).sum()
    }

    /// Returns the part of their budget that the rewrites take. The budget is the space beyond three
    /// quarters of the headroom, at least one quarter, and at most half of the space.
    pub fn compute_rewrite_fill(&self) -> f64 {
        let (rewrite_bytes, quarter_bytes) =
            (self.rewrite_bytes.get_total(), self.options.headroom_bytes / 4);
        // The first test spares most calls the query of the file system. Waiting for checkpoints that
        // fail is useless, and votes must go on so that files stay readable.
        if rewrite_bytes <= quarter_bytes / 8 || self.is_checkpoint_failing() {
            return 0.0;
        }
        let Ok(available_bytes) = self.get_available_bytes() else { return 0.0 };
        let free_bytes = available_bytes.saturating_sub(self.reserved_bytes.get_total());
        let budget_bytes =
            free_bytes.saturating_sub(3 * quarter_bytes).max(quarter_bytes).min(free_bytes / 2);
        rewrite_bytes as f64 / budget_bytes.max(quarter_bytes / 8).max(1) as f64
    }

    /// Fails unless the next checkpoint can write `byte_count` more bytes and leave `margin`. The
    /// mutation ends reservations of `released_bytes`.
    ///
    /// The error is [`AWAITING_CHECKPOINT`] if only what other mutations have reserved is in the way.
    pub fn check_rewrite_space(
        &self,
        byte_count: u64,
        released_bytes: u64,
        margin: Margin,
    ) -> Result<()> {
        self.check_overlay_limit(1)?;
        let required_bytes = byte_count + self.options.headroom_bytes / margin as u64;
        let available_bytes = self.get_available_bytes()?;
        if required_bytes + self.get_committed_bytes() <= available_bytes + released_bytes {
            return Ok(());
        }
        self.expedite_checkpoint();
        let returning_bytes = self.checkpoint_progress.lock().rewrite_bytes;
        if required_bytes <= available_bytes + returning_bytes && !self.is_checkpoint_failing() {
            return Err(AWAITING_CHECKPOINT);
        }
        self.was_disk_full.store(true, Ordering::Relaxed);
        Err(StoreError::DiskFull)
    }

    /// Returns the number of history blocks up to which a share's history may grow.
    pub fn compute_history_block_limit(&self) -> Result<usize> {
        let quarter_bytes = self.options.headroom_bytes / 4;
        let free_bytes =
            self.get_available_bytes()?.saturating_sub(self.reserved_bytes.get_total());
        Ok(match free_bytes {
            _ if self.get_space()?.free_bytes > 0 => usize::MAX,
            _ if free_bytes >= quarter_bytes => 2,
            _ => 0,
        })
    }
}
