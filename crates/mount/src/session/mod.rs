//! What all descriptors of one file on this mount share: buffered changes, leases, locks and pages.
//!
//! Changes collect in a queue of batches on top of the session's *base*, the newest version that it
//! knows. One batch is committed at a time, so at most one version is in doubt. Leases make other
//! clients wait, but the condition on each commit is what keeps their versions whole.
//!
//! The lock order is `writer`, `committer`, `state`.

mod appending;
mod batch;
mod committer;
mod failure;
mod flushing;
mod leasing;
mod local_disk;
mod locking;
mod mapped_writes;
mod pages;
mod reading;
mod state;
mod writing;

use std::sync::Arc;

use fuser::FileHandle;
use parking_lot::Mutex;
use tokio::sync::Notify;
use truckee_client::{FileId, FileStatus};

use self::committer::Committer;
pub(crate) use self::flushing::FlushScope;
pub(crate) use self::state::Descriptor;
use self::state::State;
pub(crate) use self::writing::{RewriteStart, WriteRequest};
use crate::nodes::Node;
use crate::write_back::WriteBack;

pub(crate) struct Session {
    write_back: Arc<WriteBack>,
    file_id: FileId,
    /// Held while a change of the data waits for room or is spilled.
    writer: tokio::sync::Mutex<()>,
    committer: tokio::sync::Mutex<Committer>,
    state: Mutex<State>,
    /// Wakes the background task.
    commit_due: Notify,
    /// Signals that a batch has become ready or has left the queue.
    queue_advanced: Notify,
    locks_changed: Notify,
    /// Each page read that may reach the end of the file holds a clone.
    short_reads: Arc<()>,
}

impl Session {
    /// Adds a descriptor of `node` to the file's session, which starts at `status` if it is new.
    pub(crate) fn join_file(
        write_back: &Arc<WriteBack>,
        node: &Node,
        status: &FileStatus,
        (handle, descriptor): (FileHandle, Descriptor),
    ) -> Arc<Self> {
        let (file_id, path) = (node.get_file_id(), node.get_location().path);
        let session = write_back.find_or_insert_session(file_id, || Self {
            write_back: write_back.clone(),
            file_id,
            writer: Default::default(),
            committer: Default::default(),
            state: Mutex::new(State::new(node.file.clone(), status.clone())),
            commit_due: Notify::new(),
            queue_advanced: Notify::new(),
            locks_changed: Notify::new(),
            short_reads: Arc::default(),
        });
        let committer = session.committer.try_lock();
        let mut state = session.state.lock();
        if committer.is_ok() && state.queue.is_empty() && !state.has_lease() {
            state.advance_base(status);
        }
        if node.is_writable() {
            state.file = node.file.clone();
        }
        state.path = path;
        state.descriptors.insert(handle, descriptor);
        drop((state, committer));
        session
    }

    pub(crate) fn has_writers(&self) -> bool {
        self.state.lock().descriptors.values().any(|descriptor| descriptor.can_write)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.write_back.remove_session(self.file_id);
    }
}
