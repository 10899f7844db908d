//! A command's connection to its grid, from the configuration file to the last request.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::time::timeout;
use truckee_client::{Client, File};
use truckee_config::ClientConfig;
use truckee_format::Entropy;
use truckee_manager::{Manager, ManagerOptions};
use truckee_transport::Pool;

use crate::options::GlobalOptions;
use crate::runtime::{Threading, run_future};
use crate::signals::cancel_on_signal;
use crate::target::Target;

/// A straggler has this long, plus [`STRAGGLER_ROUND_TRIPS`] median round trips, to answer.
const BASE_STRAGGLER_TIMEOUT: Duration = Duration::from_millis(150);
/// Enough for TCP, TLS, admission and one request.
const STRAGGLER_ROUND_TRIPS: u32 = 4;
const MAX_STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);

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
    run_future(threading, async {
        let client = connect_client(options)?;
        let result = cancel_on_signal(operation(&client)).await;
        if workload != Workload::Query {
            flush_stragglers(client.get_pool()).await;
        }
        result
    })
}

/// Builds a client of the configured grid. It needs a runtime, and connects lazily.
pub fn connect_client(options: &GlobalOptions) -> Result<Client> {
    load_client(&ClientConfig::find_path(options.config.as_deref())?, options)
}

/// Like [`connect_client`], for the configuration at `config_path`.
pub fn load_client(config_path: &Path, options: &GlobalOptions) -> Result<Client> {
    let pool = ClientConfig::load(config_path)?.connect_pool()?;
    Ok(Client::new(pool, Entropy::from_system(), options.get_client_options()))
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

/// Gives requests that no quorum waited for a bounded time to reach their servers: commits beyond
/// the quorum, staging discards and unpins. The process's exit would drop them.
///
/// A connection keeps its order, so the answer to a probe shows that the earlier requests arrived.
pub async fn flush_stragglers(pool: &Pool) {
    let roster = pool.get_roster();
    // The estimate is zero for a server that was never contacted, and `None` for one that is down.
    let mut latencies: Vec<_> = (roster.servers.iter())
        .filter_map(|entry| Some((pool.estimate_latency(entry.id)?, entry.id)))
        .filter(|(latency, _)| !latency.is_zero())
        .collect();
    latencies.sort();
    let Some(&(median, _)) = latencies.get(latencies.len() / 2) else { return };
    let limit = MAX_STRAGGLER_TIMEOUT.min(BASE_STRAGGLER_TIMEOUT + STRAGGLER_ROUND_TRIPS * median);
    // The time for which a server has already been silent counts against its limit.
    let probe_server =
        |(latency, server)| timeout(limit.saturating_sub(latency), pool.probe(server));
    join_all(latencies.into_iter().map(probe_server)).await;
}
