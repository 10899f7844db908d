//! `truckee recover`.

use std::io::{self, Cursor};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tokio_util::io::StreamReader;
use truckee_client::{Client, Edit, Error, File, MAX_EDIT_BYTES, PinnedReader, StreamPosition};
use truckee_directory::{Attributes, FileKind, mark_modified, mark_rewritten};
use truckee_mount::{BaseComparison, ExtentSource, UnsavedChanges};

use crate::directories::TrashOptions;
use crate::exit::{ChangedBase, UsageError};
use crate::options::GlobalOptions;
use crate::output::{print_line, print_message, print_version};
use crate::runtime::{Threading, run_future};
use crate::session::{Workload, open_target, run_client};
use crate::signals::cancel_on_signal;
use crate::target::Target;
use crate::transfer::{AttributePolicy, LocalTarget};

const CHUNK_BYTES: u64 = 1 << 20;
/// The result is as private as the recovery directory.
const OUTPUT_POLICY: AttributePolicy = AttributePolicy::Restrict { source_mode: 0o600 };

type Extent = (Range<u64>, ExtentSource);

/// Applies the changes that a mount could not commit. With DIRECTORY alone, describes them
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of unsaved data that the mount has logged
    directory: PathBuf,
    /// The file that the changes were made to: a capability, @FILE or ALIAS:path
    target: Option<Target>,
    /// Writes the result to this local file and leaves TARGET unchanged. Changes that rewrite the
    /// whole file need no TARGET
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Appends the unsaved bytes to TARGET, even if it has changed. Use it for a log
    #[arg(long, requires = "target", conflicts_with = "output")]
    append: bool,
    /// Applies the changes even if TARGET has changed since. With --output, replaces an existing FILE
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    trash: TrashOptions,
}

/// Unsaved changes, and the version that they are applied to.
struct Recovery<'a> {
    changes: &'a UnsavedChanges,
    /// It is `None` only if the changes rewrite the whole file.
    base: Option<&'a PinnedReader>,
}

fn is_unsaved((_, source): &Extent) -> bool {
    *source == ExtentSource::Unsaved
}

fn count_unsaved_bytes(extents: &[Extent]) -> u64 {
    extents
        .iter()
        .filter(|extent| is_unsaved(extent))
        .map(|(bytes, _)| bytes.end - bytes.start)
        .sum()
}

impl Recovery<'_> {
    fn list_extents(&self) -> Vec<Extent> {
        self.changes.list_extents(self.base.map_or(0, |base| base.get_status().size))
    }

    fn stream_extent(&self, (bytes, source): Extent) -> BoxStream<'_, Result<Bytes, Error>> {
        if let (ExtentSource::Base, Some(base)) = (source, self.base) {
            return base.stream_range(bytes.start, bytes.end - bytes.start);
        }
        let read_chunk = move |start: u64| {
            let end = bytes.end.min(start + CHUNK_BYTES);
            match source {
                ExtentSource::Unsaved => self.read_data(start..end),
                _ => Ok(vec![0; (end - start) as usize].into()),
            }
        };
        stream::iter((bytes.start..bytes.end).step_by(CHUNK_BYTES as usize).map(read_chunk)).boxed()
    }

    fn read_data(&self, bytes: Range<u64>) -> Result<Bytes, Error> {
        self.changes.read_data(bytes).map_err(|error| Error::Source(error.into()))
    }

    async fn write_local_file(&self, path: &Path) -> Result<()> {
        let destination = LocalTarget::open(path).await?.into_destination(OUTPUT_POLICY)?;
        for extent in self.list_extents() {
            if let (bytes, ExtentSource::Zeros) = &extent {
                destination.write_zeros(bytes.end - bytes.start).await?;
                continue;
            }
            let mut chunks = self.stream_extent(extent);
            while let Some(chunk) = chunks.try_next().await? {
                destination.write_bytes(chunk).await?;
            }
        }
        destination.finish().await
    }

    /// Uploads the concatenation of `extents`, and returns the edit that writes it at `offset`.
    async fn stage_extents(
        &self,
        file: &File,
        offset: u64,
        extents: Vec<Extent>,
        settings: Edit,
    ) -> Result<Edit, Error> {
        let chunks = stream::iter(extents).flat_map(|extent| self.stream_extent(extent));
        let source = StreamReader::new(chunks.map_ok(Cursor::new).map_err(io::Error::other));
        file.stage_stream(StreamPosition::Offset(offset), source, settings).await
    }

    /// Returns the edit that applies the changes. If `is_streamed`, it rewrites everything from the
    /// first unsaved byte to the last, which has no limit of size or extent count.
    async fn build_edit(
        &self,
        file: &File,
        mut edit: Edit,
        is_streamed: bool,
    ) -> Result<Edit, Error> {
        let mut extents = self.list_extents();
        let size = extents.last().map_or(0, |(bytes, _)| bytes.end);
        if is_streamed
            && let Some(first) = extents.iter().position(is_unsaved)
            && let Some(last) = extents.iter().rposition(is_unsaved)
        {
            let offset = extents[first].0.start;
            edit = self
                .stage_extents(file, offset, extents.drain(first..=last).collect(), edit)
                .await?;
        }
        for (bytes, source) in extents {
            edit = match source {
                ExtentSource::Unsaved => edit.write(bytes.start, self.read_data(bytes)?),
                ExtentSource::Zeros => edit.zero(bytes.start, bytes.end - bytes.start),
                ExtentSource::Base => edit,
            };
        }
        Ok(edit.set_size(size))
    }
}

