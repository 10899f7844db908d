//! The grid side of a whole-file read.

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use truckee_client::{File, FileStatus, PinnedReader, Result};

/// A file up to this size arrives in one round trip, with no pin.
const MAX_UNPINNED_BYTES: u64 = 256 << 10;

/// One version of a file.
pub enum OpenVersion {
    Buffered(FileStatus, Bytes),
    Pinned(PinnedReader),
}

impl OpenVersion {
    pub async fn open_latest(file: &File) -> Result<Self> {
        let result = file.read(0, MAX_UNPINNED_BYTES).await?;
        match file.get_newest_view().map(|view| view.get_status().clone()) {
            Some(status)
                if status.version == result.version && status.size <= MAX_UNPINNED_BYTES =>
            {
                Ok(Self::Buffered(status, result.data))
            }
            _ => Ok(Self::Pinned(file.pin_latest().await?)),
        }
    }

    pub fn get_status(&self) -> &FileStatus {
        match self {
            Self::Buffered(status, _) => status,
            Self::Pinned(reader) => reader.get_status(),
        }
    }

    /// Streams all bytes of the version.
    pub fn stream_bytes(&self) -> BoxStream<'static, Result<Bytes>> {
        match self {
            Self::Buffered(_, data) => stream::iter([Ok(data.clone())]).boxed(),
            Self::Pinned(reader) => reader.stream_range(0, u64::MAX),
        }
    }
}
