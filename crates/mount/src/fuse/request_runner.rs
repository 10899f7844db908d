//! Starts requests on the threads that read them, which outlive the runtime after a lazy unmount.

use std::sync::Arc;

use futures::FutureExt;
use parking_lot::RwLock;
use tokio::runtime::Handle;

pub(crate) struct RequestRunner {
    pub(crate) runtime: Handle,
    /// Each poll outside the runtime holds it shared. A timer panics if it is polled after the shutdown.
    is_runtime_alive: Arc<RwLock<bool>>,
}

/// It must be dropped before the runtime shuts down. That waits for the polls outside the runtime.
pub(crate) struct RuntimeGuard(Arc<RwLock<bool>>);

impl Drop for RuntimeGuard {
    fn drop(&mut self) {
        *self.0.write() = false;
    }
}

impl RequestRunner {
    /// Returns a runner for the current runtime.
    pub(crate) fn new() -> (Self, RuntimeGuard) {
        let guard = RuntimeGuard(Arc::new(RwLock::new(true)));
        (Self { runtime: Handle::current(), is_runtime_alive: guard.0.clone() }, guard)
    }

    /// Runs a request on this thread until it first waits, and from then on as a task. A buffered
    /// write thus needs no other thread, and a request that waits for the grid blocks none.
    pub(crate) fn run_request<F>(&self, request: impl FnOnce() -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let _context_guard = self.runtime.enter();
        let mut future = Box::pin(request());
        let is_finished = (self.is_runtime_alive.try_read())
            .is_some_and(|is_alive| *is_alive && future.as_mut().now_or_never().is_some());
        if !is_finished {
            self.runtime.spawn(future);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{self, TryRecvError};
    use std::time::Duration;

    use super::*;

    #[test]
    fn request_after_the_shutdown_is_dropped_without_a_panic() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let (runner, guard) = runtime.block_on(async { RequestRunner::new() });
        let (sender, receiver) = mpsc::channel();
        let first_sender = sender.clone();
        runner.run_request(async move || first_sender.send(()).unwrap());
        assert_eq!(receiver.try_recv(), Ok(()));

        drop(guard);
        runtime.shutdown_background();
        runner.run_request(async move || {
            tokio::time::sleep(Duration::from_secs(1)).await;
            sender.send(()).unwrap();
        });
        assert_eq!(receiver.try_recv(), Err(TryRecvError::Disconnected));
    }
}
