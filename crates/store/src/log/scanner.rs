//! Reads the ring for replay. An unreadable sector reads as zeros, which no checksum accepts.

use std::collections::BTreeSet;
use std::ops::Range;

use super::batch::{BatchHeader, HEADER_BYTES, Ring};
use super::file_list::FileList;
use crate::Result;
use crate::checksum::{compute_checksum, decode_frame};
use crate::disk::SECTOR_BYTES;
use crate::error::is_data_loss;

const SCAN_CHUNK_BYTES: u64 = 256 << 10;
/// With more unreadable sectors than this the device is failing, and the store does not open.
const MAX_UNREADABLE_SECTOR_COUNT: usize = 8192;

/// A batch with a valid header.
pub(super) struct ScannedBatch {
    pub header: BatchHeader,
    pub bytes: Vec<u8>,
    salt: u64,
}

impl ScannedBatch {
    /// Returns `None` if the entries are torn or corrupt.
    pub fn verify_entries(&self) -> Option<&[u8]> {
        let entries = &self.bytes[HEADER_BYTES..][..self.header.entry_bytes as usize];
        (compute_checksum(entries, self.salt) == self.header.entry_checksum).then_some(entries)
    }

    /// Returns `None` if the list is torn or corrupt.
    pub fn decode_file_list(&self) -> Result<Option<FileList>> {
        let start = HEADER_BYTES + self.header.entry_bytes as usize;
        let bytes = &self.bytes[start..][..self.header.file_list_bytes as usize];
        let is_valid = compute_checksum(bytes, self.salt) == self.header.file_list_checksum;
        is_valid.then(|| FileList::decode_bytes(bytes)).transpose()
    }
}

pub(super) struct Scanner<'a> {
    ring: &'a Ring,
    /// The stream offset at which the ring wraps onto its first live batch.
    end_offset: u64,
    unreadable_offsets: BTreeSet<u64>,
}

impl<'a> Scanner<'a> {
    pub fn new(ring: &'a Ring, start_offset: u64) -> Self {
        let end_offset = start_offset + ring.capacity_bytes;
        Self { ring, end_offset, unreadable_offsets: BTreeSet::new() }
    }

    /// Returns whether a read of a sector in the stream offsets `range` has failed.
    pub fn has_unreadable_sector(&self, range: Range<u64>) -> bool {
        self.unreadable_offsets.range(range).next().is_some()
    }

    fn read_bytes(&mut self, start: u64, buffer: &mut [u8]) -> Result<()> {
        match self.ring.read_at(start, buffer) {
            Err(error) if is_data_loss(&error) && buffer.len() > SECTOR_BYTES => {
                let offsets = (start..).step_by(SECTOR_BYTES);
                let mut sectors = offsets.zip(buffer.chunks_mut(SECTOR_BYTES));
                sectors.try_for_each(|(offset, sector)| self.read_bytes(offset, sector))
            }
            Err(error)
                if is_data_loss(&error)
                    && self.unreadable_offsets.len() < MAX_UNREADABLE_SECTOR_COUNT =>
            {
                if self.unreadable_offsets.is_empty() {
                    tracing::warn!(offset = start, %error, "a sector of the log is unreadable");
                }
                self.unreadable_offsets.insert(start);
                buffer.fill(0);
                Ok(())
            }
            result => Ok(result?),
        }
    }

    /// Returns the first batch or end mark with a valid header from the stream offset `start` on.
    pub fn find_batch(&mut self, start: u64) -> Result<Option<ScannedBatch>> {
        // The header is usually in the first sector.
        let (mut chunk, mut offset, salt) = (vec![0; SECTOR_BYTES], start, self.ring.salt);
        while offset < self.end_offset {
            self.read_bytes(offset, &mut chunk)?;
            for sector in chunk.chunks(SECTOR_BYTES) {
                if let Some(header) = decode_frame::<BatchHeader>(sector, salt, "a log batch")?
                    && header.offset >= start
                    && header.is_valid_at(offset, self.end_offset)
                {
                    let mut bytes = vec![0; header.get_padded_bytes()];
                    self.read_bytes(offset, &mut bytes)?;
                    return Ok(Some(ScannedBatch { header, bytes, salt }));
                }
                offset += SECTOR_BYTES as u64;
            }
            chunk.resize(SCAN_CHUNK_BYTES.min(self.end_offset - offset) as usize, 0);
        }
        Ok(None)
    }
}
