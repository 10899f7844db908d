//! Decides what to fetch besides the requested bytes. `journal/prefetch.md` has the reasons.
//!
//! A *run* of consecutive requests fetches half as many bytes ahead as it has consumed. A *distant* reader,
//! whose cache hit saves a long round trip, may also leave [`MAX_DEBT_BYTES`] unused.

use std::collections::BTreeMap;
use std::ops::Range;

pub(super) const MAX_CHUNK_BYTES: u64 = 1 << 20;
const MIN_DISTANCE_BYTES: u64 = 16 << 10;
/// A shorter request earns a fifth instead of a half, because its own round adds half of its bytes.
const SMALL_REQUEST_BYTES: u64 = 16 << 10;
/// How far behind its end a run with skipped bytes keeps its chunks.
const MAX_REORDERED_BYTES: u64 = 4 << 20;
/// The interleaved runs of one consumer.
const MAX_RUN_COUNT: usize = 8;
/// A run ends after this many other requests.
const MAX_RUN_IDLE_COUNT: u64 = 32;

const MAX_DEBT_BYTES: u64 = 32 << 20;
/// A distant reader's shorter request is rounded to multiples of this.
const BLOCK_BYTES: u64 = 64 << 10;
/// At [`REGION_MISS_COUNT`] such misses in one region, it fetches all of that. The misses have then taken
/// about as long as the transfer.
const REGION_BYTES: u64 = 8 << 20;
const REGION_MISS_COUNT: u32 = 8;
const MAX_REGION_COUNT: usize = 256;
/// A distant reader's run that starts below this offset is likely to read the whole file.
const HEADER_BYTES: u64 = 32 << 10;
const WHOLE_FILE_DISTANCE_FACTOR: u64 = 32;
const DISTANCE_FACTOR: u64 = 2;

#[derive(Default)]
struct Run {
    bytes: Range<u64>,
    /// Half of the consumed bytes, less the skipped ones. The longest request does not count, because Linux
    /// may have split one call.
    credit_bytes: u64,
    /// Concurrent requests arrive out of order, so later ones may still consume these.
    skipped_bytes: u64,
    max_request_bytes: u64,
    last_request_index: u64,
}

impl Run {
    fn is_continued_at(&self, offset: u64) -> bool {
        offset >= self.bytes.start && offset.abs_diff(self.bytes.end) <= self.credit_bytes
    }

    fn add_request(&mut self, bytes: &Range<u64>, max_credit_bytes: u64) {
        let (length, gap_bytes) =
            (bytes.end - bytes.start, bytes.start.saturating_sub(self.bytes.end));
        let new_bytes = length.min(bytes.end.saturating_sub(self.bytes.end));
        let late_bytes = self.skipped_bytes.min(length - new_bytes);
        let counted_bytes = self.max_request_bytes.min(new_bytes + late_bytes);
        let divisor = if length < SMALL_REQUEST_BYTES { 5 } else { 2 };
        self.credit_bytes = max_credit_bytes
            .min(self.credit_bytes - gap_bytes + late_bytes + counted_bytes / divisor);
        self.skipped_bytes = self.skipped_bytes + gap_bytes - late_bytes;
        self.max_request_bytes = self.max_request_bytes.max(length);
        self.bytes.end = self.bytes.end.max(bytes.end);
    }
}

/// Returns the smallest range of multiples of `unit` that has `bytes`.
pub(super) fn align_range(bytes: &Range<u64>, unit: u64) -> Range<u64> {
    bytes.start / unit * unit..bytes.end.next_multiple_of(unit)
}

/// The access pattern of one consumer.
#[derive(Default)]
pub(super) struct PrefetchPolicy {
    pub(super) max_distance_bytes: u64,
    pub(super) is_distant: bool,
    segment_bytes: u64,
    /// The last one has the last request.
    runs: Vec<Run>,
    request_count: u64,
    /// The fetched bytes, less 1.5 times the consumed ones.
    debt_bytes: u64,
    region_miss_counts: BTreeMap<u64, u32>,
}

