//! The hook through which a test changes what one server receives and answers.

use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use truckee_protocol::Request;
use truckee_transport::{Caller, Handler, Link, NoticeSender, Outcome};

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
        Arc::new(InterceptedHandler { slot: self.clone(), inner })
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
}

impl Handler for InterceptedHandler {
    fn handle_request(&self, caller: &Caller, request: Request) -> Outcome {
        match self.slot.get_interceptor() {
            Some(interceptor) => interceptor.intercept_request(&*self.inner, caller, request),
            None => self.inner.handle_request(caller, request),
        }
    }

    fn get_notice_sender(&self) -> NoticeSender {
        self.inner.get_notice_sender()
    }

    fn wait_for_capacity(&self, request: &Request) -> Option<BoxFuture<'static, ()>> {
        self.inner.wait_for_capacity(request)
    }
}
