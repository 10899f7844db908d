//! Reads of one version, for file objects.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use pyo3::exceptions::PyMemoryError;
use pyo3::prelude::*;
use truckee_client::{FileStatus, PinnedReader, Prefetcher, ReadSource};

use crate::commit::{OpenFile, check_unchanged};
use crate::error::Result;
use crate::runtime::ProcessBound;

/// The limit of [`Prefetcher::read_range`]. A longer read streams from a pin.
const MAX_UNPINNED_BYTES: u64 = 4 << 20;

/// Returns the part of `length` bytes at `offset` that lies below `size`.
pub(crate) fn clip_range(offset: u64, length: u64, size: u64) -> Range<u64> {
    offset.min(size)..offset.saturating_add(length).min(size)
}

/// Returns an empty buffer for `bytes`. A range that exceeds the memory must not abort Python.
pub(crate) fn allocate_buffer(bytes: &Range<u64>) -> Result<Vec<u8>> {
    let (mut buffer, length) = (Vec::new(), bytes.end - bytes.start);
    let build_error =
        |_| PyMemoryError::new_err(format!("cannot allocate {length} bytes for a read"));
    buffer.try_reserve_exact(length as usize).map_err(build_error)?;
    Ok(buffer)
}

/// Returns only the contents of `status`. Without a pin, a read fails once they are not the latest.
pub(crate) struct VersionReader {
    prefetcher: Prefetcher,
    pub(crate) status: FileStatus,
}

impl VersionReader {
    fn new(open: &OpenFile, source: ReadSource, status: FileStatus) -> Self {
        Self {
            prefetcher: Prefetcher::new(source, open.connection.prefetch_budget.clone()),
            status,
        }
    }

    pub(crate) fn from_latest(open: &OpenFile, status: FileStatus) -> Self {
        Self::new(open, ReadSource::Latest(open.file.clone()), status)
    }

    pub(crate) fn from_pin(open: &OpenFile, pin: PinnedReader) -> Self {
        let status = pin.get_status().clone();
        Self::new(open, ReadSource::Pinned(Arc::new(pin)), status)
    }

    /// Reads `bytes`, which must lie within the size. An empty range still checks the version.
    pub(crate) async fn read_range(&self, bytes: Range<u64>) -> Result<Bytes> {
        let length = bytes.end - bytes.start;
        if length <= MAX_UNPINNED_BYTES {
            let (view, data) = self.prefetcher.read_range(bytes).await?;
            return check_unchanged(&self.status, view.get_status()).map(|()| data);
        }
        let mut buffer = allocate_buffer(&bytes)?;
        let pin = match self.prefetcher.get_source() {
            ReadSource::Latest(file) => Arc::new(file.pin_latest().await?),
            ReadSource::Pinned(pin) => pin.clone(),
        };
        check_unchanged(&self.status, pin.get_status())?;
        let mut chunks = pin.stream_range(bytes.start, length);
        while let Some(chunk) = chunks.try_next().await? {
            buffer.extend_from_slice(&chunk);
        }
        Ok(buffer.into())
    }
}

#[pyclass(frozen, module = "truckee._native")]
pub(crate) struct Reader(pub(crate) ProcessBound<VersionReader>);

#[pymethods]
impl Reader {
    fn get_size(&self) -> Result<u64> {
        Ok(self.0.get_value()?.status.size)
    }

    fn read_range(&self, python: Python, offset: u64, length: u64) -> Result<Bytes> {
        self.0.run_operation(python, |reader| {
            reader.read_range(clip_range(offset, length, reader.status.size))
        })
    }
}
