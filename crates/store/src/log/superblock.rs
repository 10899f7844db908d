//! The superblock: the store's parameters, its checkpoint, and the offset at which replay starts.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{LogPosition, MAX_STORED_COUNTER};
use crate::Result;
use crate::block::BlockPointer;
use crate::checksum::{decode_frame, encode_frame};
use crate::disk::{DiskFile, PAGE_BYTES, SECTOR_BYTES};
use crate::error::is_data_loss;
use crate::space::MAX_DATA_FILE_BYTES;

const COPY_OFFSETS: [u64; 2] = [0, PAGE_BYTES as u64];
/// The log file's bytes before the ring of batches.
pub(super) const SUPERBLOCK_BYTES: u64 = 2 * PAGE_BYTES as u64;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Superblock {
    /// Seeds the log's checksums, so that no client can forge a batch header inside its records.
    pub salt: u64,
    pub ring_bytes: u64,
    /// The stream offset of the first batch that replay needs.
    pub start_offset: u64,
    /// The next position as of the latest open or release, which replay can no longer derive.
    pub min_next_position: LogPosition,
    /// Every share that was created before this position has lost state.
    pub lost_before: LogPosition,
    pub data_file_bytes: u64,
    /// The state of all shares before the batch at `start_offset`.
    pub checkpoint: Option<BlockPointer>,
}

impl Superblock {
    pub fn is_in_range(&self) -> bool {
        let is_valid_offset =
            |offset: u64| offset < MAX_STORED_COUNTER && offset.is_multiple_of(SECTOR_BYTES as u64);
        self.ring_bytes > 0
            && is_valid_offset(self.ring_bytes)
            && is_valid_offset(self.start_offset)
            && self.min_next_position.0 < MAX_STORED_COUNTER
            && (2 * PAGE_BYTES as u64..=MAX_DATA_FILE_BYTES).contains(&self.data_file_bytes)
            && self.data_file_bytes.is_multiple_of(PAGE_BYTES as u64)
    }

    /// Returns the first valid copy. An unknown format in either copy is an error.
    pub fn read_from(file: &dyn DiskFile) -> Result<Option<Self>> {
        let mut superblock = None;
        for offset in COPY_OFFSETS {
            let mut sector = [0; SECTOR_BYTES];
            match file.read_at(offset, &mut sector) {
                Err(error) if is_data_loss(&error) => continue,
                result => result?,
            }
            let copy = decode_frame(&sector, 0, "the log's superblock")?;
            superblock = superblock.or(copy.filter(Self::is_in_range));
        }
        Ok(superblock)
    }

    /// Writes both copies and syncs them. Each is one sector, so a crash leaves it old or new.
    pub fn write_to(&self, file: &dyn DiskFile) -> io::Result<()> {
        let mut sector = encode_frame(self, 0);
        sector.resize(SECTOR_BYTES, 0);
        COPY_OFFSETS.into_iter().try_for_each(|offset| file.write_at(offset, &sector))?;
        file.sync_data()
    }
}
