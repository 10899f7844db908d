//! Lets a handler send notices on its callers' connections.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Waker};

use parking_lot::Mutex;
use truckee_format::FileId;
use truckee_protocol::{ConnectionId, Notice};

/// The most unsent notices of one connection. Further ones are dropped.
const MAX_QUEUED_NOTICES: usize = 1024;
/// The most relayed bytes in them.
const MAX_QUEUED_BYTES: usize = 1 << 20;

#[derive(Default)]
struct Queue {
    notices: Vec<(FileId, Notice)>,
    relayed_bytes: usize,
    waker: Option<Waker>,
}

#[derive(Default)]
struct Connections {
    queues: BTreeMap<ConnectionId, Arc<Mutex<Queue>>>,
    next_id: ConnectionId,
}

/// The open connections of one server. Clones share them.
#[derive(Clone, Default)]
pub struct NoticeSender(Arc<Mutex<Connections>>);

impl NoticeSender {
    /// Queues `notice`, unless the connection is closed or has stopped reading.
    pub fn send_notice(&self, connection_id: ConnectionId, file_id: FileId, notice: Notice) {
        if let Some(queue) = self.0.lock().queues.get(&connection_id) {
            let mut queue = queue.lock();
            let relayed_bytes = queue.relayed_bytes + notice.count_relayed_bytes();
            if queue.notices.len() < MAX_QUEUED_NOTICES && relayed_bytes <= MAX_QUEUED_BYTES {
                queue.relayed_bytes = relayed_bytes;
                queue.notices.push((file_id, notice));
                queue.waker.take().into_iter().for_each(Waker::wake);
            }
        }
    }

    /// Returns whether the connection is open.
    pub fn is_connected(&self, connection_id: ConnectionId) -> bool {
        self.0.lock().queues.contains_key(&connection_id)
    }

    pub(super) fn add_connection(self) -> NoticeReceiver {
        let mut connections = self.0.lock();
        let (connection_id, queue) = (connections.next_id, Arc::<Mutex<Queue>>::default());
        connections.next_id.0 += 1;
        connections.queues.insert(connection_id, queue.clone());
        drop(connections);
        NoticeReceiver { sender: self, connection_id, queue }
    }
}

/// The notices of one connection.
pub(super) struct NoticeReceiver {
    sender: NoticeSender,
    pub(super) connection_id: ConnectionId,
    queue: Arc<Mutex<Queue>>,
}

impl NoticeReceiver {
    /// Returns the queued notices. The next one wakes the task.
    pub(super) fn take_notices(&self, context: &Context<'_>) -> Vec<(FileId, Notice)> {
        let mut queue = self.queue.lock();
        queue.waker.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
        queue.relayed_bytes = 0;
        std::mem::take(&mut queue.notices)
    }
}

impl Drop for NoticeReceiver {
    fn drop(&mut self) {
        self.sender.0.lock().queues.remove(&self.connection_id);
    }
}
