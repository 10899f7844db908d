//! Range reads and scrubbing.

use truckee_format::{Hash, NodeId, RangeData, SegmentRange, compute_segment_hashes};

use super::layout::Layout;
use super::tile::{TILE_HEIGHT, TILE_WIDTH};
use super::walker::{Source, StoredTree};
use super::{Link, Location, Walker};
use crate::error::check_limit;
use crate::{MAX_NODE_COUNT, MAX_READ_BYTES, MAX_READ_SEGMENTS, Result, StoreError};

/// A merge reads at most this many record bytes at a time, or one record.
const READ_AHEAD_BYTES: usize = 1 << 20;
/// A scrub rehashes at most this many record bytes at a time, or one record.
const SCRUB_CHUNK_BYTES: usize = 1 << 20;

/// Records that are contiguous in memory or in a layer file.
enum Extent<'a> {
    Memory(&'a [u8]),
    Disk { location: Location, segments: SegmentRange },
}

/// Stored records that were read in one call, for a walk that copies them one at a time.
#[derive(Default)]
pub(super) struct ReadAhead {
    extent: Option<(Location, SegmentRange)>,
    /// Empty if the read failed.
    records: Vec<u8>,
}

struct RangeWalk<'a> {
    range: SegmentRange,
    data: RangeData,
    extents: Option<Vec<Extent<'a>>>,
}

impl<'a> Walker<'a> {
    fn add_extent(
        &mut self,
        leaf: NodeId,
        link: Link,
        extents: &mut Vec<Extent<'a>>,
    ) -> Result<()> {
        let location = match self.get_source(link) {
            Source::Disk(tree) => self.get_pointer(tree, leaf)?.location,
            Source::Memory(delta) => {
                let record_bytes = self.files.encoding.record_bytes();
                extents.push(Extent::Memory(delta.get_record(link, leaf.index, record_bytes)));
                return Ok(());
            }
        };
        match extents.last_mut() {
            Some(Extent::Disk { location: previous, segments })
                if (*previous, segments.end) == (location, leaf.index)
                    && Layout::follows_previous(leaf.index) =>
            {
                segments.end += 1;
            }
            _ => extents.push(Extent::Disk { location, segments: leaf.get_segments() }),
        }
        Ok(())
    }

    fn read_extents(&self, extents: &[Extent], output: &mut Vec<u8>) -> Result<()> {
        for extent in extents {
            match *extent {
                Extent::Memory(record) => output.extend_from_slice(record),
                Extent::Disk { location, segments } => {
                    let bytes = self.files.get_layout().locate_records(segments);
                    let (node, start) = (NodeId::from_segment(segments.start), output.len());
                    output.resize(start + (bytes.end - bytes.start) as usize, 0);
                    self.files.read_bytes(node, location, bytes.start, &mut output[start..])?;
                }
            }
        }
        Ok(())
    }

    /// Returns the segments from `leaf` on that its leaf tile stores at `location`.
    fn find_stored_run(
        &mut self,
        tree: StoredTree,
        leaf: NodeId,
        location: Location,
    ) -> Result<SegmentRange> {
        let max_count = (READ_AHEAD_BYTES / self.files.encoding.record_bytes()) as u64;
        let limit =
            (leaf.index + 1).next_multiple_of(TILE_WIDTH as u64).min(leaf.index + max_count);
        let mut end = leaf.index + 1;
        while end < limit {
            let pointer = self.get_pointer(tree, NodeId::from_segment(end))?;
            if pointer.hash.is_hole() || pointer.location != location {
                break;
            }
            end += 1;
        }
        Ok(SegmentRange::new(leaf.index, end))
    }

    /// Appends the record of `leaf`, to which `link` refers, to `output`.
    pub(super) fn read_record(
        &mut self,
        leaf: NodeId,
        link: Link,
        read_ahead: &mut ReadAhead,
        output: &mut Vec<u8>,
    ) -> Result<()> {
        let record_bytes = self.files.encoding.record_bytes();
        let tree = match self.get_source(link) {
            Source::Disk(tree) => tree,
            Source::Memory(delta) => {
                output.extend_from_slice(delta.get_record(link, leaf.index, record_bytes));
                return Ok(());
            }
        };
        let location = self.get_pointer(tree, leaf)?.location;
        let segments = match read_ahead.extent {
            Some((previous, segments))
                if previous == location && (segments.start..segments.end).contains(&leaf.index) =>
            {
                segments
            }
            _ => {
                let segments = self.find_stored_run(tree, leaf, location)?;
                read_ahead.extent = Some((location, segments));
                read_ahead.records.clear();
                let extent = Extent::Disk { location, segments };
                if self.read_extents(&[extent], &mut read_ahead.records).is_err() {
                    read_ahead.records.clear();
                }
                segments
            }
        };
        match read_ahead.records.chunks(record_bytes).nth((leaf.index - segments.start) as usize) {
            Some(record) => output.extend_from_slice(record),
            // One bad sector must not mark the whole run as damaged.
            None => self.read_extents(
                &[Extent::Disk { location, segments: leaf.get_segments() }],
                output,
            )?,
        }
        Ok(())
    }

