//! Divides a checkpoint's writes into batches, and spreads those over time.

use std::time::Duration;

use tokio::time::Instant;

use crate::IoPriority;
use crate::reader::IoMode;

/// The writes in one batch of a paced checkpoint, and of an urgent one.
const PACED_BATCH_LENGTH: usize = 32;
const URGENT_BATCH_LENGTH: usize = 64;
/// Writers advance only between batches, so a slow disk gets as many writes as take it this long.
const MAX_BATCH_DURATION: Duration = Duration::from_millis(100);
const MIN_BATCH_LENGTH: usize = 4;
/// A batch takes no further write once it has this many bytes.
const BATCH_BYTES: usize = 1 << 20;
/// The longest mean interval between two paced writes.
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(2);
/// The progress that each [`Phase`] counts for. It lets the queued writers of a saturated store advance,
/// so that they wait for one phase instead of all those between two checkpoints' writes.
const PHASE_FRACTION: f64 = 0.025;

/// The steps of a checkpoint. Each begins with a report of progress, and so does the last one's end.
#[derive(Clone, Copy)]
pub(super) enum Phase {
    Planning,
    /// It holds the fraction of the writes that has been made.
    Writing(f64),
    SyncingMetadata,
    Publishing,
}

/// How a checkpoint shares the disk with requests.
pub(crate) struct Pacing<'a> {
    /// The longest time over which the writes are spread.
    pub window: Duration,
    /// Returns whether something waits for the checkpoint.
    pub is_urgent: &'a (dyn Fn() -> bool + Sync),
    /// Receives the fraction of the checkpoint that is done.
    pub report_progress: &'a (dyn Fn(f64) + Sync),
}

impl Pacing<'_> {
    pub const UNPACED: Self =
        Self { window: Duration::ZERO, is_urgent: &|| true, report_progress: &|_| {} };

    pub(super) fn report_phase(&self, phase: Phase) {
        (self.report_progress)(match phase {
            Phase::Planning => PHASE_FRACTION,
            Phase::Writing(fraction) => {
                2.0 * PHASE_FRACTION + fraction * (1.0 - 5.0 * PHASE_FRACTION)
            }
            Phase::SyncingMetadata => 1.0 - 2.0 * PHASE_FRACTION,
            Phase::Publishing => 1.0 - PHASE_FRACTION,
        });
    }
}

pub(super) struct Pacer<'a> {
    pacing: &'a Pacing<'a>,
    mode: IoMode,
    write_count: usize,
    taken_count: usize,
    /// When the next batch is due.
    next_time: Instant,
    /// When the last batch was taken, and its length.
    last_batch: (Instant, usize),
    /// The writes that the disk makes in [`MAX_BATCH_DURATION`].
    max_length: usize,
}

impl<'a> Pacer<'a> {
    pub fn new(pacing: &'a Pacing<'a>, mode: IoMode, write_count: usize) -> Self {
        let (next_time, max_length) = (Instant::now(), PACED_BATCH_LENGTH);
        Self {
            pacing,
            mode,
            write_count,
            taken_count: 0,
            next_time,
            last_batch: (next_time, 0),
            max_length,
        }
    }

    /// Returns the next batch of `writes` and its mode, unless none is left.
    pub fn take_batch<T>(
        &mut self,
        writes: &mut impl Iterator<Item = T>,
        measure_write: fn(&T) -> usize,
    ) -> Option<(Vec<T>, IoMode)> {
        let is_urgent = self.mode == IoMode::Blocking || (self.pacing.is_urgent)();
        let max_length = if is_urgent { URGENT_BATCH_LENGTH } else { PACED_BATCH_LENGTH };
        let (mut batch, mut byte_count) = (Vec::with_capacity(max_length), 0);
        while batch.len() < max_length.min(self.max_length)
            && byte_count < BATCH_BYTES
            && let Some(write) = writes.next()
        {
            byte_count += measure_write(&write);
            batch.push(write);
        }
        if batch.is_empty() {
            return None;
        }
        self.taken_count += batch.len();
        self.last_batch = (Instant::now(), batch.len());
        let interval = (self.pacing.window / self.write_count as u32).min(MAX_WRITE_INTERVAL);
        self.next_time =
            if is_urgent { Instant::now() } else { self.next_time + interval * batch.len() as u32 };
        // Writers wait for an urgent checkpoint, so it gets a larger part of the disk.
        let is_bulk = is_urgent && self.mode != IoMode::Blocking;
        Some((batch, if is_bulk { IoMode::Async(IoPriority::Bulk) } else { self.mode }))
    }

    /// Reports the last batch as written, and waits until the next is due.
    pub async fn finish_batch(&mut self) {
        let (start_time, length) = self.last_batch;
        let speed_factor = MAX_BATCH_DURATION.div_duration_f64(start_time.elapsed());
        self.max_length = MIN_BATCH_LENGTH.max((length as f64 * speed_factor) as usize);
        self.pacing.report_phase(Phase::Writing(self.taken_count as f64 / self.write_count as f64));
        if self.taken_count < self.write_count && Instant::now() < self.next_time {
            tokio::time::sleep_until(self.next_time).await;
        }
    }
}
