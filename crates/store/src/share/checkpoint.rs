//! A share's background work: checkpoints, merging layers, and freeing space.
//!
//! The work is planned under the share's lock and done without it. It writes only where no
//! readable tree has live data: to positions that deltas shadow, and to unused tile slots.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::SignedRoot;

use super::header::{HEADER_SUFFIX, Header, build_header_path};
use super::history::write_history;
use super::pins::PinnedTree;
use super::state::{Core, Mutation, State, Status};
use super::{Share, ShareGuard};
use crate::context::build_shard_path;
use crate::tree::{
    FileUpdate, LayerSet, Overlay, Pointer, Relocation, ShareFiles, TreeWriter, TrimList, Walker,
    parse_file_name,
};
use crate::{LogPosition, Result, StoreError, StoreOptions};

/// One step of a merge copies at most this much, so that it cannot delay other checkpoints long.
const MERGE_STEP_BYTES: usize = 32 << 20;
/// A tree in more layers than this is merged even out of layers that pins keep.
const MAX_TREE_LAYER_COUNT: usize = 16;
/// With this many layers, checkpoints do not wait for the retention time.
const HIGH_LAYER_COUNT: usize = 24;

/// The parameters of one round of background work over all active shares.
#[derive(Clone, Copy)]
pub(crate) struct Round {
    pub now: Instant,
    /// Only durable mutations are checkpointed.
    pub durable_position: LogPosition,
    /// Younger mutations stay in memory, which keeps the versions that they replaced readable.
    pub min_age: Duration,
    /// Whether to checkpoint mutations that are younger than the checkpoint interval.
    pub is_forced: bool,
    pub is_disk_full: bool,
}

/// The layer that a checkpoint writes to.
#[derive(Clone, Copy)]
struct Target {
    layer: u8,
    is_new: bool,
    relocation: Relocation,
}

struct Plan {
    mutation_count: usize,
    /// The state after those mutations.
    state: State,
    /// The overlay up to that state.
    overlay: Overlay,
    historic_roots: Vec<Arc<SignedRoot>>,
    trims: TrimList,
    can_trim: bool,
    target: Option<Target>,
}

impl Core {
    /// Returns the layers that must not change: those of stagings, pins and logged grafts.
    fn get_frozen_layers(&self) -> LayerSet {
        let base_version = self.checkpointed.get_applied_version();
        let pinned = self.pins.values().filter_map(|pin| match pin.tree {
            Some(tree) => Some(tree.pointer.layers),
            None => (pin.version == base_version).then_some(self.overlay.base.layers),
        });
        let accepted = self.list_states().filter_map(|state| state.get_accepted_graft());
        (pinned.chain(accepted.map(|graft| graft.root.layers)))
            .chain(self.overlay.deltas.iter().map(|delta| delta.edit.get_graft_layers()))
            .chain(self.stagings.values().map(|staging| staging.get_layers()))
            .collect()
    }

    fn get_unused_layers(&self, frozen: LayerSet) -> LayerSet {
        self.existing_layers & !frozen & !self.overlay.base.layers
    }

    /// Returns the layers of the base that are to become one.
    fn get_mergeable_layers(&self, frozen: LayerSet) -> LayerSet {
        let layers = self.overlay.base.layers;
        if layers.count_layers() > MAX_TREE_LAYER_COUNT { layers } else { layers & !frozen }
    }

    fn can_trim(&self, frozen: LayerSet) -> bool {
        !self.trims.is_empty() && (self.overlay.base.layers & frozen).is_empty()
    }

    fn has_background_work(&self) -> bool {
        let frozen = self.get_frozen_layers();
        self.get_state().status == Status::Intact
            && (!self.get_unused_layers(frozen).is_empty()
                || self.get_mergeable_layers(frozen).count_layers() > 1
                || self.can_trim(frozen))
    }

    pub(super) fn is_idle(&self) -> bool {
        self.mutations.is_empty()
            && self.stagings.is_empty()
            && self.pins.is_empty()
            && !self.has_background_work()
    }

    pub(super) fn is_short_of_layers(&self) -> bool {
        self.existing_layers.count_layers() >= HIGH_LAYER_COUNT
    }

    pub(super) fn allocate_layer(&mut self) -> Result<u8> {
        let layer =
            (!self.existing_layers).list_layers().next().ok_or(StoreError::Busy("layers"))?;
        self.existing_layers = self.existing_layers | LayerSet::from_layer(layer);
        Ok(layer)
    }

