//! Counts the bytes that have arrived on a connection, including the unread ones.

use parking_lot::Mutex;

/// Returns the number of unread bytes in a socket. It returns `None` if that is unknown, or if flow
/// control may keep further bytes in the peer's send buffer.
pub type ReceiveQueueProbe = Box<dyn Fn() -> Option<u64> + Send + Sync>;

pub(crate) struct ReceiveQueue {
    probe: ReceiveQueueProbe,
    /// It is locked during each read of the socket, so that it is consistent with `probe`.
    pub(crate) read_bytes: Mutex<u64>,
}

impl ReceiveQueue {
    pub(crate) fn new(probe: ReceiveQueueProbe) -> Self {
        Self { probe, read_bytes: Mutex::new(0) }
    }

    /// Returns the stream offset after the last received byte, or `None` like [`ReceiveQueueProbe`].
    pub(crate) fn count_received_bytes(&self) -> Option<u64> {
        let read_bytes = self.read_bytes.lock();
        Some(*read_bytes + (self.probe)()?)
    }
}
