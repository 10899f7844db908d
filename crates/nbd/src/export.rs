//! Carries out block commands on one file of the grid.
//!
//! There is no cache: a read returns the latest version, and a write is answered after the grid has
//! acknowledged it. Flush and FUA therefore have nothing left to do.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once};
use std::time::Duration;

use bytes::Bytes;
use futures::stream;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::Semaphore;
use tokio::time::Instant;
use tokio_util::io::StreamReader;
use tokio_util::task::AbortOnDropHandle;
use truckee_client::{
    Client, Edit, Error, ExtentFinder, File, MAX_UNSTAGED_BYTES, PinnedReader, PrefetchBudget,
    Prefetcher, ReadSource, Retention, StreamPosition,
};
use truckee_directory::{Directories, READ_ONLY_REASON, check_modifiable, touch_metadata};

use crate::lease::ExportLease;
use crate::outage::OutageClock;
use crate::wire::{Command, Errno, ExportInfo, Extent, Failure, Request, Response};
use crate::write_order::WriteOrder;

/// The most data that is being written at once. It is below the limit of the file's write queue.
const MAX_COMMITTING_BYTES: usize = 128 << 20;
/// The least that one edit counts towards that, which keeps their number below the queue's limit.
const MIN_EDIT_BYTES: usize = 16 << 10;
/// The same for a write that may be an upload. Servers admit ten uploads for a file.
const MIN_UPLOAD_BYTES: usize = MAX_COMMITTING_BYTES / 8;
/// The shortest time between two log lines about failed requests.
const LOG_INTERVAL: Duration = Duration::from_secs(1);
/// The most uploads of allocated zeros at once. Each can have 4 GiB, so they leave half of
/// [`MAX_COMMITTING_BYTES`] to other writes.
const MAX_ZERO_FILL_COUNT: usize = 4;
/// The most bytes that one block status reply describes. Its cost grows with the data among them.
const MAX_STATUS_BYTES: u64 = 256 << 20;
/// The most runs of data in one block status reply.
const MAX_STATUS_RANGES: usize = 4096;
/// A shorter read costs less than waking another thread for it.
const MIN_TRANSFER_READ_BYTES: u64 = 512 << 10;
/// Copying programs keep many reads in flight themselves, and `nbdcopy` seeks every 128 MiB.
const MAX_PREFETCH_DISTANCE_BYTES: u64 = 4 << 20;

/// Settings of an [`Export`].
#[derive(Clone, Debug)]
pub struct ExportOptions {
    /// Refuses changes even though the capability allows them.
    pub is_read_only: bool,
    /// How long a request is retried while too few servers answer, before it fails with `EIO`.
    pub outage_timeout: Duration,
}

/// One file as a block device. All connections share it.
pub struct Export {
    directories: Directories,
    /// For a writable export, an exclusive handle: it fails for good once another writer changes
    /// the bytes.
    file: File,
    source: ReadSource,
    /// It is `None` for a read-only export.
    lease: Option<ExportLease>,
    /// Whether a write has retained its parent. All later changes are the export's own, although
    /// the client takes a resolved write for another client's.
    has_retained_version: AtomicBool,
    info: ExportInfo,
    read_outage: OutageClock,
    write_outage: OutageClock,
    /// One permit for each byte of [`MAX_COMMITTING_BYTES`]. Writes get them in order.
    commit_permits: Semaphore,
    prefetch_budget: PrefetchBudget,
    pub(crate) write_order: WriteOrder,
    zero_fill_permits: Semaphore,
    /// When the next failure may be logged, and how many were left out since the last.
    log_state: Mutex<(Instant, u64)>,
    /// Logs why the export refuses all writes, regardless of [`LOG_INTERVAL`].
    conflict_log: Once,
}

/// What one connection's earlier reads and block status requests have fetched.
pub(crate) struct ReadState {
    prefetcher: Prefetcher,
    extents: Arc<ExtentFinder>,
}

/// Converts the ascending `data_ranges` within `range` to extents that cover all of it.
fn build_extents(range: Range<u64>, data_ranges: &[Range<u64>]) -> Vec<Extent> {
    let ends = data_ranges.iter().flat_map(|data| [(data.start, true), (data.end, false)]);
    let mut start = range.start;
    let build_extent = |(end, is_hole)| {
        let length = (end - std::mem::replace(&mut start, end)) as u32;
        (length > 0).then_some(Extent { length, is_hole })
    };
    ends.chain([(range.end, true)]).filter_map(build_extent).collect()
}

