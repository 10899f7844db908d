//! Writes of any size: blocks stream to the servers' staging, then one proposal commits them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::timeout;
use truckee_format::{Change, MAX_FILE_BYTES, NodeId, compute_changes, hash_children};
use truckee_protocol::get_max_range_segments;

use crate::edit::Step;
use crate::write::Stager;
use crate::{Edit, Error, File, Result, WriteReceipt};

/// A stream that ends within this many bytes is committed as an ordinary edit.
const MAX_UNSTAGED_BYTES: usize = 4 << 20;
/// The chunks of about 1 MiB that are being encrypted and coded at once.
const ENCODE_WINDOW: usize = 8;
/// How often the staging's idle timeout is renewed while the source is slow.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);

/// Where a streamed write goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamPosition {
    /// Overwrites from this byte on, extending the file if needed.
    Offset(u64),
    /// Replaces the whole file.
    Replace,
}

/// Appends `change` to an ascending list, joining it with its left sibling so the list stays short.
fn push_change(changes: &mut Vec<Change>, mut change: Change) {
    let is_left_sibling = |left: &Change, right: &Change| {
        left.node.level == right.node.level
            && left.node.index.is_multiple_of(2)
            && left.node.index + 1 == right.node.index
    };
    while let Some(left) = changes.pop_if(|left| is_left_sibling(left, &change)) {
        let node = NodeId { level: left.node.level + 1, index: left.node.index / 2 };
        change = Change { node, hash: hash_children(&left.hash, &change.hash) };
    }
    changes.push(change);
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
    /// The edit is valid for this file only. Commit it soon: servers discard an idle staging.
    pub async fn stage_stream(
        &self,
        position: StreamPosition,
        mut source: impl AsyncRead + Unpin,
        settings: Edit,
    ) -> Result<Edit> {
        self.get_write_key()?;
        let mut edit = Edit { steps: Vec::new(), ..settings };
        edit.check_limits()?;
        let offset = match position {
            StreamPosition::Offset(offset) => offset,
            StreamPosition::Replace => {
                edit = edit.set_size(0);
                0
            }
        };
        let mut buffer = BytesMut::new();
        fill_buffer(&mut source, &mut buffer, MAX_UNSTAGED_BYTES).await?;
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

    /// Stages the whole segments of `source` from the byte `offset` on, and adds all of it to `edit`.
    async fn stage_source(
        &self,
        mut edit: Edit,
        mut offset: u64,
        mut source: impl AsyncRead + Unpin,
    ) -> Result<Edit> {
        let (remote, key, encoding) =
            (&self.shared.remote, self.get_write_key()?, self.get_encoding());
        let segment_bytes = encoding.segment_bytes();
        let chunk_bytes = get_max_range_segments(&encoding) as usize * segment_bytes;
        let mut stager = Stager::begin(remote, key, self.shared.timeout).await?;
        let (mut changes, mut encoders) = (Vec::new(), VecDeque::new());
        let mut tail: Option<Bytes> = None;
        while tail.is_none() {
            let mut buffer = BytesMut::new();
            loop {
                match timeout(RENEWAL_INTERVAL, fill_buffer(&mut source, &mut buffer, chunk_bytes))
                    .await
                {
                    Ok(result) => break result?,
                    Err(_) => stager.renew_staging().await?,
                }
            }
            Error::check_limit("the file size", offset + buffer.len() as u64, MAX_FILE_BYTES)?;
            if buffer.len() < chunk_bytes {
                tail =
                    Some(buffer.split_off(buffer.len() / segment_bytes * segment_bytes).freeze());
            }
            let (remote, key, first_segment) =
                (remote.clone(), key.get_read_key().clone(), offset / segment_bytes as u64);
            offset += buffer.len() as u64;
            encoders.push_back(tokio::spawn(async move {
                let encoded = remote.get_codec().encode_segments(
                    &key,
                    remote.get_entropy(),
                    first_segment,
                    &buffer,
                );
                (first_segment, compute_changes(first_segment, &encoded.leaves), encoded)
            }));
            let window = if tail.is_some() { 0 } else { ENCODE_WINDOW };
            for encoder in
                encoders.drain(..encoders.len().saturating_sub(window)).collect::<Vec<_>>()
            {
                let (first_segment, chunk_changes, encoded) =
                    encoder.await.expect("the encoder does not panic");
                chunk_changes.into_iter().for_each(|change| push_change(&mut changes, change));
                stager.append_segments(first_segment, &encoded).await?;
            }
        }
        edit.staged = Some(Arc::new(stager.seal_staging().await?));
        edit.steps.push(Step::Staged { changes, end: offset });
        Ok(edit.write(offset, tail.unwrap_or_default()))
    }
}