/// Returns why the changes may not fit `base`, which is a version of `file`.
fn describe_mismatch(changes: &UnsavedChanges, file: &File, base: &PinnedReader) -> Option<String> {
    let (status, version) = (base.get_status(), changes.version);
    Some(match changes.compare_base(file.get_capability().get_file_id(), status) {
        BaseComparison::Unchanged => return None,
        BaseComparison::Changed => {
            format!(
                "the changes were made to version {version}, but the target has version {}",
                status.version
            )
        }
        BaseComparison::OtherFile => {
            format!("the target is not the file that was at {}", changes.path)
        }
        BaseComparison::Unverified => format!(
            "the target has the expected version {version}, but release 0.1.0 did not record whether it is the file that was at {}",
            changes.path
        ),
    })
}

impl Arguments {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let changes = &UnsavedChanges::load(&self.directory).with_context(|| {
            format!("cannot read the unsaved data in {}", self.directory.display())
        })?;
        if let Some(path) = self.output.as_ref().filter(|path| path.is_file() && !self.force) {
            bail!("{} exists; pass --force to replace it", path.display());
        }
        let recovery = Recovery { changes, base: None };
        match (&self.target, &self.output) {
            (Some(target), _) => run_client(options, Workload::Transfer, async |client| {
                self.apply_changes(client, target, changes).await
            }),
            (None, Some(path)) if changes.is_whole_file() => {
                run_future(Threading::Single, cancel_on_signal(recovery.write_local_file(path)))
            }
            (None, Some(_)) => {
                bail!(UsageError(
                    "the changes cover only part of the file, so --output needs a TARGET".into()
                ))
            }
            (None, None) => print_line(format_args!(
                "{} unsaved bytes of {}, for version {} of {}",
                count_unsaved_bytes(&recovery.list_extents()),
                changes.get_size(),
                changes.version,
                changes.path
            )),
        }
    }

    async fn apply_changes(
        &self,
        client: &Client,
        target: &Target,
        changes: &UnsavedChanges,
    ) -> Result<()> {
        let file = &open_target(client, target).await?;
        let base = file.pin_latest().await?;
        let (status, recovery) = (base.get_status(), Recovery { changes, base: Some(&base) });
        let kind = Attributes::from_metadata(&status.metadata).kind;
        ensure!(kind == FileKind::File, "the target is not a regular file: its kind is {kind:?}");
        let mismatch = describe_mismatch(changes, file, &base);
        if let Some(path) = &self.output {
            if let Some(mismatch) = mismatch.filter(|_| !changes.is_whole_file()) {
                print_message(format_args!("warning: {mismatch}; the result may mix two versions"));
            }
            return recovery.write_local_file(path).await;
        }
        if let Some(mismatch) = mismatch.filter(|_| !self.force && !self.append) {
            bail!(ChangedBase(mismatch));
        }
        let directories = self.trash.build_directories(client);
        let settings = mark_modified(Edit::new().if_version(status.version));
        let is_rewrite = !self.append && recovery.changes.is_whole_file();
        let settings = if is_rewrite { mark_rewritten(settings) } else { settings };
        let mut unsaved_extents = recovery.list_extents();
        unsaved_extents.retain(is_unsaved);
        let commit_changes = async |is_streamed| {
            directories
                .commit_edit(file, recovery.build_edit(file, settings.clone(), is_streamed).await?)
                .await
        };
        let receipt = if self.append {
            let edit = recovery.stage_extents(file, status.size, unsaved_extents, settings).await?;
            directories.commit_edit(file, edit).await?
        } else {
            let is_large = count_unsaved_bytes(&unsaved_extents) > MAX_EDIT_BYTES as u64;
            match commit_changes(is_large).await {
                Err(Error::TooLarge { .. }) if !is_large => commit_changes(true).await?,
                result => result?,
            }
        };
        print_version(receipt.version);
        Ok(())
    }
}
