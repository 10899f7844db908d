//! Memory that is aligned for direct I/O.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;

use crate::disk::SECTOR_BYTES;

/// Heap bytes that start at a multiple of [`SECTOR_BYTES`]. Moving the buffer does not move them.
pub(super) struct AlignedBuffer {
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
        let mut buffer = Self::with_capacity(bytes.len());
        buffer.allocation.extend_from_slice(bytes);
        buffer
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
