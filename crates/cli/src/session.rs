//! A command's connection to its grid, from the configuration file to the last request.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::time::timeout;
use truckee_client::{Client, File};
use truckee_config::ClientConfig;
use truckee_directory::{Attributes, FileKind};
use truckee_format::Entropy;
use truckee_manager::{Manager, ManagerOptions};

use crate::options::GlobalOptions;
use crate::runtime::{Threading, run_future};
use crate::signals::PendingSignals;
use crate::target::Target;

/// Keeps the report of an outage within 10 s.
const FAILURE_FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

/// What a command asks of the grid.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Workload {
    /// Small reads, which leave no state on servers.
    Query,
    /// Small writes.
    Edit,
    /// Reads or writes of any size.
    Transfer,
}

/// Connects to the configured grid and runs `operation` until it ends or a signal cancels it.
pub fn run_client<T>(
    options: &GlobalOptions,
    workload: Workload,
    operation: impl AsyncFnOnce(&Client) -> Result<T>,
) -> Result<T> {
    let threading = match workload {
        Workload::Query | Workload::Edit => Threading::Single,
        Workload::Transfer => Threading::Multiple,
    };
    let signals = PendingSignals::block_signals()?;
    run_future(threading, async {
        // A command reads nothing twice, so its lease could only delay the next writer.
        let client = connect_client(options)?.with_read_leases(false);
        let result = signals.run_until_signal(operation(&client)).await;
        if workload != Workload::Query {
            flush_client(&client, result.is_ok()).await;
        }
        result
    })
}

/// Waits for the last requests of a command, but only briefly unless it `has_succeeded`.
pub async fn flush_client(client: &Client, has_succeeded: bool) {
    let limit = if has_succeeded { Duration::MAX } else { FAILURE_FLUSH_TIMEOUT };
    let _ = timeout(limit, client.flush_requests()).await;
}

/// Builds a client of the configured grid. It needs a runtime, and connects lazily.
pub fn connect_client(options: &GlobalOptions) -> Result<Client> {
    load_client(&ClientConfig::find_path(options.config.as_deref())?, options)
}

/// Like [`connect_client`], for the configuration at `config_path`.
pub fn load_client(config_path: &Path, options: &GlobalOptions) -> Result<Client> {
    let config = ClientConfig::load(config_path)?;
    let client =
        Client::new(config.connect_pool()?, Entropy::from_system(), options.get_client_options());
    Ok(client.with_read_leases(config.read_leases))
}

/// Builds a manager from the configuration at `path`. It needs a runtime.
pub fn connect_manager(path: &Path, options: ManagerOptions) -> Result<Arc<Manager>> {
    let config = ClientConfig::load(path)?;
    let (pool, entropy) = (config.connect_pool()?, Entropy::from_system());
    Manager::new(pool, config.private_key, config.credential, entropy, options).with_context(|| {
        format!("cannot use {}; pass --config with a manager's configuration", path.display())
    })
}

/// Finds the servers of the file that `target` names.
pub async fn open_target(client: &Client, target: &Target) -> Result<File> {
    Ok(client.open_file(&target.resolve_capability(client).await?).await?)
}

/// Fails unless the bytes of a version with `metadata` are a file's contents.
pub fn check_regular_file(metadata: &[u8]) -> Result<()> {
    match Attributes::from_metadata(metadata).kind {
        FileKind::File => Ok(()),
        FileKind::Directory => bail!("the target is a directory; copy it with `truckee cp -r`"),
        FileKind::Symlink => bail!("the target is a symbolic link, which only a mount follows"),
    }
}
