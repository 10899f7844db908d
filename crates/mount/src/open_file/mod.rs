//! One open regular file: its reads in progress, and the checks of its saves.

pub(crate) mod base_tracker;
mod range_copy;
pub(crate) mod read_pass;
pub(crate) mod read_run;
pub(crate) mod shown_sizes;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use fuser::{Errno, FileHandle, LockOwner, OpenFlags};
use parking_lot::Mutex;
use rustix::fs::OFlags;
use truckee_client::{ExtentFinder, Prefetcher};
use truckee_directory::FileHold;

use crate::conflict::SaveKind;
use crate::errno::Result;
use crate::inode::Node;
use crate::kernel::ThreadId;
use crate::open_file::base_tracker::BaseTracker;
use crate::open_file::range_copy::RangeCopy;
use crate::open_file::read_pass::PassTracker;
use crate::open_file::read_run::RunTracker;
use crate::session::write_back::WriteBack;
use crate::session::{Change, EmptyOpen, FlushScope, Session};
use crate::write::attribute_change::AttributeChange;

pub(crate) struct OpenFile {
    pub(crate) handle: FileHandle,
    pub(crate) write_back: Arc<WriteBack>,
    pub(crate) node: Arc<Node>,
    pub(crate) session: Arc<Session>,
    pub(crate) reader: Prefetcher,
    /// It fills the page cache instead of `reader`, if that has a pin which the inode lacks.
    pub(crate) page_reader: Option<Prefetcher>,
    pub(crate) extents: ExtentFinder,
    pub(crate) runs: RunTracker,
    pub(crate) passes: PassTracker,
    pub(crate) range_copy: Mutex<Option<RangeCopy>>,
    pub(crate) base: BaseTracker,
    pub(crate) can_write: bool,
    /// Whether the file had other contents than the pin of `reader` when a lock was granted.
    pub(crate) has_outdated_pin: AtomicBool,
    /// The lock owners of the unmapped processes that have written it since their last `close`.
    pub(crate) foreign_namespace_writers: Mutex<BTreeSet<LockOwner>>,
    pub(crate) _hold: FileHold,
}

impl OpenFile {
    pub(crate) async fn apply_change(&self, caller: ThreadId, change: Change) -> Result<()> {
        let is_barrier =
            matches!(change, Change::Truncate(_) | Change::Rewrite | Change::Allocate { .. });
        let is_emptied = matches!(change, Change::Truncate(0));
        let is_rewrite = is_emptied || matches!(change, Change::Rewrite);
        // A read can see the change before this call returns, and a pass can start before the change.
        let mark_rewrite = || {
            is_rewrite.then(|| self.session.add_rewrite_barrier(self.handle, self.base.process.pid))
        };
        mark_rewrite();
        self.session.apply_change((self.handle, caller), change).await?;
        mark_rewrite();
        if is_barrier {
            self.session.add_write_barrier(caller);
            self.session.refresh_writer_pages(self.handle, caller).await;
        }
        // SQLite commits by emptying its journal. Held back as a rewrite, the old journal would make the
        // next holder of the database's lock undo that commit.
        if is_emptied && self.base.is_database_journal() {
            Box::pin(self.session.flush_changes(FlushScope::All)).await?;
        }
        Ok(())
    }

    /// Fails with `ESTALE` unless the opening process may begin a save of `kind` in place.
    pub(crate) async fn check_save(&self, kind: SaveKind) -> Result<()> {
        self.node
            .check_name(&self.write_back.entry_changes, &self.session.get_base(), false)
            .await?;
        let verdict = self.base.check_save(kind, &self.session.get_base())?;
        if verdict.is_blind {
            self.session.mark_blind_writer(self.handle);
        }
        if verdict.is_stale_extension {
            self.session.mark_stale_extension(self.handle);
        }
        Ok(())
    }

    pub(crate) fn find_rewrite_drop_flag(&self) -> Option<Arc<AtomicBool>> {
        self.session.inspect_state(|state| state.find_rewrite_drop_flag())
    }

    /// Fails with `ESTALE` if a read or seek at `offset` would continue the reads of a dropped rewrite.
    pub(crate) fn check_read_offset(&self, offset: u64) -> Result<()> {
        // The writer of dropped data has its own error, and may read what is stored instead.
        if offset == 0
            || !self.base.has_read_dropped_rewrite()
            || self.session.inspect_state(|state| state.has_failed(self.handle))
        {
            return Ok(());
        }
        let (pid, path) = (self.base.process.pid, &self.node.get_location().path);
        tracing::warn!("process {pid} must read {path} again: it has read a dropped overwrite");
        Err(Errno::ESTALE.into())
    }

    /// Precedes a change at an offset, or of the size to more than 0.
    pub(crate) async fn check_edit(&self) -> Result<()> {
        // A descriptor that has failed reports its own error.
        match self.session.inspect_state(|state| state.has_failed(self.handle)) {
            true => Ok(()),
            false => self.base.check_rewrite_read(),
        }
    }

    /// Takes the lease for a change of `target`, and checks the save that it begins, if any.
    pub(crate) async fn begin_save(
        &self,
        caller: ThreadId,
        target: Range<u64>,
        kind: Option<SaveKind>,
    ) -> Result<()> {
        let Some(kind) = kind else { return Ok(()) };
        let claim = self.apply_change(caller, Change::Claim(Some(target))).await;
        claim.inspect_err(|_| self.base.record_refused_save(kind))?;
        self.check_save(kind).await.inspect_err(|_| self.base.record_refused_save(kind))
    }

    /// Drops the descriptor's rewrite if the unmapped process that writes or closes it has a stale base.
    pub(crate) async fn check_unmapped_caller(&self, closer: Option<LockOwner>) -> Result<()> {
        let result = self.base.check_unmapped_caller(closer);
        if let Err(failure) = result {
            self.session.abandon_rewrite(self.handle, failure).await;
        }
        result
    }

    /// Serves `O_TRUNC`.
    pub(crate) async fn begin_rewrite(&self, caller: ThreadId) -> Result<()> {
        // An empty file needs no lease, so a lock file can be opened while another client locks it.
        let stored_size = self.node.file.get_newest_view().map(|view| view.get_status().size);
        let change = if stored_size == Some(0) && self.session.get_size() == 0 {
            self.session.record_empty_open(self.handle, EmptyOpen::Truncation);
            Change::Attributes(AttributeChange::from_write(false))
        } else {
            self.apply_change(caller, Change::Claim(None)).await?;
            // The earlier stores belong to the contents that remain if the rewrite is dropped.
            Box::pin(self.session.write_back_mappings()).await;
            Change::Rewrite
        };
        self.check_save(SaveKind::Replacement).await?;
        self.apply_change(caller, change).await?;
        self.session.invalidate_overwrites().await;
        Ok(())
    }
}

/// `O_SYNC` includes the bit of `O_DSYNC`, so any common bit counts.
pub(crate) fn has_flag(flags: OpenFlags, flag: OFlags) -> bool {
    flags.0 as u32 & flag.bits() != 0
}
