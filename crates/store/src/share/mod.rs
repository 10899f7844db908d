//! One share: its identity, its lock and its life cycle.

mod entry;
mod guard;
mod header;
mod history;
mod pins;
mod reader_pins;
mod reads;
mod replay_prefetch;
mod retained;
mod retained_space;
mod rewrites;
mod runs;
mod scrubbing;
mod staging;
mod state;
mod subtree_sharing;
mod transition;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Weak};

pub(crate) use entry::{Entry, LoggedEntry};
pub(crate) use header::{Header, Identity, Snapshot};
pub(crate) use history::HistoryBlocks;
use parking_lot::{Mutex, MutexGuard, RwLockReadGuard};
pub use retained::RetainedState;
pub(crate) use retained_space::run_space_measurements;
pub(crate) use runs::DirectWrite;
pub use staging::StagingBase;
use state::Core;
pub(crate) use state::Status;
use tokio::time::Instant;
use truckee_format::{Encoding, FileId, ShareIndex};

use crate::context::Context;
use crate::tree::Geometry;
use crate::{LogPosition, Result, StoreError};

/// The memory of an idle share with its roots and map entries, apart from its control record.
const SHARE_MEMORY_BYTES: usize = size_of::<Share>() + 1536;

/// The shares with mutations that await a checkpoint, or with state that can expire.
///
/// Membership keeps a share from being evicted. A new share displaces its removed predecessor.
pub(crate) type ActiveShares = Mutex<BTreeMap<FileId, Arc<Share>>>;

/// One file's share on this server. There is at most one live object for a share.
pub struct Share {
    context: Arc<Context>,
    file_id: FileId,
    /// The position of the share's creation.
    incarnation: LogPosition,
    encoding: Encoding,
    share_index: ShareIndex,
    geometry: Geometry,
    core: Mutex<Core>,
    /// A copy of the status, so that the registry never takes a share's lock.
    status: AtomicU8,
    this: Weak<Share>,
    active_shares: Weak<ActiveShares>,
}

/// Exclusive access to a share.
///
/// Each mutation takes effect at once and becomes durable in log order: pass
/// [`ShareGuard::get_log_position`] to `Store::wait_until_durable` before reporting it.
///
/// A method that misses the cache reads the disk inline. Views and the `prefetch` methods avoid that.
pub struct ShareGuard<'a> {
    share: &'a Share,
    core: MutexGuard<'a, Core>,
    _snapshot_lock: RwLockReadGuard<'a, ()>,
}

impl fmt::Debug for Share {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Share({}, {})", self.file_id, self.share_index)
    }
}

impl Share {
    /// Returns the share's file.
    pub fn get_file_id(&self) -> FileId {
        self.file_id
    }

    /// Returns the file's coding parameters.
    pub fn get_encoding(&self) -> Encoding {
        self.encoding
    }

    /// Returns which block of each segment the share holds.
    pub fn get_share_index(&self) -> ShareIndex {
        self.share_index
    }

    /// Returns the number of segments in a group, the unit in which records are copied and freed.
    pub fn get_group_length(&self) -> u64 {
        self.geometry.get_slot_count() as u64
    }

    /// Returns whether `remove_share` was called on this object.
    pub fn is_removed(&self) -> bool {
        self.get_status() == Status::Removed
    }

    /// Locks the share. The lock is not reentrant, and must not be held across an `await`.
    pub fn lock(&self) -> ShareGuard<'_> {
        let _snapshot_lock = self.context.snapshot_lock.read_recursive();
        ShareGuard { share: self, core: self.core.lock(), _snapshot_lock }
    }

    pub(crate) fn get_status(&self) -> Status {
        match self.status.load(Ordering::Acquire) {
            status if status == Status::Intact as u8 => Status::Intact,
            status if status == Status::Lost as u8 => Status::Lost,
            _ => Status::Removed,
        }
    }

    pub(crate) fn get_incarnation(&self) -> LogPosition {
        self.incarnation
    }

    /// Builds an empty share.
    pub(crate) fn new(
        context: &Arc<Context>,
        active_shares: &Arc<ActiveShares>,
        Identity { file_id, incarnation, encoding, share_index }: Identity,
        status: Status,
    ) -> Arc<Self> {
        let mut core = Core::default();
        core.state.status = status;
        let share = Arc::new_cyclic(|this| Self {
            context: context.clone(),
            file_id,
            incarnation,
            encoding,
            share_index,
            geometry: Geometry::from_encoding(&encoding),
            core: Mutex::new(core),
            status: AtomicU8::new(status as u8),
            this: this.clone(),
            active_shares: Arc::downgrade(active_shares),
        });
        share.lock().update_cache_charge();
        share
    }
}

impl ShareGuard<'_> {
    fn check_intact(&self) -> Result<()> {
        match self.core.state.status {
            Status::Intact => Ok(()),
            Status::Lost => Err(StoreError::StateLost { file_id: self.share.file_id }),
            Status::Removed => Err(StoreError::ShareRemoved),
        }
    }

    /// Fails unless the share can take new data.
    fn check_writable(&self) -> Result<()> {
        self.check_intact()?;
        if self.core.state.is_deleted() { Err(StoreError::ShareRemoved) } else { Ok(()) }
    }

    /// Like [`Self::check_writable`], but a deleted file may stage its retained versions.
    fn check_stageable(&self) -> Result<()> {
        if self.get_retained_list().is_empty() {
            self.check_writable()
        } else {
            self.check_intact()
        }
    }

    fn update_cache_charge(&mut self) {
        let core = &self.core;
        let content = (&core.state, &core.state.retained, &core.recent_roots, &core.history_blocks);
        let byte_count = SHARE_MEMORY_BYTES + borsh::object_length(&content).unwrap_or(0);
        let counter = &self.share.context.share_cache_bytes;
        self.core.cache_charge = Some(counter.charge_amount(byte_count as u64));
    }

    fn activate_share(&mut self) {
        if !self.core.is_active
            && let Some((active_shares, share)) =
                self.share.active_shares.upgrade().zip(self.share.this.upgrade())
        {
            self.core.is_active = true;
            share.context.share_activated.notify_one();
            active_shares.lock().insert(share.file_id, share);
        }
    }

    /// Expires recently replaced versions, pins and stagings.
    pub(crate) fn expire_state(&mut self, checkpointed_position: LogPosition, is_disk_full: bool) {
        let (now, retention) = (Instant::now(), self.share.context.options.retention);
        self.core.replaced_trees.retain(|_, tree| now < tree.replaced_time + retention);
        self.expire_pins(now, is_disk_full);
        self.expire_reader_pins(now);
        self.expire_stagings(now);
        self.deactivate_if_idle(checkpointed_position);
    }

    /// Leaves the set of active shares if nothing can expire or awaits a checkpoint.
    pub(crate) fn deactivate_if_idle(&mut self, checkpointed_position: LogPosition) {
        let state = &self.core.state;
        if state.position <= checkpointed_position
            && state.stagings.is_empty()
            && state.pins.is_empty()
            && self.core.reader_pins.is_empty()
            && self.core.replaced_trees.is_empty()
            && let Some(active_shares) = self.share.active_shares.upgrade()
        {
            self.core.is_active = false;
            let mut active_shares = active_shares.lock();
            if active_shares
                .get(&self.share.file_id)
                .is_some_and(|next| std::ptr::eq(&**next, self.share))
            {
                active_shares.remove(&self.share.file_id);
            }
        }
    }
}
