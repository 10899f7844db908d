//! Verified reads of the latest version and of a pinned one.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tokio::task::JoinHandle;
use truckee_format::{
    Change, Hash, MAX_FILE_BYTES, NodeId, SegmentRange, SignedRoot, Version, View,
};
use truckee_protocol::get_max_range_segments;
use truckee_protocol::machine::reader::ReadGoal;
use truckee_quorum::{TreeSource, VersionPin};
use truckee_transport::Lane;

use crate::file::require_version;
use crate::lease::CacheScope;
use crate::range_reader::RangeReader;
use crate::write::find_root;
use crate::{Error, File, FileStatus, Operation, Result};

/// The most bytes that one read returns. [`PinnedReader::stream_range`] has no such limit.
pub const MAX_READ_BYTES: u64 = 64 << 20;
/// The requests of about 1 MiB that a long read keeps in flight.
const READ_WINDOW: usize = 16;
/// The longest read that relies on the servers' short retention of old versions instead of a pin.
pub(crate) const MAX_UNPINNED_BYTES: u64 = 4 << 20;

/// The longest read that may ask a spare share.
const MAX_SPARE_SHARE_BYTES: u64 = 64 << 10;

/// The bytes of a range, and the version that they come from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReadResult {
    /// The version.
    pub version: Version,
    /// That version's size.
    pub size: u64,
    /// The bytes, cut at the end of the file.
    pub data: Bytes,
}

pub(crate) fn clip_range(offset: u64, length: u64, size: u64) -> Range<u64> {
    offset.min(size)..offset.saturating_add(length).min(size)
}

/// Joins the pieces of one read, without a copy if there is only one.
async fn concatenate_chunks(
    first: Bytes,
    rest: BoxStream<'static, Result<Bytes>>,
) -> Result<Bytes> {
    let mut chunks: Vec<Bytes> = rest.try_collect().await?;
    if !first.is_empty() {
        chunks.insert(0, first);
    }
    Ok(if chunks.len() == 1 { chunks.swap_remove(0) } else { chunks.concat().into() })
}

impl File {
    /// Reads up to `length` bytes at `offset` from the latest version.
    ///
    /// A read of up to 1 MiB normally takes one round trip.
    pub async fn read(&self, offset: u64, length: u64) -> Result<ReadResult> {
        let timer = self.shared.observer.start_timer();
        let result = self.read_latest_range(offset, length, ReadGoal::Version).await;
        let (root, data) = timer.record_result(Operation::Read, result)?;
        Ok(ReadResult { version: root.version, size: root.size, data })
    }

    /// Like [`File::read`], but returns only the bytes and the size. It does not wait for another
    /// client's edit in progress unless that changes the range or the size.
    pub async fn read_bytes(&self, offset: u64, length: u64) -> Result<(Bytes, u64)> {
        if let Some(result) = self.read_beside_own_write(offset, length).await {
            return result.map(|(view, data)| (data, view.status.size));
        }
        let timer = self.shared.observer.start_timer();
        let result = self.read_latest_range(offset, length, ReadGoal::Bytes).await;
        let (root, data) = timer.record_result(Operation::Read, result)?;
        Ok((data, root.size))
    }

    async fn read_latest_range(
        &self,
        offset: u64,
        length: u64,
        goal: ReadGoal,
    ) -> Result<(Arc<SignedRoot>, Bytes)> {
        self.get_read_key()?;
        if length <= MAX_UNPINNED_BYTES {
            match self.read_unpinned(offset, length, goal).await {
                Ok(result) => return self.check_not_recoded(&result.0).await.map(|()| result),
                // A writer may have replaced the version before all of it was read.
                Err((Error::Unavailable(_), Some(version)))
                    if self.shared.remote.get_highest_version() > version =>
                {
                    self.shared.remote.write_back_highest_root(self.get_deadline()).await?
                }
                Err((error, _)) => return Err(error),
            }
        }
        let reader = self.pin_latest().await?;
        Ok((reader.get_root().clone(), reader.read(offset, length).await?))
    }