    /// Returns how many of the oldest mutations `round` may checkpoint.
    fn count_eligible_mutations(&self, round: &Round) -> usize {
        let state = self.get_state();
        if state.status != Status::Intact && state.position <= round.durable_position {
            return self.mutations.len();
        }
        let base_version = self.checkpointed.get_applied_version();
        let pending_pins = self.pins.values().filter(|pin| pin.tree.is_none());
        let pinned =
            pending_pins.map(|pin| pin.version).filter(|pinned| *pinned > base_version).min();
        let min_age = if self.is_short_of_layers() { Duration::ZERO } else { round.min_age };
        self.mutations.partition_point(|Mutation { state, time, .. }| {
            state.position <= round.durable_position
                && round.now.saturating_duration_since(*time) >= min_age
                && pinned.is_none_or(|pinned| state.get_applied_version() <= pinned)
        })
    }

    fn is_checkpoint_due(&self, round: &Round, options: &StoreOptions) -> bool {
        let mut eligible = self.mutations.iter().take(self.count_eligible_mutations(round));
        eligible.any(|mutation| {
            round.is_forced
                || mutation.frees_space
                || self.is_short_of_layers()
                || round.now.saturating_duration_since(mutation.time) >= options.checkpoint_interval
        })
    }

    /// Gives the base to the pins of its version, and drops pins that cost too much space.
    fn update_pins(&mut self, files: &ShareFiles, round: &Round) -> Result<()> {
        if self.pins.is_empty() {
            return Ok(());
        }
        let mut total_bytes = 0;
        for layer in (self.overlay.base.layers | self.get_frozen_layers()).list_layers() {
            total_bytes += files.get_layer_bytes(layer)?.unwrap_or(0);
        }
        let quota_bytes =
            if round.is_disk_full { 0 } else { files.context.options.pin_quota_bytes };
        let base = PinnedTree { pointer: self.overlay.base, initial_bytes: total_bytes };
        let base_version = self.checkpointed.get_applied_version();
        self.pins.retain(|_, pin| {
            pin.tree = pin.tree.or((pin.version == base_version).then_some(base));
            pin.tree
                .is_none_or(|tree| total_bytes.saturating_sub(tree.initial_bytes) <= quota_bytes)
        });
        Ok(())
    }

    /// Chooses the largest writable layer of the base, so that a merge copies the least.
    fn choose_target(&mut self, files: &ShareFiles, frozen: LayerSet) -> Result<Target> {
        let mut sizes = Vec::new();
        for layer in (self.overlay.base.layers & !frozen).list_layers() {
            sizes.extend(files.get_layer_bytes(layer)?.map(|byte_count| (byte_count, layer)));
        }
        let largest = sizes.into_iter().max().map(|(_, layer)| layer);
        let layer = largest.map_or_else(|| self.allocate_layer(), Ok)?;
        let layers = self.get_mergeable_layers(frozen) & !LayerSet::from_layer(layer);
        let relocation = Relocation { layers, budget_bytes: MERGE_STEP_BYTES };
        Ok(Target { layer, is_new: largest.is_none(), relocation })
    }

    fn build_plan(&mut self, files: &ShareFiles, round: &Round) -> Result<Plan> {
        self.update_pins(files, round)?;
        let mutation_count = self.count_eligible_mutations(round);
        let state = self.list_states().nth(mutation_count).expect("the count is in range").clone();
        let frozen = self.get_frozen_layers();
        let is_intact = self.get_state().status == Status::Intact;
        let delta_count = (state.stamp - self.overlay.base_stamp) as usize;
        let writes_tree = state.status == Status::Intact
            && !state.tree.hash.is_hole()
            && (delta_count > 0 || self.get_mergeable_layers(frozen).count_layers() > 1);
        let target = writes_tree.then(|| self.choose_target(files, frozen)).transpose()?;
        self.oldest_version = self.oldest_version.max(state.get_applied_version());
        let mutations = self.mutations.iter().take(mutation_count);
        Ok(Plan {
            mutation_count,
            state,
            overlay: Overlay {
                deltas: self.overlay.deltas[..delta_count].to_vec(),
                ..self.overlay
            },
            historic_roots: mutations.flat_map(|next| next.historic_roots.clone()).collect(),
            trims: self.trims.clone(),
            can_trim: is_intact && self.can_trim(frozen),
            target,
        })
    }

    fn finish_plan(&mut self, plan: Plan, base: Pointer) {
        self.mutations.drain(..plan.mutation_count);
        self.overlay.deltas.drain(..plan.overlay.deltas.len());
        if self.mutations.is_empty() {
            self.mutations.shrink_to_fit();
            self.overlay.deltas.shrink_to_fit();
        }
        self.overlay.base = base;
        self.overlay.base_stamp = plan.state.stamp;
        self.checkpointed = plan.state;
        self.trims = plan.trims;
    }
}

