//! Keyed BLAKE3 of many inputs at once, one input in each SIMD lane.
//!
//! Every result equals `blake3::keyed_hash` of its input. The compression function is the library's;
//! this file only schedules chunks and parent nodes. `hash_many` takes whole 64-byte compression
//! blocks, which is why the format pads the input of a block hash.

use blake3::platform::{Platform, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter};

use crate::{Hash, ShareIndex};

/// The widest SIMD width of any backend.
const LANE_COUNT: usize = 16;
/// The size of a segment index and a share index.
const POSITION_BYTES: usize = 9;

// The domain flags of the BLAKE3 specification.
const CHUNK_START: u8 = 1 << 0;
const CHUNK_END: u8 = 1 << 1;
const PARENT: u8 = 1 << 2;
const ROOT: u8 = 1 << 3;
const KEYED_HASH: u8 = 1 << 4;

type LaneOutputs = [[u8; 32]; LANE_COUNT];

/// The flags of an input's first and last compression block.
struct Flags {
    first: u8,
    last: u8,
}

/// Compresses 1 to `LANE_COUNT` inputs as the chunk `chunk_index`, or as parent nodes.
fn compress_lanes<'a, const LENGTH: usize>(
    key: &[u8; 32],
    inputs: impl Iterator<Item = &'a [u8; LENGTH]>,
    chunk_index: usize,
    flags: Flags,
) -> LaneOutputs {
    let mut lanes = [&[0; LENGTH]; LANE_COUNT];
    let input_count = lanes.iter_mut().zip(inputs).map(|(lane, input)| *lane = input).count();
    // The library splits a count into powers of two and runs a pass for each. One wider pass with
    // unused lanes takes less time.
    let platform = Platform::detect();
    let lane_count =
        input_count.next_power_of_two().min(input_count.next_multiple_of(platform.simd_degree()));
    let mut outputs = [[0; 32]; LANE_COUNT];
    platform.hash_many(
        &lanes[..lane_count],
        &words_from_le_bytes_32(key),
        chunk_index as u64,
        IncrementCounter::No,
        KEYED_HASH,
        flags.first,
        flags.last,
        outputs.as_flattened_mut(),
    );
    outputs
}

fn join_pair(left: &[u8; 32], right: &[u8; 32]) -> [u8; BLOCK_LEN] {
    let mut input = [0; BLOCK_LEN];
    input[..32].copy_from_slice(left);
    input[32..].copy_from_slice(right);
    input
}

/// For each `(parent, [left, right])`, sets `parent` to the keyed hash of `left | right`.
pub(crate) fn hash_pairs<'a>(
    key: &[u8; 32],
    pairs: impl Iterator<Item = (&'a mut Hash, [Hash; 2])>,
) {
    let mut pairs = pairs.peekable();
    let mut inputs = [[0; BLOCK_LEN]; LANE_COUNT];
    while pairs.peek().is_some() {
        let mut parents = [const { None }; LANE_COUNT];
        let mut pair_count = 0;
        for (parent, [left, right]) in pairs.by_ref().take(LANE_COUNT) {
            inputs[pair_count] = join_pair(&left.0, &right.0);
            parents[pair_count] = Some(parent);
            pair_count += 1;
        }
        if let [Some(parent), None, ..] = &mut parents {
            parent.0 = blake3::keyed_hash(key, &inputs[0]).into();
            return;
        }
        let flags = Flags { first: CHUNK_START, last: CHUNK_END | ROOT };
        let outputs = compress_lanes(key, inputs[..pair_count].iter(), 0, flags);
        for (parent, output) in parents.into_iter().flatten().zip(&outputs) {
            parent.0 = *output;
        }
    }
}

/// The input of a block hash: `block | segment_index | share_index | zeros`, to a multiple of 64.
#[derive(Clone, Copy)]
pub(crate) struct BlockInput<'a> {
    pub(crate) block: &'a [u8],
    pub(crate) segment_index: u64,
    pub(crate) share_index: ShareIndex,
}

impl BlockInput<'_> {
    fn get_padded_bytes(&self) -> usize {
        (self.block.len() + POSITION_BYTES).next_multiple_of(BLOCK_LEN)
    }

    /// Returns the position and the longest padding that can follow the block.
    fn build_trailer(&self) -> [u8; POSITION_BYTES + BLOCK_LEN] {
        let mut trailer = [0; POSITION_BYTES + BLOCK_LEN];
        trailer[..8].copy_from_slice(&self.segment_index.to_le_bytes());
        trailer[8] = self.share_index.0;
        trailer
    }

    /// Fills `chunk` with the input from `offset` on. The chunk must reach the end of the block.
    fn copy_chunk(&self, offset: usize, chunk: &mut [u8]) {
        let block_part = self.block.get(offset..).unwrap_or_default();
        let (head, tail) = chunk.split_at_mut(block_part.len());
        head.copy_from_slice(block_part);
        let trailer_offset = offset.saturating_sub(self.block.len());
        tail.copy_from_slice(&self.build_trailer()[trailer_offset..][..tail.len()]);
    }

    fn hash_alone(&self, key: &[u8; 32]) -> Hash {
        let trailer = &self.build_trailer()[..self.get_padded_bytes() - self.block.len()];
        Hash(blake3::Hasher::new_keyed(key).update(self.block).update(trailer).finalize().into())
    }
}

