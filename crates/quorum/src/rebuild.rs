//! Rebuilds every share's records from those of k shares, with no key.

use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use truckee_format::{
    Blob, Change, EncodedSegments, Hash, NodeId, RecordRun, SegmentRange, ShareIndex,
    compute_changes,
};
use truckee_protocol::get_max_range_segments;

use crate::{FetchError, RemoteFile, TreeSource, group_leaves};

/// A fetch covers this fraction of the largest request, so that it delays small replies less.
const REQUEST_FRACTION: u64 = 4;
/// The fetches in flight when each has that size.
const MIN_CONCURRENT_FETCHES: u64 = 2;
const MAX_CONCURRENT_FETCHES: u64 = 64;

/// One piece of a rebuilt tree.
#[derive(Debug)]
pub enum Rebuilt {
    /// A subtree with no segment.
    Hole(NodeId),
    /// Consecutive segments.
    Segments {
        /// The index of the first.
        first_segment: u64,
        /// Their records for all shares.
        encoded: EncodedSegments,
    },
}

/// Part of one share, rebuilt from others.
#[derive(Debug)]
pub struct RebuiltRecords {
    /// The subtrees.
    pub changes: Vec<Change>,
    /// The share's records of those that are not holes.
    pub runs: Vec<RecordRun>,
}

impl RebuiltRecords {
    /// Adds the holes of `segments`, which is the range that was fetched.
    pub fn add_holes(&mut self, segments: SegmentRange) {
        let ranges: Vec<_> = self.changes.iter().map(|change| change.node.get_segments()).collect();
        let starts = [segments.start].into_iter().chain(ranges.iter().map(|range| range.end));
        let ends = ranges.iter().map(|range| range.start).chain([segments.end]);
        let nodes = starts
            .zip(ends)
            .flat_map(|(start, end)| SegmentRange::new(start, end).list_covering_nodes());
        self.changes.extend(nodes.map(|node| Change { node, hash: Hash::HOLE }));
        self.changes.sort_by_key(|change| change.node.get_segments().start);
    }
}

impl RemoteFile {
    /// Fetches and rebuilds one batch of a [`crate::TreeWalk`], in ascending order.
    pub fn rebuild_batch<'a>(
        &'a self,
        source: &'a TreeSource,
        batch: &[Change],
    ) -> BoxStream<'a, Result<Rebuilt, FetchError>> {
        let max_segments = get_max_range_segments(&self.get_encoding()).div_ceil(REQUEST_FRACTION);
        let groups = group_leaves(batch, max_segments);
        let longest_run = groups
            .iter()
            .filter(|group| group.1.is_none())
            .map(|group| group.0.count_segments())
            .max();
        let concurrency = MAX_CONCURRENT_FETCHES
            .min(MIN_CONCURRENT_FETCHES * max_segments / longest_run.unwrap_or(1));
        stream::iter(groups)
            .map(move |(segments, hole)| self.rebuild_group(source, segments, hole))
            .buffered(concurrency as usize)
            .map_ok(|pieces| stream::iter(pieces.into_iter().map(Ok)))
            .try_flatten()
            .boxed()
    }

    /// Fetches `segments`, which must fit one request, and rebuilds the records of the share `index`.
    pub async fn rebuild_records(
        &self,
        source: &TreeSource,
        segments: SegmentRange,
        index: ShareIndex,
    ) -> Result<RebuiltRecords, FetchError> {
        let (mut changes, mut runs) = (Vec::new(), Vec::new());
        for piece in self.rebuild_group(source, segments, None).await? {
            if let Rebuilt::Segments { first_segment, mut encoded } = piece {
                changes.extend(compute_changes(first_segment, &encoded.leaves));
                runs.push(RecordRun {
                    first_segment,
                    records: Blob(encoded.shares.swap_remove(index.as_usize())),
                });
            }
        }
        Ok(RebuiltRecords { changes, runs })
    }

    async fn rebuild_group(
        &self,
        source: &TreeSource,
        segments: SegmentRange,
        hole: Option<NodeId>,
    ) -> Result<Vec<Rebuilt>, FetchError> {
        if let Some(node) = hole {
            return Ok(vec![Rebuilt::Hole(node)]);
        }
        let runs = self.fetch_range(source, segments).await?;
        let rebuild_run = |run: &crate::VerifiedRun| {
            let first_segment = run.segments.start;
            let encoded = self.get_codec().rebuild_segments(first_segment, &run.get_sources());
            Rebuilt::Segments {
                first_segment,
                encoded: encoded.expect("a verified run has k equal sources"),
            }
        };
        Ok(runs.iter().map(rebuild_run).collect())
    }
}
