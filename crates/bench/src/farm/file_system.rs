//! A farm client's calls, through the library or a mount.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::Result;
use bytes::Bytes;
use tokio::task::spawn_blocking;
use truckee_directory::{Attributes, Directory, FileKind, Precondition};

use super::tree::open_parent;

pub(super) enum FileSystem {
    /// The root. Lookups and sizes use cache leases with `read_leases`, as a mount's do.
    Library(Directory),
    /// The mount point.
    Mount(PathBuf),
}

async fn run_system_calls<T: Send + 'static>(
    path: PathBuf,
    calls: impl FnOnce(PathBuf) -> io::Result<T> + Send + 'static,
) -> Result<T> {
    Ok(spawn_blocking(|| calls(path)).await??)
}

impl FileSystem {
    /// Returns `None` if `path` is missing.
    pub(super) async fn find_size(&self, path: &str) -> Result<Option<u64>> {
        match self {
            Self::Library(root) => {
                let (parent, name) = open_parent(root, path).await?;
                let Some(entry) = parent.to_cached().find_entry(&name).await? else {
                    return Ok(None);
                };
                Ok(Some(parent.open_file(&entry).await?.to_cached().get_status().await?.size))
            }
            Self::Mount(mount_point) => {
                run_system_calls(mount_point.join(path), |path| match path.metadata() {
                    Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
                    result => Ok(Some(result?.len())),
                })
                .await
            }
        }
    }

    /// Durably creates `path`, which must not exist.
    pub(super) async fn create_file(&self, path: &str, data: Vec<u8>) -> Result<()> {
        match self {
            Self::Library(root) => {
                let (parent, name) = open_parent(root, path).await?;
                Ok(parent
                    .create_file(&name, Attributes::new(FileKind::File), data)
                    .await
                    .map(drop)?)
            }
            Self::Mount(mount_point) => {
                run_system_calls(mount_point.join(path), move |path| {
                    let mut file = File::create_new(path)?;
                    file.write_all(&data).and_then(|()| file.sync_data())
                })
                .await
            }
        }
    }

    pub(super) async fn rename_file(&self, path: &str, new_path: &str) -> Result<()> {
        match self {
            Self::Library(root) => {
                let ((parent, name), (new_parent, new_name)) =
                    (open_parent(root, path).await?, open_parent(root, new_path).await?);
                Ok(parent.rename_entry(&name, &new_parent, &new_name, Precondition::Any).await?)
            }
            Self::Mount(mount_point) => {
                let new_path = mount_point.join(new_path);
                run_system_calls(mount_point.join(path), |path| fs::rename(path, new_path)).await
            }
        }
    }

    /// Opens `path` and reads `range`, cut at the end of the file.
    pub(super) async fn read_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let length = range.end - range.start;
        match self {
            Self::Library(root) => {
                let (parent, name) = open_parent(root, path).await?;
                let file = parent.open_file(&parent.to_cached().get_entry(&name).await?).await?;
                Ok(file.read(range.start, length).await?.data)
            }
            Self::Mount(mount_point) => {
                run_system_calls(mount_point.join(path), move |path| {
                    let (mut file, mut data) = (File::open(path)?, vec![0; length as usize]);
                    file.seek(SeekFrom::Start(range.start))?;
                    let byte_count = file.read(&mut data)?;
                    Ok(Bytes::from(data).slice(..byte_count))
                })
                .await
            }
        }
    }
}