/// Returns the keyed hash of each of `inputs`, whose blocks must have equal lengths.
pub(crate) fn hash_blocks(key: &[u8; 32], inputs: &[BlockInput]) -> Vec<Hash> {
    let mut hashes = Vec::with_capacity(inputs.len());
    for lanes in inputs.chunks(LANE_COUNT) {
        let chunk_count = lanes[0].get_padded_bytes().div_ceil(CHUNK_LEN);
        // A batch takes one pass for each chunk. Alone, an input fills the lanes with its own
        // chunks, and its remainder takes about two more passes.
        if lanes.len() * (chunk_count / LANE_COUNT + 2) <= chunk_count {
            hashes.extend(lanes.iter().map(|input| input.hash_alone(key)));
        } else {
            let outputs = hash_chunk_range(key, lanes, 0, chunk_count, ROOT);
            hashes.extend(outputs[..lanes.len()].iter().copied().map(Hash));
        }
    }
    hashes
}

/// Returns each lane's chaining value for the BLAKE3 subtree over `chunk_count` chunks.
fn hash_chunk_range(
    key: &[u8; 32],
    lanes: &[BlockInput],
    first_chunk: usize,
    chunk_count: usize,
    root_flag: u8,
) -> LaneOutputs {
    if chunk_count == 1 {
        return hash_chunk(key, lanes, first_chunk, root_flag);
    }
    let left_count = chunk_count.next_power_of_two() / 2;
    let left = hash_chunk_range(key, lanes, first_chunk, left_count, 0);
    let right = hash_chunk_range(key, lanes, first_chunk + left_count, chunk_count - left_count, 0);
    let inputs: [_; LANE_COUNT] = std::array::from_fn(|lane| join_pair(&left[lane], &right[lane]));
    compress_lanes(key, inputs[..lanes.len()].iter(), 0, Flags { first: PARENT, last: root_flag })
}

fn hash_chunk(
    key: &[u8; 32],
    lanes: &[BlockInput],
    chunk_index: usize,
    root_flag: u8,
) -> LaneOutputs {
    let offset = chunk_index * CHUNK_LEN;
    let flags = Flags { first: CHUNK_START, last: CHUNK_END | root_flag };
    if offset + CHUNK_LEN <= lanes[0].block.len() {
        let chunks = lanes.iter().map(|input| {
            input.block[offset..].first_chunk::<CHUNK_LEN>().expect("blocks have equal lengths")
        });
        return compress_lanes(key, chunks, chunk_index, flags);
    }
    // `hash_many` takes the input length as a constant.
    macro_rules! dispatch_length {
        ($($length:literal)*) => {
            match CHUNK_LEN.min(lanes[0].get_padded_bytes() - offset) {
                $($length => hash_trailing_chunk::<$length>(key, lanes, chunk_index, flags),)*
                length => unreachable!("chunk length {length} is not a multiple of {BLOCK_LEN}"),
            }
        };
    }
    dispatch_length!(64 128 192 256 320 384 448 512 576 640 704 768 832 896 960 1024)
}

/// Hashes a chunk that includes trailer bytes, so it has to be assembled first.
#[inline(never)] // Keeps the buffers of the other lengths out of the caller's stack frame.
fn hash_trailing_chunk<const LENGTH: usize>(
    key: &[u8; 32],
    lanes: &[BlockInput],
    chunk_index: usize,
    flags: Flags,
) -> LaneOutputs {
    let mut chunks = [[0; LENGTH]; LANE_COUNT];
    for (input, chunk) in lanes.iter().zip(&mut chunks) {
        input.copy_chunk(chunk_index * CHUNK_LEN, chunk);
    }
    compress_lanes(key, chunks[..lanes.len()].iter(), chunk_index, flags)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Entropy;

    const KEY: &[u8; 32] = &[7; 32];

    #[test]
    fn block_hashes_equal_the_standard_keyed_hash() {
        let mut bytes = vec![0; 20_000];
        Entropy::from_seed([1; 32]).fill_bytes(&mut bytes);
        // Covers each trailing chunk length, a position that spans two chunks, and 1 to 19 chunks.
        for block_bytes in (0..2200).chain((2200..19_000).step_by(509)) {
            for input_count in [1 + block_bytes % 35, LANE_COUNT] {
                let inputs: Vec<_> = (0..input_count)
                    .map(|index| BlockInput {
                        block: &bytes[index..][..block_bytes],
                        segment_index: 0x0102_0304_0506_0708 + index as u64,
                        share_index: ShareIndex(index as u8),
                    })
                    .collect();
                let expected = inputs.iter().map(|input| {
                    let index_bytes = input.segment_index.to_le_bytes();
                    let mut message = [input.block, &index_bytes, &[input.share_index.0]].concat();
                    message.resize(message.len().next_multiple_of(64), 0);
                    Hash(blake3::keyed_hash(KEY, &message).into())
                });
                let expected: Vec<_> = expected.collect();
                assert_eq!(hash_blocks(KEY, &inputs), expected, "block_bytes {block_bytes}");
            }
        }
    }

    #[test]
    fn pair_hashes_equal_the_standard_keyed_hash() {
        for pair_count in 0..50 {
            let pairs = (0..pair_count).map(|index| [Hash([index; 32]), Hash([!index; 32])]);
            let mut parents = vec![Hash::HOLE; pair_count.into()];
            hash_pairs(KEY, parents.iter_mut().zip(pairs.clone()));
            for (parent, [left, right]) in parents.iter().zip(pairs) {
                assert_eq!(blake3::keyed_hash(KEY, &[left.0, right.0].concat()), parent.0);
            }
        }
    }
}
