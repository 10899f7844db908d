//! Runs a site cache on a real directory and a TLS listener.

use std::sync::Arc;

use anyhow::{Context, Result};
use prometheus_client::registry::Registry;
use truckee_access_log::AccessLog;
use truckee_config::{ClientConfig, SiteCacheConfig};
use truckee_disk_cache::DiskCache;
use truckee_format::Entropy;
use truckee_metrics::{register_samples, serve_metrics};
use truckee_transport::TlsListener;

use crate::SiteCache;

/// Serves until the future is dropped. It returns only if it cannot start.
pub async fn run_site_cache(config: SiteCacheConfig) -> Result<()> {
    let client_config = ClientConfig::load(&config.client_config_path)?;
    let disk = DiskCache::open(&config.directory, Some(config.size_bytes))
        .with_context(|| format!("cannot use the directory {}", config.directory.display()))?;
    let (pool, address) = (client_config.connect_pool()?, config.listen_address);
    let cache = SiteCache::new(pool.clone(), Entropy::from_system(), disk);
    let listener = TlsListener::bind(address, client_config.private_key).await;
    let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
    if let Some(address) = config.metrics_address {
        let cache = cache.clone();
        tokio::spawn(serve_metrics(address, move || {
            let (mut registry, cache) = (Registry::with_prefix("truckee_cache"), cache.clone());
            register_samples(&mut registry, move || cache.list_samples());
            registry
        }));
    }
    tracing::info!(%address, key = %client_config.credential.key, "the site cache is listening");
    let listener = listener.with_budget(SiteCache::create_budget());
    let access_log =
        AccessLog::start_thread(config.access_log).context("cannot start the access log")?;
    listener.serve(pool.get_roster_cell(), access_log.wrap_handler(Arc::new(cache))).await;
    Ok(())
}
