//! The bytes of one group commit, and the ring that holds them.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use truckee_format::{FileId, encode_to_vec};

use super::file_list::EarlierFiles;
use super::superblock::SUPERBLOCK_BYTES;
use super::{LogPosition, MAX_STORED_COUNTER};
use crate::block::MIRROR_GAP_BYTES;
use crate::checksum::{FRAME_OVERHEAD_BYTES, compute_checksum, encode_frame};
use crate::disk::{Disk, DiskFile, SECTOR_BYTES};
use crate::reader::IoMode;
use crate::share::LoggedEntry;

pub(super) const HEADER_BYTES: usize = FRAME_OVERHEAD_BYTES + 44;

/// A header with no entries is an end mark: it proves that the batch before it was synced.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct BatchHeader {
    /// The stream offset, which tells this batch from those of the ring's earlier laps.
    pub offset: u64,
    /// The end position minus `entry_count`. It is that of the first entry, unless the entries are
    /// followed by a list of their positions.
    pub first_position: LogPosition,
    pub entry_count: u32,
    pub entry_bytes: u32,
    pub file_list_bytes: u32,
    pub entry_checksum: u64,
    pub file_list_checksum: u64,
}

impl BatchHeader {
    pub fn get_padded_bytes(&self) -> usize {
        (HEADER_BYTES + self.entry_bytes as usize + self.file_list_bytes as usize)
            .next_multiple_of(SECTOR_BYTES)
    }

    /// Returns whether the header has valid positions and belongs at the stream offset `offset`, and
    /// its batch ends by `end_offset`. An end mark also belongs at the offset of its second copy.
    pub fn is_valid_at(&self, offset: u64, end_offset: u64) -> bool {
        let (length, distance) = (self.get_padded_bytes() as u64, offset.checked_sub(self.offset));
        let is_second_copy = self.entry_count == 0 && distance == Some(length + MIRROR_GAP_BYTES);
        (distance == Some(0) || is_second_copy)
            && (1..MAX_STORED_COUNTER).contains(&self.first_position.0)
            && offset + length <= end_offset
    }

    /// Returns the position after the highest in this batch and all earlier ones.
    pub fn get_end_position(&self) -> LogPosition {
        LogPosition(self.first_position.0 + u64::from(self.entry_count))
    }
}

pub(super) struct PendingEntry {
    pub position: LogPosition,
    pub file_id: FileId,
    pub logged: LoggedEntry,
}

impl PendingEntry {
    /// Returns the encoded length. A direct write counts with its records until it has succeeded.
    pub fn measure_bytes(&self) -> usize {
        borsh::object_length(&(self.file_id, &self.logged)).expect("an entry is shorter than 4 GiB")
    }
}

/// Entries that are not written yet.
#[derive(Default)]
pub(super) struct Batch {
    /// A position above those of all entries.
    pub end_position: LogPosition,
    entries: Vec<PendingEntry>,
    content_bytes: usize,
    /// Whether the batch takes no further entry.
    pub is_closed: bool,
}

impl Batch {
    pub fn push_entry(&mut self, entry: PendingEntry, entry_bytes: usize) {
        self.end_position.0 = self.end_position.0.max(entry.position.0 + 1);
        self.entries.push(entry);
        self.content_bytes += entry_bytes;
    }

    /// Returns an upper bound on the length of the encoded batch, without its file list.
    pub fn get_max_bytes(&self) -> usize {
        let position_bytes = size_of::<u32>() + self.entries.len() * size_of::<LogPosition>();
        (HEADER_BYTES + self.content_bytes + position_bytes).next_multiple_of(SECTOR_BYTES)
    }

    pub fn list_file_ids(&self) -> impl Iterator<Item = FileId> {
        self.entries.iter().map(|entry| entry.file_id)
    }

    pub fn list_positions(&self) -> impl Iterator<Item = LogPosition> {
        self.entries.iter().map(|entry| entry.position)
    }

    pub fn contains_position(&self, position: LogPosition) -> bool {
        self.list_positions().any(|next| next == position)
    }

