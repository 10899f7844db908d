//! Fetches ahead of a sequential reader.
//!
//! A chunk answers a read only if it has the contents that the read's own freshness round finds.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::AbortOnDropHandle;

use crate::{ContentId, File, PinnedReader, Result, VersionView};

const CHUNK_BYTES: u64 = 1 << 20;
const DEFAULT_MAX_DISTANCE_BYTES: u64 = 24 << 20;
const GROWTH_FACTOR: u64 = 4;
/// For a run from the start of a file that has not changed meanwhile, which is likely to read all of it.
const WHOLE_FILE_GROWTH_FACTOR: u64 = 32;
/// The chunks of one [`PrefetchBudget`]. Past that, reads go on without prefetch.
const MAX_CHUNK_COUNT: usize = 256;
/// Prefetch starts after this many consecutive bytes, not counting the current request.
const MIN_SEQUENTIAL_BYTES: u64 = 128 << 10;
/// A run of several requests from below this offset to past twice it is prefetched at once: its
/// consumer has read a header, and goes on.
const HEADER_BYTES: u64 = 32 << 10;
/// Each change that voids a prefetch quadruples the run that the next one needs, up to this. A run of
/// twice this resets it.
const MAX_SEQUENTIAL_BYTES: u64 = 32 << 20;
/// How far past the known end of the file a read asks at first. More growth costs a second round.
const GROWTH_ALLOWANCE_BYTES: u64 = 16 << 10;

/// Limits the data that the [`Prefetcher`]s with its clones hold or fetch to 256 MiB.
#[derive(Clone)]
pub struct PrefetchBudget(Arc<Semaphore>);

impl Default for PrefetchBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_CHUNK_COUNT)))
    }
}

/// The version that a [`Prefetcher`] reads.
#[derive(Clone)]
pub enum ReadSource {
    /// Each read gets the latest version.
    Latest(File),
    /// All reads get this version.
    Pinned(Arc<PinnedReader>),
}

impl ReadSource {
    async fn read_range(&self, bytes: Range<u64>) -> Result<(VersionView, Bytes)> {
        let length = bytes.end - bytes.start;
        match self {
            Self::Latest(file) => {
                // Servers send and prove a hash for each requested segment, also past the end.
                let size = file.shared.remote.get_highest_root().map_or(u64::MAX, |root| root.size);
                let likely_end = size.max(bytes.start).saturating_add(GROWTH_ALLOWANCE_BYTES);
                if likely_end < bytes.end {
                    let result = file.read_with_view(bytes.start, likely_end - bytes.start).await?;
                    if result.0.get_status().size <= likely_end {
                        return Ok(result);
                    }
                }
                file.read_with_view(bytes.start, length).await
            }
            Self::Pinned(reader) => Ok((reader.to_view(), reader.read(bytes.start, length).await?)),
        }
    }

    /// Returns the version that a read gets now.
    pub(crate) async fn fetch_view(&self) -> Result<VersionView> {
        match self {
            Self::Latest(file) => file.fetch_latest_view().await,
            Self::Pinned(reader) => Ok(reader.to_view()),
        }
    }

    /// Returns the newest known version, with no round trip.
    fn get_newest_view(&self) -> Option<VersionView> {
        match self {
            Self::Latest(file) => file.get_newest_view(),
            Self::Pinned(reader) => Some(reader.to_view()),
        }
    }
}

#[derive(Clone)]
struct Chunk {
    start: u64,
    content_id: ContentId,
    data: Shared<BoxFuture<'static, Option<Bytes>>>,
    _permit: Arc<OwnedSemaphorePermit>,
}

#[derive(Default)]
struct Window {
    /// Consecutive chunks.
    chunks: VecDeque<Chunk>,
    /// The bytes of the current run of sequential requests.
    run: Range<u64>,
    /// The contents at the last request that was sequential enough for a prefetch.
    content_id: Option<ContentId>,
    /// The consecutive bytes that a prefetch needs after earlier ones were wasted.
    backoff_bytes: u64,
}

impl Window {
    /// Returns whether the contents have been `content_id` for long enough before `offset`.
    fn check_stability(&mut self, offset: u64, content_id: ContentId) -> bool {
        if self.content_id.replace(content_id).is_some_and(|previous| previous != content_id) {
            self.run.start = offset;
            if !self.chunks.is_empty() {
                self.backoff_bytes =
                    MAX_SEQUENTIAL_BYTES.min(4 * MIN_SEQUENTIAL_BYTES.max(self.backoff_bytes));
            }
        } else if offset - self.run.start > 2 * MAX_SEQUENTIAL_BYTES {
            self.backoff_bytes = 0;
        }
        offset - self.run.start > self.backoff_bytes
    }
}

/// Serves the reads of one consumer, such as a file descriptor.
pub struct Prefetcher {
    source: ReadSource,
    budget: PrefetchBudget,
    max_distance_bytes: u64,
    window: Mutex<Window>,
}

impl Prefetcher {
    /// Returns a reader of `source` that fetches up to 24 MiB ahead.
    pub fn new(source: ReadSource, budget: PrefetchBudget) -> Self {
        let (max_distance_bytes, window) = (DEFAULT_MAX_DISTANCE_BYTES, Mutex::default());
        Self { source, budget, max_distance_bytes, window }
    }

    /// Sets how far it fetches past the end of the last request.
    pub fn with_max_distance(self, max_distance_bytes: u64) -> Self {
        Self { max_distance_bytes, ..self }
    }

    /// Returns a reader that pins the version of `view`, and shares this one's budget.
    pub fn pin_view(&self, view: &VersionView) -> Arc<Self> {
        Arc::new(Self::new(ReadSource::Pinned(Arc::new(view.request_pin())), self.budget.clone()))
    }