/// Fails if another writer has cut `range` off the file. Zeros in its place would be invented data.
fn check_file_size(range: &Range<u64>, size: u64) -> Result<(), Failure> {
    if range.end > size {
        let message = format!("another writer has truncated the file to {size} bytes");
        return Err(Failure::new(Errno::InputOutput, message));
    }
    Ok(())
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::DiskFull { .. } => Self::new(Errno::NoSpace, error.to_string()),
            Error::Conflict { .. } => Self::new(
                Errno::InputOutput,
                format!(
                    "another writer has changed the file, so this export refuses all writes until \
                     it is restarted ({error})"
                ),
            ),
            error => Self::new(Errno::InputOutput, error.to_string()),
        }
    }
}

impl Export {
    /// Exports the latest version of `file`, read-only unless its capability and its mode allow
    /// writing.
    ///
    /// A writable export takes the exclusive lease and commits an empty version. It fails with
    /// [`Error::Leased`] if another holder keeps renewing its lease.
    pub async fn open(client: &Client, file: File, options: ExportOptions) -> Result<Self, Error> {
        if file.get_capability().get_read_key().is_none() {
            return Err(Error::PermissionDenied { required: "read" });
        }
        let (directories, status) =
            (Directories::new(client.clone(), Default::default()), file.get_status().await?);
        let is_read_only = options.is_read_only
            || file.get_capability().get_write_key().is_none()
            || match check_modifiable(&status.metadata) {
                Err(Error::Rejected { reason: READ_ONLY_REASON }) => true,
                result => result.map(|()| false)?,
            };
        let (lease, status) = if is_read_only {
            (None, status)
        } else {
            let lease = ExportLease::acquire(&file).await?;
            // The unfinished write of an export that was killed must not count as a rival's.
            file.fence_writes().await?;
            let status = file.get_status().await?;
            directories.check_writable(&file, &status).await?;
            (Some(lease), status)
        };
        let preferred_block_bytes = file.get_encoding().segment_bytes() as u32;
        let file = file.to_content_exclusive(&status);
        Ok(Self {
            directories,
            source: ReadSource::Latest(file.clone()),
            file,
            lease,
            has_retained_version: AtomicBool::new(false),
            info: ExportInfo {
                size: status.size,
                is_read_only,
                has_single_writer: !is_read_only,
                preferred_block_bytes,
            },
            read_outage: OutageClock::new(options.outage_timeout),
            write_outage: OutageClock::new(options.outage_timeout),
            commit_permits: Semaphore::new(MAX_COMMITTING_BYTES),
            prefetch_budget: PrefetchBudget::default(),
            write_order: WriteOrder::default(),
            zero_fill_permits: Semaphore::new(MAX_ZERO_FILL_COUNT),
            log_state: Mutex::new((Instant::now(), 0)),
            conflict_log: Once::new(),
        })
    }

    /// Exports the version of `reader`, which is one of `file`, read-only.
    pub async fn open_version(
        client: &Client,
        file: File,
        reader: PinnedReader,
        options: ExportOptions,
    ) -> Result<Self, Error> {
        let export =
            Self::open(client, file, ExportOptions { is_read_only: true, ..options }).await?;
        let info = ExportInfo { size: reader.get_status().size, ..export.info };
        Ok(Self { info, source: ReadSource::Pinned(Arc::new(reader)), ..export })
    }

    /// Lets all connections write. A proxy can then deliver a closed connection's write after a newer one.
    pub fn allow_shared_writes(mut self) -> Self {
        self.info.has_single_writer = false;
        self
    }

    pub(crate) fn create_read_state(&self) -> ReadState {
        let source = self.source.clone();
        let prefetcher = Prefetcher::new(source.clone(), self.prefetch_budget.clone())
            .with_max_distance(MAX_PREFETCH_DISTANCE_BYTES);
        ReadState { prefetcher, extents: Arc::new(ExtentFinder::new(source)) }
    }

