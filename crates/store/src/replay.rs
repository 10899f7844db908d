//! Replays the log at a start.
//!
//! If one checkpoint of the whole log might not fit on the disk, replay stops at a position, checkpoints
//! that prefix, and continues with the space that this has freed. Another program can leave a disk in
//! that state, and so could earlier releases. Slots that a failed checkpoint has overwritten with later
//! content are harmless, as in any replay: the rest of the log replaces them again.

use std::collections::{BTreeMap, VecDeque};

use truckee_format::FileId;

use crate::checkpoint::{CheckpointSnapshot, Pacing, punch_abandoned_writes};
use crate::log::Replayed;
use crate::reader::{IoMode, Reader, run_inline};
use crate::registry::Registry;
use crate::share::{Entry, LoggedEntry, Status};
use crate::tree::Geometry;
use crate::{LogPosition, Result, StoreError};

/// The number of log entries whose reads a start makes together.
const CHUNK_LENGTH: usize = 2048;

type Item = (FileId, LogPosition, Replayed<LoggedEntry>);

struct Replay<'a> {
    registry: &'a Registry,
    /// The items that are read and not applied, in log order.
    backlog: VecDeque<Item>,
    /// The highest applied position.
    position: LogPosition,
    /// The most disk space that the applied items may need.
    max_bytes: u64,
}

/// Applies the log, and frees the space of writes that it does not refer to. Blocks.
pub(crate) fn replay_log(registry: &Registry) -> Result<()> {
    let context = &registry.context;
    let (backlog, position, max_bytes) =
        (VecDeque::new(), LogPosition::default(), context.get_available_bytes()? / 2);
    let mut replay = Replay { registry, backlog, position, max_bytes };
    context.log.replay_entries(&context.disk, |file_id, position, item| {
        replay.backlog.push_back((file_id, position, item));
        if replay.backlog.len() == CHUNK_LENGTH { replay.apply_backlog() } else { Ok(()) }
    })?;
    replay.apply_backlog()?;
    if !replay.backlog.is_empty() {
        replay.checkpoint_prefixes()?;
    }
    punch_abandoned_writes(context);
    registry.list_active().iter().for_each(|share| share.lock().finish_replay());
    Ok(())
}

impl Replay<'_> {
    fn needs_checkpoint(&self) -> bool {
        let context = &self.registry.context;
        // No checkpoint frees what accepted proposals have reserved.
        context.get_committed_bytes() > self.max_bytes
            && context.get_reservation_bytes() > self.max_bytes / 4
    }

    fn apply_item(&mut self, (file_id, position, item): Item) -> Result<()> {
        self.position = self.position.max(position);
        self.registry.replay_entry(file_id, position, item)
    }

    /// Loads the shares and tiles of the next `item_count` items concurrently.
    fn prefetch_items(&self, item_count: usize) {
        let context = &self.registry.context;
        context.disk.run_concurrently(item_count, &|index| {
            let reader = Reader::for_store(context, IoMode::Blocking);
            if let (file_id, _, Replayed::Entry(logged)) = &self.backlog[index]
                && let Ok(Some(share)) =
                    run_inline(self.registry.load_share(*file_id, reader.clone()))
            {
                share.prefetch_entry(&logged.entry, reader);
            }
        });
    }

    /// Applies items until none is left or they need a checkpoint.
    fn apply_backlog(&mut self) -> Result<()> {
        let mut prefetched_count = 0;
        while !self.backlog.is_empty() && !self.needs_checkpoint() {
            if prefetched_count == 0 {
                prefetched_count = self.backlog.len().min(CHUNK_LENGTH);
                self.prefetch_items(prefetched_count);
            }
            prefetched_count -= 1;
            let item = self.backlog.pop_front().expect("the backlog is not empty");
            self.apply_item(item)?;
        }
        Ok(())
    }

    /// Keeps the extents of the backlog's direct writes from being allocated or punched.
    fn withhold_direct_writes(&self) -> Result<()> {
        let (context, mut geometries) = (&self.registry.context, BTreeMap::new());
        for (file_id, _, item) in &self.backlog {
            let Replayed::Entry(LoggedEntry { entry, .. }) = item else { continue };
            if let Entry::Create { encoding, .. } = entry {
                geometries.insert(*file_id, Some(Geometry::from_encoding(encoding)));
            } else if !geometries.contains_key(file_id) {
                let share = self.registry.get_share(*file_id)?;
                let intact = share.filter(|share| share.get_status() == Status::Intact);
                geometries
                    .insert(*file_id, intact.map(|it| Geometry::from_encoding(&it.get_encoding())));
            }
            if let Some(geometry) = geometries[file_id] {
                let mut allocator = context.records.allocator.lock();
                entry.list_stored_extents(geometry).for_each(|it| allocator.withhold_extent(it));
            }
        }
        Ok(())
    }

    /// Writes a checkpoint at the highest applied position.
    fn checkpoint_prefix(&mut self, previous_position: LogPosition) -> Result<LogPosition> {
        // An entry that waited for its direct write follows later ones of other files.
        let (earlier, later): (VecDeque<_>, _) =
            self.backlog.drain(..).partition(|item| item.1 <= self.position);
        self.backlog = later;
        earlier.into_iter().try_for_each(|item| self.apply_item(item))?;
        for (file_id, _, item) in &self.backlog {
            if let Replayed::Entry(LoggedEntry { entry: entry @ Entry::Pin { .. }, .. }) = item
                && let Some(share) = self.registry.get_share(*file_id)?
            {
                share.lock().replay_pin_early(entry, self.position)?;
            }
        }
        let snapshot =
            CheckpointSnapshot::take_from(self.registry, previous_position).limit_to(self.position);
        run_inline(snapshot.write_checkpoint(
            &self.registry.context,
            IoMode::Blocking,
            &Pacing::UNPACED,
        ))
    }

    /// Applies the backlog, with a checkpoint whenever half of the disk's space is needed.
    fn checkpoint_prefixes(&mut self) -> Result<()> {
        let (context, mut position) = (&self.registry.context, LogPosition::default());
        self.withhold_direct_writes()?;
        punch_abandoned_writes(context);
        context.reserve_file.set_length(&*context.disk, 0);
        let initial_bytes = context.get_available_bytes()?;
        loop {
            let available_bytes = context.get_available_bytes()?;
            self.max_bytes = available_bytes / 2;
            self.apply_backlog()?;
            // Prefixes that only take space may hold records which the rest of the log deletes.
            if self.backlog.is_empty() || available_bytes < initial_bytes / 4 {
                break;
            }
            tracing::info!(available_bytes, "checkpointing a part of the log, for lack of space");
            match self.checkpoint_prefix(position) {
                Err(StoreError::DiskFull) => break,
                result => position = result?,
            }
        }
        self.max_bytes = u64::MAX;
        self.apply_backlog()?;
        context.records.allocator.lock().release_withheld_extents();
        Ok(())
    }
}