    /// Returns the version that it reads.
    pub fn get_source(&self) -> &ReadSource {
        &self.source
    }

    /// Returns whether its source is [`ReadSource::Pinned`].
    pub fn is_pinned(&self) -> bool {
        matches!(self.source, ReadSource::Pinned(_))
    }

    /// Reads `bytes`, at most 4 MiB, from one version. Unless the source is pinned, that version is at
    /// least as new as every write that was acknowledged before the call.
    pub async fn read_range(&self, bytes: Range<u64>) -> Result<(VersionView, Bytes)> {
        match self.read_if_sequential(bytes.clone()).await? {
            Some(result) => Ok(result),
            None => self.source.read_range(bytes).await,
        }
    }

    /// Like [`Self::read_range`] for any length, but returns `None` unless prefetched chunks serve it.
    pub async fn read_if_sequential(
        &self,
        bytes: Range<u64>,
    ) -> Result<Option<(VersionView, Bytes)>> {
        match self.advance_window(&bytes) {
            Some(chunks) => Box::pin(self.read_chunks(chunks, bytes)).await,
            None => Ok(None),
        }
    }

    /// Moves the window to `bytes`, and returns the chunks that cover them.
    fn advance_window(&self, bytes: &Range<u64>) -> Option<Vec<Chunk>> {
        let window = &mut *self.window.lock();
        // Asynchronous requests arrive slightly out of order.
        let is_in_window = window.chunks.front().is_some_and(|first| {
            (first.start..first.start + window.chunks.len() as u64 * CHUNK_BYTES)
                .contains(&bytes.start)
        });
        if !is_in_window && bytes.start != window.run.end {
            window.run.start = bytes.start;
        }
        window.run.end = bytes.end;
        let is_sequential = bytes.start.saturating_sub(window.run.start) >= MIN_SEQUENTIAL_BYTES
            || (window.run.start < bytes.start.min(HEADER_BYTES) && bytes.end > 2 * HEADER_BYTES);
        let view = is_sequential.then(|| self.source.get_newest_view()).flatten();
        let Some(view) = view.filter(|view| {
            bytes.start < bytes.end.min(view.get_status().size)
                && window.check_stability(bytes.start, view.get_status().content_id)
        }) else {
            window.chunks.clear();
            return None;
        };
        window.chunks.retain(|chunk| chunk.start + CHUNK_BYTES > bytes.start);
        let end = bytes.end.min(view.get_status().size);
        let is_covered = |window: &Window| {
            window.chunks.back().is_some_and(|last| last.start + CHUNK_BYTES >= end)
        };
        if !is_covered(window) {
            self.extend_window(
                window,
                &view,
                bytes.start / CHUNK_BYTES * CHUNK_BYTES,
                GROWTH_FACTOR,
            );
        }
        let chunks = window.chunks.iter().take_while(|chunk| chunk.start < end);
        is_covered(window).then(|| chunks.cloned().collect())
    }

    /// Starts to fetch the next chunks of `view`, from `first_start` on if `window` is empty. They
    /// reach `growth_factor` times the length of the run past its end.
    fn extend_window(
        &self,
        window: &mut Window,
        view: &VersionView,
        first_start: u64,
        growth_factor: u64,
    ) {
        let (status, run) = (view.get_status(), &window.run);
        let distance = run.end.saturating_sub(run.start).saturating_mul(growth_factor);
        let end = status.size.min(run.end.saturating_add(distance.min(self.max_distance_bytes)));
        let mut start = window.chunks.back().map_or(first_start, |last| last.start + CHUNK_BYTES);
        while start < end
            && let Ok(permit) = self.budget.0.clone().try_acquire_owned()
        {
            let task = AbortOnDropHandle::new(view.spawn_bulk_read(start, CHUNK_BYTES));
            let data = async { task.await.ok()?.ok() }.boxed().shared();
            let (content_id, _permit) = (status.content_id, Arc::new(permit));
            window.chunks.push_back(Chunk { start, content_id, data, _permit });
            start += CHUNK_BYTES;
        }
    }

    /// Returns `None` if the chunks do not hold `bytes` of the current version.
    async fn read_chunks(
        &self,
        chunks: Vec<Chunk>,
        bytes: Range<u64>,
    ) -> Result<Option<(VersionView, Bytes)>> {
        let view = self.source.fetch_view().await?;
        let status = view.get_status();
        // The chunks were selected by the size of an earlier view, which may have been smaller.
        let covers_end = chunks
            .last()
            .is_some_and(|last| last.start + CHUNK_BYTES >= bytes.end.min(status.size));
        if !covers_end || chunks.iter().any(|chunk| chunk.content_id != status.content_id) {
            return Ok(None);
        }
        {
            // The servers then read the next chunk while the consumer works, and not during its round.
            let window = &mut *self.window.lock();
            if let Some(first_start) = window.chunks.front().map(|first| first.start) {
                let growth_factor = if window.run.start < HEADER_BYTES {
                    WHOLE_FILE_GROWTH_FACTOR
                } else {
                    GROWTH_FACTOR
                };
                self.extend_window(window, &view, first_start, growth_factor);
            }
        }
        let mut slices = Vec::new();
        for Chunk { start, data, .. } in chunks {
            let Some(data) = data.await else {
                *self.window.lock() = Window::default();
                return Ok(None);
            };
            let get_index = |offset: u64| data.len().min(offset.saturating_sub(start) as usize);
            slices.push(data.slice(get_index(bytes.start)..get_index(bytes.end)));
        }
        let data = if slices.len() == 1 { slices.swap_remove(0) } else { slices.concat().into() };
        Ok(Some((view, data)))
    }
}
