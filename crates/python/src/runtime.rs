//! Runs the client's futures without the GIL, and only in the process that created them.
//!
//! A calling thread runs the event loop itself, which saves two wake-ups for each call. A background
//! thread runs it between calls, to renew leases and pins. See `journal/python-package.md`.

use std::num::NonZero;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Poll;
use std::time::Duration;
use std::{process, thread};

use parking_lot::Mutex;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::error::{ForkError, Result};

/// How often a waiting call runs Python's signal handlers.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// How long the event loop can be idle after a call, before the background thread takes it.
const TAKEOVER_DELAY: Duration = Duration::from_millis(2);
const MAX_TRANSFER_THREADS: usize = 8;

/// It is locked only with the GIL, so no `fork` finds it locked.
static EXECUTOR: Mutex<Option<&'static Executor>> = Mutex::new(None);

/// The runtimes of one process.
pub(crate) struct Executor {
    process_id: u32,
    event_loop: Runtime,
    transfer_runtime: Runtime,
    waiting_call_count: AtomicUsize,
    call_started: Notify,
}

/// Keeps the background thread off the event loop.
struct WaitingCall(&'static Executor);

impl WaitingCall {
    fn register(executor: &'static Executor) -> Self {
        executor.waiting_call_count.fetch_add(1, Ordering::Relaxed);
        executor.call_started.notify_waiters();
        Self(executor)
    }
}

impl Drop for WaitingCall {
    fn drop(&mut self) {
        self.0.waiting_call_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Executor {
    /// Returns this process's executor, and starts it if needed. Threads do not survive a `fork`.
    pub(crate) fn get_current(_gil: Python) -> Result<&'static Self> {
        let mut slot = EXECUTOR.lock();
        if let Some(executor) = slot.filter(|executor| executor.is_in_own_process()) {
            return Ok(executor);
        }
        let core_count = thread::available_parallelism().map_or(1, NonZero::get);
        let executor: &Self = Box::leak(Box::new(Self {
            process_id: process::id(),
            event_loop: Builder::new_current_thread().enable_all().build()?,
            transfer_runtime: Builder::new_multi_thread()
                .worker_threads(core_count.min(MAX_TRANSFER_THREADS))
                .enable_all()
                .build()?,
            waiting_call_count: AtomicUsize::new(0),
            call_started: Notify::new(),
        }));
        thread::Builder::new().name("truckee".into()).spawn(|| executor.run_between_calls())?;
        Ok(slot.insert(executor))
    }

    fn run_between_calls(&self) {
        loop {
            thread::sleep(TAKEOVER_DELAY);
            if self.waiting_call_count.load(Ordering::Relaxed) == 0 {
                self.event_loop.block_on(self.call_started.notified());
            }
        }
    }

    fn is_in_own_process(&self) -> bool {
        self.process_id == process::id()
    }

    fn check_process(&self) -> PyResult<()> {
        if self.is_in_own_process() {
            return Ok(());
        }
        Err(ForkError::new_err(format!(
            "this object belongs to process {}, and its connections do not survive a fork; create \
             a new truckee.Client in process {}",
            self.process_id,
            process::id()
        )))
    }

    pub(crate) fn get_transfer_runtime(&self) -> Handle {
        self.transfer_runtime.handle().clone()
    }

    /// Waits for `future` without the GIL. An exception of a signal handler drops it.
    pub(crate) fn run_future<T: Send>(
        &'static self,
        python: Python,
        future: impl Future<Output = Result<T>> + Send,
    ) -> Result<T> {
        let _context = self.event_loop.enter();
        let mut future = pin!(future);
        loop {
            let wait_for_interval = async {
                // A call that needs no I/O does not run the event loop, so it must not claim it.
                if let Poll::Ready(result) = futures::poll!(&mut future) {
                    return Ok(result);
                }
                let _call = WaitingCall::register(self);
                timeout(SIGNAL_CHECK_INTERVAL, &mut future).await
            };
            match python.detach(|| self.event_loop.block_on(wait_for_interval)) {
                Ok(result) => return result,
                Err(_) => python.check_signals()?,
            }
        }
    }

    /// Like [`Self::run_future`], for a future that may block on a local disk. Other threads run the event loop.
    fn run_blocking_future<T: Send>(
        &self,
        python: Python,
        future: impl Future<Output = Result<T>> + Send,
    ) -> Result<T> {
        let _context = self.event_loop.enter();
        let mut future = pin!(future);
        loop {
            let wait_for_interval = timeout(SIGNAL_CHECK_INTERVAL, &mut future);
            match python.detach(|| self.event_loop.handle().block_on(wait_for_interval)) {
                Ok(result) => return result,
                Err(_) => python.check_signals()?,
            }
        }
    }

    pub(crate) fn bind_value<T>(&'static self, value: T) -> ProcessBound<T> {
        ProcessBound { executor: self, value: Some(value) }
    }
}

/// A value that a forked child neither uses nor drops, since its parent still owns the sockets.
pub(crate) struct ProcessBound<T> {
    pub(crate) executor: &'static Executor,
    value: Option<T>,
}

impl<T> ProcessBound<T> {
    pub(crate) fn get_value(&self) -> Result<&T> {
        self.executor.check_process()?;
        Ok(self.value.as_ref().expect("only the drop takes the value"))
    }

    /// Runs `operation` on the value, like [`Executor::run_future`].
    pub(crate) fn run_operation<'a, R: Send, F: Future<Output = Result<R>> + Send>(
        &'a self,
        python: Python,
        operation: impl FnOnce(&'a T) -> F,
    ) -> Result<R> {
        self.executor.run_future(python, operation(self.get_value()?))
    }

    /// Like [`Self::run_operation`], for an operation that may block on a local disk.
    pub(crate) fn run_blocking_operation<'a, R: Send, F: Future<Output = Result<R>> + Send>(
        &'a self,
        python: Python,
        operation: impl FnOnce(&'a T) -> F,
    ) -> Result<R> {
        self.executor.run_blocking_future(python, operation(self.get_value()?))
    }

    /// Like [`Self::run_operation`], and binds the result to this process.
    pub(crate) fn derive_value<'a, R: Send, F: Future<Output = Result<R>> + Send>(
        &'a self,
        python: Python,
        operation: impl FnOnce(&'a T) -> F,
    ) -> Result<ProcessBound<R>> {
        Ok(self.executor.bind_value(self.run_operation(python, operation)?))
    }
}

impl<T> Drop for ProcessBound<T> {
    fn drop(&mut self) {
        if self.executor.is_in_own_process() {
            let _context = self.executor.event_loop.enter();
            self.value = None;
        } else {
            std::mem::forget(self.value.take());
        }
    }
}