impl PrefetchPolicy {
    pub(super) fn new(max_distance_bytes: u64, segment_bytes: u64) -> Self {
        Self { max_distance_bytes, segment_bytes, ..Self::default() }
    }

    pub(super) fn record_request(&mut self, bytes: &Range<u64>) {
        self.request_count += 1;
        self.runs.retain(|run| self.request_count - run.last_request_index <= MAX_RUN_IDLE_COUNT);
        let mut run = match self.runs.iter().rposition(|run| run.is_continued_at(bytes.start)) {
            Some(index) => self.runs.remove(index),
            None => Run { bytes: bytes.start..bytes.start, ..Run::default() },
        };
        if self.runs.len() == MAX_RUN_COUNT {
            self.runs.remove(0);
        }
        run.add_request(bytes, self.max_distance_bytes);
        self.runs.push(Run { last_request_index: self.request_count, ..run });
    }

    pub(super) fn record_fetch(&mut self, byte_count: u64) {
        self.debt_bytes += byte_count;
    }

    pub(super) fn record_hit(&mut self, byte_count: u64) {
        self.debt_bytes = self.debt_bytes.saturating_sub(byte_count + byte_count / 2);
    }

    pub(super) fn end_runs(&mut self) {
        self.runs.clear();
    }

    fn may_speculate(&self) -> bool {
        self.is_distant && self.debt_bytes < MAX_DEBT_BYTES
    }

    fn compute_distance(&self, run: &Run, is_speculative: bool) -> u64 {
        let factor = match is_speculative {
            true if run.bytes.start < HEADER_BYTES => WHOLE_FILE_DISTANCE_FACTOR,
            true => DISTANCE_FACTOR,
            false => 1,
        };
        self.max_distance_bytes.min(run.credit_bytes.saturating_mul(factor))
    }

    /// Returns what to fetch ahead of the last request. Its end advances in steps, so that chunks are large.
    pub(super) fn find_range_ahead(&self) -> Option<Range<u64>> {
        let run = self.runs.last()?;
        let distance = self.compute_distance(run, self.may_speculate());
        if distance < MIN_DISTANCE_BYTES.max(4 * self.segment_bytes) {
            return None;
        }
        let step_bytes = MAX_CHUNK_BYTES.min(1 << (distance / 4 * 3).ilog2());
        let start = run.bytes.end / self.segment_bytes * self.segment_bytes;
        Some(start..start.saturating_add(distance) / step_bytes * step_bytes)
    }

    /// Returns whether a miss of `bytes` fetches the bytes around them too.
    pub(super) fn expands_miss(&self, bytes: &Range<u64>) -> bool {
        self.may_speculate() && bytes.end - bytes.start <= BLOCK_BYTES
    }

    /// Counts such a miss. Returns its blocks, and any region to fetch after them.
    pub(super) fn expand_miss(&mut self, bytes: &Range<u64>) -> (Range<u64>, Option<Range<u64>>) {
        if self.region_miss_counts.len() == MAX_REGION_COUNT {
            self.region_miss_counts.clear();
        }
        let region = align_range(&(bytes.start..bytes.start + 1), REGION_BYTES);
        let miss_count = self.region_miss_counts.entry(region.start).or_default();
        *miss_count = (*miss_count + 1) % REGION_MISS_COUNT;
        let is_due = *miss_count == 0 && self.debt_bytes + REGION_BYTES <= MAX_DEBT_BYTES;
        (align_range(bytes, BLOCK_BYTES), is_due.then_some(region))
    }

    /// Returns whether the next requests of a run may need `bytes`.
    pub(super) fn is_near_run(&self, bytes: &Range<u64>) -> bool {
        self.runs.iter().any(|run| {
            let distance = self.compute_distance(run, self.is_distant);
            let reordered_bytes = if run.skipped_bytes > 0 { MAX_REORDERED_BYTES } else { 0 };
            bytes.start < run.bytes.end.saturating_add(distance)
                && run.bytes.end < bytes.end + reordered_bytes
        })
    }
}
