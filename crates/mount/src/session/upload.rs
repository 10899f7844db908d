//! Uploads a rewrite while the program is still writing it in order, and any other full batch of
//! consecutive writes during the commit before it.
//!
//! The batch keeps its data, so an upload that fails or becomes obsolete is simply dropped.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::timeout;
use tokio_util::io::StreamReader;
use tokio_util::task::AbortOnDropHandle;
use truckee_client::{Edit, File, Result, StreamPosition};

use super::attempt::{MIN_STREAMED_BYTES, load_chunk};
use super::batch::BatchKind;
use super::state::State;
use super::write_back::WriteBack;
use crate::write::changes::ChangeSet;

/// The start of a file is sent only with the commit, because many programs fill in a header last.
const HEADER_BYTES: u64 = 256 << 10;

/// An upload that gets no data for this long fails, and so frees its permit.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Whether a batch is known to be one series of consecutive writes.
#[derive(Default)]
pub(super) enum WritePattern {
    Consecutive(Range<u64>, Option<Upload>),
    #[default]
    Other,
}

pub(super) struct Upload {
    /// The changes, and the end of the consecutive writes in them. Dropping it ends the stream.
    source: watch::Sender<(Arc<ChangeSet>, u64)>,
    task: AbortOnDropHandle<Result<Edit>>,
}

impl Upload {
    fn start(
        file: File,
        changes: Arc<ChangeSet>,
        bytes: Range<u64>,
        permit: OwnedSemaphorePermit,
    ) -> Self {
        let (source, receiver) = watch::channel((changes, bytes.end));
        let chunks =
            stream::try_unfold((receiver, bytes.start), |(mut receiver, offset)| async move {
                let chunk = match timeout(IDLE_TIMEOUT, receiver.wait_for(|(_, end)| *end > offset))
                    .await?
                {
                    Ok(source) => source.0.select_chunk(offset..source.1),
                    Err(_) => return Ok::<_, std::io::Error>(None),
                };
                let end = chunk.range.end;
                Ok(load_chunk(chunk).await?.map(|(_, data)| (data, (receiver, end))))
            });
        let (position, reader) =
            (StreamPosition::Offset(bytes.start), StreamReader::new(chunks.boxed()));
        let task = tokio::spawn(async move {
            let _permit = permit;
            file.stage_stream(position, reader, Edit::new()).await
        });
        Self { source, task: AbortOnDropHandle::new(task) }
    }
}

impl WritePattern {
    pub(super) fn add_write(&mut self, write: Range<u64>) {
        match self {
            Self::Consecutive(bytes, _) if write.start == bytes.end => bytes.end = write.end,
            Self::Consecutive(bytes, _)
                if write.start >= bytes.start && write.end <= bytes.end.min(HEADER_BYTES) => {}
            _ => *self = Self::Other,
        }
    }

    pub(super) fn has_upload(&self) -> bool {
        matches!(self, Self::Consecutive(_, Some(_)))
    }

    /// Passes the batch's `changes` to its upload, which starts if it is worthwhile. While the upload
    /// shares them, a write copies their index, so it waits for `min_bytes` of new data.
    pub(super) fn feed_upload(
        &mut self,
        (file, write_back): (&File, &WriteBack),
        changes: &Arc<ChangeSet>,
        min_bytes: u64,
    ) {
        let Self::Consecutive(bytes, upload) = self else { return };
        let body = bytes.start.max(HEADER_BYTES)..bytes.end;
        match upload {
            Some(upload) if upload.source.borrow().1 + min_bytes <= body.end => {
                upload.source.send_replace((changes.clone(), body.end));
            }
            None if body.start + MIN_STREAMED_BYTES as u64 <= body.end => {
                let permit = write_back.early_uploads.clone().try_acquire_owned().ok();
                *upload = permit.map(|it| Upload::start(file.clone(), changes.clone(), body, it));
            }
            _ => {}
        }
    }

    /// Returns the edit that makes `changes`, the final ones of the batch, if its upload succeeds.
    pub(super) async fn finish_upload(self, changes: &Arc<ChangeSet>) -> Option<Edit> {
        let Self::Consecutive(bytes, Some(Upload { source, task })) = self else { return None };
        source.send_replace((changes.clone(), bytes.end));
        drop(source);
        let (mut edit, mut header) = (task.await.ok()?.ok()?, bytes.start..HEADER_BYTES);
        while !header.is_empty() {
            let (offset, data) = load_chunk(changes.select_chunk(header.clone())).await.ok()??;
            header.start += data.len() as u64;
            edit = edit.write(offset, data);
        }
        Some(edit.set_size(changes.get_size()))
    }
}

impl State {
    /// Starts the upload of the second batch, so that the servers do not idle between two commits.
    pub(super) fn upload_next_batch(&mut self) {
        let old_size = self.queue.batches.front().map_or(0, |first| first.changes.get_size());
        if let Some(batch) = self.queue.batches.get_mut(1)
            && batch.kind == BatchKind::Positional
            && batch.changes.is_memory_full()
            && !batch.changes.has_deferred_pages()
            && matches!(batch.pattern, WritePattern::Other)
            && let Some(start) = batch.changes.find_single_write(old_size)
            && let Some(last) = batch.changes.list_chunks().last()
        {
            batch.pattern = WritePattern::Consecutive(start..last.range.end, None);
            batch.pattern.feed_upload((&self.file, &self.write_back), &batch.changes, 0);
        }
    }
}
