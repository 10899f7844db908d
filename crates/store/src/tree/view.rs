//! Reads of one immutable tree: ranges, hashes and scrubbing.

use std::sync::Arc;

use truckee_format::{
    Encoding, Hash, NodeId, RangeData, SegmentRange, ShareIndex, TREE_HEIGHT,
    compute_segment_hashes,
};

use super::link::find_covering_level;
use super::{Content, Geometry, Link, Location, Tile, Tree};
use crate::error::{check_limit, check_node};
use crate::reader::Reader;
use crate::{MAX_NODE_COUNT, MAX_READ_BYTES, MAX_READ_SEGMENTS, Result, StoreError};

/// One call has at most this many bytes of groups in memory at a time.
const BATCH_BYTES: usize = 2 << 20;

/// Loads the tiles and groups of one share.
#[derive(Clone)]
pub(crate) struct TreeReader {
    pub reader: Reader,
    pub geometry: Geometry,
}

impl TreeReader {
    /// Returns `None` if the tile is damaged.
    pub async fn load_tile(
        &self,
        level: u8,
        hash: Hash,
        location: Location,
    ) -> Result<Option<Arc<Tile>>> {
        let (pointer, height) = (location.get_tile_pointer(), self.geometry.get_tile_height(level));
        let is_expected =
            |tile: &Arc<Tile>| tile.get_top_hash() == hash && tile.count_children() == 1 << height;
        if let Some(tile) = self.reader.get_cached_block(pointer.address)?.filter(is_expected) {
            return Ok(Some(tile));
        }
        let kind = self.geometry.get_tile_kind(level);
        let stored = Box::pin(self.reader.read_block(kind, pointer)).await?;
        let tile = stored.map(|stored| Arc::new(Tile::from_stored(self.geometry, level, stored)));
        Ok(tile.filter(is_expected).inspect(|tile| {
            self.reader.cache_block(pointer.address, tile.clone(), tile.measure_memory());
        }))
    }

    /// Returns the links to the two children of `node`, which is above the group level.
    pub(super) async fn get_children(&self, node: NodeId, link: &Link) -> Result<[Link; 2]> {
        self.split_content(node, link.hash, link.get_content()).await
    }

    /// Like [`Self::get_children`], given the link's hash and content.
    pub(super) async fn split_content(
        &self,
        node: NodeId,
        hash: Hash,
        content: Content,
    ) -> Result<[Link; 2]> {
        match content {
            Content::Hole => Ok(Default::default()),
            Content::Branch(children) => Ok(children),
            Content::InTile(tile, index) => Ok(tile.get_children(index)),
            Content::Stored(location) => {
                let tile = self.load_tile(node.level, hash, location).await?;
                Ok(tile.ok_or(StoreError::Damaged { node })?.get_children(1))
            }
            Content::Lost | Content::Group(_) => Err(StoreError::Damaged { node }),
        }
    }

    pub(super) fn get_batch_length(&self) -> usize {
        (BATCH_BYTES / self.geometry.get_group_bytes()).max(1)
    }

    /// Returns the links to `targets`, or to their groups if they are smaller. It reads no group.
    pub(super) async fn find_links(&self, tree: &Tree, targets: &[NodeId]) -> Result<Vec<Link>> {
        let group_level = self.geometry.get_group_level();
        // The ancestors of the previous target with their children. Neighbours share a path.
        let mut path: Vec<(NodeId, [Link; 2])> = Vec::with_capacity(tree.level.into());
        let mut links = Vec::with_capacity(targets.len());
        for &target in targets {
            let target =
                if target.level < group_level { self.geometry.find_group(target) } else { target };
            if target.get_segments().start >> tree.level > 0 {
                links.push(Link::default());
                continue;
            }
            let get_ancestor =
                |level: u8| NodeId { level, index: target.index >> (level - target.level) };
            let is_ancestor =
                |node: NodeId| node.level > target.level && node == get_ancestor(node.level);
            while path.pop_if(|(node, _)| !is_ancestor(*node)).is_some() {}
            links.push(loop {
                let (node, link) = match path.last() {
                    None if target.level >= tree.level => break tree.build_ancestor(target.level),
                    None => (tree.get_top_node(), &tree.top),
                    Some((parent, children)) => {
                        let node = get_ancestor(parent.level - 1);
                        (node, &children[node.index as usize % 2])
                    }
                };
                if node == target {
                    break link.clone();
                }
                let children = self.get_children(node, link).await?;
                path.push((node, children));
            });
        }
        Ok(links)
    }

