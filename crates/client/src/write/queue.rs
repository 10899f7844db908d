//! Queues one file's edits, commits them in batches, and reports each outcome.
//!
//! One proposal is in flight at a time. Edits that arrive meanwhile form the next, whose message
//! also commits the previous root. A task drives the queue only while it has edits.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;
use truckee_format::{SignedRoot, WriteKey};
use truckee_protocol::LeaseClaim;
use truckee_quorum::RemoteFile;

use super::Lineage;
use super::acquisition::{Acquisition, QueuedAcquisition};
use super::batch::{Batch, Decision, QueuedEdit};
use super::proposer::{Proposer, Session};
use crate::client::SharedFile;
use crate::{ContentId, Edit, Error, PendingWrite, Result, WriteReceipt};

const MAX_QUEUED_EDITS: usize = 16384;
const MAX_QUEUED_BYTES: usize = 256 << 20;
const MAX_BATCH_EDITS: usize = 256;
/// Edits are merged up to this much data, which still travels inline with the default encoding.
const MAX_BATCH_BYTES: usize = 4 << 20;

pub(crate) struct Writer {
    remote: RemoteFile,
    timeout: Duration,
    queue: Mutex<Queue>,
}

struct Queue {
    edits: VecDeque<QueuedEdit>,
    byte_count: usize,
    /// It goes before the edits. A file's acquisitions run one at a time.
    acquisition: Option<QueuedAcquisition>,
    /// It is here while no task drives the queue.
    idle_proposer: Option<Box<Proposer>>,
}

impl Queue {
    fn pop_edit_if(&mut self, predicate: impl FnOnce(&QueuedEdit) -> bool) -> Option<QueuedEdit> {
        let queued = self.edits.pop_front_if(|queued| predicate(queued))?;
        self.byte_count -= queued.edit.count_data_bytes();
        Some(queued)
    }

    /// Removes the oldest edits that can share a version.
    fn take_batch(&mut self, max_count: usize) -> Vec<QueuedEdit> {
        let mut edits: Vec<QueuedEdit> = Vec::new();
        let mut byte_count = 0;
        while let Some(queued) = self.pop_edit_if(|next| {
            byte_count += next.edit.count_data_bytes();
            edits.first().is_none_or(|first| {
                !first.edit.is_solitary()
                    && !next.edit.is_solitary()
                    && first.lineage == next.lineage
                    && first.edit.is_lease_exempt() == next.edit.is_lease_exempt()
                    && edits.len() < max_count
                    && byte_count <= MAX_BATCH_BYTES
            })
        }) {
            edits.push(queued);
        }
        edits
    }

    fn restore_edits(&mut self, edits: Vec<QueuedEdit>) {
        for queued in edits.into_iter().rev() {
            self.byte_count += queued.edit.count_data_bytes();
            self.edits.push_front(queued);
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
        Self::from_proposer(Proposer::new(shared, key))
    }

    /// Builds the writer of a file whose key was just generated.
    ///
    /// It needs no promise: only the creator uses counter 0, so no lower ballot can exist.
    pub(crate) fn for_new_file(shared: &SharedFile, key: WriteKey) -> Arc<Self> {
        let mut proposer = Proposer::new(shared, key);
        proposer.session =
            Some(Session::new(proposer.sign_ballot(shared.identity.get_client_id(), 0), None));
        Self::from_proposer(proposer)
    }

    fn from_proposer(proposer: Proposer) -> Arc<Self> {
        let (remote, timeout) = (proposer.remote.clone(), proposer.timeout);
        let queue = Queue {
            edits: VecDeque::new(),
            byte_count: 0,
            acquisition: None,
            idle_proposer: Some(Box::new(proposer)),
        };
        Arc::new(Self { remote, timeout, queue: Mutex::new(queue) })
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
        if let Some(proposer) = queue.idle_proposer.take() {
            tokio::spawn(self.clone().drive_queue(proposer));
        }
    }

    pub(crate) async fn commit_edit(
        self: &Arc<Self>,
        edit: Edit,
        lineage: Option<Lineage>,
    ) -> Result<WriteReceipt> {
        let (sender, receiver) = oneshot::channel();
        {
            let mut queue = self.queue.lock();
            let byte_count = queue.byte_count + edit.count_data_bytes();
            if queue.edits.len() >= MAX_QUEUED_EDITS || byte_count > MAX_QUEUED_BYTES {
                return Err(Error::Overloaded);
            }
            queue.byte_count = byte_count;
            queue.edits.push_back(QueuedEdit {
                edit,
                lineage,
                sender,
                arrival_time: Instant::now(),
            });
            self.start_driver(&mut queue);
        }
        let Decision { root, size } = receive_outcome(receiver).await?;
        let pending = PendingWrite::new(root.file_id, root.version, root.write_id);
        let confirmation =
            self.remote.wait_until_confirmed(&root, None, Instant::now() + self.timeout).await;
        confirmation.map_err(|cause| Error::Indeterminate { pending, cause })?;
        Ok(WriteReceipt { version: root.version, size, content_id: ContentId::from_root(&root) })
    }

    async fn drive_queue(self: Arc<Self>, mut proposer: Box<Proposer>) {
        let mut uncommitted_root: Option<Arc<SignedRoot>> = None;
        let mut max_count = MAX_BATCH_EDITS;
        loop {
            let (acquisition, edits) = {
                let mut queue = self.queue.lock();
                if queue.edits.is_empty() && queue.acquisition.is_none() {
                    queue.idle_proposer = Some(proposer);
                    break;
                }
                (queue.acquisition.take(), queue.take_batch(max_count))
            };
            if let Some(QueuedAcquisition { claim, sender }) = acquisition {
                let _ = sender.send(Box::pin(proposer.acquire_lease(claim)).await);
            }
            let edit_count = edits.len();
            let result = Batch::new(&mut proposer, edits, uncommitted_root.take()).run().await;
            uncommitted_root = result.uncommitted_root;
            max_count = if result.is_too_large { edit_count / 2 } else { MAX_BATCH_EDITS };
            let mut queue = self.queue.lock();
            queue.restore_edits(result.unfinished_edits);
            // Edits that waited out an outage behind this batch do not wait for a second one.
            if let Some(cause) = result.outage {
                while let Some(queued) =
                    queue.pop_edit_if(|next| next.arrival_time.elapsed() >= self.timeout / 4)
                {
                    queued.send_error(cause.clone().into());
                }
            }
        }
        if let Some(root) = uncommitted_root {
            // The edits' own tasks wait for the result, and report a failure.
            let _ = self.remote.commit_root(&root, None, Instant::now() + self.timeout).await;
        }
    }
}
