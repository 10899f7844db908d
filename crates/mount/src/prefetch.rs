//! Fetches ahead of a sequential reader.
//!
//! A chunk answers a read only if it has the version that the caller has just found to be current.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::{JoinHandle, spawn};
use tokio_util::task::AbortOnDropHandle;
use truckee_client::{File, PinnedReader, Result, Version, VersionView};

const CHUNK_BYTES: u64 = 1 << 20;
const MAX_WINDOW_BYTES: u64 = 24 << 20;
/// The chunks that one mount holds or fetches at a time. Past that, reads go on without prefetch.
pub(crate) const MAX_CHUNK_COUNT: usize = 256;
/// Prefetch starts after this many consecutive bytes, not counting the current request.
const MIN_SEQUENTIAL_BYTES: u64 = 128 << 10;
/// How far past the known end of the file a read asks at first. More growth costs a second round.
const GROWTH_ALLOWANCE_BYTES: u64 = 16 << 10;

/// The version that an open file reads.
#[derive(Clone)]
pub(crate) enum Source {
    Latest(File),
    Pinned(Arc<PinnedReader>),
}

impl Source {
    async fn read_range(&self, bytes: Range<u64>) -> Result<(VersionView, Bytes)> {
        let length = bytes.end - bytes.start;
        match self {
            Self::Latest(file) => {
                // Servers send and prove a hash for each requested segment, also past the end.
                let size = file.get_newest_view().map_or(u64::MAX, |view| view.get_status().size);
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

    /// Starts to read a chunk of the newest known version, with no freshness round. It uses the
    /// bulk connections, because the reader's own rounds would otherwise queue behind it.
    fn spawn_prefetch(&self, start: u64) -> Option<(Version, JoinHandle<Result<Bytes>>)> {
        Some(match self.clone() {
            Self::Latest(file) => {
                let view = file.get_newest_view()?;
                let version = view.get_status().version;
                (version, spawn(async move { view.prefetch_range(start, CHUNK_BYTES).await }))
            }
            Self::Pinned(reader) => {
                let version = reader.get_status().version;
                (version, spawn(async move { reader.read(start, CHUNK_BYTES).await }))
            }
        })
    }
}

#[derive(Clone)]
struct Chunk {
    start: u64,
    version: Version,
    data: Shared<BoxFuture<'static, Option<Bytes>>>,
    _permit: Arc<OwnedSemaphorePermit>,
}

#[derive(Default)]
struct Window {
    /// Consecutive chunks.
    chunks: VecDeque<Chunk>,
    /// The bytes of the current run of sequential requests.
    run: Range<u64>,
    /// The file size at the last read, beyond which nothing is prefetched.
    size: u64,
}

/// Reads for one open file.
pub(crate) struct Prefetcher {
    source: Source,
    budget: Arc<Semaphore>,
    window: Mutex<Window>,
}

impl Prefetcher {
    pub(crate) fn new(source: Source, budget: Arc<Semaphore>) -> Self {
        Self { source, budget, window: Mutex::default() }
    }

    /// Returns a reader that pins the version of `view`, and shares this one's budget.
    pub(crate) fn pin_view(&self, view: &VersionView) -> Arc<Self> {
        Arc::new(Self::new(Source::Pinned(Arc::new(view.request_pin())), self.budget.clone()))
    }

    pub(crate) fn get_source(&self) -> &Source {
        &self.source
    }

    pub(crate) fn is_pinned(&self) -> bool {
        matches!(self.source, Source::Pinned(_))
    }

    /// Reads `bytes` from one version. Unless the source is pinned, that version is at least as new
    /// as every write that was acknowledged before the call.
    pub(crate) async fn read_range(&self, bytes: Range<u64>) -> Result<(VersionView, Bytes)> {
        let chunks = self.advance_window(&bytes);
        if !chunks.is_empty() {
            if let Some(result) = self.read_chunks(&chunks, &bytes).await? {
                return Ok(result);
            }
            *self.window.lock() = Window::default();
        }
        let result = self.source.read_range(bytes).await?;
        self.window.lock().size = result.0.get_status().size;
        Ok(result)
    }

    /// Moves the window to `bytes`, and returns the chunks that cover them, or none.
    fn advance_window(&self, bytes: &Range<u64>) -> Vec<Chunk> {
        let window = &mut *self.window.lock();
        // The kernel's asynchronous requests arrive slightly out of order.
        let is_in_window = window.chunks.front().is_some_and(|first| {
            (first.start..first.start + window.chunks.len() as u64 * CHUNK_BYTES)
                .contains(&bytes.start)
        });
        if !is_in_window && bytes.start != window.run.end {
            window.chunks.clear();
            window.run.start = bytes.start;
        }
        window.run.end = bytes.end;
        let sequential_bytes = bytes.start.saturating_sub(window.run.start);
        if sequential_bytes < MIN_SEQUENTIAL_BYTES || bytes.start >= window.size {
            window.chunks.clear();
            return Vec::new();
        }
        let first_start = bytes.start / CHUNK_BYTES * CHUNK_BYTES;
        window.chunks.retain(|chunk| chunk.start >= first_start);
        let end = window.size.min(bytes.end + MAX_WINDOW_BYTES.min(4 * sequential_bytes));
        let mut start = window.chunks.back().map_or(first_start, |last| last.start + CHUNK_BYTES);
        while start < end
            && let Ok(permit) = self.budget.clone().try_acquire_owned()
            && let Some((version, task)) = self.source.spawn_prefetch(start)
        {
            let task = AbortOnDropHandle::new(task);
            let data = async { task.await.ok()?.ok() }.boxed().shared();
            window.chunks.push_back(Chunk { start, version, data, _permit: Arc::new(permit) });
            start += CHUNK_BYTES;
        }
        if start < bytes.end.min(window.size) {
            return Vec::new();
        }
        window.chunks.iter().take_while(|chunk| chunk.start < bytes.end).cloned().collect()
    }

    /// Returns `None` if the chunks do not hold `bytes` of the current version.
    async fn read_chunks(
        &self,
        chunks: &[Chunk],
        bytes: &Range<u64>,
    ) -> Result<Option<(VersionView, Bytes)>> {
        let view = match &self.source {
            Source::Latest(file) => file.fetch_latest_view().await?,
            Source::Pinned(reader) => reader.to_view(),
        };
        let status = view.get_status();
        let mut slices = Vec::new();
        for chunk in chunks {
            if chunk.version != status.version {
                return Ok(None);
            }
            let Some(data) = chunk.data.clone().await else { return Ok(None) };
            let get_index =
                |offset: u64| data.len().min(offset.saturating_sub(chunk.start) as usize);
            slices.push(data.slice(get_index(bytes.start)..get_index(bytes.end)));
        }
        let data: Bytes =
            if slices.len() == 1 { slices.swap_remove(0) } else { slices.concat().into() };
        let is_complete = bytes.start + data.len() as u64 >= bytes.end.min(status.size);
        Ok(is_complete.then_some((view, data)))
    }
}
