//! Pins, which keep a version readable after checkpoints have passed it.
//!
//! A checkpoint stops at each pinned version. The pin then keeps that stored tree, and later
//! checkpoints write to layers that the tree does not use.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::Version;

use super::ShareGuard;
use super::state::Core;
use crate::tree::Pointer;
use crate::{MAX_PIN_COUNT, Result, StoreError};

/// A longer time to live is shortened to this.
const MAX_PIN_TTL: Duration = Duration::from_secs(7 * 24 * 3600);
/// The layer demand at which a new pinned version is refused. It is below the limit for stagings,
/// so that readers cannot block large writes.
const MAX_PIN_LAYER_DEMAND: usize = 32;

/// The stored tree of a pinned version.
#[derive(Clone, Copy)]
pub(super) struct PinnedTree {
    pub pointer: Pointer,
    /// The share's disk usage when checkpoints reached the version.
    pub initial_bytes: u64,
}

pub(super) struct Pin {
    pub version: Version,
    pub deadline: Instant,
    /// `None` until a checkpoint is about to pass the version.
    pub tree: Option<PinnedTree>,
}

impl Core {
    pub(super) fn find_pinned_tree(&self, version: Version) -> Option<Pointer> {
        if version == Version(0) {
            return Some(Pointer::HOLE);
        }
        self.find_pin_tree(version).map(|tree| tree.pointer)
    }

    fn find_pin_tree(&self, version: Version) -> Option<PinnedTree> {
        self.pins.values().filter(|pin| pin.version == version).find_map(|pin| pin.tree)
    }

    /// Fails if the layers that exist, or that pins and stagings will require, reach `max_demand`.
    pub(super) fn check_spare_layer(&self, max_demand: usize) -> Result<()> {
        let pending = self.pins.values().filter(|pin| pin.tree.is_none()).map(|pin| pin.version);
        let demand = self.existing_layers.count_layers()
            + self.stagings.len()
            + pending.collect::<BTreeSet<_>>().len();
        if demand >= max_demand {
            return Err(StoreError::Busy("pinned versions and unmerged stagings"));
        }
        Ok(())
    }
}

impl ShareGuard<'_> {
    /// Keeps `version` readable for `ttl` from now, replacing any pin with the same `pin_id`.
    ///
    /// The version must be readable now. A pin ends early at a restart, or when the share's files
    /// have grown by `StoreOptions::pin_quota_bytes`, or have grown at all on a full disk.
    pub fn pin(&mut self, pin_id: u128, version: Version, ttl: Duration) -> Result<()> {
        self.check_intact()?;
        if version == Version(0) {
            self.unpin(pin_id);
            return Ok(());
        }
        let tree = self.core.find_pin_tree(version);
        if tree.is_none() && self.core.find_retained(version).is_none() {
            let applied = self.get_applied_version();
            return Err(StoreError::VersionUnavailable { version, applied });
        }
        if self.core.pins.len() >= MAX_PIN_COUNT && !self.core.pins.contains_key(&pin_id) {
            return Err(StoreError::Busy("pins"));
        }
        if self.core.pins.values().all(|pin| pin.version != version) {
            self.core.check_spare_layer(MAX_PIN_LAYER_DEMAND)?;
        }
        let deadline = Instant::now() + ttl.min(MAX_PIN_TTL);
        self.core.pins.insert(pin_id, Pin { version, deadline, tree });
        self.activate_share();
        Ok(())
    }

    /// Ends a pin, if it exists.
    pub fn unpin(&mut self, pin_id: u128) {
        self.core.pins.remove(&pin_id);
    }
}
