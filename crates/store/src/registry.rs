//! The loaded shares: lookup, creation, removal, eviction and the replay of one entry.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use parking_lot::Mutex;
use truckee_format::{Blob, Encoding, FileId, ShareIndex};

use crate::block::BlockKind;
use crate::context::Context;
use crate::log::Replayed;
use crate::reader::{IoMode, Reader, run_inline};
use crate::share::{ActiveShares, Entry, Header, Identity, LoggedEntry, Share, Status};
use crate::{LogPosition, Result, StoreError};

/// One lookup examines at most this many shares for eviction.
const EVICTION_STEP_COUNT: usize = 8;

#[derive(Default)]
struct LoadedShares {
    /// A removed share stays here at least until a checkpoint has removed it from the index.
    shares: BTreeMap<FileId, Arc<Share>>,
    eviction_cursor: Option<FileId>,
}

/// Lock order: the snapshot lock, a share's lock, `loaded`, `active`. The exception is the lock of a share
/// that is still private to the thread that loads it.
pub(crate) struct Registry {
    pub context: Arc<Context>,
    loaded: Mutex<LoadedShares>,
    active: Arc<ActiveShares>,
}

impl Registry {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context, loaded: Mutex::default(), active: Arc::default() }
    }

    /// Returns the active shares in ascending order of file id.
    pub fn list_active(&self) -> Vec<Arc<Share>> {
        self.active.lock().values().cloned().collect()
    }

    fn evict_from(&self, loaded: &mut LoadedShares, step_count: usize) {
        for _ in 0..step_count.min(loaded.shares.len()) {
            if self.context.share_cache_bytes.get_total() <= self.context.options.share_cache_bytes
            {
                return;
            }
            let start = loaded.eviction_cursor.map_or(Unbounded, Excluded);
            let next = loaded.shares.range((start, Unbounded)).next();
            let Some((&file_id, share)) = next.or(loaded.shares.first_key_value()) else { return };
            loaded.eviction_cursor = Some(file_id);
            if Arc::strong_count(share) == 1 {
                loaded.shares.remove(&file_id);
            }
        }
    }

    /// Evicts idle shares that nobody holds until the cache is within its limit.
    pub fn evict_shares(&self) {
        self.evict_from(&mut self.loaded.lock(), usize::MAX);
    }

    pub fn get_loaded(&self, file_id: FileId) -> Option<Arc<Share>> {
        self.loaded.lock().shares.get(&file_id).cloned()
    }

    /// Returns the share of `file_id` in any status. A corrupt header gives a lost share.
    pub async fn load_share(&self, file_id: FileId, reader: Reader) -> Result<Option<Arc<Share>>> {
        if let Some(share) = self.get_loaded(file_id) {
            return Ok(Some(share));
        }
        let entry = self.context.get_catalog().shares.get_value(&reader, file_id).await?;
        let mut header = None;
        if let Some(pointer) =
            entry.as_ref().and_then(|entry| entry.header.filter(|_| !entry.is_lost))
        {
            header = reader.read_block::<Header>(BlockKind::Header, pointer).await?;
        }
        let _snapshot_lock = self.context.snapshot_lock.read_recursive();
        let mut loaded = self.loaded.lock();
        // Within the reader's epoch, a share that has changed meanwhile is still loaded.
        reader.check_epoch()?;
        let (None, Some(entry)) = (loaded.shares.get(&file_id), entry) else {
            return Ok(loaded.shares.get(&file_id).cloned());
        };
        let share = match header.filter(|header| header.identity.is_valid_for(file_id)) {
            Some(header) => {
                let share = self.insert_share(&mut loaded, header.identity, Status::Intact);
                share.lock().restore_header(header, entry.history_blocks);
                share
            }
            None => self.insert_share(&mut loaded, Identity::from_file_id(file_id), Status::Lost),
        };
        self.evict_from(&mut loaded, EVICTION_STEP_COUNT);
        Ok(Some(share))
    }

    /// Like [`Registry::load_share`], but it blocks on a cache miss.
    pub fn get_share(&self, file_id: FileId) -> Result<Option<Arc<Share>>> {
        match self.get_loaded(file_id) {
            None => run_inline(
                self.load_share(file_id, Reader::for_request(&self.context, IoMode::Blocking)),
            ),
            share => Ok(share),
        }
    }

    fn insert_share(
        &self,
        loaded: &mut LoadedShares,
        identity: Identity,
        status: Status,
    ) -> Arc<Share> {
        let share = Share::new(&self.context, &self.active, identity, status);
        loaded.shares.insert(identity.file_id, share.clone());
        share
    }

    pub fn create_share(
        &self,
        file_id: FileId,
        encoding: Encoding,
        share_index: ShareIndex,
        control: Blob,
    ) -> Result<Arc<Share>> {
        let _snapshot_lock = self.context.snapshot_lock.read_recursive();
        let _loaded_predecessor = self.get_share(file_id)?;
        let mut loaded = self.loaded.lock();
        if loaded.shares.get(&file_id).is_some_and(|share| !share.is_removed()) {
            return Err(StoreError::ShareExists);
        }
        let build_entry = || LoggedEntry {
            entry: Entry::Create { encoding, share_index, control: control.clone() },
            group_hashes: Vec::new(),
        };
        let incarnation = self.context.log.append_entry(file_id, build_entry())?;
        self.context.share_count.add_amount(1);
        let identity = Identity { file_id, incarnation, encoding, share_index };
        let share = self.insert_share(&mut loaded, identity, Status::Intact);
        share.lock().replay_entry(incarnation, Replayed::Entry(build_entry()))?;
        Ok(share)
    }

    pub fn remove_share(&self, file_id: FileId) -> Result<LogPosition> {
        let Some(share) = self.get_share(file_id)? else { return Ok(LogPosition::default()) };
        let mut guard = share.lock();
        if !share.is_removed() {
            guard.submit_entry(Entry::Remove)?;
            self.context.share_count.subtract_amount(1);
        }
        Ok(guard.get_log_position())
    }

    pub fn replay_entry(
        &self,
        file_id: FileId,
        position: LogPosition,
        item: Replayed<LoggedEntry>,
    ) -> Result<()> {
        let reader = Reader::for_store(&self.context, IoMode::Blocking);
        let existing = run_inline(self.load_share(file_id, reader))?;
        let was_counted = existing.as_ref().is_some_and(|share| !share.is_removed());
        let insert_share =
            |identity, status| self.insert_share(&mut self.loaded.lock(), identity, status);
        let share = match item {
            // A predecessor that is not removed had a corrupt `Remove` entry.
            Replayed::Entry(LoggedEntry {
                entry: Entry::Create { encoding, share_index, .. },
                ..
            }) => {
                let identity = Identity { file_id, incarnation: position, encoding, share_index };
                if !identity.is_valid_for(file_id) {
                    return Err(StoreError::Corrupt("a log entry has an invalid share index"));
                }
                insert_share(identity, Status::Intact)
            }
            _ => existing
                .unwrap_or_else(|| insert_share(Identity::from_file_id(file_id), Status::Lost)),
        };
        share.lock().replay_entry(position, item)?;
        self.context.share_count.add_amount(u64::from(!share.is_removed()));
        self.context.share_count.subtract_amount(u64::from(was_counted));
        Ok(())
    }

    pub async fn list_shares(
        &self,
        after: Option<FileId>,
        limit: usize,
        mode: IoMode,
    ) -> Result<Vec<FileId>> {
        // A share that leaves the active set after this is in the index that is taken next.
        let (mut file_ids, mut removed) = (BTreeSet::new(), BTreeSet::new());
        for (file_id, share) in
            self.active.lock().range((after.map_or(Unbounded, Excluded), Unbounded))
        {
            if share.is_removed() { &mut removed } else { &mut file_ids }.insert(*file_id);
        }
        let (reader, catalog) =
            (Reader::for_request(&self.context, mode), self.context.get_catalog());
        let entries = catalog
            .shares
            .list_entries(&reader, after, limit.saturating_add(removed.len()))
            .await?;
        file_ids.extend(
            entries.into_iter().map(|entry| entry.0).filter(|next| !removed.contains(next)),
        );
        Ok(file_ids.into_iter().take(limit).collect())
    }
}
