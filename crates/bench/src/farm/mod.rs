//! A render farm's load on a temporary tree: metadata calls, small files, frames and shared assets.

mod file_system;
mod load;
mod node;
mod report;
mod tree;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use truckee_client::Capability;
use truckee_directory::{Attributes, Directories, Directory, DirectoryOptions, FileKind};

use self::file_system::FileSystem;
pub use self::load::FarmLoad;
use self::load::LoadKind;
use self::node::RenderNode;
pub use self::report::FarmReport;
use self::report::LoadReport;
use crate::interface::Services;
use crate::run::check_descriptor_limit;
use crate::workers::ClientFactory;
use crate::{ServiceCommand, Workers};

/// The settings of [`run_farm`].
#[derive(Clone)]
pub struct FarmOptions {
    /// The groups of clients, which all run at once.
    pub loads: Vec<FarmLoad>,
    /// If set, each client gets a mount from this command. Otherwise it uses the library.
    pub mount_command: Option<ServiceCommand>,
    /// How long operations are started.
    pub duration: Duration,
    /// A later success also counts as a timeout.
    pub request_timeout: Duration,
    /// The output directories, among which the clients are divided.
    pub directory_count: NonZeroUsize,
    /// The size of a small file.
    pub file_bytes: u64,
    /// The size of a frame.
    pub frame_bytes: u64,
    /// The number of assets.
    pub asset_count: NonZeroUsize,
    /// The size of an asset.
    pub asset_bytes: u64,
}

fn connect_directories(create_client: &ClientFactory) -> Directories {
    Directories::new(create_client(), DirectoryOptions::default())
}

/// Creates the empty root of a run.
pub async fn create_farm_root(workers: &Workers) -> Result<Directory> {
    let directories = connect_directories(&workers.create_client);
    Ok(directories.create_root(Attributes::new(FileKind::Directory)).await?)
}

/// Frees `root` with all the files of its run.
pub async fn delete_farm_root(root: &Directory) -> Result<()> {
    tree::delete_tree(root).await.context("cannot delete the run's files")?;
    root.get_directories().get_client().flush_requests().await;
    Ok(())
}

/// Runs all clients, and returns one report for each load.
async fn run_nodes(
    workers: &Workers,
    root: &Capability,
    options: Arc<FarmOptions>,
) -> Result<Vec<LoadReport>> {
    let loads: Vec<_> =
        options.loads.iter().flat_map(|load| vec![*load; load.client_count]).collect();
    let mounts = match &options.mount_command {
        Some(command) => Some(Services::start_root_mounts(command, root, loads.len()).await?),
        None => None,
    };
    let connect_node = |(node_index, load)| {
        let (create_client, root, options) =
            (workers.create_client.clone(), root.clone(), options.clone());
        let mount_point = mounts.as_ref().map(|mounts| mounts.get_mount_point(node_index));
        workers.spawn_task(node_index, async move {
            let file_system = match mount_point {
                Some(path) => FileSystem::Mount(path),
                None => {
                    let directories = connect_directories(&create_client);
                    directories.get_client().restrict_cache_leases();
                    FileSystem::Library(directories.open_root(&root).await?)
                }
            };
            // This opens the first connections before the measurement.
            file_system.find_size(&tree::build_library_path(0)).await?;
            anyhow::Ok(RenderNode::new(node_index, file_system, load, options))
        })
    };
    let connections = stream::iter(loads).enumerate().map(connect_node);
    let nodes: Vec<_> = connections.buffered(workers.count_threads()).try_collect().await?;
    let start_time = Instant::now();
    let runs = (0..)
        .zip(nodes)
        .map(|(index, node)| workers.spawn_task(index, node.run_operations(start_time)));
    let mut node_reports = try_join_all(runs).await?.into_iter();
    let merge_reports = |load: &FarmLoad| {
        let mut report = LoadReport::new(*load);
        node_reports.by_ref().take(load.client_count).for_each(|other| report.merge_from(other));
        report
    };
    Ok(options.loads.iter().map(merge_reports).collect())
}

/// Fills the empty `root`, runs the loads on it, and reads every created file through another client.
pub async fn run_farm(
    workers: &Workers,
    root: &Directory,
    options: &FarmOptions,
) -> Result<FarmReport> {
    let server_count = root.get_directories().get_client().get_pool().get_roster().servers.len();
    let connection_count = if options.mount_command.is_some() { 0 } else { server_count };
    let client_count: usize = options.loads.iter().map(|load| load.client_count).sum();
    check_descriptor_limit(client_count, client_count * connection_count)?;
    let reads_assets = options.loads.iter().any(|load| load.kind == LoadKind::Assets);
    let asset_count = if reads_assets { options.asset_count.get() } else { 0 };
    tree::fill_tree(root, options, asset_count).await.context("cannot prepare the files")?;
    root.get_directories().get_client().flush_requests().await;
    // Servers grant no cache lease on a file that has changed within a term.
    tokio::time::sleep(truckee_protocol::CACHE_LEASE_TERM).await;
    let mut loads = run_nodes(workers, root.get_capability(), Arc::new(options.clone())).await?;
    let verify_outputs = async {
        let mut paths = tree::list_outputs(root, options).await?;
        for report in &mut loads {
            tree::verify_outputs(root, &mut paths, report).await?;
        }
        anyhow::Ok(paths.into_iter().collect())
    };
    let unexpected_paths = verify_outputs.await.context("cannot verify the created files")?;
    Ok(FarmReport { loads, unexpected_paths })
}
