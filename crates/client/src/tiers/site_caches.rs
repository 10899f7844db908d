//! Spreads ranges over the site caches, and goes to the servers when one is slow, dead or wrong.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use truckee_disk_cache::RangeId;
use truckee_format::{Encoding, SEGMENT_LIMIT, SegmentRange, hash_record};
use truckee_protocol::{
    CacheRequest, FileRequest, ProvenRange, Reply, Request, ServerEntry, get_max_range_segments,
};
use truckee_quorum::{FetchError, RemoteFile, TreeSource};
use truckee_transport::{PendingResponse, Pool};

/// This many consecutive requests of the largest size go to one cache.
const STRIPE_REQUEST_COUNT: u64 = 4;
/// Requests up to this size measure a cache's latency, and larger ones its bandwidth.
const MAX_SMALL_REQUEST_BYTES: u64 = 256 << 10;
/// How much longer than the servers' hedge delay a small and a large request may take.
const HEDGE_DELAYS: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];
/// The hedge delay while the cache reports a queue, or waits for the servers itself.
const BUSY_HEDGE_DELAY: Duration = Duration::from_secs(10);
/// A suspension doubles with each consecutive failure. An invalid reply causes the longest.
const MIN_SUSPENSION: Duration = Duration::from_secs(4);
const MAX_SUSPENSION: Duration = Duration::from_secs(64);

pub(super) struct SiteRequest<'a> {
    pub(super) remote: &'a RemoteFile,
    pub(super) source: &'a TreeSource,
    pub(super) range: SegmentRange,
    pub(super) needs_records: bool,
}

impl SiteRequest<'_> {
    fn send_to_cache(&self, cache: &ServerEntry, is_probe: bool) -> PendingResponse {
        let Self { remote, source, range, needs_records } = *self;
        let TreeSource { view, tree_root, lane, .. } = *source;
        let request = CacheRequest {
            view,
            root: source.root.clone(),
            tree_root,
            range,
            needs_records,
            is_probe,
        };
        let request =
            Request::File(remote.get_file_id(), FileRequest::ReadThroughCache(request.into()));
        remote.get_pool().send(cache.id, lane, request, source.writer_key.as_ref())
    }

    fn verify_reply(&self, reply: Reply) -> Option<ProvenRange> {
        let Reply::ProvenRange(piece) = reply else { return None };
        let id = RangeId::new(self.remote, self.source, self.range);
        id.verify_range(&piece, self.needs_records).then_some(*piece)
    }
}

/// One cache, as the requests of one size class have found it.
struct CacheHealth {
    entry: ServerEntry,
    /// The start and the duration of the last suspension, unless a request has succeeded after it.
    suspension: Mutex<Option<(Instant, Duration)>>,
    /// The first request also opens the connection, so it gets the longer hedge delay.
    has_answered: AtomicBool,
    /// Only one request at a time races the servers, so that a saturated site link gets no double load.
    hedge_lock: tokio::sync::Mutex<()>,
}

impl CacheHealth {
    fn is_suspended(&self) -> bool {
        self.suspension.lock().is_some_and(|(start_time, duration)| start_time.elapsed() < duration)
    }

    fn suspend_cache(&self, min_duration: Duration, cause: &dyn std::fmt::Display) {
        let suspension = &mut *self.suspension.lock();
        let duration = match *suspension {
            Some((start_time, duration)) if start_time.elapsed() < duration => return,
            Some((_, duration)) => (2 * duration).clamp(min_duration, MAX_SUSPENSION),
            None => {
                tracing::warn!(address = self.entry.address, %cause, "bypassing a site cache");
                min_duration
            }
        };
        *suspension = Some((Instant::now(), duration));
    }

    fn record_success(&self) {
        self.has_answered.store(true, Ordering::Relaxed);
        self.suspension.lock().take_if(|(start_time, duration)| start_time.elapsed() >= *duration);
    }
}

/// The caches for small requests, and the same ones for large requests.
pub(super) struct SiteCaches([Vec<CacheHealth>; 2]);

fn get_size_class(byte_count: u64) -> usize {
    (byte_count > MAX_SMALL_REQUEST_BYTES).into()
}

