//! Creating the log, and replaying it after a restart.
//!
//! A batch is written only after the one before it was synced. So an invalid batch is a torn tail
//! if no valid header follows it, and corruption otherwise. If the files of corrupt batches are unknown,
//! the store is rolled back: the log ends before them. So is one whose log ends before its end record.

use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use truckee_format::FileId;

use super::batch::{BatchHeader, Ring};
use super::end_record::{EndRecord, RecordedEnd};
use super::file_list::FileList;
use super::scanner::{ScannedBatch, Scanner};
use super::superblock::{SUPERBLOCK_BYTES, Superblock};
use super::{Log, LogPosition, LogState, WrittenBatch};
use crate::context::{METADATA_VOLUME_NAME, RECORD_VOLUME_NAME};
use crate::disk::{Disk, PAGE_BYTES, SECTOR_BYTES};
use crate::space::create_first_file;
use crate::{Result, StoreError, StoreOptions};

/// The log's path in the data directory.
pub const LOG_PATH: &str = "log";
const NEW_LOG_PATH: &str = "log.new";
const MIN_LOG_BYTES: u64 = 64 << 10;
const ERASE_STEP_BYTES: u64 = 4 << 20;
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
        lost_tile_count: 0,
        ring_origin: 0,
        is_rolled_back: false,
    };
    if !superblock.is_in_range() {
        let message = "data_file_bytes is not a multiple of 4 KiB from 8 KiB to 8 TiB";
        return Err(StoreError::InvalidArgument(message));
    }
    create_first_file(disk, RECORD_VOLUME_NAME)?;
    create_first_file(disk, METADATA_VOLUME_NAME)?;
    disk.sync_directory("")?;
    let file = disk.create_file(NEW_LOG_PATH)?;
    file.resize_allocation(SUPERBLOCK_BYTES + superblock.ring_bytes)?;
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
        let copies = Superblock::read_copies(&*file)?;
        let superblock = *(copies.iter().flatten().next())
            .ok_or(StoreError::Corrupt("both copies of the superblock are invalid"))?;
        if file.get_length()? < SUPERBLOCK_BYTES + superblock.ring_bytes {
            return Err(StoreError::Corrupt("the length of the log file is wrong"));
        }
        let log = Self::new(file, disk.open_log_file(LOG_PATH)?, superblock);
        log.record_corrupt_superblocks(&copies);
        Ok(log)
    }

    /// Returns the position up to which `replay_entries` found every entry of the previous open.
    pub fn get_recovered_position(&self) -> LogPosition {
        self.state.lock().replayed_prefix.get_last_position()
    }

    /// Returns whether a start has discarded durable entries since the last `clear_rollback`.
    pub fn is_rolled_back(&self) -> bool {
        self.state.lock().superblock.is_rolled_back
    }

    /// No checkpoint may run meanwhile. Blocks.
    pub fn clear_rollback(&self) -> Result<()> {
        let superblock = Superblock { is_rolled_back: false, ..self.state.lock().superblock };
        self.require_success(superblock.write_to(&**self.superblock_file.lock()))?;
        self.state.lock().superblock = superblock;
        Ok(())
    }

    pub fn get_creation_time(&self) -> Option<std::time::SystemTime> {
        self.file.get_times()?.creation_time
    }

    /// Passes every surviving entry to `apply_entry` in order, and makes them all durable.
    pub fn replay_entries<T: BorshDeserialize>(
        &self,
        disk: &Arc<dyn Disk>,
        mut apply_entry: impl FnMut(FileId, LogPosition, Replayed<T>) -> Result<()>,
    ) -> Result<()> {
        let mut state = LogState::new(self.state.lock().superblock);
        let ring = self.build_ring(&state);
        let was_opened = state.next_position > LogPosition(0);
        let (recorded_end, mut discarded_end) = (RecordedEnd::read_from(&**disk, ring.salt)?, None);
        if was_opened {
            let mut scanner = Scanner::new(&ring, state.end_offset, recorded_end);
            let mut apply_entry = |file_id, position, replayed: Replayed<T>| {
                let is_corrupt = matches!(replayed, Replayed::Corruption);
                self.failed_checksum_count.add_amount(is_corrupt.into());
                apply_entry(file_id, position, replayed)
            };
            if !state.replay_batches(&ring, &mut scanner, &mut apply_entry)?
                || recorded_end.may_exceed(state.end_offset)
            {
                discarded_end = Some(scanner.find_log_end(state.end_offset)?);
                state.superblock.is_rolled_back = true;
                self.failed_checksum_count.add_amount(1);
                let offset = state.end_offset;
                tracing::error!(
                    offset,
                    "log entries of unknown files are damaged; rolling back to before them"
                );
            }
        }
        state.next_position.0 += POSITION_GAP;
        state.end_position = state.next_position;
        state.superblock.min_next_position = state.next_position;
        // The next writes remove the evidence of damage, so `is_rolled_back` becomes durable first.
        state.superblock.write_to(&*self.file)?;
        if let Some(end) = discarded_end {
            for offset in (state.end_offset..end).step_by(ERASE_STEP_BYTES as usize) {
                ring.write_at(offset, &vec![0; ERASE_STEP_BYTES.min(end - offset) as usize])?;
            }
        }
        let end_mark = state.encode_end_mark(&ring);
        state.claim_bytes(end_mark.len());
        ring.write_at(state.end_offset, &end_mark)?;
        self.file.sync_data()?;
        if let Some(record) = EndRecord::open(disk, ring.salt, recorded_end, state.end_offset)? {
            self.end_record.get_or_init(|| Arc::new(record));
        }
        self.publish_durable(state.end_position, |_| true);
        *self.state.lock() = state;
        Ok(())
    }
}

