//! One share: its lock, its life cycle and the path of a mutation into the log.

mod checkpoint;
mod guard;
mod header;
mod history;
mod pins;
mod staging;
mod state;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Weak};

pub(crate) use checkpoint::Round;
use header::Header;
pub(crate) use header::{HEADER_SUFFIX, NEW_HEADER_SUFFIX};
use parking_lot::{Mutex, MutexGuard};
pub use staging::StagingBase;
use state::{Core, State, Transition};
pub(crate) use state::{Entry, Status};
use truckee_format::{Encoding, FileId, ShareIndex};

use crate::context::Context;
use crate::log::Replayed;
use crate::tree::{LayerSet, Pointer, ShareFiles};
use crate::{LogPosition, Result, StoreError};

/// The memory of an idle share's roots, map entries and allocator overhead.
const SHARE_OVERHEAD_BYTES: usize = 1024;

/// The shares with state that exists only in memory or with background work, by serial.
///
/// Membership keeps a share from being evicted.
pub(crate) type ActiveShares = Mutex<BTreeMap<u64, Arc<Share>>>;

/// One file's share on this server. There is at most one live object for a share.
pub struct Share {
    files: ShareFiles,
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
pub struct ShareGuard<'a> {
    share: &'a Share,
    core: MutexGuard<'a, Core>,
}

impl fmt::Debug for Share {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Share({}, {})", self.files.file_id, self.files.share_index)
    }
}

impl Share {
    /// Returns the share's file.
    pub fn get_file_id(&self) -> FileId {
        self.files.file_id
    }

    /// Returns the file's coding parameters.
    pub fn get_encoding(&self) -> Encoding {
        self.files.encoding
    }

    /// Returns which block of each segment the share holds.
    pub fn get_share_index(&self) -> ShareIndex {
        self.files.share_index
    }

    /// Returns whether `remove_share` was called on this object.
    pub fn is_removed(&self) -> bool {
        self.get_status() == Status::Removed
    }

    /// Locks the share. The lock is not reentrant, and must not be held across an `await`.
    pub fn lock(&self) -> ShareGuard<'_> {
        ShareGuard { share: self, core: self.core.lock() }
    }

    pub(crate) fn get_status(&self) -> Status {
        match self.status.load(Ordering::Acquire) {
            status if status == Status::Intact as u8 => Status::Intact,
            status if status == Status::Lost as u8 => Status::Lost,
            _ => Status::Removed,
        }
    }

    pub(crate) fn get_incarnation(&self) -> LogPosition {
        self.files.incarnation
    }

    fn from_core(files: ShareFiles, core: Core, active_shares: &Arc<ActiveShares>) -> Arc<Self> {
        let share = Arc::new_cyclic(|this| Self {
            files,
            status: AtomicU8::new(core.get_state().status as u8),
            core: Mutex::new(core),
            this: this.clone(),
            active_shares: Arc::downgrade(active_shares),
        });
        let mut guard = share.lock();
        guard.update_cache_charge();
        guard.restore_staging();
        if !guard.core.is_idle() {
            guard.activate_share();
        }
        drop(guard);
        share
    }

    /// Builds the share that the `Create` entry at `position` describes.
    pub(crate) fn from_creation(
        context: &Arc<Context>,
        active_shares: &Arc<ActiveShares>,
        (file_id, encoding, share_index): (FileId, Encoding, ShareIndex),
        position: LogPosition,
    ) -> Arc<Self> {
        let (context, serial) = (context.clone(), context.next_serial.add_amount(1));
        let files =
            ShareFiles { context, file_id, incarnation: position, encoding, share_index, serial };
        let state = State::new(position.get_previous(), Status::Intact);
        Self::from_core(files, Core::new(state, Pointer::HOLE), active_shares)
    }

    /// Loads a share from its header. `must_exist` turns a missing header into a lost share.
    pub(crate) fn load_from_disk(
        context: &Arc<Context>,
        active_shares: &Arc<ActiveShares>,
        file_id: FileId,
        must_exist: bool,
    ) -> Result<Option<Arc<Self>>> {
        let header = Header::read_from(context, file_id)?;
        let Some(header) = header.or(must_exist.then(|| Header::build_unknown(file_id))) else {
            return Ok(None);
        };
        let content = header.content.as_ref();
        let files = ShareFiles {
            context: context.clone(),
            file_id,
            incarnation: header.incarnation,
            encoding: content.map_or_else(Encoding::default, |content| content.encoding),
            share_index: content.map_or(ShareIndex(0), |content| content.share_index),
            serial: context.next_serial.add_amount(1),
        };
        let core = match header.content.map(|content| content.restore_core(&files, header.position))
        {
            Some(Ok(core)) => core,
            Some(Err(error)) if error.is_inconclusive() => return Err(error),
            _ => Core::new(State::new(header.position, Status::Lost), Pointer::HOLE),
        };
        Ok(Some(Self::from_core(files, core, active_shares)))
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        // A cached descriptor would keep the space of a file that a later object removes.
        let layers = self.core.get_mut().existing_layers;
        layers.list_layers().for_each(|layer| self.files.close_layer(layer));
    }
}