    /// On failure, also returns the version that was being read.
    async fn read_unpinned(
        &self,
        offset: u64,
        length: u64,
        goal: ReadGoal,
    ) -> Result<(Arc<SignedRoot>, Bytes), (Error, Option<Version>)> {
        let (remote, encoding) = (&self.shared.remote, self.get_encoding());
        let requested = clip_range(offset, length, MAX_FILE_BYTES);
        let segments = encoding.locate_bytes(requested.start, requested.end);
        let mut first_chunk = segments.split_into_chunks(get_max_range_segments(&encoding)).next();
        let known_root = remote.get_highest_root();
        if let Some(chunk) = first_chunk
            && self.expects_cached_range(known_root.as_ref(), chunk).await
        {
            first_chunk = None;
        }
        let build_query = |chunk| {
            self.shared.cache.build_query(known_root.as_ref().map(|root| &root.content), chunk)
        };
        let (mut query, cached) = first_chunk.map(build_query).unzip();
        if let Some(query) = query.as_mut().filter(|_| length <= MAX_SPARE_SHARE_BYTES) {
            query.asks_spare_share = self.shared.asks_spare_share.load(Ordering::Relaxed);
        }
        let query = &query;
        let read = || async move {
            let query = query.clone();
            match goal == ReadGoal::Bytes && first_chunk == Some(segments) {
                true => Box::pin(remote.read_latest_bytes(query, self.get_deadline())).await,
                false => remote.read_latest(query, self.get_deadline()).await,
            }
        };
        let latest = self.read_in_scope(CacheScope::Bytes, read).await;
        let latest = latest.map_err(|error| (error, None))?;
        let root = require_version(latest.root).map_err(|error| (error, None))?;
        let read_data = async {
            let mut bytes = clip_range(offset, length, root.size);
            let (mut first, source) = (Bytes::new(), self.build_source(&root, Lane::Interactive));
            let mut has_decrypted = false;
            if let Some((mut collector, cached)) =
                latest.collector.zip(cached).filter(|_| !bytes.is_empty())
            {
                let chunk = collector.get_range();
                let reader = self.get_range_reader()?;
                let plaintext = reader.complete_plaintext(&source, &mut collector, cached).await?;
                self.store_collected_range(&source, &collector);
                let mut leaves = collector.get_proof().into_iter().flat_map(|(leaves, _)| leaves);
                has_decrypted = !collector.is_cached() && leaves.any(|leaf| !leaf.is_hole());
                first = self.slice_chunk(chunk, &plaintext, &bytes);
                bytes.start += first.len() as u64;
            }
            if !has_decrypted {
                // Holes and cached segments decrypt nothing, so only the metadata shows a wrong key.
                self.build_status(&root)?;
            }
            if bytes.is_empty() {
                return Ok(first);
            }
            concatenate_chunks(first, self.stream_chunks(source, bytes)).await
        };
        let data = read_data.await.map_err(|error| (error, Some(root.version)))?;
        Ok((root, data))
    }

    /// Reads up to `length` bytes at `offset` from the latest version, and in the same round trip
    /// returns a reader of that version.
    pub async fn read_with_view(&self, offset: u64, length: u64) -> Result<(VersionView, Bytes)> {
        Error::check_limit("the read's byte count", length, MAX_UNPINNED_BYTES)?;
        let timer = self.shared.observer.start_timer();
        let result = self.read_latest_range(offset, length, ReadGoal::Version).await;
        let (root, data) = timer.record_result(Operation::Read, result)?;
        Ok((self.build_view(root)?, data))
    }

    /// Returns a reader of the latest version.
    pub async fn fetch_latest_view(&self) -> Result<VersionView> {
        let root = self.fetch_root_in_scope(CacheScope::Bytes).await?;
        self.check_not_recoded(&root).await?;
        self.build_view(root)
    }

    /// Returns the attributes of `version`, which is decided and within the servers' history.
    pub async fn fetch_past_status(&self, version: Version) -> Result<FileStatus> {
        let root = find_root(&self.shared.remote, version, self.shared.timeout).await?;
        self.build_status(&root)
    }

    pub(crate) fn build_view(&self, root: Arc<SignedRoot>) -> Result<VersionView> {
        Ok(VersionView {
            file: self.clone(),
            status: self.build_status(&root)?,
            root,
            listing_root: None,
        })
    }

