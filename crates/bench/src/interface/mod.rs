//! The interfaces through which clients reach their files.

mod mount;
mod nbd;
mod service;

use std::ffi::OsString;
use std::io;
use std::ops::Range;
use std::path::PathBuf;

use bytes::Bytes;
use serde::Serialize;
use truckee_client::File;

use self::mount::MountedFile;
use self::nbd::NbdConnection;
pub(crate) use self::service::Services;

/// The interface that carries a run's load.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Interface {
    /// Each client has its own instance of the library.
    Library,
    /// Each client has a file descriptor on one `truckee mount`.
    Mount(#[serde(skip)] ServiceCommand),
    /// The same with `O_DSYNC` instead of `fdatasync`.
    #[serde(rename = "mount-dsync")]
    MountDsync(#[serde(skip)] ServiceCommand),
    /// Each client has a connection to its file's `truckee nbd`.
    Nbd(#[serde(skip)] ServiceCommand),
}

/// How a run starts mounts and exports.
#[derive(Clone, Debug)]
pub struct ServiceCommand {
    /// The `truckee` executable.
    pub program: PathBuf,
    /// Its global options, such as `--config`.
    pub arguments: Vec<OsString>,
}

/// One client's open file.
pub(crate) enum FileHandle {
    Library(File),
    Unversioned(UnversionedFile),
}

/// An open file whose interface reports no versions.
pub(crate) enum UnversionedFile {
    Mount(MountedFile),
    Nbd(NbdConnection),
}

impl UnversionedFile {
    pub(crate) async fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        match self {
            Self::Mount(file) => file.read_range(range).await,
            Self::Nbd(connection) => connection.read_range(range).await,
        }
    }

    /// Returns once `data` is durable. After an error, the write may still be applied.
    pub(crate) async fn write_durably(&self, offset: u64, data: Bytes) -> io::Result<()> {
        match self {
            Self::Mount(file) => file.write_durably(offset, data).await,
            Self::Nbd(connection) => connection.write_durably(offset, data).await,
        }
    }
}
