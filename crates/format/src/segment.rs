//! The segment codec: encrypt, erasure-code and hash, and the reverse.

use bytes::Bytes;

use crate::block_tree::write_block_paths;
use crate::cipher::{SALT_BYTES, SEAL_OVERHEAD_BYTES};
use crate::erasure::{Interpolator, VECTOR_BYTES};
use crate::{DecryptionError, Encoding, Entropy, Hash, ReadKey, ShareIndex};

/// The plaintext that is coded and hashed together, so that its records stay in the L2 cache.
const BATCH_BYTES: usize = 64 << 10;

/// Segments, coded for all shares.
#[derive(Clone, Debug)]
pub struct EncodedSegments {
    /// The segment hash of each segment.
    pub leaves: Vec<Hash>,
    /// For each share index, the concatenated records.
    pub shares: Vec<Bytes>,
}

impl EncodedSegments {
    /// Removes and returns the first `segment_count` segments, without copying their records.
    pub fn take_segments(&mut self, segment_count: usize) -> Self {
        let byte_count = segment_count * (self.shares[0].len() / self.leaves.len());
        Self {
            leaves: self.leaves.drain(..segment_count).collect(),
            shares: self.shares.iter_mut().map(|share| share.split_to(byte_count)).collect(),
        }
    }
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
/// Decoding checks no hash: verify records with [`crate::compute_segment_hashes`] first.
pub struct SegmentCodec {
    encoding: Encoding,
    /// Gives all N shares from the first k.
    generator: Interpolator,
}

impl SegmentCodec {
    /// Builds the codec for `encoding`.
    pub fn new(encoding: Encoding) -> Self {
        let sources: Vec<_> =
            encoding.list_share_indexes().take(encoding.needed_shares()).collect();
        Self { encoding, generator: Interpolator::new(&sources, encoding.total_shares()) }
    }

    /// Returns the coding parameters.
    pub fn get_encoding(&self) -> Encoding {
        self.encoding
    }

    /// Encrypts and codes `plaintext` from `first_segment` on. Zeros pad the last segment.
    pub fn encode_segments(
        &self,
        key: &ReadKey,
        entropy: &Entropy,
        first_segment: u64,
        plaintext: &[u8],
    ) -> EncodedSegments {
        let segment_count = plaintext.len().div_ceil(self.encoding.segment_bytes());
        self.encode_scattered(key, entropy, &list_indexes(first_segment, segment_count), plaintext)
    }

    /// Like [`Self::encode_segments`], for the segments `segment_indexes`. They fill SIMD lanes together,
    /// so this is faster than a call for each.
    ///
    /// # Panics
    ///
    /// If `plaintext` has another number of segments.
    pub fn encode_scattered(
        &self,
        key: &ReadKey,
        entropy: &Entropy,
        segment_indexes: &[u64],
        plaintext: &[u8],
    ) -> EncodedSegments {
        let segment_bytes = self.encoding.segment_bytes();
        let mut salts = vec![[0; SALT_BYTES]; plaintext.len().div_ceil(segment_bytes)];
        assert_eq!(salts.len(), segment_indexes.len(), "each segment of plaintext needs one index");
        entropy.fill_salts(salts.as_flattened_mut(), plaintext);
        let (mut sealed, block_bytes) =
            (allocate_sealed_buffer(&self.encoding), self.encoding.block_bytes());
        self.build_shares(segment_indexes, &self.generator, |offset, shares| {
            let remainder = &plaintext[offset * segment_bytes..];
            let segment = &remainder[..segment_bytes.min(remainder.len())];
            sealed[..SALT_BYTES].copy_from_slice(&salts[offset]);
            sealed[SALT_BYTES..][..segment.len()].copy_from_slice(segment);
            sealed[SALT_BYTES + segment.len()..].fill(0);
            let position = segment_indexes[offset];
            key.seal_in_place(position, &mut sealed[..segment_bytes + SEAL_OVERHEAD_BYTES]);
            let blocks = sealed.chunks(block_bytes).take(self.encoding.needed_shares());
            for (share, block) in shares.iter_mut().zip(blocks) {
                share.extend_from_slice(block);
                share.resize((offset + 1) * self.encoding.record_bytes(), 0);
            }
        })
    }

    /// Decodes and decrypts the records of k shares, and appends whole segments to `output`.
    ///
    /// Of more than k sources, it uses the lowest indexes. An error leaves `output` unchanged.
    pub fn decode_segments(
        &self,
        key: &ReadKey,
        first_segment: u64,
        sources: &[(ShareIndex, &[u8])],
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let decoder = Decoder::new(&self.encoding, sources)?;
        let (segment_bytes, original_length) = (self.encoding.segment_bytes(), output.len());
        output.reserve(decoder.segment_count * segment_bytes);
        let mut sealed = allocate_sealed_buffer(&self.encoding);
        for offset in 0..decoder.segment_count {
            decoder.recover_segment(offset, &mut sealed);
            let position = first_segment.wrapping_add(offset as u64);
            let plaintext = key
                .open_in_place(position, &mut sealed[..segment_bytes + SEAL_OVERHEAD_BYTES])
                .inspect_err(|_| output.truncate(original_length))?;
            output.extend_from_slice(plaintext);
        }
        Ok(())
    }

