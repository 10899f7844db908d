//! Runs a server on a real disk and a TLS listener.

use std::num::NonZero;
use std::sync::Arc;
use std::thread::available_parallelism;
use std::time::Duration;

use futures::future::OptionFuture;
use tokio::runtime::Handle;
use tokio_util::sync::DropGuard;
use truckee_access_log::AccessLog;
use truckee_config::ServerConfig;
use truckee_format::Entropy;
use truckee_metrics::serve_metrics;
use truckee_store::FileSystemDisk;
use truckee_transport::{TlsListener, start_runtime_thread};

use crate::cache_budget::run_cache_sizing;
use crate::expected_store::{StoreCheck, check_store, finish_first_start, record_store};
use crate::{Server, ServerError, ServerOptions};

/// The longest wait for the checkpoint at a shutdown.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);
/// On a saturated core, the rebuild thread gets a tenth of the time of the event loop.
const REBUILD_NICE_INCREMENT: i32 = 10;
/// With 4, a saturated server that has free cores serves 2.9 times as many small reads. It is 1 until the
/// tail latency has been measured on several loops: see journal/further-event-loops.md.
const MAX_EVENT_LOOP_COUNT: usize = 1;

/// Starts the runtime that receives, verifies and rebuilds the records of copies, so that requests do
/// not wait for that work. Its thread ends when the guard is dropped.
fn start_rebuild_thread() -> std::io::Result<(Handle, DropGuard)> {
    let (handle, guard) = start_runtime_thread("rebuild")?;
    handle.spawn(async {
        // Linux keeps a nice value for each thread.
        if let Err(error) = rustix::process::nice(REBUILD_NICE_INCREMENT) {
            tracing::warn!(%error, "cannot lower the priority of the rebuild thread");
        }
    });
    Ok((handle, guard))
}

/// Serves until `shutdown` completes or the store fails. It listens only once the store is open.
///
/// Every reply was durable when it was sent, so the checkpoint at a shutdown only empties the log.
pub async fn run_server(
    config: ServerConfig,
    shutdown: impl Future<Output = ()>,
) -> Result<(), ServerError> {
    let pool = config.connect_pool()?;
    let address = config.get_listen_address(&pool.get_roster())?;
    let store_check = check_store(&config, &pool).await?;
    let path = &config.data_directory;
    let mut disk = FileSystemDisk::open(path)
        .map_err(|cause| ServerError::DataDirectory { path: path.clone(), cause })?;
    // Container runtimes commonly refuse io_uring.
    let ring_task = (disk.start_io_uring())
        .inspect_err(|error| tracing::warn!(%error, "io_uring is unavailable, so each disk request takes a thread"));
    let (rebuild_runtime, _rebuild_thread) = start_rebuild_thread().map_err(ServerError::Thread)?;
    pool.set_bulk_runtime(rebuild_runtime);
    let options = ServerOptions::from_config(&config);
    let (key, server_pool) = (config.private_key.clone(), pool.clone());
    let opening = tokio::task::spawn_blocking(move || {
        Server::open(key, Arc::new(disk), server_pool, Entropy::from_system(), options)
    });
    let mut shutdown = std::pin::pin!(shutdown);
    // A migration can take hours. It survives a crash at any step, so the process may exit during it.
    let server = tokio::select! {
        biased;
        result = opening => result.expect("opening is neither cancelled nor unwound")?,
        () = &mut shutdown => {
            tracing::info!("the server is stopping before its store is open");
            return Ok(());
        }
    };
    let is_first_start = store_check == StoreCheck::FirstStart;
    if is_first_start {
        server.mark_first_start();
    } else if store_check == StoreCheck::Admitted {
        record_store(&config);
    }
    let metrics_task = config.metrics_address.map(|address| {
        let server = server.clone();
        tokio::spawn(serve_metrics(address, move || server.build_registry()))
    });
    let access_log =
        AccessLog::start_thread(config.access_log.clone()).map_err(ServerError::Thread)?;
    let listener = TlsListener::bind(address, config.private_key.clone())
        .await
        .map_err(|cause| ServerError::Listen { address, cause })?;
    let server_name = pool.get_roster().get_server_name(&server.id);
    tracing::info!(server = server_name, %address, share_count = server.get_status().share_count, "the server is listening");
    let event_loops = listener.get_event_loops();
    let max_loop_count = available_parallelism().map_or(1, NonZero::get).min(MAX_EVENT_LOOP_COUNT);
    let loop_scaling = tokio::spawn(async move { event_loops.run_scaling(max_loop_count).await });
    let listener = tokio::spawn(
        listener.serve(pool.get_roster_cell(), access_log.wrap_handler(server.get_handler())),
    );
    let store = server.store.clone();
    let cache_sizing =
        tokio::spawn(run_cache_sizing(store, config.max_cache_bytes.unwrap_or(u64::MAX)));
    let background_server = server.clone();
    let mut background = tokio::spawn(async move { background_server.run().await });
    let result = tokio::select! {
        biased;
        Err(error) = finish_first_start(&config, &server), if is_first_start => Err(error),
        error = &mut background => Err(error.expect("the background task is neither cancelled nor unwound")),
        Some(Ok(Err(cause))) = OptionFuture::from(ring_task.ok()) => Err(ServerError::IoUring(cause)),
        () = shutdown => {
            tracing::info!("the server is stopping");
            Ok(())
        }
    };
    listener.abort();
    if result.is_ok() {
        _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, server.prepare_shutdown()).await;
    }
    background.abort();
    cache_sizing.abort();
    loop_scaling.abort();
    metrics_task.inspect(|task| task.abort());
    result
}
