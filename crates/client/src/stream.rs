//! Writes of any size: blocks stream to the servers' staging, then one proposal commits them.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use futures::{Stream, StreamExt};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout_at};
use truckee_format::{Change, EncodedSegments, MAX_FILE_BYTES, WriteKey, compute_changes};
use truckee_protocol::get_max_range_segments;

use crate::edit::Step;
use crate::write::{ChangeList, Stager};
use crate::{Edit, Error, File, Result, VersionView, WriteReceipt};

/// A stream that ends within this many bytes is committed as an ordinary edit.
pub const MAX_UNSTAGED_BYTES: usize = 4 << 20;
/// The chunks of about 1 MiB that are being encrypted and coded at once.
const ENCODE_WINDOW: usize = 8;
/// The staging is renewed each time that the waits for the source add up to this. A renewal detects an
/// outage, so this plus its timeout must stay below 10 s.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// Where a streamed write goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamPosition {
    /// Overwrites from this byte on, extending the file if needed.
    Offset(u64),
    /// Replaces the whole file.
    Replace,
}

/// Reads until `buffer` has `length` bytes or the source ends. Cancelling it loses nothing.
async fn fill_buffer(
    source: &mut (impl AsyncRead + Unpin),
    buffer: &mut BytesMut,
    length: usize,
) -> Result<()> {
    buffer.reserve(length - buffer.len());
    while buffer.len() < length {
        let missing_bytes = length - buffer.len();
        let count = source.read_buf(&mut buffer.limit(missing_bytes)).await;
        if count.map_err(|error| Error::Source(Arc::new(error)))? == 0 {
            break;
        }
    }
    Ok(())
}

impl File {
    /// Writes everything that `source` yields as one atomic version, in bounded memory.
    ///
    /// `settings` supplies the condition, the retry rule and the metadata; pass [`Edit::new`] for
    /// none. Its steps are ignored. The write is based on the version that is newest when the source
    /// ends.
    pub async fn write_stream(
        &self,
        position: StreamPosition,
        source: impl AsyncRead + Unpin,
        settings: Edit,
    ) -> Result<WriteReceipt> {
        self.commit(self.stage_stream(position, source, settings).await?).await
    }

    /// Uploads `source` like [`File::write_stream`], and returns the edit that commits it.
    ///
    /// The edit is valid for this file only. Commit it soon: servers discard an idle staging. Steps
    /// that are added to it must not change the uploaded bytes, and must fit one request.
    pub async fn stage_stream(
        &self,
        position: StreamPosition,
        mut source: impl AsyncRead + Unpin,
        settings: Edit,
    ) -> Result<Edit> {
        let key = self.get_write_key()?;
        let mut edit = Edit { steps: Vec::new(), staged: None, ..settings };
        edit.check_limits()?;
        let offset = match position {
            StreamPosition::Offset(offset) => offset,
            StreamPosition::Replace => {
                edit = edit.set_size(0);
                0
            }
        };
        let mut buffer = BytesMut::new();
        tokio::select! {
            biased;
            result = fill_buffer(&mut source, &mut buffer, MAX_UNSTAGED_BYTES) => result?,
            never = self.renew_allocation(key) => match never {},
        }
        if buffer.len() < MAX_UNSTAGED_BYTES {
            return Ok(edit.write(offset, buffer));
        }
        Error::check_limit(
            "the file size",
            offset.saturating_add(buffer.len() as u64),
            MAX_FILE_BYTES,
        )?;
        if let Some(base) = edit.base_version {
            match self.fetch_latest_root().await {
                Ok(root) if root.version > base => {
                    return Err(Error::Conflict { base, current: root.version });
                }
                Ok(_) | Err(Error::NoVersion) => {}
                Err(error) => return Err(error),
            }
        }
        // Partial segments at either end depend on the version, so they stay out of the staging.
        let staged_start = offset.next_multiple_of(self.get_encoding().segment_bytes() as u64);
        edit = edit.write(offset, buffer.split_to((staged_start - offset) as usize));
        self.stage_source(edit, staged_start, (&buffer[..]).chain(source)).await
    }