impl Plan {
    /// Writes and syncs the data, then the header. Returns the new base.
    fn write_checkpoint(&mut self, files: &ShareFiles) -> Result<Pointer> {
        // Once the header is renamed, a retry would overwrite its tiles. So nothing opens after that.
        let directory = files.open_directory()?;
        if self.can_trim {
            self.trims.punch_holes(files, &self.overlay)?;
        }
        self.overlay.deltas.iter().for_each(|delta| self.trims.add_list(&delta.trims));
        let mut base = self.overlay.base;
        if let Some(Target { layer, is_new, relocation }) = self.target {
            let file = if is_new { files.create_layer(layer)? } else { files.open_layer(layer)? };
            let file = FileUpdate::begin(&files.context, file)?;
            let walker = Walker::new(files, &self.overlay, None);
            base = TreeWriter::new(walker, layer, &file, relocation).write_tree(self.state.tree)?;
            file.sync_data()?;
        } else if self.state.tree.hash.is_hole() {
            (base, self.trims) = (Pointer::HOLE, TrimList::default());
        }
        let roots = std::mem::take(&mut self.historic_roots);
        let is_history_new = write_history(files, roots, self.state.get_latest_version())?;
        if is_history_new || self.target.is_some_and(|target| target.is_new) {
            directory.sync_names()?;
        }
        Header::new(files, &self.state, base, &self.trims).write_to(files, &directory)?;
        Ok(base)
    }
}

/// Deletes the files of a share that was removed at `position`, but not those of a successor.
fn remove_files(files: &ShareFiles, position: LogPosition) -> Result<()> {
    let (context, directory) = (&files.context, build_shard_path(files.get_shard()));
    if !context.shards.lock().contains(&files.get_shard()) {
        return Ok(());
    }
    (!LayerSet::EMPTY).list_layers().for_each(|layer| files.close_layer(layer));
    if Header::read_from(context, files.file_id)?.is_some_and(|header| header.position < position) {
        context.disk.remove_file(&build_header_path(files.file_id, HEADER_SUFFIX))?;
    }
    for entry in context.list_directory(&directory)? {
        if parse_file_name(&entry.name).is_some_and(|(file_id, incarnation, _)| {
            file_id == files.file_id && incarnation < position
        }) {
            FileUpdate::remove_file(context, &format!("{directory}/{}", entry.name))?;
        }
    }
    files.open_directory()?.sync_names()
}

impl Share {
    fn remove_unused_layers(&self, round: &Round) -> Result<()> {
        let mut core = self.core.lock();
        if core.get_state().status != Status::Intact {
            return Ok(());
        }
        core.update_pins(&self.files, round)?;
        let unused_layers = core.get_unused_layers(core.get_frozen_layers());
        drop(core);
        for layer in unused_layers.list_layers() {
            self.files.remove_layer(layer)?;
            let mut core = self.core.lock();
            core.existing_layers = core.existing_layers & !LayerSet::from_layer(layer);
        }
        Ok(())
    }

    /// Does the share's due work, or one step of it. Blocks. Only one call runs at a time.
    pub(crate) fn run_checkpoint(&self, round: &Round) -> Result<()> {
        let files = &self.files;
        // This precedes the plan, or each failed attempt would allocate a layer until none is left.
        self.remove_unused_layers(round)?;
        let mut plan = self.core.lock().build_plan(files, round)?;
        if plan.mutation_count == 0 && plan.target.is_none() && !plan.can_trim {
            return Ok(());
        }
        let base = match plan.state.status {
            Status::Removed => remove_files(files, plan.state.position).map(|()| Pointer::HOLE)?,
            Status::Intact | Status::Lost => plan.write_checkpoint(files)?,
        };
        let mut guard = self.lock();
        guard.core.finish_plan(plan, base);
        guard.update_cache_charge();
        Ok(())
    }
}

impl ShareGuard<'_> {
    /// Expires pins and stagings, and leaves the set of active shares if nothing is left to do.
    pub(crate) fn expire_state(&mut self, now: Instant) {
        let timeout = self.get_files().context.options.staging_timeout;
        let accepted_id = self.core.get_state().get_accepted_graft().map(|graft| graft.staging_id);
        self.core.pins.retain(|_, pin| pin.deadline > now);
        self.core.stagings.retain(|staging_id, staging| {
            if Some(*staging_id) == accepted_id {
                staging.last_use = now;
            }
            now.saturating_duration_since(staging.last_use) < timeout
        });
        if self.core.is_idle()
            && let Some(active_shares) = self.share.active_shares.upgrade()
        {
            self.core.is_active = false;
            active_shares.lock().remove(&self.share.files.serial);
        }
    }

    pub(crate) fn has_due_work(&self, round: &Round) -> bool {
        self.core.is_checkpoint_due(round, &self.get_files().context.options)
            || self.core.has_background_work()
    }

    /// Returns the position and time of the oldest mutation that is not checkpointed.
    pub(crate) fn get_oldest_mutation(&self) -> Option<(LogPosition, Instant)> {
        self.core.mutations.front().map(|mutation| (mutation.state.position, mutation.time))
    }
}
