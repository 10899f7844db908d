//! The subtrees that an upload has covered so far, in memory that grows with the tree's height.

use truckee_format::{Change, Hash, NodeId, SegmentRange, hash_children};

/// Ascending changes without gaps. Siblings are joined.
#[derive(Clone)]
pub(crate) struct ChangeList {
    pub(crate) changes: Vec<Change>,
    /// The segment after the last one that is covered.
    pub(crate) end_segment: u64,
}

impl ChangeList {
    pub(crate) fn new(first_segment: u64) -> Self {
        Self { changes: Vec::new(), end_segment: first_segment }
    }

    /// Appends `changes`, and fills the gaps before them with holes.
    pub(crate) fn append_changes(&mut self, changes: &[Change]) {
        for change in changes {
            self.append_holes(change.node.get_segments().start);
            self.push_change(*change);
        }
    }

    /// Covers the segments before `end_segment` with holes.
    pub(crate) fn append_holes(&mut self, end_segment: u64) {
        for node in SegmentRange::new(self.end_segment, end_segment).list_covering_nodes() {
            self.push_change(Change { node, hash: Hash::HOLE });
        }
    }

    /// Returns the root of the tree with holes after the list, which must begin at segment 0.
    pub(crate) fn compute_tree_root(&self) -> Hash {
        let mut list = self.clone();
        list.append_holes(NodeId::ROOT.get_segments().end);
        list.changes[0].hash
    }

    fn push_change(&mut self, mut change: Change) {
        self.end_segment = change.node.get_segments().end;
        let is_left_sibling = |left: &Change, right: &Change| {
            left.node.level == right.node.level
                && left.node.index.is_multiple_of(2)
                && left.node.index + 1 == right.node.index
        };
        while let Some(left) = self.changes.pop_if(|left| is_left_sibling(left, &change)) {
            let node = NodeId { level: left.node.level + 1, index: left.node.index / 2 };
            change = Change { node, hash: hash_children(&left.hash, &change.hash) };
        }
        self.changes.push(change);
    }
}
