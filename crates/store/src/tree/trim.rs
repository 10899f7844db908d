//! Frees the disk space under holes, in the background.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{NodeId, SegmentRange, TREE_HEIGHT};

use super::tile::TILE_HEIGHT;
use super::{FileUpdate, Link, Overlay, ShareFiles, Walker};
use crate::{Result, StoreError};

/// A longer list is coarsened, which costs a wider search but loses nothing.
const MAX_TRIM_COUNT: usize = 512;
/// One step visits at most this many nodes.
const STEP_NODE_COUNT: usize = 4096;

/// Subtrees in which holes may still occupy disk space.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct TrimList(Vec<NodeId>);

fn raise_node(node: NodeId, min_level: u8) -> NodeId {
    let level = node.level.max(min_level);
    NodeId { level, index: node.index >> (level - node.level) }
}

impl TrimList {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_node(&mut self, node: NodeId) {
        let node = raise_node(node, TILE_HEIGHT);
        while self.0.last().is_some_and(|last| raise_node(*last, node.level) == node) {
            self.0.pop();
        }
        self.0.push(node);
        if self.0.len() > MAX_TRIM_COUNT {
            for min_level in TILE_HEIGHT..=TREE_HEIGHT {
                self.0.iter_mut().for_each(|node| *node = raise_node(*node, min_level));
                self.0.sort_unstable();
                self.0.dedup();
                if self.0.len() <= MAX_TRIM_COUNT / 2 {
                    break;
                }
            }
        }
    }

    pub fn add_list(&mut self, other: &Self) {
        other.0.iter().for_each(|node| self.add_node(*node));
    }

    /// Punches some of the holes of the overlay's base out of all its layers, and syncs them.
    pub fn punch_holes(&mut self, files: &ShareFiles, overlay: &Overlay) -> Result<()> {
        let mut walker = Walker::new(files, overlay, None);
        let mut ranges = Vec::new();
        for _ in 0..STEP_NODE_COUNT {
            let Some(node) = self.0.pop() else { break };
            match self.visit_node(&mut walker, node, &mut ranges) {
                Ok(()) | Err(StoreError::Damaged { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        for layer in overlay.base.layers.list_layers().filter(|_| !ranges.is_empty()) {
            if files.get_layer_bytes(layer)?.is_none() {
                continue;
            }
            let file = FileUpdate::begin(&files.context, files.open_layer(layer)?)?;
            let punch = |range: &Range<u64>| file.punch_hole(range.start, range.end - range.start);
            if let Err(error) = ranges.iter().try_for_each(punch) {
                tracing::warn!(file_id = %files.file_id, %error, "cannot free the space of holes");
            }
            file.sync_data()?;
        }
        Ok(())
    }

    fn visit_node(
        &mut self,
        walker: &mut Walker,
        node: NodeId,
        ranges: &mut Vec<Range<u64>>,
    ) -> Result<()> {
        let layout = walker.files.get_layout();
        let root = Link::from_base(walker.overlay.base.hash);
        if walker.find_node(root, node)?.hash.is_hole() {
            ranges.extend(layout.locate_node(node));
        } else if node.level > TILE_HEIGHT {
            self.0.extend(node.get_children());
        } else {
            let leaves = walker.read_range(root, node.get_segments(), false)?.leaves;
            let mut start = node.get_segments().start;
            for run in leaves.chunk_by(|first, second| first.is_hole() == second.is_hole()) {
                let segments = SegmentRange::new(start, start + run.len() as u64);
                ranges.extend(run[0].is_hole().then(|| layout.locate_records(segments)));
                start = segments.end;
            }
        }
        Ok(())
    }
}
