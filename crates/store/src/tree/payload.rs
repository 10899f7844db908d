//! The subtrees that a mutation adds. They get a path to a common top only if a checkpoint stores them.

use std::sync::Arc;

use truckee_format::{Change, NodeId};

use super::{Content, Geometry, Link, Tree};
use crate::{Result, StoreError};

#[derive(Clone)]
pub(crate) enum PayloadTree {
    /// Groups or larger nodes that were built in memory, in ascending order.
    Subtrees(Geometry, Arc<[(NodeId, Link)]>),
    /// It has holes everywhere else.
    Whole(Tree),
}

impl Default for PayloadTree {
    fn default() -> Self {
        Self::Whole(Tree::default())
    }
}

impl PayloadTree {
    /// Builds the subtree or the group of each of `changes`, if `groups` have their hashes. The changes
    /// ascend, and cover all records of the groups.
    pub fn from_groups(
        geometry: Geometry,
        changes: &[Change],
        groups: &[(NodeId, Link)],
    ) -> Result<Self> {
        let mut subtrees = Vec::<(NodeId, Link)>::new();
        for &Change { node, hash } in changes {
            let is_partial = node.level < geometry.get_group_level();
            let top = if is_partial { geometry.find_group(node) } else { node };
            let [start, end] = [top.get_segments().start, top.get_segments().end]
                .map(|bound| groups.partition_point(|group| group.0.get_segments().start < bound));
            let link = Link::from_subtrees(top, &groups[start..end]);
            let actual_hash = match is_partial.then(|| link.get_content()) {
                Some(Content::Group(group)) => group.compute_hash(node),
                // Only replay has stored groups, and it reads no records.
                Some(Content::Stored(_)) => hash,
                _ => link.hash,
            };
            if actual_hash != hash {
                return Err(StoreError::PayloadMismatch { node });
            }
            if start < end && subtrees.last().is_none_or(|last| last.0 != top) {
                subtrees.push((top, link));
            }
        }
        Ok(Self::Subtrees(geometry, subtrees.into()))
    }

    pub fn count_records(&self) -> u64 {
        match self {
            Self::Subtrees(_, subtrees) => {
                subtrees.iter().map(|next| u64::from(next.1.record_count)).sum()
            }
            Self::Whole(tree) => tree.count_records(),
        }
    }

    pub fn convert_to_tree(&mut self) -> &mut Tree {
        if let Self::Subtrees(geometry, subtrees) = self {
            *self = Self::Whole(Tree::from_subtrees(*geometry, subtrees));
        }
        let Self::Whole(tree) = self else { unreachable!("the payload was converted") };
        tree
    }
}
