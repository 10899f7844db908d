//! `--cache-size` and `--cache-directory`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use truckee_client::Client;
use truckee_config::MIN_DISK_CACHE_BYTES;
use truckee_disk_cache::DiskCache;

use crate::units::parse_size;

/// How long a stopping service waits for the cache's pending writes.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(3);

/// The settings of the disk cache.
#[derive(clap::Args)]
pub struct DiskCacheOptions {
    /// The most disk space for cached data; 0 turns the cache off [default: the directory's last
    /// size, or 10GiB]
    #[arg(long, value_name = "SIZE", env = "TRUCKEE_CACHE_SIZE", value_parser = parse_cache_size)]
    cache_size: Option<u64>,
    /// Where data that was read is cached, encrypted [default: truckee in the user's cache directory]
    #[arg(long, value_name = "DIRECTORY", env = "TRUCKEE_CACHE_DIRECTORY")]
    cache_directory: Option<PathBuf>,
}

fn parse_cache_size(text: &str) -> Result<u64, String> {
    match parse_size(text)? {
        1..MIN_DISK_CACHE_BYTES => Err("expected 0, or at least 1MiB".into()),
        byte_count => Ok(byte_count),
    }
}

/// Returns whether `directory`, which need not exist, is below `mount_point`.
fn is_below(directory: &Path, mount_point: &Path) -> Option<bool> {
    let directory = std::path::absolute(directory).ok()?;
    let existing_ancestor = directory.ancestors().find_map(|path| path.canonicalize().ok())?;
    Some(existing_ancestor.starts_with(mount_point.canonicalize().ok()?))
}

impl DiskCacheOptions {
    /// Opens the cache unless it is turned off. It must not be below the process's own `mount_point`.
    pub fn open_cache(&self, mount_point: Option<&Path>) -> Result<Option<Arc<DiskCache>>> {
        if self.cache_size == Some(0) {
            return Ok(None);
        }
        let directory = (self.cache_directory.clone())
            .or_else(|| Some(dirs::cache_dir()?.join("truckee")))
            .context("the user has no home directory: pass --cache-directory")?;
        let name = directory.display();
        ensure!(
            mount_point.and_then(|path| is_below(&directory, path)) != Some(true),
            "the cache directory {name} is inside the mount point: pass another --cache-directory"
        );
        let cache = DiskCache::open(&directory, self.cache_size);
        cache.map(Some).with_context(|| format!("cannot use the cache directory {name}"))
    }

    /// Gives a service's `client` the cache, and returns a future to await before the exit. A service
    /// runs without the cache if its default directory is unusable.
    pub fn attach_cache(
        &self,
        client: &Client,
        mount_point: Option<&Path>,
    ) -> Result<impl Future<Output = ()> + use<>> {
        let cache = match self.open_cache(mount_point) {
            Err(error) if self.cache_directory.is_none() => {
                tracing::warn!("running without a disk cache: {error:#}");
                None
            }
            result => result?,
        };
        cache.iter().for_each(|cache| client.set_disk_cache(cache.clone()));
        Ok(async move {
            if let Some(cache) = cache {
                let _ = tokio::time::timeout(FLUSH_TIMEOUT, cache.flush_stores()).await;
            }
        })
    }
}
