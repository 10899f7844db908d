//! Codes queued edits while the previous proposal is in flight, so that the next one leaves sooner.

use std::collections::VecDeque;

use bytes::Bytes;
use truckee_format::{EncodedSegments, Encoding, SegmentRange};

use super::batch::QueuedEdit;
use super::encoder::encode_chunks;
use super::host::WriteContext;
use crate::Edit;
use crate::edit::Step;

/// The longest write that is coded ahead. It bounds the memory of a batch that waits.
const MAX_WRITE_BYTES: usize = 16 << 10;
/// The writes of one step, during which no reply is handled.
const MAX_STEP_WRITE_COUNT: usize = 32;

/// Consecutive segments with their plaintext and their records.
pub(super) struct EncodedChunk {
    pub(super) range: SegmentRange,
    pub(super) plaintext: Bytes,
    pub(super) encoded: EncodedSegments,
}

/// Returns the segments and the data of `edit`, if it is one short write of whole segments.
fn find_aligned_write<'a>(
    edit: &'a Edit,
    encoding: &Encoding,
) -> Option<(SegmentRange, &'a Bytes)> {
    let [Step::Write { offset, data }] = &edit.steps[..] else { return None };
    let (end, segment_bytes) = (edit.compute_size(0).ok()?, encoding.segment_bytes() as u64);
    let is_aligned = offset.is_multiple_of(segment_bytes) && end.is_multiple_of(segment_bytes);
    (is_aligned && (1..=MAX_WRITE_BYTES).contains(&data.len()))
        .then(|| (encoding.locate_bytes(*offset, end), data))
}

/// Some queued writes that are coded together.
#[derive(Default)]
pub(super) struct PrecodingStep {
    queue_indexes: Vec<usize>,
    chunks: Vec<(SegmentRange, Bytes)>,
}

impl PrecodingStep {
    /// Selects uncoded writes among the first `max_count` of `edits`, from `next_index` on, and advances
    /// that. Returns `None` if there is none.
    ///
    /// It skips a write that continues the one before it, because a batch codes the two as one run.
    pub(super) fn select_writes(
        edits: &VecDeque<QueuedEdit>,
        (next_index, max_count): (&mut usize, usize),
        encoding: &Encoding,
    ) -> Option<Self> {
        let mut step = Self::default();
        let find_write = |index: usize| find_aligned_write(&edits[index].edit, encoding);
        while *next_index < edits.len().min(max_count) && step.chunks.len() < MAX_STEP_WRITE_COUNT {
            let index = std::mem::replace(next_index, *next_index + 1);
            if edits[index].precoded.is_none()
                && let Some((range, data)) = find_write(index)
                && index
                    .checked_sub(1)
                    .and_then(find_write)
                    .is_none_or(|it| it.0.end != range.start)
            {
                step.queue_indexes.push(index);
                step.chunks.push((range, data.clone()));
            }
        }
        (!step.chunks.is_empty()).then_some(step)
    }

    /// Returns the queue index and the result of each write.
    pub(super) fn encode_writes(
        self,
        context: &WriteContext,
    ) -> impl Iterator<Item = (usize, EncodedChunk)> {
        let chunks = encode_chunks(&context.remote, context.key.get_read_key(), self.chunks);
        self.queue_indexes.into_iter().zip(chunks)
    }
}
