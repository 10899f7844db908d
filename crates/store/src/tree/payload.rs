//! The records that a mutation adds. They get a path to a common top only if a checkpoint stores them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use truckee_format::{Change, NodeId};

use super::{Content, Fragment, Geometry, Link, Tree};
use crate::context::Context;
use crate::{Result, StoreError};

/// Both lists ascend, and no group is in both.
#[derive(Default)]
pub(crate) struct PayloadParts {
    /// Groups or larger nodes.
    pub subtrees: Vec<(NodeId, Link)>,
    pub fragments: Vec<Fragment>,
}

impl PayloadParts {
    /// Returns `subtrees` with a group of `generation` for the fragments of each group.
    fn merge_fragments(&self, geometry: Geometry, generation: u64) -> Vec<(NodeId, Link)> {
        let mut subtrees = self.subtrees.clone();
        subtrees.extend(Fragment::build_groups(&self.fragments, geometry, generation));
        subtrees.sort_by_key(|(node, _)| node.get_segments().start);
        subtrees
    }

    /// Returns all parts as groups or larger nodes, in ascending order.
    pub fn into_subtrees(self, context: &Context, geometry: Geometry) -> Vec<(NodeId, Link)> {
        if self.fragments.is_empty() {
            return self.subtrees;
        }
        self.merge_fragments(geometry, context.generation.load(Ordering::Relaxed))
    }
}

#[derive(Clone)]
pub(crate) enum PayloadTree {
    /// They were built in memory.
    Parts(Geometry, Arc<PayloadParts>),
    /// It has holes everywhere else.
    Whole(Tree),
}

impl Default for PayloadTree {
    fn default() -> Self {
        Self::Whole(Tree::default())
    }
}

/// Returns those of the ascending `items` whose node lies under `top`.
pub(super) fn select_descendants<T>(items: &[T], top: NodeId, get_node: fn(&T) -> NodeId) -> &[T] {
    let [start, end] = [top.get_segments().start, top.get_segments().end]
        .map(|bound| items.partition_point(|item| get_node(item).get_segments().start < bound));
    &items[start..end]
}

impl PayloadTree {
    /// Builds the subtree of each of `changes` that is a group or larger, if `parts` has the hashes of
    /// all. The changes ascend, and cover all records of `parts`, whose subtrees are groups.
    pub fn from_parts(
        context: &Context,
        geometry: Geometry,
        changes: &[Change],
        parts: PayloadParts,
    ) -> Result<Self> {
        let (PayloadParts { subtrees: groups, mut fragments }, mut subtrees) =
            (parts, Vec::<(NodeId, Link)>::new());
        for &Change { node, hash } in changes {
            let is_partial = node.level < geometry.get_group_level();
            let top = if is_partial { geometry.find_group(node) } else { node };
            let own_groups = select_descendants(&groups, top, |group| group.0);
            let link = match select_descendants(&fragments, top, |fragment| fragment.group) {
                [] => Link::from_subtrees(top, own_groups),
                own if is_partial && Fragment::compute_hash(own, geometry, node) == hash => {
                    continue;
                }
                _ if is_partial => return Err(StoreError::PayloadMismatch { node }),
                own => {
                    let parts = PayloadParts { subtrees: own_groups.into(), fragments: own.into() };
                    Link::from_subtrees(top, &parts.into_subtrees(context, geometry))
                }
            };
            let actual_hash = match is_partial.then(|| link.get_content()) {
                Some(Content::Group(group)) => group.compute_hash(node),
                // Only replay has stored groups, and it reads no records.
                Some(Content::Stored(_)) => hash,
                _ => link.hash,
            };
            if actual_hash != hash {
                return Err(StoreError::PayloadMismatch { node });
            }
            if !link.hash.is_hole() && subtrees.last().is_none_or(|last| last.0 != top) {
                subtrees.push((top, link));
            }
        }
        fragments.retain(|fragment| {
            let start = fragment.group.get_segments().start;
            let index = subtrees.partition_point(|next| next.0.get_segments().end <= start);
            subtrees.get(index).is_none_or(|next| next.0.get_segments().start > start)
        });
        Ok(Self::Parts(geometry, Arc::new(PayloadParts { subtrees, fragments })))
    }

    pub fn count_records(&self) -> u64 {
        match self {
            Self::Parts(_, parts) => (parts.subtrees.iter())
                .map(|next| u64::from(next.1.record_count))
                .chain(parts.fragments.iter().map(|next| next.records.leaves.len() as u64))
                .sum(),
            Self::Whole(tree) => tree.count_records(),
        }
    }

    /// Replaces the fragments with groups that every checkpoint counts as frozen.
    ///
    /// A share and its snapshot must refer to the same groups. Only then does applying the payload take
    /// its slots from where the checkpoint stores them, as replay does.
    pub fn freeze_fragments(&mut self) {
        if let Self::Parts(geometry, parts) = self
            && !parts.fragments.is_empty()
        {
            let subtrees = parts.merge_fragments(*geometry, 0);
            *parts = Arc::new(PayloadParts { subtrees, fragments: Vec::new() });
        }
    }

    pub fn convert_to_tree(&mut self) -> &mut Tree {
        if let Self::Parts(geometry, parts) = self {
            assert!(parts.fragments.is_empty(), "freeze_fragments must precede convert_to_tree");
            *self = Self::Whole(Tree::from_subtrees(*geometry, &parts.subtrees));
        }
        let Self::Whole(tree) = self else { unreachable!("the payload was converted") };
        tree
    }
}
