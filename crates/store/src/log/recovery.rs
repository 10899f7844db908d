//! Creating the log, and replaying it after a restart.
//!
//! A batch is written only after the one before it was synced. So an invalid batch is a torn tail
//! if no valid header follows it, and corruption otherwise.

use std::io;

use borsh::BorshDeserialize;
use truckee_format::{FileId, PublicKey};

use super::batch::{BatchHeader, HEADER_BYTES, Ring};
use super::superblock::{SUPERBLOCK_BYTES, Superblock};
use super::{Log, LogPosition, LogState, WrittenBatch};
use crate::checksum::{compute_checksum, decode_frame};
use crate::context::{METADATA_VOLUME_NAME, RECORD_VOLUME_NAME};
use crate::disk::{Disk, PAGE_BYTES, SECTOR_BYTES};
use crate::space::create_first_file;
use crate::{Result, StoreError, StoreOptions};

const LOG_PATH: &str = "log";
const NEW_LOG_PATH: &str = "log.new";
const MIN_LOG_BYTES: u64 = 64 << 10;
const SCAN_CHUNK_BYTES: u64 = 64 << 10;
/// Each open skips this many positions, so that those of a lost tail are never assigned again.
const POSITION_GAP: u64 = 1 << 32;

/// What replay finds for one share.
pub(crate) enum Replayed<T> {
    Entry(T),
    /// Entries of the share, up to this position, are corrupt.
    Corruption,
}

fn create_files(disk: &dyn Disk, options: &StoreOptions, first_position: u64) -> Result<()> {
    let log_bytes = options.log_bytes;
    if log_bytes < MIN_LOG_BYTES {
        return Err(StoreError::InvalidArgument("log_bytes is less than 64 KiB"));
    }
    let superblock = Superblock {
        salt: disk.generate_salt(),
        ring_bytes: log_bytes.next_multiple_of(PAGE_BYTES as u64) - SUPERBLOCK_BYTES,
        start_offset: 0,
        min_next_position: LogPosition(first_position),
        lost_before: LogPosition(0),
        data_file_bytes: options.data_file_bytes,
        checkpoint: None,
    };
    if !superblock.is_in_range() {
        let message = "data_file_bytes is not a multiple of 4 KiB from 8 KiB to 8 TiB";
        return Err(StoreError::InvalidArgument(message));
    }
    create_first_file(disk, RECORD_VOLUME_NAME)?;
    create_first_file(disk, METADATA_VOLUME_NAME)?;
    disk.sync_directory("")?;
    let file = disk.create_file(NEW_LOG_PATH)?;
    file.preallocate_zeros(SUPERBLOCK_BYTES + superblock.ring_bytes)?;
    superblock.write_to(&*file)?;
    Ok(disk.rename_file(NEW_LOG_PATH, LOG_PATH)?)
}

