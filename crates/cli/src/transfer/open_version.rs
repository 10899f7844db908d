//! The grid side of a whole-file read.

use bytes::Bytes;
use truckee_client::{File, FileStatus, PinnedReader, Result, VersionView};

/// A file up to this size arrives in one round trip, with no pin.
pub const MAX_UNPINNED_BYTES: u64 = 256 << 10;

/// One version of a file.
pub enum OpenVersion {
    Buffered(VersionView, Bytes),
    Pinned(PinnedReader),
}

impl OpenVersion {
    pub async fn open_latest(file: &File) -> Result<Self> {
        let result = file.read(0, MAX_UNPINNED_BYTES).await?;
        match file.get_newest_view() {
            Some(view)
                if view.get_status().version == result.version
                    && result.size <= MAX_UNPINNED_BYTES =>
            {
                Ok(Self::Buffered(view, result.data))
            }
            _ => Ok(Self::Pinned(file.pin_latest().await?)),
        }
    }

    pub fn get_status(&self) -> &FileStatus {
        match self {
            Self::Buffered(view, _) => view.get_status(),
            Self::Pinned(reader) => reader.get_status(),
        }
    }
}
