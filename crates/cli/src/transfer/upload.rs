//! The local side of a streamed write.

use std::io::{self, IsTerminal};
use std::os::fd::AsFd;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tokio::fs;
use tokio_util::io::InspectReader;
use truckee_client::{Client, Edit, Encoding, Error, File, StreamPosition, WriteReceipt};
use truckee_directory::mark_modified;

use super::STANDARD_STREAM_PATH;
use crate::progress::Progress;

/// An open local file or standard input.
pub struct Source {
    file: fs::File,
    /// The size of a regular file.
    size: Option<u64>,
}

impl Source {
    /// Opens `path`, where `-` is standard input.
    pub async fn open(path: &Path) -> Result<Self> {
        let open_source = async {
            if path == STANDARD_STREAM_PATH {
                return Self::open_standard_input().await;
            }
            Self::from_file(fs::File::open(path).await?).await
        };
        open_source.await.with_context(|| format!("cannot read {}", path.display()))
    }

    /// Opens standard input.
    pub async fn open_standard_input() -> Result<Self> {
        let descriptor = io::stdin().as_fd().try_clone_to_owned()?;
        Self::from_file(std::fs::File::from(descriptor).into()).await
    }

    async fn from_file(file: fs::File) -> Result<Self> {
        let metadata = file.metadata().await?;
        ensure!(!metadata.is_dir(), "the source is a directory");
        Ok(Self { file, size: metadata.is_file().then_some(metadata.len()) })
    }

    /// Writes all of the source to `file` as one version, with the condition of `settings`.
    pub async fn write_to_file(
        self,
        file: &File,
        position: StreamPosition,
        settings: Edit,
    ) -> Result<WriteReceipt, Error> {
        // A bar would overwrite what the user types.
        let is_typed = self.file.as_fd().is_terminal();
        let progress = (!is_typed).then(|| Progress::start("Uploading", self.size));
        let count_bytes = |bytes: &[u8]| progress.iter().for_each(|bar| bar.add_bytes(bytes.len()));
        file.write_stream(position, InspectReader::new(self.file, count_bytes), settings).await
    }

    /// Creates a file whose version 1 is the source.
    pub async fn write_to_new_file(self, client: &Client, encoding: Encoding) -> Result<File> {
        let file = client.allocate_file(encoding).await?;
        match self.write_to_file(&file, StreamPosition::Replace, mark_modified(Edit::new())).await {
            Ok(_) => Ok(file),
            // The caller never learns the capability, so the outcome does not matter.
            Err(Error::Indeterminate { cause, .. }) => Err(Error::Unavailable(cause).into()),
            Err(error) => Err(error.into()),
        }
    }
}
