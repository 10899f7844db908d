//! Reads without a proof, which need no hash of a tile and only the slots of their range.

use truckee_format::{Hash, NodeId, RangeData, SegmentRange};

use super::{Content, Geometry, GroupMap, Tree, TreeReader, TreeView};
use crate::error::check_limit;
use crate::group_reader::GroupRead;
use crate::{MAX_READ_BYTES, MAX_READ_SEGMENTS, Result, StoreError};

/// Iterates over the descendants of `node` that are `height` levels below it and overlap `range`.
fn list_overlapping(
    node: NodeId,
    height: u8,
    range: SegmentRange,
) -> impl DoubleEndedIterator<Item = NodeId> {
    let part = node.get_segments().intersect(range).expect("the node overlaps the range");
    let level = node.level - height;
    (part.start >> level..=(part.end - 1) >> level).map(move |index| NodeId { level, index })
}

impl TreeReader {
    /// Returns the groups that overlap `range` and are not holes, in ascending order. Each is stored or
    /// dirty. Unless `accepts_maps`, their tiles are cached afterwards.
    pub async fn find_groups(
        &self,
        tree: &Tree,
        range: SegmentRange,
        accepts_maps: bool,
    ) -> Result<Vec<(NodeId, Content)>> {
        let (geometry, mut groups, mut stack) = (self.geometry, Vec::new(), Vec::new());
        if tree.get_top_node().get_segments().intersect(range).is_some() {
            stack.push((tree.get_top_node(), tree.top.clone()));
        }
        while let Some((node, link)) = stack.pop() {
            let overlaps = |child: NodeId| child.get_segments().intersect(range).is_some();
            let (tile, heap_index) = match link
                .select_content(|side| overlaps(node.get_children()[side]))
            {
                Content::Hole => continue,
                Content::Lost => return Err(StoreError::Damaged { node }),
                Content::Branch(children) => {
                    let children = node.get_children().into_iter().zip(children);
                    stack.extend(children.filter(|child| overlaps(child.0)).rev());
                    continue;
                }
                Content::InTile(tile, heap_index) => (tile, heap_index),
                Content::Stored(location) if node.level > geometry.get_group_level() => {
                    if accepts_maps
                        && node.level == geometry.find_stored_level(geometry.get_group_level() + 1)
                        && let Some(map) =
                            self.reader.get_block_summary::<GroupMap>(location.get_address())?
                    {
                        groups.extend(list_mapped_groups(geometry, &map, node, range));
                        continue;
                    }
                    let tile = self.load_tile(node.level, link.hash, location).await?;
                    (tile.ok_or(StoreError::Damaged { node })?, 1)
                }
                content @ (Content::Stored(_) | Content::Group(_)) => {
                    groups.push((node, content));
                    continue;
                }
            };
            if tile.has_lost_nodes() {
                let children = node.get_children().into_iter().zip(tile.get_children(heap_index));
                stack.extend(children.filter(|child| overlaps(child.0)).rev());
                continue;
            }
            for child in list_overlapping(node, geometry.get_tile_height(node.level), range).rev() {
                stack.push((
                    child,
                    tile.get_child_link(child.index as usize % tile.count_children()),
                ));
            }
        }
        Ok(groups)
    }
}

fn list_mapped_groups(
    geometry: Geometry,
    map: &GroupMap,
    node: NodeId,
    range: SegmentRange,
) -> impl Iterator<Item = (NodeId, Content)> {
    let height = geometry.get_tile_height(node.level);
    list_overlapping(node, height, range).map(move |group| {
        (group, Content::Stored(map.get_location(geometry, group.index as usize % (1 << height))))
    })
}

impl TreeView {
    /// Returns the leaves and the records of `range`, without siblings.
    ///
    /// It checks no hash: the reader verifies them against another share's proof.
    pub async fn read_records(self, range: SegmentRange) -> Result<RangeData> {
        let segment_count = range.end.saturating_sub(range.start);
        check_limit("the range's segment count", segment_count, MAX_READ_SEGMENTS)?;
        let Some(range) = range.intersect(NodeId::ROOT.get_segments()) else {
            return Ok(RangeData::default());
        };
        let (geometry, mut reads) = (self.reader.geometry, Vec::<GroupRead>::new());
        let groups = self.reader.find_groups(&self.tree, range, true).await?;
        let mut slots = Vec::with_capacity(
            (segment_count as usize).min(groups.len() * geometry.get_slot_count()),
        );
        for (node, content) in groups {
            let first_segment = node.get_segments().start;
            let part = node.get_segments().intersect(range).expect("the group overlaps the range");
            let indexes =
                (part.start - first_segment) as usize..(part.end - first_segment) as usize;
            for index in indexes.clone() {
                let slot = content.resolve_slot(index).ok_or(StoreError::Damaged { node })?;
                slot.push_group_read(geometry, &indexes, &mut reads);
                slots.extend((!slot.is_hole()).then_some((node, index, slot)));
            }
        }
        let byte_count = slots.len() * geometry.get_record_bytes();
        check_limit("the range's record byte count", byte_count as u64, MAX_READ_BYTES)?;
        let contents = self.reader.reader.read_group_parts(reads).await?;
        let mut leaves = vec![Hash::HOLE; range.count_segments() as usize];
        let mut records = Vec::with_capacity(byte_count);
        for &(node, index, ref slot) in &slots {
            let content = slot.read_content(geometry, index, &contents);
            let (hash, record) =
                content.filter(|(hash, _)| !hash.is_hole()).ok_or(StoreError::Damaged { node })?;
            leaves[(node.get_segments().start + index as u64 - range.start) as usize] = hash;
            records.extend_from_slice(record);
        }
        Ok(RangeData { leaves, siblings: Vec::new(), records: records.into() })
    }
}
