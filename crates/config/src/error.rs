//! The errors of loading and saving.

use std::io;
use std::path::{Path, PathBuf};

/// Why a file cannot be used. Each message includes its cause.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The file cannot be read.
    #[error("cannot read {}: {cause}", path.display())]
    Read {
        /// The file.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The file cannot be written.
    #[error("cannot write {}: {cause}", path.display())]
    Write {
        /// The file.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The file's content is invalid.
    #[error("{}: {cause}", path.display())]
    Invalid {
        /// The file.
        path: PathBuf,
        /// What is wrong.
        cause: String,
    },
    /// Neither `XDG_CONFIG_HOME` nor a home directory is known.
    #[error("the user has no configuration directory: set HOME or XDG_CONFIG_HOME")]
    NoUserDirectory,
    /// No path was given, and the default file does not exist.
    #[error(
        "no client configuration: pass --config FILE, set TRUCKEE_CONFIG, or create {}",
        default_path.display()
    )]
    NotConfigured {
        /// The file in the user's configuration directory.
        default_path: PathBuf,
    },
}

impl ConfigError {
    pub(crate) fn from_invalid(path: &Path, cause: impl ToString) -> Self {
        Self::Invalid { path: path.into(), cause: cause.to_string() }
    }

    pub(crate) fn from_read(path: &Path, cause: io::Error) -> Self {
        Self::Read { path: path.into(), cause }
    }

    pub(crate) fn from_write(path: &Path, cause: io::Error) -> Self {
        Self::Write { path: path.into(), cause }
    }
}