    /// Returns the hashes of `targets`. It reads nothing under a target that is a group or larger.
    pub async fn find_hashes(&self, tree: &Tree, targets: &[NodeId]) -> Result<Vec<Hash>> {
        let links = self.find_links(tree, targets).await?;
        let mut hashes: Vec<Hash> = links.iter().map(|link| link.hash).collect();
        // The groups that contain targets, and the indexes of the targets in each.
        let (mut groups, mut members) = (Vec::<(NodeId, Link)>::new(), Vec::<Vec<usize>>::new());
        for (index, (target, link)) in targets.iter().zip(links).enumerate() {
            if target.level < self.geometry.get_group_level() && !link.hash.is_hole() {
                let node = self.geometry.find_group(*target);
                if groups.last().is_none_or(|last| last.0 != node) {
                    groups.push((node, link));
                    members.push(Vec::new());
                }
                members[groups.len() - 1].push(index);
            }
        }
        let mut members = members.into_iter();
        for batch in groups.chunks(self.get_batch_length()) {
            let loaded = self.load_groups(batch, None).await?;
            for ((&(node, _), group), indexes) in
                batch.iter().zip(loaded.verify_groups()).zip(&mut members)
            {
                let group = group.as_ref().ok_or(StoreError::Damaged { node })?;
                indexes
                    .into_iter()
                    .for_each(|index| hashes[index] = group.get_hash(targets[index]));
            }
        }
        Ok(hashes)
    }
}

/// One version of a share, which can be read without the share's lock.
///
/// Use it at once and drop it. A checkpoint waits a second for it, and then makes its reads fail
/// with [`StoreError::Busy`]. Its futures are ready at their first poll if the data is cached.
pub struct TreeView {
    pub(crate) reader: TreeReader,
    pub(crate) tree: Tree,
    pub(crate) encoding: Encoding,
    pub(crate) share_index: ShareIndex,
}

impl TreeView {
    /// Makes the view read the disk even if a cache has the content.
    pub fn skip_cache(mut self) -> Self {
        self.reader.reader = self.reader.reader.skip_cache();
        self
    }

    /// Returns the lowest group or tile with index 0 that contains both the tree and `range`.
    fn build_top(&self, range: SegmentRange) -> (NodeId, Link) {
        let level = find_covering_level(range.end).max(self.tree.level);
        let level = self.reader.geometry.find_stored_level(level);
        (NodeId { level, index: 0 }, self.tree.build_ancestor(level))
    }

    /// Returns the leaves of `range` and their proof, and the records if `include_records`.
    ///
    /// Records are not rehashed: the reader verifies them, and `find_damage` finds rot.
    pub async fn read_range(self, range: SegmentRange, include_records: bool) -> Result<RangeData> {
        let segment_count = range.end.saturating_sub(range.start);
        check_limit("the range's segment count", segment_count, MAX_READ_SEGMENTS)?;
        let Some(range) = range.intersect(NodeId::ROOT.get_segments()) else {
            let siblings = vec![self.tree.compute_root_hash()];
            return Ok(RangeData { siblings, ..RangeData::default() });
        };
        let (geometry, top) = (self.reader.geometry, self.build_top(range));
        let (mut siblings, mut right_siblings) = (Vec::with_capacity(40), Vec::with_capacity(24));
        let (mut groups, mut stack) = (Vec::new(), Vec::with_capacity(usize::from(top.0.level)));
        let upper_level_count = usize::from(TREE_HEIGHT - top.0.level);
        stack.push(top);
        while let Some((node, link)) = stack.pop() {
            if node.get_segments().end <= range.start {
                siblings.push(link.hash);
            } else if node.get_segments().start >= range.end {
                right_siblings.push(link.hash);
            } else if node.level == geometry.get_group_level() {
                groups.push((node, link));
            } else {
                let overlaps = node
                    .get_children()
                    .map(|child| child.get_segments().intersect(range).is_some());
                let content = link.select_content(|side| overlaps[side]);
                let children = self.reader.split_content(node, link.hash, content).await?;
                stack.extend(node.get_children().into_iter().zip(children).rev());
            }
        }
        let stored_count: u64 = groups.iter().map(|(_, link)| u64::from(link.record_count)).sum();
        let record_count = if include_records { stored_count.min(segment_count) } else { 0 };
        let byte_count = record_count as usize * geometry.get_record_bytes();
        let mut records = Vec::with_capacity(byte_count.min(MAX_READ_BYTES));
        let mut leaves = Vec::with_capacity(segment_count as usize);
        for batch in groups.chunks(self.reader.get_batch_length()) {
            let loaded = self.reader.load_groups(batch, include_records.then_some(range)).await?;
            for (&(node, _), group) in batch.iter().zip(loaded.verify_groups()) {
                let group = group.as_ref().ok_or(StoreError::Damaged { node })?;
                let whole = node.get_segments();
                let part = whole.intersect(range).expect("the group overlaps the range");
                for (start, end) in [(whole.start, part.start), (part.end, whole.end)] {
                    let nodes = SegmentRange::new(start, end).list_covering_nodes();
                    siblings.extend(nodes.into_iter().map(|node| group.get_hash(node)));
                }
                for segment in part.start..part.end {
                    leaves.push(group.get_hash(NodeId::from_segment(segment)));
                    if include_records {
                        records.extend_from_slice(group.get_record(segment));
                    }
                }
                check_limit("the range's record byte count", records.len() as u64, MAX_READ_BYTES)?;
            }
        }
        siblings.extend(right_siblings);
        siblings.resize(siblings.len() + upper_level_count, Hash::HOLE);
        Ok(RangeData { leaves, siblings, records: records.into() })
    }

