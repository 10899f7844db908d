//! Tells a missing or foreign data disk from a first start.
//!
//! Each store has a random identifier. The server records a copy beside its roster file, whose directory
//! it can write and without which it cannot start. An empty record admits any data directory once.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use truckee_config::{ConfigError, ServerConfig, replace_public_file};
use truckee_format::Entropy;
use truckee_store::{LOG_PATH, OLD_LOG_PATH};
use truckee_transport::Pool;

use crate::rollback::{StoreStatus, has_signed_position};
use crate::{Server, ServerError};

const STORE_ID_PATH: &str = "store-id";

/// The result of comparing the data directory with the record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StoreCheck {
    /// It has the recorded store.
    Recorded,
    /// The server may open or create its store, and must then record it.
    Admitted,
    /// Neither it nor the host has a record of a store, so only the witnesses can know of one.
    FirstStart,
    /// It has no store, although the server may have had one.
    Missing,
    /// It has another store than the recorded one.
    Different,
}

/// Several servers may share one roster file.
fn get_record_path(config: &ServerConfig) -> PathBuf {
    config.roster_path.with_file_name(format!("{STORE_ID_PATH}.{}", config.get_server_id()))
}

fn read_optional_file(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        // Root's umask may have made a confirmation unreadable.
        Ok(metadata) if metadata.len() == 0 => Ok(Some(Vec::new())),
        _ => fs::read(path).map(Some),
    }
}

fn has_store(directory: &Path) -> Result<bool, ServerError> {
    let convert_error = |cause| ServerError::DataDirectory { path: directory.into(), cause };
    let has_file = |name| directory.join(name).try_exists().map_err(convert_error);
    Ok(has_file(LOG_PATH)? || has_file(OLD_LOG_PATH)?)
}

/// Compares the data directory of `config` with the host's record, and changes neither.
pub fn compare_store(config: &ServerConfig) -> Result<StoreCheck, ServerError> {
    let (path, directory) = (get_record_path(config), &config.data_directory);
    let record = read_optional_file(&path).map_err(|cause| ConfigError::Read { path, cause })?;
    let convert_error = |cause| ServerError::DataDirectory { path: directory.clone(), cause };
    let has_store = has_store(directory)?;
    let store_id = read_optional_file(&directory.join(STORE_ID_PATH)).map_err(convert_error)?;
    Ok(match record.as_deref() {
        Some([]) => StoreCheck::Admitted,
        None if config.initializes_at_first_start && store_id.is_none() => StoreCheck::FirstStart,
        None if has_store => StoreCheck::Admitted,
        _ if !has_store => StoreCheck::Missing,
        _ if record == store_id => StoreCheck::Recorded,
        _ => StoreCheck::Different,
    })
}

/// Fails, without touching the data directory, unless the server may start on it.
pub(crate) async fn check_store(
    config: &ServerConfig,
    pool: &Pool,
) -> Result<StoreCheck, ServerError> {
    let path = config.data_directory.clone();
    match compare_store(config)? {
        StoreCheck::Missing => Err(ServerError::MissingStore { path }),
        StoreCheck::Different => Err(ServerError::DifferentStore { path }),
        StoreCheck::FirstStart
            if !has_store(&path)? && has_signed_position(pool, config.get_server_id()).await =>
        {
            Err(ServerError::MissingStore { path })
        }
        check => Ok(check),
    }
}

/// Makes the open store the only one on which the server starts.
pub(crate) fn record_store(config: &ServerConfig) {
    // A server with a full disk must still start, so that files can be deleted.
    if let Err(error) = write_store_id(config) {
        tracing::warn!(%error, "cannot record the store's identifier; the next start retries");
    }
}

/// Records the store of a first start once it is established. Fails if a witness proves that `server`
/// has had another.
pub(crate) async fn finish_first_start(
    config: &ServerConfig,
    server: &Server,
) -> Result<(), ServerError> {
    if server.wait_for_store_status().await == StoreStatus::Rejected {
        return Err(ServerError::DifferentStore { path: config.data_directory.clone() });
    }
    record_store(config);
    Ok(())
}

fn write_store_id(config: &ServerConfig) -> Result<(), ConfigError> {
    let store_id = format!("{:032x}\n", Entropy::from_system().generate_u128());
    replace_public_file(&config.data_directory.join(STORE_ID_PATH), &store_id)?;
    replace_public_file(&get_record_path(config), &store_id)
}

/// Lets the server's next start use whatever its data directory then holds. Returns `false`, and
/// changes nothing, if the directory needs no confirmation.
pub fn confirm_replaced_disk(config: &ServerConfig) -> Result<bool, ServerError> {
    let is_needed = !matches!(compare_store(config)?, StoreCheck::Recorded | StoreCheck::Admitted);
    if is_needed {
        replace_public_file(&get_record_path(config), "")?;
    }
    Ok(is_needed)
}
