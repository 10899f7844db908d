//! The local side of a streamed read.

use std::fs::{self, File, Metadata};
use std::io::{self, IsTerminal, Read, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{self, Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use rustix::fs::{PROC_SUPER_MAGIC, statfs};
use rustix::io::Errno;
use tokio::task::spawn_blocking;
use truckee_client::{FileId, PinnedReader};
use truckee_mount::has_inode_number;

use super::replacement::Replacement;
use super::{AttributePolicy, OpenVersion, STANDARD_STREAM_PATH};
use crate::output::escape_path;
use crate::progress::Progress;
use crate::standard_streams::{
    duplicate_descriptor, duplicate_standard_output, find_own_descriptor,
};

/// The kernel's limit for one path.
const MAX_SYMLINK_COUNT: usize = 40;
const STANDARD_OUTPUT_NAME: &str = "standard output";

/// Where a download goes. If it is dropped before [`Destination::finish`], a regular file is left
/// as it was.
pub struct Destination {
    file: Arc<File>,
    /// The name in error messages.
    name: String,
    /// It is false for a pipe or a device.
    is_regular: bool,
    /// It is `None` for a file that is written directly.
    replacement: Option<Replacement>,
}

/// A download's path before the source's attributes are known.
pub struct LocalTarget {
    name: String,
    kind: TargetKind,
}

enum TargetKind {
    /// A pipe, a device or a descriptor.
    Stream(File),
    /// The absolute path of a regular file, and its status if it exists.
    Regular(PathBuf, Option<Metadata>),
}

/// Follows the links in the last component of `path`, and returns whether it has stopped at a
/// descriptor, which is a link in procfs. A rename must not replace the regular file behind one.
///
/// The other components stay as they are: below `/proc/PID/root`, their text names another file.
fn follow_links(path: &Path) -> io::Result<(PathBuf, bool)> {
    let mut path = path::absolute(path)?;
    for _ in 0..=MAX_SYMLINK_COUNT {
        let Some(parent) = path.parent().filter(|_| path.is_symlink()) else {
            return Ok((path, false));
        };
        if statfs(parent)?.f_type == PROC_SUPER_MAGIC {
            return Ok((path, true));
        }
        path = parent.join(fs::read_link(&path)?);
    }
    Err(Errno::LOOP.into())
}

async fn open_path(path: &Path) -> io::Result<TargetKind> {
    // The kernel follows the links too, so that its restrictions on them apply.
    let (metadata, (path, is_descriptor)) = (fs::metadata(path), follow_links(path)?);
    let own_descriptor = if is_descriptor { find_own_descriptor(&path)? } else { None };
    match metadata {
        // Opening the file again would leave the offset of the descriptor, for its next writer, unchanged.
        Ok(ref metadata) if let Some(number) = own_descriptor.filter(|_| metadata.is_file()) => {
            Ok(TargetKind::Stream(duplicate_descriptor(number)?))
        }
        Ok(metadata) if metadata.is_file() && !is_descriptor => {
            Ok(TargetKind::Regular(path, Some(metadata)))
        }
        Ok(_) => {
            // Opening a FIFO blocks until it has a reader.
            let mut options = tokio::fs::OpenOptions::new();
            let file = options.write(true).append(is_descriptor).open(path).await?;
            Ok(TargetKind::Stream(file.into_std().await))
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            Ok(TargetKind::Regular(path, None))
        }
        Err(error) => Err(error),
    }
}

impl LocalTarget {
    /// Examines `path`, where `-` is standard output. A FIFO is opened now, so that its reader does
    /// not hang if the source cannot be read.
    pub async fn open(path: &Path) -> Result<Self> {
        if path == STANDARD_STREAM_PATH {
            let kind = TargetKind::Stream(duplicate_standard_output()?);
            return Ok(Self { name: STANDARD_OUTPUT_NAME.into(), kind });
        }
        let name = escape_path(path);
        let kind = open_path(path).await.with_context(|| format!("cannot write to {name}"))?;
        Ok(Self { name, kind })
    }

    /// Replaces the symbolic link at `path` when the download is complete.
    pub fn from_replaced_link(path: &Path) -> Result<Self> {
        Ok(Self { name: escape_path(path), kind: TargetKind::Regular(path::absolute(path)?, None) })
    }

    /// Fails if the download would replace the live file `source_id` itself, through a mount.
    pub fn check_not_source(&self, source_id: FileId) -> Result<()> {
        let is_source = matches!(&self.kind, TargetKind::Regular(_, Some(metadata))
            if has_inode_number(source_id, metadata.ino()));
        ensure!(!is_source, "the source and the destination are the same file");
        Ok(())
    }

    /// Begins the download. `policy` applies only to a regular file.
    pub fn into_destination(self, policy: AttributePolicy) -> Result<Destination> {
        let (file, replacement) = match self.kind {
            TargetKind::Stream(file) => (file, None),
            TargetKind::Regular(path, old) => Replacement::create(path, old.as_ref(), policy)
                .map(|(file, replacement)| (file, Some(replacement)))
                .with_context(|| format!("cannot write to {}", self.name))?,
        };
        Ok(Destination {
            file: Arc::new(file),
            name: self.name,
            is_regular: replacement.is_some(),
            replacement,
        })
    }
}

fn is_all_zeros(bytes: &[u8]) -> bool {
    const ZEROS: [u8; 4096] = [0; 4096];
    bytes.chunks(ZEROS.len()).all(|chunk| *chunk == ZEROS[..chunk.len()])
}

impl Destination {
    /// Opens standard output, without line buffering.
    pub fn open_standard_output() -> Result<Self> {
        let file = Arc::new(duplicate_standard_output()?);
        Ok(Self { file, name: STANDARD_OUTPUT_NAME.into(), is_regular: false, replacement: None })
    }

    /// Writes to the regular `file`, which has its final size and no data. The caller renames it to `path`.
    pub fn from_new_file(file: File, path: &Path) -> Self {
        Self { file: file.into(), name: escape_path(path), is_regular: true, replacement: None }
    }

    /// Returns the temporary file, unless the destination is a pipe or a device.
    pub fn get_regular_file(&self) -> Option<&File> {
        self.is_regular.then_some(&self.file)
    }

    /// Appends `bytes`. In a regular file, a chunk of zeros becomes a hole.
    pub async fn write_bytes(&self, bytes: Bytes) -> Result<()> {
        if self.is_regular && is_all_zeros(&bytes) {
            return self.write_zeros(bytes.len() as u64).await;
        }
        self.run_blocking(move |mut file| file.write_all(&bytes)).await
    }

    /// Appends `byte_count` zeros, which become a hole in a regular file.
    pub async fn write_zeros(&self, byte_count: u64) -> Result<()> {
        if byte_count == 0 {
            return Ok(());
        }
        let is_seekable = self.is_regular;
        self.run_blocking(move |mut file| match is_seekable {
            true => file.seek_relative(byte_count as i64),
            false => io::copy(&mut io::repeat(0).take(byte_count), &mut file).map(drop),
        })
        .await
    }

    /// Appends all of `version`.
    pub async fn write_version(&self, version: &OpenVersion) -> Result<()> {
        match version {
            OpenVersion::Buffered(_, data) => self.write_bytes(data.clone()).await,
            OpenVersion::Pinned(reader) => self.write_range(reader, 0, u64::MAX).await,
        }
    }

    /// Appends up to `length` bytes from `offset` of the pinned version.
    pub async fn write_range(&self, reader: &PinnedReader, offset: u64, length: u64) -> Result<()> {
        let total_bytes = length.min(reader.get_status().size.saturating_sub(offset));
        // A bar would overwrite the data.
        let progress =
            (!self.file.is_terminal()).then(|| Progress::start("Downloading", Some(total_bytes)));
        let extents = reader.stream_extents(offset, length).inspect_ok(|(start, data)| {
            let position = start - offset + data.len() as u64;
            progress.iter().for_each(|bar| bar.set_position(position, total_bytes));
        });
        self.write_extents(extents, offset..offset + total_bytes).await
    }

    /// Appends `range` of a source, which is zeros except for the offsets and data in `extents`.
    pub async fn write_extents<E: std::error::Error + Send + Sync + 'static>(
        &self,
        mut extents: impl Stream<Item = Result<(u64, Bytes), E>> + Unpin,
        range: Range<u64>,
    ) -> Result<()> {
        let mut position = range.start;
        while let Some((start, data)) = extents.try_next().await? {
            self.write_zeros(start - position).await?;
            position = start + data.len() as u64;
            self.write_bytes(data).await?;
        }
        self.write_zeros(range.end - position).await
    }

    /// Makes a regular file durable, and gives a replacement its final name.
    pub async fn finish(mut self) -> Result<()> {
        if !self.is_regular {
            return Ok(());
        }
        let Some(replacement) = self.replacement.take() else {
            return self.run_blocking(File::sync_all).await;
        };
        // Seeking over a final hole does not extend the file.
        self.run_blocking(|mut file| file.set_len(file.stream_position()?)).await?;
        let result = replacement.commit_file(self.file).await;
        result.with_context(|| format!("cannot write to {}", self.name))
    }

    /// Keeps a full pipe or a slow disk from delaying signals and pin renewals.
    async fn run_blocking(
        &self,
        operation: impl FnOnce(&File) -> io::Result<()> + Send + 'static,
    ) -> Result<()> {
        let file = self.file.clone();
        let result = spawn_blocking(move || operation(&file)).await?;
        result.with_context(|| format!("cannot write to {}", self.name))
    }
}
