//! Creates all the files of a new grid.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use truckee_format::{Entropy, SigningKey};
use truckee_protocol::{Role, Roster, ServerEntry, ServerId, ServerState, SignedRoster};

use crate::{Authority, ConfigError, ServerConfig, save_roster};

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
}

impl ServerSpec {
    /// Generates the server's key, and returns it with the server's roster entry.
    pub fn generate_entry(&self, entropy: &Entropy) -> (Arc<SigningKey>, ServerEntry) {
        let Self { name, address, rack, weight } = self.clone();
        let key = Arc::new(SigningKey::generate(entropy));
        let id = ServerId(key.get_public_key());
        (key, ServerEntry { id, name, address, rack, state: ServerState::Active, weight })
    }
}

/// The layout of the directory that [`create_grid`] fills.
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

    /// Checks that `name` can be a directory of its own below `servers`.
    pub fn check_server_name(&self, name: &str) -> Result<(), ConfigError> {
        if name.is_empty() || name.starts_with('.') || name.contains('/') {
            let cause = format!("server name {name:?} is empty, starts with '.' or contains '/'");
            return Err(ConfigError::from_invalid(&self.0, cause));
        }
        Ok(())
    }

    /// Writes a directory that can be copied to the host of `entry`: its configuration and a copy
    /// of `roster`. A server with a loopback address listens on that address only.
    pub fn save_server(
        &self,
        authority: &Authority,
        roster: &SignedRoster,
        entry: &ServerEntry,
        private_key: Arc<SigningKey>,
    ) -> Result<(), ConfigError> {
        self.check_server_name(&entry.name)?;
        let path = self.get_server_path(&entry.name);
        refuse_existing_file(&path)?;
        save_roster(&path.with_file_name(ROSTER_FILE_NAME), roster)?;
        let address = entry.address.parse::<SocketAddr>().ok();
        let config = ServerConfig {
            authority: authority.get_public_key(),
            private_key,
            roster_path: ROSTER_FILE_NAME.into(),
            data_directory: "data".into(),
            listen_address: address.filter(|address| address.ip().is_loopback()),
            capacity_bytes: None,
            metrics_address: None,
        };
        config.save(&path)
    }
}

fn refuse_existing_file(path: &Path) -> Result<(), ConfigError> {
    match path.exists() {
        true => Err(ConfigError::from_write(path, io::ErrorKind::AlreadyExists.into())),
        false => Ok(()),
    }
}

/// Creates a grid of `servers` in `directory`, with `client.toml` last. It writes nothing if a
/// server is invalid or one of the grid's files exists.
pub fn create_grid(
    directory: &Path,
    servers: &[ServerSpec],
    entropy: &Entropy,
) -> Result<GridDirectory, ConfigError> {
    let (grid, authority) = (GridDirectory::new(directory), Authority::generate(entropy));
    let (keys, entries): (Vec<_>, _) =
        servers.iter().map(|server| server.generate_entry(entropy)).unzip();
    let roster = authority
        .sign_roster(Roster { serial: 1, servers: entries, revoked_keys: Vec::new() })
        .map_err(|error| ConfigError::from_invalid(directory, error))?;
    servers.iter().try_for_each(|server| grid.check_server_name(&server.name))?;
    [
        grid.get_authority_path(),
        grid.get_roster_path(),
        grid.get_manager_path(),
        grid.get_client_path(),
    ]
    .into_iter()
    .chain(servers.iter().map(|server| grid.get_server_path(&server.name)))
    .try_for_each(|path| refuse_existing_file(&path))?;

    authority.save(&grid.get_authority_path())?;
    save_roster(&grid.get_roster_path(), &roster)?;
    for (entry, key) in roster.servers.iter().zip(keys) {
        grid.save_server(&authority, &roster, entry, key)?;
    }
    for (role, name, path) in [
        (Role::Manager, "manager", grid.get_manager_path()),
        (Role::Client, "client", grid.get_client_path()),
    ] {
        authority.issue_client_config(role, name, ROSTER_FILE_NAME.into(), entropy).save(&path)?;
    }
    Ok(grid)
}
