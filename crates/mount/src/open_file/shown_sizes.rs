//! Keeps a program that reads as many bytes as its `fstat` has shown from getting the start of a larger rewrite.
//!
//! Node, `rsync` and SMB clients never read past that size, so only an error can tell them of the rest.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use fuser::Errno;
use parking_lot::Mutex;
use truckee_client::{Version, VersionView};

use crate::errno::Result;
use crate::inode::attributes::InodeAttributes;
use crate::open_file::OpenFile;
use crate::session::barriers::Epoch;
use crate::session::page_rebase::get_rewrite_time;

/// The different sizes that one descriptor remembers.
pub(crate) const MAX_SIZE_COUNT: usize = 16;

/// The reply to an `fstat` or `SEEK_END` that has arrived at `epoch`.
#[derive(Clone, Copy)]
pub(crate) struct ShownSize {
    size: u64,
    version: Version,
    rewrite_time: Option<SystemTime>,
    epoch: Epoch,
}

impl ShownSize {
    /// `base_version` stands for that of a `snapshot` with buffered changes.
    pub(crate) fn new(snapshot: &InodeAttributes, base_version: Version, epoch: Epoch) -> Self {
        let (size, rewrite_time) = (snapshot.size, snapshot.attributes.rewrite_time);
        let version = snapshot.version.unwrap_or(base_version);
        Self { size, version, rewrite_time, epoch }
    }
}

#[derive(Default)]
pub(super) struct ShownSizes {
    /// The sizes that one descriptor was shown and has not read up to, the oldest first.
    sizes: Mutex<VecDeque<ShownSize>>,
    /// Whether some have preceded its `open`.
    is_reopened: AtomicBool,
    /// Whether Linux may have replaced the error of its last read with a short count.
    has_hidden_error: AtomicBool,
}

impl ShownSizes {
    pub(super) fn get_last_size(&self) -> Option<ShownSize> {
        self.sizes.lock().back().copied()
    }

    pub(super) fn find_size(&self, size: u64) -> Option<ShownSize> {
        self.sizes.lock().iter().find(|it| it.size == size).copied()
    }

    /// Returns an earlier size than the last on which a read up to `end` may rely. `smbd` reopens each
    /// file, and passes only some sizes on to its client.
    pub(super) fn find_reopened_size(&self, end: u64) -> Option<ShownSize> {
        self.find_size(end).filter(|_| self.is_reopened.load(Ordering::Relaxed))
    }

    /// Follows a request that has failed at a shown size, and `is_continued_call` if it may not be its call's first.
    pub(super) fn record_refusal(&self, is_continued_call: bool) {
        self.has_hidden_error.store(is_continued_call, Ordering::Relaxed);
    }

    /// Follows each successful request, also outside a pass.
    pub(super) fn clear_hidden_error(&self) {
        self.has_hidden_error.store(false, Ordering::Relaxed);
    }

    /// Follows a read up to `end`. The program's next one may start with no `fstat`.
    pub(super) fn record_read(&self, end: u64) {
        let sizes = &mut *self.sizes.lock();
        if sizes.back().is_some_and(|last| last.size <= end) {
            sizes.clear();
        }
    }
}

impl OpenFile {
    /// Follows an `open` through `/proc/self/fd`, of a descriptor whose `fstat` has given `shown`.
    pub(crate) fn record_reopened_size(&self, shown: ShownSize) {
        self.passes.shown_sizes.is_reopened.store(true, Ordering::Relaxed);
        self.record_shown_size(shown, true);
    }

    /// Follows the reply `shown` to the descriptor's user. Unless it `is_through_descriptor`, it only
    /// replaces an earlier one.
    pub(crate) fn record_shown_size(&self, shown: ShownSize, is_through_descriptor: bool) {
        self.finish_range_check();
        let sizes = &mut *self.passes.shown_sizes.sizes.lock();
        if is_through_descriptor || !sizes.is_empty() {
            sizes.retain(|it| it.size != shown.size);
            if sizes.len() == MAX_SIZE_COUNT {
                sizes.remove(1);
            }
            sizes.push_back(shown);
        }
    }

    /// Precedes a `close`, and fails once with `ESTALE` if the last read may have ended with a short count instead.
    /// The result for a writable descriptor is only the outcome of its commit.
    pub(crate) fn check_hidden_error(&self) -> Result<()> {
        let has_error = self.passes.shown_sizes.has_hidden_error.swap(false, Ordering::Relaxed);
        match has_error && !self.can_write {
            true => Err(Errno::ESTALE.into()),
            false => Ok(()),
        }
    }

    fn is_reopened(&self) -> bool {
        self.passes.shown_sizes.is_reopened.load(Ordering::Relaxed)
    }

    /// Fails with `ESTALE` if a read or copy from `view` that stops at `end` may rely on `shown`, and
    /// another client or process has since rewritten the file with a larger size.
    pub(super) fn check_shown_size(
        &self,
        shown: Option<ShownSize>,
        end: u64,
        view: &VersionView,
    ) -> Result<()> {
        let Some(shown) = shown.filter(|it| it.size == end) else { return Ok(()) };
        let (session, pid) = (&self.session, self.base.process.pid);
        let is_foreign_rewrite = get_rewrite_time(view) != shown.rewrite_time
            && shown.version < view.get_status().version
            && shown.version < session.inspect_state(|state| state.get_foreign_version());
        let is_local_rewrite = match self.is_reopened() {
            true => session.has_rewrite_through_other_handle(shown.epoch, self.handle),
            false => session.has_other_rewrite(shown.epoch, pid),
        };
        if end >= session.get_visible_size(view)
            || !(is_foreign_rewrite || is_local_rewrite)
            || session.has_own_lock_after(shown.epoch, pid)
        {
            return Ok(());
        }
        let path = &self.node.get_location().path;
        tracing::warn!(
            "process {pid} must read {path} again: its size of {end} is of replaced contents"
        );
        Err(Errno::ESTALE.into())
    }
}