    /// Rebuilds the records of all N shares from those of k shares. It needs no key.
    pub fn rebuild_segments(
        &self,
        first_segment: u64,
        sources: &[(ShareIndex, &[u8])],
    ) -> Result<EncodedSegments, DecodeError> {
        let Decoder { sources, segment_count, .. } = Decoder::new(&self.encoding, sources)?;
        let indexes: Vec<_> = sources.iter().map(|(index, _)| *index).collect();
        let interpolator = Interpolator::new(&indexes, self.encoding.total_shares());
        let record_bytes = self.encoding.record_bytes();
        let segment_indexes = list_indexes(first_segment, segment_count);
        Ok(self.build_shares(&segment_indexes, &interpolator, |offset, shares| {
            for (index, records) in &sources {
                shares[index.as_usize()]
                    .extend_from_slice(&records[offset * record_bytes..][..record_bytes]);
            }
        }))
    }

    /// Builds all records. `append_sources(offset, shares)` appends one segment's record to each of the
    /// k source shares of `interpolator`.
    fn build_shares(
        &self,
        segment_indexes: &[u64],
        interpolator: &Interpolator,
        mut append_sources: impl FnMut(usize, &mut [Vec<u8>]),
    ) -> EncodedSegments {
        let (encoding, segment_count) = (&self.encoding, segment_indexes.len());
        let (record_bytes, coded_bytes) = (encoding.record_bytes(), compute_coded_bytes(encoding));
        // Separate allocations, so that a slow server's queue does not retain the other shares.
        let mut shares: Vec<Vec<u8>> = (0..encoding.total_shares())
            .map(|_| Vec::with_capacity(segment_count * record_bytes))
            .collect();
        let mut leaves = Vec::with_capacity(segment_count);
        let batch_length = BATCH_BYTES.div_ceil(encoding.segment_bytes());
        for batch_start in (0..segment_count).step_by(batch_length) {
            let batch_end = segment_count.min(batch_start + batch_length);
            (batch_start..batch_end).for_each(|offset| append_sources(offset, &mut shares));
            // One call codes the whole batch, paths included, since each call has a high fixed cost.
            let span = batch_start * record_bytes..(batch_end - 1) * record_bytes + coded_bytes;
            for index in 0..shares.len() {
                if shares[index].len() == span.start {
                    let mut share = std::mem::take(&mut shares[index]);
                    share.resize(batch_end * record_bytes, 0);
                    let inputs =
                        interpolator.sources.iter().map(|it| &shares[it.as_usize()][span.clone()]);
                    interpolator.compute_block(index, inputs, &mut share[span.clone()]);
                    shares[index] = share;
                }
            }
            leaves.extend(write_block_paths(encoding, segment_indexes, batch_start, &mut shares));
        }
        EncodedSegments { leaves, shares: shares.into_iter().map(Bytes::from).collect() }
    }
}

fn list_indexes(first_segment: u64, segment_count: usize) -> Vec<u64> {
    (0..segment_count as u64).map(|offset| first_segment.wrapping_add(offset)).collect()
}

/// Returns the block size rounded up to whole vectors, as far as a record has room.
///
/// The excess bytes are meaningless. The record's path or the next data block overwrites them.
fn compute_coded_bytes(encoding: &Encoding) -> usize {
    encoding.block_bytes().next_multiple_of(VECTOR_BYTES).min(encoding.record_bytes())
}

/// Returns a buffer for k data blocks and the excess of the last.
fn allocate_sealed_buffer(encoding: &Encoding) -> Vec<u8> {
    vec![0; encoding.needed_shares() * encoding.block_bytes() + VECTOR_BYTES]
}

/// Recovers data blocks from the records of k shares.
struct Decoder<'a> {
    encoding: &'a Encoding,
    sources: Vec<(ShareIndex, &'a [u8])>,
    interpolator: Interpolator,
    segment_count: usize,
}

impl<'a> Decoder<'a> {
    fn new(
        encoding: &'a Encoding,
        sources: &[(ShareIndex, &'a [u8])],
    ) -> Result<Self, DecodeError> {
        let mut sources = sources.to_vec();
        sources.sort_unstable_by_key(|(index, _)| *index);
        sources.dedup_by_key(|(index, _)| *index);
        let share_bytes = sources.first().map_or(0, |(_, records)| records.len());
        let is_valid = |(index, records): &(ShareIndex, &[u8])| {
            index.as_usize() < encoding.total_shares() && records.len() == share_bytes
        };
        if sources.len() < encoding.needed_shares()
            || !share_bytes.is_multiple_of(encoding.record_bytes())
            || !sources.iter().all(is_valid)
        {
            return Err(DecodeError::InvalidSources);
        }
        sources.truncate(encoding.needed_shares());
        let indexes: Vec<_> = sources.iter().map(|(index, _)| *index).collect();
        let interpolator = Interpolator::new(&indexes, encoding.needed_shares());
        let segment_count = share_bytes / encoding.record_bytes();
        Ok(Self { encoding, sources, interpolator, segment_count })
    }

    /// Writes the k data blocks of the record at `offset` to `sealed`.
    fn recover_segment(&self, offset: usize, sealed: &mut [u8]) {
        let (block_bytes, coded_bytes) =
            (self.encoding.block_bytes(), compute_coded_bytes(self.encoding));
        let record_start = offset * self.encoding.record_bytes();
        for index in 0..self.encoding.needed_shares() {
            let inputs = self.sources.iter().map(|(_, records)| &records[record_start..]);
            let output = &mut sealed[index * block_bytes..][..coded_bytes];
            self.interpolator.compute_block(index, inputs, output);
        }
    }
}
