//! The settings of a site cache, and its entry in a client's settings.

use std::fmt;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use truckee_format::PublicKey;
use truckee_protocol::{ServerEntry, ServerId, ServerState};

use crate::atomic_write::FileKind;
use crate::file::{Text, read_toml, relativize_path, resolve_path, write_toml};
use crate::values::{Size, check_path};
use crate::{AccessLogConfig, ConfigError};

/// The most site caches that a client lists.
pub const MAX_SITE_CACHE_COUNT: usize = 64;
/// The least size of a disk cache. A smaller one is a number whose unit was left out.
pub const MIN_DISK_CACHE_BYTES: u64 = 1 << 20;

/// Where a client finds one site cache.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteCacheEntry {
    address: String,
    key: Text<PublicKey>,
}

impl fmt::Debug for SiteCacheEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} at {}", self.key.0, self.address)
    }
}

impl SiteCacheEntry {
    /// Describes the cache at `address`, which is `HOST:PORT`, whose credential has `key`.
    pub fn new(address: String, key: PublicKey) -> Self {
        Self { address, key: Text(key) }
    }

    pub(crate) fn to_server_entry(&self) -> ServerEntry {
        ServerEntry {
            id: ServerId(self.key.0),
            name: "site-cache".into(),
            address: self.address.clone(),
            rack: "site".into(),
            state: ServerState::Active,
            weight: 1,
            host: None,
        }
    }

    pub(crate) fn check_entries(entries: &[Self]) -> Result<(), String> {
        if entries.len() > MAX_SITE_CACHE_COUNT {
            return Err(format!(
                "site_caches has {} entries; the limit is {MAX_SITE_CACHE_COUNT}",
                entries.len()
            ));
        }
        for (index, Self { address, key }) in entries.iter().enumerate() {
            if entries[index].to_server_entry().find_invalid_field().is_some() {
                return Err(format!("site_caches has the address {address:?}; expected HOST:PORT"));
            }
            if let Some(other) = entries[..index].iter().find(|other| other.key.0 == key.0) {
                return Err(format!(
                    "site_caches has the same key for {:?} and {address:?}; each needs its own credential",
                    other.address
                ));
            }
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SiteCacheFile {
    client_config: PathBuf,
    listen_address: SocketAddr,
    directory: PathBuf,
    size: Size,
    metrics_address: Option<SocketAddr>,
    access_log_directory: Option<PathBuf>,
    access_log_size: Option<Size>,
}

impl SiteCacheFile {
    fn check_values(&self) -> Result<(), String> {
        check_path("client_config", &self.client_config)?;
        check_path("directory", &self.directory)?;
        match (self.size, self.listen_address.port()) {
            (Size(byte_count @ ..MIN_DISK_CACHE_BYTES), _) => Err(format!(
                "size is {byte_count} bytes; expected at least 1 MiB, as in \"500 GiB\""
            )),
            (_, 0) => {
                Err("listen_address has port 0, at which no client would find the cache".into())
            }
            _ => Ok(()),
        }
    }
}

/// What a site cache needs to run. `load` resolves relative paths against the file's directory.
#[derive(Clone, Debug)]
pub struct SiteCacheConfig {
    /// The client configuration with the cache's key, credential and roster.
    pub client_config_path: PathBuf,
    /// The address to bind.
    pub listen_address: SocketAddr,
    /// The directory of the cached data.
    pub directory: PathBuf,
    /// The most bytes to store.
    pub size_bytes: u64,
    /// The address at which to serve metrics.
    pub metrics_address: Option<SocketAddr>,
    /// The access log's directory and size.
    pub access_log: AccessLogConfig,
}

impl SiteCacheConfig {
    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let file: SiteCacheFile = read_toml(path)?;
        file.check_values().map_err(|cause| ConfigError::from_invalid(path, cause))?;
        Ok(Self {
            client_config_path: resolve_path(path, &file.client_config)?,
            listen_address: file.listen_address,
            directory: resolve_path(path, &file.directory)?,
            size_bytes: file.size.0,
            metrics_address: file.metrics_address,
            access_log: AccessLogConfig::from_keys(
                path,
                file.access_log_directory,
                file.access_log_size,
            )?,
        })
    }

    /// Writes the file at `path`.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        let (access_log_directory, access_log_size) = self.access_log.to_keys(path)?;
        let file = SiteCacheFile {
            client_config: relativize_path(path, &self.client_config_path)?,
            listen_address: self.listen_address,
            directory: relativize_path(path, &self.directory)?,
            size: Size(self.size_bytes),
            metrics_address: self.metrics_address,
            access_log_directory,
            access_log_size,
        };
        write_toml(path, "Truckee site cache.", &file, FileKind::Public)
    }
}
