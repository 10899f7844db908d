//! The authority's list of the credentials that it has issued. It holds no secret.

use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use truckee_format::PublicKey;
use truckee_protocol::{Credential, Role};

use crate::ConfigError;
use crate::atomic_write::FileKind;
use crate::client::RoleName;
use crate::file::{Text, read_toml, write_toml};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CredentialsFile {
    #[serde(default)]
    credentials: Vec<CredentialTable>,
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
}

/// Reads the list at `path`.
pub fn load_credentials(path: &Path) -> Result<Vec<Credential>, ConfigError> {
    let file: CredentialsFile = read_toml(path)?;
    let create_credential = |CredentialTable { name, role, key, expires }| {
        Credential::new(key.0, role, &name).with_expiry_time(expires)
    };
    Ok(file.credentials.into_iter().map(create_credential).collect())
}

/// Writes `credentials` to `path`.
pub fn save_credentials(path: &Path, credentials: &[Credential]) -> Result<(), ConfigError> {
    let create_table = |credential: Credential| {
        let expires = credential.get_expiry_time();
        let Credential { key, role, name, .. } = credential;
        CredentialTable { name, role, key: Text(key), expires }
    };
    let file =
        CredentialsFile { credentials: credentials.iter().cloned().map(create_table).collect() };
    write_toml(path, "Truckee credentials that were issued.", &file, FileKind::Public)
}
