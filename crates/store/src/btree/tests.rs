//! Checks the B+ tree against a map, and its invariants after every batch.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::context::Context;
use crate::log::Log;
use crate::reader::IoMode;
use crate::{MemoryDisk, StoreOptions};

/// A page holds about ten of these keys, so that few entries give several levels.
type Key = [u64; 50];

fn build_key(number: u64) -> Key {
    [number; 50]
}

struct TreeFixture {
    context: Arc<Context>,
    tree: BTree<Key, u64>,
    expected: BTreeMap<Key, u64>,
}

impl TreeFixture {
    fn new() -> Self {
        let (disk, options) = (Arc::new(MemoryDisk::new(1)), StoreOptions::default());
        let log = Log::open(&*disk, &options, 0).unwrap();
        let context = Arc::new(Context::open(disk, options, log).unwrap());
        Self { context, tree: BTree::default(), expected: BTreeMap::new() }
    }

    fn apply_changes(&mut self, changes: impl IntoIterator<Item = (u64, Option<u64>)>) {
        let changes = changes.into_iter().map(|(number, value)| (build_key(number), value));
        let changes = Vec::from_iter(BTreeMap::from_iter(changes));
        for &(key, value) in &changes {
            match value {
                Some(value) => self.expected.insert(key, value),
                None => self.expected.remove(&key),
            };
        }
        Transaction::write_blocks(&self.context, |transaction| {
            self.tree.apply_changes(transaction, &changes).unwrap();
        });
    }

    /// Asserts that the tree has the expected entries, that each child's key is its lowest, and that
    /// exactly its pages are allocated. Returns the depths of the leaves.
    fn verify_tree(&self) -> BTreeSet<usize> {
        let reader = Reader::for_store(&self.context, IoMode::Blocking);
        let (mut depths, mut entries, mut page_bytes) = (BTreeSet::new(), Vec::new(), 0);
        let mut stack = Vec::from_iter(self.tree.root.map(|root| (None, root, 0)));
        while let Some((lowest_key, pointer, depth)) = stack.pop() {
            page_bytes += pointer.get_extent(BlockKind::IndexPage).length;
            let page = run_inline(BTree::<Key, u64>::load_page(&reader, pointer, depth)).unwrap();
            let first_key = match &*page {
                Page::Leaf(own) => {
                    depths.insert(depth);
                    entries.extend_from_slice(own);
                    own[0].0
                }
                Page::Branch(children) => {
                    stack.extend(children.iter().rev().map(|it| (Some(it.0), it.1, depth + 1)));
                    children[0].0
                }
            };
            assert!(lowest_key.is_none_or(|key| key == first_key));
        }
        assert!(entries == Vec::from_iter(self.expected.clone()));
        assert!(run_inline(self.tree.list_entries(&reader, None, usize::MAX)).unwrap() == entries);
        for key in entries.iter().step_by(7).map(|entry| build_key(entry.0[0] + 1)) {
            let expected = self.expected.range(..=key).next_back().map(|it| (*it.0, *it.1));
            assert!(run_inline(self.tree.find_floor_entry(&reader, key)).unwrap() == expected);
        }
        assert_eq!(self.context.metadata.allocator.lock().get_used_bytes(), page_bytes);
        depths
    }
}

#[test]
fn leaves_have_one_depth_under_random_growth_and_shrinkage() {
    for seed in 0..8 {
        let (mut fixture, mut random) = (TreeFixture::new(), ChaCha8Rng::seed_from_u64(seed));
        for step in 0..80 {
            let start = random.random_range(0..3000);
            let numbers = start..start + (1 << random.random_range(0..12));
            let (value, density) = (random.random_bool(0.4).then_some(step), [0.1, 0.99, 1.0]);
            let density = density[random.random_range(0..3)];
            fixture.apply_changes(
                numbers.filter(|_| random.random_bool(density)).map(|number| (number, value)),
            );
            let depths = fixture.verify_tree();
            assert!(depths.len() <= 1 && depths.last() <= Some(&4), "seed {seed}: {depths:?}");
        }
        fixture.apply_changes((0..6000).map(|number| (number, None)));
        assert!(fixture.verify_tree().is_empty());
    }
}

/// Pinned reads beside edits give the table of reference counts this pattern.
#[test]
fn range_that_grows_and_shrinks_beside_kept_keys_does_not_deepen_the_tree() {
    let mut fixture = TreeFixture::new();
    fixture.apply_changes([(0, Some(0))]);
    for round in 0..40 {
        let kept_number = 10_000 - round;
        fixture.apply_changes((1..500).chain([kept_number]).map(|number| (number, Some(round))));
        fixture.apply_changes((1..500).map(|number| (number, None)));
        let depths = fixture.verify_tree();
        // The range alone gives depth 2. Each further level takes five times as many kept keys.
        let max_depth = 2 + (round + 1).ilog(5) as usize;
        assert!(
            depths.len() == 1 && depths.last() <= Some(&max_depth),
            "round {round}: {depths:?}"
        );
    }
    fixture.apply_changes((1..=10_000).map(|number| (number, None)));
    fixture.apply_changes([(0, Some(1))]);
    assert_eq!(fixture.verify_tree(), [0].into());
}

/// Earlier releases left such trees: each level has one leaf and the rest of the tree.
#[test]
fn degenerate_tree_is_readable_and_is_rebalanced_by_a_change() {
    for level_count in [12, 13, 200] {
        let mut fixture = TreeFixture::new();
        Transaction::write_blocks(&fixture.context, |transaction| {
            let mut write_page = |page: Page<Key, u64>| {
                transaction.write_cached_block(BlockKind::IndexPage, page).unwrap()
            };
            let mut top = None;
            for key in (0..=level_count).rev().map(build_key) {
                fixture.expected.insert(key, 0);
                let leaf = (key, write_page(Page::Leaf(vec![(key, 0)])));
                let pointer = top.map(|rest| write_page(Page::Branch(vec![leaf, rest])));
                top = Some((key, pointer.unwrap_or(leaf.1)));
            }
            fixture.tree.root = top.map(|top| top.1);
        });
        assert_eq!(fixture.verify_tree().last(), Some(&(level_count as usize)));
        fixture.apply_changes([(level_count, Some(1))]);
        let depths = fixture.verify_tree();
        assert!(depths.len() == 1 && depths.last() <= Some(&3), "{depths:?}");
    }
}
