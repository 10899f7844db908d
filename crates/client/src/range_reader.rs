//! Turns one range of one version into plaintext, from the cache or from k shares.

use std::sync::Arc;

use bytes::Bytes;
use truckee_format::{DecodeError, ReadKey, SegmentCodec, SegmentRange, SignedRoot, View};
use truckee_quorum::{RangeCollector, RemoteFile, TreeSource, VerifiedRange};

use crate::cache::{CachedSegments, ReadCache};
use crate::{Error, Result};

/// Decrypts `runs` into whole segments, with zeros for the holes in `range`.
pub(crate) fn decode_range(
    codec: &SegmentCodec,
    key: &ReadKey,
    range: SegmentRange,
    runs: &VerifiedRange,
) -> Result<Vec<u8>> {
    let segment_bytes = codec.get_encoding().segment_bytes();
    let mut plaintext = Vec::with_capacity(range.count_segments() as usize * segment_bytes);
    for run in runs {
        plaintext.resize((run.segments.start - range.start) as usize * segment_bytes, 0);
        match codec.decode_segments(key, run.segments.start, &run.get_sources(), &mut plaintext) {
            Err(DecodeError::InvalidSources) => unreachable!("a verified run has k equal sources"),
            result => result.map_err(|_| Error::WrongKey)?,
        }
    }
    plaintext.resize(range.count_segments() as usize * segment_bytes, 0);
    Ok(plaintext)
}

/// Returns the root under which the cache holds the tree of `source`. A retained version bypasses the
/// cache, because its source has the root of a later version.
fn get_cached_root(source: &TreeSource) -> Option<&Arc<SignedRoot>> {
    source.root.as_ref().filter(|root| source.view == View::Version(root.version))
}

/// The ranges of one file. A cached range decrypts nothing, so the caller checks `key` otherwise.
pub(crate) struct RangeReader<'a> {
    pub(crate) remote: &'a RemoteFile,
    pub(crate) cache: &'a ReadCache,
    pub(crate) key: &'a ReadKey,
}

impl RangeReader<'_> {
    pub(crate) fn build_collector(
        &self,
        source: &TreeSource,
        range: SegmentRange,
    ) -> (RangeCollector, CachedSegments) {
        let (query, cached) =
            self.cache.build_query(get_cached_root(source).map(|root| &root.content), range);
        (RangeCollector::new(self.remote.get_encoding(), query, source.tree_root), cached)
    }

    /// Returns the whole segments of `range` in the version of `source`. A hit sends nothing.
    pub(crate) async fn fetch_plaintext(
        &self,
        source: &TreeSource,
        range: SegmentRange,
    ) -> Result<Bytes> {
        let (mut collector, cached) = self.build_collector(source, range);
        if !collector.is_cached() {
            // The shares that are read then need not check the root's signature.
            self.remote.publish_root();
        }
        self.complete_plaintext(source, &mut collector, cached).await
    }

    /// Like [`Self::fetch_plaintext`], for a `collector` whose query came with `cached`.
    pub(crate) async fn complete_plaintext(
        &self,
        source: &TreeSource,
        collector: &mut RangeCollector,
        mut cached: CachedSegments,
    ) -> Result<Bytes> {
        if collector.has_outdated_query() {
            // The version has changed since the query. If this client changed it, the cache has followed.
            (*collector, cached) = self.build_collector(source, collector.get_range());
        }
        self.remote.complete_range(source, collector).await?;
        let (codec, range) = (self.remote.get_codec(), collector.get_range());
        let plaintext = if collector.is_cached() {
            cached.into_plaintext(codec.get_encoding().segment_bytes())
        } else {
            let runs = collector.build_result().expect("no share is missing");
            decode_range(codec, self.key, range, &runs)?.into()
        };
        if let Some((root, proof)) = get_cached_root(source).zip(collector.get_proof()) {
            let newest_tree_root = self.remote.get_highest_root().map(|newest| newest.tree_root);
            self.cache.record_read((root, newest_tree_root), range, proof, &plaintext);
        }
        Ok(plaintext)
    }
}
