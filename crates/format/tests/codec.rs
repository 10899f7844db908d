//! Compares the segment codec with a direct implementation of `docs/format.md`.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use proptest::prelude::*;
use truckee_format::{
    Blob, DecodeError, DecryptionError, EncodedSegments, Encoding, Entropy, Hash, RecordRun,
    SEGMENT_LIMIT, SegmentCodec, ShareIndex, WriteKey, compute_run_hashes, compute_segment_hashes,
    compute_source_hashes,
};

const SECRET: [u8; 32] = [9; 32];

/// Multiplies modulo x^8 + x^4 + x^3 + x^2 + 1, without the coding library.
fn multiply_elements(first: u8, second: u8) -> u8 {
    (0..8).rev().fold(0, |product: u8, bit| {
        (product << 1) ^ ((product >> 7) * 0x1d) ^ (((second >> bit) & 1) * first)
    })
}

fn compute_generator_entry(needed: usize, row: usize, column: usize) -> u8 {
    (0..needed).filter(|other| *other != column).fold(1, |product, other| {
        let is_quotient = |quotient: &u8| {
            multiply_elements(*quotient, (column ^ other) as u8) == (row ^ other) as u8
        };
        multiply_elements(product, (0..=255).find(is_quotient).unwrap())
    })
}

fn hash_in_domain(domain: &str, input: &[u8]) -> [u8; 32] {
    let mut key = [0; 32];
    key[..domain.len()].copy_from_slice(domain.as_bytes());
    blake3::keyed_hash(&key, input).into()
}

/// Returns the segment hash and the N records of one segment.
fn encode_reference(
    encoding: &Encoding,
    segment_index: u64,
    salt: &[u8],
    plaintext: &[u8],
) -> (Hash, Vec<Vec<u8>>) {
    let (needed, total) = (encoding.needed_shares(), encoding.total_shares());
    let index_bytes = segment_index.to_le_bytes();
    let read_key = blake3::derive_key("truckee/1/read-key", &SECRET);
    let key = blake3::keyed_hash(&read_key, &[salt, &index_bytes].concat());
    let mut text = plaintext.to_vec();
    text.resize(encoding.segment_bytes(), 0);
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.as_bytes()).unwrap())
        .seal_in_place_append_tag(Nonce::assume_unique_for_key([0; 12]), Aad::empty(), &mut text)
        .unwrap();
    let mut sealed = [salt, &text].concat();
    sealed.resize(sealed.len().next_multiple_of(needed), 0);

    let block_bytes = sealed.len() / needed;
    let mut records = vec![vec![0; block_bytes]; total];
    let mut level = Vec::new();
    for (row, block) in records.iter_mut().enumerate() {
        for (column, data_block) in sealed.chunks(block_bytes).enumerate() {
            let coefficient = compute_generator_entry(needed, row, column);
            for (output, input) in block.iter_mut().zip(data_block) {
                *output ^= multiply_elements(coefficient, *input);
            }
        }
        let mut input = [block, &index_bytes[..], &[row as u8]].concat();
        input.resize(input.len().next_multiple_of(64), 0);
        level.push(hash_in_domain("truckee/1/block", &input));
    }
    for depth in 0..total.next_power_of_two().ilog2() {
        level.resize(level.len().next_multiple_of(2), [0; 32]);
        for (index, record) in records.iter_mut().enumerate() {
            record.extend(level[(index >> depth) ^ 1]);
        }
        let pairs = level.chunks(2);
        level = pairs.map(|pair| hash_in_domain("truckee/1/block-node", &pair.concat())).collect();
    }
    (Hash(level[0]), records)
}

struct Fixture {
    encoding: Encoding,
    codec: SegmentCodec,
    key: WriteKey,
    first_segment: u64,
    plaintext: Vec<u8>,
    encoded: EncodedSegments,
}

impl Fixture {
    fn new(encoding: Encoding, first_segment: u64, length: usize) -> Self {
        let entropy = Entropy::from_seed([length as u8; 32]);
        let (codec, key) = (SegmentCodec::new(encoding), WriteKey::from_secret(SECRET));
        let mut plaintext = vec![0; length];
        entropy.fill_bytes(&mut plaintext);
        let encoded =
            codec.encode_segments(key.get_read_key(), &entropy, first_segment, &plaintext);
        Self { encoding, codec, key, first_segment, plaintext, encoded }
    }

    fn get_sources(&self, indexes: &[u8]) -> Vec<(ShareIndex, &[u8])> {
        let shares = &self.encoded.shares;
        indexes.iter().map(|&index| (ShareIndex(index), &shares[usize::from(index)][..])).collect()
    }

