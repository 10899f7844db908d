//! Threads that each drive a single-threaded runtime.
//!
//! A simulated client and its connections stay on one thread, so no operation waits for another
//! thread to wake.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::thread;

use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;
use truckee_client::Client;

/// Builds a client that has its own connections.
pub(crate) type ClientFactory = Arc<dyn Fn() -> Client + Send + Sync>;

/// The threads and the source of clients for a benchmark. Dropping it ends the threads.
pub struct Workers {
    runtimes: Vec<Handle>,
    /// Builds a client that has its own connections.
    pub create_client: ClientFactory,
    _stop_guard: DropGuard,
}

impl Workers {
    /// Starts `thread_count` threads. Each call of `create_client` must return an independent client.
    pub fn start_threads(
        thread_count: NonZeroUsize,
        create_client: impl Fn() -> Client + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let token = CancellationToken::new();
        let start_thread = |index| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (handle, stopped) = (runtime.handle().clone(), token.clone().cancelled_owned());
            let builder = thread::Builder::new().name(format!("bench-{index}"));
            builder.spawn(move || runtime.block_on(stopped)).map(|_| handle)
        };
        let runtimes = (0..thread_count.get()).map(start_thread).collect::<io::Result<_>>()?;
        Ok(Self {
            runtimes,
            create_client: Arc::new(create_client),
            _stop_guard: token.drop_guard(),
        })
    }

    pub(crate) fn count_threads(&self) -> usize {
        self.runtimes.len()
    }

    /// Returns the runtime of the thread that `index` selects, modulo the thread count.
    pub(crate) fn get_runtime(&self, index: usize) -> &Handle {
        &self.runtimes[index % self.runtimes.len()]
    }

    /// Starts `task` on the runtime that `index` selects. Dropping the result cancels it.
    pub(crate) fn spawn_task<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        index: usize,
        task: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let task = AbortOnDropHandle::new(self.get_runtime(index).spawn(task));
        async { task.await.expect("a benchmark task does not panic") }
    }

    /// Returns how many whole-file transfers run at once.
    pub(crate) fn get_transfer_limit(&self) -> usize {
        self.count_threads().clamp(2, 8)
    }
}
