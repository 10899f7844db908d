//! `truckee prefetch`.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use truckee_client::{Capability, Client, File, MIN_CACHED_BYTES};
use truckee_directory::{Attributes, Directory, FileKind, escape_name};
use truckee_disk_cache::DiskCache;

use crate::directories::build_directories;
use crate::disk_cache::DiskCacheOptions;
use crate::exit::UsageError;
use crate::options::GlobalOptions;
use crate::output::print_message;
use crate::progress::Progress;
use crate::session::{Workload, open_target, run_client};
use crate::target::Target;
use crate::units::format_size;

const MAX_CONCURRENT_LOOKUPS: usize = 32;
const MAX_CONCURRENT_DOWNLOADS: usize = 4;

/// Downloads files or directory trees into the disk cache of mounts and exports, and any site caches
#[derive(clap::Args)]
pub struct Arguments {
    /// A capability, @FILE or ALIAS:path
    #[arg(required = true, value_name = "TARGET")]
    targets: Vec<Target>,
    #[command(flatten)]
    cache: DiskCacheOptions,
}

/// A file that is large enough to be cached.
struct Asset {
    /// The name in error messages.
    path: String,
    capability: Capability,
    size: u64,
}

async fn find_asset(file: &File, path: &str) -> Result<Option<Asset>, truckee_directory::Error> {
    let (size, capability) = (file.get_status().await?.size, file.get_capability().clone());
    Ok((size >= MIN_CACHED_BYTES).then(|| Asset { path: path.into(), capability, size }))
}

/// Returns the assets below `root`. It skips links to deleted files, and follows no symbolic link.
async fn list_tree_assets(root: Directory) -> Result<Vec<Asset>> {
    let (mut assets, mut visited) = (Vec::new(), BTreeSet::from([root.get_file_id()]));
    let mut pending = vec![(root, String::from("."))];
    while let Some((directory, prefix)) = pending.pop() {
        let (directory, prefix) = (&directory, &prefix);
        let mut children = (directory.stream_entries().err_into::<anyhow::Error>())
            .try_filter(|entry| std::future::ready(visited.insert(entry.file_id)))
            .map_ok(|entry| async move {
                let path = format!("{prefix}/{}", escape_name(&entry.name));
                let result: Result<_, truckee_directory::Error> = async {
                    Ok(match entry.kind {
                        FileKind::Directory => {
                            (Some((directory.open_directory(&entry).await?, path.clone())), None)
                        }
                        _ => (None, find_asset(&directory.open_file(&entry).await?, &path).await?),
                    })
                }
                .await;
                match result {
                    Err(error) if error.is_deleted() => Ok((None, None)),
                    result => result.with_context(|| format!("cannot open {path}")),
                }
            })
            .try_buffered(MAX_CONCURRENT_LOOKUPS);
        while let Some((child_directory, asset)) = children.try_next().await? {
            pending.extend(child_directory);
            assets.extend(asset);
        }
    }
    Ok(assets)
}

/// Reads `asset` through the caches, and returns the disk space and the byte ranges of its data.
async fn download_asset(
    client: &Client,
    asset: &Asset,
    cache: Option<&DiskCache>,
    progress: &Progress,
) -> Result<(u64, Vec<Range<u64>>)> {
    let mut ranges = Vec::<Range<u64>>::new();
    let file = client.open_file(&asset.capability).await?;
    let mut extents = file.pin_latest().await?.stream_extents(0, u64::MAX);
    let (mut position, mut data_bytes) = (0, 0);
    while let Some((offset, data)) = extents.try_next().await? {
        let end = offset + data.len() as u64;
        match ranges.last_mut() {
            Some(last) if last.end == offset => last.end = end,
            _ => ranges.push(offset..end),
        }
        progress.add_bytes((end - position) as usize);
        (position, data_bytes) = (end, data_bytes + data.len() as u64);
        if let Some(cache) = cache {
            cache.wait_for_store_capacity().await;
        }
    }
    progress.add_bytes(asset.size.saturating_sub(position) as usize);
    let encoding = file.get_encoding();
    Ok((DiskCache::estimate_stored_bytes(&encoding, encoding.count_segments(data_bytes)), ranges))
}

/// Fails unless `ranges` of `asset` are cached. A read succeeds without that, and a later one can evict them.
async fn verify_asset(client: &Client, asset: &Asset, ranges: Vec<Range<u64>>) -> Result<()> {
    let file = client.open_file(&asset.capability).await?;
    file.get_status().await?;
    for range in ranges {
        if let Some(cache) = file.find_incomplete_cache(range).await {
            anyhow::bail!(
                "only a part is cached: {cache} lacks data of {}, or does not answer",
                asset.path
            );
        }
    }
    Ok(())
}

impl Arguments {
    async fn list_assets(&self, client: &Client) -> Result<Vec<Asset>> {
        let (directories, mut assets) = (build_directories(client), Vec::new());
        for (index, target) in self.targets.iter().enumerate() {
            let file = open_target(client, target).await?;
            match Attributes::from_metadata(&file.get_status().await?.metadata).kind {
                FileKind::Directory => assets
                    .extend(list_tree_assets(target.open_directory(&directories).await?).await?),
                _ => assets.extend(find_asset(&file, &format!("target {}", index + 1)).await?),
            }
        }
        let mut file_ids = BTreeSet::new();
        assets.retain(|asset| file_ids.insert(asset.capability.get_file_id()));
        Ok(assets)
    }

    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let cache = self.cache.open_cache(None)?;
        run_client(options, Workload::Transfer, async |client| {
            ensure!(
                cache.is_some() || !client.get_pool().list_site_caches().is_empty(),
                UsageError("--cache-size is 0, and the configuration lists no site cache".into())
            );
            cache.iter().for_each(|cache| client.set_disk_cache(cache.clone()));
            let assets = self.list_assets(client).await?;
            let total_bytes = assets.iter().map(|asset| asset.size).sum();
            let progress = Progress::start("prefetch", Some(total_bytes));
            let downloads = stream::iter(&assets).map(async |asset| {
                let result = download_asset(client, asset, cache.as_deref(), &progress).await;
                result
                    .map(|download| (asset, download))
                    .with_context(|| format!("cannot prefetch {}", asset.path))
            });
            let results: Vec<_> =
                downloads.buffer_unordered(MAX_CONCURRENT_DOWNLOADS).try_collect().await?;
            let needed_bytes: u64 = results.iter().map(|(_, (byte_count, _))| byte_count).sum();
            drop(progress);
            if let Some(cache) = &cache {
                cache.flush_stores().await;
                let usable_bytes =
                    cache.measure_usable_bytes().context("cannot measure the cache")?;
                ensure!(
                    needed_bytes <= usable_bytes,
                    "only a part is cached: the data needs {}, and --cache-size and the free disk space leave {}",
                    format_size(needed_bytes),
                    format_size(usable_bytes)
                );
                let dropped_count = cache.count_dropped_stores();
                ensure!(
                    dropped_count == 0,
                    "only a part is cached: {dropped_count} ranges were not written"
                );
            }
            let checks = stream::iter(results)
                .map(|(asset, (_, ranges))| verify_asset(client, asset, ranges));
            checks.buffer_unordered(MAX_CONCURRENT_DOWNLOADS).try_collect::<()>().await?;
            print_message(format_args!(
                "Prefetched {} files, {}.",
                assets.len(),
                format_size(total_bytes)
            ));
            Ok(())
        })
    }
}
