//! Walks a remote tree from the top, in ascending order and bounded memory.

use truckee_format::{Change, NodeId, SegmentRange, compute_subtree_hash};
use truckee_protocol::{FileRequest, MAX_NODE_COUNT, Reply};

use crate::{FetchError, RemoteFile, TreeSource};

/// The levels that one request descends.
const STEP_DEPTH: u8 = 6;

/// A walk that yields the holes and the leaves under some trusted subtrees.
pub struct TreeWalk<'a> {
    file: &'a RemoteFile,
    source: &'a TreeSource,
    /// The subtrees still to visit, the lowest segments last.
    stack: Vec<Change>,
    /// No step descends past this level, so that the caller sees its nodes.
    group_level: u8,
    /// The level of the subtrees that are yielded in place of their leaves.
    terminal_level: u8,
}

impl<'a> TreeWalk<'a> {
    /// Starts a walk under `subtrees`, which are ascending and disjoint.
    pub fn new(file: &'a RemoteFile, source: &'a TreeSource, mut subtrees: Vec<Change>) -> Self {
        subtrees.reverse();
        Self { file, source, stack: subtrees, group_level: 0, terminal_level: 0 }
    }

    /// Starts a walk of the whole tree.
    pub fn from_root(file: &'a RemoteFile, source: &'a TreeSource) -> Self {
        Self::new(file, source, vec![Change { node: NodeId::ROOT, hash: source.tree_root }])
    }

    /// Makes [`Self::fetch_subtrees`] return the nodes of `level` before any below them.
    pub fn set_group_level(&mut self, level: u8) {
        self.group_level = level;
    }

    /// From now on, yields the nodes of the group level in place of their leaves and holes. A server
    /// must read a group's records to return the hashes inside it.
    pub fn stop_at_groups(&mut self) {
        self.terminal_level = self.group_level;
    }

    fn is_terminal(&self, subtree: &Change) -> bool {
        subtree.node.level <= self.terminal_level || subtree.hash.is_hole()
    }

    fn get_step_depth(&self, NodeId { level, .. }: NodeId) -> u8 {
        STEP_DEPTH.min(if level > self.group_level { level - self.group_level } else { level })
    }

    /// Returns the next holes and leaves, or none at the end.
    ///
    /// `prune` receives each fetched list of subtrees, and removes those that are of no interest.
    pub async fn fetch_next_batch(
        &mut self,
        mut prune: impl FnMut(&mut Vec<Change>),
    ) -> Result<Vec<Change>, FetchError> {
        loop {
            if let Some(batch) = self.take_batch() {
                return Ok(batch);
            }
            let mut subtrees = self.fetch_subtrees().await?;
            prune(&mut subtrees);
            self.resume_with(subtrees);
        }
    }

    /// Like [`Self::fetch_next_batch`], but returns `None` if [`Self::fetch_subtrees`] must come first.
    pub fn take_batch(&mut self) -> Option<Vec<Change>> {
        let count = self.stack.iter().rev().take_while(|subtree| self.is_terminal(subtree)).count();
        (count > 0 || self.stack.is_empty())
            .then(|| self.stack.drain(self.stack.len() - count..).rev().collect())
    }

    /// Fetches the next list of subtrees. Pass those of interest to [`Self::resume_with`].
    pub async fn fetch_subtrees(&mut self) -> Result<Vec<Change>, FetchError> {
        let level = self.stack.last().map_or(0, |subtree| subtree.node.level);
        let next = self.stack.iter().rev().take_while(|subtree| subtree.node.level <= level);
        let count = next.take(MAX_NODE_COUNT >> STEP_DEPTH).count();
        let parents: Vec<_> = self.stack.drain(self.stack.len() - count..).rev().collect();
        self.fetch_descendants(&parents).await
    }

    /// Returns the ascending subtrees that the walk has not visited.
    pub fn into_remaining(self) -> impl Iterator<Item = Change> + use<> {
        self.stack.into_iter().rev()
    }

    /// Makes the walk visit the ascending `subtrees` next.
    pub fn resume_with(&mut self, subtrees: Vec<Change>) {
        self.stack.extend(subtrees.into_iter().rev());
    }

    /// Replaces each of `parents` that is not terminal by its verified descendants.
    async fn fetch_descendants(&self, parents: &[Change]) -> Result<Vec<Change>, FetchError> {
        let list_descendants =
            |parent: &Change| parent.node.list_descendants(self.get_step_depth(parent.node));
        let nodes = parents
            .iter()
            .filter(|parent| !self.is_terminal(parent))
            .flat_map(list_descendants)
            .collect();
        let request =
            FileRequest::GetNodes { view: self.source.view, root: self.source.root.clone(), nodes };
        let validate = |reply| {
            let Reply::Nodes(hashes) = reply else { return None };
            let (mut remaining, mut descendants) = (&hashes[..], Vec::new());
            for parent in parents {
                if self.is_terminal(parent) {
                    descendants.push(*parent);
                    continue;
                }
                let hashes = remaining.split_off(..1 << self.get_step_depth(parent.node))?;
                if compute_subtree_hash(hashes) != parent.hash {
                    return None;
                }
                descendants.extend(
                    list_descendants(parent)
                        .zip(hashes)
                        .map(|(node, hash)| Change { node, hash: *hash }),
                );
            }
            Some(descendants)
        };
        self.file.fetch_from_any(self.source, &request, validate).await
    }
}

/// Groups a walk's batch into single holes and into runs of at most `max_segments` adjacent leaves.
///
/// Each item has the segments, and the node if it is a hole.
pub fn group_leaves(batch: &[Change], max_segments: u64) -> Vec<(SegmentRange, Option<NodeId>)> {
    let mut groups: Vec<(SegmentRange, Option<NodeId>)> = Vec::new();
    for subtree in batch {
        let (segments, hole) =
            (subtree.node.get_segments(), subtree.hash.is_hole().then_some(subtree.node));
        match groups.last_mut() {
            Some((run, None))
                if hole.is_none()
                    && run.end == segments.start
                    && segments.end - run.start <= max_segments =>
            {
                run.end = segments.end;
            }
            _ => groups.push((segments, hole)),
        }
    }
    groups
}
