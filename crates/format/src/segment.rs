//! The segment codec: encrypt, erasure-code and hash, and the reverse.

use bytes::Bytes;
use rustfs_erasure_codec::galois_8::ReedSolomon;

use crate::cipher::{SALT_BYTES, SEAL_OVERHEAD_BYTES};
use crate::hash::{BLOCK_KEY, BLOCK_NODE_KEY, hash_pair};
use crate::{DecryptionError, Encoding, Entropy, Hash, ReadKey, ShareIndex};

/// Consecutive segments, coded for all shares.
#[derive(Clone, Debug)]
pub struct EncodedSegments {
    /// The segment hash of each segment.
    pub leaves: Vec<Hash>,
    /// For each share index, the concatenated records.
    pub shares: Vec<Bytes>,
}

/// Why records did not decode.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The sources are not k distinct shares with equally many whole records.
    #[error("decoding needs k distinct shares with equally many whole records")]
    InvalidSources,
    /// The read key is wrong.
    #[error(transparent)]
    Decryption(#[from] DecryptionError),
}

/// Codes the segments of files with one [`Encoding`].
///
/// Decoding checks no hash: verify records with [`compute_segment_hashes`] first.
pub struct SegmentCodec {
    encoding: Encoding,
    code: ReedSolomon,
}

fn hash_block(segment_index: u64, share_index: ShareIndex, block: &[u8]) -> Hash {
    let mut trailer = [0; 9 + 63];
    trailer[..8].copy_from_slice(&segment_index.to_le_bytes());
    trailer[8] = share_index.0;
    let trailer_bytes = (block.len() + 9).next_multiple_of(64) - block.len();
    let mut hasher = blake3::Hasher::new_keyed(BLOCK_KEY);
    Hash(hasher.update(block).update(&trailer[..trailer_bytes]).finalize().into())
}

/// Returns the segment hash that each whole record in `records` proves for its segment.
pub fn compute_segment_hashes(
    encoding: &Encoding,
    share_index: ShareIndex,
    first_segment: u64,
    records: &[u8],
) -> Vec<Hash> {
    let hash_one_record = |(record, segment_index): (&[u8], u64)| {
        let (block, path) = record.split_at(encoding.block_bytes());
        let mut hash = hash_block(segment_index, share_index, block);
        for (level, sibling) in path.as_chunks().0.iter().enumerate() {
            hash = match (share_index.0 >> level) & 1 {
                0 => hash_pair(BLOCK_NODE_KEY, &hash, &Hash(*sibling)),
                _ => hash_pair(BLOCK_NODE_KEY, &Hash(*sibling), &hash),
            };
        }
        hash
    };
    records
        .chunks_exact(encoding.record_bytes())
        .zip(first_segment..)
        .map(hash_one_record)
        .collect()
}

impl SegmentCodec {
    /// Builds the codec for `encoding`.
    pub fn new(encoding: Encoding) -> Self {
        let parity_count = encoding.total_shares() - encoding.needed_shares();
        let code = ReedSolomon::new(encoding.needed_shares(), parity_count)
            .expect("an Encoding has valid share counts");
        Self { encoding, code }
    }

    /// Encrypts and codes `plaintext` from `first_segment` on. Zeros pad the last segment.
    pub fn encode_segments(
        &self,
        key: &ReadKey,
        entropy: &Entropy,
        first_segment: u64,
        plaintext: &[u8],
    ) -> EncodedSegments {
        let (segment_bytes, block_bytes) =
            (self.encoding.segment_bytes(), self.encoding.block_bytes());
        let record_bytes = self.encoding.record_bytes();
        let share_bytes = plaintext.len().div_ceil(segment_bytes) * record_bytes;
        let mut shares = vec![vec![0; share_bytes]; self.encoding.total_shares()];
        let mut sealed = vec![0; block_bytes * self.encoding.needed_shares()];
        for (offset, segment) in plaintext.chunks(segment_bytes).enumerate() {
            sealed.fill(0);
            entropy.fill_bytes(&mut sealed[..SALT_BYTES]);
            sealed[SALT_BYTES..][..segment.len()].copy_from_slice(segment);
            let position = first_segment + offset as u64;
            key.seal_in_place(position, &mut sealed[..segment_bytes + SEAL_OVERHEAD_BYTES]);
            for (share, block) in shares.iter_mut().zip(sealed.chunks(block_bytes)) {
                share[offset * record_bytes..][..block_bytes].copy_from_slice(block);
            }
        }
        self.complete_records(first_segment, shares)
    }

