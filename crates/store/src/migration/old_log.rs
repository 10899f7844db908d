//! Reads the log of format 1: two superblocks, then a ring of batches.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use borsh::BorshDeserialize;
use truckee_format::{FileId, PublicKey};

use super::old_files::{decode_old_frame, read_surviving_bytes};
use super::old_share::Entry;
use crate::checksum::{FRAME_OVERHEAD_BYTES, compute_checksum};
use crate::disk::{PAGE_BYTES, SECTOR_BYTES};
use crate::{DiskFile, Result, StoreError};

const RING_OFFSET: u64 = 2 * PAGE_BYTES as u64;
const HEADER_BYTES: usize = FRAME_OVERHEAD_BYTES + 44;
/// No log reaches this offset or position. Rejecting more keeps every sum from overflowing.
const MAX_STORED_COUNTER: u64 = 1 << 62;

/// A position and its entry. `None` means that the share's entries up to there are corrupt.
pub(super) type LogItem = (u64, Option<Entry>);

#[derive(BorshDeserialize)]
struct Superblock {
    salt: u64,
    ring_bytes: u64,
    start_offset: u64,
    next_position: u64,
    lost_before: u64,
}

impl Superblock {
    fn is_in_range(&self) -> bool {
        let is_valid_offset =
            |offset: u64| offset < MAX_STORED_COUNTER && offset.is_multiple_of(SECTOR_BYTES as u64);
        self.ring_bytes > 0
            && is_valid_offset(self.ring_bytes)
            && is_valid_offset(self.start_offset)
            && self.next_position < MAX_STORED_COUNTER
    }

    fn read_from(file: &dyn DiskFile) -> Result<Option<Self>> {
        let (mut pages, mut superblock) = ([0; RING_OFFSET as usize], None);
        read_surviving_bytes(file, 0, &mut pages, SECTOR_BYTES)?;
        for page in pages.chunks(PAGE_BYTES) {
            let copy = decode_old_frame(page, 0, "the format 1 log's superblock")?;
            superblock = superblock.or(copy.filter(Self::is_in_range));
        }
        Ok(superblock)
    }

    /// Splits `range`, which counts from the start offset, at the ring's wrap. Returns the file
    /// offset of each part.
    fn locate_bytes(&self, range: Range<usize>) -> [(u64, Range<usize>); 2] {
        let start = (self.start_offset + range.start as u64) % self.ring_bytes;
        let middle = range.end.min(range.start + (self.ring_bytes - start) as usize);
        [(RING_OFFSET + start, range.start..middle), (RING_OFFSET, middle..range.end)]
    }

    /// Returns the first valid header in `stream` from `start` on, and the bytes of its batch.
    fn find_batch(
        &self,
        stream: &[u8],
        start: usize,
    ) -> Result<Option<(BatchHeader, Range<usize>)>> {
        for start in (start..stream.len()).step_by(SECTOR_BYTES) {
            let sector = &stream[start..start + SECTOR_BYTES];
            let header: Option<BatchHeader> = decode_old_frame(sector, self.salt, "a log batch")?;
            let Some(header) = header else { continue };
            let length = HEADER_BYTES + header.entry_bytes as usize + header.file_id_bytes as usize;
            let end = start + length.next_multiple_of(SECTOR_BYTES);
            if header.offset == self.start_offset + start as u64
                && end <= stream.len()
                && (1..MAX_STORED_COUNTER).contains(&header.first_position)
            {
                return Ok(Some((header, start..end)));
            }
        }
        Ok(None)
    }
}

/// A header with no entries is an end mark.
#[derive(BorshDeserialize)]
struct BatchHeader {
    offset: u64,
    first_position: u64,
    entry_count: u32,
    entry_bytes: u32,
    file_id_bytes: u32,
    entry_checksum: u64,
    file_id_checksum: u64,
}

pub(super) struct OldLog {
    file: Arc<dyn DiskFile>,
    superblock: Superblock,
    /// The bytes from the start offset on that determine the result of a replay.
    used_bytes: usize,
    pub items: BTreeMap<FileId, Vec<LogItem>>,
    pub next_position: u64,
    /// Every share with a lower incarnation has lost state.
    pub lost_before: u64,
}

