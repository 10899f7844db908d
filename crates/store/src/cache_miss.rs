//! Reads that would wait for the device, and so are moved off the event loop.

use std::fmt;
use std::sync::Arc;

use crate::DiskFile;

/// Bytes of a layer that are not in the page cache. Pass it to `Store::prefetch_bytes`.
#[derive(Clone)]
pub struct CacheMiss {
    pub(crate) file: Arc<dyn DiskFile>,
    pub(crate) offset: u64,
    pub(crate) byte_count: usize,
}

impl fmt::Debug for CacheMiss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "CacheMiss({} bytes at {})", self.byte_count, self.offset)
    }
}