/// Returns the files of the batches from `offset` up to `successor`, if that lists them.
fn list_earlier_files(
    successor: Option<&ScannedBatch>,
    offset: u64,
) -> Result<Option<Vec<FileId>>> {
    Ok(match successor.map(ScannedBatch::decode_file_list).transpose()?.flatten() {
        Some(FileList::Earlier(files)) => files.list_files_from(offset),
        Some(FileList::Own(_)) | None => None,
    })
}

impl LogState {
    /// Returns false if it has stopped at damaged batches whose files are unknown.
    fn replay_batches<T: BorshDeserialize>(
        &mut self,
        ring: &Ring,
        scanner: &mut Scanner,
        apply_entry: &mut impl FnMut(FileId, LogPosition, Replayed<T>) -> Result<()>,
    ) -> Result<bool> {
        let mut mark_offset = None;
        let mut next = scanner.find_batch(self.end_offset)?;
        while let Some(batch) = next {
            let BatchHeader { offset, first_position, entry_count, .. } = batch.header;
            if offset > self.end_offset {
                let Some(file_ids) = list_earlier_files(Some(&batch), self.end_offset)? else {
                    return Ok(false);
                };
                self.push_damaged(offset, first_position, file_ids, apply_entry)?;
            }
            if entry_count == 0 {
                // The next batch overwrites an end mark, so a header after it means a lost write.
                mark_offset = Some(offset);
                next = scanner.find_batch(offset + SECTOR_BYTES as u64)?;
                continue;
            }
            let (end_offset, end_position) =
                (offset + batch.bytes.len() as u64, batch.header.get_end_position());
            next = scanner.find_batch(end_offset)?;
            if let Some(entries) = batch.verify_entries() {
                let mut file_ids = Vec::new();
                for (position, (file_id, entry)) in decode_entries(&batch.header, entries)? {
                    if self.superblock.checkpoint.is_none_or(|pointer| pointer.stamp < position.0) {
                        apply_entry(file_id, position, Replayed::Entry(entry))?;
                    }
                    self.replayed_prefix.add_position(position);
                    file_ids.push(file_id);
                }
                self.push_written(end_offset, end_position, file_ids);
                if next.is_none() {
                    // After a failed sync, Linux keeps the pages readable but never writes them.
                    ring.write_at(offset, &batch.bytes)?;
                }
            } else if next.is_some() || scanner.has_unreadable_sector(offset..end_offset) {
                let file_ids = match batch.decode_file_list()? {
                    Some(FileList::Own(file_ids)) => Some(file_ids),
                    _ => list_earlier_files(next.as_ref(), offset)?,
                };
                let Some(file_ids) = file_ids else { return Ok(false) };
                self.push_damaged(end_offset, end_position, file_ids, apply_entry)?;
            } else {
                break;
            }
        }
        let offset = self.end_offset;
        Ok(mark_offset == Some(offset) || !scanner.has_unreadable_sector(offset..offset + 1))
    }

    fn push_written(&mut self, end_offset: u64, end_position: LogPosition, file_ids: Vec<FileId>) {
        self.earlier_files.add_batch(self.end_offset..end_offset, file_ids);
        self.written.push_back(WrittenBatch { end_offset, end_position });
        self.end_offset = end_offset;
        self.next_position = self.next_position.max(end_position);
    }

    /// Skips damaged batches, which have entries of `file_ids`.
    fn push_damaged<T>(
        &mut self,
        end_offset: u64,
        end_position: LogPosition,
        file_ids: Vec<FileId>,
        apply_entry: &mut impl FnMut(FileId, LogPosition, Replayed<T>) -> Result<()>,
    ) -> Result<()> {
        for &file_id in &file_ids {
            tracing::error!(offset = self.end_offset, %file_id, "a share's log entries are damaged");
            apply_entry(file_id, end_position.get_previous(), Replayed::Corruption)?;
        }
        self.replayed_prefix.extend_to(end_position);
        self.push_written(end_offset, end_position, file_ids);
        Ok(())
    }
}

/// Returns the position, the file and the content of each entry.
fn decode_entries<T: BorshDeserialize>(
    header: &BatchHeader,
    mut bytes: &[u8],
) -> Result<impl Iterator<Item = (LogPosition, (FileId, T))>> {
    let convert_error = |cause| StoreError::from_decode_error("a log entry", cause);
    let entries = (0..header.entry_count).map(|_| <(FileId, T)>::deserialize(&mut bytes));
    let entries = entries.collect::<io::Result<Vec<_>>>().map_err(convert_error)?;
    let positions: Vec<_> = match bytes {
        [] => (header.first_position.0..header.get_end_position().0).map(LogPosition).collect(),
        _ => borsh::from_slice(bytes).map_err(convert_error)?,
    };
    let is_valid = |position: &LogPosition| (1..header.get_end_position().0).contains(&position.0);
    if positions.len() != entries.len() || !positions.iter().all(is_valid) {
        return Err(StoreError::Corrupt("a log batch has invalid positions"));
    }
    Ok(positions.into_iter().zip(entries))
}
