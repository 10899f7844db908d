//! Fetches the bytes that a reader is likely to ask for next.
//!
//! A chunk answers a read only if it has the contents that the read's own freshness round finds.

mod chunks;
mod policy;
mod source;
mod window;

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

pub use self::chunks::PrefetchBudget;
use self::chunks::{Chunk, ChunkSet};
use self::policy::PrefetchPolicy;
pub use self::source::ReadSource;
use self::window::Window;
use crate::{ContentId, Result, VersionView};

const DEFAULT_MAX_DISTANCE_BYTES: u64 = 24 << 20;
/// A consumer that makes no request for one such interval returns its chunks to the budget.
const IDLE_INTERVAL: Duration = Duration::from_secs(10);

struct State {
    window: Window,
    has_recent_request: bool,
    expiry_task: Option<AbortOnDropHandle<()>>,
}

async fn drop_idle_chunks(state: Weak<Mutex<State>>) {
    loop {
        sleep(IDLE_INTERVAL).await;
        let Some(state) = state.upgrade() else { return };
        let state = &mut *state.lock();
        if !std::mem::take(&mut state.has_recent_request) {
            state.window.drop_chunks();
            state.expiry_task = None;
            return;
        }
    }
}

/// Serves the reads of one consumer, such as a file descriptor.
pub struct Prefetcher {
    source: ReadSource,
    state: Arc<Mutex<State>>,
}

impl Prefetcher {
    /// Returns a reader of `source` that fetches up to 24 MiB ahead.
    pub fn new(source: ReadSource, budget: PrefetchBudget) -> Self {
        let segment_bytes = source.get_file().get_encoding().segment_bytes() as u64;
        let policy = PrefetchPolicy::new(DEFAULT_MAX_DISTANCE_BYTES, segment_bytes);
        let window = Window::new(policy, ChunkSet::new(budget));
        let state = State { window, has_recent_request: false, expiry_task: None };
        Self { source, state: Arc::new(Mutex::new(state)) }
    }

    /// Sets how far it fetches past the end of the last request.
    pub fn with_max_distance(self, max_distance_bytes: u64) -> Self {
        self.state.lock().window.policy.max_distance_bytes = max_distance_bytes;
        self
    }

    /// Returns a reader that pins the version of `view`, and shares this one's budget.
    pub fn pin_view(&self, view: &VersionView) -> Arc<Self> {
        let budget = self.state.lock().window.chunks.get_budget();
        Arc::new(Self::new(ReadSource::Pinned(Arc::new(view.request_pin())), budget))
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
        match self.select_chunks(&bytes) {
            Some((content_id, chunks)) => {
                Box::pin(self.read_chunks(content_id, chunks, bytes)).await
            }
            None => Ok(None),
        }
    }

    /// Records a request for `bytes`. Returns the chunks that cover them, and their contents.
    fn select_chunks(&self, bytes: &Range<u64>) -> Option<(ContentId, Vec<Chunk>)> {
        let State { window, has_recent_request, expiry_task } = &mut *self.state.lock();
        *has_recent_request = true;
        if window.chunks.find_gap(bytes).is_some() {
            window.policy.is_distant = self.source.is_distant();
        }
        let view = window.record_request(bytes).then(|| self.source.get_newest_view())??;
        expiry_task.get_or_insert_with(|| {
            let task = drop_idle_chunks(Arc::downgrade(&self.state));
            AbortOnDropHandle::new(view.file.spawn_task(task))
        });
        Some((view.get_status().content_id, window.select_chunks(&view, bytes)?))
    }

    /// Returns `None` if `content_id` is not that of the current version, or a fetch has failed.
    async fn read_chunks(
        &self,
        content_id: ContentId,
        chunks: Vec<Chunk>,
        bytes: Range<u64>,
    ) -> Result<Option<(VersionView, Bytes)>> {
        let view = self.source.fetch_view().await?;
        if view.get_status().content_id != content_id {
            return Ok(None);
        }
        // The servers then read the next chunk while the consumer works, and not during its round.
        self.state.lock().window.fetch_ahead(&view);
        let mut slices = Vec::new();
        for chunk in chunks {
            let Some(slice) = chunk.read_slice(&bytes).await else {
                self.state.lock().window.drop_chunks();
                return Ok(None);
            };
            slices.push(slice);
        }
        let data = if slices.len() == 1 { slices.swap_remove(0) } else { slices.concat().into() };
        Ok(Some((view, data)))
    }
}
