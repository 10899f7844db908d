//! Counts the bytes that have arrived on a connection, including the unread ones.

use parking_lot::Mutex;

/// The state of a socket's receive queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReceiveStatus {
    /// The number of bytes that have arrived and are not read yet.
    pub unread_bytes: u64,
    /// Whether flow control may keep further bytes in the peer's send buffer.
    pub is_flow_controlled: bool,
}

/// Returns the state of a socket's receive queue, or `None` if it is unknown.
pub type ReceiveQueueProbe = Box<dyn Fn() -> Option<ReceiveStatus> + Send + Sync>;

pub(crate) struct ReceiveQueue {
    probe: ReceiveQueueProbe,
    /// It is locked during each read of the socket, so that it is consistent with `probe`.
    pub(crate) read_bytes: Mutex<u64>,
}

impl ReceiveQueue {
    pub(crate) fn new(probe: ReceiveQueueProbe) -> Self {
        Self { probe, read_bytes: Mutex::new(0) }
    }

    /// Returns the stream offset after the last received byte, and whether the peer may have sent more.
    pub(crate) fn count_received_bytes(&self) -> (u64, bool) {
        let read_bytes = self.read_bytes.lock();
        (self.probe)().map_or((*read_bytes, true), |status| {
            (*read_bytes + status.unread_bytes, status.is_flow_controlled)
        })
    }
}
