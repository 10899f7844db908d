//! A file under test, and the passes over all of it before and after the load.

use std::fmt::Display;
use std::ops::Range;
use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use truckee_client::{Capability, Client, Error, File, ReadResult, Version};

use crate::content::{Content, Tag, TagRuns};
use crate::manifest::PreparedFile;
use crate::model::{FileModel, decode_read};
use crate::range_lock::RangeLock;
use crate::snapshot::Snapshot;
use crate::{Interface, RunOptions};

const SCAN_CHUNK_BYTES: u64 = 4 << 20;
/// How long a step outside the measurement is repeated while the grid is unavailable.
pub(crate) const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// One file and the model that all of its clients share.
pub(crate) struct Subject {
    /// The index in the manifest.
    pub(crate) file_index: usize,
    pub(crate) capability: Capability,
    pub(crate) content: Content,
    pub(crate) size: u64,
    pub(crate) share_count: usize,
    pub(crate) model: Mutex<FileModel>,
    /// Whether the load's interface reports versions. If not, `range_lock` orders the operations,
    /// and the model numbers the writes in the order in which they end.
    has_grid_versions: bool,
    pub(crate) range_lock: RangeLock,
    /// Cancelled when a write through such an interface is left with an unknown outcome.
    pub(crate) verification_ended: CancellationToken,
}

/// Repeats `operation`, which must be safe to repeat, for up to [`RETRY_TIMEOUT`].
pub(crate) async fn retry_matching_errors<T, E: Display, F: Future<Output = Result<T, E>>>(
    operation: impl Fn() -> F,
    is_transient: impl Fn(&E) -> bool,
) -> Result<T, E> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        match operation().await {
            Err(error) if is_transient(&error) && Instant::now() < deadline => {
                tracing::debug!(%error, "retrying");
                sleep(RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

/// Repeats a call of the library while the grid is unavailable.
pub(crate) async fn retry_transient_errors<T, F: Future<Output = Result<T, Error>>>(
    operation: impl Fn() -> F,
) -> Result<T, Error> {
    let is_transient =
        |error: &Error| matches!(error, Error::Unavailable(_) | Error::Indeterminate { .. });
    retry_matching_errors(operation, is_transient).await
}

fn split_into_chunks(size: u64) -> impl Iterator<Item = Range<u64>> {
    let starts = (0..size).step_by(SCAN_CHUNK_BYTES as usize);
    starts.map(move |start| start..size.min(start + SCAN_CHUNK_BYTES))
}

impl Subject {
    /// Builds the model of `prepared`. Without a snapshot of its version, this reads all of it.
    pub(crate) async fn load(
        client: &Client,
        file_index: usize,
        prepared: PreparedFile,
        options: &RunOptions,
    ) -> Result<Self> {
        let PreparedFile { capability, version } = prepared;
        let file = retry_transient_errors(|| client.open_file(&capability)).await?;
        let status = retry_transient_errors(|| file.settle_writes()).await?;
        let (content, size) = (Content::for_file(capability.get_file_id()), status.size);
        let snapshot = (options.state_directory.as_deref())
            .and_then(|directory| Snapshot::load_file(directory, capability.get_file_id(), size))
            .unwrap_or(Snapshot { version: version.0, runs: vec![(0..size, Tag::PREPARED)] });
        ensure!(
            status.version.0 >= snapshot.version,
            "verification failed: the file has version {}, but had version {} earlier",
            status.version,
            snapshot.version
        );
        let mut runs = TagRuns::new();
        if status.version.0 == snapshot.version && size > 0 {
            runs = snapshot.runs;
        } else {
            tracing::debug!("reading file {file_index} to learn version {}", status.version);
            for range in split_into_chunks(size) {
                let read = || file.read(range.start, range.end - range.start);
                let result = retry_transient_errors(read).await?;
                ensure!(
                    result.version == status.version,
                    "another process is writing the file: its version changed from {} to {}",
                    status.version,
                    result.version
                );
                match decode_read(content, size, &range, &result) {
                    Ok((_, chunk_runs)) => runs.extend(chunk_runs),
                    Err(violation) => bail!("verification failed: {violation}"),
                }
            }
        }
        let model = Mutex::new(FileModel::new(status.version, runs));
        let share_count = file.get_encoding().total_shares();
        Ok(Self {
            file_index,
            capability,
            content,
            size,
            share_count,
            model,
            has_grid_versions: matches!(options.interface, Interface::Library),
            range_lock: RangeLock::default(),
            verification_ended: CancellationToken::new(),
        })
    }

    /// Has the model judge the result of `read`, which must not have started. Returns its version
    /// and the time at which it arrived.
    pub(crate) async fn verify_read<E>(
        &self,
        range: &Range<u64>,
        read: impl Future<Output = Result<ReadResult, E>>,
    ) -> Result<(Version, Instant), E> {
        let id = self.model.lock().begin_read();
        let result = read.await;
        let end_time = Instant::now();
        let mut result = result.inspect_err(|_| self.model.lock().cancel_read(id))?;
        if !self.has_grid_versions {
            result.version = self.model.lock().get_acknowledged_version();
        }
        let decoded = decode_read(self.content, self.size, range, &result);
        self.model.lock().finish_read(id, decoded);
        Ok((result.version, end_time))
    }

    /// Reads and verifies `range` through the library.
    pub(crate) async fn read_range(
        &self,
        file: &File,
        range: Range<u64>,
    ) -> Result<(Version, Instant), Error> {
        self.verify_read(&range, pin!(file.read(range.start, range.end - range.start))).await
    }

    /// Saves the expected content in `directory`, if it is known. The load must have ended.
    pub(crate) async fn save_snapshot(&self, client: &Client, directory: &Path) -> Result<()> {
        let Some(mut snapshot) = self.model.lock().take_snapshot() else { return Ok(()) };
        if !self.has_grid_versions {
            let file = client.open_file(&self.capability).await?;
            snapshot.version = file.get_status().await?.version.0;
        }
        snapshot.save_file(directory, self.capability.get_file_id())
    }

    /// Reads the whole file through `client`, which has not seen it before.
    pub(crate) async fn recheck_file(&self, client: &Client) -> Result<(), Error> {
        let file = retry_transient_errors(|| client.open_file(&self.capability)).await?;
        for range in split_into_chunks(self.size) {
            retry_transient_errors(|| self.read_range(&file, range.clone())).await?;
        }
        Ok(())
    }
}