    /// `file_list` is an encoded [`EarlierFiles`].
    pub fn encode_at(&self, offset: u64, file_list: &[u8], salt: u64) -> (BatchHeader, Vec<u8>) {
        let mut bytes = Vec::with_capacity(self.get_max_bytes() + file_list.len() + SECTOR_BYTES);
        bytes.resize(HEADER_BYTES, 0);
        for PendingEntry { file_id, logged, .. } in &self.entries {
            (file_id, logged).serialize(&mut bytes).expect("serializing into a Vec cannot fail");
        }
        let first_position = LogPosition(self.end_position.0 - self.entries.len() as u64);
        if !self.list_positions().eq((first_position.0..self.end_position.0).map(LogPosition)) {
            bytes.extend(encode_to_vec(&Vec::from_iter(self.list_positions())));
        }
        let entry_bytes = bytes.len() - HEADER_BYTES;
        bytes.extend_from_slice(file_list);
        let entries = &bytes[HEADER_BYTES..][..entry_bytes];
        let header = BatchHeader {
            offset,
            first_position,
            entry_count: self.entries.len() as u32,
            entry_bytes: entries.len() as u32,
            file_list_bytes: file_list.len() as u32,
            entry_checksum: compute_checksum(entries, salt),
            file_list_checksum: compute_checksum(file_list, salt),
        };
        bytes[..HEADER_BYTES].copy_from_slice(&encode_frame(&header, salt));
        bytes.resize(header.get_padded_bytes(), 0);
        (header, bytes)
    }
}

/// Maps stream offsets, which only grow, onto a region of the log file.
pub(super) struct Ring {
    pub file: Arc<dyn DiskFile>,
    pub capacity_bytes: u64,
    pub origin: u64,
    pub salt: u64,
}

impl Ring {
    /// Returns the file offset of `offset`, and how many of `length` bytes precede the wrap.
    fn locate_bytes(&self, offset: u64, length: usize) -> (u64, usize) {
        let start = (offset - self.origin) % self.capacity_bytes;
        (SUPERBLOCK_BYTES + start, length.min((self.capacity_bytes - start) as usize))
    }

    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (file_offset, count) = self.locate_bytes(offset, buffer.len());
        self.file.read_at(file_offset, &mut buffer[..count])?;
        self.file.read_at(SUPERBLOCK_BYTES, &mut buffer[count..])
    }

    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (file_offset, count) = self.locate_bytes(offset, bytes.len());
        self.file.write_at(file_offset, &bytes[..count])?;
        if count < bytes.len() {
            self.file.write_at(SUPERBLOCK_BYTES, &bytes[count..])?;
        }
        Ok(())
    }

    /// Writes `bytes` at `offset` and makes them durable.
    pub async fn commit_bytes(
        &self,
        disk: &dyn Disk,
        offset: u64,
        mut bytes: Bytes,
        mode: IoMode,
    ) -> io::Result<()> {
        if mode == IoMode::Blocking {
            return self.write_at(offset, &bytes).and_then(|()| self.file.sync_data());
        }
        let (file_offset, count) = self.locate_bytes(offset, bytes.len());
        disk.submit_durable_write(self.file.clone(), file_offset, bytes.split_to(count)).await?;
        if !bytes.is_empty() {
            disk.submit_durable_write(self.file.clone(), SUPERBLOCK_BYTES, bytes).await?;
        }
        Ok(())
    }

    /// Returns two copies of the end mark that share no page, or one sector without a file list if
    /// they exceed `free_bytes`.
    pub fn encode_end_mark(
        &self,
        offset: u64,
        next_position: LogPosition,
        earlier_files: &EarlierFiles,
        free_bytes: u64,
    ) -> Bytes {
        let encode_copy = |files: &EarlierFiles| {
            let batch = Batch { end_position: next_position, ..Batch::default() };
            batch.encode_at(offset, &encode_to_vec(files), self.salt).1
        };
        let copy = encode_copy(earlier_files);
        let bytes = [&copy[..], &[0; MIRROR_GAP_BYTES as usize], &copy].concat();
        if bytes.len() as u64 > free_bytes {
            return encode_copy(&EarlierFiles::new(offset)).into();
        }
        bytes.into()
    }
}
