//! The operations that the state of a session starts, and that wait for the grid, a disk or a timer.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use fuser::{FileHandle, INodeNo};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use truckee_client::{Lease, LeaseMode, LeasePurpose, Result};

use super::Session;
use super::attempt::Attempt;
use super::batch::{Batch, BatchKind};
use super::descriptor::{Comparison, Revision};
use super::event::Event;
use super::state::State;
use super::write_back::WriteBack;
use crate::errno::Failure;
use crate::kernel::{InodeGuard, Kernel};
use crate::unsaved::writer::{RecoveryFiles, RecoveryOrigin, UnsavedBatch};
use crate::write::changes::ChangeSet;

/// How long changes wait for a background commit, and the pause between failed attempts.
pub(super) const TICK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum Job {
    Sleep,
    WaitForResume(oneshot::Receiver<()>),
    /// Acquires the exclusive lease for a change that waits until this time.
    AcquireLease(Instant),
    /// Compares what a descriptor has used with the current contents.
    Compare(FileHandle, Box<Comparison>, Revision),
    Commit(Box<Attempt>),
    Spill(Arc<ChangeSet>),
    WriteUnsavedData(UnsavedData),
    InvalidatePages(INodeNo),
    /// Takes the kernel's lock of the inode after this delay.
    LockInode(INodeNo, Duration),
    RefreshSize(INodeNo),
    RebasePages,
}

/// Changes that cannot be committed.
pub(super) struct UnsavedData {
    pub(super) origin: RecoveryOrigin,
    /// Unless these can take `batches`, the job creates new files and logs `reason`.
    pub(super) files: Option<RecoveryFiles>,
    pub(super) batches: Vec<Batch>,
    pub(super) failure: Failure,
    pub(super) reason: String,
}

/// Runs `operation` on a blocking thread. A single-threaded runtime runs it inline instead, so that
/// a simulation replays exactly.
pub(super) async fn run_disk_operation<T: Send + 'static>(
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    match Handle::current().runtime_flavor() {
        RuntimeFlavor::CurrentThread => operation(),
        _ => spawn_blocking(operation).await?,
    }
}

impl UnsavedData {
    async fn write_files(self, write_back: Arc<WriteBack>) -> Option<RecoveryFiles> {
        let Self { origin, files, batches, failure, reason } = self;
        let mut batches = Vec::from_iter(batches.into_iter().flat_map(Batch::split_off_pages));
        let path = origin.path.clone();
        let parent_name = write_back.recovery_directory.display().to_string();
        let to_unsaved = |batch: &Batch| UnsavedBatch {
            changes: batch.changes.clone(),
            is_replacement: batch.kind == BatchKind::Replacement,
        };
        let unsaved: Vec<_> = batches.iter().map(to_unsaved).collect();
        let result = run_disk_operation(move || {
            let run_write = |write: &dyn Fn() -> io::Result<()>| write_back.run_local_write(write);
            let files = files.filter(|files| {
                unsaved.iter().all(|batch| files.can_add_changes(&origin, &batch.changes))
            });
            match files {
                Some(mut files) => {
                    files.save_batches(&unsaved, None, &run_write).map(|()| (files, false))
                }
                None => {
                    let parent = &write_back.recovery_directory;
                    Ok((RecoveryFiles::create(parent, &origin, &unsaved, &run_write)?, true))
                }
            }
        })
        .await;
        match &result {
            Ok((files, true)) => tracing::error!(
                "cannot commit {path}: {reason}; unsaved data is in {}",
                files.get_directory().display()
            ),
            Ok(_) => {}
            Err(error) => tracing::error!(
                "cannot commit {path}: {reason}; cannot keep the unsaved data in {parent_name}: {error}"
            ),
        }
        batches.iter_mut().for_each(|batch| batch.report_outcome(Err(failure)));
        result.ok().map(|(files, _)| files)
    }
}

fn choose_lease_purpose(state: &State) -> LeasePurpose {
    match state.waiting_changes.iter().any(|waiting| waiting.change.needs_lease()) {
        true => LeasePurpose::OpenWriter,
        false => LeasePurpose::SingleEdit,
    }
}

async fn acquire_write_lease(session: &Arc<Session>, deadline: Instant) -> Result<Arc<Lease>> {
    let file = session.get_file().to_lease_purpose(session.inspect_state(choose_lease_purpose));
    let lease = file.wait_for_lease(LeaseMode::Exclusive, Some(deadline)).await?;
    session.observe_status(lease.get_status()).await?;
    session.write_back.directories.check_writable(&file, lease.get_status()).await?;
    Ok(Arc::new(lease))
}

/// Takes the lock of `inode`, and tries again after a shortage of threads or memory.
async fn lock_inode_with_retries(kernel: &dyn Kernel, inode: INodeNo) -> io::Result<InodeGuard> {
    loop {
        match kernel.lock_inode(inode).await {
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::WouldBlock | io::ErrorKind::OutOfMemory
                ) =>
            {
                tracing::warn!("cannot lock inode {inode} yet, and will try again: {error}");
                sleep(TICK_INTERVAL).await;
            }
            result => return result,
        }
    }
}

impl Job {
    /// The task keeps `session` alive.
    pub(super) fn spawn_task(self, session: Arc<Session>) {
        tokio::spawn(async move {
            let write_back = session.write_back.clone();
            let event = match self {
                Self::Sleep => {
                    sleep(TICK_INTERVAL).await;
                    Event::Tick
                }
                Self::WaitForResume(pause) => {
                    _ = pause.await;
                    Event::Resumed
                }
                Self::AcquireLease(deadline) => {
                    Event::LeaseAcquired(Box::pin(acquire_write_lease(&session, deadline)).await)
                }
                Self::Compare(handle, comparison, current) => {
                    // The exclusive lease makes the newest known version the latest.
                    let is_unchanged =
                        match session.inspect_state(|state| state.file.get_newest_view()) {
                            Some(view) if view.get_status().version >= current.version => {
                                Box::pin(comparison.is_unchanged(&view)).await
                            }
                            _ => false,
                        };
                    Event::Compared { handle, current, target: comparison.target, is_unchanged }
                }
                Self::Commit(mut attempt) => {
                    let result = Box::pin(attempt.commit_batch(&write_back)).await;
                    Event::Committed(attempt, result)
                }
                Self::Spill(original) => {
                    let changes = original.clone();
                    let spill = move || {
                        let create_file = || write_back.create_spill_file();
                        write_back.run_local_write(|| changes.spill_data(create_file))
                    };
                    Event::Spilled { original, result: run_disk_operation(spill).await }
                }
                Self::WriteUnsavedData(data) => {
                    Event::UnsavedDataWritten(data.write_files(write_back).await)
                }
                Self::InvalidatePages(inode) => return session.invalidate_inodes([inode]).await,
                // After a failure, the next `fstat` or lock corrects the size.
                Self::RefreshSize(inode) => {
                    return drop(write_back.kernel.refresh_size(inode).await);
                }
                Self::RebasePages => Event::PagesRebased(Box::pin(session.rebase_pages()).await),
                Self::LockInode(inode, delay) => {
                    if !delay.is_zero() {
                        sleep(delay).await;
                    }
                    let guard = lock_inode_with_retries(&*write_back.kernel, inode).await;
                    if let Err(error) = &guard {
                        tracing::debug!("cannot wait for the writes to inode {inode}: {error}");
                        return session.send_event(Event::InodeLockFailed(inode));
                    }
                    return session.send_event(Event::InodeLocked(inode));
                }
            };
            session.send_event(event);
        });
    }
}
