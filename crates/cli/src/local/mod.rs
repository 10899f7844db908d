//! A grid of processes on this machine, in one directory.

mod manager;
mod ports;
mod process;
mod site_caches;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{self, Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use serde::Serialize;
use tokio::time::{sleep, timeout};
use truckee_config::{ClientConfig, GridDirectory, ServerConfig, ServerSpec, create_grid};
use truckee_format::Entropy;
use truckee_protocol::{ServerEntry, ServerState};
use truckee_server::{StoreCheck, compare_store, confirm_replaced_disk};

pub use process::{Daemon, stop_daemons};

const START_TIMEOUT: Duration = Duration::from_secs(180);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// One server in the output of `local status --json`.
#[derive(Serialize)]
pub struct ServerStatus {
    pub id: String,
    pub rack: String,
    pub address: String,
    pub pid: Option<i32>,
    pub data_directory: PathBuf,
}

/// A grid's directory, locked against other `local` commands.
pub struct LocalGrid {
    directory: PathBuf,
    pub layout: GridDirectory,
    _lock: File,
}

impl LocalGrid {
    /// Locks `directory`, which must exist and may be empty.
    pub fn lock_directory(directory: &Path) -> Result<Self> {
        let lock = File::open(directory).and_then(|file| file.lock().map(|()| file));
        let _lock = lock.with_context(|| format!("cannot open {}", directory.display()))?;
        let directory = path::absolute(directory)?;
        Ok(Self { layout: GridDirectory::new(&directory), directory, _lock })
    }

    /// Locks `directory`, which must hold a grid.
    pub fn open(directory: &Path) -> Result<Self> {
        let grid = Self::lock_directory(directory)?;
        ensure!(grid.is_created(), "{} holds no grid; run `truckee local up`", directory.display());
        Ok(grid)
    }

    /// Returns whether the directory holds a grid.
    pub fn is_created(&self) -> bool {
        self.layout.get_client_path().exists() || self.layout.get_roster_path().exists()
    }

    /// Writes the files of a new grid, with the servers spread evenly over the racks.
    pub fn create_files(&self, server_count: usize, rack_count: usize) -> Result<()> {
        let entropy = Entropy::from_system();
        let ports = ports::reserve_ports(&self.directory, server_count, &entropy)
            .context("cannot reserve loopback ports")?;
        let build_spec = |(index, port): (usize, u16)| ServerSpec {
            name: format!("server-{:02}", index + 1),
            address: format!("127.0.0.1:{port}"),
            rack: format!("rack-{:02}", index % rack_count + 1),
            weight: 1,
            disk: None,
        };
        let servers: Vec<_> = ports.into_iter().enumerate().map(build_spec).collect();
        create_grid(&self.directory, &servers, &entropy)?;
        Ok(())
    }

    /// Returns the roster's servers that are configured in this directory.
    pub fn list_servers(&self) -> Result<Vec<ServerEntry>> {
        let roster = ClientConfig::load(&self.layout.get_client_path())?.load_roster()?;
        let is_local = |entry: &&ServerEntry| self.layout.get_server_path(&entry.name).exists();
        Ok(roster.servers.iter().filter(is_local).cloned().collect())
    }

    /// Returns the process of the server called `name`.
    pub fn get_server_daemon(&self, name: &str) -> Daemon {
        Daemon::new("server", self.layout.get_server_path(name))
    }

    /// Returns the state of the server `entry`.
    pub fn get_server_status(&self, entry: ServerEntry) -> Result<ServerStatus> {
        let ServerEntry { name, rack, address, .. } = entry;
        let config = ServerConfig::load(&self.layout.get_server_path(&name))?;
        let pid = self.get_server_daemon(&name).find_pid()?.map(|pid| pid.as_raw_pid());
        Ok(ServerStatus { id: name, rack, address, pid, data_directory: config.data_directory })
    }

    /// Sets each server's quota, and stops the servers that run with another one.
    pub fn set_capacity(&self, capacity_bytes: u64) -> Result<()> {
        let mut changed_daemons = Vec::new();
        for entry in self.list_servers()? {
            let path = self.layout.get_server_path(&entry.name);
            let mut config = ServerConfig::load(&path)?;
            if config.capacity_bytes.replace(capacity_bytes) != Some(capacity_bytes) {
                config.save(&path)?;
                changed_daemons.push(self.get_server_daemon(&entry.name));
            }
        }
        stop_daemons(&changed_daemons)
    }

    fn compare_store(&self, name: &str) -> Result<StoreCheck> {
        Ok(compare_store(&ServerConfig::load(&self.layout.get_server_path(name))?)?)
    }

    /// Lets the server called `name` start even if its data directory was emptied or replaced. Returns
    /// whether this is its first start, which a confirmation would skip.
    fn prepare_disk(&self, name: &str) -> Result<bool> {
        let config = ServerConfig::load(&self.layout.get_server_path(name))?;
        let is_first_start = compare_store(&config)? == StoreCheck::FirstStart;
        if !is_first_start {
            confirm_replaced_disk(&config)?;
        }
        Ok(is_first_start)
    }

    /// Starts the servers that are stopped, and waits until every server answers and each new one has
    /// recorded its store.
    pub async fn start_servers(&self) -> Result<()> {
        let pool = ClientConfig::load(&self.layout.get_client_path())?.connect_pool()?;
        let mut pending = self.list_servers()?;
        pending.retain(|entry| entry.state != ServerState::Lost);
        let (deadline, mut children) = (Instant::now() + START_TIMEOUT, BTreeMap::new());
        let mut new_servers = BTreeSet::new();
        loop {
            // A server that was killed just now holds its lock for a moment, so every pass checks.
            for entry in &pending {
                let daemon = self.get_server_daemon(&entry.name);
                if let Some(child) = children.get_mut(&entry.id) {
                    daemon.check_child(child).context(format!("cannot start {}", entry.name))?;
                } else if daemon.find_pid()?.is_none() {
                    if self
                        .prepare_disk(&entry.name)
                        .context(format!("cannot start {}", entry.name))?
                    {
                        new_servers.insert(entry.id);
                    }
                    children.extend(daemon.start_if_stopped()?.map(|child| (entry.id, child)));
                }
            }
            let probes = pending.iter().map(|entry| timeout(PROBE_TIMEOUT, pool.probe(entry.id)));
            let mut responses = join_all(probes).await.into_iter();
            pending.retain(|entry| {
                !matches!(responses.next(), Some(Ok(Ok(Ok(_)))))
                    || new_servers.contains(&entry.id)
                        && !matches!(self.compare_store(&entry.name), Ok(StoreCheck::Recorded))
            });
            let Some(ServerEntry { name, address, .. }) = pending.first() else { return Ok(()) };
            if Instant::now() >= deadline {
                let log_path = self.get_server_daemon(name).get_log_path();
                bail!(
                    "{name} runs but has not become ready at {address} within {START_TIMEOUT:?}; see {}",
                    log_path.display()
                );
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Stops all processes. It reads no configuration, so it also works on a damaged grid.
    pub fn stop_processes(&self) -> Result<()> {
        let servers_directory = self.directory.join("servers");
        let entries = fs::read_dir(&servers_directory)
            .with_context(|| format!("cannot list {}", servers_directory.display()))?;
        let mut daemons = vec![self.get_manager_daemon()];
        daemons.extend(self.list_site_cache_daemons());
        for entry in entries {
            let entry = entry?;
            if entry.path().is_dir() {
                daemons.push(self.get_server_daemon(&entry.file_name().to_string_lossy()));
            }
        }
        stop_daemons(&daemons)
    }
}
