//! Queues one file's edits, commits them in batches, and reports each outcome.
//!
//! One proposal is in flight at a time. Edits that arrive meanwhile form the next, whose message
//! also carries the previous root. A task drives the queue only while it has edits or an unsent root.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};
use truckee_format::{Ballot, SignedRoot, WriteKey};
use truckee_protocol::machine::writer::WriterMachine;
use truckee_protocol::{LeaseClaim, LeaseRefusals};
use truckee_transport::Pool;

use super::VersionPrecondition;
use super::batch::{Batch, BatchResult, QueuedEdit};
use super::batch_delay::BatchDelay;
use super::driver::Driver;
use super::host::{Host, WriteContext};
use super::partial_segments::{FetchEnd, PartialSegmentFetcher};
use crate::client::SharedFile;
use crate::edit::Step;
use crate::{Edit, Error, Result, WriteReceipt};

const MAX_QUEUED_EDITS: usize = 16384;
const MAX_QUEUED_BYTES: usize = 256 << 20;
const MAX_BATCH_EDITS: usize = 256;
/// Edits are merged up to this much data, which still travels inline with the default encoding.
const MAX_BATCH_BYTES: usize = 4 << 20;
/// A batch with this much data waits for no further edit.
const MAX_DELAYED_BYTES: usize = 1 << 20;

/// The latest root and the ballot of the grant, and what the shares said about other leases.
pub(crate) type Acquisition = (Result<(Option<Arc<SignedRoot>>, Option<Ballot>)>, LeaseRefusals);

pub(crate) struct Writer {
    pool: Pool,
    timeout: Duration,
    queue: Mutex<Queue>,
    pub(super) partial_segments: Arc<PartialSegmentFetcher>,
    /// Wakes a task that only waits to deliver its last root.
    arrival: Notify,
}

struct QueuedAcquisition {
    claim: Arc<LeaseClaim>,
    sender: oneshot::Sender<Acquisition>,
}

struct Queue {
    /// Each edit has the fetches of its partial segments.
    edits: VecDeque<(QueuedEdit, Vec<FetchEnd>)>,
    byte_count: usize,
    /// It goes before the edits. A file's acquisitions run one at a time.
    acquisition: Option<QueuedAcquisition>,
    /// It is here while no task drives the queue.
    idle_driver: Option<Box<Driver>>,
}

impl Queue {
    fn is_empty(&self) -> bool {
        self.edits.is_empty() && self.acquisition.is_none()
    }

    /// Returns whether further edits would make the next batch cheaper.
    fn can_extend_batch(&self) -> bool {
        self.acquisition.is_none()
            && self.edits.len() < MAX_BATCH_EDITS
            && self.byte_count < MAX_DELAYED_BYTES
            && self.edits.front().is_none_or(|(first, _)| !first.edit.requires_own_batch())
    }

    fn pop_edit_if(
        &mut self,
        predicate: impl FnOnce(&QueuedEdit, &[FetchEnd]) -> bool,
    ) -> Option<QueuedEdit> {
        let (queued, _) =
            self.edits.pop_front_if(|(queued, fetches)| predicate(queued, fetches))?;
        self.byte_count -= queued.edit.count_data_bytes();
        Some(queued)
    }

    /// Removes the oldest edits that can share a version. None of them delays an earlier one by a fetch.
    fn take_batch(&mut self, max_count: usize) -> Vec<QueuedEdit> {
        let mut edits: Vec<QueuedEdit> = Vec::new();
        let mut byte_count = 0;
        while let Some(queued) = self.pop_edit_if(|next, fetches| {
            byte_count += next.edit.count_data_bytes();
            edits.first().is_none_or(|first| {
                !first.edit.requires_own_batch()
                    && !next.edit.requires_own_batch()
                    && first.precondition == next.precondition
                    && first.edit.is_lease_exempt() == next.edit.is_lease_exempt()
                    && fetches.iter().all(FetchEnd::is_cancelled)
                    && edits.len() < max_count
                    && byte_count <= MAX_BATCH_BYTES
                    && edits.iter().all(|earlier| next.edit.may_share_version_with(&earlier.edit))
            })
        }) {
            edits.push(queued);
        }
        edits
    }

    fn restore_edits(&mut self, edits: Vec<QueuedEdit>) {
        for queued in edits.into_iter().rev() {
            self.byte_count += queued.edit.count_data_bytes();
            self.edits.push_front((queued, Vec::new()));
        }
    }
}

async fn receive_outcome<T>(receiver: oneshot::Receiver<T>) -> T {
    match receiver.await {
        Ok(outcome) => outcome,
        // The sender is dropped only when the runtime shuts down.
        Err(_) => std::future::pending().await,
    }
}

impl Writer {
    pub(crate) fn new(shared: &SharedFile, key: WriteKey) -> Arc<Self> {
        Self::from_machine(WriterMachine::default(), Host::new(WriteContext::new(shared, key)))
    }

    /// Builds the writer of a file whose key was just generated. It needs no promise.
    pub(crate) fn for_new_file(shared: &SharedFile, key: WriteKey) -> Arc<Self> {
        let mut host = Host::new(WriteContext::new(shared, key));
        Self::from_machine(WriterMachine::for_new_file(&mut host), host)
    }

    fn from_machine(machine: WriterMachine, host: Host) -> Arc<Self> {
        let (pool, timeout) = (host.context.remote.get_pool().clone(), host.context.timeout);
        let partial_segments = PartialSegmentFetcher::new(host.context.clone());
        let queue = Queue {
            edits: VecDeque::new(),
            byte_count: 0,
            acquisition: None,
            idle_driver: Some(Box::new(Driver::new(machine, host))),
        };
        Arc::new(Self {
            pool,
            timeout,
            queue: Mutex::new(queue),
            partial_segments,
            arrival: Notify::new(),
        })
    }

