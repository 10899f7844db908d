//! Reads a sparse local file without its holes.

use std::fs::{File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use tokio::task::spawn_blocking;

/// A file up to this size is sent whole, which takes fewer round trips.
const MAX_DENSE_BYTES: u64 = 4 << 20;
const CHUNK_BYTES: u64 = 1 << 20;

pub fn has_holes(metadata: &Metadata) -> bool {
    metadata.blocks() * 512 < metadata.len()
}

/// Returns whether the file with `metadata` is large and has holes.
pub fn is_sparse(metadata: &Metadata) -> bool {
    metadata.len() > MAX_DENSE_BYTES && has_holes(metadata)
}

/// Reads the first chunk with data from `offset` on. Also returns the end of its extent. `data_end` is
/// that of the previous chunk.
fn read_chunk(
    file: &File,
    mut offset: u64,
    mut data_end: u64,
    end: u64,
) -> io::Result<Option<(u64, Bytes, u64)>> {
    if offset == data_end {
        offset = match seek(file, SeekFrom::Data(offset)) {
            Ok(start) if start < end => start,
            Ok(_) | Err(Errno::NXIO) => return Ok(None),
            Err(errno) => return Err(errno.into()),
        };
        data_end = seek(file, SeekFrom::Hole(offset))?.clamp(offset + 1, end);
    }
    let mut buffer = vec![0; CHUNK_BYTES.min(data_end - offset) as usize];
    file.read_exact_at(&mut buffer, offset)?;
    Ok(Some((offset, buffer.into(), data_end)))
}

/// Streams the offsets and the data of the extents in `range` of `file`.
pub fn stream_extents(
    file: Arc<File>,
    range: Range<u64>,
) -> BoxStream<'static, io::Result<(u64, Bytes)>> {
    let read_next = move |(offset, data_end)| {
        let file = file.clone();
        async move {
            let chunk =
                spawn_blocking(move || read_chunk(&file, offset, data_end, range.end)).await??;
            Ok(chunk.map(|(start, data, data_end)| {
                let end = start + data.len() as u64;
                ((start, data), (end, data_end))
            }))
        }
    };
    stream::try_unfold((range.start, range.start), read_next).boxed()
}
