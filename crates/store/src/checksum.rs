//! The frame around every stored structure: checksum, length, format version, content.

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::FormatVersion;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The bytes that a frame adds to its content.
pub(crate) const FRAME_OVERHEAD_BYTES: usize = 13;

pub(crate) fn compute_checksum(bytes: &[u8], seed: u64) -> u64 {
    xxh3_64_with_seed(bytes, seed)
}

/// Frames `content`. The checksum covers everything after itself.
pub(crate) fn encode_frame(content: &impl BorshSerialize, seed: u64) -> Vec<u8> {
    let mut frame = truckee_format::encode_to_vec(&(0u64, 0u32, FormatVersion, content));
    let length = frame.len() as u32;
    frame[8..12].copy_from_slice(&length.to_le_bytes());
    let checksum = compute_checksum(&frame[8..], seed);
    frame[..8].copy_from_slice(&checksum.to_le_bytes());
    frame
}

/// Decodes the frame at the start of `bytes`. Returns `None` if it is invalid in any way.
pub(crate) fn decode_frame<T: BorshDeserialize>(bytes: &[u8], seed: u64) -> Option<T> {
    let checksum = u64::from_le_bytes(*bytes.first_chunk()?);
    let length = u32::from_le_bytes(*bytes.get(8..)?.first_chunk()?);
    let covered = bytes.get(8..length as usize)?;
    if compute_checksum(covered, seed) != checksum {
        return None;
    }
    borsh::from_slice::<(u32, FormatVersion, T)>(covered).ok().map(|(_, _, content)| content)
}
