//! Finds and loads what a graft will read, so that it does not block.

use truckee_format::{Change, NodeId, SegmentRange};

use super::link::split_descendants;
use super::{Content, Geometry, Link, Tile, Tree, TreeView};
use crate::error::check_node;
use crate::reader::Reader;

impl Tree {
    /// Returns whether every tile above the ascending `changes` is in memory.
    pub fn has_cached_tiles(
        &self,
        reader: &Reader,
        geometry: Geometry,
        changes: &[Change],
    ) -> bool {
        let top = self.get_top_node();
        let count =
            changes.partition_point(|next| next.node.get_segments().end <= top.get_segments().end);
        has_cached_tiles((reader, geometry), top, &self.top, &changes[..count])
    }
}

fn has_cached_tiles(
    share: (&Reader, Geometry),
    node: NodeId,
    link: &Link,
    changes: &[Change],
) -> bool {
    let (reader, geometry) = share;
    let group_level = geometry.get_group_level();
    if node.level <= group_level || changes.first().is_none_or(|first| first.node == node) {
        return true;
    }
    let is_lowest_tile = node.level <= geometry.find_stored_level(group_level + 1);
    let visit_children = |links: &[Link; 2]| {
        let (nodes, changes) =
            (node.get_children(), split_descendants(node, changes, |it| it.node));
        is_lowest_tile
            || (0..2).all(|side| has_cached_tiles(share, nodes[side], &links[side], changes[side]))
    };
    let tile = match link.visit_branch(visit_children) {
        Ok(is_cached) => return is_cached,
        Err(Content::InTile(tile, _)) => tile,
        Err(Content::Stored(location)) => {
            match reader.get_cached_block::<Tile>(location.get_address()) {
                Ok(Some(tile)) if tile.get_top_hash() == link.hash => tile,
                _ => return false,
            }
        }
        Err(_) => return true,
    };
    let level = node.level - geometry.get_tile_height(node.level);
    let find_child = |change: &Change| change.node.get_segments().start >> level;
    is_lowest_tile
        || changes.chunk_by(|first, second| find_child(first) == find_child(second)).all(|own| {
            let child = NodeId { level, index: find_child(&own[0]) };
            let link = tile.get_child_link(child.index as usize % tile.count_children());
            own[0].node.level >= level || has_cached_tiles(share, child, &link, own)
        })
}

impl TreeView {
    /// Loads into the cache what replacing `nodes` reads. The mutation itself reports any error.
    pub(crate) async fn prefetch_nodes(self, mut nodes: Vec<NodeId>, includes_groups: bool) {
        nodes.retain(|node| check_node(*node).is_ok());
        if includes_groups {
            drop(self.reader.find_hashes(&self.tree, &nodes).await);
        } else {
            let geometry = self.reader.geometry;
            let tile_level = geometry.find_stored_level(geometry.get_group_level() + 1);
            nodes.dedup_by_key(|node| node.get_segments().start >> tile_level);
            for node in nodes {
                if node.level < tile_level {
                    let start = node.get_segments().start;
                    drop(
                        self.reader
                            .find_groups(&self.tree, SegmentRange::new(start, start + 1), false)
                            .await,
                    );
                } else {
                    drop(self.reader.find_links(&self.tree, &[node]).await);
                }
            }
        }
    }
}
