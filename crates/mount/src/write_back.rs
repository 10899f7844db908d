//! What the write sessions of one mount share: their table, memory budget and shutdown.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::Errno;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use truckee_client::FileId;

use crate::base_versions::BaseVersions;
use crate::errno::Result;
use crate::session::WriteSession;

/// The uncommitted data of all files, past which writes wait.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
/// How often a write that waits for memory checks whether commits are failing.
const FAILURE_POLL_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct WriteBack {
    /// The newest session of each file. A session removes itself when it is dropped.
    pub(crate) sessions: Mutex<HashMap<FileId, Weak<WriteSession>>>,
    pub(crate) base_versions: Arc<BaseVersions>,
    pub(crate) recovery_directory: PathBuf,
    /// One task for each session that has uncommitted changes.
    pub(crate) tasks: TaskTracker,
    pub(crate) shutdown: CancellationToken,
    /// The commits that have failed and will be tried again.
    pub(crate) failure_count: AtomicU64,
    /// The sessions whose changes could not be committed at shutdown.
    pub(crate) unsaved_count: AtomicUsize,
    budget: Arc<Semaphore>,
}

impl WriteBack {
    pub(crate) fn new(recovery_directory: PathBuf) -> Self {
        Self {
            sessions: Mutex::default(),
            base_versions: BaseVersions::new(),
            recovery_directory,
            tasks: TaskTracker::new(),
            shutdown: CancellationToken::new(),
            failure_count: AtomicU64::new(0),
            unsaved_count: AtomicUsize::new(0),
            budget: Arc::new(Semaphore::new(MAX_BUFFERED_BYTES)),
        }
    }

    pub(crate) fn find_session(&self, file_id: FileId) -> Option<Arc<WriteSession>> {
        self.sessions.lock().get(&file_id)?.upgrade()
    }

    /// Waits until `byte_count` more bytes may be buffered, for as long as commits succeed.
    pub(crate) async fn reserve_memory(&self, byte_count: usize) -> Result<OwnedSemaphorePermit> {
        let failure_count = self.failure_count.load(Ordering::Relaxed);
        let wait_for_failure = async {
            while self.failure_count.load(Ordering::Relaxed) == failure_count {
                sleep(FAILURE_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            Ok(permit) = self.budget.clone().acquire_many_owned(byte_count as u32) => Ok(permit),
            () = wait_for_failure => Err(Errno::EIO.into()),
        }
    }

    /// Refuses further changes and commits the buffered ones. Returns the number of files whose
    /// changes went to the recovery directory instead.
    pub(crate) async fn shut_down(&self) -> usize {
        {
            // A session checks the token and spawns its task under this lock.
            let _sessions = self.sessions.lock();
            self.shutdown.cancel();
        }
        self.tasks.close();
        self.tasks.wait().await;
        self.unsaved_count.load(Ordering::Relaxed)
    }
}
