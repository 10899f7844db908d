//! The frame around every stored structure: checksum, length, frame version, content.

use std::fmt::Display;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::VersionByte;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Result, StoreError};

/// The version of a frame's content. Every version keeps the checksum, the length and this byte, so
/// that any release can tell a newer frame from a corrupt one.
pub(crate) type FrameVersion = VersionByte<FRAME_VERSION>;
const FRAME_VERSION: u8 = 2;

/// The bytes that a frame adds to its content.
pub(crate) const FRAME_OVERHEAD_BYTES: usize = 13;

pub(crate) fn compute_checksum(bytes: &[u8], seed: u64) -> u64 {
    xxh3_64_with_seed(bytes, seed)
}

/// Frames `content`. The checksum covers everything after itself.
pub(crate) fn encode_frame(content: &impl BorshSerialize, seed: u64) -> Vec<u8> {
    encode_versioned_frame(FRAME_VERSION, content, seed)
}

/// Like [`encode_frame`], for a frame of `version`.
pub(crate) fn encode_versioned_frame(
    version: u8,
    content: &impl BorshSerialize,
    seed: u64,
) -> Vec<u8> {
    let mut frame = truckee_format::encode_to_vec(&(0u64, 0u32, version, content));
    let length = frame.len() as u32;
    frame[8..12].copy_from_slice(&length.to_le_bytes());
    update_checksum(&mut frame, seed);
    frame
}

/// Sets the checksum of the frame at the start of `bytes`, whose length field is valid.
pub(crate) fn update_checksum(bytes: &mut [u8], seed: u64) {
    let length = u32::from_le_bytes(*bytes[8..].first_chunk().expect("a frame has a length"));
    let checksum = compute_checksum(&bytes[8..length as usize], seed);
    bytes[..8].copy_from_slice(&checksum.to_le_bytes());
}

/// Returns the version and content of the frame at the start of `bytes`, if its checksum matches.
pub(crate) fn verify_frame(bytes: &[u8], seed: u64) -> Option<&[u8]> {
    let checksum = u64::from_le_bytes(*bytes.first_chunk()?);
    let length = u32::from_le_bytes(*bytes.get(8..)?.first_chunk()?);
    let covered = bytes.get(8..length as usize)?;
    covered.get(4..).filter(|_| compute_checksum(covered, seed) == checksum)
}

/// Decodes the frame at the start of `bytes`. Returns `None` if it is torn or corrupt.
///
/// A frame with a valid checksum is intact. If it does not decode, the result is
/// [`StoreError::UnknownFormat`], which names `structure`.
pub(crate) fn decode_frame<T: BorshDeserialize>(
    bytes: &[u8],
    seed: u64,
    structure: impl Display,
) -> Result<Option<T>> {
    decode_versioned_frame::<FRAME_VERSION, T>(bytes, seed, structure)
}

/// Like [`decode_frame`], for a frame of `VERSION`.
pub(crate) fn decode_versioned_frame<const VERSION: u8, T: BorshDeserialize>(
    bytes: &[u8],
    seed: u64,
    structure: impl Display,
) -> Result<Option<T>> {
    let Some(versioned_content) = verify_frame(bytes, seed) else { return Ok(None) };
    match borsh::from_slice::<(VersionByte<VERSION>, T)>(versioned_content) {
        Ok((_, content)) => Ok(Some(content)),
        Err(cause) => Err(StoreError::from_decode_error(structure, cause)),
    }
}