    /// Dropping the result cancels `transfer`.
    async fn run_transfer<T: Send + 'static>(
        &self,
        transfer: impl Future<Output = T> + Send + 'static,
    ) -> T {
        match AbortOnDropHandle::new(self.file.spawn_bulk_task(transfer)).await {
            Ok(value) => value,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The task is cancelled only when its runtime shuts down.
            Err(_) => std::future::pending().await,
        }
    }

    /// Lets other clients write at once. Later writes of this export fail.
    pub(crate) async fn release_lease(&self) {
        if let Some(lease) = &self.lease {
            lease.end_lease(Error::Rejected { reason: "the export has stopped" }).await;
        }
    }

    /// Returns the export's attributes at the time when it was opened.
    pub fn get_info(&self) -> ExportInfo {
        self.info
    }

    /// Returns the attributes for a new connection. A read-only export follows the file's size.
    pub(crate) async fn fetch_info(&self) -> Result<ExportInfo, Error> {
        if !self.info.is_read_only || matches!(self.source, ReadSource::Pinned(_)) {
            return Ok(self.info);
        }
        let status = self.retry_operation(Instant::now(), || self.file.get_status()).await?;
        Ok(ExportInfo { size: status.size, ..self.info })
    }

    /// Carries out a validated request.
    pub(crate) async fn execute_command(
        &self,
        command: Command,
        request: Request,
        payload: Bytes,
        ReadState { prefetcher, extents }: &ReadState,
        arrival_time: Instant,
    ) -> Result<Response, Failure> {
        let range = request.get_range();
        match command {
            Command::Read => {
                self.read_range(range, prefetcher, arrival_time).await.map(Response::Data)
            }
            // The rare commands are boxed, to keep this future small.
            Command::GetBlockStatus { is_single_extent } => {
                Box::pin(self.list_extents(range, is_single_extent, extents, arrival_time))
                    .await
                    .map(Response::Extents)
            }
            Command::Flush => Ok(Response::Empty),
            _ if range.is_empty() => Ok(Response::Empty),
            Command::Write => self.write_bytes(range.start, payload, arrival_time).await,
            Command::PunchHole => {
                let edit = Edit::new().zero(range.start, request.length.into());
                self.commit_edit(edit, 0, arrival_time).await
            }
            Command::FillWithZeros => Box::pin(self.fill_with_zeros(range, arrival_time)).await,
        }
    }

    async fn read_range(
        &self,
        range: Range<u64>,
        prefetcher: &Prefetcher,
        arrival_time: Instant,
    ) -> Result<Bytes, Failure> {
        let (offset, length) = (range.start, range.end - range.start);
        let read = || async move {
            if let Some((view, data)) =
                prefetcher.read_if_sequential(offset..offset + length).await?
            {
                return Ok((data, view.get_status().size));
            }
            if let ReadSource::Pinned(reader) = &self.source {
                return Ok((Box::pin(reader.read(offset, length)).await?, self.info.size));
            }
            if length < MIN_TRANSFER_READ_BYTES {
                return self.file.read_bytes(offset, length).await;
            }
            let file = self.file.clone();
            Box::pin(self.run_transfer(async move { file.read_bytes(offset, length).await })).await
        };
        let (data, size) = self.retry_operation(arrival_time, read).await?;
        check_file_size(&range, size)?;
        Ok(data)
    }

    async fn list_extents(
        &self,
        range: Range<u64>,
        is_single_extent: bool,
        finder: &Arc<ExtentFinder>,
        arrival_time: Instant,
    ) -> Result<Vec<Extent>, Failure> {
        let (start, length) = (range.start, MAX_STATUS_BYTES.min(range.end - range.start));
        let max_count = if is_single_extent { 1 } else { MAX_STATUS_RANGES };
        let list_ranges = || {
            let finder = finder.clone();
            self.run_transfer(
                async move { finder.list_data_ranges(start, length, max_count).await },
            )
        };
        let (data_ranges, size) = self.retry_operation(arrival_time, list_ranges).await?;
        check_file_size(&range, size)?;
        // After a full list, nothing is known about the bytes behind its last range.
        let end = data_ranges.get(max_count - 1).map_or(start + length, |last| last.end);
        let mut extents = build_extents(start..end, &data_ranges);
        if is_single_extent {
            extents.truncate(1);
        }
        Ok(extents)
    }

    async fn fill_with_zeros(
        &self,
        range: Range<u64>,
        arrival_time: Instant,
    ) -> Result<Response, Failure> {
        let length = range.end - range.start;
        let is_upload = length >= MAX_UNSTAGED_BYTES as u64;
        let _permit = self.zero_fill_permits.acquire_many(is_upload.into()).await;
        let open_source = || tokio::io::repeat(0).take(length);
        let buffered_bytes = MIN_UPLOAD_BYTES.min(length as usize);
        self.write_stream(range.start, open_source, buffered_bytes, arrival_time).await
    }

    /// Writes the consecutive `payloads` from `offset` on as one version.
    pub(crate) async fn write_payloads(
        &self,
        offset: u64,
        payloads: Vec<Bytes>,
        arrival_time: Instant,
    ) -> Result<(), Failure> {
        if let [payload] = &payloads[..] {
            return self.write_bytes(offset, payload.clone(), arrival_time).await.map(drop);
        }
        let open_source = || {
            StreamReader::new(stream::iter(payloads.clone().into_iter().map(std::io::Result::Ok)))
        };
        let buffered_bytes = payloads.iter().map(Bytes::len).sum();
        self.write_stream(offset, open_source, buffered_bytes, arrival_time).await.map(drop)
    }

    /// Writes a source from `offset` on as one version. Each attempt calls `open_source`.
    async fn write_stream<S: AsyncRead + Unpin + Send + 'static>(
        &self,
        offset: u64,
        open_source: impl Fn() -> S,
        buffered_bytes: usize,
        arrival_time: Instant,
    ) -> Result<Response, Failure> {
        let stage_source = || {
            let (file, position, source) =
                (self.file.clone(), StreamPosition::Offset(offset), open_source());
            self.run_transfer(async move { file.stage_stream(position, source, Edit::new()).await })
        };
        self.build_and_commit(stage_source, buffered_bytes, arrival_time).await
    }

    async fn write_bytes(
        &self,
        offset: u64,
        data: Bytes,
        arrival_time: Instant,
    ) -> Result<Response, Failure> {
        let byte_count = data.len();
        self.commit_edit(Edit::new().write(offset, data), byte_count, arrival_time).await
    }

    async fn commit_edit(
        &self,
        edit: Edit,
        byte_count: usize,
        arrival_time: Instant,
    ) -> Result<Response, Failure> {
        self.build_and_commit(|| std::future::ready(Ok(edit.clone())), byte_count, arrival_time)
            .await
    }

    /// Commits the edit at most once: an attempt is repeated only when it is known not to be applied.
    async fn build_and_commit<F: Future<Output = Result<Edit, Error>>>(
        &self,
        build_edit: impl Fn() -> F,
        byte_count: usize,
        arrival_time: Instant,
    ) -> Result<Response, Failure> {
        let min_bytes =
            if byte_count < MAX_UNSTAGED_BYTES { MIN_EDIT_BYTES } else { MIN_UPLOAD_BYTES };
        let permit_count = byte_count.clamp(min_bytes, MAX_COMMITTING_BYTES) as u32;
        let _permit = self.commit_permits.acquire_many(permit_count).await;
        let attempts = self.write_outage.begin_attempts(arrival_time)?;
        let lease = self.lease.as_ref().ok_or(Error::PermissionDenied { required: "write" })?;
        loop {
            let commit = async {
                lease.ensure_held(&self.file).await?;
                let edit =
                    build_edit().await?.update_metadata(|metadata| Ok(touch_metadata(metadata)));
                let edit =
                    edit.retain_parent(match self.has_retained_version.load(Ordering::Relaxed) {
                        true => Retention::Never,
                        false => Retention::AfterOtherClient,
                    });
                // NBD shows no version, and does not order requests that are in flight together.
                self.directories.commit_edit(&self.file, edit.allow_later_edits_in_version()).await
            };
            let error = match commit.await {
                Err(error @ (Error::Conflict { .. } | Error::Replaced)) => {
                    let Failure { message, .. } = error.clone().into();
                    self.conflict_log.call_once(|| tracing::error!("{message}"));
                    Box::pin(lease.end_lease(error.clone())).await;
                    error
                }
                Ok(receipt) => {
                    self.has_retained_version
                        .fetch_or(receipt.retained_version.is_some(), Ordering::Relaxed);
                    break;
                }
                Err(Error::Indeterminate { pending, cause }) => {
                    let error = Error::Unavailable(cause);
                    attempts.record_failure(error.clone());
                    if Box::pin(self.file.resolve_write_until(pending, attempts.deadline))
                        .await?
                        .is_some()
                    {
                        break;
                    }
                    error
                }
                Err(error) => error,
            };
            attempts.wait_before_retry(error).await?;
        }
        attempts.record_success();
        Ok(Response::Empty)
    }

    /// Repeats an idempotent `operation` while it fails transiently.
    async fn retry_operation<T, F: Future<Output = Result<T, Error>>>(
        &self,
        arrival_time: Instant,
        operation: impl Fn() -> F,
    ) -> Result<T, Error> {
        let attempts = self.read_outage.begin_attempts(arrival_time)?;
        loop {
            match operation().await {
                Ok(value) => {
                    attempts.record_success();
                    return Ok(value);
                }
                Err(error) => attempts.wait_before_retry(error).await?,
            }
        }
    }

    pub(crate) fn log_failure(&self, command: Command, request: &Request, failure: &Failure) {
        let (next_time, omitted_count) = &mut *self.log_state.lock();
        if Instant::now() < *next_time {
            *omitted_count += 1;
            return;
        }
        let (offset, length) = (request.offset, request.length);
        tracing::error!(?command, offset, length, omitted_count, "{}", failure.message);
        (*next_time, *omitted_count) = (Instant::now() + LOG_INTERVAL, 0);
    }
}
