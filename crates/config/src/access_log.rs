//! The access log's settings, which servers and site caches have in common.

use std::path::{Path, PathBuf};

use bytesize::{GIB, MIB};

use crate::ConfigError;
use crate::file::{relativize_path, resolve_path};
use crate::values::{Size, check_path};

const DEFAULT_DIRECTORY: &str = "access-log";
const DEFAULT_SIZE_BYTES: u64 = GIB;

/// Where a process writes its access log, and how much it keeps.
#[derive(Clone, Debug)]
pub struct AccessLogConfig {
    /// The directory of the log's files.
    pub directory: PathBuf,
    /// The most bytes in them. 0 turns the log off.
    pub size_bytes: u64,
}

impl Default for AccessLogConfig {
    fn default() -> Self {
        Self { directory: DEFAULT_DIRECTORY.into(), size_bytes: DEFAULT_SIZE_BYTES }
    }
}

impl AccessLogConfig {
    /// Checks the keys `access_log_directory` and `access_log_size` of the file at `config_path`.
    pub(crate) fn from_keys(
        config_path: &Path,
        directory: Option<PathBuf>,
        size: Option<Size>,
    ) -> Result<Self, ConfigError> {
        let directory = directory.unwrap_or(DEFAULT_DIRECTORY.into());
        let size_bytes = size.map_or(DEFAULT_SIZE_BYTES, |size| size.0);
        let result = match size_bytes {
            1..MIB => {
                Err(format!("access_log_size is {size_bytes} bytes; expected 0 or at least 1 MiB"))
            }
            _ => check_path("access_log_directory", &directory),
        };
        result.map_err(|cause| ConfigError::from_invalid(config_path, cause))?;
        Ok(Self { directory: resolve_path(config_path, &directory)?, size_bytes })
    }

    /// Returns those keys, or `None` for a default.
    pub(crate) fn to_keys(
        &self,
        config_path: &Path,
    ) -> Result<(Option<PathBuf>, Option<Size>), ConfigError> {
        let directory = relativize_path(config_path, &self.directory)?;
        Ok((
            Some(directory).filter(|directory| directory != DEFAULT_DIRECTORY),
            (self.size_bytes != DEFAULT_SIZE_BYTES).then_some(Size(self.size_bytes)),
        ))
    }
}
