//! Makes a server's logic run on one thread at a time, although several event loops call it.
//!
//! Handlers and background tasks rely on nothing else running between two of their `await` points. So
//! each holds this lock during a poll. TCP, TLS, framing and cached reads do not.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{ReentrantMutex, ReentrantMutexGuard};
use truckee_protocol::{Credential, Request};
use truckee_transport::{Admission, Caller, Handler, NoticeSender, Outcome};

use crate::requests::RequestHandler;

/// A sleep and its wake-up take about this long, and most holders less.
const SPIN_DURATION: Duration = Duration::from_micros(50);

/// Whether [`LockingHandler`] polls the outcome of the current dispatch once it has released the lock.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum ReadHandoff {
    #[default]
    Unavailable,
    Offered,
    Accepted,
}

#[derive(Default)]
pub(crate) struct StateLock(ReentrantMutex<Cell<ReadHandoff>>);

impl StateLock {
    pub(crate) fn acquire_guard(&self) -> ReentrantMutexGuard<'_, Cell<ReadHandoff>> {
        let mut start_time = None;
        loop {
            if let Some(guard) = self.0.try_lock() {
                return guard;
            } else if start_time.get_or_insert_with(Instant::now).elapsed() > SPIN_DURATION {
                return self.0.lock();
            }
            std::hint::spin_loop();
        }
    }

    /// Returns true if the caller should return its read unpolled, as a pending outcome.
    pub(crate) fn accept_read_handoff(&self) -> bool {
        let handoff = self.acquire_guard();
        let is_offered = handoff.get() == ReadHandoff::Offered;
        if is_offered {
            handoff.set(ReadHandoff::Accepted);
        }
        is_offered
    }

    /// Runs `future`, and holds the lock during each of its polls.
    pub(crate) async fn run_locked<F: Future>(&self, future: F) -> F::Output {
        let mut future = pin!(future);
        let poll_locked = |context: &mut std::task::Context<'_>| {
            let _guard = self.acquire_guard();
            future.as_mut().poll(context)
        };
        poll_fn(poll_locked).await
    }
}

/// Calls a server's handler under its [`StateLock`]. Admission has locks of its own.
pub(crate) struct LockingHandler(pub(crate) RequestHandler);

impl LockingHandler {
    fn get_lock(&self) -> &StateLock {
        &self.0.0.state_lock
    }

    fn lock_polls<T: 'static>(&self, future: BoxFuture<'static, T>) -> BoxFuture<'static, T> {
        let server = self.0.0.clone();
        Box::pin(async move { server.state_lock.run_locked(future).await })
    }
}

impl Handler for LockingHandler {
    fn handle_request(&self, caller: &Caller, request: Request) -> Outcome {
        let handoff = self.get_lock().acquire_guard();
        handoff.set(ReadHandoff::Offered);
        let outcome = self.0.handle_request(caller, request);
        let is_read = handoff.take() == ReadHandoff::Accepted;
        drop(handoff);
        let Outcome::Pending(mut future) = outcome else { return outcome };
        match is_read.then(|| (&mut future).now_or_never()).flatten() {
            Some(response) => Outcome::Ready(response),
            None => Outcome::Pending(self.lock_polls(future)),
        }
    }

    fn get_notice_sender(&self) -> NoticeSender {
        self.0.get_notice_sender()
    }

    fn open_connection(&self, caller: &Caller, credential: Option<&Credential>) {
        let _guard = self.get_lock().acquire_guard();
        self.0.open_connection(caller, credential);
    }

    fn close_connection(&self, caller: &Caller) {
        let _guard = self.get_lock().acquire_guard();
        self.0.close_connection(caller);
    }

    fn admit_request(&self, caller: &Caller, request: &Request) -> Admission {
        self.0.admit_request(caller, request)
    }

    fn is_busy(&self) -> bool {
        self.0.is_busy()
    }

    fn get_stall_duration(&self) -> Duration {
        self.0.get_stall_duration()
    }
}
