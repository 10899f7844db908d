//! The ranges of one version that a consumer has fetched or is fetching.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::AbortOnDropHandle;
use truckee_transport::Lane;

use super::policy::MAX_CHUNK_BYTES;
use crate::VersionView;

const MAX_BUDGET_BYTES: usize = 256 << 20;

/// Limits the data that the [`Prefetcher`](crate::Prefetcher)s with its clones hold or fetch to 256 MiB.
/// Past that, reads go on without prefetch.
#[derive(Clone)]
pub struct PrefetchBudget(Arc<Semaphore>);

impl Default for PrefetchBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_BUDGET_BYTES)))
    }
}

#[derive(Clone)]
pub(super) struct Chunk {
    bytes: Range<u64>,
    data: Shared<BoxFuture<'static, Option<Bytes>>>,
    _permit: Arc<OwnedSemaphorePermit>,
}

impl Chunk {
    /// Returns its part of `bytes`, or `None` if the fetch has failed.
    pub(super) async fn read_slice(self, bytes: &Range<u64>) -> Option<Bytes> {
        let (start, data) = (self.bytes.start, self.data.await?);
        let get_index = |offset: u64| offset.saturating_sub(start).min(data.len() as u64) as usize;
        Some(data.slice(get_index(bytes.start)..get_index(bytes.end)))
    }
}

/// Disjoint chunks. Removing one cancels its fetch, unless a read waits for it.
pub(super) struct ChunkSet {
    budget: PrefetchBudget,
    /// The key is the chunk's end.
    chunks: BTreeMap<u64, Chunk>,
    byte_count: u64,
}

impl ChunkSet {
    pub(super) fn new(budget: PrefetchBudget) -> Self {
        Self { budget, chunks: BTreeMap::new(), byte_count: 0 }
    }

    pub(super) fn get_budget(&self) -> PrefetchBudget {
        self.budget.clone()
    }

    pub(super) fn count_bytes(&self) -> u64 {
        self.byte_count
    }

    /// Returns whether under a quarter of the budget is free.
    pub(super) fn is_budget_low(&self) -> bool {
        self.budget.0.available_permits() < MAX_BUDGET_BYTES / 4
    }

    /// Iterates over the chunks that overlap `bytes`, in ascending order.
    pub(super) fn list_chunks(&self, bytes: &Range<u64>) -> impl Iterator<Item = &Chunk> {
        let chunks = self.chunks.range(bytes.start.saturating_add(1)..).map(|(_, chunk)| chunk);
        chunks.take_while(|chunk| chunk.bytes.start < bytes.end)
    }

    /// Returns the first part of `bytes` that no chunk has.
    pub(super) fn find_gap(&self, bytes: &Range<u64>) -> Option<Range<u64>> {
        let mut start = bytes.start;
        for chunk in self.list_chunks(bytes) {
            if start < chunk.bytes.start {
                return Some(start..chunk.bytes.start);
            }
            start = chunk.bytes.end;
        }
        (start < bytes.end).then_some(start..bytes.end)
    }

    /// Starts to fetch the gaps in `bytes` of `view`, as far as the budget allows. Returns their length.
    pub(super) fn fetch_gaps(&mut self, view: &VersionView, bytes: Range<u64>, lane: Lane) -> u64 {
        let mut bytes = bytes.start..bytes.end.min(view.get_status().size);
        let old_byte_count = self.byte_count;
        while let Some(Range { start, end }) = self.find_gap(&bytes)
            && let length = (end - start).min(MAX_CHUNK_BYTES - start % MAX_CHUNK_BYTES)
            && let Ok(permit) = self.budget.0.clone().try_acquire_many_owned(length as u32)
        {
            let task = AbortOnDropHandle::new(match (lane, view.clone()) {
                (Lane::Bulk, _) => view.spawn_bulk_read(start, length),
                (_, own) => view.file.spawn_task(async move { own.read(start, length).await }),
            });
            let data = async { task.await.ok()?.ok() }.boxed().shared();
            bytes.start = start + length;
            let chunk = Chunk { bytes: start..bytes.start, data, _permit: Arc::new(permit) };
            self.chunks.insert(bytes.start, chunk);
            self.byte_count += length;
        }
        self.byte_count - old_byte_count
    }

    pub(super) fn retain_chunks(&mut self, predicate: impl Fn(&Range<u64>) -> bool) {
        self.chunks.retain(|_, chunk| predicate(&chunk.bytes));
        self.byte_count = self.chunks.values().map(|it| it.bytes.end - it.bytes.start).sum();
    }
}