    /// Returns a reader of the version with `root`, which the list of `listing_root` retains.
    pub(crate) fn build_retained_view(
        &self,
        root: Arc<SignedRoot>,
        listing_root: Arc<SignedRoot>,
    ) -> Result<VersionView> {
        Ok(VersionView { listing_root: Some(listing_root), ..self.build_view(root)? })
    }

    /// Returns a reader of the newest version that this client has seen, with no round trip.
    pub fn get_newest_view(&self) -> Option<VersionView> {
        let remote = &self.shared.remote;
        let root = remote.get_snapshot_root().cloned().or_else(|| remote.get_highest_root());
        self.build_view(require_version(root).ok()?).ok()
    }

    /// Pins the latest version, so that it stays readable however the file changes.
    pub async fn pin_latest(&self) -> Result<PinnedReader> {
        let (remote, deadline) = (&self.shared.remote, self.get_deadline());
        loop {
            let root = self.fetch_root_until(deadline).await?;
            self.check_not_recoded(&root).await?;
            let view = self.build_view(root.clone())?;
            if !view.needs_pin() {
                return Ok(view.request_pin());
            }
            match VersionPin::acquire_or_advance(remote, &root, deadline).await {
                Ok(pin) if pin.get_root().version > root.version => {
                    let root = require_version(Some(pin.get_root().clone()))?;
                    self.check_not_recoded(&root).await?;
                    return Ok(PinnedReader {
                        view: self.build_view(root)?,
                        pin: Some(Arc::new(pin)),
                    });
                }
                Ok(pin) => {
                    return Ok(PinnedReader { view, pin: Some(Arc::new(pin)) });
                }
                Err(_)
                    if remote.get_highest_version() > root.version
                        && !remote.get_pool().is_past_deadline(deadline) =>
                {
                    remote.write_back_highest_root(deadline).await?
                }
                Err(cause) => return Err(cause.into()),
            }
        }
    }

    pub(crate) fn build_source(&self, root: &Arc<SignedRoot>, lane: Lane) -> TreeSource {
        self.build_snapshot_source(root, lane)
            .unwrap_or_else(|| TreeSource::from_root(Some(root), lane, self.shared.timeout))
    }

    /// Describes the version with `root`, which the list of `listing_root` retains.
    pub(crate) fn build_retained_source(
        &self,
        root: &Arc<SignedRoot>,
        listing_root: &Arc<SignedRoot>,
        lane: Lane,
    ) -> TreeSource {
        TreeSource {
            writer_key: self
                .get_capability()
                .get_write_key()
                .map(|key| key.get_signing_key().clone()),
            ..TreeSource::from_retained(root, listing_root, lane, self.shared.timeout)
        }
    }

