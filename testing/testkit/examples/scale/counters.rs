//! Counts the requests and connections that servers receive.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use strum::{IntoDiscriminant, VariantNames};
use tokio::time::Instant;
use tokio_util::io::InspectReader;
use truckee_format::FileId;
use truckee_protocol::{Epoch, FileRequest, Request, Role};
use truckee_testkit::{Interceptor, Liar};
use truckee_transport::{Caller, Handler, Link, Outcome};

/// The totals of all servers since the start of a phase.
#[derive(Default)]
pub struct Counters {
    /// By the caller's role and the request's name.
    pub request_counts: BTreeMap<(&'static str, &'static str), u64>,
    /// The accepted connections in each second of the phase.
    pub connection_counts: BTreeMap<u64, u64>,
    /// When each placement first reached a server.
    pub install_times: BTreeMap<(FileId, Epoch), Instant>,
}

/// The interceptor of one server.
#[derive(Clone)]
pub struct CountingInterceptor {
    pub counters: Arc<Mutex<Counters>>,
    /// Each open connection holds one clone.
    pub connection_token: Arc<()>,
    pub start_time: Instant,
    pub liar: Option<Arc<Liar>>,
}

impl Interceptor for CountingInterceptor {
    fn intercept_request(
        &self,
        handler: &dyn Handler,
        caller: &Caller,
        request: Request,
    ) -> Outcome {
        let role = match caller.role {
            Role::Client | Role::HistoryClient => "client",
            Role::Manager => "manager",
            Role::Server => "server",
        };
        let name = match &request {
            Request::File(_, file_request) => {
                FileRequest::VARIANTS[file_request.discriminant() as usize]
            }
            request => Request::VARIANTS[request.discriminant() as usize],
        };
        let mut counters = self.counters.lock();
        *counters.request_counts.entry((role, name)).or_default() += 1;
        if let Request::File(file_id, FileRequest::InstallPlacement { placement, .. }) = &request {
            counters.install_times.entry((*file_id, placement.epoch)).or_insert_with(Instant::now);
        }
        drop(counters);
        match &self.liar {
            Some(liar) => liar.intercept_request(handler, caller, request),
            None => handler.handle_request(caller, request),
        }
    }

    fn intercept_link(&self, link: Link) -> Link {
        let second = self.start_time.elapsed().as_secs();
        *self.counters.lock().connection_counts.entry(second).or_default() += 1;
        let token = self.connection_token.clone();
        let stream = InspectReader::new(link.stream, move |_: &[u8]| _ = Arc::as_ptr(&token));
        let link = Link { stream: Box::new(stream), ..link };
        match &self.liar {
            Some(liar) => liar.intercept_link(link),
            None => link,
        }
    }
}
