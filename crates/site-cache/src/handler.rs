//! Answers clients' requests from the disk cache and from shared fetches.

use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use lru::LruCache;
use parking_lot::Mutex;
use prometheus_client::metrics::MetricType::{Counter, Gauge};
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{Instant, timeout};
use truckee_disk_cache::{DiskCache, RangeId};
use truckee_format::{Entropy, FileId, View};
use truckee_metrics::Sample;
use truckee_protocol::{
    CacheRequest, FileRequest, ProvenRange, Refusal, Reply, Request, get_max_range_segments,
};
use truckee_quorum::{RemoteFile, TreeSource};
use truckee_transport::{Caller, Handler, Lane, Outcome, Pool, ServeBudget};

use crate::SERVER_TIMEOUT;
use crate::confirmations::Confirmations;
use crate::fetches::Fetches;

/// The files whose placement the cache remembers.
const MAX_FILE_COUNT: NonZero<usize> = NonZero::new(16_384).unwrap();
/// Further concurrent requests are refused.
const MAX_REQUEST_COUNT: usize = 8192;
/// From this many on, clients are told that the cache has a queue.
const BUSY_REQUEST_COUNT: usize = 32;
/// A request is refused after this time, whatever it waits for.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// A shorter range is fetched on the interactive lane.
const MIN_BULK_BYTES: u64 = 256 << 10;
/// The multiple of a server's memory for frames. Misses hold theirs while they wait for the servers.
const BUDGET_SCALE: usize = 16;

#[derive(Default)]
struct CachedFile {
    remote: OnceCell<RemoteFile>,
    confirmations: Confirmations,
}

#[derive(Default)]
struct Counters {
    hit_count: AtomicU64,
    miss_count: AtomicU64,
    refusal_count: AtomicU64,
    sent_bytes: AtomicU64,
}

struct State {
    pool: Pool,
    entropy: Entropy,
    disk: Arc<DiskCache>,
    fetches: Fetches,
    files: Mutex<LruCache<FileId, Arc<CachedFile>>>,
    request_permits: Semaphore,
    counters: Counters,
}

/// The request handler of a site cache. Clones share their state.
#[derive(Clone)]
pub struct SiteCache(Arc<State>);

impl SiteCache {
    /// Creates a cache that fills `disk` through `pool`.
    pub fn new(pool: Pool, entropy: Entropy, disk: Arc<DiskCache>) -> Self {
        Self(Arc::new(State {
            pool,
            entropy,
            fetches: Fetches::new(disk.clone()),
            disk,
            files: Mutex::new(LruCache::new(MAX_FILE_COUNT)),
            request_permits: Semaphore::new(MAX_REQUEST_COUNT),
            counters: Counters::default(),
        }))
    }

    /// Returns the memory limits for its connections.
    pub fn create_budget() -> ServeBudget {
        ServeBudget::with_scale(BUDGET_SCALE)
    }

    pub(crate) fn list_samples(&self) -> Vec<Sample> {
        let State { pool, disk, fetches, counters, .. } = &*self.0;
        let read_counter = |counter: &AtomicU64| counter.load(Ordering::Relaxed);
        vec![
            (Counter, "hits", "Requests that the disk answered", read_counter(&counters.hit_count)),
            (Counter, "misses", "Requests that needed a fetch", read_counter(&counters.miss_count)),
            (Counter, "refusals", "Refused requests", read_counter(&counters.refusal_count)),
            (Counter, "sent_bytes", "Record bytes for clients", read_counter(&counters.sent_bytes)),
            (Counter, "received_bytes", "Bytes from servers", pool.get_traffic().bytes_received),
            (Counter, "dropped_stores", "Ranges that were not stored", disk.count_dropped_stores()),
            (Gauge, "active_requests", "Requests in progress", self.0.count_requests() as u64),
            (Gauge, "active_fetches", "Fetches in progress", fetches.count_running() as u64),
            (Gauge, "capacity_bytes", "The size limit", disk.get_capacity_bytes()),
        ]
    }
}

