//! The signed roster as a file.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use truckee_format::{PublicKey, Signature, Signed};
use truckee_protocol::{Roster, ServerEntry, ServerId, ServerState, SignedRoster, VerifiedRoster};
use truckee_transport::RosterCell;

use crate::ConfigError;
use crate::atomic_write::{FileKind, get_directory};
use crate::file::{Text, read_toml, write_toml};

const SAVE_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RosterFile {
    serial: u64,
    #[serde(default)]
    feature_level: u32,
    signature: Text<Signature>,
    #[serde(default)]
    revoked_keys: Vec<Text<PublicKey>>,
    #[serde(default)]
    servers: Vec<ServerTable>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ServerTable {
    name: String,
    key: Text<PublicKey>,
    address: String,
    rack: String,
    #[serde(with = "StateName")]
    state: ServerState,
    weight: u32,
    host: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ServerState", rename_all = "lowercase")]
enum StateName {
    Active,
    Draining,
    Lost,
}

/// Reads the roster at `path`, and verifies it against the grid's `authority` key.
pub fn load_roster(path: &Path, authority: PublicKey) -> Result<VerifiedRoster, ConfigError> {
    let file: RosterFile = read_toml(path)?;
    let create_entry = |ServerTable { name, key, address, rack, state, weight, host }| {
        ServerEntry { id: ServerId(key.0), name, address, rack, state, weight, host }
    };
    let roster = Roster {
        serial: file.serial,
        feature_level: file.feature_level,
        servers: file.servers.into_iter().map(create_entry).collect(),
        revoked_keys: file.revoked_keys.into_iter().map(|key| key.0).collect(),
    };
    VerifiedRoster::new(authority, Signed::from_parts(roster, file.signature.0))
        .map_err(|error| ConfigError::from_invalid(path, error))
}

/// Writes `roster` to `path`.
pub fn save_roster(path: &Path, roster: &SignedRoster) -> Result<(), ConfigError> {
    let create_table = |ServerEntry { id, name, address, rack, state, weight, host }| ServerTable {
        name,
        key: Text(id.0),
        address,
        rack,
        state,
        weight,
        host,
    };
    let file = RosterFile {
        serial: roster.serial,
        feature_level: roster.feature_level,
        signature: Text(roster.signature),
        revoked_keys: roster.revoked_keys.iter().copied().map(Text).collect(),
        servers: roster.servers.iter().cloned().map(create_table).collect(),
    };
    write_toml(path, "Truckee roster. Any edit invalidates the signature.", &file, FileKind::Public)
}

/// Replaces the file at `path` unless it has a valid roster that is as new as `roster`, and returns
/// whether it did.
/// A lock on the directory keeps processes that share the file from rolling it back.
pub fn save_roster_if_newer(path: &Path, roster: &VerifiedRoster) -> Result<bool, ConfigError> {
    let lock = get_directory(path).and_then(File::open).and_then(|file| file.lock().map(|()| file));
    let _lock = lock.map_err(|cause| ConfigError::from_write(path, cause))?;
    let stored = load_roster(path, roster.get_authority()).ok();
    let is_newer = stored.is_none_or(|stored| roster.serial > stored.serial);
    if is_newer {
        save_roster(path, roster.get_signed())?;
    }
    Ok(is_newer)
}

/// Loads the roster at `path` into a cell, and spawns a tokio task that saves the cell's later
/// rosters. It repeats a failed save every second, because a restart would undo a revocation.
pub fn open_roster(path: &Path, authority: PublicKey) -> Result<RosterCell, ConfigError> {
    let cell = RosterCell::new(load_roster(path, authority)?);
    let (mut changes, path) = (cell.subscribe(), path.to_owned());
    let record_save = cell.build_save_recorder();
    tokio::spawn(async move {
        let mut failed_serial = None;
        while changes.changed().await.is_ok() {
            let (roster, path) = (changes.borrow_and_update().clone(), path.clone());
            let serial = roster.serial;
            let save = tokio::task::spawn_blocking(move || save_roster_if_newer(&path, &roster));
            let Ok(result) = save.await else { return };
            let Err(error) = result else {
                record_save(serial);
                continue;
            };
            if failed_serial.replace(serial) != Some(serial) {
                tracing::warn!(%error, serial, "cannot save the newer roster; retrying");
            }
            tokio::time::sleep(SAVE_RETRY_DELAY).await;
            // A closed channel ends the retries.
            if changes.has_changed().is_ok() {
                changes.mark_changed();
            }
        }
    });
    Ok(cell)
}
