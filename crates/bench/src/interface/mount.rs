//! A temporary grid directory of links to the files, and system calls on a mount of it.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::{fs, io};

use anyhow::{Context, Result};
use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use truckee_client::{Capability, Client};
use truckee_directory::{
    Attributes, Directories, Directory, DirectoryOptions, FileKind, NewEntry, Precondition,
};

use crate::scan::Subject;

/// A directory that names each file by its index and owns none. Dropping it deletes the directory,
/// and blocks on the runtime that created it, so another thread must drop it.
pub(super) struct LinkDirectory {
    directory: Directory,
    runtime: Handle,
}

impl LinkDirectory {
    /// Creates the directory with a client from `create_client`, which runs on `runtime`.
    pub(super) async fn create_links(
        runtime: Handle,
        create_client: impl FnOnce() -> Client + Send + 'static,
        subjects: &[Arc<Subject>],
    ) -> Result<Self> {
        let creation = runtime.spawn(async {
            let directories = Directories::new(create_client(), DirectoryOptions::default());
            directories.create_root(Attributes::new(FileKind::Directory)).await
        });
        let directory = creation.await?.context("cannot create the directory to mount")?;
        let links = Self { directory, runtime };
        for subject in subjects {
            let (directory, name) = (links.directory.clone(), subject.file_index.to_string());
            let capability = subject.capability.clone();
            let entry = NewEntry { kind: FileKind::File, capability, is_owner: false };
            let insertion = links.runtime.spawn(async move {
                directory.insert_entry(name.as_bytes(), &entry, Precondition::Absent).await
            });
            insertion.await?.with_context(|| format!("cannot link file {}", subject.file_index))?;
        }
        Ok(links)
    }

    pub(super) fn get_capability(&self) -> &Capability {
        self.directory.get_capability()
    }
}

impl Drop for LinkDirectory {
    fn drop(&mut self) {
        let (file, (sender, receiver)) = (self.directory.get_file().clone(), mpsc::channel());
        self.runtime.spawn(async move { _ = sender.send(file.delete().await) });
        if let Ok(Err(error)) = receiver.recv() {
            let file_id = self.directory.get_file_id();
            tracing::warn!("cannot delete the temporary directory {file_id}: {error}");
        }
    }
}

/// A file descriptor. Each operation in flight occupies a thread.
pub(crate) struct MountedFile {
    file: Arc<fs::File>,
    is_synchronous: bool,
}

impl MountedFile {
    pub(super) async fn open_path(path: &Path, is_synchronous: bool) -> io::Result<Self> {
        let flags = if is_synchronous { libc::O_DSYNC } else { 0 };
        let file = tokio::fs::File::options()
            .read(true)
            .write(true)
            .custom_flags(flags)
            .open(path)
            .await?;
        Ok(Self { file: Arc::new(file.into_std().await), is_synchronous })
    }

    pub(super) async fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        let file = self.file.clone();
        let read_data = move || {
            let mut data = vec![0; (range.end - range.start) as usize];
            let byte_count = file.read_at(&mut data, range.start)?;
            data.truncate(byte_count);
            Ok(data.into())
        };
        spawn_blocking(read_data).await?
    }

    pub(super) async fn write_durably(&self, offset: u64, data: Bytes) -> io::Result<()> {
        let (file, is_synchronous) = (self.file.clone(), self.is_synchronous);
        let write_data = move || {
            file.write_all_at(&data, offset)?;
            if is_synchronous { Ok(()) } else { file.sync_data() }
        };
        spawn_blocking(write_data).await?
    }
}