    fn assert_equals_reference(&self) {
        let record_bytes = self.encoding.record_bytes();
        let mut expected_shares = vec![Vec::new(); self.encoding.total_shares()];
        let mut expected_leaves = Vec::new();
        for (offset, segment) in self.plaintext.chunks(self.encoding.segment_bytes()).enumerate() {
            let salt = &self.encoded.shares[0][offset * record_bytes..][..16];
            let (leaf, records) =
                encode_reference(&self.encoding, self.first_segment + offset as u64, salt, segment);
            expected_leaves.push(leaf);
            expected_shares
                .iter_mut()
                .zip(records)
                .for_each(|(share, record)| share.extend(record));
        }
        assert!(self.encoded.shares == expected_shares, "records differ for {:?}", self.encoding);
        assert_eq!(self.encoded.leaves, expected_leaves);
    }

    fn assert_recoverable(&self, indexes: &[u8]) {
        let (sources, first_segment) = (self.get_sources(indexes), self.first_segment);
        assert_eq!(
            compute_source_hashes(&self.encoding, first_segment, &sources),
            self.encoded.leaves.repeat(indexes.len())
        );
        let mut expected = [b"prefix", &self.plaintext[..]].concat();
        expected
            .resize(6 + self.plaintext.len().next_multiple_of(self.encoding.segment_bytes()), 0);
        let mut output = b"prefix".to_vec();
        let key = self.key.get_read_key();
        self.codec.decode_segments(key, first_segment, &sources, &mut output).unwrap();
        assert!(output == expected, "shares {indexes:?} decode to other bytes");
        let rebuilt = self.codec.rebuild_segments(first_segment, &sources).unwrap();
        assert!(rebuilt.shares == self.encoded.shares, "shares {indexes:?} rebuild other records");
        assert_eq!(rebuilt.leaves, self.encoded.leaves);
    }
}

