//! Creates all the files of a new grid.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use truckee_format::{Entropy, SigningKey};
use truckee_protocol::{
    MAX_FEATURE_LEVEL, Role, Roster, ServerEntry, ServerId, ServerState, SignedRoster,
};

use crate::server::{DEFAULT_LOG_BYTES, check_capacity};
use crate::values::check_path;
use crate::{
    Authority, ConfigError, MaintenanceConfig, ServerConfig, save_credentials, save_roster,
};

const ROSTER_FILE_NAME: &str = "roster.toml";

/// A server that has no key yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServerSpec {
    /// Its name in the roster, and that of its directory.
    pub name: String,
    /// `host:port`.
    pub address: String,
    /// Its failure domain.
    pub rack: String,
    /// Its capacity relative to the other servers.
    pub weight: u32,
    /// Its disk, if its host runs one server for each.
    pub disk: Option<HostDisk>,
}

/// One of a host's data disks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostDisk {
    /// The host's name.
    pub host: String,
    /// The disk's index, from 0. It is added to the host's ports.
    pub index: u16,
}

impl ServerSpec {
    /// Generates the server's key, and returns it with the server's roster entry.
    pub fn generate_entry(&self, entropy: &Entropy) -> (Arc<SigningKey>, ServerEntry) {
        let Self { name, address, rack, weight, disk } = self.clone();
        let host = disk.map(|disk| disk.host);
        let key = Arc::new(SigningKey::generate(entropy));
        let id = ServerId(key.get_public_key());
        (key, ServerEntry { id, name, address, rack, state: ServerState::Active, weight, host })
    }
}

/// The settings that new servers have in common.
#[derive(Clone, Debug, Default)]
pub struct ServerTemplate {
    /// The directory of the shares. The default is `data` beside the configuration.
    pub data_directory: Option<PathBuf>,
    /// The most bytes to store.
    pub capacity_bytes: Option<u64>,
    /// The address at which to serve metrics.
    pub metrics_address: Option<SocketAddr>,
}

impl ServerTemplate {
    /// Returns the settings of `server`. Each disk of a host has its own subdirectory and metrics port.
    pub fn adapt_to_server(&self, server: &ServerSpec) -> Result<Self, String> {
        let (mut template, Some(disk)) = (self.clone(), &server.disk) else {
            return Ok(self.clone());
        };
        template.data_directory.iter_mut().for_each(|path| path.push(&server.name));
        if let Some(address) = template.metrics_address.as_mut().filter(|it| it.port() > 0) {
            let port = address.port().checked_add(disk.index);
            let name = &server.name;
            address.set_port(
                port.ok_or(format!("the metrics port of server {name:?} exceeds 65535"))?,
            );
        }
        Ok(template)
    }

    /// Fails if a server would refuse to start with these settings.
    pub fn check_values(&self) -> Result<(), String> {
        self.data_directory.iter().try_for_each(|path| check_path("data_directory", path))?;
        self.capacity_bytes.map_or(Ok(()), |bytes| check_capacity(bytes, DEFAULT_LOG_BYTES))
    }
}

/// The layout of a grid's directory.
#[derive(Clone, Debug)]
pub struct GridDirectory(PathBuf);

