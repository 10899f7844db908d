//! The hash tree over the N blocks of one segment. Its root is the segment hash.
//!
//! A record is a block followed by its path: the sibling at each level, lowest first.

use crate::batch::{BlockInput, hash_blocks, hash_pairs};
use crate::hash::{BLOCK_KEY, BLOCK_NODE_KEY};
use crate::{Encoding, Hash, RecordRun, ShareIndex};

/// Returns the segment hash that each whole record in `records` proves for its segment.
pub fn compute_segment_hashes(
    encoding: &Encoding,
    share_index: ShareIndex,
    first_segment: u64,
    records: &[u8],
) -> Vec<Hash> {
    compute_source_hashes(encoding, first_segment, &[(share_index, records)])
}

/// Returns the concatenated results of [`compute_segment_hashes`] for each of `sources`.
///
/// The shares fill SIMD lanes together, so this is faster for a few segments than separate calls.
pub fn compute_source_hashes(
    encoding: &Encoding,
    first_segment: u64,
    sources: &[(ShareIndex, &[u8])],
) -> Vec<Hash> {
    hash_runs(encoding, sources.iter().map(|&(index, records)| (index, first_segment, records)))
}

/// Returns the concatenated results of [`compute_segment_hashes`] for each of `runs`.
///
/// The runs fill SIMD lanes together, so this is faster for short runs than separate calls.
pub fn compute_run_hashes<'a>(
    encoding: &Encoding,
    share_index: ShareIndex,
    runs: impl Iterator<Item = &'a RecordRun> + Clone,
) -> Vec<Hash> {
    hash_runs(encoding, runs.map(|run| (share_index, run.first_segment, &run.records[..])))
}

fn hash_runs<'a>(
    encoding: &Encoding,
    runs: impl Iterator<Item = (ShareIndex, u64, &'a [u8])> + Clone,
) -> Vec<Hash> {
    let (block_bytes, record_bytes) = (encoding.block_bytes(), encoding.record_bytes());
    let record_count = runs.clone().map(|(.., records)| records.len() / record_bytes).sum();
    let mut inputs = Vec::with_capacity(record_count);
    let mut paths = Vec::with_capacity(record_count);
    for (share_index, first_segment, records) in runs {
        for (record, offset) in records.chunks_exact(record_bytes).zip(0..) {
            let (block, path) = record.split_at(block_bytes);
            let segment_index = first_segment.wrapping_add(offset);
            inputs.push(BlockInput { block, segment_index, share_index });
            paths.push((share_index, path.as_chunks().0));
        }
    }
    let mut hashes = hash_blocks(BLOCK_KEY, &inputs);
    for level in 0..encoding.block_path_length() {
        let pairs = hashes.iter_mut().zip(&paths).map(|(hash, (share_index, path))| {
            let pair = match (share_index.0 >> level) & 1 {
                0 => [*hash, Hash(path[level])],
                _ => [Hash(path[level]), *hash],
            };
            (hash, pair)
        });
        hash_pairs(BLOCK_NODE_KEY, pairs);
    }
    hashes
}

/// Fills in the paths of all N `shares` from the record `first_offset` on, and returns the segment
/// hashes of those records. `segment_indexes` has the segment of every record.
pub(crate) fn write_block_paths(
    encoding: &Encoding,
    segment_indexes: &[u64],
    first_offset: usize,
    shares: &mut [Vec<u8>],
) -> Vec<Hash> {
    let (block_bytes, record_bytes) = (encoding.block_bytes(), encoding.record_bytes());
    let offsets = first_offset..shares[0].len() / record_bytes;
    let mut inputs = Vec::with_capacity(offsets.len() * shares.len());
    for offset in offsets.clone() {
        let segment_index = segment_indexes[offset];
        for (share_index, share) in encoding.list_share_indexes().zip(&*shares) {
            let block = &share[offset * record_bytes..][..block_bytes];
            inputs.push(BlockInput { block, segment_index, share_index });
        }
    }
    // `nodes` holds one level of every segment's tree, `width` nodes for each segment.
    let mut nodes = hash_blocks(BLOCK_KEY, &inputs);
    let mut parents = Vec::new();
    for level in 0..encoding.block_path_length() {
        let width = shares.len().div_ceil(1 << level);
        let get_node = |row: &[Hash], index: usize| row.get(index).copied().unwrap_or(Hash::HOLE);
        for (row, offset) in nodes.chunks(width).zip(offsets.clone()) {
            let path_start = offset * record_bytes + block_bytes;
            for (index, share) in shares.iter_mut().enumerate() {
                let sibling = get_node(row, (index >> level) ^ 1);
                share[path_start + 32 * level..][..32].copy_from_slice(&sibling.0);
            }
        }
        parents.resize(offsets.len() * width.div_ceil(2), Hash::HOLE);
        let pairs = nodes.chunks(width).flat_map(|row| row.chunks(2));
        let pairs = pairs.map(|pair| [pair[0], get_node(pair, 1)]);
        hash_pairs(BLOCK_NODE_KEY, parents.iter_mut().zip(pairs));
        std::mem::swap(&mut nodes, &mut parents);
    }
    nodes
}