impl<'a> ShareGuard<'a> {
    fn get_files(&self) -> &'a ShareFiles {
        &self.share.files
    }

    fn check_intact(&self) -> Result<()> {
        match self.core.get_state().status {
            Status::Intact => Ok(()),
            Status::Lost => Err(StoreError::StateLost { file_id: self.share.files.file_id }),
            Status::Removed => Err(StoreError::ShareRemoved),
        }
    }

    /// Fails unless the share can take new data.
    fn check_writable(&self) -> Result<()> {
        self.check_intact()?;
        if self.core.get_state().is_deleted() { Err(StoreError::ShareRemoved) } else { Ok(()) }
    }

    fn update_cache_charge(&mut self) {
        let state = &self.core.checkpointed;
        let accepted_bytes = state.accepted.as_ref().map_or(0, |accepted| {
            accepted.delta.count_index_bytes() + accepted.delta.edit.count_record_bytes() as usize
        });
        let byte_count =
            size_of::<Share>() + SHARE_OVERHEAD_BYTES + state.control.len() + accepted_bytes;
        let counter = &self.share.files.context.share_cache_bytes;
        self.core.cache_charge = Some(counter.charge_amount(byte_count as u64));
    }

    fn activate_share(&mut self) {
        if self.core.is_active {
            return;
        }
        if let Some((active_shares, share)) =
            self.share.active_shares.upgrade().zip(self.share.this.upgrade())
        {
            self.core.is_active = true;
            let mut active_shares = active_shares.lock();
            if active_shares.is_empty() {
                share.files.context.maintenance_requested.notify_one();
            }
            active_shares.insert(share.files.serial, share);
        }
    }

    fn commit_at(&mut self, position: LogPosition, mut transition: Transition, entry_bytes: usize) {
        self.activate_share();
        transition.state.position = position;
        self.share.status.store(transition.state.status as u8, Ordering::Release);
        self.core.commit_transition(&self.share.files, transition, entry_bytes);
    }

    fn commit_entry(
        &mut self,
        entry: &Entry,
        (position, entry_bytes): (LogPosition, usize),
        mut transition: Transition,
    ) {
        if !matches!(entry, Entry::Accept { .. } | Entry::Reaccept(_)) {
            transition.state.root_position = position;
        }
        self.commit_at(position, transition, entry_bytes);
    }

    /// Validates `entry`, logs it and applies it.
    pub(crate) fn submit_entry(&mut self, entry: Entry) -> Result<()> {
        let files = self.get_files();
        if let Some(transition) = self.core.prepare_transition(files, &entry)? {
            // The share is active first, so that no round releases the entry from the log unseen.
            self.activate_share();
            let appended = files.context.log.append_entry(files.file_id, &entry)?;
            self.commit_entry(&entry, appended, transition);
        }
        Ok(())
    }

    /// Applies something that is already in the log, unless the header covers it.
    pub(crate) fn replay_entry(
        &mut self,
        position: LogPosition,
        item: Replayed<Entry>,
    ) -> Result<()> {
        let state = self.core.get_state();
        if position <= state.position {
            return Ok(());
        }
        if let Replayed::Entry { entry, entry_bytes } = item
            && (state.status == Status::Intact || matches!(entry, Entry::Remove))
        {
            match self.core.prepare_transition(&self.share.files, &entry) {
                Ok(Some(transition)) => {
                    self.commit_entry(&entry, (position, entry_bytes), transition);
                    return Ok(());
                }
                Err(error) if error.is_inconclusive() => return Err(error),
                // Only entries with an effect are logged, so the share differs from what it was.
                Ok(None) | Err(_) => {}
            }
        }
        self.force_status(position, Status::Lost);
        Ok(())
    }

    /// Changes the status during replay, with no entry of its own.
    pub(crate) fn force_status(&mut self, position: LogPosition, status: Status) {
        let state = State { status, ..self.core.get_state().clone() };
        self.commit_at(position, Transition::new(state), 0);
    }

    /// Prepares a replayed share for use.
    pub(crate) fn finish_replay(&mut self) {
        // An interrupted checkpoint may have overwritten records of any earlier version.
        self.core.oldest_version = self.core.get_state().get_applied_version();
        self.core.stagings.clear();
        self.restore_staging();
    }

    /// Notes that the file of `layer` exists, so that it is removed if nothing refers to it.
    pub(crate) fn adopt_layer(&mut self, layer: u8) {
        self.core.existing_layers = self.core.existing_layers | LayerSet::from_layer(layer);
        if !self.core.is_idle() {
            self.activate_share();
        }
    }
}