impl GridDirectory {
    /// Refers to `directory` without accessing it.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self(directory.into())
    }

    /// Returns the path of the authority's key.
    pub fn get_authority_path(&self) -> PathBuf {
        self.0.join("authority.toml")
    }

    /// Returns the path of the roster.
    pub fn get_roster_path(&self) -> PathBuf {
        self.0.join(ROSTER_FILE_NAME)
    }

    /// Returns the path of the list of issued credentials.
    pub fn get_credentials_path(&self) -> PathBuf {
        self.0.join("credentials.toml")
    }

    /// Returns the path of the client's configuration.
    pub fn get_client_path(&self) -> PathBuf {
        self.0.join("client.toml")
    }

    /// Returns the path of the manager's configuration.
    pub fn get_manager_path(&self) -> PathBuf {
        self.0.join("manager.toml")
    }

    /// Returns the path of the configuration of the server called `name`.
    pub fn get_server_path(&self, name: &str) -> PathBuf {
        self.0.join("servers").join(name).join("server.toml")
    }

    /// Returns the path of the copy of the roster for the server called `name`.
    pub fn get_server_roster_path(&self, name: &str) -> PathBuf {
        self.get_server_path(name).with_file_name(ROSTER_FILE_NAME)
    }

    /// Checks that `name` can be a directory of its own below `servers`.
    pub fn check_server_name(&self, name: &str) -> Result<(), ConfigError> {
        if name.is_empty() || name.starts_with('.') || name.contains('/') {
            let cause = format!("server name {name:?} is empty, starts with '.' or contains '/'");
            return Err(ConfigError::from_invalid(&self.0, cause));
        }
        Ok(())
    }

    /// Writes or replaces a directory that can be copied to the host of `entry`: its configuration
    /// and a copy of `roster`.
    pub fn save_server(
        &self,
        authority: &Authority,
        roster: &SignedRoster,
        entry: &ServerEntry,
        private_key: Arc<SigningKey>,
        template: &ServerTemplate,
    ) -> Result<(), ConfigError> {
        self.check_server_name(&entry.name)?;
        save_roster(&self.get_server_roster_path(&entry.name), roster)?;
        let config = ServerConfig {
            authority: authority.get_public_key(),
            private_key,
            roster_path: ROSTER_FILE_NAME.into(),
            data_directory: template.data_directory.clone().unwrap_or_else(|| "data".into()),
            initializes_at_first_start: true,
            listen_address: parse_loopback_address(&entry.address),
            capacity_bytes: template.capacity_bytes,
            log_bytes: None,
            metadata_cache_bytes: None,
            max_cache_bytes: None,
            metrics_address: template.metrics_address,
            access_log: Default::default(),
            maintenance: MaintenanceConfig::default(),
        };
        config.save(&self.get_server_path(&entry.name))
    }

    /// Updates the configuration of the server called `name`, if this directory has it and its
    /// `listen_address` was derived from `old_address`.
    pub fn update_listen_address(
        &self,
        name: &str,
        old_address: &str,
        new_address: &str,
    ) -> Result<(), ConfigError> {
        let path = self.get_server_path(name);
        let [old, new] = [old_address, new_address].map(parse_loopback_address);
        if old == new || !path.exists() {
            return Ok(());
        }
        let config = ServerConfig::load(&path)?;
        if config.listen_address != old {
            return Ok(());
        }
        ServerConfig { listen_address: new, ..config }.save(&path)
    }

    /// Creates a grid of `servers`, with `client.toml` last. It writes nothing if a server is
    /// invalid or one of the grid's files exists.
    pub fn create_files(
        &self,
        servers: &[ServerSpec],
        template: &ServerTemplate,
        entropy: &Entropy,
    ) -> Result<(), ConfigError> {
        let authority = Authority::generate(entropy);
        let (keys, entries): (Vec<_>, _) =
            servers.iter().map(|server| server.generate_entry(entropy)).unzip();
        let roster = authority
            .sign_roster(Roster {
                serial: 1,
                servers: entries,
                revoked_keys: Vec::new(),
                feature_level: MAX_FEATURE_LEVEL,
            })
            .map_err(|error| ConfigError::from_invalid(&self.0, error))?;
        servers.iter().try_for_each(|server| self.check_server_name(&server.name))?;
        let templates: Result<Vec<_>, _> =
            servers.iter().map(|it| template.adapt_to_server(it)).collect();
        let templates = templates.map_err(|cause| ConfigError::from_invalid(&self.0, cause))?;
        [
            self.get_authority_path(),
            self.get_roster_path(),
            self.get_credentials_path(),
            self.get_manager_path(),
            self.get_client_path(),
        ]
        .into_iter()
        .chain(servers.iter().map(|server| self.get_server_path(&server.name)))
        .try_for_each(|path| refuse_existing_file(&path))?;

        authority.save(&self.get_authority_path())?;
        save_roster(&self.get_roster_path(), &roster)?;
        for ((entry, key), template) in roster.servers.iter().zip(keys).zip(&templates) {
            self.save_server(&authority, &roster, entry, key, template)?;
        }
        let [manager, client] =
            [(Role::Manager, "manager"), (Role::Client, "client")].map(|(role, name)| {
                authority.issue_client_config(role, name, ROSTER_FILE_NAME.into(), entropy)
            });
        let credentials = [&manager, &client].map(|config| config.credential.content.clone());
        save_credentials(&self.get_credentials_path(), &credentials)?;
        manager.save(&self.get_manager_path())?;
        client.save(&self.get_client_path())
    }
}

/// A server with a loopback address listens on that address only.
fn parse_loopback_address(address: &str) -> Option<SocketAddr> {
    address.parse().ok().filter(|address: &SocketAddr| address.ip().is_loopback())
}

fn refuse_existing_file(path: &Path) -> Result<(), ConfigError> {
    match path.exists() {
        true => Err(ConfigError::from_write(path, io::ErrorKind::AlreadyExists.into())),
        false => Ok(()),
    }
}

/// Creates a grid of `servers` with default settings in `directory`.
pub fn create_grid(
    directory: &Path,
    servers: &[ServerSpec],
    entropy: &Entropy,
) -> Result<GridDirectory, ConfigError> {
    let grid = GridDirectory::new(directory);
    grid.create_files(servers, &ServerTemplate::default(), entropy).map(|()| grid)
}