    /// Keeps an empty staging open while the file has no version, so that neither servers nor
    /// `admin remove` take its shares for abandoned. After a failure it begins another staging.
    async fn renew_allocation(&self, key: &WriteKey) -> Infallible {
        let (remote, mut stager) = (&self.shared.remote, None::<Box<Stager>>);
        while remote.get_highest_root().is_none() {
            sleep(RENEWAL_INTERVAL).await;
            stager = match stager {
                Some(mut stager) => Box::pin(stager.renew_staging()).await.ok().map(|()| stager),
                None => {
                    let result = Box::pin(Stager::begin(remote, key, self.shared.timeout)).await;
                    result.ok().map(Box::new)
                }
            };
        }
        drop(stager);
        std::future::pending().await
    }

    /// Stages the whole segments of `source` from the byte `offset` on, and adds all of it to `edit`.
    async fn stage_source(
        &self,
        edit: Edit,
        offset: u64,
        mut source: impl AsyncRead + Unpin,
    ) -> Result<Edit> {
        let mut uploader = SegmentUploader::begin(self, offset).await?;
        let (segment_bytes, chunk_bytes) = (uploader.segment_bytes, uploader.get_chunk_bytes());
        loop {
            let mut buffer = BytesMut::new();
            uploader.wait_for_source(fill_buffer(&mut source, &mut buffer, chunk_bytes)).await??;
            let end = uploader.offset + buffer.len() as u64;
            Error::check_limit("the file size", end, MAX_FILE_BYTES)?;
            let is_last = buffer.len() < chunk_bytes;
            let tail = buffer.split_off(buffer.len() / segment_bytes * segment_bytes);
            uploader.append_segments(buffer).await?;
            if is_last {
                return uploader.finish_edit(edit, tail.freeze()).await;
            }
        }
    }

    /// Uploads a sparse file of `size` bytes in bounded memory, and returns the edit that replaces
    /// this file's contents with it. `settings` is as for [`File::write_stream`].
    ///
    /// `extents` yields any number of offsets with their data. Everything else is zeros.
    ///
    /// # Errors
    ///
    /// [`Error::Source`] unless the extents are ascending, disjoint and within `size`.
    pub async fn stage_replacement(
        &self,
        size: u64,
        mut extents: impl Stream<Item = io::Result<(u64, Bytes)>> + Unpin,
        settings: Edit,
    ) -> Result<Edit> {
        Error::check_limit("the file size", size, MAX_FILE_BYTES)?;
        let mut uploader = SegmentUploader::begin(self, 0).await?;
        // The bytes from `uploader.offset` on.
        let mut buffer = BytesMut::new();
        while let Some(extent) = uploader.wait_for_source(extents.next()).await? {
            let (offset, data) = extent.map_err(|error| Error::Source(Arc::new(error)))?;
            let (min_offset, length) = (uploader.offset + buffer.len() as u64, data.len() as u64);
            if offset < min_offset || offset.saturating_add(length) > size {
                let message =
                    format!("{length} bytes at offset {offset} are outside {min_offset}..{size}");
                return Err(Error::Source(Arc::new(io::Error::other(message))));
            }
            uploader.append_extent(&mut buffer, offset, &data).await?;
        }
        uploader.append_extent(&mut buffer, size, &[]).await?;
        let tail = buffer.split_off(buffer.len() / uploader.segment_bytes * uploader.segment_bytes);
        uploader.append_segments(buffer).await?;
        let tail = if tail.iter().all(|byte| *byte == 0) { Bytes::new() } else { tail.freeze() };
        let edit = Edit { steps: Vec::new(), ..settings }.set_size(0);
        Ok(uploader.finish_edit(edit, tail).await?.set_size(size))
    }

