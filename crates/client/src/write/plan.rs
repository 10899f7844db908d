//! Turns byte-level edits into the segments and holes that one version replaces.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeMap;
use truckee_format::{
    Change, EXTENDED_ATTRIBUTE_OFFSET, Encoding, Hash, NodeId, SEGMENT_LIMIT, SegmentRange,
    SignedRoot,
};

use crate::Edit;
use crate::edit::{Step, locate_staged_bytes};
use crate::extended_attributes::locate_extended_attributes;

/// The offset and the bytes of a write, or `None` for zeros. Later steps may have replaced a part of it.
type Source = Option<(u64, Bytes)>;

/// The combined effect of some edits on a file of `old_size` bytes.
pub(super) struct Plan {
    encoding: Encoding,
    old_size: u64,
    size: u64,
    /// The end of the last written byte.
    written_size: u64,
    /// The bytes that the edits replace.
    extents: RangeMap<u64, Source>,
    staged_changes: Vec<Change>,
    /// The old bytes that `staged_changes` replace.
    replaced_staged_bytes: u64,
    is_truncation: bool,
    replaces_extended_attributes: bool,
}

/// The segments of a [`Plan`], by what becomes of them.
#[derive(Default)]
pub(super) struct Layout {
    /// Ascending runs that get new records.
    pub(super) data_runs: Vec<SegmentRange>,
    /// The segments among those that keep some of their old bytes.
    pub(super) partial_segments: Vec<u64>,
    /// The changes that need no inline records: holes, and subtrees that are already staged.
    pub(super) ready_changes: Vec<Change>,
}

impl Layout {
    /// Returns the number of changes in the proposal.
    pub(super) fn count_changes(&self) -> usize {
        let node_counts = self.data_runs.iter().map(|run| run.list_covering_nodes().len());
        self.ready_changes.len() + node_counts.sum::<usize>()
    }
}

fn extend_runs(runs: &mut Vec<SegmentRange>, range: SegmentRange) {
    match runs.last_mut() {
        _ if range.is_empty() => {}
        Some(last) if last.end >= range.start => last.end = last.end.max(range.end),
        _ => runs.push(range),
    }
}

impl Plan {
    fn new(encoding: Encoding, size: u64) -> Self {
        Self {
            encoding,
            old_size: size,
            size,
            written_size: size,
            extents: RangeMap::new(),
            staged_changes: Vec::new(),
            replaced_staged_bytes: 0,
            is_truncation: false,
            replaces_extended_attributes: false,
        }
    }

    pub(super) fn from_head(encoding: Encoding, head: Option<&SignedRoot>) -> Self {
        let plan = Self::new(encoding, head.map_or(0, |root| root.size));
        Self { written_size: head.and_then(|root| root.written_size).unwrap_or(plan.size), ..plan }
    }

    /// Returns the end of the last written byte, if that is below the size.
    pub(super) fn get_written_size(&self) -> Option<u64> {
        (self.written_size < self.size).then_some(self.written_size)
    }

    pub(super) fn get_size(&self) -> u64 {
        self.size
    }

    /// Returns whether a step has set a size below the old one.
    pub(super) fn is_truncation(&self) -> bool {
        self.is_truncation
    }

    /// Returns whether the new contents have bytes of an inline write.
    pub(super) fn writes_data(&self) -> bool {
        self.list_overlaps(0..self.size).any(|(_, source)| source.is_some())
    }

    /// Returns whether the edits change existing extended attributes of a file that is not empty.
    pub(super) fn replaces_extended_attributes(&self) -> bool {
        self.replaces_extended_attributes
    }

    /// Returns how many old bytes the edits overwrite or remove.
    pub(super) fn count_replaced_bytes(&self) -> u64 {
        let overlaps =
            self.list_overlaps(0..self.old_size).map(|(bytes, _)| bytes.end - bytes.start);
        self.replaced_staged_bytes + overlaps.sum::<u64>()
    }

    fn get_segment_bytes(&self) -> u64 {
        self.encoding.segment_bytes() as u64
    }

    /// Applies `edit`, which the caller has checked to keep the size within its limit.
    pub(super) fn apply_edit(&mut self, edit: &Edit) {
        for step in &edit.steps {
            match step {
                Step::Write { data, .. } | Step::Append(data) if data.is_empty() => {}
                Step::Write { offset, data } => self.write_bytes(*offset, data),
                Step::Append(data) => self.write_bytes(self.size, data),
                Step::Zero { offset, length } => {
                    let bytes = *offset..self.size.min(offset.saturating_add(*length));
                    self.lower_written_size(&bytes);
                    self.replace_bytes(bytes, None)
                }
                // Bytes past the end are zeros in the tree, so that a later extension needs no write.
                Step::SetSize(size) => {
                    self.is_truncation |= *size < self.old_size;
                    self.replace_bytes(*size..self.size, None)
                }
                Step::Restore(root) => {
                    self.replaced_staged_bytes = self.old_size;
                    self.written_size = root.written_size.unwrap_or(root.size);
                    self.staged_changes.push(Change { node: NodeId::ROOT, hash: root.tree_root });
                }
                Step::Staged { changes, end, data_end } => {
                    let bytes = locate_staged_bytes(changes, *end, self.get_segment_bytes());
                    self.remove_extents(&bytes);
                    self.replaced_staged_bytes +=
                        bytes.end.min(self.old_size).saturating_sub(bytes.start);
                    self.staged_changes.extend(changes);
                    self.lower_written_size(&bytes);
                    self.written_size = self.written_size.max(*data_end);
                }
            }
            self.size = step.compute_size(self.size);
            self.written_size = self.written_size.min(self.size);
        }
    }

