//! The settings of a client or a manager.

use std::env;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use truckee_format::{PublicKey, Signature, Signed, SigningKey};
use truckee_protocol::{Credential, Role, SignedCredential, VerifiedRoster};
use truckee_transport::{Pool, PoolOptions, RosterCell, TlsNetwork};

use crate::atomic_write::FileKind;
use crate::file::{PrivateKey, Text, read_toml, relativize_path, resolve_path, write_toml};
use crate::renewal::watch_credential;
use crate::values::check_path;
use crate::{ConfigError, SiteCacheEntry, load_roster, open_roster};

/// Keeps the credential well within the transport's limit for a hello.
const MAX_NAME_BYTES: usize = 256;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ClientFile {
    authority: Text<PublicKey>,
    private_key: PrivateKey,
    roster: PathBuf,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    read_leases: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    site_caches: Vec<SiteCacheEntry>,
    credential: CredentialTable,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CredentialTable {
    name: String,
    #[serde(with = "RoleName")]
    role: Role,
    key: Text<PublicKey>,
    #[serde(default, with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    expires: Option<SystemTime>,
    signature: Text<Signature>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Role", rename_all = "kebab-case")]
pub(crate) enum RoleName {
    Client,
    Manager,
    Server,
    HistoryClient,
}

/// Returns `truckee` in the user's configuration directory.
pub fn get_user_directory() -> Result<PathBuf, ConfigError> {
    Ok(dirs::config_dir().ok_or(ConfigError::NoUserDirectory)?.join("truckee"))
}

/// What a client or a manager needs to use a grid.
#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// The grid authority's key.
    pub authority: PublicKey,
    /// The key that connections prove.
    pub private_key: Arc<SigningKey>,
    /// The authority's credential for that key.
    pub credential: SignedCredential,
    /// The roster file. `load` resolves a relative path against the configuration's directory.
    pub roster_path: PathBuf,
    /// The file that `load` read, from which a pool takes renewals of an expiring credential.
    pub source_path: Option<PathBuf>,
    /// Whether reads of bytes use cache leases.
    pub read_leases: bool,
    /// The site caches through which the client reads.
    pub site_caches: Vec<SiteCacheEntry>,
}

impl ClientConfig {
    /// Returns `explicit`, else `TRUCKEE_CONFIG`, else `truckee/client.toml` in the user's
    /// configuration directory if that file exists.
    pub fn find_path(explicit: Option<&Path>) -> Result<PathBuf, ConfigError> {
        let variable = env::var_os("TRUCKEE_CONFIG").filter(|value| !value.is_empty());
        if let Some(path) = explicit.map(PathBuf::from).or(variable.map(PathBuf::from)) {
            return Ok(path);
        }
        let directory = get_user_directory().unwrap_or_else(|_| "~/.config/truckee".into());
        let default_path = directory.join("client.toml");
        match default_path.try_exists() {
            Ok(false) => Err(ConfigError::NotConfigured { default_path }),
            // `load` reports why an inaccessible file cannot be read.
            Ok(true) | Err(_) => Ok(default_path),
        }
    }

    /// Reads the file at `path`, and checks that its keys and credential belong together.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let file: ClientFile = read_toml(path)?;
        check_path("roster", &file.roster)
            .and_then(|()| SiteCacheEntry::check_entries(&file.site_caches))
            .map_err(|cause| ConfigError::from_invalid(path, cause))?;
        let CredentialTable { name, role, key, expires, signature } = file.credential;
        let credential = Credential::new(key.0, role, &name);
        let config = Self {
            authority: file.authority.0,
            private_key: file.private_key.0,
            credential: Signed::from_parts(credential.with_expiry_time(expires), signature.0),
            source_path: std::path::absolute(path).ok(),
            roster_path: resolve_path(path, &file.roster)?,
            read_leases: file.read_leases,
            site_caches: file.site_caches,
        };
        config.check_credential(path).map(|()| config)
    }

    /// Writes the file at `path`.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        self.check_credential(path)?;
        let expires = self.credential.get_expiry_time();
        let Credential { key, role, name, .. } = self.credential.content.clone();
        let signature = Text(self.credential.signature);
        let file = ClientFile {
            authority: Text(self.authority),
            private_key: PrivateKey(self.private_key.clone()),
            roster: relativize_path(path, &self.roster_path)?,
            read_leases: self.read_leases,
            site_caches: self.site_caches.clone(),
            credential: CredentialTable { name, role, key: Text(key), expires, signature },
        };
        write_toml(path, "Truckee client. Keep this file secret.", &file, FileKind::Secret)
    }

    fn check_credential(&self, path: &Path) -> Result<(), ConfigError> {
        let cause = if self.credential.role == Role::Server {
            "credential.role must be \"client\" or \"manager\"".into()
        } else if self.credential.name.len() > MAX_NAME_BYTES {
            format!("credential.name is over {MAX_NAME_BYTES} bytes")
        } else if self.credential.key != self.private_key.get_public_key() {
            "credential.key is not the public key of private_key".into()
        } else if !self.credential.is_signed_by(&self.authority) {
            "the credential is not signed by authority, or was edited after signing".into()
        } else {
            return Ok(());
        };
        Err(ConfigError::Invalid { path: path.into(), cause })
    }

    /// Reads and verifies the roster file.
    pub fn load_roster(&self) -> Result<VerifiedRoster, ConfigError> {
        load_roster(&self.roster_path, self.authority)
    }

    /// Returns a TLS pool that saves newer rosters to the roster file, and follows renewals of its
    /// credential. It needs a tokio runtime.
    pub fn connect_pool(&self) -> Result<Pool, ConfigError> {
        Ok(self.connect_with_roster(open_roster(&self.roster_path, self.authority)?))
    }

    /// Like [`Self::connect_pool`], with `roster` in place of the roster file.
    pub fn connect_with_roster(&self, roster: RosterCell) -> Pool {
        let network = Arc::new(TlsNetwork::new(self.private_key.clone()));
        let site_caches = self.site_caches.iter().map(SiteCacheEntry::to_server_entry).collect();
        let options = PoolOptions { site_caches, ..PoolOptions::default() };
        let pool = Pool::new(network, Some(self.credential.clone()), roster, options);
        if let Some(path) = &self.source_path {
            watch_credential(&pool, path.clone());
        }
        pool
    }
}
