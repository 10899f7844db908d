//! Finds the data and the holes of a file, by a walk of its tree down to the leaves.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use truckee_format::Change;
use truckee_quorum::TreeWalk;
use truckee_transport::Lane;

use crate::read::clip_range;
use crate::{FileStatus, PinnedReader, ReadSource, Result, VersionView};

/// What one walk has found.
struct DataMap {
    status: FileStatus,
    /// The bytes that the walk has visited.
    known: Range<u64>,
    /// The ascending ranges in `known` that are not holes. The last may continue past `known`.
    ranges: Vec<Range<u64>>,
}

/// Each query returns `None` if the map covers too little for it.
impl DataMap {
    fn get_ranges_from(&self, offset: u64) -> Option<&[Range<u64>]> {
        let index = self.ranges.partition_point(|range| range.end <= offset);
        self.known.contains(&offset).then(|| &self.ranges[index..])
    }

    fn list_ranges(&self, offset: u64, length: u64, max_count: usize) -> Option<Vec<Range<u64>>> {
        let bytes = clip_range(offset, length, self.status.size);
        if bytes.is_empty() {
            return Some(Vec::new());
        }
        let ranges = self.get_ranges_from(bytes.start)?;
        let overlaps = ranges.iter().take_while(|range| range.start < bytes.end).take(max_count);
        let clip = |range: &Range<u64>| range.start.max(bytes.start)..range.end.min(bytes.end);
        (bytes.end <= self.known.end || ranges.len() > max_count)
            .then(|| overlaps.map(clip).collect())
    }

    fn find_offset(&self, offset: u64, is_data: bool) -> Option<Option<u64>> {
        if offset >= self.status.size {
            return Some(None);
        }
        let reaches_end = self.known.end == self.status.size;
        match self.get_ranges_from(offset)?.first() {
            Some(range) if is_data => Some(Some(range.start.max(offset))),
            None if is_data => reaches_end.then_some(None),
            Some(range) if range.start <= offset => {
                (range.end < self.known.end || reaches_end).then_some(Some(range.end))
            }
            _ => Some(Some(offset)),
        }
    }
}

impl PinnedReader {
    /// Returns the first `max_count` byte ranges within the given one that are not holes.
    ///
    /// Holes are whole segments. The ranges are ascending and not adjacent. Each hole is verified; that
    /// a file has none is believed if over f servers report it.
    pub async fn list_data_ranges(
        &self,
        offset: u64,
        length: u64,
        max_count: usize,
    ) -> Result<Vec<Range<u64>>> {
        let query = |map: &DataMap| map.list_ranges(offset, length, max_count);
        Ok(self.walk_leaves(offset, length, query).await?.1)
    }

    /// Maps up to `length` bytes from `offset`, until `query` has its answer. All of them must suffice.
    async fn walk_leaves<T>(
        &self,
        offset: u64,
        length: u64,
        query: impl Fn(&DataMap) -> Option<T>,
    ) -> Result<(DataMap, T)> {
        let (status, encoding) = (self.get_status().clone(), self.view.file.get_encoding());
        let bytes = clip_range(offset, length, status.size);
        let (segments, segment_bytes) =
            (encoding.locate_bytes(bytes.start, bytes.end), encoding.segment_bytes() as u64);
        let mut map = DataMap { status, known: bytes.start..bytes.start, ranges: Vec::new() };
        if self.view.file.get_data_bytes(map.status.version) >= Some(map.status.size) {
            map.known = bytes.clone();
            map.ranges.push(bytes.clone());
        }
        let source = self.view.build_source(Lane::Interactive);
        let mut walk = TreeWalk::from_root(&self.view.file.shared.remote, &source);
        let is_relevant = |subtree: &Change| {
            !subtree.hash.is_hole() && subtree.node.get_segments().intersect(segments).is_some()
        };
        loop {
            if let Some(answer) = query(&map) {
                return Ok((map, answer));
            }
            assert!(map.known.end < bytes.end, "the query needs more than the bytes {bytes:?}");
            let batch = walk.fetch_next_batch(|subtrees| subtrees.retain(is_relevant)).await;
            let batch = self.view.file.explain_fetch_result(&source, batch).await?;
            if batch.is_empty() {
                map.known.end = bytes.end;
            }
            for leaf in batch.iter().filter(|leaf| is_relevant(leaf)) {
                let start = leaf.node.index * segment_bytes;
                let range = start.max(bytes.start)..bytes.end.min(start + segment_bytes);
                map.known.end = range.end;
                match map.ranges.last_mut() {
                    Some(last) if last.end == range.start => last.end = range.end,
                    _ => map.ranges.push(range),
                }
            }
        }
    }
}

/// Answers one consumer's queries for data and holes. It keeps the result of its last walk, so most
/// steps of a scan take only a freshness round.
pub struct ExtentFinder {
    source: ReadSource,
    last_map: Mutex<Option<Arc<DataMap>>>,
}

impl ExtentFinder {
    /// Returns a finder for the version of `source`.
    pub fn new(source: ReadSource) -> Self {
        Self { source, last_map: Mutex::default() }
    }

    /// Like [`PinnedReader::list_data_ranges`], and also returns the version's size.
    pub async fn list_data_ranges(
        &self,
        offset: u64,
        length: u64,
        max_count: usize,
    ) -> Result<(Vec<Range<u64>>, u64)> {
        let query =
            |map: &DataMap| Some((map.list_ranges(offset, length, max_count)?, map.status.size));
        Ok(self.run_query(offset, length, query).await?.1)
    }

    /// Returns the first offset from `offset` on that is data if `is_data`, and otherwise in a hole or at
    /// the end of the file. There is none if `offset` is not within the file.
    pub async fn find_offset(&self, offset: u64, is_data: bool) -> Result<Option<u64>> {
        Ok(self.find_offset_and_view(offset, is_data).await?.1)
    }

    /// Like [`Self::find_offset`], and also returns the version that has answered.
    pub async fn find_offset_and_view(
        &self,
        offset: u64,
        is_data: bool,
    ) -> Result<(VersionView, Option<u64>)> {
        self.run_query(offset, u64::MAX, |map| map.find_offset(offset, is_data)).await
    }

    async fn run_query<T>(
        &self,
        offset: u64,
        length: u64,
        query: impl Fn(&DataMap) -> Option<T>,
    ) -> Result<(VersionView, T)> {
        let last_map = self.last_map.lock().clone();
        if let Some(map) = &last_map
            && let Some(answer) = query(map)
            && let view = self.source.fetch_view().await?
            && view.get_status().content_id == map.status.content_id
        {
            return Ok((view, answer));
        }
        let reader = match &self.source {
            ReadSource::Latest(file) => Arc::new(file.pin_latest().await?),
            ReadSource::Pinned(reader) => reader.clone(),
        };
        let continues_scan = last_map.is_some_and(|map| {
            map.status.content_id == reader.get_status().content_id
                && (map.known.start..=map.known.end).contains(&offset)
        });
        // A longer range takes no further request, but fills the last one.
        let length = if continues_scan { u64::MAX } else { length };
        let (map, answer) = reader.walk_leaves(offset, length, query).await?;
        *self.last_map.lock() = Some(Arc::new(map));
        Ok((reader.to_view(), answer))
    }
}
