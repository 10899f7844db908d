//! Holds back the requests of a share while one of them waits for the disk, so they keep their order.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::timeout;
use truckee_format::{FileId, Payload, SignedProposal};
use truckee_protocol::{FileRequest, Refusal, SignedPlacement};
use truckee_store::StoreError;
use truckee_transport::{Caller, Outcome};

use super::answer::wait_for_response;
use crate::Server;
use crate::hosted_share::HostedShare;
use crate::prefetch::Prefetch;

/// No connection's next request is dispatched while the queues hold more memory than this.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// The memory of a queued request beyond its encoded length, including its prefetch.
const REQUEST_OVERHEAD_BYTES: usize = 4096;
/// How long a proposal waits for a checkpoint to make room for it. Its writer then has to repeat it.
const DISK_SPACE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the creation of a share waits for the witnesses of a new server.
const PROVISIONAL_STORE_TIMEOUT: Duration = Duration::from_secs(3);

/// Answers the queued requests of one file.
type QueueTask = BoxFuture<'static, ()>;
/// Its output keeps the share loaded.
type Preparation = BoxFuture<'static, Option<Arc<HostedShare>>>;

/// What a request waits for before its dispatch.
struct Prerequisites {
    prefetch: Prefetch,
    proposal: Option<(Arc<SignedProposal>, Payload)>,
    /// The placement of the share that the request creates.
    placement: Option<Arc<SignedPlacement>>,
}

impl Prerequisites {
    fn from_request(request: &FileRequest) -> Self {
        let proposal = match request {
            FileRequest::Propose { proposal, payload, .. } => {
                Some((proposal.clone(), payload.clone()))
            }
            _ => None,
        };
        let placement = match request {
            FileRequest::Create { placement, .. }
            | FileRequest::PrepareTarget { placement, .. } => Some(placement.clone()),
            _ => None,
        };
        Self { prefetch: Prefetch::from_request(request), proposal, placement }
    }
}

struct QueuedRequest {
    caller: Caller,
    request: FileRequest,
    byte_count: usize,
    sender: oneshot::Sender<Outcome>,
}

#[derive(Default)]
struct QueueState {
    /// Has an entry for each file that has a task.
    queues: BTreeMap<FileId, VecDeque<QueuedRequest>>,
    byte_count: usize,
}

pub(crate) struct RequestQueues {
    state: Mutex<QueueState>,
    request_dispatched: Notify,
    /// [`MAX_QUEUED_BYTES`] bounds it.
    task_sender: mpsc::UnboundedSender<QueueTask>,
    task_receiver: Mutex<Option<mpsc::UnboundedReceiver<QueueTask>>>,
}

impl RequestQueues {
    pub(crate) fn new() -> Self {
        let (task_sender, receiver) = mpsc::unbounded_channel();
        let (state, request_dispatched) = Default::default();
        Self { state, request_dispatched, task_sender, task_receiver: Mutex::new(Some(receiver)) }
    }

    /// Runs the task of every queue. A connection cannot: it drops the outcome of a request that has
    /// no reply, and other connections may wait behind that request. Call it once.
    pub(crate) async fn run_tasks(&self) {
        let mut receiver = self.task_receiver.lock().take().expect("run_tasks is called once");
        let tasks = stream::poll_fn(|context| receiver.poll_recv(context));
        tasks.for_each_concurrent(None, std::convert::identity).await;
    }

    /// Runs `prefetch` in the background, unless everything is cached. No request waits for it.
    pub(super) fn start_prefetch(&self, mut prefetch: QueueTask) {
        if (&mut prefetch).now_or_never().is_none() {
            drop(self.task_sender.send(prefetch));
        }
    }

    pub(super) fn has_capacity(&self) -> bool {
        self.state.lock().byte_count <= MAX_QUEUED_BYTES
    }

    pub(super) async fn wait_for_capacity(&self) {
        loop {
            let request_dispatched = self.request_dispatched.notified();
            if self.has_capacity() {
                return;
            }
            request_dispatched.await;
        }
    }