    /// Uploads changes of any size in bounded memory, and returns the edit that applies them and sets the
    /// size to `size`. `settings` is as for [`File::write_stream`].
    ///
    /// `extents` yields the replaced ranges, each with its data or with `None` for zeros. Segments that
    /// they replace in part are completed from `base`, so commit the edit only on those contents.
    ///
    /// # Errors
    ///
    /// [`Error::Source`] unless the ranges are ascending, disjoint and as long as their data.
    pub async fn stage_extents(
        &self,
        base: &VersionView,
        size: u64,
        mut extents: impl Stream<Item = io::Result<(Range<u64>, Option<Bytes>)>> + Unpin,
        settings: Edit,
    ) -> Result<Edit> {
        Error::check_limit("the file size", size, MAX_FILE_BYTES)?;
        let mut uploader = SegmentUploader::begin(self, 0).await?;
        let mut edit = Edit { steps: Vec::new(), ..settings };
        // A staged segment would extend the file to its end, so a partial last one is sent inline.
        let staged_end = size - size % uploader.segment_bytes as u64;
        // `buffer` has the bytes from `uploader.offset` on.
        let (mut buffer, mut min_offset) = (BytesMut::new(), 0);
        while let Some(extent) = uploader.wait_for_source(extents.next()).await? {
            let (Range { start, end }, mut data) =
                extent.map_err(|error| Error::Source(Arc::new(error)))?;
            if !(min_offset..=end).contains(&start)
                || data.as_ref().is_some_and(|data| data.len() as u64 != end - start)
            {
                let message = format!(
                    "the range {start}..{end} starts before {min_offset} or differs from its data's length"
                );
                return Err(Error::Source(Arc::new(io::Error::other(message))));
            }
            min_offset = end;
            let split_offset = staged_end.clamp(start, end);
            if start < split_offset {
                uploader.keep_old_bytes((&mut buffer, &mut edit), base, start).await?;
                let (offset, head) = match &mut data {
                    Some(data) => (start, data.split_to((split_offset - start) as usize)),
                    None => (split_offset, Bytes::new()),
                };
                uploader.append_extent(&mut buffer, offset, &head).await?;
            }
            edit = match data {
                _ if split_offset == end => edit,
                Some(tail) => edit.write(split_offset, tail),
                None => edit.zero(split_offset, end - split_offset),
            };
        }
        uploader.keep_old_bytes((&mut buffer, &mut edit), base, staged_end).await?;
        uploader.append_segments(buffer).await?;
        Ok(uploader.finish_edit(edit, Bytes::new()).await?.set_size(size))
    }
}

/// Codes consecutive whole segments on several threads, and sends them to one staging.
struct SegmentUploader<'a> {
    file: &'a File,
    segment_bytes: usize,
    stager: Stager,
    /// The remaining wait for the source before the next renewal.
    renewal_delay: Duration,
    /// The byte at which the next segment begins.
    offset: u64,
    /// The end of the last uploaded segment.
    data_end: u64,
    changes: ChangeList,
    encoders: VecDeque<JoinHandle<(Vec<Change>, EncodedSegments)>>,
}

impl<'a> SegmentUploader<'a> {
    async fn begin(file: &'a File, offset: u64) -> Result<Self> {
        let (key, segment_bytes) = (file.get_write_key()?, file.get_encoding().segment_bytes());
        Ok(Self {
            file,
            segment_bytes,
            stager: Stager::begin(&file.shared.remote, key, file.shared.timeout).await?,
            renewal_delay: RENEWAL_INTERVAL,
            offset,
            data_end: 0,
            changes: ChangeList::new(offset / segment_bytes as u64),
            encoders: VecDeque::new(),
        })
    }

    fn get_chunk_bytes(&self) -> usize {
        get_max_range_segments(&self.file.get_encoding()) as usize * self.segment_bytes
    }

    /// Keeps the staging alive until `source` completes.
    async fn wait_for_source<T>(&mut self, source: impl Future<Output = T>) -> Result<T> {
        let mut source = pin!(source);
        loop {
            let renewal_time = Instant::now() + self.renewal_delay;
            if let Ok(value) = timeout_at(renewal_time, &mut source).await {
                self.renewal_delay = renewal_time - Instant::now();
                return Ok(value);
            }
            self.stager.renew_staging().await?;
            self.renewal_delay = RENEWAL_INTERVAL;
        }
    }

