//! Lets the requests that miss the same segments share one fetch.
//!
//! A fetch is a task of its own with a timeout. It waits for no request and no other fetch.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use truckee_disk_cache::{DiskCache, RangeId};
use truckee_format::{FileId, Hash, SegmentRange};
use truckee_protocol::{ProvenRange, Refusal, get_max_range_segments};
use truckee_quorum::{RemoteFile, TreeSource};

/// The most fetches of up to 1 MiB that run at once. Further misses are refused.
const MAX_FETCH_COUNT: usize = 1024;
/// The longest fetch, however slow the link is.
const FETCH_TIMEOUT: Duration = Duration::from_secs(20);

/// A verified piece, or the reason for its absence.
pub(crate) type Fetch = Shared<BoxFuture<'static, Result<Arc<ProvenRange>, Refusal>>>;

/// The ascending, disjoint fetches within one aligned MiB of one tree. It keeps their results while a store
/// is pending, or a request may have read the disk before that store.
#[derive(Default)]
pub(crate) struct Region(Mutex<Vec<(SegmentRange, Fetch)>>);

/// A file, a tree root and the index of a region.
type RegionKey = (FileId, Hash, u64);

pub(crate) struct Fetches {
    disk: Arc<DiskCache>,
    /// The regions, and the length at which the ended ones are next removed.
    regions: Mutex<(BTreeMap<RegionKey, Weak<Region>>, usize)>,
    permits: Arc<Semaphore>,
}

impl Fetches {
    pub(crate) fn new(disk: Arc<DiskCache>) -> Self {
        Self { disk, regions: Mutex::default(), permits: Arc::new(Semaphore::new(MAX_FETCH_COUNT)) }
    }

    pub(crate) fn count_running(&self) -> usize {
        MAX_FETCH_COUNT - self.permits.available_permits()
    }

    /// Returns each region of the range with its part of the range. Call it before reading the disk.
    pub(crate) fn join_regions(&self, id: &RangeId) -> Vec<(SegmentRange, Arc<Region>)> {
        let region_segments = get_max_range_segments(&id.encoding);
        let (regions, sweep_length) = &mut *self.regions.lock();
        if regions.len() > *sweep_length {
            regions.retain(|_, region| region.strong_count() > 0);
            *sweep_length = 2 * regions.len();
        }
        let join_region = |part: SegmentRange| {
            let entry = regions
                .entry((id.file_id, id.tree_root, part.start / region_segments))
                .or_default();
            let region = entry.upgrade().unwrap_or_default();
            *entry = Arc::downgrade(&region);
            (part, region)
        };
        id.range.split_at_multiples(region_segments).map(join_region).collect()
    }

    /// Returns fetches that cover `gap`, which lies in `region`, and starts those that do not exist.
    pub(crate) fn cover_gap(
        &self,
        region: &Arc<Region>,
        (remote, source): (&RemoteFile, &TreeSource),
        gap: SegmentRange,
    ) -> Result<Vec<Fetch>, Refusal> {
        let mut fetches = region.0.lock();
        fetches.retain(|(_, fetch)| !matches!(fetch.peek(), Some(Err(_))));
        let (mut start, mut covering) = (gap.start, Vec::new());
        while start < gap.end {
            let index = fetches.partition_point(|(range, _)| range.end <= start);
            let end = fetches.get(index).map_or(gap.end, |(range, _)| range.start.min(gap.end));
            if start < end {
                let range = SegmentRange::new(start, end);
                let fetch =
                    self.start_fetch(region.clone(), (remote.clone(), source.clone()), range)?;
                fetches.insert(index, (range, fetch));
            }
            start = fetches[index].0.end;
            covering.push(fetches[index].1.clone());
        }
        Ok(covering)
    }

    fn start_fetch(
        &self,
        region: Arc<Region>,
        (remote, source): (RemoteFile, TreeSource),
        range: SegmentRange,
    ) -> Result<Fetch, Refusal> {
        let permit = (self.permits.clone().try_acquire_owned())
            .map_err(|_| Refusal::Overloaded(format!("{MAX_FETCH_COUNT} concurrent fetches")))?;
        let (disk, id) = (self.disk.clone(), RangeId::new(&remote, &source, range));
        let task = tokio::spawn(async move {
            let result = timeout(FETCH_TIMEOUT, remote.fetch_proven_range(&source, range)).await;
            drop(permit);
            let piece =
                result.ok()?.inspect_err(|error| tracing::debug!(%error, "a fetch failed")).ok()?;
            if let Some(store) = disk.store_piece(id, &piece) {
                tokio::spawn(store.map(move |_| drop(region)));
            }
            Some(Arc::new(piece))
        });
        Ok(task
            .map(|result| result.ok().flatten().ok_or(Refusal::ViewUnavailable(None)))
            .boxed()
            .shared())
    }
}
