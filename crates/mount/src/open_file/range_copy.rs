//! Keeps a series of `copy_file_range` calls from continuing in a rewritten file.
//!
//! Linux copies from the page cache, which an `fstat` between two calls moves to the latest version.
//! `smbd` makes one before each call.

use std::ops::Range;
use std::time::SystemTime;

use fuser::{Errno, FileHandle};

use crate::errno::Result;
use crate::open_file::OpenFile;
use crate::open_file::read_pass::get_rewrite_time;

/// The calls that have copied from one descriptor to `destination`, since the last one at offset 0.
pub(crate) struct RangeCopy {
    destination: FileHandle,
    /// The end of the last requested range.
    end: u64,
    /// That of the version from which the first call has copied.
    rewrite_time: Option<SystemTime>,
}

impl OpenFile {
    /// Fails with `ESTALE` if copying `bytes` to `destination` would continue a copy of other contents.
    pub(crate) fn check_range_copy(
        &self,
        bytes: Range<u64>,
        destination: FileHandle,
    ) -> Result<()> {
        if destination == self.handle || self.reader.is_pinned() {
            return Ok(());
        }
        let pages = self.session.inspect_state(|state| state.find_page_view(self.node.number));
        let view = pages.or_else(|| self.node.file.get_newest_view());
        let (rewrite_time, end) = (view.as_ref().and_then(get_rewrite_time), bytes.end);
        match &mut *self.range_copy.lock() {
            Some(copy) if copy.destination == destination && bytes.start > 0 => {
                if copy.end == bytes.start && copy.rewrite_time != rewrite_time {
                    let (pid, path) = (self.base.process.pid, &self.node.get_location().path);
                    tracing::warn!("process {pid} must copy {path} again: it has been rewritten");
                    return Err(Errno::ESTALE.into());
                }
                copy.end = end;
            }
            copy => *copy = Some(RangeCopy { destination, end, rewrite_time }),
        }
        Ok(())
    }
}
