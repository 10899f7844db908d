//! Records in a file of its own where the durable batches end.
//!
//! The log cannot show that its last batches are missing: a power loss before their write leaves the
//! same bytes. The record is written after each batch is durable and before that is reported, so it is
//! never ahead of an intact log.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::Log;
use super::write_stamp::{WriteStamp, read_stamp_time};
use crate::checksum::{decode_frame, encode_frame};
use crate::disk::{
    Disk, DiskFile, PAGE_BYTES, SECTOR_BYTES, run_job, submit_cached_job, submit_job,
};
use crate::error::is_data_loss;
use crate::reader::IoMode;
use crate::{Result, StoreError};

const RECORD_PATH: &str = "log-end";
const NEW_RECORD_PATH: &str = "log-end.new";
/// No batch starts further than this after the synced record, which bounds the search of a start.
pub(super) const MAX_UNSYNCED_BYTES: u64 = 8 << 20;
/// The time from a write of the record to its sync.
const SYNC_DELAY: Duration = Duration::from_millis(100);

#[derive(BorshSerialize, BorshDeserialize)]
struct Content {
    /// The salt of the log.
    salt: u64,
    /// The stream offset after the last durable batch.
    end_offset: u64,
    /// The creation time of the [`WriteStamp`], or 0.
    stamp_nanoseconds: u128,
}

/// Returns `None` if the record is corrupt or unreadable.
fn read_content(file: &dyn DiskFile) -> Result<Option<Content>> {
    let mut sector = [0; SECTOR_BYTES];
    match file.read_at(0, &mut sector) {
        Err(error) if is_data_loss(&error) => return Ok(None),
        result => result?,
    }
    decode_frame(&sector, 0, "the file log-end")
}

/// Returns whether the record on `disk` provably is not a restored copy of an earlier one. Blocks.
pub fn is_log_end_current(disk: &dyn Disk) -> bool {
    let content = disk.open_file(RECORD_PATH).ok().and_then(|file| read_content(&*file).ok()?);
    (content.zip(read_stamp_time(disk))).is_some_and(|(it, time)| time <= it.stamp_nanoseconds)
}

/// What a start finds in the record.
#[derive(Clone, Copy)]
pub(super) enum RecordedEnd {
    /// The log is new, an earlier release wrote it, or the disk had no space for the record.
    Absent,
    Damaged,
    Offset(u64),
}

impl RecordedEnd {
    /// Blocks.
    pub fn read_from(disk: &dyn Disk, salt: u64) -> Result<Self> {
        let file = match disk.open_file(RECORD_PATH) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::Absent),
            result => result?,
        };
        Ok(match read_content(&*file)? {
            Some(content) if content.salt == salt => Self::Offset(content.end_offset),
            Some(_) => Self::Absent,
            None => Self::Damaged,
        })
    }

    /// Returns whether a log that ends at `end_offset` may have lost durable batches.
    pub fn may_exceed(self, end_offset: u64) -> bool {
        match self {
            Self::Absent => false,
            Self::Damaged => true,
            Self::Offset(offset) => offset > end_offset,
        }
    }
}

pub(super) struct EndRecord {
    file: Arc<dyn DiskFile>,
    salt: u64,
    stamp: Mutex<WriteStamp>,
    written_offset: AtomicU64,
    synced_offset: AtomicU64,
    sync_requested: Notify,
}

impl EndRecord {
    /// Replaces `recorded` with the durable `end_offset`. Returns `None` if the disk has no space for a
    /// new record. Blocks.
    pub fn open(
        disk: &Arc<dyn Disk>,
        salt: u64,
        recorded: RecordedEnd,
        end_offset: u64,
    ) -> Result<Option<Self>> {
        let write_file = |file: Arc<dyn DiskFile>| -> io::Result<Self> {
            let stamp = Mutex::new(WriteStamp::new(disk.clone(), &*file));
            let (written_offset, synced_offset, sync_requested) = Default::default();
            let record = Self { file, salt, stamp, written_offset, synced_offset, sync_requested };
            record.write_offset(end_offset, None).map(|()| record)
        };
        if let RecordedEnd::Offset(offset) = recorded {
            let record = write_file(disk.open_file(RECORD_PATH)?)?;
            if offset > end_offset {
                record.sync_file()?;
            }
            return Ok(Some(record));
        }
        let create_record = || -> Result<Self> {
            let file = disk.create_file(NEW_RECORD_PATH)?;
            // btrfs stores a shorter file in its inode, and then needs free space to overwrite it.
            file.resize_allocation(PAGE_BYTES as u64)?;
            let record = write_file(file)?;
            record.sync_file()?;
            disk.rename_file(NEW_RECORD_PATH, RECORD_PATH)?;
            Ok(record)
        };
        let record = match create_record() {
            Err(StoreError::DiskFull) => {
                tracing::warn!(path = RECORD_PATH, "no space to record the end of the log");
                disk.remove_file(RECORD_PATH)?;
                None
            }
            result => Some(result?),
        };
        disk.sync_directory("")?;
        Ok(record)
    }

    /// Without `recent_stamp`, it replaces the stamp, and so blocks.
    fn write_offset(&self, end_offset: u64, recent_stamp: Option<u128>) -> io::Result<()> {
        let stamp_nanoseconds = recent_stamp.unwrap_or_else(|| self.stamp.lock().refresh_stamp());
        let content = Content { salt: self.salt, end_offset, stamp_nanoseconds };
        self.file.write_at(0, &encode_frame(&content, 0))?;
        self.written_offset.store(end_offset, Ordering::Release);
        Ok(())
    }

    fn sync_file(&self) -> io::Result<()> {
        let offset = self.written_offset.load(Ordering::Acquire);
        self.file.sync_data()?;
        self.synced_offset.fetch_max(offset, Ordering::Relaxed);
        Ok(())
    }

    /// Records `end_offset`, so that it outlasts the process at once and a power loss after `SYNC_DELAY`.
    pub async fn record_offset(
        self: &Arc<Self>,
        disk: &dyn Disk,
        end_offset: u64,
        mode: IoMode,
    ) -> io::Result<()> {
        let (record, recent_stamp) = (self.clone(), self.stamp.lock().get_recent_stamp());
        let needs_sync =
            end_offset > self.synced_offset.load(Ordering::Relaxed) + MAX_UNSYNCED_BYTES;
        let job = move || {
            record.write_offset(end_offset, recent_stamp)?;
            if needs_sync { record.sync_file() } else { Ok(()) }
        };
        let result = match mode {
            IoMode::Blocking => job(),
            _ if needs_sync || recent_stamp.is_none() => submit_job(disk, job).await,
            _ => submit_cached_job(disk, job).await,
        };
        self.sync_requested.notify_one();
        result
    }
}

impl Log {
    pub async fn run_end_syncs(&self, disk: &dyn Disk) -> Result<Infallible> {
        let Some(record) = self.end_record.get() else { return std::future::pending().await };
        loop {
            record.sync_requested.notified().await;
            sleep(SYNC_DELAY).await;
            if record.synced_offset.load(Ordering::Relaxed)
                < record.written_offset.load(Ordering::Acquire)
            {
                let record = record.clone();
                self.require_success(run_job(disk, move || Ok(record.sync_file())).await?)?;
            }
        }
    }
}
