//! The caches between a client's memory and the servers: its disk, and then a site cache.
//!
//! They supply only what hashes to a root from the servers. `journal/disk-cache.md` explains which reads use them.

mod activity;
mod site_caches;

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::future::try_join_all;
use truckee_disk_cache::{DiskCache, PartialRange, RangeId};
use truckee_format::{SegmentRange, SignedRoot, View};
use truckee_protocol::ProvenRange;
use truckee_quorum::{RangeCollector, TreeSource};
use truckee_transport::{Lane, Pool};

pub(crate) use self::activity::EditActivity;
use self::site_caches::{SiteCaches, SiteRequest};
use crate::{Client, File, Result};

/// A smaller file, or a smaller range that a freshness round can carry, comes from the servers.
pub const MIN_CACHED_BYTES: u64 = 64 << 10;

pub(crate) struct CacheTiers {
    disk: OnceLock<Arc<DiskCache>>,
    site_caches: SiteCaches,
}

impl CacheTiers {
    pub(crate) fn new(pool: &Pool) -> Self {
        Self { disk: OnceLock::new(), site_caches: SiteCaches::new(pool) }
    }
}

impl Client {
    /// Keeps the ciphertext of what the client reads in `cache`. Only the first call counts.
    pub fn set_disk_cache(&self, cache: Arc<DiskCache>) {
        self.0.tiers.disk.get_or_init(|| cache);
    }

    /// Returns the cache of [`Self::set_disk_cache`].
    pub fn get_disk_cache(&self) -> Option<&DiskCache> {
        self.0.tiers.disk.get().map(Arc::as_ref)
    }
}

impl File {
    fn count_range_bytes(&self, range: SegmentRange) -> u64 {
        range.count_segments() * self.get_encoding().segment_bytes() as u64
    }

    fn uses_tiers(&self, source: &TreeSource) -> bool {
        let CacheTiers { disk, site_caches } = &*self.shared.tiers;
        // The source of a retained version has a later version's root.
        let is_asset = || {
            matches!(source.view, View::Retained(_))
                || (source.root.as_ref().is_some_and(|root| root.size >= MIN_CACHED_BYTES)
                    && !self.shared.edit_activity.lock().is_being_edited())
        };
        (disk.get().is_some() || !site_caches.is_empty()) && is_asset()
    }

    fn record_read_activity(&self, source: &TreeSource, range: SegmentRange) {
        if let View::Version(version) = source.view {
            self.shared.edit_activity.lock().record_read(version, self.count_range_bytes(range));
        }
    }

    /// Returns whether a freshness round should leave `range` to the caches, given the newest known `root`.
    pub(crate) async fn expects_cached_range(
        &self,
        root: Option<&Arc<SignedRoot>>,
        range: SegmentRange,
    ) -> bool {
        let (tiers, byte_count) = (&self.shared.tiers, self.count_range_bytes(range));
        if byte_count < MIN_CACHED_BYTES {
            return false;
        }
        // Otherwise each node of a farm would get its first range from the servers.
        let Some(root) = root else { return tiers.site_caches.has_usable_cache(byte_count) };
        let source = self.build_source(root, Lane::Interactive);
        if !self.uses_tiers(&source) {
            return false;
        }
        match (range.intersect(root.encoding.locate_bytes(0, root.size)), tiers.disk.get()) {
            (Some(_), _) if tiers.site_caches.has_usable_cache(self.count_range_bytes(range)) => {
                true
            }
            (Some(range), Some(disk)) => {
                Box::pin(disk.probe_range(RangeId::new(&self.shared.remote, &source, range))).await
            }
            _ => false,
        }
    }

    /// Describes the disk cache, or without one a site cache, if it lacks a part of `bytes` of the
    /// newest known version. It downloads no data.
    pub async fn find_incomplete_cache(&self, bytes: std::ops::Range<u64>) -> Option<String> {
        let (CacheTiers { disk, site_caches }, remote) = (&*self.shared.tiers, &self.shared.remote);
        let (source, encoding) = (
            &self.build_source(&remote.get_highest_root()?, Lane::Interactive),
            self.get_encoding(),
        );
        let segments = encoding.locate_bytes(bytes.start, bytes.end.saturating_sub(bytes.start));
        for range in
            segments.split_at_multiples(truckee_protocol::get_max_range_segments(&encoding))
        {
            if let Some(disk) = disk.get()
                && !disk.contains_range(RangeId::new(remote, source, range)).await
            {
                return Some("the disk cache".into());
            }
            // A read that the disk answers reaches no site cache.
            let request = SiteRequest { remote, source, range, needs_records: false };
            if disk.get().is_none()
                && let Some(address) = site_caches.find_cache_without(request).await
            {
                return Some(format!("the site cache at {address}"));
            }
        }
        None
    }

    /// Stores what a freshness round has carried for the complete `collector`.
    pub(crate) fn store_collected_range(&self, source: &TreeSource, collector: &RangeCollector) {
        let range = collector.get_range();
        self.record_read_activity(source, range);
        if let Some(disk) = self.shared.tiers.disk.get()
            && self.count_range_bytes(range) >= MIN_CACHED_BYTES
            && self.uses_tiers(source)
            && let Some(piece) = collector.build_proven_range()
        {
            disk.store_piece(RangeId::new(&self.shared.remote, source, range), &piece);
        }
    }

    /// Returns the whole segments of `range` from the nearest tier that has each.
    pub(crate) async fn read_through_tiers(
        &self,
        source: &TreeSource,
        range: SegmentRange,
    ) -> Result<Bytes> {
        let reader = self.get_range_reader()?;
        self.record_read_activity(source, range);
        if !self.uses_tiers(source) {
            return reader.fetch_plaintext(source, range).await;
        }
        let (mut collector, cached) = reader.build_collector(source, range);
        if !collector.is_cached() {
            self.shared.remote.publish_root();
            collector.set_verified_range(Box::pin(self.assemble_range(source, range)).await?);
        }
        reader.complete_plaintext(source, &mut collector, cached).await
    }

    async fn assemble_range(
        &self,
        source: &TreeSource,
        range: SegmentRange,
    ) -> Result<ProvenRange> {
        let (CacheTiers { disk, site_caches }, remote) = (&*self.shared.tiers, &self.shared.remote);
        let id = RangeId::new(remote, source, range);
        let mut partial = match disk.get() {
            Some(disk) => disk.load_range(id).await,
            None => PartialRange::new(id),
        };
        if partial.needs_comparison() {
            let request = SiteRequest { remote, source, range, needs_records: false };
            let compare =
                async { partial.compare_with_server(remote, source).await.map(|()| None) };
            if let Some(piece) = site_caches.fetch_or_fall_back(request, compare).await? {
                partial.add_verified_piece(&piece);
            }
        }
        let fetch_piece = |range| {
            let request = SiteRequest { remote, source, range, needs_records: true };
            site_caches.fetch_or_fall_back(request, remote.fetch_proven_range(source, range))
        };
        let gaps = partial.list_gaps().into_iter();
        let ranges =
            Vec::from_iter(gaps.flat_map(|gap| site_caches.split_range(&id.encoding, gap)));
        for piece in try_join_all(ranges.into_iter().map(fetch_piece)).await? {
            partial.add_verified_piece(&piece);
        }
        let result = partial.build_result().expect("each gap has a complete piece");
        if let Some(disk) = disk.get() {
            disk.store_additions(&mut partial);
        }
        Ok(result)
    }
}
