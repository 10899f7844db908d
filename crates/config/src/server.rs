//! The settings of a storage server.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytesize::{ByteSize, GIB, MIB};
use serde::{Deserialize, Serialize};
use truckee_format::{PublicKey, SigningKey};
use truckee_protocol::{ServerId, VerifiedRoster};
use truckee_transport::{Pool, PoolOptions, TlsNetwork};

use crate::atomic_write::FileKind;
use crate::file::{PrivateKey, Text, read_toml, relativize_path, resolve_path, write_toml};
use crate::values::{Interval, Size, check_path};
use crate::{AccessLogConfig, ConfigError, load_roster, open_roster};

const INTERVAL_RANGE: RangeInclusive<Duration> =
    Duration::from_millis(100)..=Duration::from_secs(365 * 24 * 60 * 60);
/// A smaller size or rate is a number whose unit was left out.
const MIN_SIZE_BYTES: u64 = 4096;
/// Half of the smallest log holds the largest mutation.
const LOG_SIZE_RANGE: RangeInclusive<u64> = 9 * MIB..=GIB;
/// The size of the log of a server whose file has no `log_size`.
pub const DEFAULT_LOG_BYTES: u64 = 64 * MIB;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ServerFile {
    authority: Text<PublicKey>,
    private_key: PrivateKey,
    roster: PathBuf,
    data_directory: PathBuf,
    initialize_at_first_start: Option<bool>,
    listen_address: Option<SocketAddr>,
    capacity: Option<Size>,
    log_size: Option<Size>,
    metadata_cache_size: Option<Size>,
    max_cache_size: Option<Size>,
    metrics_address: Option<SocketAddr>,
    access_log_directory: Option<PathBuf>,
    access_log_size: Option<Size>,
    sweep_interval: Option<Interval>,
    scrub_interval: Option<Interval>,
    scrub_rate: Option<Size>,
    move_rate: Option<Size>,
    member_wait_timeout: Option<Interval>,
}

/// Fails unless `capacity_bytes` leaves room for shares beside a log of `log_bytes`.
pub(crate) fn check_capacity(capacity_bytes: u64, log_bytes: u64) -> Result<(), String> {
    if capacity_bytes <= log_bytes {
        let (capacity, log_size) = (ByteSize(capacity_bytes), ByteSize(log_bytes));
        return Err(format!(
            "capacity is {capacity}; expected more than the {log_size} of a server's log"
        ));
    }
    Ok(())
}

impl ServerFile {
    fn check_values(&self) -> Result<(), String> {
        check_path("roster", &self.roster)?;
        check_path("data_directory", &self.data_directory)?;
        for (key, size) in [
            ("capacity", self.capacity),
            ("max_cache_size", self.max_cache_size),
            ("scrub_rate", self.scrub_rate),
            ("move_rate", self.move_rate),
        ] {
            if size.is_some_and(|size| size.0 == 0) {
                return Err(format!("{key} must be above 0"));
            }
            if let Some(Size(byte_count @ ..MIN_SIZE_BYTES)) = size {
                return Err(format!(
                    "{key} is only {byte_count} bytes; give a unit, as in \"{byte_count} MiB\""
                ));
            }
        }
        let log_bytes = self.log_size.map_or(DEFAULT_LOG_BYTES, |size| size.0);
        if !LOG_SIZE_RANGE.contains(&log_bytes) {
            return Err(format!("log_size must be from 9 MiB to 1 GiB, not {log_bytes} bytes"));
        }
        self.capacity.map_or(Ok(()), |size| check_capacity(size.0, log_bytes))?;
        for (key, interval) in [
            ("sweep_interval", self.sweep_interval),
            ("scrub_interval", self.scrub_interval),
            ("member_wait_timeout", self.member_wait_timeout),
        ] {
            if interval.is_some_and(|interval| !INTERVAL_RANGE.contains(&interval.0)) {
                return Err(format!("{key} must be from 100ms to 365days"));
            }
        }
        if self.listen_address.is_some_and(|address| address.port() == 0) {
            return Err(
                "listen_address has port 0, at which no client would find the server".into()
            );
        }
        Ok(())
    }
}

/// The pace of a server's background work. `None` selects the server's default.
#[derive(Clone, Copy, Debug, Default)]
pub struct MaintenanceConfig {
    /// The pause between two passes that compare every share with its peers.
    pub sweep_interval: Option<Duration>,
    /// The pause before each pass that rehashes every stored block.
    pub scrub_interval: Option<Duration>,
    /// The most bytes that scrubbing reads in a second.
    pub scrub_bytes_per_second: Option<u64>,
    /// The most bytes that the server rebuilds in a second as the target of moves.
    pub move_bytes_per_second: Option<u64>,
    /// How long after a start that follows an unclean stop a share waits for silent members.
    pub member_wait_timeout: Option<Duration>,
}

