//! Runs a command's future on a tokio runtime.

use std::num::NonZero;
use std::thread::available_parallelism;

use anyhow::{Context, Result};
use tokio::runtime::{Builder, Runtime};

/// One transfer keeps no more threads busy, and each has an allocator arena that adds to the RSS.
const MAX_WORKER_THREADS: usize = 8;

/// The kind of runtime.
#[derive(Clone, Copy)]
pub enum Threading {
    /// For small requests, where a hand-off between threads costs more than the work.
    Single,
    /// For transfers, which code and hash chunks in parallel.
    Multiple,
    /// The number of worker threads that the user chose.
    Exactly(NonZero<usize>),
}

impl Threading {
    /// Returns the runtime for a `--threads` option.
    pub fn from_count(thread_count: NonZero<usize>) -> Self {
        if thread_count.get() == 1 { Self::Single } else { Self::Exactly(thread_count) }
    }
}

/// Starts a runtime of the kind `threading`.
pub fn build_runtime(threading: Threading) -> Result<Runtime> {
    let runtime = match threading {
        Threading::Single => Builder::new_current_thread().enable_all().build(),
        Threading::Multiple => {
            let thread_count = available_parallelism().map_or(1, NonZero::get);
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(thread_count.min(MAX_WORKER_THREADS)).enable_all().build()
        }
        Threading::Exactly(thread_count) => {
            Builder::new_multi_thread().worker_threads(thread_count.get()).enable_all().build()
        }
    };
    runtime.context("cannot start the runtime")
}

/// Runs `future` to its end. Blocking tasks that remain, such as a read of standard input, are
/// abandoned.
pub fn run_future<T>(threading: Threading, future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = build_runtime(threading)?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}
