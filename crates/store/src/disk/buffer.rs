//! Memory that is aligned for direct I/O.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;

use crate::disk::SECTOR_BYTES;

/// Heap bytes that start at a multiple of [`SECTOR_BYTES`]. Moving the buffer does not move them.
pub(crate) struct AlignedBuffer {
    allocation: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    fn with_capacity(length: usize) -> Self {
        let mut allocation = Vec::<u8>::with_capacity(length + SECTOR_BYTES);
        let start = allocation.as_ptr().addr().wrapping_neg() % SECTOR_BYTES;
        allocation.resize(start, 0);
        Self { allocation, start }
    }

    pub fn from_zeros(length: usize) -> Self {
        let mut buffer = Self::with_capacity(length);
        buffer.allocation.resize(buffer.start + length, 0);
        buffer
    }

    pub fn from_slice(bytes: &[u8]) -> Self {
        Self::build_with(bytes.len(), |output| output.extend_from_slice(bytes))
    }

    /// `append_content` appends exactly `length` bytes to its argument.
    pub fn build_with(length: usize, append_content: impl FnOnce(&mut Vec<u8>)) -> Self {
        let mut buffer = Self::with_capacity(length);
        append_content(&mut buffer.allocation);
        assert_eq!(buffer.len(), length, "append_content has appended another length");
        buffer
    }

    pub fn is_aligned(bytes: &[u8]) -> bool {
        bytes.as_ptr().addr().is_multiple_of(SECTOR_BYTES)
    }

    /// Returns `bytes`, or a copy if they are not aligned.
    pub fn align_bytes(bytes: Bytes) -> Bytes {
        if Self::is_aligned(&bytes) { bytes } else { Self::from_slice(&bytes).into_bytes() }
    }

    pub fn into_bytes(self) -> Bytes {
        Bytes::from(self.allocation).slice(self.start..)
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.allocation[self.start..]
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.allocation[self.start..]
    }
}
