//! The hook through which a test changes what one server receives and answers.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use truckee_protocol::{Credential, Request};
use truckee_transport::{Admission, Caller, Handler, Link, NoticeSender, Outcome, RequestPermit};

/// Stands between a server's connections and its production handler.
pub trait Interceptor: Send + Sync + 'static {
    /// Answers `request`, with or without the help of the production `handler`.
    fn intercept_request(
        &self,
        handler: &dyn Handler,
        caller: &Caller,
        request: Request,
    ) -> Outcome;

    /// Returns the link to serve in place of the newly accepted `link`.
    fn intercept_link(&self, link: Link) -> Link {
        link
    }
}

impl<F> Interceptor for F
where
    F: Fn(&dyn Handler, &Caller, Request) -> Outcome + Send + Sync + 'static,
{
    fn intercept_request(
        &self,
        handler: &dyn Handler,
        caller: &Caller,
        request: Request,
    ) -> Outcome {
        self(handler, caller, request)
    }
}

/// A server's current interceptor. Clones share it, so it outlives the server's restarts.
#[derive(Clone, Default)]
pub struct InterceptorSlot(Arc<Mutex<Option<Arc<dyn Interceptor>>>>);

impl InterceptorSlot {
    /// Replaces or removes the interceptor.
    pub fn set_interceptor(&self, interceptor: Option<Arc<dyn Interceptor>>) {
        *self.0.lock() = interceptor;
    }

    fn get_interceptor(&self) -> Option<Arc<dyn Interceptor>> {
        self.0.lock().clone()
    }

    /// Returns a handler that passes each request through the interceptor to `inner`.
    pub fn wrap_handler(&self, inner: Arc<dyn Handler>) -> Arc<dyn Handler> {
        Arc::new(InterceptedHandler { slot: self.clone(), inner, permit: Arc::default() })
    }

    /// Passes `link` through the interceptor.
    pub fn wrap_link(&self, link: Link) -> Link {
        match self.get_interceptor() {
            Some(interceptor) => interceptor.intercept_link(link),
            None => link,
        }
    }
}

struct InterceptedHandler {
    slot: InterceptorSlot,
    inner: Arc<dyn Handler>,
    /// The permit of the request that is about to be dispatched.
    permit: Arc<Mutex<Option<RequestPermit>>>,
}

/// Ties a permit to the production handler's work, so that a withheld reply does not hold it for ever.
struct PermitHolder(Arc<dyn Handler>, Mutex<Option<RequestPermit>>);

impl Handler for PermitHolder {
    fn handle_request(&self, caller: &Caller, request: Request) -> Outcome {
        let permit = self.1.lock().take();
        match self.0.handle_request(caller, request) {
            Outcome::Pending(response) => {
                Outcome::Pending(response.inspect(|_| drop(permit)).boxed())
            }
            ready => ready,
        }
    }

    fn get_notice_sender(&self) -> NoticeSender {
        self.0.get_notice_sender()
    }
}

impl Handler for InterceptedHandler {
    fn handle_request(&self, caller: &Caller, request: Request) -> Outcome {
        let inner = PermitHolder(self.inner.clone(), Mutex::new(self.permit.lock().take()));
        match self.slot.get_interceptor() {
            Some(interceptor) => interceptor.intercept_request(&inner, caller, request),
            None => inner.handle_request(caller, request),
        }
    }

    fn get_notice_sender(&self) -> NoticeSender {
        self.inner.get_notice_sender()
    }

    fn close_connection(&self, caller: &Caller) {
        self.inner.close_connection(caller)
    }

    fn open_connection(&self, caller: &Caller, credential: Option<&Credential>) {
        self.inner.open_connection(caller, credential)
    }

    fn admit_request(&self, caller: &Caller, request: &Request) -> Admission {
        let slot = self.permit.clone();
        let keep_permit = move |permit| {
            *slot.lock() = permit;
            None
        };
        match self.inner.admit_request(caller, request) {
            Admission::Granted(permit) => Admission::Granted(keep_permit(permit)),
            Admission::Queued(turn) => Admission::Queued(turn.map(keep_permit).boxed()),
        }
    }

    fn is_busy(&self) -> bool {
        self.inner.is_busy()
    }

    fn get_stall_duration(&self) -> Duration {
        self.inner.get_stall_duration()
    }
}