    fn walk_range(&mut self, node: NodeId, link: Link, walk: &mut RangeWalk<'a>) -> Result<()> {
        if node.get_segments().intersect(walk.range).is_none() {
            walk.data.siblings.push(link.hash);
        } else if node.level > 0 {
            let [left, right] = node.get_children();
            let [left_link, right_link] = self.get_children(node, link)?;
            self.walk_range(left, left_link, walk)?;
            self.walk_range(right, right_link, walk)?;
        } else {
            walk.data.leaves.push(link.hash);
            if let Some(extents) = walk.extents.as_mut().filter(|_| !link.hash.is_hole()) {
                self.add_extent(node, link, extents)?;
            }
        }
        Ok(())
    }

    /// Returns the leaves of `range` in the tree of `root`, their proof and optionally records.
    pub fn read_range(
        &mut self,
        root: Link,
        range: SegmentRange,
        includes_records: bool,
    ) -> Result<RangeData> {
        let segment_count = range.end.saturating_sub(range.start);
        check_limit("the range's segment count", segment_count, MAX_READ_SEGMENTS)?;
        let data = RangeData {
            leaves: Vec::with_capacity(segment_count as usize),
            siblings: Vec::with_capacity(32),
            ..RangeData::default()
        };
        let mut walk = RangeWalk { range, data, extents: includes_records.then(Vec::new) };
        self.walk_range(NodeId::ROOT, root, &mut walk)?;
        if let Some(extents) = walk.extents {
            let record_count = walk.data.leaves.iter().filter(|hash| !hash.is_hole()).count();
            let byte_count = record_count * self.files.encoding.record_bytes();
            check_limit("the range's record byte count", byte_count as u64, MAX_READ_BYTES)?;
            let mut records = Vec::with_capacity(byte_count);
            self.read_extents(&extents, &mut records)?;
            walk.data.records = records.into();
        }
        Ok(walk.data)
    }

    /// Returns the damaged nodes that overlap `range`, ascending and disjoint.
    pub fn find_damage(&mut self, root: Link, range: SegmentRange) -> Result<Vec<NodeId>> {
        self.skips_cache = true;
        let mut damaged = Vec::new();
        self.scrub_node(NodeId::ROOT, root, range, &mut damaged)?;
        Ok(damaged)
    }

    fn scrub_node(
        &mut self,
        node: NodeId,
        link: Link,
        range: SegmentRange,
        damaged: &mut Vec<NodeId>,
    ) -> Result<()> {
        let Some(overlap) = node.get_segments().intersect(range) else { return Ok(()) };
        let is_reported = damaged.last().is_some_and(|last| last.get_segments().end >= overlap.end);
        if link.hash.is_hole() || is_reported || damaged.len() >= MAX_NODE_COUNT {
            return Ok(());
        }
        let fits_chunk = node.level <= TILE_HEIGHT
            && self.files.encoding.record_bytes() << node.level <= SCRUB_CHUNK_BYTES;
        let result = if fits_chunk || node.level == 0 {
            self.verify_records(node, link, overlap)
        } else {
            Ok(false)
        };
        // A chunk that fails is split, down to single records.
        let children = match result {
            Ok(true) => return Ok(()),
            Ok(false) if node.level == 0 => Err(StoreError::Damaged { node }),
            Err(error) if node.level == 0 => Err(error),
            Ok(false) | Err(StoreError::Damaged { .. }) => self.get_children(node, link),
            Err(error) => Err(error),
        };
        match children {
            Ok(links) => (node.get_children().into_iter().zip(links))
                .try_for_each(|(child, link)| self.scrub_node(child, link, range, damaged)),
            Err(StoreError::Damaged { node }) => {
                let start = node.get_segments().start;
                damaged.truncate(damaged.partition_point(|last| last.get_segments().end <= start));
                damaged.push(node);
                Ok(())
            }
            Err(error) => Err(error),
        }
    }

    /// Returns whether every record of `range`, which lies under `node`, has its leaf's hash.
    fn verify_records(&mut self, node: NodeId, link: Link, range: SegmentRange) -> Result<bool> {
        let mut walk = RangeWalk { range, data: RangeData::default(), extents: Some(Vec::new()) };
        self.walk_range(node, link, &mut walk)?;
        let mut records = Vec::new();
        self.read_extents(&walk.extents.unwrap_or_default(), &mut records)?;
        let (encoding, share_index) = (&self.files.encoding, self.files.share_index);
        let leaves = (range.start..).zip(walk.data.leaves).filter(|(_, hash)| *hash != Hash::HOLE);
        Ok(leaves.zip(records.chunks(encoding.record_bytes())).all(|((segment, hash), record)| {
            compute_segment_hashes(encoding, share_index, segment, record) == [hash]
        }))
    }
}