    pub(crate) fn get_range_reader(&self) -> Result<RangeReader<'_>> {
        Ok(RangeReader {
            remote: &self.shared.remote,
            cache: &self.shared.cache,
            key: self.get_read_key()?,
        })
    }

    /// Returns the part of `bytes` that lies in `plaintext`, which is that of the segments `chunk`.
    fn slice_chunk(&self, chunk: SegmentRange, plaintext: &Bytes, bytes: &Range<u64>) -> Bytes {
        let chunk_start = chunk.start * self.get_encoding().segment_bytes() as u64;
        let end = plaintext.len().min((bytes.end - chunk_start) as usize);
        plaintext.slice(bytes.start.saturating_sub(chunk_start) as usize..end)
    }

    /// Returns the part of `bytes` that lies in the segments `chunk`.
    async fn fetch_chunk(
        self,
        source: TreeSource,
        chunk: SegmentRange,
        bytes: Range<u64>,
    ) -> Result<Bytes> {
        let timer = self.shared.observer.start_timer();
        let plaintext = self.read_through_tiers(&source, chunk).await;
        let plaintext = timer.record_result(Operation::ReadChunk, plaintext);
        if plaintext.is_err()
            && self.shared.remote.get_highest_root().is_some_and(|root| root.deleted)
        {
            // A deletion frees pinned versions too, so trying again would never help.
            Box::pin(self.fetch_latest_root()).await?;
        }
        Ok(self.slice_chunk(chunk, &self.explain_fetch_result(&source, plaintext).await?, &bytes))
    }

    /// Names the cause if a fetch from `source` has failed because its retained version has ended.
    pub(crate) async fn explain_fetch_result<T>(
        &self,
        source: &TreeSource,
        result: Result<T, impl Into<Error>>,
    ) -> Result<T> {
        match (result.map_err(Into::into), source.view) {
            (Err(error), View::Retained(version)) => {
                Err(Box::pin(self.explain_version_error(version, error)).await)
            }
            (result, _) => result,
        }
    }

    fn stream_chunks(
        &self,
        source: TreeSource,
        bytes: Range<u64>,
    ) -> BoxStream<'static, Result<Bytes>> {
        if bytes.is_empty() {
            return stream::empty().boxed();
        }
        let (file, encoding) = (self.clone(), self.get_encoding());
        let (segments, max_segments) =
            (encoding.locate_bytes(bytes.start, bytes.end), get_max_range_segments(&encoding));
        if segments.count_segments() <= max_segments {
            return stream::once(file.fetch_chunk(source, segments, bytes)).boxed();
        }
        let chunks = segments.split_into_chunks(max_segments);
        let fetch_chunk = move |chunk| {
            // A task for each chunk spreads the hashing and decryption over the runtime's threads.
            let task = file.spawn_bulk_task(file.clone().fetch_chunk(
                source.clone(),
                chunk,
                bytes.clone(),
            ));
            async { task.await.expect("the read task does not panic") }
        };
        stream::iter(chunks).map(fetch_chunk).buffered(READ_WINDOW).boxed()
    }
}

/// Reads one version without a pin, for a few dependent reads in quick succession.
///
/// Servers retain a replaced version only briefly. After that, reads fail as unavailable.
/// Deleting the file ends every pin, and reads then fail with [`Error::Deleted`].
#[derive(Clone)]
pub struct VersionView {
    pub(crate) file: File,
    pub(crate) root: Arc<SignedRoot>,
    status: FileStatus,
    /// For a retained version, a root whose list has it.
    listing_root: Option<Arc<SignedRoot>>,
}

impl VersionView {
    pub(crate) fn build_source(&self, lane: Lane) -> TreeSource {
        let Some(listing_root) = &self.listing_root else {
            return self.file.build_source(&self.root, lane);
        };
        self.file.build_retained_source(&self.root, listing_root, lane)
    }

    /// Returns whether servers free the version once another replaces it.
    fn needs_pin(&self) -> bool {
        self.listing_root.is_none() && self.file.shared.snapshot.is_none()
    }

    /// Fails if the servers refuse this retained version to a client without the write key.
    pub(crate) async fn check_access(&self) -> Result<()> {
        if self.file.get_write_key().is_ok() {
            return Ok(());
        }
        let source = self.build_source(Lane::Interactive);
        let changes = [Change { node: NodeId::ROOT, hash: Hash::HOLE }];
        let result = self.file.shared.remote.fetch_proof(&source, &changes).await;
        self.file.explain_fetch_result(&source, result).await.map(drop)
    }

    /// Returns the version's attributes.
    pub fn get_status(&self) -> &FileStatus {
        &self.status
    }

    /// Reads up to `length` bytes at `offset`.
    pub async fn read(&self, offset: u64, length: u64) -> Result<Bytes> {
        self.read_on_lane(offset, length, Lane::Interactive).await
    }

    /// Like [`VersionView::read`], but on the bulk connections, so it delays no small request.
    pub async fn prefetch_range(&self, offset: u64, length: u64) -> Result<Bytes> {
        self.read_on_lane(offset, length, Lane::Bulk).await
    }

    /// Starts [`VersionView::prefetch_range`] as a task.
    pub(crate) fn spawn_bulk_read(&self, offset: u64, length: u64) -> JoinHandle<Result<Bytes>> {
        let view = self.clone();
        self.file.spawn_bulk_task(async move { view.prefetch_range(offset, length).await })
    }

    /// Asks the servers to pin this version, and waits for none of them. Call it while the version
    /// is the latest or just replaced; otherwise the reads of the result fail as unavailable.
    pub fn request_pin(&self) -> PinnedReader {
        let request_pin = || Arc::new(VersionPin::request(&self.file.shared.remote, &self.root));
        PinnedReader { view: self.clone(), pin: self.needs_pin().then(request_pin) }
    }