    /// Adds `data` at `offset` to `buffer`, and uploads each chunk of `buffer` that is complete.
    async fn append_extent(
        &mut self,
        buffer: &mut BytesMut,
        offset: u64,
        data: &[u8],
    ) -> Result<()> {
        let padded_length = buffer.len().next_multiple_of(self.segment_bytes);
        let segment_start = offset - offset % self.segment_bytes as u64;
        if segment_start > self.offset + padded_length as u64 {
            buffer.resize(padded_length, 0);
            self.append_segments(buffer.split()).await?;
            self.offset = segment_start;
        }
        buffer.resize((offset - self.offset) as usize, 0);
        buffer.extend_from_slice(data);
        while buffer.len() >= self.get_chunk_bytes() {
            self.append_segments(buffer.split_to(self.get_chunk_bytes())).await?;
        }
        Ok(())
    }

    /// Advances the end of `buffer` to `offset`. The bytes in between come from `base` if they share a
    /// segment with either end. The other segments are left out of the staging and of `edit`.
    async fn keep_old_bytes(
        &mut self,
        (buffer, edit): (&mut BytesMut, &mut Edit),
        base: &VersionView,
        offset: u64,
    ) -> Result<()> {
        let run_end = self.offset + buffer.len().next_multiple_of(self.segment_bytes) as u64;
        let segment = offset / self.segment_bytes as u64;
        if segment * self.segment_bytes as u64 > run_end {
            self.copy_old_bytes(buffer, base, run_end).await?;
            self.append_segments(buffer.split()).await?;
            self.finish_run(edit).await?;
            (self.offset, self.changes) =
                (segment * self.segment_bytes as u64, ChangeList::new(segment));
        }
        self.copy_old_bytes(buffer, base, offset).await
    }

    /// Extends `buffer` to the offset `end` with the bytes of `base`, which are zeros past its size.
    async fn copy_old_bytes(
        &mut self,
        buffer: &mut BytesMut,
        base: &VersionView,
        end: u64,
    ) -> Result<()> {
        let start = self.offset + buffer.len() as u64;
        if start < end {
            let data = base.read(start, end - start).await?;
            self.append_extent(buffer, start, &data).await?;
        }
        self.append_extent(buffer, end, &[]).await
    }

    /// Adds the segments since the previous call to `edit`.
    async fn finish_run(&mut self, edit: &mut Edit) -> Result<()> {
        self.drain_encoders(0).await?;
        self.changes.append_holes(self.offset / self.segment_bytes as u64);
        let changes = std::mem::take(&mut self.changes.changes);
        edit.steps.push(Step::Staged { changes, end: self.offset, data_end: self.data_end });
        Ok(())
    }

    /// Uploads at most one chunk of whole segments.
    async fn append_segments(&mut self, plaintext: BytesMut) -> Result<()> {
        if plaintext.is_empty() {
            return Ok(());
        }
        let (remote, key) = (self.file.shared.remote.clone(), self.file.get_read_key()?.clone());
        let first_segment = self.offset / self.segment_bytes as u64;
        self.offset += plaintext.len() as u64;
        self.encoders.push_back(self.file.spawn_bulk_task(async move {
            let (codec, entropy) = (remote.get_codec(), remote.get_entropy());
            let encoded = codec.encode_segments(&key, entropy, first_segment, &plaintext);
            (compute_changes(first_segment, &encoded.leaves), encoded)
        }));
        self.drain_encoders(ENCODE_WINDOW).await
    }

    async fn drain_encoders(&mut self, max_count: usize) -> Result<()> {
        while self.encoders.len() > max_count
            && let Some(encoder) = self.encoders.pop_front()
        {
            let (changes, encoded) = encoder.await.expect("the encoder does not panic");
            self.changes.append_changes(&changes);
            self.stager.append_segments(&changes, &encoded).await?;
        }
        Ok(())
    }

    /// Seals the staging, and adds it to `edit`, followed by `tail`, which is less than a segment.
    async fn finish_edit(mut self, mut edit: Edit, tail: Bytes) -> Result<Edit> {
        self.finish_run(&mut edit).await?;
        edit.staged = Some(Arc::new(self.stager.seal_staging().await?));
        Ok(edit.write(self.offset, tail))
    }
}
