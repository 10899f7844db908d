//! The local side of a streamed read.

use std::fs::{self, File, Permissions};
use std::io::{self, IsTerminal, Read, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{self, Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::TryStreamExt;
use tempfile::TempPath;
use tokio::task::spawn_blocking;
use truckee_client::PinnedReader;

use super::{LatestVersion, STANDARD_STREAM_PATH};
use crate::progress::Progress;

/// Paths of open descriptors. They may lead to a regular file, which a rename must not replace.
const DESCRIPTOR_PATHS: [&str; 4] = ["/dev/stdout", "/dev/stderr", "/dev/fd", "/proc"];
/// The mode of a new file, before the umask.
const NEW_FILE_MODE: u32 = 0o666;

/// Where a download goes. If it is dropped before [`Destination::finish`], a regular file is left
/// as it was.
pub struct Destination {
    file: Arc<File>,
    /// The name in error messages.
    name: String,
    /// It is `None` for a pipe or a device, which is written directly.
    replacement: Option<Replacement>,
}

struct Replacement {
    temporary_path: TempPath,
    final_path: PathBuf,
}

/// Creates a temporary file beside `final_path`, with the permissions of the file that it replaces.
fn create_replacement(
    final_path: PathBuf,
    old_permissions: Option<Permissions>,
) -> io::Result<(File, Option<Replacement>)> {
    let directory = final_path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let permissions = old_permissions.clone().unwrap_or(Permissions::from_mode(NEW_FILE_MODE));
    let mut builder = tempfile::Builder::new();
    let temporary = builder.prefix(".truckee-").permissions(permissions).tempfile_in(directory)?;
    let (file, temporary_path) = temporary.into_parts();
    if let Some(permissions) = old_permissions {
        // The umask has narrowed the mode given at creation.
        file.set_permissions(permissions)?;
    }
    Ok((file, Some(Replacement { temporary_path, final_path })))
}

async fn open_path(path: &Path) -> io::Result<(File, Option<Replacement>)> {
    let is_descriptor = DESCRIPTOR_PATHS.iter().any(|prefix| path.starts_with(prefix));
    match fs::metadata(path) {
        Ok(metadata) if metadata.is_file() && !is_descriptor => {
            create_replacement(path.canonicalize()?, Some(metadata.permissions()))
        }
        Ok(_) => {
            // Opening a FIFO blocks until it has a reader.
            let mut options = tokio::fs::OpenOptions::new();
            let file = options.write(true).append(is_descriptor).open(path).await?;
            Ok((file.into_std().await, None))
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            create_replacement(path::absolute(path)?, None)
        }
        Err(error) => Err(error),
    }
}

fn is_all_zeros(bytes: &[u8]) -> bool {
    const ZEROS: [u8; 4096] = [0; 4096];
    bytes.chunks(ZEROS.len()).all(|chunk| *chunk == ZEROS[..chunk.len()])
}

impl Destination {
    /// Opens `path`, where `-` is standard output.
    pub async fn open(path: &Path) -> Result<Self> {
        if path == STANDARD_STREAM_PATH {
            return Self::open_standard_output();
        }
        let name = path.display().to_string();
        let (file, replacement) =
            open_path(path).await.with_context(|| format!("cannot write to {name}"))?;
        Ok(Self { file: Arc::new(file), name, replacement })
    }

    /// Opens standard output, without line buffering.
    pub fn open_standard_output() -> Result<Self> {
        let file = Arc::new(io::stdout().as_fd().try_clone_to_owned()?.into());
        Ok(Self { file, name: "standard output".into(), replacement: None })
    }

    /// Appends `bytes`. In a regular file, a chunk of zeros becomes a hole.
    pub async fn write_bytes(&self, bytes: Bytes) -> Result<()> {
        if self.replacement.is_some() && is_all_zeros(&bytes) {
            return self.write_zeros(bytes.len() as u64).await;
        }
        self.run_blocking(move |mut file| file.write_all(&bytes)).await
    }

    /// Appends `byte_count` zeros, which become a hole in a regular file.
    pub async fn write_zeros(&self, byte_count: u64) -> Result<()> {
        let is_seekable = self.replacement.is_some();
        self.run_blocking(move |mut file| match is_seekable {
            true => file.seek_relative(byte_count as i64),
            false => io::copy(&mut io::repeat(0).take(byte_count), &mut file).map(drop),
        })
        .await
    }

    /// Appends all of `version`.
    pub async fn write_version(&self, version: &LatestVersion) -> Result<()> {
        match version {
            LatestVersion::Buffered(_, data) => self.write_bytes(data.clone()).await,
            LatestVersion::Pinned(reader) => self.write_range(reader, 0, u64::MAX).await,
        }
    }

    /// Appends up to `length` bytes from `offset` of the pinned version.
    pub async fn write_range(&self, reader: &PinnedReader, offset: u64, length: u64) -> Result<()> {
        let total_bytes = length.min(reader.get_status().size.saturating_sub(offset));
        // A bar would overwrite the data.
        let progress =
            (!self.file.is_terminal()).then(|| Progress::start("Downloading", Some(total_bytes)));
        let mut chunks = reader.stream_range(offset, length);
        while let Some(chunk) = chunks.try_next().await? {
            progress.iter().for_each(|bar| bar.add_bytes(chunk.len()));
            self.write_bytes(chunk).await?;
        }
        Ok(())
    }

    /// Syncs a regular file and gives it its final name.
    pub async fn finish(mut self) -> Result<()> {
        let Some(Replacement { temporary_path, final_path }) = self.replacement.take() else {
            return Ok(());
        };
        self.run_blocking(|mut file| {
            // Seeking over a final hole does not extend the file.
            let size = file.stream_position()?;
            file.set_len(size)?;
            file.sync_all()
        })
        .await?;
        let result = temporary_path.persist(final_path).map_err(|error| error.error);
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
