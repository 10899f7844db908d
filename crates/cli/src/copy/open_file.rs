//! Reads the data and the holes of a file or symbolic link, on a local disk or a grid.

use std::fs::{self, Metadata};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use rustix::fs::OFlags;
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;
use truckee_client::{PinnedReader, split_at_zeros};
use truckee_directory::FileKind;

use super::local_status::LocalStatus;
use super::node::{Description, Node};
use crate::transfer::sparse::stream_extents;
use crate::transfer::{MAX_UNPINNED_BYTES, OpenVersion};

/// The smallest segment, and the usual block of a local file system.
pub const BLOCK_BYTES: usize = 4096;
const MAX_SYMLINK_BYTES: usize = 4096;
const MAX_PREFETCHED_RANGES: usize = 8;

/// A byte range with its data, or with `None` for zeros.
pub type Extent = (Range<u64>, Option<Bytes>);
/// Ascending, disjoint extents, none of which is empty.
pub type Extents = BoxStream<'static, io::Result<Extent>>;

/// One version of a file or symbolic link.
pub struct OpenFile {
    pub description: Description,
    pub data: Data,
}

/// Where the bytes of an [`OpenFile`] are.
#[derive(Clone)]
pub enum Data {
    Buffered(Bytes),
    Local(Arc<fs::File>),
    Pinned(Arc<PinnedReader>),
}

fn open_local_file(path: &Path, listed: &LocalStatus) -> Result<OpenFile> {
    let build_buffered = |metadata, data: Vec<u8>| {
        let size = data.len() as u64;
        let description = Description { size, ..Description::from_local(path, metadata)? };
        Ok(OpenFile { description, data: Data::Buffered(data.into()) })
    };
    if listed.is_symlink() {
        super::mounts::check_not_placeholder(path, listed)?;
        return build_buffered(
            Metadata::clone(listed),
            fs::read_link(path)?.into_os_string().into_vec(),
        );
    }
    ensure!(listed.is_file(), "it is not a regular file, directory or symbolic link");
    // A FIFO or a symbolic link may have replaced the listed file.
    let flags = OFlags::NONBLOCK.bits() as i32;
    let file = match fs::File::options().read(true).custom_flags(flags).open(path) {
        // A file server holds a lease on it.
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => fs::File::open(path)?,
        result => result?,
    };
    let metadata = file.metadata()?;
    ensure!(
        metadata.is_file()
            && (metadata.ino() == listed.ino() || metadata.ino() == path.symlink_metadata()?.ino()),
        "it was replaced while it was opened"
    );
    listed.check_opened_inode(path, &metadata)?;
    if metadata.len() <= MAX_UNPINNED_BYTES {
        // A file in procfs has more bytes than its size.
        let mut data = Vec::with_capacity(metadata.len() as usize + 1);
        if (&file).take(MAX_UNPINNED_BYTES + 1).read_to_end(&mut data)? as u64 <= MAX_UNPINNED_BYTES
        {
            return build_buffered(metadata, data);
        }
    }
    let description = Description::from_local(path, metadata)?;
    Ok(OpenFile { description, data: Data::Local(file.into()) })
}

/// Concatenates the ranges of `pieces`, and starts to read each before its turn.
pub fn stream_pieces(pieces: Vec<(Data, Range<u64>)>) -> Extents {
    let prefetch_piece = |(data, range): (Data, Range<u64>)| {
        AbortOnDropHandle::new(tokio::spawn(data.stream_range(range).into_future()))
    };
    stream::iter(pieces)
        .map(prefetch_piece)
        .buffered(MAX_PREFETCHED_RANGES)
        .map_ok(|(first, rest)| stream::iter(first).chain(rest))
        .map_err(io::Error::other)
        .try_flatten()
        .boxed()
}

/// Returns the offsets and the data of those `extents` that are not holes.
pub fn skip_holes(extents: Extents) -> BoxStream<'static, io::Result<(u64, Bytes)>> {
    let get_data = |(range, data): Extent| std::future::ready(Ok(Some(range.start).zip(data)));
    extents.try_filter_map(get_data).boxed()
}

impl Data {
    /// Streams extents that cover exactly `range`, which is within the file.
    pub fn stream_range(&self, range: Range<u64>) -> Extents {
        let Range { start, end } = range;
        let chunks = match self {
            Self::Buffered(data) => {
                let data = data.slice(start as usize..end as usize);
                stream::iter(split_at_zeros(start, &data, BLOCK_BYTES)).map(Ok).boxed()
            }
            Self::Local(file) => stream_extents(file.clone(), range),
            Self::Pinned(reader) => {
                reader.stream_extents(start, end - start).map_err(io::Error::other).boxed()
            }
        };
        let mut position = start;
        let prepend_hole = move |(offset, data): (u64, Bytes)| {
            let hole = position..offset;
            position = offset + data.len() as u64;
            let extents = [(hole, None), (offset..position, Some(data))].into_iter();
            stream::iter(Vec::from_iter(extents.filter(|(range, _)| !range.is_empty()).map(Ok)))
        };
        let terminator = stream::iter([Ok((end, Bytes::new()))]);
        chunks.chain(terminator).map_ok(prepend_hole).try_flatten().fuse().boxed()
    }

    /// Streams extents that cover exactly the ascending `ranges`.
    pub fn stream_ranges(&self, ranges: &[Range<u64>]) -> Extents {
        stream_pieces(ranges.iter().map(|range| (self.clone(), range.clone())).collect())
    }
}

impl Node {
    /// Opens the latest version. A large `expected_size` saves the attempt to read it in one request.
    pub async fn open_file(&self, expected_size: u64) -> Result<OpenFile> {
        let file = match self.clone() {
            Self::Local(path, metadata) => {
                return spawn_blocking(move || open_local_file(&path, &metadata)).await?;
            }
            Self::Grid(directories, origin) => origin.open_file(&directories).await?,
        };
        let version = match expected_size > MAX_UNPINNED_BYTES {
            true => OpenVersion::Pinned(file.pin_latest().await?),
            false => OpenVersion::open_latest(&file).await?,
        };
        let (view, data) = match version {
            OpenVersion::Buffered(view, data) => (view, Data::Buffered(data)),
            OpenVersion::Pinned(reader) => (reader.to_view(), Data::Pinned(reader.into())),
        };
        let description = Description::from_view(file, view).await?;
        ensure!(
            description.attributes.kind != FileKind::Directory,
            "its entry and its attributes differ in type"
        );
        Ok(OpenFile { description, data })
    }
}

impl OpenFile {
    /// Returns the target of a symbolic link.
    pub fn get_link_target(&self) -> Result<std::ffi::OsString> {
        match &self.data {
            Data::Buffered(text) if text.len() <= MAX_SYMLINK_BYTES => {
                Ok(OsStringExt::from_vec(text.to_vec()))
            }
            _ => bail!("the link's target is over {MAX_SYMLINK_BYTES} bytes"),
        }
    }
}
