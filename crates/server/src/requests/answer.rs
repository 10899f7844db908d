//! Completes a reply after the share's lock is released: reads its data, and waits until the state
//! that it reports is durable.

use std::sync::Arc;

use futures::FutureExt;
use tokio::time::Instant;
use truckee_protocol::{HeadRequest, RecoveryRequest, Refusal, Reply, Response};
use truckee_store::LogPosition;
use truckee_transport::Outcome;

use super::delay_budget::DelayPermit;
use super::reads::PendingRead;
use crate::Server;
use crate::error::convert_store_error;
use crate::hosted_share::HostedShare;

/// A reply, and what must happen before it is sent.
pub(super) struct Answer {
    pub(super) reply: Reply,
    /// The read whose result completes `reply`.
    pub(super) read: Option<PendingRead>,
    /// The log position that must be durable.
    pub(super) position: Option<LogPosition>,
    /// Work whose response replaces `reply`.
    pub(super) delayed: Option<Box<(Arc<HostedShare>, DelayedRequest)>>,
}

/// An authenticated request whose reply waits for other processes.
pub(super) enum DelayedRequest {
    Blocked(super::cache_leases::BlockedRequest),
    Head(HeadRequest, DelayPermit),
    Recovery(RecoveryRequest, DelayPermit),
}

impl From<Reply> for Answer {
    fn from(reply: Reply) -> Self {
        Self { reply, read: None, position: None, delayed: None }
    }
}

pub(super) type Answered = Result<Answer, Refusal>;

pub(super) async fn wait_for_response(outcome: Outcome) -> Response {
    match outcome {
        Outcome::Ready(response) => response,
        Outcome::Pending(response) => response.await,
    }
}

impl Server {
    /// The outcome is ready if the answer's data is cached and its position is durable.
    pub(super) fn build_outcome(self: &Arc<Self>, answered: Answered) -> Outcome {
        match answered {
            Ok(Answer { delayed: Some(delayed), .. }) => {
                Outcome::Pending(self.clone().answer_delayed_request(delayed.0, delayed.1).boxed())
            }
            Ok(Answer { reply, read: Some(read), position, .. }) => {
                let server = self.clone();
                let mut outcome = Box::pin(async move {
                    let response = read.complete_reply(&server, reply).await;
                    server.build_durable_outcome(response, position)
                });
                let is_polled_here = !self.state_lock.accept_read_handoff();
                match is_polled_here.then(|| (&mut outcome).now_or_never()).flatten() {
                    Some(outcome) => outcome,
                    None => Outcome::Pending(outcome.then(wait_for_response).boxed()),
                }
            }
            Ok(Answer { reply, position, .. }) => self.build_durable_outcome(Ok(reply), position),
            Err(refusal) => self.build_durable_outcome(Err(refusal), None),
        }
    }

    fn build_durable_outcome(
        self: &Arc<Self>,
        response: Response,
        position: Option<LogPosition>,
    ) -> Outcome {
        match (response, position) {
            (Ok(reply), Some(position)) if !self.store.is_durable(position) => {
                let (store, guard) = (self.store.clone(), self.scheduler.start_sync_wait());
                self.defer_response(async move {
                    let result = store.wait_until_durable(position).await;
                    drop(guard);
                    result.map(|()| reply).map_err(convert_store_error)
                })
            }
            (response, _) => {
                self.record_response(&response);
                Outcome::Ready(response)
            }
        }
    }

    fn record_response(&self, response: &Response) {
        self.request_metrics.count_response(response);
        if matches!(response, Err(Refusal::DiskFull)) {
            self.record_full_disk();
        }
    }

    /// Answers with `response`, which waits for the disk.
    pub(super) fn defer_response(
        self: &Arc<Self>,
        response: impl Future<Output = Response> + Send + 'static,
    ) -> Outcome {
        let (server, start_time) = (self.clone(), Instant::now());
        let count_response = move |response: &Response| {
            server.request_metrics.durable_latency.record_latency(start_time.elapsed());
            server.record_response(response);
        };
        Outcome::Pending(response.inspect(count_response).boxed())
    }

    pub(super) async fn wait_for_durable_reply(&self, answer: Answer) -> Response {
        let reply = match answer.read {
            Some(read) => Box::pin(read.complete_reply(self, answer.reply)).await?,
            None => answer.reply,
        };
        let result = self.store.wait_until_durable(answer.position.unwrap_or_default()).await;
        result.map(|()| reply).map_err(convert_store_error)
    }

    async fn answer_delayed_request(
        self: Arc<Self>,
        hosted: Arc<HostedShare>,
        request: DelayedRequest,
    ) -> Response {
        let response = match request {
            DelayedRequest::Blocked(request) => {
                Box::pin(self.answer_blocked_request(&hosted, request)).await
            }
            DelayedRequest::Head(request, _permit) => {
                self.read_awaited_head(&hosted, request).await
            }
            DelayedRequest::Recovery(request, _permit) => {
                Box::pin(self.vote_in_recovery(&hosted, request)).await
            }
        };
        self.record_response(&response);
        response
    }
}