    /// Replaces `old_byte_count` bytes of encoded extended attributes with `data`, after all edits.
    pub(super) fn replace_extended_attributes(&mut self, old_byte_count: u32, data: Bytes) {
        self.replaces_extended_attributes = old_byte_count > 0 && self.old_size > 0;
        let byte_count = data.len() as u64;
        let [end, old_end] = [byte_count, old_byte_count.into()]
            .map(|count| locate_extended_attributes(&self.encoding, count).end);
        let freed_nodes = SegmentRange::new(end.min(old_end), old_end).list_covering_nodes();
        self.staged_changes
            .extend(freed_nodes.into_iter().map(|node| Change { node, hash: Hash::HOLE }));
        self.replace_bytes(
            EXTENDED_ATTRIBUTE_OFFSET..EXTENDED_ATTRIBUTE_OFFSET + byte_count,
            Some(data),
        );
    }

    fn write_bytes(&mut self, offset: u64, data: &Bytes) {
        let end = offset + data.len() as u64;
        self.written_size = self.written_size.max(end);
        self.replace_bytes(offset..end, Some(data.clone()));
    }

    /// Follows the removal of `bytes`.
    fn lower_written_size(&mut self, bytes: &Range<u64>) {
        if bytes.end >= self.written_size {
            self.written_size = self.written_size.min(bytes.start);
        }
    }

    fn remove_extents(&mut self, bytes: &Range<u64>) {
        if !bytes.is_empty() {
            self.extents.remove(bytes.clone());
        }
    }

    fn replace_bytes(&mut self, bytes: Range<u64>, data: Option<Bytes>) {
        if !bytes.is_empty() {
            self.extents.insert(bytes.clone(), data.map(|data| (bytes.start, data)));
        }
    }

    /// Iterates over the parts of the extents that are inside `bytes`.
    fn list_overlaps(&self, bytes: Range<u64>) -> impl Iterator<Item = (Range<u64>, &Source)> {
        (self.extents.overlapping(bytes.clone())).map(move |(extent, source)| {
            (bytes.start.max(extent.start)..bytes.end.min(extent.end), source)
        })
    }

    fn locate_segments(&self, segments: SegmentRange) -> Range<u64> {
        segments.start * self.get_segment_bytes()..segments.end * self.get_segment_bytes()
    }

    fn keeps_old_bytes(&self, segment: u64) -> bool {
        let bytes = self.locate_segments(SegmentRange::new(segment, segment + 1));
        let old_bytes = bytes.start..bytes.end.min(self.old_size).max(bytes.start);
        let replaced: u64 = self
            .list_overlaps(old_bytes.clone())
            .map(|(overlap, _)| overlap.end - overlap.start)
            .sum();
        replaced < old_bytes.end - old_bytes.start
    }

    /// Decides which segments are rewritten and which become holes.
    pub(super) fn compute_layout(&self) -> Layout {
        let (mut layout, mut touched) = (Layout::default(), Vec::new());
        for (extent, source) in self.extents.iter() {
            let segments = self.encoding.locate_bytes(extent.start, extent.end);
            extend_runs(&mut touched, segments);
            for (position, edge) in [segments.start, segments.end - 1].into_iter().enumerate() {
                if layout.partial_segments.last() != Some(&edge) && self.keeps_old_bytes(edge) {
                    layout.partial_segments.push(edge);
                    extend_runs(&mut layout.data_runs, SegmentRange::new(edge, edge + 1));
                }
                if position == 0 && source.is_some() {
                    extend_runs(&mut layout.data_runs, segments);
                }
            }
        }
        // Every other touched segment is all zeros. Past the old end it is a hole already.
        let old_segments =
            SegmentRange::new(0, self.encoding.count_segments(self.old_size).min(SEGMENT_LIMIT));
        let mut data_runs = layout.data_runs.iter().peekable();
        let mut holes = Vec::new();
        for mut range in touched {
            while let Some(run) = data_runs.next_if(|run| run.start < range.end) {
                holes.push(SegmentRange::new(range.start, run.start));
                range.start = run.end;
            }
            holes.push(range);
        }
        let hole_nodes = holes
            .iter()
            .filter_map(|hole| hole.intersect(old_segments))
            .flat_map(|hole| hole.list_covering_nodes());
        let punch_node = |node: NodeId| Change { node, hash: Hash::HOLE };
        layout.ready_changes =
            hole_nodes.map(punch_node).chain(self.staged_changes.iter().copied()).collect();
        layout
    }

    /// Returns the new plaintext of `segments`, given the old plaintext of the partial ones.
    pub(super) fn build_plaintext(
        &self,
        segments: SegmentRange,
        old_segments: &BTreeMap<u64, Bytes>,
    ) -> Bytes {
        let bytes = self.locate_segments(segments);
        let to_positions = |range: &Range<u64>, origin: u64| {
            (range.start - origin) as usize..(range.end - origin) as usize
        };
        if let Some((overlap, Some((start, data)))) = self.list_overlaps(bytes.clone()).next()
            && overlap == bytes
        {
            return data.slice(to_positions(&overlap, *start));
        }
        let mut plaintext = vec![0; (bytes.end - bytes.start) as usize];
        for (segment, old) in old_segments.range(segments.start..segments.end) {
            plaintext[(segment - segments.start) as usize * old.len()..][..old.len()]
                .copy_from_slice(old);
        }
        for (overlap, source) in self.list_overlaps(bytes.clone()) {
            let target = &mut plaintext[to_positions(&overlap, bytes.start)];
            match source {
                Some((start, data)) => {
                    target.copy_from_slice(&data[to_positions(&overlap, *start)])
                }
                None => target.fill(0),
            }
        }
        plaintext.into()
    }
}
