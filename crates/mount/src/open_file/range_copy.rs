//! Keeps a series of `copy_file_range` calls from continuing in a file that another client has rewritten.
//!
//! Linux copies from the page cache, which an `fstat` between two calls moves to the latest version.
//! `smbd` makes one before each call.

use std::ops::Range;
use std::time::SystemTime;

use fuser::{Errno, FileHandle};
use truckee_client::{Version, VersionView};

use crate::errno::Result;
use crate::open_file::OpenFile;
use crate::session::page_rebase::get_rewrite_time;

/// The calls that have copied from one descriptor to `destination`, since the last one at offset 0.
pub(crate) struct RangeCopy {
    destination: FileHandle,
    /// The end of the last requested range.
    end: u64,
    /// The version from which the first call has copied, and its rewrite time.
    version: Version,
    rewrite_time: Option<SystemTime>,
    /// Whether the last call has found no cached pages, so that its first page read fixes the version.
    needs_page_check: bool,
}

impl OpenFile {
    /// Returns the version of the cached pages, or else the newest known one.
    fn find_copied_view(&self) -> Option<VersionView> {
        let pages = self.session.inspect_state(|state| state.find_page_view(self.node.number));
        pages.or_else(|| self.node.file.get_newest_view())
    }

    /// Fails with `ESTALE` if a copy that stops at `end` may rely on any earlier size of the file.
    fn check_copy_end(&self, end: u64) -> Result<()> {
        let shown = self.passes.shown_sizes.find_size(end);
        self.find_copied_view().map_or(Ok(()), |view| self.check_shown_size(shown, end, &view))
    }

    /// Precedes the reply to a page read, which may have found a later version than its copy's call.
    pub(crate) fn check_copied_pages(&self) -> Result<()> {
        let end = self.range_copy.lock().as_ref().filter(|it| it.needs_page_check).map(|it| it.end);
        end.map_or(Ok(()), |end| self.check_copy_end(end).map(|()| self.finish_range_check()))
    }

    /// Exempts later page reads from [`Self::check_copied_pages`].
    pub(super) fn finish_range_check(&self) {
        self.range_copy.lock().iter_mut().for_each(|copy| copy.needs_page_check = false);
    }

    /// Fails with `ESTALE` if copying `bytes` to `destination` would continue a copy of other contents.
    pub(crate) fn check_range_copy(
        &self,
        bytes: Range<u64>,
        destination: FileHandle,
    ) -> Result<()> {
        if destination == self.handle || self.reader.is_pinned() {
            return Ok(());
        }
        let needs_page_check = !self.session.has_pages(self.node.number);
        self.check_copy_end(bytes.end)?;
        let foreign_version = self.session.inspect_state(|state| state.get_foreign_version());
        let view = self.find_copied_view();
        let (rewrite_time, end) = (view.as_ref().and_then(get_rewrite_time), bytes.end);
        let version = view.map_or(foreign_version, |view| view.get_status().version);
        match &mut *self.range_copy.lock() {
            Some(copy) if copy.destination == destination && bytes.start > 0 => {
                // The copy sees this mount's own rewrite before the commit that gives it a time.
                let is_rewritten =
                    copy.rewrite_time != rewrite_time && foreign_version > copy.version;
                if copy.end == bytes.start && is_rewritten {
                    let (pid, path) = (self.base.process.pid, &self.node.get_location().path);
                    tracing::warn!("process {pid} must copy {path} again: it has been rewritten");
                    return Err(Errno::ESTALE.into());
                }
                (copy.end, copy.needs_page_check) = (end, needs_page_check);
            }
            copy => {
                *copy =
                    Some(RangeCopy { destination, end, version, rewrite_time, needs_page_check })
            }
        }
        Ok(())
    }
}
