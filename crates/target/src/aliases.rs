//! The user's aliases: one private file for each, in a directory for each grid.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tempfile::TempPath;
use truckee_client::{Capability, Client};
use truckee_config::{create_secret_file, get_user_directory};

use crate::UsageError;
use crate::target::read_capability;

const MAX_ALIAS_BYTES: usize = 64;

/// Returns whether `name` can be an alias. It is then a safe file name and not a capability.
pub fn is_alias_name(name: &str) -> bool {
    name.len() <= MAX_ALIAS_BYTES
        && name.starts_with(|character: char| character.is_ascii_alphanumeric())
        && !name.starts_with("tk1")
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
}

/// The aliases of one grid.
pub struct AliasStore {
    directory: PathBuf,
}

impl AliasStore {
    /// Finds the aliases for the grid of `client`, which its authority's key identifies.
    pub fn open(client: &Client) -> Result<Self> {
        Self::open_subdirectory(client, "aliases")
    }

    /// Finds the capabilities of the files that failed commands have yet to delete.
    pub fn open_abandoned(client: &Client) -> Result<Self> {
        Self::open_subdirectory(client, "abandoned")
    }

    /// Finds the capabilities of the new files that their creators have not finished delivering.
    pub fn open_unconfirmed(client: &Client) -> Result<Self> {
        Self::open_subdirectory(client, "unconfirmed")
    }

    fn open_subdirectory(client: &Client, name: &str) -> Result<Self> {
        let authority = client.get_pool().get_roster().get_authority().to_string();
        Ok(Self { directory: get_user_directory()?.join(name).join(authority) })
    }

    /// Returns the path of the file for the alias `name`, which need not exist.
    pub fn get_path(&self, name: &str) -> Result<PathBuf> {
        let message = "an alias has up to 64 letters, digits, '.', '_' or '-', starts with a letter \
                       or digit, and does not start with tk1";
        ensure!(is_alias_name(name), UsageError(message.into()));
        Ok(self.directory.join(name))
    }

    fn get_existing_path(&self, name: &str) -> Result<PathBuf> {
        let path = self.get_path(name)?;
        ensure!(path.try_exists()?, "this grid has no alias '{name}'; see `truckee alias list`");
        Ok(path)
    }

    /// Fails if `name` is invalid or taken. An alias may be the only copy of its capability.
    pub fn check_vacancy(&self, name: &str) -> Result<()> {
        ensure!(!self.get_path(name)?.try_exists()?, "the alias '{name}' already exists");
        Ok(())
    }

    /// Returns the capability of the alias `name`.
    pub fn load_alias(&self, name: &str) -> Result<Capability> {
        let path = self.get_existing_path(name)?;
        read_capability(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    /// Durably stores `capability` as the new alias `name`.
    pub fn add_alias(&self, name: &str, capability: &Capability) -> Result<()> {
        self.check_vacancy(name)?;
        Ok(create_secret_file(&self.get_path(name)?, &capability.expose_text())?)
    }

    /// Stores `capability` under its file's identifier, until the result is dropped.
    pub fn add_temporary(&self, capability: &Capability) -> Result<TempPath> {
        let name = capability.get_file_id().to_string();
        self.add_alias(&name, capability)?;
        Ok(TempPath::try_from_path(self.get_path(&name)?)?)
    }

    /// Durably removes the alias `name`. Its file on the grid is unchanged.
    pub fn remove_alias(&self, name: &str) -> Result<()> {
        fs::remove_file(self.get_existing_path(name)?)?;
        Ok(fs::File::open(&self.directory)?.sync_all()?)
    }

    /// Returns the names in ascending order.
    pub fn list_aliases(&self) -> Result<Vec<String>> {
        let entries = match fs::read_dir(&self.directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            result => result?.collect::<Result<Vec<_>, _>>()?,
        };
        let names = entries.iter().filter_map(|entry| entry.file_name().into_string().ok());
        let mut names: Vec<_> = names.filter(|name| is_alias_name(name)).collect();
        names.sort();
        Ok(names)
    }
}
