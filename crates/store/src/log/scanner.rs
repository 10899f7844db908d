//! Reads the ring for replay. An unreadable sector reads as zeros, which no checksum accepts.

use std::collections::BTreeSet;
use std::ops::Range;

use super::TARGET_BATCH_BYTES;
use super::batch::{BatchHeader, HEADER_BYTES, Ring};
use super::end_record::{MAX_UNSYNCED_BYTES, RecordedEnd};
use super::file_list::FileList;
use crate::Result;
use crate::block::MIRROR_GAP_BYTES;
use crate::checksum::{compute_checksum, decode_frame};
use crate::disk::SECTOR_BYTES;
use crate::error::is_data_loss;

/// The length of each read. On a busy disk, a start takes time in proportion to its number of requests.
const READ_BYTES: u64 = 4 << 20;
/// No header lies further than this after both the recorded end and the previous batch. The margin
/// covers one batch and the end mark after it.
const MAX_GAP_BYTES: u64 = MAX_UNSYNCED_BYTES + TARGET_BATCH_BYTES as u64;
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
    /// The stream offset up to which a gap of any length is searched.
    known_end_offset: u64,
    unreadable_offsets: BTreeSet<u64>,
    /// The result of the last read, which started at the stream offset `buffer_offset`.
    buffer: Vec<u8>,
    buffer_offset: u64,
}

impl<'a> Scanner<'a> {
    pub fn new(ring: &'a Ring, start_offset: u64, recorded_end: RecordedEnd) -> Self {
        let end_offset = start_offset + ring.capacity_bytes;
        Self {
            ring,
            end_offset,
            known_end_offset: match recorded_end {
                RecordedEnd::Offset(offset) => offset.min(end_offset),
                RecordedEnd::Absent | RecordedEnd::Damaged => end_offset,
            },
            unreadable_offsets: BTreeSet::new(),
            buffer: Vec::new(),
            buffer_offset: 0,
        }
    }

    /// Returns whether a read of a sector in the stream offsets `range` has failed.
    pub fn has_unreadable_sector(&self, range: Range<u64>) -> bool {
        self.unreadable_offsets.range(range).next().is_some()
    }

    fn read_bytes(&mut self, start: u64, buffer: &mut [u8]) -> Result<()> {
        match self.ring.read_at(start, buffer) {
            Err(error) if is_data_loss(&error) && buffer.len() > SECTOR_BYTES => {
                let middle = (buffer.len() / 2).next_multiple_of(SECTOR_BYTES);
                self.read_bytes(start, &mut buffer[..middle])?;
                self.read_bytes(start + middle as u64, &mut buffer[middle..])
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

    /// Returns `length` bytes from the stream offset `offset`, and reads ahead.
    fn read_buffered(&mut self, offset: u64, length: usize) -> Result<&[u8]> {
        let buffer_end = self.buffer_offset + self.buffer.len() as u64;
        if offset < self.buffer_offset || offset + length as u64 > buffer_end {
            let mut buffer = std::mem::take(&mut self.buffer);
            buffer.resize(length.max(READ_BYTES.min(self.end_offset - offset) as usize), 0);
            self.read_bytes(offset, &mut buffer)?;
            (self.buffer, self.buffer_offset) = (buffer, offset);
        }
        Ok(&self.buffer[(offset - self.buffer_offset) as usize..][..length])
    }

    /// Returns the first batch or end mark with a valid header from the stream offset `start` on.
    pub fn find_batch(&mut self, start: u64) -> Result<Option<ScannedBatch>> {
        let salt = self.ring.salt;
        let search_end = self.end_offset.min(start.max(self.known_end_offset) + MAX_GAP_BYTES);
        for offset in (start..search_end).step_by(SECTOR_BYTES) {
            let sector = self.read_buffered(offset, SECTOR_BYTES)?;
            if let Some(header) = decode_frame::<BatchHeader>(sector, salt, "a log batch")?
                && header.offset >= start
                && header.is_valid_at(offset, self.end_offset)
            {
                let bytes = self.read_buffered(offset, header.get_padded_bytes())?.to_vec();
                return Ok(Some(ScannedBatch { header, bytes, salt }));
            }
        }
        Ok(None)
    }

    /// Returns the stream offset after the last batch or end mark from `start` on, with both its copies.
    pub fn find_log_end(&mut self, mut start: u64) -> Result<u64> {
        let mut end = start;
        while let Some(ScannedBatch { header, bytes, .. }) = self.find_batch(start)? {
            start = header.offset + bytes.len() as u64;
            end = end.max(start + MIRROR_GAP_BYTES + bytes.len() as u64);
        }
        Ok(end.min(self.end_offset))
    }
}
