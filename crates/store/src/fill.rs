//! The fill: how far mutations are ahead of checkpoints.
//!
//! A checkpoint frees its log and its memory only when it ends. So that writers do not wait for that
//! moment, the fill counts them as freed in proportion to the checkpoint's writes, and is 1 at half of
//! each limit. The other half holds what the running checkpoint has written and not yet freed.

use crate::Result;
use crate::context::Context;

/// A checkpoint starts at this fill.
const CHECKPOINT_FILL: f64 = 0.5;
/// Above this fill, checkpoints run unpaced. It is below the 0.8 from which flow control delays writers,
/// so that a checkpoint never pauses while they wait.
const URGENT_FILL: f64 = 0.7;
/// The fractions of a limit at which the fill is [`CHECKPOINT_FILL`], and 1.
const CHECKPOINT_FRACTION: f64 = 0.35;
const FULL_FRACTION: f64 = 0.5;
/// The part of the ring that counts as its limit. The rest takes admitted mutations.
const USABLE_LOG_FRACTION: f64 = 0.9;
/// A run of records costs a checkpoint about one write, so the log takes at most one for each this many
/// bytes. Otherwise a checkpoint of small edits would free bytes too slowly for larger edits that follow.
const LOG_BYTES_PER_RUN: f64 = 11264.0;
const MIN_RUN_LIMIT: f64 = 4096.0;

/// What the running checkpoint will free.
#[derive(Clone, Copy, Default)]
pub(crate) struct CheckpointProgress {
    pub log_bytes: u64,
    pub dirty_bytes: u64,
    pub dirty_run_count: u64,
    pub rewrite_bytes: u64,
    /// The part of its writes that has completed.
    pub written_fraction: f64,
}

/// Returns the fill of one limit, of which the running checkpoint has written `written_amount`.
fn compute_fill(used_amount: u64, written_amount: f64, limit: f64) -> f64 {
    let used_fraction = used_amount as f64 / limit;
    let fraction = (used_fraction - written_amount / limit).max(0.0);
    let fill = match fraction - CHECKPOINT_FRACTION {
        ..0.0 => CHECKPOINT_FILL * fraction / CHECKPOINT_FRACTION,
        excess => {
            CHECKPOINT_FILL
                + (1.0 - CHECKPOINT_FILL) * excess / (FULL_FRACTION - CHECKPOINT_FRACTION)
        }
    };
    if used_fraction > 1.0 { fill.max(used_fraction) } else { fill }
}

impl Context {
    fn compute_log_fill(&self, progress: CheckpointProgress) -> f64 {
        let limit = self.log.get_capacity_bytes() as f64 * USABLE_LOG_FRACTION;
        let written_bytes = progress.log_bytes as f64 * progress.written_fraction;
        let written_count = progress.dirty_run_count as f64 * progress.written_fraction;
        let run_limit = MIN_RUN_LIMIT.max(limit / LOG_BYTES_PER_RUN);
        compute_fill(self.log.get_used_bytes(), written_bytes, limit).max(compute_fill(
            self.dirty_run_count.get_total(),
            written_count,
            run_limit,
        ))
    }

    /// Returns the fill of the log, of the overlay or of the space for rewrites, whichever is highest.
    pub fn get_fill(&self) -> f64 {
        let progress = *self.checkpoint_progress.lock();
        let written_bytes = progress.dirty_bytes as f64 * progress.written_fraction;
        compute_fill(self.get_overlay_bytes(), written_bytes, self.options.overlay_bytes as f64)
            .max(self.compute_log_fill(progress))
            .max(self.compute_rewrite_fill())
    }

    /// Returns whether the log alone requires a checkpoint.
    pub fn is_log_short(&self) -> bool {
        self.compute_log_fill(CheckpointProgress::default()) > CHECKPOINT_FILL
    }

    /// Returns whether checkpoints must run now, even at the expense of retention.
    pub fn needs_checkpoint(&self) -> bool {
        self.get_fill() > CHECKPOINT_FILL
    }

    /// Returns whether checkpoints must run without pacing.
    pub fn is_overlay_nearly_full(&self) -> bool {
        self.get_fill() > URGENT_FILL
    }

    /// Fails with the error of the latest checkpoint, if it had one and the overlay exceeds `factor`
    /// times its limit. No caller waits for checkpoints that fail.
    pub fn check_overlay_limit(&self, factor: u64) -> Result<()> {
        if self.get_overlay_bytes() / factor <= self.options.overlay_bytes {
            return Ok(());
        }
        self.checkpoint_error.lock().clone().map_or(Ok(()), Err)
    }

    /// Returns whether new mutations must wait for a checkpoint.
    pub fn is_overlay_full(&self) -> bool {
        self.get_fill() > 1.0
    }
}
