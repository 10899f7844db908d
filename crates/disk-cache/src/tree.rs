//! The stored branches of a hash tree: the two child hashes of each inner node, in preorder.
//!
//! So the branches within a range are contiguous. One counts only if it hashes to the value that its
//! parent has, and an edit therefore invalidates only its own path.

use std::collections::BTreeMap;
use std::io;

use truckee_format::{Change, Hash, NodeId, TREE_HEIGHT, hash_children, list_siblings};

use crate::sparse_file::SparseFile;

const BRANCH_BYTES: usize = 2 * size_of::<Hash>();
/// The branches that one read of the disk returns.
const PAGE_BRANCH_COUNT: u64 = 64;

#[derive(Clone, Copy)]
pub(crate) struct Branch {
    pub(crate) level: u8,
    pub(crate) hash: Hash,
    pub(crate) children: [Hash; 2],
}

/// Branches by [`compute_branch_index`].
pub(crate) type Branches = BTreeMap<u64, Branch>;

/// Returns the number of inner nodes that precede `node` in preorder.
pub(crate) fn compute_branch_index(node: NodeId) -> u64 {
    let first_segment = node.get_segments().start;
    first_segment + u64::from(TREE_HEIGHT - node.level) - u64::from(first_segment.count_ones())
}

/// Returns the branches above the ascending `subtrees`, which `siblings` prove.
pub(crate) fn compute_branches(mut subtrees: Vec<Change>, siblings: &[Hash]) -> Branches {
    let nodes = list_siblings(subtrees.iter().map(|subtree| subtree.node));
    subtrees.extend(nodes.into_iter().zip(siblings).map(|(node, &hash)| Change { node, hash }));
    subtrees.sort_by_key(|subtree| subtree.node.get_segments().start);
    let mut branches = Branches::new();
    fold_subtree(NodeId::ROOT, &mut &subtrees[..], &mut branches);
    branches
}

/// Returns the hash of `node`, and consumes the `subtrees` that cover it.
fn fold_subtree(node: NodeId, subtrees: &mut &[Change], branches: &mut Branches) -> Hash {
    if let [first, rest @ ..] = *subtrees
        && first.node == node
    {
        *subtrees = rest;
        return first.hash;
    }
    let children = node.get_children().map(|child| fold_subtree(child, subtrees, branches));
    let hash = hash_children(&children[0], &children[1]);
    branches.insert(compute_branch_index(node), Branch { level: node.level, hash, children });
    hash
}

pub(crate) fn write_branches(mut file: SparseFile, branches: &Branches) -> io::Result<()> {
    let branches = Vec::from_iter(branches);
    branches.chunk_by(|first, second| first.0 + 1 == *second.0).try_for_each(|run| {
        let hashes = Vec::from_iter(run.iter().flat_map(|(_, it)| it.children.map(|hash| hash.0)));
        file.write_bytes(run[0].0 * BRANCH_BYTES as u64, hashes.as_flattened())
    })
}

/// Reads branches, and keeps the last page, which suits a traversal in preorder.
pub(crate) struct BranchReader {
    file: SparseFile,
    page: Option<(u64, Vec<u8>)>,
}

impl BranchReader {
    pub(crate) fn new(file: SparseFile) -> Self {
        Self { file, page: None }
    }

    /// Returns the stored children of `node` if they yield `hash`.
    pub(crate) fn find_children(&mut self, node: NodeId, hash: Hash) -> Option<[Hash; 2]> {
        let index = compute_branch_index(node);
        let first_index = index - index % PAGE_BRANCH_COUNT;
        self.page.take_if(|page| page.0 != first_index);
        let (_, page) = self.page.get_or_insert_with(|| {
            let page_bytes = PAGE_BRANCH_COUNT as usize * BRANCH_BYTES;
            (first_index, self.file.read_bytes(first_index * BRANCH_BYTES as u64, page_bytes))
        });
        let hashes = &page.as_chunks().0[2 * (index - first_index) as usize..];
        let children = [Hash(hashes[0]), Hash(hashes[1])];
        (hash_children(&children[0], &children[1]) == hash).then_some(children)
    }
}
