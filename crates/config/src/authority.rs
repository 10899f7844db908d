//! The key that signs a grid's rosters and credentials.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use truckee_format::{Entropy, PublicKey, SigningKey};
use truckee_protocol::{
    Credential, Role, Roster, RosterError, SignedCredential, SignedRoster, VerifiedRoster,
};

use crate::atomic_write::FileKind;
use crate::file::{PrivateKey, read_toml, write_toml};
use crate::{ClientConfig, ConfigError};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct AuthorityFile {
    authority_private_key: PrivateKey,
}

/// A grid's authority. It cannot read files.
#[derive(Clone, Debug)]
pub struct Authority(Arc<SigningKey>);

impl Authority {
    /// Generates the key of a new grid.
    pub fn generate(entropy: &Entropy) -> Self {
        Self(Arc::new(SigningKey::generate(entropy)))
    }

    /// Reads the key at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        read_toml(path).map(|file: AuthorityFile| Self(file.authority_private_key.0))
    }

    /// Writes the key to `path`, which must not exist.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        let title = "Truckee grid authority. Keep this file secret, and keep a backup.";
        let file = AuthorityFile { authority_private_key: PrivateKey(self.0.clone()) };
        write_toml(path, title, &file, FileKind::Irreplaceable)
    }

    /// Returns the key that identifies the grid.
    pub fn get_public_key(&self) -> PublicKey {
        self.0.get_public_key()
    }

    /// Returns the private key, for other records that the authority signs.
    pub fn get_signing_key(&self) -> &Arc<SigningKey> {
        &self.0
    }

    /// Validates and signs `roster`. The caller sets its serial.
    pub fn sign_roster(&self, roster: Roster) -> Result<SignedRoster, RosterError> {
        roster.validate()?;
        Ok(self.0.sign_record(roster))
    }

    /// Admits the holder of `key` in `role`, which is `Client` or `Manager`.
    pub fn issue_credential(&self, key: PublicKey, role: Role, name: &str) -> SignedCredential {
        self.0.sign_record(Credential::new(key, role, name))
    }

    /// Returns the key of the credential called `name` in `role`: the first of a fixed sequence that
    /// `roster` does not revoke. So a directory from a backup can revoke the credentials issued since.
    pub fn derive_credential_key(
        &self,
        role: Role,
        name: &str,
        roster: &VerifiedRoster,
    ) -> SigningKey {
        let mut keys = (0_u32..).map(|generation| self.0.derive_child(&(role, name, generation)));
        keys.find(|key| !roster.is_revoked(&key.get_public_key())).expect("a roster is finite")
    }

    /// Generates a key and its credential.
    pub fn issue_client_config(
        &self,
        role: Role,
        name: &str,
        roster_path: PathBuf,
        entropy: &Entropy,
    ) -> ClientConfig {
        self.build_client_config(SigningKey::generate(entropy), role, name, roster_path)
    }

    /// Issues the credential for `private_key`.
    pub fn build_client_config(
        &self,
        private_key: SigningKey,
        role: Role,
        name: &str,
        roster_path: PathBuf,
    ) -> ClientConfig {
        let private_key = Arc::new(private_key);
        let credential = self.issue_credential(private_key.get_public_key(), role, name);
        ClientConfig {
            authority: self.get_public_key(),
            private_key,
            credential,
            roster_path,
            source_path: None,
            read_leases: false,
            site_caches: Vec::new(),
        }
    }
}
