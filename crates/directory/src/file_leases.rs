//! How renames and replacements treat other clients' leases on a regular file: they wait for a
//! writer, who may have accepted writes that it has not committed yet, and never for a reader.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use truckee_client::{Edit, Error as ClientError, File, LeaseMode, WriteReceipt};

use crate::{Directory, Entry, Error, FileKind, Result};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Paces the attempts of an operation that meets an exclusive lease.
pub(crate) struct LeaseWait {
    timeout: Duration,
    start_time: Option<Instant>,
    interval: Duration,
}

impl LeaseWait {
    pub(crate) fn new(directory: &Directory) -> Self {
        let timeout = directory.get_directories().get_options().busy_timeout;
        Self { timeout, start_time: None, interval: MIN_POLL_INTERVAL }
    }

    pub(crate) fn has_started(&self) -> bool {
        self.start_time.is_some()
    }

    /// Sleeps if `error` reports a lease and the timeout has not passed. Otherwise returns `error`.
    pub(crate) async fn wait_for_retry(&mut self, error: Error) -> Result<()> {
        let is_expired = self.start_time.get_or_insert_with(Instant::now).elapsed() >= self.timeout;
        if !matches!(error, Error::Client(ClientError::Leased { .. })) || is_expired {
            return Err(error);
        }
        sleep(self.interval).await;
        self.interval = MAX_POLL_INTERVAL.min(2 * self.interval);
        Ok(())
    }
}

impl Directory {
    /// Fails with [`ClientError::Leased`] if another client holds an exclusive lease on the regular
    /// file that `entry` owns. A deleted or forked file passes, so it can be moved aside.
    pub async fn check_exclusive_lease(&self, entry: &Entry) -> Result<()> {
        if entry.kind != FileKind::File || entry.is_link() {
            return Ok(());
        }
        let list_leases =
            async { Ok::<_, Error>(self.open_file(entry).await?.list_leases().await?) };
        let mut holders = match list_leases.await {
            Err(error @ Error::Client(ClientError::Unavailable(_))) => return Err(error),
            result => result.unwrap_or_default().into_iter(),
        };
        match holders.find(|holder| holder.mode == LeaseMode::Exclusive && !holder.is_own) {
            Some(holder) => Err(ClientError::Leased { holder }.into()),
            None => Ok(()),
        }
    }
}

/// Calls `commit` with `edit`, which changes no byte of `file`. If shared leases refuse it, it takes
/// one too, which excludes all writers, and repeats the edit exempt from leases.
pub(crate) async fn commit_despite_shared_leases<F>(
    file: &File,
    edit: Edit,
    commit: impl Fn(Edit) -> F,
) -> Result<WriteReceipt, ClientError>
where
    F: Future<Output = Result<WriteReceipt, ClientError>>,
{
    match commit(edit.clone()).await {
        Err(ClientError::Leased { holder }) if holder.mode == LeaseMode::Shared => {
            let _lease = file.acquire_lease(LeaseMode::Shared).await?;
            commit(edit.ignore_leases()).await
        }
        result => result,
    }
}
