//! The Rust library, which also writes the fixtures and checks the other interfaces' changes.

use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::runtime::{Builder, Runtime};
use truckee_client::{Client, Edit, File, StreamPosition};
use truckee_directory::{
    Attributes, Directories, Directory, DirectoryOptions, Entry, FileKind, Precondition, split_path,
};

use crate::fixtures::MAX_SMALL_FILE_BYTES;
use crate::interface::Interface;
use crate::process::Environment;

const THREAD_COUNT: usize = 8;
const MAX_CONCURRENT_FILES: usize = 64;

pub struct Library {
    root: Directory,
    file: Option<File>,
    runtime: Runtime,
}

async fn open_parent<'a>(root: &Directory, path: &'a str) -> Result<(Directory, &'a [u8])> {
    let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
    Ok((open_directory(root, parent).await?, name.as_bytes()))
}

async fn open_file(root: &Directory, path: &str) -> Result<File> {
    let (parent, name) = open_parent(root, path).await?;
    Ok(parent.open_file(&parent.get_entry(name).await?).await?)
}

async fn open_directory(root: &Directory, path: &str) -> Result<Directory> {
    Ok(root.open_path(&path.split_terminator('/').map(Vec::from).collect::<Vec<_>>()).await?)
}

async fn create_file(root: &Directory, path: &str, data: &[u8]) -> Result<()> {
    let (parent, name) = open_parent(root, path).await?;
    parent.create_file(name, Attributes::new(FileKind::File), data.to_vec()).await?;
    Ok(())
}

impl Library {
    pub fn start(environment: &Environment) -> Result<Self> {
        let runtime =
            Builder::new_multi_thread().worker_threads(THREAD_COUNT).enable_all().build()?;
        let root = runtime.block_on(async {
            let directories =
                Directories::new(Client::from_config_file(None)?, DirectoryOptions::default());
            anyhow::Ok(directories.open_root(&environment.root_capability.parse()?).await?)
        })?;
        Ok(Self { root, file: None, runtime })
    }

    /// Creates each path with its data, concurrently.
    pub fn create_files(&self, files: &[(String, Vec<u8>)]) -> Result<()> {
        let creations = stream::iter(files).map(|(path, data)| create_file(&self.root, path, data));
        self.runtime.block_on(creations.buffer_unordered(MAX_CONCURRENT_FILES).try_collect())
    }

    /// Creates a file of `size` zero bytes.
    pub fn create_sparse_file(&self, path: &str, size: u64) -> Result<()> {
        self.runtime.block_on(async {
            create_file(&self.root, path, b"").await?;
            open_file(&self.root, path).await?.set_size(size).await?;
            Ok(())
        })
    }

    fn follow_file<T: Send, F: Future<Output = Result<T>> + Send>(
        &self,
        path: &str,
        read: impl Fn(File) -> F + Sync,
    ) -> Result<T> {
        let names = split_path(path.as_bytes())?;
        let (name, parent_names) = names.split_last().context("the path is empty")?;
        self.runtime.block_on(self.root.follow_file((parent_names, name), read))
    }

    fn get_open_file(&self) -> Result<&File> {
        self.file.as_ref().context("no file is open")
    }
}

impl Interface for Library {
    fn open_file(&mut self, path: &str) -> Result<()> {
        self.file = Some(self.runtime.block_on(open_file(&self.root, path))?);
        Ok(())
    }

    fn write_range(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        self.runtime.block_on(self.get_open_file()?.write(offset, data.to_vec()))?;
        Ok(())
    }

    fn read_range(&mut self, offset: u64, length: usize) -> Result<Vec<u8>> {
        Ok(self.runtime.block_on(self.get_open_file()?.read(offset, length as u64))?.data.into())
    }

    fn put_file(&mut self, source: &Path, path: &str) -> Result<()> {
        self.runtime.block_on(async {
            let (file, source) =
                (open_file(&self.root, path).await?, tokio::fs::File::open(source).await?);
            file.write_stream(StreamPosition::Replace, source, Edit::new()).await?;
            Ok(())
        })
    }

    fn get_file(&mut self, path: &str, destination: &Path) -> Result<()> {
        self.runtime.block_on(async {
            let reader = open_file(&self.root, path).await?.pin_latest().await?;
            let (mut chunks, mut output) =
                (reader.stream_range(0, u64::MAX), std::fs::File::create(destination)?);
            while let Some(chunk) = chunks.try_next().await? {
                output.write_all(&chunk)?;
            }
            Ok(())
        })
    }

    fn create_file(&mut self, path: &str, data: &[u8]) -> Result<()> {
        self.runtime.block_on(create_file(&self.root, path, data))
    }

    fn read_file(&mut self, path: &str) -> Result<Vec<u8>> {
        self.follow_file(path, |file| async move {
            Ok(file.read(0, MAX_SMALL_FILE_BYTES as u64).await?.data.into())
        })
    }

    fn get_size(&mut self, path: &str) -> Result<u64> {
        self.follow_file(path, |file| async move { Ok(file.get_status().await?.size) })
    }

    fn create_directory(&mut self, path: &str) -> Result<()> {
        self.runtime.block_on(async {
            let (parent, name) = open_parent(&self.root, path).await?;
            parent.create_directory(name, Attributes::new(FileKind::Directory)).await?;
            Ok(())
        })
    }

    fn rename_file(&mut self, path: &str, new_path: &str) -> Result<()> {
        self.runtime.block_on(async {
            let (parent, name) = open_parent(&self.root, path).await?;
            let (destination, new_name) = open_parent(&self.root, new_path).await?;
            Ok(parent.rename_entry(name, &destination, new_name, Precondition::Any).await?)
        })
    }

    fn remove_file(&mut self, path: &str) -> Result<()> {
        self.runtime.block_on(async {
            let (parent, name) = open_parent(&self.root, path).await?;
            parent.remove_file(name, Precondition::Any).await?;
            Ok(())
        })
    }

    fn list_names(&mut self, path: &str) -> Result<Vec<String>> {
        self.runtime.block_on(async {
            let entries = open_directory(&self.root, path).await?.stream_entries();
            let get_name = |entry: Entry| String::from_utf8_lossy(&entry.name).into_owned();
            Ok(entries.map_ok(get_name).try_collect().await?)
        })
    }

    fn list_sizes(&mut self, path: &str) -> Result<Vec<u64>> {
        self.runtime.block_on(async {
            let directory = &open_directory(&self.root, path).await?;
            let fetch_size = |entry| async move {
                Ok(directory.open_file(&entry).await?.get_status().await?.size)
            };
            let sizes = directory.stream_entries().map_ok(fetch_size);
            Ok(sizes.try_buffered(MAX_CONCURRENT_FILES).try_collect().await?)
        })
    }
}
