//! Wraps a request handler, and counts what it answers.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use truckee_protocol::{Credential, Request};
use truckee_transport::{Admission, Caller, Handler, NoticeSender, Outcome};

use crate::classification::{classify_request, classify_response};
use crate::table::SharedTable;

pub(crate) struct LoggingHandler {
    pub(crate) inner: Arc<dyn Handler>,
    pub(crate) table: Arc<SharedTable>,
}

#[deny(clippy::missing_trait_methods, reason = "a default method would not reach `inner`")]
impl Handler for LoggingHandler {
    fn handle_request(&self, caller: &Caller, request: Request) -> Outcome {
        let attempt = match &request {
            Request::File(file_id, request) => classify_request(request).map(|it| (*file_id, it)),
            _ => None,
        };
        let outcome = self.inner.handle_request(caller, request);
        let (Some((file_id, access)), Caller { key, role, .. }) = (attempt, *caller) else {
            return outcome;
        };
        let count_response = move |table: &SharedTable, response: &_| {
            if let Some(access) = classify_response(access, role, response) {
                table.add_access(key, file_id, access);
            }
        };
        match outcome {
            Outcome::Ready(ref response) => {
                count_response(&self.table, response);
                outcome
            }
            Outcome::Pending(future) => {
                let table = self.table.clone();
                Outcome::Pending(future.inspect(move |it| count_response(&table, it)).boxed())
            }
        }
    }

    fn get_notice_sender(&self) -> NoticeSender {
        self.inner.get_notice_sender()
    }

    fn open_connection(&self, caller: &Caller, credential: Option<&Credential>) {
        credential.inspect(|credential| self.table.open_connection(credential));
        self.inner.open_connection(caller, credential);
    }

    fn close_connection(&self, caller: &Caller) {
        self.table.close_connection(caller.key);
        self.inner.close_connection(caller);
    }

    fn admit_request(&self, caller: &Caller, request: &Request) -> Admission {
        self.inner.admit_request(caller, request)
    }

    fn is_busy(&self) -> bool {
        self.inner.is_busy()
    }

    fn get_stall_duration(&self) -> Duration {
        self.inner.get_stall_duration()
    }
}
