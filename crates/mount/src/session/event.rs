//! Everything that changes the state of a session.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{FileHandle, INodeNo};
use tokio::sync::oneshot;
use truckee_client::{Error, FileStatus, Lease, VersionView};

use super::admission::WaitingChange;
use super::attempt::{Attempt, AttemptError, Commit};
use super::descriptor::{Descriptor, EmptyOpen, Revision};
use super::locking::LockBlocker;
use super::page_merges::PageMerge;
use super::split_calls::EndedCalls;
use crate::errno::{Failure, Result};
use crate::kernel::ProcessId;
use crate::lock::table::{LockRemoval, LockRequest};
use crate::unsaved::writer::RecoveryFiles;
use crate::write::attribute_change::AttributeChange;
use crate::write::changes::ChangeSet;

pub(super) struct Reply<T>(pub(super) oneshot::Sender<T>);

impl<T> Reply<T> {
    /// The caller may have been cancelled.
    pub(super) fn send(self, value: T) {
        _ = self.0.send(value);
    }
}

/// One request of a `write` call.
#[derive(Clone)]
pub(crate) struct WriteRequest {
    /// For an append, it comes from a size that may be stale.
    pub(crate) offset: u64,
    pub(crate) data: Bytes,
    pub(crate) is_append: bool,
    pub(crate) is_synchronous: bool,
    pub(crate) drops_privileges: bool,
}

/// What a descriptor does to the file.
#[derive(Clone)]
pub(crate) enum Change {
    /// Takes the exclusive lease for a write of this range, or else for a replacement of any contents.
    Claim(Option<Range<u64>>),
    Write(WriteRequest),
    /// The dirty pages of a shared mapping. The kernel has marked them clean, and no caller can repeat
    /// the write. So they wait for no room, and go to the recovery directory if they are refused.
    Pages {
        offset: u64,
        data: Bytes,
        merge: PageMerge,
        /// The version that they were read from, or last compared with.
        view: Option<Box<VersionView>>,
    },
    /// Sets the size. A size of 0 starts a rewrite unless the file is empty.
    Truncate(u64),
    /// Starts a rewrite, even if another client has emptied the file while the call waited.
    Rewrite,
    Allocate {
        min_size: u64,
        zeros: Range<u64>,
    },
    Attributes(AttributeChange),
}

pub(super) enum ChangeOutcome {
    Buffered,
    /// An append without a lease was committed by itself.
    Committed,
    /// Such an append has changed nothing.
    Refused(Error),
    /// The pages must first be merged with another client's change. It has the reason why they have no lease.
    Stale(Option<Error>),
}

/// Which of the buffered changes a flush covers.
#[derive(Clone, Copy)]
pub(crate) enum FlushScope {
    /// All but an unfinished rewrite.
    Ready,
    /// It ends any rewrite.
    All,
    /// All but a rewrite in which the process with this PID takes no part.
    Process(u32),
    /// All that is complete, and what process `pid` may have begun through `handle`.
    Descriptor { handle: FileHandle, pid: Option<u32> },
}

/// Commits resume when it is dropped.
pub(super) type CommitPause = oneshot::Sender<()>;

pub(super) enum Event {
    // Descriptors.
    Open(FileHandle, Box<Descriptor>, FileStatus),
    /// A read into the page cache is not explicit.
    Read {
        handle: FileHandle,
        bytes: Range<u64>,
        view: VersionView,
        is_explicit: bool,
    },
    Close {
        handle: FileHandle,
        process: Option<ProcessId>,
    },
    Release(FileHandle),
    OpenEmpty(FileHandle, EmptyOpen),

    // Changes and commits.
    Change(WaitingChange),
    /// A change through the descriptor has failed.
    ChangeRefused(FileHandle, Failure),
    /// A signal has killed the process with this PID, whose descriptor Linux now closes.
    Killed(FileHandle, u32),
    /// The descriptor's last append has ended its call, or has failed.
    EndLargeAppend(FileHandle),
    EndCalls(EndedCalls),
    /// The call holds the kernel's lock of the inode of the descriptor, if one is given.
    Flush(FlushScope, Option<FileHandle>, Reply<Result<()>>),
    /// A quorum has reported this version.
    Observe(FileStatus, Reply<Result<(), Error>>),
    Pause(Reply<Result<CommitPause, Error>>),
    /// The change was committed ahead of the queue.
    AttributesCommitted(AttributeChange),
    WaitForUnsavedData(Reply<()>),
    /// The mount has stopped.
    Stop(Reply<()>),

    // Leases and locks.
    /// This mount has created the file, possibly with its exclusive lease.
    Created(Option<Arc<Lease>>),
    LeaseLost(Arc<Lease>, Reply<Result<(), Error>>),
    TakeUnusedLeases(Reply<Vec<Arc<Lease>>>),
    Lock((FileHandle, LockRequest), Option<Arc<Lease>>, Reply<Result<Option<LockBlocker>>>),
    /// The reply says whether that ended the last lock that needs the exclusive lease.
    Unlock(LockRemoval, Reply<Result<bool>>),

    // The results of jobs.
    Tick,
    Resumed,
    /// The mount holds the kernel's lock of the inode.
    InodeLocked(INodeNo),
    InodeLockFailed(INodeNo),
    LeaseAcquired(Result<Arc<Lease>, Error>),
    Compared {
        handle: FileHandle,
        current: Revision,
        target: Range<u64>,
        is_unchanged: bool,
    },
    Committed(Box<Attempt>, Result<Commit, AttemptError>),
    Spilled {
        original: Arc<ChangeSet>,
        result: io::Result<ChangeSet>,
    },
    /// The result is `false` if the buffered pages conflict with the latest version.
    PagesRebased(Result<bool, Error>),
    UnsavedDataWritten(Option<RecoveryFiles>),
}
