//! Fetches the segments that an edit replaces in part into the cache, while the edit waits anyway.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use truckee_format::SegmentRange;
use truckee_quorum::{RangeCollector, TreeSource};
use truckee_transport::Lane;

use super::host::WriteContext;
use crate::File;
use crate::range_reader::RangeReader;

/// The most fetches of one file at once. A batch reads any further segments itself.
const MAX_FETCH_COUNT: usize = 256;
/// A fetch is cancelled after this many hedge delays, so that the batch reports an outage in time.
const TIMEOUT_HEDGE_DELAYS: u32 = 4;

/// It is cancelled when its fetch has ended, with any result.
pub(super) type FetchEnd = CancellationToken;

pub(super) struct PartialSegmentFetcher {
    context: Arc<WriteContext>,
    /// The running fetches, by segment index.
    fetches: Mutex<BTreeMap<u64, FetchEnd>>,
}

impl PartialSegmentFetcher {
    pub(super) fn new(context: Arc<WriteContext>) -> Arc<Self> {
        Arc::new(Self { context, fetches: Mutex::default() })
    }

    /// Returns the running fetches of the segments in which `bytes` starts or ends unaligned. With
    /// `may_start`, it starts one for each such segment that is not cached.
    pub(super) fn join_fetches(
        self: &Arc<Self>,
        bytes: Range<u64>,
        may_start: bool,
    ) -> Vec<FetchEnd> {
        let segment_bytes = self.context.remote.get_encoding().segment_bytes() as u64;
        let join_fetch = |offset: u64| {
            let (fetches, segment) = (&mut *self.fetches.lock(), offset / segment_bytes);
            if may_start && fetches.len() < MAX_FETCH_COUNT && !fetches.contains_key(&segment) {
                fetches.insert(segment, self.start_fetch(segment)?);
            }
            fetches.get(&segment).cloned()
        };
        let offsets = [bytes.start, bytes.end].into_iter();
        offsets
            .filter(|it| !bytes.is_empty() && it % segment_bytes != 0)
            .filter_map(join_fetch)
            .collect()
    }

    /// Returns `None` if `segment` is past the end or cached, or if the cache is disabled.
    fn start_fetch(self: &Arc<Self>, segment: u64) -> Option<FetchEnd> {
        let WriteContext { remote, cache, .. } = &*self.context;
        let encoding = remote.get_encoding();
        let root = remote
            .get_highest_root()
            .filter(|root| segment < encoding.count_segments(root.size))?;
        let range = SegmentRange::new(segment, segment + 1);
        let (query, cached) = cache.build_query(Some(&root.content), range);
        if query.proof.is_none() || query.is_cached_in(&root.tree_root) {
            return None;
        }
        let (fetcher, end) = (self.clone(), FetchEnd::new());
        let end_guard = end.clone().drop_guard();
        remote.get_pool().spawn_task(async move {
            let WriteContext { remote, cache, key, .. } = &*fetcher.context;
            let hedge_delay = remote.estimate_hedge_delay(&remote.get_placement());
            let duration = (TIMEOUT_HEDGE_DELAYS * hedge_delay).min(fetcher.context.timeout / 16);
            let source =
                TreeSource::from_root(Some(&root), Lane::Interactive, fetcher.context.timeout);
            let mut collector = RangeCollector::new(encoding, query, root.tree_root);
            let reader = RangeReader { remote, cache, key: key.get_read_key() };
            let fetch = reader.complete_plaintext(&source, &mut collector, cached);
            if let Ok(Ok(plaintext)) = timeout(duration, fetch).await
                && let Some((leaves, _)) = collector.get_proof()
            {
                // A full cache admits no segment at its first read.
                cache.record_encoding(root.file_id, &encoding, range, leaves, &plaintext);
            }
            fetcher.fetches.lock().remove(&segment);
            drop(end_guard);
        });
        Some(end)
    }
}

impl File {
    /// Starts to fetch the old bytes that a later write of `bytes` keeps in its first and last segment.
    /// Call it before waiting for a lease, to save that write a round trip.
    pub fn prefetch_partial_segments(&self, bytes: Range<u64>) {
        if let Ok(writer) = self.get_writer() {
            writer.partial_segments.join_fetches(bytes, true);
        }
    }
}
