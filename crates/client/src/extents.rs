//! Reads a sparse file in time proportional to its data.

use std::ops::Range;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use truckee_format::{Change, NodeId, Version};
use truckee_quorum::TreeWalk;
use truckee_transport::Lane;

use crate::{Error, File, PinnedReader, Result};

/// The walk stops at subtrees of this level. A read of one skips its holes itself.
const READ_LEVEL: u8 = 6;
/// A shorter range is read without a walk, which takes four round trips.
const MIN_WALKED_BYTES: u64 = 64 << 20;
const CHUNK_BYTES: u64 = 1 << 20;
const MAX_CONCURRENT_READS: usize = 16;

/// Splits `data`, which begins at `offset`, into its runs of `block_bytes` blocks that are not zeros.
pub fn split_at_zeros(offset: u64, data: &Bytes, block_bytes: usize) -> Vec<(u64, Bytes)> {
    let is_zero = |block: &[u8]| block[0] == 0 && block[1..] == block[..block.len() - 1];
    let zero_flags: Vec<_> = data.chunks(block_bytes).map(is_zero).collect();
    let (mut start, mut extents) = (0, Vec::new());
    for run in zero_flags.chunk_by(bool::eq) {
        let end = data.len().min(start + run.len() * block_bytes);
        extents.extend((!run[0]).then(|| (offset + start as u64, data.slice(start..end))));
        start = end;
    }
    extents
}

/// Adds `bytes` to the ascending `chunks`, none of which crosses a multiple of [`CHUNK_BYTES`].
fn add_chunks(chunks: &mut Vec<Range<u64>>, mut bytes: Range<u64>) {
    while !bytes.is_empty() {
        let end = bytes.end.min((bytes.start + 1).next_multiple_of(CHUNK_BYTES));
        match chunks.last_mut().filter(|last| last.start / CHUNK_BYTES == bytes.start / CHUNK_BYTES)
        {
            Some(last) => last.end = end,
            None => chunks.push(bytes.start..end),
        }
        bytes.start = end;
    }
}

impl File {
    /// Returns the bytes in the segments of `version` that are not holes, if enough servers have
    /// reported that in recent reads. It takes no round trip.
    pub fn get_data_bytes(&self, version: Version) -> Option<u64> {
        let segment_count = self.shared.remote.get_segment_count(version)?;
        Some(u64::from(segment_count) * self.get_encoding().segment_bytes() as u64)
    }
}

impl PinnedReader {
    /// Streams the offsets and the data of the ascending extents within `length` bytes from `offset`.
    /// Everything else in that range is verified to be zeros.
    pub fn stream_extents(
        &self,
        offset: u64,
        length: u64,
    ) -> BoxStream<'static, Result<(u64, Bytes)>> {
        let bytes = offset..offset.saturating_add(length).min(self.get_status().size);
        let (reader, root) =
            (self.clone(), Change { node: NodeId::ROOT, hash: self.get_root().tree_root });
        let chunks = stream::try_unfold(vec![root], move |mut subtrees| {
            let (reader, bytes) = (reader.clone(), bytes.clone());
            async move {
                if subtrees.is_empty() {
                    return Ok::<_, Error>(None);
                }
                let chunks = reader.descend_subtrees(&mut subtrees, bytes).await?;
                Ok(Some((stream::iter(chunks).map(Ok::<_, Error>), subtrees)))
            }
        });
        let (reader, segment_bytes) = (self.clone(), self.view.file.get_encoding().segment_bytes());
        let read_chunk = move |Range { start, end }| {
            // The read must start now, although the stream is not polled while it has results.
            let task = reader.to_view().spawn_bulk_read(start, end - start);
            async move {
                let data = task.await.expect("the read task does not panic")?;
                Ok(stream::iter(split_at_zeros(start, &data, segment_bytes)).map(Ok))
            }
        };
        chunks
            .try_flatten()
            .map_ok(read_chunk)
            .try_buffered(MAX_CONCURRENT_READS)
            .try_flatten()
            .boxed()
    }

    /// Replaces the first of the ascending `subtrees` by their descendants, in one request. Removes
    /// and returns those that are small enough to read, as chunks within `bytes`.
    async fn descend_subtrees(
        &self,
        subtrees: &mut Vec<Change>,
        bytes: Range<u64>,
    ) -> Result<Vec<Range<u64>>> {
        let (mut chunks, segment_bytes) =
            (Vec::new(), self.view.file.get_encoding().segment_bytes() as u64);
        if bytes.end.saturating_sub(bytes.start) < MIN_WALKED_BYTES {
            subtrees.clear();
            add_chunks(&mut chunks, bytes);
            return Ok(chunks);
        }
        let source = self.view.build_source(Lane::Interactive);
        let mut walk =
            TreeWalk::new(&self.view.file.shared.remote, &source, std::mem::take(subtrees));
        let fetched = walk.fetch_subtrees().await;
        for subtree in self.view.file.explain_fetch_result(&source, fetched).await? {
            let segments = subtree.node.get_segments();
            let start = bytes.start.max(segments.start * segment_bytes);
            let end = bytes.end.min(segments.end * segment_bytes);
            match subtree.node.level {
                _ if subtree.hash.is_hole() || start >= end => {}
                ..=READ_LEVEL => add_chunks(&mut chunks, start..end),
                _ => subtrees.push(subtree),
            }
        }
        subtrees.extend(walk.into_remaining());
        Ok(chunks)
    }
}
