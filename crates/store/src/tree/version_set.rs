//! Walks all durable versions of a share together, so that a shared group or tile is read once.

use truckee_format::{NodeId, Version};

use super::{Link, Tree, TreeView};
use crate::{Result, StoreError};

/// The applied and the retained versions of a share. Use it at once, as a [`TreeView`].
pub struct VersionSetView {
    pub(crate) applied_version: Version,
    pub(crate) applied: TreeView,
    pub(crate) retained: Vec<(Version, Tree)>,
}

/// The result of [`VersionSetView::scrub_from`].
#[derive(Debug, Default, PartialEq, Eq)]
pub struct ScrubStep {
    /// Each damaged node, once for each version that refers to it.
    pub damage: Vec<(Version, NodeId)>,
    /// The number of records that were read.
    pub record_count: u64,
    /// The `start_segment` of the next step, or `None` after the last.
    pub next_segment: Option<u64>,
}

/// One stored copy of a node, and the versions that refer to it.
struct Subtree {
    link: Link,
    versions: Vec<Version>,
}

/// Adds `link` to the distinct `subtrees` of its node, unless it is a hole.
fn add_subtree(subtrees: &mut Vec<Subtree>, link: Link, versions: &[Version]) {
    match subtrees.iter_mut().find(|subtree| subtree.link.has_same_storage(&link)) {
        Some(subtree) => subtree.versions.extend(versions),
        None if link.hash.is_hole() => {}
        None => subtrees.push(Subtree { link, versions: versions.to_vec() }),
    }
}

/// A depth-first walk, in ascending order, over the nodes that end after `start_segment`.
struct Walk<'a> {
    view: &'a TreeView,
    start_segment: u64,
    stack: Vec<(NodeId, Vec<Subtree>)>,
    /// The nodes whose children could not be read.
    damage: Vec<(Version, NodeId)>,
}

impl<'a> Walk<'a> {
    fn new(set: &'a VersionSetView, start_segment: u64) -> Self {
        let trees = set.retained.iter().map(|(version, tree)| (*version, tree));
        let trees = trees.chain([(set.applied_version, &set.applied.tree)]);
        let level = trees.clone().map(|(_, tree)| tree.level).max().unwrap_or(0);
        let (level, mut subtrees) = (set.applied.reader.geometry.find_stored_level(level), vec![]);
        for (version, tree) in trees {
            add_subtree(&mut subtrees, tree.build_ancestor(level), &[version]);
        }
        let stack = vec![(NodeId { level, index: 0 }, subtrees)];
        Self { view: &set.applied, start_segment, stack, damage: Vec::new() }
    }

    fn pop_node(&mut self) -> Option<(NodeId, Vec<Subtree>)> {
        std::iter::from_fn(|| self.stack.pop()).find(|(node, subtrees)| {
            !subtrees.is_empty() && node.get_segments().end > self.start_segment
        })
    }

    async fn push_children(&mut self, node: NodeId, subtrees: Vec<Subtree>) -> Result<()> {
        let mut children = [Vec::new(), Vec::new()];
        for Subtree { link, versions } in subtrees {
            match self.view.reader.get_children(node, &link).await {
                Ok(links) => (children.iter_mut().zip(links))
                    .for_each(|(subtrees, link)| add_subtree(subtrees, link, &versions)),
                Err(StoreError::Damaged { node }) => {
                    self.damage.extend(versions.into_iter().map(|version| (version, node)));
                }
                Err(error) => return Err(error),
            }
        }
        self.stack.extend(node.get_children().into_iter().zip(children).rev());
        Ok(())
    }
}

impl VersionSetView {
    /// Rereads and checks the tiles and records of all versions from `start_segment` on, until it has
    /// read about `max_record_count` records or found as many damaged nodes.
    pub async fn scrub_from(
        mut self,
        start_segment: u64,
        max_record_count: u64,
    ) -> Result<ScrubStep> {
        self.applied = self.applied.skip_cache();
        let (mut walk, reader) = (Walk::new(&self, start_segment), &self.applied.reader);
        let mut step = ScrubStep::default();
        // Each batch has at most one copy of a node, so a damaged node identifies its versions.
        let mut batches: Vec<Vec<(NodeId, Subtree)>> = Vec::new();
        while let Some((node, subtrees)) = walk.pop_node() {
            let start = node.get_segments().start;
            if start > start_segment
                && step.record_count + walk.damage.len() as u64 >= max_record_count
            {
                step.next_segment = Some(start);
                break;
            }
            if node.level > reader.geometry.get_group_level() {
                walk.push_children(node, subtrees).await?;
                continue;
            }
            batches.resize_with(batches.len().max(subtrees.len()), Vec::new);
            for (batch, subtree) in batches.iter_mut().zip(subtrees) {
                step.record_count += u64::from(subtree.link.record_count.max(1));
                batch.push((node, subtree));
            }
        }
        step.damage = walk.damage;
        for batch in batches.iter().flat_map(|batch| batch.chunks(reader.get_batch_length())) {
            let groups: Vec<_> = batch.iter().map(|(node, it)| (*node, it.link.clone())).collect();
            for node in self.applied.scrub_groups(&groups, NodeId::ROOT.get_segments()).await? {
                let group = reader.geometry.find_group(node);
                let owners = batch.iter().filter(|it| it.0 == group).flat_map(|it| &it.1.versions);
                step.damage.extend(owners.map(|version| (*version, node)));
            }
        }
        Ok(step)
    }

    /// Counts the distinct records from `start_segment` on that only retained versions refer to, until
    /// it has read about `max_tile_count` tiles. Also returns the next `start_segment`, if any.
    pub(crate) async fn count_retained_records(
        self,
        start_segment: u64,
        max_tile_count: usize,
    ) -> Result<(u64, Option<u64>)> {
        let (mut walk, geometry) = (Walk::new(&self, start_segment), self.applied.reader.geometry);
        let (mut record_count, mut tile_count) = (0, 0);
        while let Some((node, subtrees)) = walk.pop_node() {
            let start = node.get_segments().start;
            let is_tile = node.level > geometry.get_group_level()
                && geometry.find_stored_level(node.level) == node.level;
            if is_tile && start > start_segment && tile_count >= max_tile_count {
                return Ok((record_count, Some(start)));
            }
            if node.level == geometry.get_group_level()
                || (subtrees.len() == 1 && start >= start_segment)
            {
                let retained =
                    subtrees.iter().filter(|it| !it.versions.contains(&self.applied_version));
                record_count += retained.map(|it| u64::from(it.link.record_count)).sum::<u64>();
                continue;
            }
            if is_tile {
                tile_count += subtrees.len();
            }
            walk.push_children(node, subtrees).await?;
        }
        Ok((record_count, None))
    }
}
