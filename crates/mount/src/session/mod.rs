//! What all descriptors of one file on this mount share: buffered changes, leases, locks and pages.
//!
//! [`State`] owns all of it. Apart from its record of the pages, it changes by one [`Event`] at a time. It
//! never waits: it starts [`Job`](job::Job)s, whose results are events too. [`Session`] is its interface.
//!
//! Changes collect in a queue of batches on top of the session's *base*, the newest version that it
//! knows. One batch is committed at a time, so at most one version is in doubt. Leases make other
//! clients wait, but the condition on each commit is what keeps their versions whole.

mod admission;
mod attempt;
pub(crate) mod barriers;
mod batch;
mod batch_limit;
mod commit_time;
mod commits;
mod descriptor;
mod drops;
mod event;
mod extended_attributes;
mod first_lock;
pub(crate) mod inode_queue;
mod job;
pub(crate) mod kernel_cache;
mod lock_refresh;
mod locking;
pub(crate) mod name_check;
mod overwrites;
mod page_merges;
mod page_reads;
pub(crate) mod page_rebase;
mod page_sizes;
mod pages;
pub(crate) mod pass_pins;
mod protection;
mod publication;
mod reading;
mod retention;
mod rewrite;
mod rewrite_marks;
mod save_checks;
mod split_calls;
mod state;
mod unseen_growth;
mod upload;
pub(crate) mod write_back;
mod writer_inode;
mod writing;

use std::sync::Arc;

use fuser::FileHandle;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use truckee_client::{File, FileId, FileStatus, PrefetchBudget};

use self::barriers::FileBarriers;
pub(crate) use self::descriptor::{Descriptor, EmptyOpen};
pub(crate) use self::event::{Change, FlushScope, WriteRequest};
use self::event::{Event, Reply};
pub(crate) use self::pages::SizeRequest;
use self::pass_pins::PassPins;
pub(crate) use self::split_calls::EndedCalls;
use self::state::State;
use self::write_back::WriteBack;
use crate::lock::reservation::LockReservations;

pub(crate) struct Session {
    write_back: Arc<WriteBack>,
    file_id: FileId,
    state: Mutex<State>,
    locks_changed: Notify,
    lock_reservations: LockReservations,
    /// An unlock holds it until it has released the lease, so the next local lock queues behind the
    /// waiters of other mounts.
    unlock_mutex: tokio::sync::Mutex<()>,
    /// Each page read that may reach the end of the file holds a clone.
    short_reads: Arc<()>,
    /// Each write-back of pages shares it, so that their origins outlast it.
    write_backs: tokio::sync::RwLock<()>,
    barriers: Mutex<FileBarriers>,
    pub(crate) pass_pins: PassPins,
}

impl Session {
    /// Adds `descriptor` to its file's session, which starts at `status` if it is new.
    pub(crate) fn join_file(
        write_back: &Arc<WriteBack>,
        handle: FileHandle,
        descriptor: Descriptor,
        status: FileStatus,
    ) -> Arc<Self> {
        let (file_id, file) = (descriptor.node.get_file_id(), descriptor.node.file.clone());
        let session = write_back.find_or_insert_session(file_id, || Self {
            write_back: write_back.clone(),
            file_id,
            state: Mutex::new(State::new(write_back.clone(), file, status.clone())),
            locks_changed: Notify::new(),
            lock_reservations: LockReservations::default(),
            unlock_mutex: Default::default(),
            short_reads: Arc::default(),
            write_backs: Default::default(),
            barriers: Mutex::default(),
            pass_pins: PassPins::default(),
        });
        session.send_event(Event::Open(handle, descriptor.into(), status));
        session
    }

    /// Applies `event` on the calling thread, so that a buffered write needs no other.
    fn send_event(self: &Arc<Self>, event: Event) {
        let jobs = self.state.lock().handle_event(event);
        jobs.into_iter().for_each(|job| job.spawn_task(self.clone()));
    }

    /// Updates what the state knows of the kernel's page cache. That unblocks no event.
    fn update_pages<T>(self: &Arc<Self>, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let (result, jobs) = (update(&mut state), std::mem::take(&mut state.jobs));
        drop(state);
        jobs.into_iter().for_each(|job| job.spawn_task(self.clone()));
        result
    }

    /// Sends the event of `build_event` at once, and returns its reply.
    fn send_request<T>(
        self: &Arc<Self>,
        build_event: impl FnOnce(Reply<T>) -> Event,
    ) -> impl Future<Output = T> {
        let (sender, receiver) = oneshot::channel();
        self.send_event(build_event(Reply(sender)));
        async {
            match receiver.await {
                Ok(value) => value,
                // A reply is dropped only with its job, when the runtime shuts down.
                Err(_) => std::future::pending().await,
            }
        }
    }

    pub(crate) fn inspect_state<T>(&self, inspect: impl FnOnce(&State) -> T) -> T {
        inspect(&self.state.lock())
    }

    fn get_file(&self) -> File {
        self.inspect_state(|state| state.file.clone())
    }

    pub(crate) fn get_prefetch_budget(&self) -> PrefetchBudget {
        self.write_back.prefetch_budget.clone()
    }

    pub(crate) fn get_base(&self) -> FileStatus {
        self.inspect_state(|state| state.base.clone())
    }

    /// Returns the size of the base with all buffered changes.
    pub(crate) fn get_size(&self) -> u64 {
        self.inspect_state(State::get_size)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.write_back.remove_session(self.file_id);
    }
}