impl Log {
    /// Opens the log, or creates the store if it has no data. Call `replay_entries` next.
    pub fn open(disk: &dyn Disk, options: &StoreOptions, first_position: u64) -> Result<Self> {
        let file = match disk.open_log_file(LOG_PATH) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                create_files(disk, options, first_position)?;
                disk.open_log_file(LOG_PATH)?
            }
            result => result?,
        };
        disk.sync_directory("")?;
        let superblock = Superblock::read_from(&*file)?
            .ok_or(StoreError::Corrupt("both copies of the superblock are invalid"))?;
        if file.get_length()? != SUPERBLOCK_BYTES + superblock.ring_bytes {
            return Err(StoreError::Corrupt("the length of the log file is wrong"));
        }
        let ring = Ring { file, capacity_bytes: superblock.ring_bytes, salt: superblock.salt };
        Ok(Self::new(ring, disk.open_log_file(LOG_PATH)?, superblock))
    }

    /// Returns the last position that `replay_entries` found.
    pub fn get_recovered_position(&self) -> LogPosition {
        LogPosition(self.state.lock().open_position.0.saturating_sub(POSITION_GAP + 1))
    }

    pub fn get_creation_time(&self) -> Option<std::time::SystemTime> {
        self.superblock_file.get_creation_time()
    }

    /// Returns the first valid header in the stream offsets `start..end`.
    fn find_header(&self, mut start: u64, end: u64) -> Result<Option<BatchHeader>> {
        // The header is usually in the first sector.
        let mut chunk = vec![0; SECTOR_BYTES];
        while start < end {
            self.ring.read_at(start, &mut chunk)?;
            for sector in chunk.chunks(SECTOR_BYTES) {
                let header = decode_frame::<BatchHeader>(sector, self.ring.salt, "a log batch")?;
                if header.is_some_and(|header| header.offset == start && header.is_in_range(end)) {
                    return Ok(header);
                }
                start += SECTOR_BYTES as u64;
            }
            chunk.resize(SCAN_CHUNK_BYTES.min(end - start) as usize, 0);
        }
        Ok(None)
    }

    /// Passes every surviving entry to `apply_entry` in order, and makes them all durable.
    pub fn replay_entries<T: BorshDeserialize>(
        &self,
        mut apply_entry: impl FnMut(FileId, LogPosition, Replayed<T>) -> Result<()>,
    ) -> Result<()> {
        let mut superblock = self.state.lock().superblock;
        let mut state = LogState::new(superblock);
        let ring_end = superblock.start_offset + self.ring.capacity_bytes;
        let was_opened = superblock.min_next_position > LogPosition(0);
        let mut next_header =
            if was_opened { self.find_header(state.end_offset, ring_end)? } else { None };
        while let Some(header) = next_header {
            if header.offset > state.end_offset {
                tracing::error!(offset = state.end_offset, "corrupt log header; all shares lost");
                superblock.lost_before = superblock.lost_before.max(header.first_position);
                state.push_written(header.offset, header.first_position);
            }
            let end_offset = header.offset + header.get_padded_bytes() as u64;
            next_header = self.find_header(end_offset, ring_end)?;
            if header.entry_count == 0 {
                // The next batch overwrites an end mark, so a header after it means a lost write.
                continue;
            }
            let mut bytes = vec![0; header.get_padded_bytes()];
            self.ring.read_at(header.offset, &mut bytes)?;
            let (entries, rest) = bytes[HEADER_BYTES..].split_at(header.entry_bytes as usize);
            let file_ids = &rest[..header.file_id_bytes as usize];
            if compute_checksum(entries, self.ring.salt) == header.entry_checksum {
                decode_entries(&header, entries, &mut apply_entry)?;
            } else if next_header.is_none() {
                break;
            } else if compute_checksum(file_ids, self.ring.salt) == header.file_id_checksum {
                let position = header.get_end_position().get_previous();
                for file_id in file_ids.as_chunks().0 {
                    apply_entry(FileId(PublicKey(*file_id)), position, Replayed::Corruption)?;
                }
            } else {
                tracing::error!(offset = header.offset, "corrupt log batch; all shares lost");
                superblock.lost_before = superblock.lost_before.max(header.get_end_position());
            }
            if next_header.is_none() {
                // After a failed sync, Linux keeps the pages readable but never writes them.
                self.ring.write_at(header.offset, &bytes)?;
            }
            state.push_written(end_offset, header.get_end_position());
        }
        self.ring.file.sync_data()?;
        state.next_position.0 += POSITION_GAP;
        state.open_position = state.next_position;
        superblock.min_next_position = state.next_position;
        let end_mark = self.ring.encode_end_mark(state.end_offset, state.next_position);
        self.ring.write_at(state.end_offset, &end_mark)?;
        superblock.write_to(&*self.ring.file)?;
        state.superblock = superblock;
        self.publish_durable(state.next_position.get_previous());
        *self.state.lock() = state;
        Ok(())
    }
}

impl LogState {
    fn push_written(&mut self, end_offset: u64, end_position: LogPosition) {
        self.written.push_back(WrittenBatch { end_offset, end_position });
        self.end_offset = end_offset;
        self.next_position = self.next_position.max(end_position);
    }
}

fn decode_entries<T: BorshDeserialize>(
    header: &BatchHeader,
    mut entries: &[u8],
    apply_entry: &mut impl FnMut(FileId, LogPosition, Replayed<T>) -> Result<()>,
) -> Result<()> {
    let convert_error = |cause| StoreError::from_decode_error("a log entry", cause);
    for position in header.first_position.0..header.get_end_position().0 {
        let (file_id, entry) = <(FileId, T)>::deserialize(&mut entries).map_err(convert_error)?;
        apply_entry(file_id, LogPosition(position), Replayed::Entry(entry))?;
    }
    // Trailing bytes are fields that this release does not know.
    borsh::from_slice(entries).map_err(convert_error)
}
