//! Generates the bytes of writes from seeds, and summarizes the bytes of reads.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The bytes of a read that one hash covers.
pub(crate) const CHUNK_BYTES: u64 = 64 << 10;

/// The SplitMix64 output function.
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Fills `buffer` from byte `position` of the incompressible stream of `seed`.
pub fn fill_bytes(seed: u64, position: u64, buffer: &mut [u8]) {
    let base = mix_bits(seed.wrapping_add(1));
    let compute_word = |index: u64| {
        mix_bits(base.wrapping_add(index.wrapping_mul(0x9e37_79b9_7f4a_7c15))).to_le_bytes()
    };
    let head_length = ((position.wrapping_neg() % 8) as usize).min(buffer.len());
    let (head, body) = buffer.split_at_mut(head_length);
    head.copy_from_slice(&compute_word(position / 8)[(position % 8) as usize..][..head_length]);
    let (words, tail) = body.as_chunks_mut::<8>();
    let first_index = position.div_ceil(8);
    tail.copy_from_slice(&compute_word(first_index + words.len() as u64)[..tail.len()]);
    for (word, index) in words.iter_mut().zip(first_index..) {
        *word = compute_word(index);
    }
}

/// Returns the data of a step with this `seed` and `length`.
pub fn generate_bytes(seed: u64, length: u64) -> Vec<u8> {
    let mut bytes = vec![0; length as usize];
    fill_bytes(seed, 0, &mut bytes);
    bytes
}

/// The bytes that a read returned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadData {
    /// The number of bytes.
    pub length: u64,
    /// The XXH3 hash of each 64 KiB, counted from the start of the read.
    pub chunk_hashes: Vec<u64>,
}

impl ReadData {
    /// Hashes `bytes`.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self {
            length: bytes.len() as u64,
            chunk_hashes: bytes.chunks(CHUNK_BYTES as usize).map(xxh3_64).collect(),
        }
    }
}
