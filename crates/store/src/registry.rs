//! The loaded shares: lookup, creation, removal, eviction and log replay.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use parking_lot::Mutex;
use truckee_format::{Blob, Encoding, FileId, ShareIndex};

use crate::context::{Context, build_shard_path};
use crate::log::Replayed;
use crate::share::{ActiveShares, Entry, HEADER_SUFFIX, NEW_HEADER_SUFFIX, Share, Status};
use crate::tree::{FileUpdate, parse_file_name};
use crate::{LogPosition, Result, StoreError};

/// One lookup examines at most this many shares for eviction.
const EVICTION_STEP_COUNT: usize = 8;

#[derive(Default)]
struct LoadedShares {
    /// A removed share stays here at least until its header is deleted.
    shares: BTreeMap<FileId, Arc<Share>>,
    eviction_cursor: Option<FileId>,
}

/// Lock order: a share's lock, then `loaded`, then `active`. The exception is a share that is
/// still private to the thread that loads it.
pub(crate) struct Registry {
    pub context: Arc<Context>,
    loaded: Mutex<LoadedShares>,
    active: Arc<ActiveShares>,
    /// Held while a `Create` entry is logged but its share is not yet active.
    creation: Mutex<()>,
}

pub(crate) fn parse_header_name(name: &str) -> Option<FileId> {
    name.strip_suffix(HEADER_SUFFIX)?.parse().ok()
}

impl Registry {
    pub fn new(context: Context) -> Self {
        let (loaded, active, creation) = Default::default();
        Self { context: Arc::new(context), loaded, active, creation }
    }