    /// Acquires the exclusive lease `claim` together with a ballot.
    pub(crate) async fn acquire_lease(self: &Arc<Self>, claim: Arc<LeaseClaim>) -> Acquisition {
        let (sender, receiver) = oneshot::channel();
        {
            let mut queue = self.queue.lock();
            let previous = queue.acquisition.replace(QueuedAcquisition { claim, sender });
            assert!(previous.is_none(), "two acquisitions of one file are queued");
            self.start_driver(&mut queue);
        }
        receive_outcome(receiver).await
    }

    fn start_driver(self: &Arc<Self>, queue: &mut Queue) {
        match queue.idle_driver.take() {
            Some(driver) => drop(self.pool.spawn_task(self.clone().drive_queue(driver))),
            None => self.arrival.notify_one(),
        }
    }

    pub(crate) async fn commit_edit(
        self: &Arc<Self>,
        edit: Edit,
        precondition: Option<VersionPrecondition>,
    ) -> Result<WriteReceipt> {
        // Shares vote for a deletion without blocks, so no later step may add any.
        let edit = if edit.deletes_file { edit.set_size(0) } else { edit };
        let (sender, receiver) = oneshot::channel();
        {
            let mut queue = self.queue.lock();
            let data_bytes = edit.count_data_bytes();
            let byte_count = queue.byte_count + data_bytes;
            if queue.edits.len() >= MAX_QUEUED_EDITS || byte_count > MAX_QUEUED_BYTES {
                return Err(Error::Overloaded);
            }
            queue.byte_count = byte_count;
            let (is_busy, mut fetches) = (queue.idle_driver.is_none(), Vec::new());
            for step in &edit.steps {
                if let Step::Write { offset, data } = step {
                    let bytes = *offset..offset.saturating_add(data.len() as u64);
                    // Another step may replace the rest of the segment.
                    let may_start = is_busy && data_bytes == data.len();
                    fetches.extend(self.partial_segments.join_fetches(bytes, may_start));
                }
            }
            let arrival_time = Instant::now();
            queue
                .edits
                .push_back((QueuedEdit { edit, precondition, sender, arrival_time }, fetches));
            self.start_driver(&mut queue);
        }
        receive_outcome(receiver).await
    }

    async fn wait_for_work(&self) {
        while self.queue.lock().is_empty() {
            self.arrival.notified().await;
        }
    }

    /// Waits until the partial segments of the oldest edit are fetched, unless an acquisition is queued.
    async fn wait_for_fetches(&self, driver: &mut Driver) {
        let fetches = {
            let queue = self.queue.lock();
            queue.edits.front().filter(|_| queue.acquisition.is_none()).map(|it| it.1.clone())
        };
        for end in fetches.into_iter().flatten() {
            driver.run_alongside(end.cancelled()).await;
        }
    }

    /// Waits up to `duration` for `edit_count` new edits, and returns how many have arrived. Returns
    /// `None` if the batch needs no more.
    async fn wait_for_edits(&self, edit_count: usize, duration: Duration) -> Option<usize> {
        let initial_count = self.queue.lock().edits.len();
        let count_arrivals = || {
            let queue = self.queue.lock();
            queue.can_extend_batch().then(|| queue.edits.len() - initial_count)
        };
        let wait = async {
            while count_arrivals().is_some_and(|count| count < edit_count) {
                self.arrival.notified().await;
            }
        };
        let _ = timeout(duration, wait).await;
        count_arrivals()
    }

    async fn drive_queue(self: Arc<Self>, mut driver: Box<Driver>) {
        let (mut max_count, mut batch_delay) = (MAX_BATCH_EDITS, BatchDelay::new());
        loop {
            driver.deliver_root_until(self.wait_for_work()).await;
            self.wait_for_fetches(&mut driver).await;
            let (acquisition, edits) = {
                let mut queue = self.queue.lock();
                if queue.is_empty() {
                    queue.idle_driver = Some(driver);
                    return;
                }
                (queue.acquisition.take(), queue.take_batch(max_count))
            };
            if let Some(QueuedAcquisition { claim, sender }) = acquisition {
                let result = Box::pin(driver.acquire_lease(claim)).await;
                let result = result.map(|head| (head, driver.machine.get_lease_ballot()));
                let _ = sender.send((result, driver.machine.get_lease_refusals().clone()));
            }
            let (edit_count, start_time) = (edits.len(), Instant::now());
            let result = Batch::new(&self, &mut driver, edits).run().await;
            max_count =
                if result.oversized_edits.is_empty() { MAX_BATCH_EDITS } else { edit_count / 2 };
            self.finish_batch(result);
            if !driver.has_unacknowledged_batch()
                && let Some(duration) = batch_delay.choose_timeout(edit_count, start_time.elapsed())
                && let Some(count) =
                    driver.run_alongside(self.wait_for_edits(edit_count, duration)).await
            {
                batch_delay.record_wait(edit_count, count);
            }
        }
    }

    fn finish_batch(&self, result: BatchResult) {
        let mut queue = self.queue.lock();
        queue.restore_edits(result.oversized_edits);
        // Edits that waited out an outage behind this batch do not wait for a second one.
        if let Some(cause) = result.outage {
            while let Some(queued) =
                queue.pop_edit_if(|next, _| next.arrival_time.elapsed() >= self.timeout / 4)
            {
                queued.send_error(cause.clone().into());
            }
        }
    }
}