    fn push_request(&self, file_id: FileId, caller: Caller, request: FileRequest) -> Outcome {
        let byte_count = REQUEST_OVERHEAD_BYTES + borsh::object_length(&request).unwrap_or(0);
        let ((sender, receiver), mut state) = (oneshot::channel(), self.state.lock());
        state.byte_count += byte_count;
        let queued = QueuedRequest { caller, request, byte_count, sender };
        state.queues.entry(file_id).or_default().push_back(queued);
        Outcome::Pending(Box::pin(async {
            wait_for_response(
                receiver
                    .await
                    .map_err(|_| Refusal::StorageFailed("the server is stopping".into()))?,
            )
            .await
        }))
    }

    fn pop_request(&self, file_id: FileId) -> QueuedRequest {
        let mut state = self.state.lock();
        let queued = state.queues.get_mut(&file_id).and_then(VecDeque::pop_front);
        let queued = queued.expect("a queue that is being prepared has a request");
        state.byte_count -= queued.byte_count;
        self.request_dispatched.notify_waiters();
        queued
    }

    /// Calls `inspect` on the first request of `file_id`. If there is none, it removes the queue.
    fn peek_or_close<T>(&self, file_id: FileId, inspect: fn(&FileRequest) -> T) -> Option<T> {
        let queues = &mut self.state.lock().queues;
        let output = queues.get(&file_id)?.front().map(|queued| inspect(&queued.request));
        if output.is_none() {
            queues.remove(&file_id);
        }
        output
    }
}

impl Server {
    /// Dispatches `request` at once if that needs no disk read and no earlier request is waiting.
    pub(super) fn submit_file_request(
        self: &Arc<Self>,
        caller: &Caller,
        file_id: FileId,
        request: FileRequest,
    ) -> Outcome {
        let queues = &self.request_queues;
        if queues.state.lock().queues.contains_key(&file_id) {
            return queues.push_request(file_id, *caller, request);
        }
        let prerequisites = Prerequisites::from_request(&request);
        if prerequisites.prefetch.is_empty()
            && prerequisites.placement.is_none()
            && self.is_share_loaded(file_id)
        {
            return self.dispatch_file_request(caller, file_id, request);
        }
        let mut preparation = self.clone().prepare_share(file_id, prerequisites).boxed();
        if let Some(_loaded_share) = (&mut preparation).now_or_never() {
            return self.dispatch_file_request(caller, file_id, request);
        }
        let outcome = queues.push_request(file_id, *caller, request);
        // Only a server that has stopped refuses the task.
        drop(queues.task_sender.send(self.clone().drain_queue(file_id, preparation).boxed()));
        outcome
    }

    /// The request itself reports any error.
    async fn prepare_share(
        self: Arc<Self>,
        file_id: FileId,
        Prerequisites { prefetch, proposal, placement }: Prerequisites,
    ) -> Option<Arc<HostedShare>> {
        if let Some(placement) = placement {
            let store_status = self.rollback_detector.wait_for_store_status();
            _ = Box::pin(timeout(PROVISIONAL_STORE_TIMEOUT, store_status)).await;
            Box::pin(self.report_read_quorum(&placement)).await;
        }
        let hosted = self.load_share(file_id).await.ok()??;
        prefetch.fill_caches(&hosted).await;
        if let Some((proposal, payload)) = proposal {
            let check_space =
                || hosted.store_share.lock().check_proposal_space(&proposal.body, &payload.runs);
            if matches!(check_space(), Err(StoreError::Busy(_))) {
                let wait = Box::pin(timeout(
                    DISK_SPACE_TIMEOUT,
                    self.store.wait_for_disk_space(check_space),
                ));
                _ = wait.await;
            }
        }
        Some(hosted)
    }

    async fn drain_queue(self: Arc<Self>, file_id: FileId, mut preparation: Preparation) {
        let queues = &self.request_queues;
        loop {
            let _loaded_share = preparation.await;
            if queues.peek_or_close(file_id, |it| it.get_disk_access().needs_log_space())
                == Some(true)
            {
                self.scheduler.wait_for_log_space().await;
            }
            let QueuedRequest { caller, request, sender, .. } = queues.pop_request(file_id);
            drop(sender.send(self.dispatch_file_request(&caller, file_id, request)));
            let Some(prerequisites) = queues.peek_or_close(file_id, Prerequisites::from_request)
            else {
                return;
            };
            preparation = self.clone().prepare_share(file_id, prerequisites).boxed();
        }
    }
}