impl SiteCaches {
    pub(super) fn new(pool: &Pool) -> Self {
        let create_health = |entry: &ServerEntry| CacheHealth {
            entry: entry.clone(),
            suspension: Mutex::default(),
            has_answered: AtomicBool::default(),
            hedge_lock: Default::default(),
        };
        Self([(); 2].map(|()| pool.list_site_caches().iter().map(create_health).collect()))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0[0].is_empty()
    }

    pub(super) fn has_usable_cache(&self, byte_count: u64) -> bool {
        self.0[get_size_class(byte_count)].iter().any(|cache| !cache.is_suspended())
    }

    fn count_stripe_segments(&self, encoding: &Encoding) -> u64 {
        match self.0[0].len() {
            0 | 1 => SEGMENT_LIMIT,
            _ => STRIPE_REQUEST_COUNT * get_max_range_segments(encoding),
        }
    }

    /// Splits `range` where its cache changes.
    pub(super) fn split_range(
        &self,
        encoding: &Encoding,
        range: SegmentRange,
    ) -> Vec<SegmentRange> {
        range.split_at_multiples(self.count_stripe_segments(encoding)).collect()
    }

    fn choose_cache<'a>(
        &self,
        SiteRequest { remote, range, .. }: &SiteRequest,
        caches: impl Iterator<Item = &'a CacheHealth>,
    ) -> Option<&'a CacheHealth> {
        let stripe_index = range.start / self.count_stripe_segments(&remote.get_encoding());
        caches.max_by_key(|cache| {
            hash_record("site-cache", &(cache.entry.id, remote.get_file_id(), stripe_index))
        })
    }

    /// Returns the address of the cache that serves the range of `request`, unless it reports storing that.
    pub(super) async fn find_cache_without(&self, request: SiteRequest<'_>) -> Option<&str> {
        let entry = &self.choose_cache(&request, self.0[0].iter())?.entry;
        let response =
            tokio::time::timeout(BUSY_HEDGE_DELAY, request.send_to_cache(entry, true)).await;
        (!matches!(response, Ok(Ok(Ok(_))))).then_some(&entry.address)
    }

    /// Returns a site cache's verified reply, or else the result of `fallback`, which asks the servers.
    pub(super) async fn fetch_or_fall_back<T: From<ProvenRange>>(
        &self,
        request: SiteRequest<'_>,
        fallback: impl Future<Output = Result<T, FetchError>>,
    ) -> Result<T, FetchError> {
        let (SiteRequest { remote, range, .. }, mut fallback) = (&request, pin!(fallback));
        let encoding = remote.get_encoding();
        let size_class = get_size_class(range.count_segments() * encoding.segment_bytes() as u64);
        let usable = self.0[size_class].iter().filter(|cache| !cache.is_suspended());
        let cache = self.choose_cache(&request, usable);
        let Some(cache) = cache else { return fallback.await };

        let start_time = Instant::now();
        let delay_index = if cache.has_answered.load(Ordering::Relaxed) { size_class } else { 1 };
        let hedge_delay =
            HEDGE_DELAYS[delay_index] + remote.estimate_hedge_delay(&remote.get_placement());
        let run_hedge = async {
            sleep(hedge_delay).await;
            while remote.get_pool().is_busy(cache.entry.id)
                && start_time.elapsed() < BUSY_HEDGE_DELAY
            {
                sleep(HEDGE_DELAYS[0]).await;
            }
            let guard = cache.hedge_lock.lock().await;
            let _guard = (!cache.is_suspended()).then_some(guard);
            let result = fallback.as_mut().await;
            cache.suspend_cache(MIN_SUSPENSION, &"it is slower than the servers");
            result
        };
        let response = tokio::select! {
            biased;
            response = request.send_to_cache(&cache.entry, false) => response,
            result = run_hedge => return result,
        };
        match response.map(|response| response.map(|reply| request.verify_reply(reply))) {
            Ok(Ok(Some(piece))) => {
                cache.record_success();
                return Ok(piece.into());
            }
            Ok(Ok(None)) => cache.suspend_cache(MAX_SUSPENSION, &"its reply is invalid"),
            // A prompt refusal costs little, and may concern only this version.
            Ok(Err(_)) if start_time.elapsed() < hedge_delay => {}
            Ok(Err(refusal)) => cache.suspend_cache(MIN_SUSPENSION, &refusal),
            Err(error) => cache.suspend_cache(MIN_SUSPENSION, &error),
        }
        fallback.await
    }
}
