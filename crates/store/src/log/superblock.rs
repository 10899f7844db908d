//! The superblock: the store's parameters, its checkpoint, and the offset at which replay starts.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{LogPosition, MAX_STORED_COUNTER};
use crate::Result;
use crate::block::BlockPointer;
use crate::checksum::{decode_frame, decode_versioned_frame, encode_versioned_frame};
use crate::disk::{DiskFile, PAGE_BYTES, SECTOR_BYTES};
use crate::error::is_data_loss;
use crate::space::MAX_DATA_FILE_BYTES;

/// The superblock's frame version, which is that of the whole log.
const LOG_VERSION: u8 = 3;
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
    /// Every share that was created before this position has lost state. Only version 2 raised it.
    pub lost_before: LogPosition,
    pub data_file_bytes: u64,
    /// The state of all shares before the batch at `start_offset`.
    pub checkpoint: Option<BlockPointer>,
    /// The damaged tiles that checkpoints have freed without their subtrees. Version 2 lacks the last
    /// three fields, so they are encoded separately.
    #[borsh(skip)]
    pub lost_tile_count: u64,
    /// A stream offset that lies at the start of the ring.
    #[borsh(skip)]
    pub ring_origin: u64,
    /// Whether durable entries were discarded, and the server has not recorded that yet.
    #[borsh(skip)]
    pub is_rolled_back: bool,
}

impl Superblock {
    pub fn is_in_range(&self) -> bool {
        let is_valid_offset =
            |offset: u64| offset < MAX_STORED_COUNTER && offset.is_multiple_of(SECTOR_BYTES as u64);
        self.ring_bytes > 0
            && is_valid_offset(self.ring_bytes)
            && is_valid_offset(self.start_offset)
            && self.ring_origin <= self.start_offset
            && self.ring_origin.is_multiple_of(PAGE_BYTES as u64)
            && self.min_next_position.0 < MAX_STORED_COUNTER
            && (2 * PAGE_BYTES as u64..=MAX_DATA_FILE_BYTES).contains(&self.data_file_bytes)
            && self.data_file_bytes.is_multiple_of(PAGE_BYTES as u64)
    }

    fn decode_copy(sector: &[u8]) -> Result<Option<Self>> {
        const STRUCTURE: &str = "the log's superblock";
        match decode_versioned_frame::<LOG_VERSION, (Self, u64, u64, bool)>(sector, 0, STRUCTURE) {
            Ok(copy) => Ok(copy.map(|(copy, lost_tile_count, ring_origin, is_rolled_back)| Self {
                lost_tile_count,
                ring_origin,
                is_rolled_back,
                ..copy
            })),
            Err(error) => decode_frame(sector, 0, STRUCTURE).map_err(|_| error),
        }
    }

    /// Returns each copy that is valid. An unknown format in either is an error.
    pub fn read_copies(file: &dyn DiskFile) -> Result<[Option<Self>; 2]> {
        let mut copies = [None; 2];
        for (copy, offset) in copies.iter_mut().zip(COPY_OFFSETS) {
            let mut sector = [0; SECTOR_BYTES];
            match file.read_at(offset, &mut sector) {
                Err(error) if is_data_loss(&error) => continue,
                result => result?,
            }
            *copy = Self::decode_copy(&sector)?.filter(Self::is_in_range);
        }
        Ok(copies)
    }

    /// Writes both copies and syncs them. Each is one sector, so a crash leaves it old or new.
    pub fn write_to(&self, file: &dyn DiskFile) -> io::Result<()> {
        let mut sector = encode_versioned_frame(
            LOG_VERSION,
            &(self, self.lost_tile_count, self.ring_origin, self.is_rolled_back),
            0,
        );
        sector.resize(SECTOR_BYTES, 0);
        COPY_OFFSETS.into_iter().try_for_each(|offset| file.write_at(offset, &sector))?;
        file.sync_data()
    }
}
