//! A file under test, and the passes over all of it before and after the load.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use truckee_client::{Capability, Client, Error, File, Version};

use crate::content::{Content, Tag, TagRuns};
use crate::manifest::PreparedFile;
use crate::model::{FileModel, decode_read};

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
}

/// Repeats `operation`, which must be safe to repeat, for up to [`RETRY_TIMEOUT`].
pub(crate) async fn retry_transient_errors<T, F: Future<Output = Result<T, Error>>>(
    operation: impl Fn() -> F,
) -> Result<T, Error> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        match operation().await {
            Err(error @ (Error::Unavailable(_) | Error::Indeterminate { .. }))
                if Instant::now() < deadline =>
            {
                tracing::debug!(%error, "retrying");
                sleep(RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

fn split_into_chunks(size: u64) -> impl Iterator<Item = Range<u64>> {
    let starts = (0..size).step_by(SCAN_CHUNK_BYTES as usize);
    starts.map(move |start| start..size.min(start + SCAN_CHUNK_BYTES))
}

impl Subject {
    /// Builds the model of `prepared`. If an earlier run has changed it, this reads all of it.
    pub(crate) async fn load(
        client: &Client,
        file_index: usize,
        prepared: PreparedFile,
    ) -> Result<Self> {
        let PreparedFile { capability, version } = prepared;
        let file = retry_transient_errors(|| client.open_file(&capability)).await?;
        let status = retry_transient_errors(|| file.settle_writes()).await?;
        let (content, size) = (Content::for_file(capability.get_file_id()), status.size);
        ensure!(
            status.version >= version,
            "verification failed: the file has version {}, but was prepared as {version}",
            status.version
        );
        let mut runs = TagRuns::new();
        if status.version == version && size > 0 {
            runs.push((0..size, Tag::PREPARED));
        } else {
            for range in split_into_chunks(size) {
                let read = || file.read(range.start, range.end - range.start);
                let result = retry_transient_errors(read).await?;
                ensure!(result.version == status.version, "another process is writing the file");
                match decode_read(content, size, &range, &result) {
                    Ok((_, chunk_runs)) => runs.extend(chunk_runs),
                    Err(violation) => bail!("verification failed: {violation}"),
                }
            }
        }
        let model = Mutex::new(FileModel::new(status.version, runs));
        let share_count = file.get_encoding().total_shares();
        Ok(Self { file_index, capability, content, size, share_count, model })
    }

    /// Reads `range` through `file` and has the model judge the result. Returns its version and the
    /// time at which it arrived.
    pub(crate) async fn read_range(
        &self,
        file: &File,
        range: Range<u64>,
    ) -> Result<(Version, Instant), Error> {
        let id = self.model.lock().begin_read();
        let result = file.read(range.start, range.end - range.start).await;
        let end_time = Instant::now();
        let result = result.inspect_err(|_| self.model.lock().cancel_read(id))?;
        let decoded = decode_read(self.content, self.size, &range, &result);
        self.model.lock().finish_read(id, decoded);
        Ok((result.version, end_time))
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
