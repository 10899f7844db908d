//! Runs I/O on the local disk, for spill and recovery files.

use std::io;

use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::spawn_blocking;

/// Runs `operation` on a blocking thread. A single-threaded runtime runs it inline instead, so that
/// a simulation replays exactly.
pub(super) async fn run_disk_operation<T: Send + 'static>(
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    match Handle::current().runtime_flavor() {
        RuntimeFlavor::CurrentThread => operation(),
        _ => spawn_blocking(operation).await?,
    }
}