/// Generates an encoding and at least k of its share indexes, in any order.
fn generate_encoding_and_sources() -> impl Strategy<Value = (Encoding, Vec<u8>)> {
    (2..=32_u8).prop_flat_map(|total| (1..total, Just(total), 12..=15_u32)).prop_flat_map(
        |(needed, total, size_exponent)| {
            let counts = usize::from(needed)..=usize::from(needed) + 1;
            let sources = prop::sample::subsequence(Vec::from_iter(0..total), counts);
            let encoding = Encoding::new(needed, total, 0, 1_u64 << size_exponent).unwrap();
            (Just(encoding), sources.prop_shuffle())
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn any_k_shares_verify_decode_and_rebuild(
        (encoding, indexes) in generate_encoding_and_sources(),
        first_segment in 0..SEGMENT_LIMIT - 64,
        length in 0..150_000_usize,
    ) {
        let fixture = Fixture::new(encoding, first_segment, length);
        fixture.assert_equals_reference();
        fixture.assert_recoverable(&indexes);
    }
}

#[test]
fn every_share_count_equals_the_reference() {
    for total in 2..=32 {
        for needed in 1..total {
            let fixture = Fixture::new(Encoding::new(needed, total, 0, 4096).unwrap(), 7, 4096);
            fixture.assert_equals_reference();
            fixture.assert_recoverable(&Vec::from_iter(total - needed..total));
        }
    }
}

#[test]
fn every_three_of_ten_shares_recover() {
    let fixture = Fixture::new(Encoding::default(), 3, 17 * 4096 + 1);
    for mask in (0..1024_u32).filter(|mask| mask.count_ones() == 3) {
        fixture.assert_recoverable(&Vec::from_iter((0..10).filter(|bit| mask >> bit & 1 == 1)));
    }
}

#[test]
fn empty_input_and_largest_segments_recover() {
    for (segment_bytes, length) in [(4096, 0), (1 << 20, (2 << 20) + 1)] {
        let fixture = Fixture::new(Encoding::new(3, 10, 2, segment_bytes).unwrap(), 0, length);
        fixture.assert_equals_reference();
        fixture.assert_recoverable(&[9, 1, 4]);
    }
}

#[test]
fn segment_hash_binds_every_byte_and_both_indexes() {
    let Fixture { encoding, encoded, .. } = Fixture::new(Encoding::default(), 5, 4096);
    let is_valid = |share_index, segment_index, record: &[u8]| {
        compute_segment_hashes(&encoding, ShareIndex(share_index), segment_index, record)
            == encoded.leaves
    };
    let record = &encoded.shares[8];
    for share_index in 0..=u8::MAX {
        assert_eq!(is_valid(share_index, 5, record), share_index == 8);
    }
    for segment_index in [4, 6, 5 + (1 << 32), u64::MAX] {
        assert!(!is_valid(8, segment_index, record));
    }
    for offset in 0..record.len() {
        let mut corrupted = record.to_vec();
        corrupted[offset] ^= 1;
        assert!(!is_valid(8, 5, &corrupted), "byte {offset} is not authenticated");
    }
}

#[test]
fn hashing_tolerates_index_overflow_and_partial_records() {
    let encoding = Encoding::default();
    let records = vec![1; 3 * encoding.record_bytes() - 1];
    assert_eq!(compute_segment_hashes(&encoding, ShareIndex(0), u64::MAX, &records).len(), 2);
}

#[test]
fn every_segment_gets_a_new_salt() {
    let Fixture { encoding, codec, key, plaintext, .. } =
        Fixture::new(Encoding::default(), 0, 99_999);
    let entropy = Entropy::from_seed([0; 32]);
    let mut salts = std::collections::BTreeSet::new();
    for _ in 0..2 {
        let encoded = codec.encode_segments(key.get_read_key(), &entropy, 0, &plaintext);
        for record in encoded.shares[0].chunks(encoding.record_bytes()) {
            assert!(salts.insert(record[..16].to_vec()));
        }
    }
}

#[test]
fn failed_decryption_leaves_the_output_unchanged() {
    let fixture = Fixture::new(Encoding::default(), 5, 8192);
    let (key, other_key) = (fixture.key.get_read_key(), WriteKey::from_secret([1; 32]));
    let sources = fixture.get_sources(&[0, 1, 2]);
    let mut corrupted = sources[2].1.to_vec();
    corrupted[fixture.encoding.record_bytes()] ^= 1;
    let corrupted_sources = vec![sources[0], sources[1], (ShareIndex(2), &corrupted[..])];
    for (key, first_segment, sources) in
        [(other_key.get_read_key(), 5, &sources), (key, 6, &sources), (key, 5, &corrupted_sources)]
    {
        let mut output = vec![1, 2, 3];
        let result = fixture.codec.decode_segments(key, first_segment, sources, &mut output);
        assert_eq!((result, output), (Err(DecryptionError.into()), vec![1, 2, 3]));
    }
}

#[test]
fn invalid_sources_are_rejected() {
    let fixture = Fixture::new(Encoding::default(), 0, 8192);
    let (records, record_bytes) = (&fixture.encoded.shares[0][..], fixture.encoding.record_bytes());
    for sources in [
        vec![],
        vec![(0, records), (1, records)],
        vec![(0, records), (1, records), (1, records)],
        vec![(0, records), (1, records), (10, records)],
        vec![(0, records), (1, records), (2, &records[record_bytes..])],
        vec![(0, &records[1..]), (1, &records[1..]), (2, &records[1..])],
    ] {
        let sources: Vec<_> =
            sources.into_iter().map(|(index, records)| (ShareIndex(index), records)).collect();
        let error = fixture.codec.rebuild_segments(0, &sources).unwrap_err();
        assert_eq!(error, DecodeError::InvalidSources);
    }
}

#[test]
fn scattered_segments_equal_the_reference_and_verify_together() {
    let mut fixture = Fixture::new(Encoding::default(), 0, 24 * 4096);
    let (ranges, plaintext) = ([3..4, 9..27, 500..501, 70_000..70_004], fixture.plaintext.clone());
    let (indexes, entropy) =
        (Vec::from_iter(ranges.iter().cloned().flatten()), Entropy::from_system());
    let mut batch =
        fixture.codec.encode_scattered(fixture.key.get_read_key(), &entropy, &indexes, &plaintext);
    let (leaves, mut remaining, mut runs) = (batch.leaves.clone(), &plaintext[..], Vec::new());
    for range in ranges {
        let (first_segment, segment_count) = (range.start, range.count());
        (fixture.first_segment, fixture.encoded) =
            (first_segment, batch.take_segments(segment_count));
        fixture.plaintext = remaining.split_off(..segment_count * 4096).unwrap().to_vec();
        fixture.assert_equals_reference();
        runs.push(RecordRun { first_segment, records: Blob(fixture.encoded.shares[7].clone()) });
    }
    assert_eq!(compute_run_hashes(&fixture.encoding, ShareIndex(7), runs.iter()), leaves);
}
