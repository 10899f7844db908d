//! The connection to one grid.

use std::collections::HashMap;
use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use parking_lot::Mutex;
use pyo3::prelude::*;
use tokio_util::task::AbortOnDropHandle;
use truckee_client::{ClientOptions, FileId, PrefetchBudget};
use truckee_config::{ClientConfig, parse_duration};
use truckee_directory::{Directories, Directory, DirectoryOptions};
use truckee_format::Entropy;
use truckee_target::redact::redact_capabilities;

use crate::error::{Result, TruckeeError};
use crate::location::{GridPath, Location};
use crate::lock::LockTable;
use crate::runtime::{Executor, ProcessBound};
use crate::unsettled::UnsettledChanges;

/// The roots whose expired trash one client frees. Other clients free that of further roots.
const MAX_TRASH_COLLECTORS: usize = 64;
const RETENTION_VARIABLE: &str = "TRUCKEE_TRASH_RETENTION";

/// What all paths and files of one client share.
pub(crate) struct Connection {
    pub(crate) directories: Directories,
    pub(crate) locks: LockTable,
    pub(crate) unsettled: UnsettledChanges,
    pub(crate) prefetch_budget: PrefetchBudget,
    trash_collectors: Mutex<HashMap<FileId, AbortOnDropHandle<()>>>,
}

impl Connection {
    fn open(config_path: Option<PathBuf>, options: ClientOptions) -> anyhow::Result<Self> {
        let config = ClientConfig::load(&ClientConfig::find_path(config_path.as_deref())?)?;
        let client =
            truckee_client::Client::new(config.connect_pool()?, Entropy::from_system(), options)
                .with_read_leases(config.read_leases);
        let mut options = DirectoryOptions::default();
        if let Some(text) = std::env::var_os(RETENTION_VARIABLE) {
            options.trash_retention = parse_duration(&text.to_string_lossy())
                .map_err(|message| anyhow!("{RETENTION_VARIABLE} is {text:?}: {message}"))?;
            client.set_version_retention(options.trash_retention);
        }
        Ok(Self {
            directories: Directories::new(client, options),
            locks: LockTable::default(),
            unsettled: UnsettledChanges::default(),
            prefetch_budget: PrefetchBudget::default(),
            trash_collectors: Mutex::default(),
        })
    }

    /// Frees the expired trash below the root of `directory` from now on.
    pub(crate) fn start_trash_collector(&self, directory: &Directory) {
        let (root, mut collectors) = (directory.get_root(), self.trash_collectors.lock());
        if collectors.len() < MAX_TRASH_COLLECTORS {
            collectors.entry(root.get_file_id()).or_insert_with(|| {
                AbortOnDropHandle::new(tokio::spawn(root.run_trash_collector()))
            });
        }
    }
}

#[pyclass(frozen, module = "truckee._native")]
pub(crate) struct Client(ProcessBound<Arc<Connection>>);

#[pymethods]
impl Client {
    #[new]
    fn new(python: Python, config: Option<PathBuf>, timeout: Option<Duration>) -> Result<Self> {
        let executor = Executor::get_current(python)?;
        let mut options = ClientOptions::default();
        options.timeout = timeout.unwrap_or(options.timeout);
        let connection = executor.run_future(python, async {
            let connection = Connection::open(config, options).map_err(|error| {
                TruckeeError::new_err(redact_capabilities(&format!("{error:#}")))
            })?;
            let pool = connection.directories.get_client().get_pool();
            pool.set_bulk_runtime(executor.get_transfer_runtime());
            Ok(connection)
        })?;
        Ok(Self(executor.bind_value(Arc::new(connection))))
    }

    fn parse_target(&self, target: OsString) -> Result<Location> {
        let path = GridPath::parse(self.0.get_value()?.clone(), &target.into())?;
        Ok(Location(self.0.executor.bind_value(path)))
    }

    fn flush_requests(&self, python: Python) -> Result<()> {
        self.0.run_operation(python, |connection| async {
            connection.directories.get_client().flush_requests().await;
            Ok(())
        })
    }
}
