//! Keeps changes that cannot be committed on the local disk.

use std::fs::{DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use rangemap::{RangeMap, RangeSet};
use rustix::fs::{AtFlags, CWD, FallocateFlags, fallocate, linkat};
use rustix::io::fcntl_dupfd_cloexec;
use truckee_client::{ContentId, FileId, MAX_FILE_BYTES, Version};

use crate::write::changes::ChangeSet;
use crate::write::spill_file::SpillFile;

/// The version that unsaved changes apply to.
pub(crate) struct RecoveryOrigin {
    pub(crate) path: String,
    pub(crate) file_id: FileId,
    pub(crate) version: Version,
    pub(crate) content_id: ContentId,
}

/// Creates the private directory `path` and its missing ancestors, and makes their names durable.
pub(crate) fn create_directories(path: &Path) -> io::Result<()> {
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    path.ancestors()
        .skip(1)
        .take(missing_count)
        .try_for_each(|parent| File::open(parent)?.sync_all())
}

/// Returns `file` with a descriptor of at least 64. A probing thread closes its copies of the lower ones,
/// which on NFS or FUSE waits for a flush.
pub(crate) fn raise_descriptor(file: File) -> File {
    fcntl_dupfd_cloexec(&file, 64).map_or(file, File::from)
}

/// The changes of one future version.
pub(crate) struct UnsavedBatch {
    pub(crate) changes: Arc<ChangeSet>,
    /// Whether it keeps no byte of any file that it is applied to.
    pub(crate) is_replacement: bool,
}

/// Runs an idempotent write to the local disk, and may repeat it after freeing space.
pub(crate) type WriteRunner<'a> = dyn Fn(&dyn Fn() -> io::Result<()>) -> io::Result<()> + 'a;

/// A private directory with a sparse file `data`, which has the unsaved bytes at their offsets,
/// and a text file `changes`, which lists the ranges in the order in which they apply.
pub(crate) struct RecoveryFiles {
    directory: PathBuf,
    data: File,
    changes: File,
    /// The contents that the changes apply to.
    content_id: ContentId,
    written_ranges: RangeSet<u64>,
    /// The size after the last changes.
    size: u64,
}

/// Gives `spill_file` the name `path`, and returns it. Not every file system can do that.
fn link_spill_file(spill_file: &SpillFile, path: &Path) -> io::Result<File> {
    let file = spill_file.get_file().try_clone()?;
    file.set_permissions(Permissions::from_mode(0o600))?;
    let source = format!("/proc/self/fd/{}", file.as_raw_fd());
    linkat(CWD, source, CWD, path, AtFlags::SYMLINK_FOLLOW)?;
    Ok(file)
}

impl RecoveryFiles {
    /// Creates the files in a new directory under `parent`, and returns once `batches` are durable in them.
    /// A spill file becomes `data`, because the disk may have no space for a copy.
    ///
    /// After an error the directory stays if it has data, unless that is only the start of a rewrite whose
    /// spill has failed. No command can apply that, and it would leave no space for other unsaved data.
    pub(crate) fn create(
        parent: &Path,
        origin: &RecoveryOrigin,
        batches: &[UnsavedBatch],
        run_write: &WriteRunner,
    ) -> io::Result<Self> {
        run_write(&|| create_directories(parent))?;
        let directory = tempfile::Builder::new()
            .prefix(&format!("{}-", humantime::format_rfc3339_seconds(SystemTime::now())))
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(parent)?;
        let result = Self::write_files(directory.path().into(), origin, batches, run_write);
        let has_data = directory.path().join("data").metadata().is_ok_and(|it| it.blocks() > 0);
        let exceeds_disk = matches!(batches, [batch] if batch.is_replacement
            && batch.changes.get_spill_file().is_some_and(|it| !it.has_stored_range(0..MAX_FILE_BYTES)));
        match result {
            Err(error) if has_data && !exceeds_disk => {
                let message = format!("{error}; a part of it is in {}", directory.keep().display());
                Err(io::Error::new(error.kind(), message))
            }
            result => result.inspect(|_| drop(directory.keep())),
        }
    }

    fn write_files(
        directory: PathBuf,
        origin: &RecoveryOrigin,
        batches: &[UnsavedBatch],
        run_write: &WriteRunner,
    ) -> io::Result<Self> {
        let create_file = |name: &str| {
            OpenOptions::new().write(true).create_new(true).mode(0o600).open(directory.join(name))
        };
        let spill_file = batches.iter().rev().find_map(|batch| batch.changes.get_spill_file());
        let link = spill_file.and_then(|it| link_spill_file(it, &directory.join("data")).ok());
        let linked_file = spill_file.filter(|_| link.is_some());
        let (data, changes) =
            (link.map_or_else(|| create_file("data"), Ok)?, create_file("changes")?);
        let [data, changes] = [data, changes].map(raise_descriptor);
        let RecoveryOrigin { path, file_id, version, content_id } = origin;
        let header = format!(
            "# file {file_id} with contents {content_id}\n# changes to version {version} of {path}\n"
        );
        run_write(&|| changes.write_all_at(header.as_bytes(), 0))?;
        File::open(&directory)?.sync_all()?;
        File::open(directory.join(".."))?.sync_all()?;
        let (content_id, written_ranges) = (*content_id, RangeSet::new());
        let mut files = Self { directory, data, changes, content_id, written_ranges, size: 0 };
        files.save_batches(batches, linked_file, run_write).map(|()| files)
    }

    pub(crate) fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns whether the files still exist, are based on `origin`, and would lose nothing by
    /// `changes`, which are of a later failure. It blocks.
    pub(crate) fn can_add_changes(&self, origin: &RecoveryOrigin, changes: &ChangeSet) -> bool {
        let is_linked = |file: &File| file.metadata().is_ok_and(|status| status.nlink() > 0);
        self.content_id == origin.content_id
            && self.size <= changes.get_size()
            && !changes.list_chunks().any(|chunk| self.written_ranges.overlaps(&chunk.range))
            && is_linked(&self.data)
            && is_linked(&self.changes)
    }

    /// Adds `batches`, and returns once they are durable. `linked_file` is the spill file that is `data`.
    pub(crate) fn save_batches(
        &mut self,
        batches: &[UnsavedBatch],
        linked_file: Option<&Arc<SpillFile>>,
        run_write: &WriteRunner,
    ) -> io::Result<()> {
        // `batch_indexes` has the last batch that writes each range.
        let (mut lines, mut batch_indexes) = (Vec::new(), RangeMap::new());
        for (index, UnsavedBatch { changes, is_replacement }) in batches.iter().enumerate() {
            if *is_replacement {
                writeln!(lines, "zero 0 {MAX_FILE_BYTES}")?;
            }
            for chunk in changes.list_chunks() {
                let operation = if chunk.has_data() { "write" } else { "zero" };
                let Range { start, end } = chunk.range;
                writeln!(lines, "{operation} {start} {}", end - start)?;
                if chunk.has_data() {
                    batch_indexes.insert(start..end, index);
                    self.written_ranges.insert(start..end);
                }
            }
            self.size = changes.get_size();
            writeln!(lines, "size {}", self.size)?;
        }
        let mut copied_chunks = Vec::new();
        // A write to `data` invalidates the checksums of `linked_file`, so all reads of that come first.
        for (bytes, index) in batch_indexes {
            for chunk in batches[index].changes.list_range_chunks(bytes) {
                match linked_file.filter(|file| chunk.is_spilled_to(file)) {
                    Some(file) if file.has_stored_range(chunk.range.clone()) => {
                        chunk.load_data()?;
                    }
                    Some(_) => copied_chunks.push(chunk.load_into_memory()?),
                    None => copied_chunks.push(chunk),
                }
            }
        }
        if linked_file.is_some() {
            self.remove_unlisted_bytes()?;
        }
        for chunk in copied_chunks {
            let data = chunk.load_data()?.unwrap_or_default();
            run_write(&|| self.data.write_all_at(&data, chunk.range.start))?;
        }
        self.data.sync_all()?;
        let end = self.changes.metadata()?.len();
        run_write(&|| self.changes.write_all_at(&lines, end))?;
        self.changes.sync_all()
    }

    /// Removes what was spilled, and then truncated or zeroed.
    fn remove_unlisted_bytes(&self) -> io::Result<()> {
        let length = self.written_ranges.last().map_or(0, |bytes| bytes.end);
        self.data.set_len(length)?;
        for Range { start, end } in self.written_ranges.gaps(&(0..length)) {
            // No reader uses these bytes, so a file system without holes may keep them.
            let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            _ = fallocate(&self.data, mode, start, end - start);
        }
        Ok(())
    }
}
