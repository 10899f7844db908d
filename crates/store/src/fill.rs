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
/// A running checkpoint counts as at most this fraction of a limit, at which small writes still start.
const MAX_COUNTED_FRACTION: f64 = 0.47;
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

/// Converts the used `fraction` of a limit to a fill.
fn convert_to_fill(fraction: f64) -> f64 {
    match fraction - CHECKPOINT_FRACTION {
        ..0.0 => CHECKPOINT_FILL * fraction.max(0.0) / CHECKPOINT_FRACTION,
        excess => {
            CHECKPOINT_FILL
                + (1.0 - CHECKPOINT_FILL) * excess / (FULL_FRACTION - CHECKPOINT_FRACTION)
        }
    }
}

impl CheckpointProgress {
    /// Returns the fill of `limit_bytes`. The checkpoint will free `freed_bytes` of `used_bytes`.
    fn compute_space_fill(&self, used_bytes: u64, freed_bytes: u64, limit_bytes: f64) -> f64 {
        let [used, freed] = [used_bytes, freed_bytes].map(|bytes| bytes as f64 / limit_bytes);
        // Writers get the room that a large checkpoint leaves evenly, so that it lasts until its end.
        let room = freed.min(2.0 * MAX_COUNTED_FRACTION - freed).max(0.0);
        let fill = convert_to_fill(
            used - freed + freed.min(MAX_COUNTED_FRACTION) - room * self.written_fraction,
        );
        if used > 1.0 { fill.max(used) } else { fill }
    }

    /// Returns the fill of `run_limit`, which mutations may exceed.
    fn compute_run_fill(&self, run_count: u64, run_limit: f64) -> f64 {
        let [used, freed] = [run_count, self.dirty_run_count].map(|count| count as f64 / run_limit);
        convert_to_fill(
            used - freed + freed.min(MAX_COUNTED_FRACTION) * (1.0 - self.written_fraction),
        )
    }
}

impl Context {
    /// Returns the fill of the log's bytes, and that of its runs.
    fn compute_log_fills(&self, progress: CheckpointProgress) -> (f64, f64) {
        let limit = self.log.get_capacity_bytes() as f64 * USABLE_LOG_FRACTION;
        let run_limit = MIN_RUN_LIMIT.max(limit / LOG_BYTES_PER_RUN);
        (
            progress.compute_space_fill(self.log.get_used_bytes(), progress.log_bytes, limit),
            progress.compute_run_fill(self.dirty_run_count.get_total(), run_limit),
        )
    }

    /// Returns the highest fill among the log, the overlay and the space for rewrites, and that of the runs.
    pub fn get_fills(&self) -> (f64, f64) {
        let (progress, limit) =
            (*self.checkpoint_progress.lock(), self.options.overlay_bytes as f64);
        let overlay_fill =
            progress.compute_space_fill(self.get_overlay_bytes(), progress.dirty_bytes, limit);
        let (log_fill, run_fill) = self.compute_log_fills(progress);
        (overlay_fill.max(log_fill).max(self.compute_rewrite_fill()), run_fill)
    }

    /// Returns the higher of [`Self::get_fills`].
    pub fn get_fill(&self) -> f64 {
        let (space_fill, run_fill) = self.get_fills();
        space_fill.max(run_fill)
    }

    /// Returns whether the log alone requires a checkpoint.
    pub fn is_log_short(&self) -> bool {
        let (log_fill, run_fill) = self.compute_log_fills(CheckpointProgress::default());
        log_fill.max(run_fill) > CHECKPOINT_FILL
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
        self.get_fills().0 > 1.0
    }
}