impl OldLog {
    /// A log that is unreadable or of another format gives `false`; opening it reports the cause.
    pub fn has_format_1(file: &dyn DiskFile) -> bool {
        matches!(Superblock::read_from(file), Ok(Some(_)))
    }

    /// Reads every surviving entry, and makes them all durable.
    pub fn read_from(file: Arc<dyn DiskFile>) -> Result<Self> {
        let superblock = Superblock::read_from(&*file)?
            .ok_or(StoreError::Corrupt("both copies of the format 1 superblock are invalid"))?;
        if file.get_length()? != RING_OFFSET + superblock.ring_bytes {
            return Err(StoreError::Corrupt("the length of the log file is wrong"));
        }
        let mut stream = vec![0; superblock.ring_bytes as usize];
        for (offset, part) in superblock.locate_bytes(0..stream.len()) {
            file.read_at(offset, &mut stream[part])?;
        }
        let (Superblock { next_position, lost_before, .. }, items) = (&superblock, BTreeMap::new());
        let (next_position, lost_before) = (*next_position, *lost_before);
        let mut log = Self { file, superblock, used_bytes: 0, items, next_position, lost_before };
        let last_batch = log.decode_batches(&stream)?;
        // After a failed sync, Linux keeps the pages readable but never writes them.
        for (offset, part) in log.superblock.locate_bytes(last_batch) {
            log.file.write_at(offset, &stream[part])?;
        }
        log.file.sync_data()?;
        Ok(log)
    }

    /// Returns the bytes of the last intact batch. An invalid batch is a torn tail if no valid header
    /// follows it, and corruption otherwise.
    fn decode_batches(&mut self, stream: &[u8]) -> Result<Range<usize>> {
        let (salt, mut expected_start, mut last_batch) = (self.superblock.salt, 0, 0..0);
        let mut next_batch = self.superblock.find_batch(stream, 0)?;
        while let Some((header, range)) = next_batch {
            if range.start > expected_start {
                self.lost_before = self.lost_before.max(header.first_position);
            }
            next_batch = self.superblock.find_batch(stream, range.end)?;
            self.used_bytes = range.end;
            if header.entry_count == 0 {
                // The next batch overwrites an end mark, so a header after it means a lost write.
                expected_start = range.start;
                continue;
            }
            let body = &stream[range.start + HEADER_BYTES..];
            let (entries, rest) = body.split_at(header.entry_bytes as usize);
            let file_ids = &rest[..header.file_id_bytes as usize];
            let end_position = header.first_position + u64::from(header.entry_count);
            if compute_checksum(entries, salt) == header.entry_checksum {
                self.decode_entries(header.first_position..end_position, entries)?;
                last_batch = range.clone();
            } else if next_batch.is_none() {
                break;
            } else if compute_checksum(file_ids, salt) == header.file_id_checksum {
                for file_id in file_ids.as_chunks().0 {
                    let items = self.items.entry(FileId(PublicKey(*file_id))).or_default();
                    items.push((end_position - 1, None));
                }
            } else {
                self.lost_before = self.lost_before.max(end_position);
            }
            (expected_start, self.next_position) =
                (range.end, self.next_position.max(end_position));
        }
        Ok(last_batch)
    }

    fn decode_entries(&mut self, positions: Range<u64>, mut entries: &[u8]) -> Result<()> {
        let convert_error = |cause| StoreError::from_decode_error("a log entry", cause);
        for position in positions {
            let (file_id, entry) =
                <(FileId, Entry)>::deserialize(&mut entries).map_err(convert_error)?;
            self.items.entry(file_id).or_default().push((position, Some(entry)));
        }
        borsh::from_slice(entries).map_err(convert_error)
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes as u64
    }

    pub fn get_allocated_bytes(&self) -> Result<u64> {
        Ok(self.file.get_allocated_bytes()?)
    }

    /// Frees the rest of the ring, which makes room for the new log on a full disk.
    pub fn punch_unused_bytes(&self) -> Result<()> {
        let unused = self.used_bytes..self.superblock.ring_bytes as usize;
        for (offset, part) in self.superblock.locate_bytes(unused) {
            self.file.punch_hole(offset, part.len() as u64)?;
        }
        Ok(self.file.sync_data()?)
    }
}