    /// Returns the hash of each of `nodes`. The hash of a damaged node itself is readable.
    pub async fn get_node_hashes(self, nodes: &[NodeId]) -> Result<Vec<Hash>> {
        check_limit("the node count", nodes.len() as u64, MAX_NODE_COUNT)?;
        nodes.iter().try_for_each(|node| check_node(*node))?;
        self.reader.find_hashes(&self.tree, nodes).await
    }

    /// Returns the number of records under `node`, or in its group if it is smaller. It reads none.
    pub async fn count_records(self, node: NodeId) -> Result<usize> {
        check_node(node)?;
        Ok(self.reader.find_links(&self.tree, &[node]).await?[0].record_count as usize)
    }

    /// Returns whether a part of `node` has only a hash, or a damaged tile. It reads no records.
    pub async fn has_lost_content(self, node: NodeId) -> Result<bool> {
        check_node(node)?;
        let search = async {
            let link = self.reader.find_links(&self.tree, &[node]).await?.swap_remove(0);
            let mut stack = vec![(node, link)];
            while let Some((node, link)) = stack.pop() {
                match link.get_content() {
                    Content::Lost => return Ok(true),
                    Content::Hole => {}
                    _ if node.level <= self.reader.geometry.get_group_level() => {}
                    content => {
                        let children = self.reader.split_content(node, link.hash, content).await?;
                        stack.extend(node.get_children().into_iter().zip(children));
                    }
                }
            }
            Ok(false)
        };
        match search.await {
            Err(StoreError::Damaged { .. }) => Ok(true),
            result => result,
        }
    }

    /// Rereads and checks the tiles and records of `range`.
    ///
    /// Returns the damaged nodes, ascending and disjoint; they can extend beyond `range`.
    pub async fn find_damage(mut self, range: SegmentRange) -> Result<Vec<NodeId>> {
        self = self.skip_cache();
        let (mut damaged, mut groups) = (Vec::new(), Vec::new());
        let mut stack = vec![(self.tree.get_top_node(), self.tree.top.clone())];
        while damaged.len() < MAX_NODE_COUNT
            && let Some((node, link)) = stack.pop()
        {
            if link.hash.is_hole() || node.get_segments().intersect(range).is_none() {
                continue;
            }
            if node.level == self.reader.geometry.get_group_level() {
                groups.push((node, link));
                if groups.len() == self.reader.get_batch_length() {
                    damaged.extend(self.scrub_groups(&std::mem::take(&mut groups), range).await?);
                }
                continue;
            }
            match self.reader.get_children(node, &link).await {
                Ok(children) => stack.extend(node.get_children().into_iter().zip(children).rev()),
                Err(StoreError::Damaged { node }) => damaged.push(node),
                Err(error) => return Err(error),
            }
        }
        damaged.extend(self.scrub_groups(&groups, range).await?);
        damaged.sort_unstable_by_key(|node| node.get_segments().start);
        damaged.truncate(MAX_NODE_COUNT);
        Ok(damaged)
    }

    pub(super) async fn scrub_groups(
        &self,
        groups: &[(NodeId, Link)],
        range: SegmentRange,
    ) -> Result<Vec<NodeId>> {
        let (loaded, mut damaged) =
            (self.reader.load_groups(groups, Some(range)).await?, Vec::new());
        for (&(node, _), group) in groups.iter().zip(loaded.verify_groups()) {
            let Some(group) = group else {
                damaged.push(node);
                continue;
            };
            let part = node.get_segments().intersect(range).expect("the group overlaps the range");
            let mut segments: Vec<u64> = (part.start..part.end).collect();
            segments.retain(|segment| !group.get_record(*segment).is_empty());
            for run in segments.chunk_by(|left, right| left + 1 == *right) {
                let records: Vec<_> =
                    run.iter().map(|segment| group.get_record(*segment)).collect();
                let (encoding, records) = (&self.encoding, records.concat());
                let hashes = compute_segment_hashes(encoding, self.share_index, run[0], &records);
                let leaves = run.iter().map(|segment| NodeId::from_segment(*segment)).zip(hashes);
                let mismatches = leaves.filter(|(leaf, hash)| group.get_hash(*leaf) != *hash);
                damaged.extend(mismatches.map(|(leaf, _)| leaf));
            }
        }
        Ok(damaged)
    }
}
