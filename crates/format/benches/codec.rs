//! The CPU time of the codec and the tree at 3-of-10 with 4 KiB segments.
//!
//! Run `cargo bench -p truckee-format`. A benchmark's argument is its segment count.

use divan::{Bencher, black_box};
use truckee_format::{
    Change, EncodedSegments, Encoding, Entropy, Hash, NodeId, SegmentCodec, ShareIndex, WriteKey,
    compute_segment_hashes, compute_source_hashes, compute_subtree_hash, fold_tree, list_siblings,
};

const SEGMENT_COUNTS: [usize; 3] = [1, 10, 256];
const DATA_SHARES: [u8; 3] = [0, 1, 2];
const PARITY_SHARES: [u8; 3] = [4, 7, 9];

fn main() {
    divan::Divan::default()
        .min_time(std::time::Duration::from_millis(200))
        .config_with_args()
        .main();
}

struct Fixture {
    codec: SegmentCodec,
    key: WriteKey,
    entropy: Entropy,
    plaintext: Vec<u8>,
    encoded: EncodedSegments,
}

impl Fixture {
    fn new(segment_count: usize) -> Self {
        let entropy = Entropy::from_system();
        let (codec, key) = (SegmentCodec::new(Encoding::default()), WriteKey::generate(&entropy));
        let mut plaintext = vec![0; segment_count * Encoding::default().segment_bytes()];
        entropy.fill_bytes(&mut plaintext);
        let encoded = codec.encode_segments(key.get_read_key(), &entropy, 0, &plaintext);
        Self { codec, key, entropy, plaintext, encoded }
    }

    fn get_sources(&self, indexes: [u8; 3]) -> [(ShareIndex, &[u8]); 3] {
        indexes.map(|index| (ShareIndex(index), &self.encoded.shares[usize::from(index)][..]))
    }
}

#[divan::bench]
fn create_codec() -> SegmentCodec {
    SegmentCodec::new(black_box(Encoding::default()))
}

#[divan::bench(args = SEGMENT_COUNTS)]
fn encode_segments(bencher: Bencher, segment_count: usize) {
    let Fixture { codec, key, entropy, plaintext, .. } = Fixture::new(segment_count);
    bencher.bench_local(|| {
        black_box(codec.encode_segments(key.get_read_key(), &entropy, 0, &plaintext));
    });
}

#[divan::bench(args = SEGMENT_COUNTS)]
fn verify_shares_separately(bencher: Bencher, segment_count: usize) {
    let fixture = Fixture::new(segment_count);
    bencher.bench_local(|| {
        for (index, records) in fixture.get_sources(DATA_SHARES) {
            let leaves = compute_segment_hashes(&Encoding::default(), index, 0, records);
            assert_eq!(leaves, fixture.encoded.leaves);
        }
    });
}

#[divan::bench(args = SEGMENT_COUNTS)]
fn verify_shares_together(bencher: Bencher, segment_count: usize) {
    let fixture = Fixture::new(segment_count);
    let (sources, expected) = (fixture.get_sources(DATA_SHARES), fixture.encoded.leaves.repeat(3));
    bencher.bench_local(|| {
        assert_eq!(compute_source_hashes(&Encoding::default(), 0, &sources), expected);
    });
}

fn measure_decoding(bencher: Bencher, segment_count: usize, indexes: [u8; 3]) {
    let fixture = Fixture::new(segment_count);
    let (key, sources) = (fixture.key.get_read_key(), fixture.get_sources(indexes));
    let mut output = Vec::new();
    bencher.bench_local(|| {
        output.clear();
        fixture.codec.decode_segments(key, 0, &sources, &mut output).unwrap();
    });
    assert!(output == fixture.plaintext);
}

#[divan::bench(args = SEGMENT_COUNTS)]
fn decode_data_shares(bencher: Bencher, segment_count: usize) {
    measure_decoding(bencher, segment_count, DATA_SHARES);
}

#[divan::bench(args = SEGMENT_COUNTS)]
fn decode_parity_shares(bencher: Bencher, segment_count: usize) {
    measure_decoding(bencher, segment_count, PARITY_SHARES);
}

#[divan::bench(args = SEGMENT_COUNTS)]
fn rebuild_segments(bencher: Bencher, segment_count: usize) {
    let fixture = Fixture::new(segment_count);
    let sources = fixture.get_sources(PARITY_SHARES);
    bencher.bench_local(|| {
        black_box(fixture.codec.rebuild_segments(0, &sources).unwrap());
    });
}

#[divan::bench(args = [16, 256])]
fn hash_subtree(bencher: Bencher, segment_count: usize) {
    let leaves = Fixture::new(segment_count).encoded.leaves;
    bencher.bench_local(|| compute_subtree_hash(black_box(&leaves)));
}

#[divan::bench(args = SEGMENT_COUNTS)]
fn fold_scattered_segments(bencher: Bencher, segment_count: usize) {
    let changes: Vec<Change> = (0..segment_count as u64)
        .map(|index| Change { node: NodeId::from_segment(index * 4099), hash: Hash([1; 32]) })
        .collect();
    let sibling_count = list_siblings(changes.iter().map(|change| change.node)).len();
    let siblings = vec![Hash([2; 32]); sibling_count];
    bencher.bench_local(|| fold_tree(black_box(&changes), &siblings).unwrap());
}
