//! The local side of a streamed write.

use std::fs;
use std::io::{IsTerminal, Read, Seek};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use tokio_util::io::InspectReader;
use truckee_client::{Edit, Error, File, StreamPosition};
use truckee_directory::{
    Attributes, FileKind, MIN_ARCHIVE_FILE_BYTES, Profile, check_modifiable, mark_rewritten,
};

use super::STANDARD_STREAM_PATH;
use super::mode::{OWNER_READ_WRITE, PERMISSION_BITS};
use super::sparse::{is_sparse, stream_extents};
use crate::output::escape_path;
use crate::progress::Progress;
use crate::signals::check_signals;
use crate::standard_streams::duplicate_standard_input;

/// Above this size, a round trip that may save the upload is negligible.
const MIN_PRECHECK_BYTES: u64 = 4 << 20;

/// An open local file or standard input.
pub struct Source {
    file: fs::File,
    /// The status of a regular file.
    metadata: Option<fs::Metadata>,
    /// The bytes that [`Source::measure_size`] has read.
    prefix: Vec<u8>,
}

impl Source {
    /// Opens `path`, where `-` is standard input. A FIFO blocks until it has a writer.
    pub fn open(path: &Path) -> Result<Self> {
        let open_source = || match path == STANDARD_STREAM_PATH {
            true => Self::open_standard_input(),
            false => Self::from_file(fs::File::open(path)?),
        };
        open_source().with_context(|| format!("cannot read {}", escape_path(path)))
    }

    /// Opens standard input.
    pub fn open_standard_input() -> Result<Self> {
        Self::from_file(duplicate_standard_input()?)
    }

    fn from_file(file: fs::File) -> Result<Self> {
        let metadata = file.metadata()?;
        ensure!(!metadata.is_dir(), "the source is a directory");
        Ok(Self { file, metadata: metadata.is_file().then_some(metadata), prefix: Vec::new() })
    }

    /// Returns the size, if it is known. It blocks to read as much of a pipe as `profile` depends on.
    pub fn measure_size(&mut self, profile: Profile) -> Result<Option<u64>> {
        if self.metadata.is_some() || profile == Profile::Default {
            return Ok(self.metadata.as_ref().map(fs::Metadata::len));
        }
        let size = (&self.file).take(MIN_ARCHIVE_FILE_BYTES).read_to_end(&mut self.prefix)? as u64;
        Ok((size < MIN_ARCHIVE_FILE_BYTES).then_some(size))
    }

    /// Uploads all of the source to the existing `file`, and returns the edit that commits it with
    /// the condition of `settings`.
    pub async fn stage_edit(
        self,
        file: &File,
        position: StreamPosition,
        settings: Edit,
    ) -> Result<Edit, Error> {
        if self.metadata.as_ref().is_some_and(|metadata| metadata.len() > MIN_PRECHECK_BYTES) {
            check_modifiable(&file.get_status().await?.metadata)?;
        }
        let is_rewrite = position == StreamPosition::Replace;
        self.stage_stream(
            file,
            position,
            if is_rewrite { mark_rewritten(settings) } else { settings },
        )
        .await
    }

    /// Like [`Source::stage_edit`], for a `file` without a version. It gets the permissions of a
    /// regular source, and is writable by its owner.
    pub async fn stage_first_version(self, file: &File, settings: Edit) -> Result<Edit, Error> {
        let mut attributes = Attributes::new(FileKind::File);
        if let Some(metadata) = &self.metadata {
            attributes.mode = metadata.mode() as u16 & PERMISSION_BITS | OWNER_READ_WRITE;
        }
        let settings = settings.set_metadata(attributes.to_metadata());
        self.stage_stream(file, StreamPosition::Replace, settings).await
    }

    async fn stage_stream(
        self,
        file: &File,
        position: StreamPosition,
        settings: Edit,
    ) -> Result<Edit, Error> {
        // Standard input may have been read in part.
        let skips_holes = position == StreamPosition::Replace
            && self.metadata.as_ref().is_some_and(is_sparse)
            && (&self.file).stream_position().is_ok_and(|offset| offset == 0);
        let size = self.metadata.map(|metadata| metadata.len());
        // A bar would overwrite what the user types.
        let progress = (!self.file.is_terminal()).then(|| Progress::start("Uploading", size));
        if let Some(size) = size.filter(|_| skips_holes) {
            let extents = stream_extents(self.file.into(), 0..size).inspect_ok(|(offset, _)| {
                progress.iter().for_each(|bar| bar.set_position(*offset, size));
            });
            return file.stage_replacement(size, extents, settings).await;
        }
        let count_bytes = |bytes: &[u8]| progress.iter().for_each(|bar| bar.add_bytes(bytes.len()));
        let reader =
            tokio::io::AsyncReadExt::chain(&self.prefix[..], tokio::fs::File::from(self.file));
        let reader = InspectReader::new(reader, count_bytes);
        let edit = file.stage_stream(position, reader, settings).await?;
        // A signal to a pipeline also ends its producer, so the input may be only a prefix.
        check_signals().await;
        Ok(edit)
    }
}
