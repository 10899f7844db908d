//! Compares the tree functions with a recursive hash over a map of leaves.

use std::collections::BTreeMap;

use proptest::prelude::*;
use truckee_format::{
    Change, Encoding, Hash, NodeId, RangeData, RecordRun, SEGMENT_LIMIT, SegmentRange,
    compute_changes, compute_subtree_hash, fold_tree, hash_children, hash_level, list_siblings,
};

type Model = BTreeMap<u64, Hash>;

fn hash_node(model: &Model, node: NodeId) -> Hash {
    let segments = node.get_segments();
    match model.range(segments.start..segments.end).next() {
        None => Hash::HOLE,
        Some((_, leaf)) if node.level == 0 => *leaf,
        Some(_) => {
            let [left, right] = node.get_children().map(|child| hash_node(model, child));
            hash_children(&left, &right)
        }
    }
}

fn hash_siblings(model: &Model, nodes: impl IntoIterator<Item = NodeId>) -> Vec<Hash> {
    list_siblings(nodes).into_iter().map(|node| hash_node(model, node)).collect()
}

fn generate_leaf() -> impl Strategy<Value = Hash> {
    prop_oneof![Just(Hash::HOLE), (1..=u8::MAX).prop_map(|byte| Hash([byte; 32]))]
}

fn generate_index() -> impl Strategy<Value = u64> {
    prop_oneof![0..300_u64, 0..SEGMENT_LIMIT, SEGMENT_LIMIT - 300..SEGMENT_LIMIT]
}

fn generate_model() -> impl Strategy<Value = Model> {
    prop::collection::btree_map(generate_index(), generate_leaf(), 0..60)
}

proptest! {
    #[test]
    fn level_and_subtree_hashes_equal_the_model(
        leaves in prop::collection::vec(generate_leaf(), 0..200),
    ) {
        let pairs = leaves.as_chunks::<2>().0;
        let expected: Vec<_> = pairs.iter().map(|[left, right]| hash_children(left, right)).collect();
        let mut parents = vec![Hash([1; 32]); pairs.len()];
        hash_level(pairs.as_flattened(), &mut parents);
        prop_assert_eq!(parents, expected);

        let node = NodeId { level: leaves.len().next_power_of_two().ilog2() as u8, index: 0 };
        let model = (0..).zip(leaves.iter().copied()).collect();
        prop_assert_eq!(compute_subtree_hash(&leaves), hash_node(&model, node));
    }

    #[test]
    fn scattered_edits_fold_to_the_new_root(mut model in generate_model(), edits in generate_model()) {
        let changes: Vec<_> = edits
            .iter()
            .map(|(&index, &hash)| Change { node: NodeId::from_segment(index), hash })
            .collect();
        let siblings = hash_siblings(&model, changes.iter().map(|change| change.node));
        model.extend(edits);
        prop_assert_eq!(fold_tree(&changes, &siblings), Some(hash_node(&model, NodeId::ROOT)));
        prop_assert_eq!(fold_tree(&changes, &siblings[1..]), None);
        prop_assert_eq!(fold_tree(&changes, &[&siblings[..], &[Hash::HOLE]].concat()), None);
    }

    #[test]
    fn range_proof_detects_any_changed_hash(
        mut model in generate_model(),
        start in generate_index(),
        mut leaves in prop::collection::vec(generate_leaf(), 0..100),
        corrupted_index: prop::sample::Index,
    ) {
        leaves.truncate((SEGMENT_LIMIT - start) as usize);
        let range = SegmentRange::new(start, start + leaves.len() as u64);
        model.extend((start..).zip(leaves.iter().copied()));
        let siblings = hash_siblings(&model, range.list_covering_nodes());
        let tree_root = hash_node(&model, NodeId::ROOT);
        let mut data = RangeData { leaves, siblings, records: Default::default() };
        prop_assert!(data.proves_leaves(range, &tree_root));

        let mut hashes: Vec<_> = data.leaves.iter_mut().chain(&mut data.siblings).collect();
        corrupted_index.get_mut(&mut hashes).0[0] ^= 1;
        prop_assert!(!data.proves_leaves(range, &tree_root));
    }

    #[test]
    fn covering_nodes_partition_the_range(first in generate_index(), second in generate_index()) {
        let range = SegmentRange::new(first.min(second), first.max(second));
        let nodes = range.list_covering_nodes();
        prop_assert!(nodes.len() <= 58);
        let mut next_segment = range.start;
        for segments in nodes.iter().map(NodeId::get_segments) {
            prop_assert_eq!(segments.start, next_segment);
            next_segment = segments.end;
        }
        prop_assert_eq!(next_segment, range.end);
    }
}

#[test]
fn unordered_and_overlapping_changes_do_not_fold() {
    let [first, second] = [0, 1].map(NodeId::from_segment);
    let parent = NodeId { level: 1, index: 0 };
    for nodes in [[second, first], [first, first], [parent, second], [first, parent]] {
        let changes = nodes.map(|node| Change { node, hash: Hash([1; 32]) });
        for sibling_count in 0..70 {
            assert_eq!(fold_tree(&changes, &vec![Hash::HOLE; sibling_count]), None);
        }
    }
}

#[test]
fn a_tree_of_holes_is_a_hole() {
    let changes = compute_changes(3, &[Hash::HOLE; 100]);
    let siblings = hash_siblings(&Model::new(), changes.iter().map(|change| change.node));
    assert_eq!(fold_tree(&changes, &siblings), Some(Hash::HOLE));
}

#[test]
fn range_arithmetic_holds_at_the_limits() {
    let (encoding, range) = (Encoding::default(), SegmentRange::new(5, 10));
    assert_eq!(Vec::from_iter(range.split_into_chunks(u64::MAX)), [range]);
    assert_eq!(range.split_into_chunks(2).last(), Some(SegmentRange::new(9, 10)));
    assert_eq!(range.intersect(SegmentRange::new(10, 12)), None);
    assert_eq!(NodeId { level: 2, index: 1 }.list_descendants(u8::MAX).count(), 4);
    assert_eq!(encoding.locate_bytes(4095, 4097), SegmentRange::new(0, 2));
    assert_eq!(encoding.locate_bytes(4096, 8192), SegmentRange::new(1, 2));

    let get_segments = |first_segment, length| {
        RecordRun { first_segment, records: vec![0; length].into() }.get_segments(&encoding)
    };
    assert_eq!(get_segments(5, 5 * encoding.record_bytes()), Some(range));
    assert_eq!(get_segments(5, encoding.record_bytes() + 1), None);
    assert_eq!(get_segments(SEGMENT_LIMIT, encoding.record_bytes()), None);
    assert_eq!(get_segments(u64::MAX, encoding.record_bytes()), None);
}
