//! The site caches of a local grid.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tokio::time::{sleep, timeout};
use truckee_config::{
    Authority, ClientConfig, SiteCacheConfig, SiteCacheEntry, load_credentials, save_credentials,
};
use truckee_disk_cache::DEFAULT_DISK_CACHE_BYTES;
use truckee_format::Entropy;
use truckee_protocol::{Role, ServerId};

use super::{Daemon, LocalGrid, POLL_INTERVAL, PROBE_TIMEOUT, START_TIMEOUT, ports};

/// One site cache in the output of `local status --json`.
#[derive(Serialize)]
pub struct SiteCacheStatus {
    pub id: String,
    pub pid: Option<i32>,
    pub address: SocketAddr,
    pub metrics_address: Option<SocketAddr>,
    pub directory: PathBuf,
}

fn format_name(index: usize) -> String {
    format!("cache-{:02}", index + 1)
}

impl LocalGrid {
    fn get_site_cache_path(&self, index: usize) -> PathBuf {
        self.directory.join("site-caches").join(format_name(index)).join("cache.toml")
    }

    fn list_site_cache_paths(&self) -> Vec<PathBuf> {
        (0..)
            .map(|index| self.get_site_cache_path(index))
            .take_while(|path| path.exists())
            .collect()
    }

    pub(super) fn list_site_cache_daemons(&self) -> Vec<Daemon> {
        self.list_site_cache_paths().into_iter().map(|path| Daemon::new("cache", path)).collect()
    }

    /// Returns the state of each site cache.
    pub fn list_site_cache_statuses(&self) -> Result<Vec<SiteCacheStatus>> {
        let get_status = |(index, daemon): (usize, Daemon)| {
            let SiteCacheConfig { listen_address: address, metrics_address, directory, .. } =
                SiteCacheConfig::load(&self.get_site_cache_path(index))?;
            let pid = daemon.find_pid()?.map(|pid| pid.as_raw_pid());
            Ok(SiteCacheStatus { id: format_name(index), pid, address, metrics_address, directory })
        };
        self.list_site_cache_daemons().into_iter().enumerate().map(get_status).collect()
    }

    fn create_site_cache(&self, index: usize) -> Result<()> {
        let (path, entropy) = (self.get_site_cache_path(index), Entropy::from_system());
        let (authority, roster_path) =
            (Authority::load(&self.layout.get_authority_path())?, self.layout.get_roster_path());
        let roster_path = PathBuf::from("../..").join(roster_path.strip_prefix(&self.directory)?);
        let client = authority.issue_client_config(
            Role::HistoryClient,
            &format_name(index),
            roster_path,
            &entropy,
        );
        let mut credentials = load_credentials(&self.layout.get_credentials_path())?;
        credentials.push(client.credential.content.clone());
        save_credentials(&self.layout.get_credentials_path(), &credentials)?;
        let client_config_path = path.with_file_name("client.toml");
        client.save(&client_config_path)?;
        let ports = ports::reserve_ports(&client_config_path, 2, &entropy)
            .context("cannot reserve loopback ports")?;
        let config = SiteCacheConfig {
            client_config_path,
            listen_address: (Ipv4Addr::LOCALHOST, ports[0]).into(),
            directory: "data".into(),
            size_bytes: DEFAULT_DISK_CACHE_BYTES,
            access_log: Default::default(),
            metrics_address: Some((Ipv4Addr::LOCALHOST, ports[1]).into()),
        };
        Ok(config.save(&path)?)
    }

    /// Returns the contents of `client.toml`, with all site caches of this directory.
    fn build_client_config(&self) -> Result<ClientConfig> {
        let load_entry = |path: &PathBuf| {
            let config = SiteCacheConfig::load(path)?;
            let key = ClientConfig::load(&config.client_config_path)?.credential.key;
            Ok(SiteCacheEntry::new(config.listen_address.to_string(), key))
        };
        let site_caches =
            self.list_site_cache_paths().iter().map(load_entry).collect::<Result<_>>()?;
        Ok(ClientConfig { site_caches, ..ClientConfig::load(&self.layout.get_client_path())? })
    }

    /// Creates site caches until the grid has `cache_count`, and names them in `client.toml`.
    pub fn add_site_caches(&self, cache_count: usize) -> Result<()> {
        let existing_count = self.list_site_cache_paths().len();
        ensure!(
            cache_count >= existing_count,
            "the grid in {} has {existing_count} site caches, and --site-caches cannot lower that",
            self.directory.display()
        );
        (existing_count..cache_count).try_for_each(|index| self.create_site_cache(index))?;
        Ok(self.build_client_config()?.save(&self.layout.get_client_path())?)
    }

    /// Starts the site caches that are stopped, and waits until each answers.
    pub async fn start_site_caches(&self) -> Result<()> {
        let (pool, deadline) =
            (self.build_client_config()?.connect_pool()?, Instant::now() + START_TIMEOUT);
        let ids: Vec<ServerId> = pool.list_site_caches().iter().map(|entry| entry.id).collect();
        for (index, daemon) in self.list_site_cache_daemons().iter().enumerate() {
            let (name, mut child) = (format_name(index), None);
            while !matches!(timeout(PROBE_TIMEOUT, pool.probe(ids[index])).await, Ok(Ok(_))) {
                match &mut child {
                    Some(child) => {
                        daemon.check_child(child).context(format!("cannot start {name}"))?
                    }
                    None => child = daemon.start_if_stopped()?,
                }
                ensure!(
                    Instant::now() < deadline,
                    "{name} runs but has not answered for {START_TIMEOUT:?}; see {}",
                    daemon.get_log_path().display()
                );
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }
}
