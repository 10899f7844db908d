//! Applies a [`PrefetchPolicy`] to a [`ChunkSet`], and keeps that at one version.

use std::ops::Range;

use truckee_transport::Lane;

use super::chunks::{Chunk, ChunkSet};
use super::policy::{PrefetchPolicy, align_range};
use crate::{ContentId, VersionView};

/// A change that voids chunks stops the prefetch for this many requested bytes. Each further one quadruples them.
const MIN_BACKOFF_BYTES: u64 = 512 << 10;
/// Twice this many bytes without a change reset the backoff.
const MAX_BACKOFF_BYTES: u64 = 32 << 20;
/// What a distant reader holds before it drops the chunks that no run needs.
const MAX_HELD_BYTES: u64 = 48 << 20;

pub(super) struct Window {
    pub(super) policy: PrefetchPolicy,
    pub(super) chunks: ChunkSet,
    /// The contents of the chunks.
    content_id: Option<ContentId>,
    /// The bytes that were requested since the contents changed.
    stable_bytes: u64,
    /// The `stable_bytes` that a prefetch needs.
    backoff_bytes: u64,
}

impl Window {
    pub(super) fn new(policy: PrefetchPolicy, chunks: ChunkSet) -> Self {
        Self { policy, chunks, content_id: None, stable_bytes: 0, backoff_bytes: 0 }
    }

    pub(super) fn drop_chunks(&mut self) {
        self.chunks.retain_chunks(|_| false);
        self.policy.end_runs();
    }

    /// Records a request for `bytes`. Returns whether it may use or fetch a chunk.
    pub(super) fn record_request(&mut self, bytes: &Range<u64>) -> bool {
        let Self { policy, chunks, .. } = self;
        if !policy.is_distant || chunks.count_bytes() > MAX_HELD_BYTES || chunks.is_budget_low() {
            chunks.retain_chunks(|bytes| policy.is_near_run(bytes));
        }
        policy.record_request(bytes);
        chunks.count_bytes() > 0
            || policy.expands_miss(bytes)
            || policy.find_range_ahead().is_some()
    }

    /// Returns whether the contents have been `content_id` for long enough before a request of `length` bytes.
    fn check_stability(&mut self, content_id: ContentId, length: u64) -> bool {
        if self.content_id.replace(content_id).is_some_and(|previous| previous != content_id) {
            if self.chunks.count_bytes() > 0 {
                self.backoff_bytes =
                    (4 * self.backoff_bytes).clamp(MIN_BACKOFF_BYTES, MAX_BACKOFF_BYTES);
            }
            self.drop_chunks();
            self.stable_bytes = 0;
        } else if self.stable_bytes > 2 * MAX_BACKOFF_BYTES {
            self.backoff_bytes = 0;
        }
        self.stable_bytes += length;
        self.stable_bytes - length >= self.backoff_bytes
    }

    /// Starts the fetches for the last request, which is for `bytes`. Returns the chunks that cover those
    /// in `view`, or `None` if the caller must read them.
    pub(super) fn select_chunks(
        &mut self,
        view: &VersionView,
        bytes: &Range<u64>,
    ) -> Option<Vec<Chunk>> {
        let status = view.get_status();
        let bytes = &(bytes.start..bytes.end.min(status.size));
        if bytes.is_empty() || !self.check_stability(status.content_id, bytes.end - bytes.start) {
            return None;
        }
        if self.chunks.find_gap(bytes).is_some() {
            self.fetch_miss(view, bytes);
        }
        if self.chunks.find_gap(bytes).is_some() {
            return None;
        }
        self.policy.record_hit(bytes.end - bytes.start);
        Some(self.chunks.list_chunks(bytes).cloned().collect())
    }

    /// Starts the fetches for `bytes`, which the chunks do not cover.
    fn fetch_miss(&mut self, view: &VersionView, bytes: &Range<u64>) {
        if self.policy.expands_miss(bytes) {
            let (blocks, region) = self.policy.expand_miss(bytes);
            self.fetch_range(view, Some(blocks), Lane::Interactive);
            self.fetch_range(view, region, Lane::Bulk);
        } else if self.chunks.list_chunks(bytes).next().is_some() {
            let segments = align_range(bytes, view.file.get_encoding().segment_bytes() as u64);
            self.fetch_range(view, Some(segments), Lane::Interactive);
        }
        self.fetch_ahead(view);
    }

    /// Starts to fetch ahead of the last request, if `view` has the contents of the chunks.
    pub(super) fn fetch_ahead(&mut self, view: &VersionView) {
        if self.content_id == Some(view.get_status().content_id) {
            self.fetch_range(view, self.policy.find_range_ahead(), Lane::Bulk);
        }
    }

    fn fetch_range(&mut self, view: &VersionView, bytes: Option<Range<u64>>, lane: Lane) {
        if let Some(bytes) = bytes {
            self.policy.record_fetch(self.chunks.fetch_gaps(view, bytes, lane));
        }
    }
}