impl Handler for SiteCache {
    fn handle_request(&self, caller: &Caller, request: Request) -> Outcome {
        let Request::File(file_id, FileRequest::ReadThroughCache(request)) = request else {
            return Outcome::Ready(Err(Refusal::Invalid("a site cache serves only ranges".into())));
        };
        let (state, caller) = (self.0.clone(), *caller);
        let answer = async move {
            let result =
                timeout(REQUEST_TIMEOUT, state.answer_request(caller, file_id, *request)).await;
            let limit = || Refusal::Overloaded(format!("{REQUEST_TIMEOUT:?} for one request"));
            let result = result.unwrap_or_else(|_| Err(limit()));
            let records = result.iter().flat_map(|it| &it.runs).flat_map(|run| &run.records);
            let byte_count = records.map(|(_, records)| records.len() as u64).sum();
            state.counters.sent_bytes.fetch_add(byte_count, Ordering::Relaxed);
            state.counters.refusal_count.fetch_add(result.is_err().into(), Ordering::Relaxed);
            result.map(|proven| Reply::ProvenRange(proven.into()))
        };
        Outcome::Pending(answer.boxed())
    }

    fn is_busy(&self) -> bool {
        self.0.count_requests() >= BUSY_REQUEST_COUNT || self.0.fetches.count_running() > 0
    }
}

impl State {
    fn count_requests(&self) -> usize {
        MAX_REQUEST_COUNT - self.request_permits.available_permits()
    }

    async fn answer_request(
        &self,
        caller: Caller,
        file_id: FileId,
        CacheRequest { view, root, tree_root, range, needs_records, is_probe }: CacheRequest,
    ) -> Result<ProvenRange, Refusal> {
        let view = match view {
            View::Retained(_) if caller.is_writer || caller.role.may_read_history() => view,
            // The cache's own credential may read history, so it asks only what the caller could.
            View::Retained(version) | View::Version(version) => View::Version(version),
            View::Accepted(_) | View::Staged(_) => return Err(Refusal::Forbidden),
        };
        let _permit = (self.request_permits.try_acquire())
            .map_err(|_| Refusal::Overloaded(format!("{MAX_REQUEST_COUNT} concurrent requests")))?;
        let file = self.files.lock().get_or_insert(file_id, Arc::default).clone();
        let deadline = Instant::now() + SERVER_TIMEOUT;
        let locate_file = || RemoteFile::locate(&self.pool, &self.entropy, file_id, deadline);
        let remote =
            file.remote.get_or_try_init(locate_file).await.map_err(|_| Refusal::NoSuchShare)?;

        let (encoding, segment_count) = (remote.get_encoding(), range.count_segments());
        let limit = get_max_range_segments(&encoding);
        if !(1..=limit).contains(&segment_count) {
            let message = format!("the range has {segment_count} segments; expected 1 to {limit}");
            return Err(Refusal::Invalid(message));
        }
        if root.as_ref().is_some_and(|root| !remote.authenticate_root(root)) {
            return Err(Refusal::Invalid("the root is not signed for this file".into()));
        }
        let is_bulk = segment_count * encoding.segment_bytes() as u64 >= MIN_BULK_BYTES;
        let lane = if is_bulk { Lane::Bulk } else { Lane::Interactive };
        let source = TreeSource {
            view,
            tree_root,
            ..TreeSource::from_root(root.as_ref(), lane, SERVER_TIMEOUT)
        };
        file.confirmations.confirm_tree(remote, &source).await?;
        if is_probe && !self.disk.contains_range(RangeId::new(remote, &source, range)).await {
            return Err(Refusal::ViewUnavailable(None));
        }
        let mut proven =
            self.read_range(remote, &source, RangeId::new(remote, &source, range)).await?;
        proven.runs.retain(|_| needs_records);
        Ok(proven)
    }

    async fn read_range(
        &self,
        remote: &RemoteFile,
        source: &TreeSource,
        id: RangeId,
    ) -> Result<ProvenRange, Refusal> {
        let regions = self.fetches.join_regions(&id);
        let mut partial = self.disk.load_range(id).await;
        if partial.needs_comparison() {
            // A failure only enlarges the gaps.
            let _ = partial.compare_with_server(remote, source).await;
            self.disk.store_additions(&mut partial);
        }
        let mut fetches = Vec::new();
        for gap in partial.list_gaps() {
            for (part, region) in &regions {
                if let Some(gap) = part.intersect(gap) {
                    fetches.extend(self.fetches.cover_gap(region, (remote, source), gap)?);
                }
            }
        }
        let Counters { hit_count, miss_count, .. } = &self.counters;
        let counter = if fetches.is_empty() { hit_count } else { miss_count };
        counter.fetch_add(1, Ordering::Relaxed);
        for piece in try_join_all(fetches).await? {
            partial.add_verified_piece(&piece);
        }
        Ok(partial.build_result().expect("the pieces cover each gap"))
    }
}