    /// Decodes and decrypts the records of k shares, and appends whole segments to `output`.
    pub fn decode_segments(
        &self,
        key: &ReadKey,
        first_segment: u64,
        sources: &[(ShareIndex, &[u8])],
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let shares = self.recover_data_shares(sources)?;
        let (block_bytes, record_bytes) =
            (self.encoding.block_bytes(), self.encoding.record_bytes());
        let mut sealed = Vec::new();
        for offset in 0..shares[0].len() / record_bytes {
            sealed.clear();
            for share in &shares {
                sealed.extend_from_slice(&share[offset * record_bytes..][..block_bytes]);
            }
            sealed.truncate(self.encoding.segment_bytes() + SEAL_OVERHEAD_BYTES);
            output
                .extend_from_slice(key.open_in_place(first_segment + offset as u64, &mut sealed)?);
        }
        Ok(())
    }

    /// Rebuilds the records of all N shares from those of k shares. It needs no key.
    pub fn rebuild_segments(
        &self,
        first_segment: u64,
        sources: &[(ShareIndex, &[u8])],
    ) -> Result<EncodedSegments, DecodeError> {
        let mut shares = self.recover_data_shares(sources)?;
        shares.resize(self.encoding.total_shares(), vec![0; shares[0].len()]);
        Ok(self.complete_records(first_segment, shares))
    }

    /// Returns the first k shares. Their blocks are right; their paths are not.
    fn recover_data_shares(
        &self,
        sources: &[(ShareIndex, &[u8])],
    ) -> Result<Vec<Vec<u8>>, DecodeError> {
        let mut shares = vec![None; self.encoding.total_shares()];
        for (index, records) in sources {
            if !records.len().is_multiple_of(self.encoding.record_bytes()) {
                return Err(DecodeError::InvalidSources);
            }
            *shares.get_mut(index.as_usize()).ok_or(DecodeError::InvalidSources)? =
                Some(records.to_vec());
        }
        self.code.reconstruct_data(&mut shares).map_err(|_| DecodeError::InvalidSources)?;
        Ok(shares.into_iter().take(self.encoding.needed_shares()).flatten().collect())
    }

    /// Fills in the parity blocks and all paths, given the blocks of the first k shares.
    fn complete_records(&self, first_segment: u64, mut shares: Vec<Vec<u8>>) -> EncodedSegments {
        let (block_bytes, record_bytes) =
            (self.encoding.block_bytes(), self.encoding.record_bytes());
        let segment_count = shares[0].len() / record_bytes;
        if segment_count > 0 {
            self.code.encode(&mut shares).expect("there are N shares of equal length");
        }
        let mut leaves = Vec::with_capacity(segment_count);
        for offset in 0..segment_count {
            let start = offset * record_bytes;
            let mut level: Vec<Hash> = (self.encoding.list_share_indexes().zip(&shares))
                .map(|(index, share)| {
                    hash_block(first_segment + offset as u64, index, &share[start..][..block_bytes])
                })
                .collect();
            for depth in 0..self.encoding.block_path_length() {
                level.resize(level.len().next_multiple_of(2), Hash::HOLE);
                for (index, share) in shares.iter_mut().enumerate() {
                    share[start + block_bytes + 32 * depth..][..32]
                        .copy_from_slice(&level[(index >> depth) ^ 1].0);
                }
                level = level
                    .chunks(2)
                    .map(|pair| hash_pair(BLOCK_NODE_KEY, &pair[0], &pair[1]))
                    .collect();
            }
            leaves.push(level[0]);
        }
        EncodedSegments { leaves, shares: shares.into_iter().map(Bytes::from).collect() }
    }
}