    /// Returns whether `other`, a version of the same file, has the same data in `bytes`.
    ///
    /// It compares whole segments by their hashes, so it costs the same for any length, and a
    /// segment that was overwritten with equal bytes counts as different.
    pub async fn has_same_range(&self, other: &Self, bytes: Range<u64>) -> Result<bool> {
        if self.status.size.min(other.status.size) < bytes.end {
            return Ok(false);
        }
        let fingerprints = tokio::try_join!(
            self.fetch_fingerprint(bytes.clone()),
            other.fetch_fingerprint(bytes.clone())
        )?;
        Ok(fingerprints.0 == fingerprints.1)
    }

    /// Returns the partial first segment of `bytes`, the hashes that cover its whole segments, and
    /// its partial last segment.
    async fn fetch_fingerprint(&self, bytes: Range<u64>) -> Result<(Bytes, Vec<Hash>, Bytes)> {
        let segment_bytes = self.file.get_encoding().segment_bytes() as u64;
        let start = bytes.start.next_multiple_of(segment_bytes).min(bytes.end).max(bytes.start);
        let end = (bytes.end - bytes.end % segment_bytes).max(start);
        let nodes =
            SegmentRange::new(start / segment_bytes, end / segment_bytes).list_covering_nodes();
        let changes: Vec<_> =
            nodes.into_iter().map(|node| Change { node, hash: Hash::HOLE }).collect();
        let source = self.build_source(Lane::Interactive);
        tokio::try_join!(
            self.read(bytes.start, start - bytes.start),
            async { Ok(self.file.shared.remote.fetch_proof(&source, &changes).await?.replaced) },
            self.read(end, bytes.end.saturating_sub(end)),
        )
    }

    async fn read_on_lane(&self, offset: u64, length: u64, lane: Lane) -> Result<Bytes> {
        let bytes = clip_range(offset, length, self.status.size);
        Error::check_limit("the read's byte count", bytes.end - bytes.start, MAX_UNPINNED_BYTES)?;
        let source = self.build_source(lane);
        concatenate_chunks(Bytes::new(), self.file.stream_chunks(source, bytes)).await
    }
}

/// Reads one version. Servers keep that version until the last clone is dropped.
///
/// Its reads need only k servers. A server forgets its pins when it restarts, and limits the space
/// that they hold; if fewer than k servers still have the version, reads fail as unavailable.
#[derive(Clone)]
pub struct PinnedReader {
    pub(crate) view: VersionView,
    /// A retained version has none.
    pin: Option<Arc<VersionPin>>,
}

impl PinnedReader {
    /// Returns the pinned version's attributes.
    pub fn get_status(&self) -> &FileStatus {
        &self.view.status
    }

    /// Returns a reader of the pinned version that does not itself keep the pin.
    pub fn to_view(&self) -> VersionView {
        self.view.clone()
    }

    pub(crate) fn get_root(&self) -> &Arc<SignedRoot> {
        &self.view.root
    }

    /// Reads up to `length` bytes at `offset`.
    pub async fn read(&self, offset: u64, length: u64) -> Result<Bytes> {
        let bytes = clip_range(offset, length, self.view.status.size);
        Error::check_limit("the read's byte count", bytes.end - bytes.start, MAX_READ_BYTES)?;
        concatenate_chunks(Bytes::new(), self.stream_range(offset, length)).await
    }

    /// Streams up to `length` bytes from `offset`, in order and in bounded memory.
    pub fn stream_range(&self, offset: u64, length: u64) -> BoxStream<'static, Result<Bytes>> {
        if let Err(error) = self.view.file.get_read_key() {
            return stream::iter([Err(error)]).boxed();
        }
        let bytes = clip_range(offset, length, self.view.status.size);
        let lane = if bytes.end - bytes.start > MAX_UNPINNED_BYTES {
            Lane::Bulk
        } else {
            Lane::Interactive
        };
        let pin = self.pin.clone();
        let chunks = self.view.file.stream_chunks(self.view.build_source(lane), bytes);
        chunks.inspect(move |_| _ = &pin).boxed()
    }
}
