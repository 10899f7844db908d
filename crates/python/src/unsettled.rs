//! The changes whose outcome no call has reported. They are decided before this client next uses
//! their file or directory, so that a read or a listing tells that outcome.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;
use truckee_client::{File, FileId};
use truckee_directory::{Directory, Error as DirectoryError, PendingChange};

use crate::client::Connection;
use crate::error::{Result, UnavailableError};

type ChangeResult<T> = Result<T, DirectoryError>;

/// What a change modifies.
#[derive(Clone)]
pub(crate) enum Subject {
    File(File),
    /// The directory that decides the change, and the source directory of a rename.
    Directory(Directory, Option<FileId>),
}

impl Subject {
    fn includes_file(&self, file_id: FileId) -> bool {
        match self {
            Self::File(file) => file.get_capability().get_file_id() == file_id,
            Self::Directory(directory, source_id) => {
                directory.get_file_id() == file_id || *source_id == Some(file_id)
            }
        }
    }

    async fn resolve_change(&self, pending: PendingChange) -> ChangeResult<()> {
        match (self, pending) {
            (Self::File(file), PendingChange::Write(pending)) => {
                file.resolve_write(pending).await?;
            }
            (Self::Directory(directory, _), pending) => {
                directory.resolve_change(&pending).await?;
            }
            (Self::File(_), PendingChange::Sealed(_)) => {}
        }
        Ok(())
    }
}

struct Change {
    subject: Subject,
    /// It ends with the change, and yields what is left to decide.
    pending: Shared<BoxFuture<'static, Option<PendingChange>>>,
}

#[derive(Default)]
pub(crate) struct UnsettledChanges(Mutex<Vec<Arc<Change>>>);

/// Continues `future` in the background if a signal handler's exception drops it. A drop would not
/// cancel a write that is already queued. The client keeps its locks until that write has ended.
struct InterruptionGuard<'a, T: Send + 'static> {
    connection: &'a Connection,
    subject: &'a Subject,
    future: Option<BoxFuture<'static, ChangeResult<T>>>,
}

impl<T: Send + 'static> Drop for InterruptionGuard<'_, T> {
    fn drop(&mut self) {
        if let Some(future) = self.future.take() {
            let locks = self.connection.locks.extend_locks();
            let task = tokio::spawn(future.map(|result| {
                drop(locks);
                result.err()?.get_pending_change()
            }));
            let pending = task.map(|result| result.ok()?).boxed();
            self.connection.unsettled.insert_change(self.subject, pending);
        }
    }
}

impl Connection {
    /// Runs `change`. It stays unsettled if it is interrupted, or is an indeterminate one of a directory.
    pub(crate) async fn run_change<T: Send + 'static>(
        &self,
        subject: Subject,
        change: impl Future<Output = ChangeResult<T>> + Send + 'static,
    ) -> ChangeResult<T> {
        let mut guard = InterruptionGuard { connection: self, subject: &subject, future: None };
        let result = guard.future.insert(change.boxed()).await;
        guard.future = None;
        if let (Subject::Directory(..), Err(error)) = (&subject, &result)
            && let pending @ Some(_) = error.get_pending_change()
        {
            self.unsettled.insert_change(&subject, std::future::ready(pending).boxed());
        }
        result
    }
}

impl UnsettledChanges {
    fn insert_change(&self, subject: &Subject, pending: BoxFuture<'static, Option<PendingChange>>) {
        let change = Change { subject: subject.clone(), pending: pending.shared() };
        self.0.lock().push(Arc::new(change));
    }

    /// Returns once no earlier change continues in the background.
    pub(crate) async fn wait_for_interrupted_changes(&self) {
        let changes: Vec<_> = self.0.lock().iter().map(|change| change.pending.clone()).collect();
        join_all(changes).await;
    }

    /// Decides the unsettled changes of the file or directory `file_id`.
    pub(crate) async fn settle_changes(&self, file_id: FileId) -> Result<()> {
        let find_change =
            || self.0.lock().iter().find(|change| change.subject.includes_file(file_id)).cloned();
        while let Some(change) = find_change() {
            if let Some(pending) = change.pending.clone().await
                && let Err(error) = Box::pin(change.subject.resolve_change(pending)).await
                && error.is_indeterminate()
            {
                let message = format!("unavailable: an earlier change is still undecided: {error}");
                return Err(UnavailableError::new_err(message).into());
            }
            self.0.lock().retain(|other| !Arc::ptr_eq(other, &change));
        }
        Ok(())
    }
}