    /// Returns the active shares. They include the share of every entry logged before the call.
    pub fn list_active(&self) -> Vec<Arc<Share>> {
        let _creation = self.creation.lock();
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

    fn load_into(&self, loaded: &mut LoadedShares, file_id: FileId) -> Result<Option<Arc<Share>>> {
        if let Some(share) = loaded.shares.get(&file_id) {
            return Ok(Some(share.clone()));
        }
        let share = Share::load_from_disk(&self.context, &self.active, file_id, false)?;
        loaded.shares.extend(share.clone().map(|share| (file_id, share)));
        self.evict_from(loaded, EVICTION_STEP_COUNT);
        Ok(share)
    }

    /// Returns the share of `file_id` in any status.
    pub fn load_share(&self, file_id: FileId) -> Result<Option<Arc<Share>>> {
        self.load_into(&mut self.loaded.lock(), file_id)
    }

    fn insert_created(
        &self,
        loaded: &mut LoadedShares,
        identity: (FileId, Encoding, ShareIndex),
        position: LogPosition,
        item: Replayed<Entry>,
    ) -> Result<Arc<Share>> {
        let share = Share::from_creation(&self.context, &self.active, identity, position);
        share.lock().replay_entry(position, item)?;
        loaded.shares.insert(identity.0, share.clone());
        Ok(share)
    }

    pub fn create_share(
        &self,
        file_id: FileId,
        encoding: Encoding,
        share_index: ShareIndex,
        control: Blob,
    ) -> Result<Arc<Share>> {
        let mut loaded = self.loaded.lock();
        if self.load_into(&mut loaded, file_id)?.is_some_and(|share| !share.is_removed()) {
            return Err(StoreError::ShareExists);
        }
        let _creation = self.creation.lock();
        let entry = Entry::Create { encoding, share_index, control };
        let (position, entry_bytes) = self.context.log.append_entry(file_id, &entry)?;
        self.context.share_count.add_amount(1);
        let item = Replayed::Entry { entry, entry_bytes };
        self.insert_created(&mut loaded, (file_id, encoding, share_index), position, item)
    }

    pub fn remove_share(&self, file_id: FileId) -> Result<LogPosition> {
        let Some(share) = self.load_share(file_id)? else { return Ok(LogPosition::default()) };
        let mut guard = share.lock();
        if !share.is_removed() {
            guard.submit_entry(Entry::Remove)?;
            self.context.share_count.subtract_amount(1);
        }
        Ok(guard.get_log_position())
    }

    fn replay_entry(
        &self,
        file_id: FileId,
        position: LogPosition,
        item: Replayed<Entry>,
    ) -> Result<()> {
        let existing = self.load_share(file_id)?;
        if existing.as_ref().is_some_and(|share| position <= share.lock().get_log_position()) {
            return Ok(());
        }
        let was_counted = existing.as_ref().is_some_and(|share| !share.is_removed());
        let share = if let Replayed::Entry {
            entry: Entry::Create { encoding, share_index, .. },
            ..
        } = item
        {
            if share_index.as_usize() >= encoding.total_shares() {
                return Err(StoreError::Corrupt("a log entry has an invalid share index"));
            }
            // The predecessor is still here only if its `Remove` entry was corrupt.
            if let Some(predecessor) = existing.filter(|share| !share.is_removed()) {
                predecessor.lock().force_status(position.get_previous(), Status::Removed);
            }
            let identity = (file_id, encoding, share_index);
            self.insert_created(&mut self.loaded.lock(), identity, position, item)?
        } else {
            let load_lost = || Share::load_from_disk(&self.context, &self.active, file_id, true);
            let share = existing.map_or_else(load_lost, |share| Ok(Some(share)))?;
            let share = share.expect("must_exist always gives a share");
            share.lock().replay_entry(position, item)?;
            self.loaded.lock().shares.insert(file_id, share.clone());
            share
        };
        self.context.share_count.add_amount(u64::from(!share.is_removed()));
        self.context.share_count.subtract_amount(u64::from(was_counted));
        Ok(())
    }

    pub fn replay_log(&self) -> Result<()> {
        self.context
            .log
            .replay_entries(|file_id, position, item| self.replay_entry(file_id, position, item))?;
        self.list_active().iter().for_each(|share| share.lock().finish_replay());
        Ok(())
    }

    pub fn list_shares(&self, after: Option<FileId>, limit: usize) -> Result<Vec<FileId>> {
        let mut file_ids = Vec::new();
        // The lock keeps a share from moving from memory to disk between the two listings.
        let loaded = self.loaded.lock();
        let shards = self.context.shards.lock().clone();
        let start = after.map_or(Unbounded, Excluded);
        let mut in_memory = loaded.shares.range((start, Unbounded)).peekable();
        for shard in after.map_or(0, |after| after.0.0[0])..=u8::MAX {
            if file_ids.len() >= limit {
                break;
            }
            let mut found = BTreeSet::new();
            if shards.contains(&shard) {
                let entries = self.context.list_directory(&build_shard_path(shard))?;
                found.extend(entries.iter().filter_map(|entry| parse_header_name(&entry.name)));
            }
            while let Some((file_id, share)) = in_memory.next_if(|(next, _)| next.0.0[0] == shard) {
                if share.is_removed() {
                    found.remove(file_id)
                } else {
                    found.insert(*file_id)
                };
            }
            file_ids.extend(found.into_iter().filter(|file_id| Some(*file_id) > after));
        }
        file_ids.truncate(limit);
        Ok(file_ids)
    }

    /// Finds the files that a crash left behind in one shard. Blocks.
    ///
    /// If it returns a position, it must run again once that position is durable.
    pub fn sweep_shard(&self, shard: u8) -> Result<Option<LogPosition>> {
        let mut retry_position = None;
        let (context, directory) = (&self.context, build_shard_path(shard));
        let open_position = context.log.get_open_position();
        let entries = context.list_directory(&directory)?;
        // Only a checkpoint of a committed version writes a history file.
        let committed_shares: BTreeSet<_> = (entries.iter())
            .filter_map(|entry| parse_file_name(&entry.name))
            .filter_map(|(file_id, incarnation, layer)| {
                layer.is_none().then_some((file_id, incarnation))
            })
            .collect();
        for entry in entries {
            let path = format!("{directory}/{}", entry.name);
            if entry.name.ends_with(NEW_HEADER_SUFFIX) {
                context.disk.remove_file(&path)?;
            }
            let parsed = parse_file_name(&entry.name).filter(|parsed| parsed.1 < open_position);
            let Some((file_id, incarnation, layer)) = parsed else { continue };
            let Some(share) = self.load_share(file_id)? else {
                // No crash explains these files: an unfinished removal would still be in the log.
                if committed_shares.contains(&(file_id, incarnation)) {
                    tracing::warn!(path, "keeping a file whose share header is missing");
                } else {
                    FileUpdate::remove_file(context, &path)?;
                }
                continue;
            };
            // The file may belong to a removed share until this position is durable.
            let replaced_position = match share.get_status() {
                Status::Lost => continue,
                Status::Intact if share.get_incarnation() == incarnation => {
                    layer.into_iter().for_each(|layer| share.lock().adopt_layer(layer));
                    continue;
                }
                Status::Intact => share.get_incarnation(),
                Status::Removed => share.lock().get_log_position(),
            };
            if replaced_position <= context.log.get_durable_position() {
                FileUpdate::remove_file(context, &path)?;
            } else {
                retry_position = retry_position.max(Some(replaced_position));
            }
        }
        Ok(retry_position)
    }
}