/// What a storage server needs to run. `load` resolves relative paths against the file's directory.
#[derive(Clone, Debug)]
pub struct ServerConfig {
    /// The grid authority's key.
    pub authority: PublicKey,
    /// The key whose public half the roster lists.
    pub private_key: Arc<SigningKey>,
    /// The roster file.
    pub roster_path: PathBuf,
    /// The directory of the server's shares.
    pub data_directory: PathBuf,
    /// Whether the server creates its store if it has never recorded one. Earlier releases recorded
    /// none, so their files lack this setting.
    pub initializes_at_first_start: bool,
    /// The address to bind. The default is the roster's port on all interfaces.
    pub listen_address: Option<SocketAddr>,
    /// The most bytes to store.
    pub capacity_bytes: Option<u64>,
    /// The size of the log of a new store.
    pub log_bytes: Option<u64>,
    /// The least memory for cached hashes and index pages.
    pub metadata_cache_bytes: Option<u64>,
    /// The size beyond which the caches do not grow with the machine's memory.
    pub max_cache_bytes: Option<u64>,
    /// The address at which to serve metrics.
    pub metrics_address: Option<SocketAddr>,
    /// The access log's directory and size.
    pub access_log: AccessLogConfig,
    /// The pace of background work.
    pub maintenance: MaintenanceConfig,
}

impl ServerConfig {
    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let file: ServerFile = read_toml(path)?;
        file.check_values().map_err(|cause| ConfigError::from_invalid(path, cause))?;
        Ok(Self {
            authority: file.authority.0,
            private_key: file.private_key.0,
            roster_path: resolve_path(path, &file.roster)?,
            data_directory: resolve_path(path, &file.data_directory)?,
            initializes_at_first_start: file.initialize_at_first_start.unwrap_or(false),
            listen_address: file.listen_address,
            capacity_bytes: file.capacity.map(|size| size.0),
            log_bytes: file.log_size.map(|size| size.0),
            metadata_cache_bytes: file.metadata_cache_size.map(|size| size.0),
            max_cache_bytes: file.max_cache_size.map(|size| size.0),
            metrics_address: file.metrics_address,
            access_log: AccessLogConfig::from_keys(
                path,
                file.access_log_directory,
                file.access_log_size,
            )?,
            maintenance: MaintenanceConfig {
                sweep_interval: file.sweep_interval.map(|interval| interval.0),
                scrub_interval: file.scrub_interval.map(|interval| interval.0),
                scrub_bytes_per_second: file.scrub_rate.map(|size| size.0),
                move_bytes_per_second: file.move_rate.map(|size| size.0),
                member_wait_timeout: file.member_wait_timeout.map(|interval| interval.0),
            },
        })
    }

    /// Writes the file at `path`.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        let (access_log_directory, access_log_size) = self.access_log.to_keys(path)?;
        let file = ServerFile {
            authority: Text(self.authority),
            private_key: PrivateKey(self.private_key.clone()),
            roster: relativize_path(path, &self.roster_path)?,
            data_directory: relativize_path(path, &self.data_directory)?,
            initialize_at_first_start: self.initializes_at_first_start.then_some(true),
            listen_address: self.listen_address,
            capacity: self.capacity_bytes.map(Size),
            log_size: self.log_bytes.map(Size),
            metadata_cache_size: self.metadata_cache_bytes.map(Size),
            max_cache_size: self.max_cache_bytes.map(Size),
            metrics_address: self.metrics_address,
            access_log_directory,
            access_log_size,
            sweep_interval: self.maintenance.sweep_interval.map(Interval),
            scrub_interval: self.maintenance.scrub_interval.map(Interval),
            scrub_rate: self.maintenance.scrub_bytes_per_second.map(Size),
            move_rate: self.maintenance.move_bytes_per_second.map(Size),
            member_wait_timeout: self.maintenance.member_wait_timeout.map(Interval),
        };
        write_toml(path, "Truckee server. Keep this file secret.", &file, FileKind::Secret)
    }

    /// Returns the identifier under which the roster lists this server.
    pub fn get_server_id(&self) -> ServerId {
        ServerId(self.private_key.get_public_key())
    }

    /// Reads and verifies the roster file.
    pub fn load_roster(&self) -> Result<VerifiedRoster, ConfigError> {
        load_roster(&self.roster_path, self.authority)
    }

    /// Returns the address to bind, or an error if this server is not live in `roster`.
    pub fn get_listen_address(&self, roster: &VerifiedRoster) -> Result<SocketAddr, ConfigError> {
        let id = self.get_server_id();
        let entry = roster.get_live_server(&id).ok_or_else(|| {
            let cause = format!("the roster omits this server's key {id} or marks it lost");
            ConfigError::from_invalid(&self.roster_path, cause)
        })?;
        let port = entry.address.rsplit(':').next().and_then(|port| port.parse().ok());
        let port = port.expect("a verified roster's addresses end in a port");
        let interface: IpAddr = match entry.address.parse() {
            Ok(SocketAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
            // A host name may resolve to either family, and this accepts both.
            _ => Ipv6Addr::UNSPECIFIED.into(),
        };
        Ok(self.listen_address.unwrap_or(SocketAddr::new(interface, port)))
    }

    /// Returns a TLS pool for calls to other servers. Pass its roster cell to the listener, so that
    /// newer rosters from either side are saved to the roster file. It needs a tokio runtime.
    pub fn connect_pool(&self) -> Result<Pool, ConfigError> {
        let roster = open_roster(&self.roster_path, self.authority)?;
        let network = Arc::new(TlsNetwork::new(self.private_key.clone()));
        Ok(Pool::new(network, None, roster, PoolOptions::default()))
    }
}
