//! An open file in `.versions`.

use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, Whence};
use truckee_client::{ExtentFinder, PinnedReader, PrefetchBudget, Prefetcher, ReadSource};

use crate::errno::Result;

pub(crate) struct VersionReader {
    reader: Prefetcher,
    extents: ExtentFinder,
    /// Whether every descriptor of its inode reads the same version, so that the kernel may cache it.
    pub(crate) is_immutable: bool,
}

impl VersionReader {
    pub(crate) fn new(pin: PinnedReader, is_immutable: bool, budget: PrefetchBudget) -> Self {
        let source = ReadSource::Pinned(Arc::new(pin));
        Self {
            extents: ExtentFinder::new(source.clone()),
            reader: Prefetcher::new(source, budget),
            is_immutable,
        }
    }

    pub(crate) async fn read_bytes(&self, offset: u64, length: u32) -> Result<Bytes> {
        Ok(Box::pin(self.reader.read_range(offset..offset.saturating_add(length.into()))).await?.1)
    }

    pub(crate) async fn seek_extent(&self, offset: u64, whence: Whence) -> Result<u64> {
        Ok(Box::pin(self.extents.find_offset(offset, whence == Whence::Data))
            .await?
            .ok_or(Errno::ENXIO)?)
    }
}
