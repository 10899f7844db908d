//! What a share knows only in memory about its retained versions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{NodeId, RetainedList, Version};
use truckee_protocol::CopyState;
use truckee_store::RetainedState;

use crate::repair::SpaceShortage;

/// The damaged nodes that one version remembers. A scan of the damaged ranges finds the rest again.
const MAX_DAMAGED_NODES: usize = 1024;
/// A failed copy starts again from the beginning. The pause after it limits the discarded bytes to this rate.
const MAX_DISCARDED_BYTES_PER_SECOND: u64 = 1 << 20;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);
/// Each consecutive failure doubles [`MIN_RETRY_DELAY`], up to this many times.
const MAX_DOUBLING_COUNT: u32 = 8;

#[derive(Default)]
pub(crate) struct RetentionState {
    /// The subtrees to fetch again although their hashes match.
    damaged_nodes: BTreeMap<Version, Vec<NodeId>>,
    unrecoverable_versions: BTreeSet<Version>,
    /// The versions whose last copy did not fit.
    pub(super) space_shortages: BTreeMap<Version, SpaceShortage>,
    /// Whether a task exists for the share.
    pub(super) is_queued: bool,
    /// The record bytes that the failed copies of the current pass have written.
    pub(super) discarded_bytes: u64,
    consecutive_failure_count: u32,
    retry_time: Option<Instant>,
}

impl RetentionState {
    /// Combines what is known of `version` with its state in the store.
    pub(crate) fn get_copy_state(&self, version: Version, stored: RetainedState) -> CopyState {
        match stored {
            RetainedState::Expired => CopyState::Expired,
            RetainedState::Stored if !self.damaged_nodes.contains_key(&version) => {
                CopyState::Stored
            }
            _ if self.unrecoverable_versions.contains(&version) => CopyState::Unrecoverable,
            RetainedState::Stored | RetainedState::Missing => CopyState::Missing,
        }
    }

    /// Returns whether the damage is new and recorded.
    pub(super) fn add_damage(&mut self, version: Version, node: NodeId) -> bool {
        let nodes = self.damaged_nodes.entry(version).or_default();
        let is_added = nodes.len() < MAX_DAMAGED_NODES && !nodes.contains(&node);
        nodes.extend(is_added.then_some(node));
        is_added
    }

    pub(crate) fn has_damage(&self) -> bool {
        !self.damaged_nodes.is_empty()
    }

    pub(super) fn list_damaged_nodes(&self, version: Version) -> Vec<NodeId> {
        self.damaged_nodes.get(&version).cloned().unwrap_or_default()
    }

    /// Records a complete copy of `version` that has replaced `healed_nodes`.
    pub(super) fn record_copy(&mut self, version: Version, healed_nodes: &[NodeId]) {
        self.unrecoverable_versions.remove(&version);
        self.record_healing(version, healed_nodes);
    }

    pub(super) fn record_healing(&mut self, version: Version, healed_nodes: &[NodeId]) {
        if let Some(nodes) = self.damaged_nodes.get_mut(&version) {
            nodes.retain(|node| !healed_nodes.contains(node));
        }
        self.damaged_nodes.retain(|_, nodes| !nodes.is_empty());
    }

    /// Returns whether `version` was not marked before.
    pub(super) fn mark_unrecoverable(&mut self, version: Version) -> bool {
        self.unrecoverable_versions.insert(version)
    }

    pub(super) fn remove_unlisted_versions(&mut self, list: &RetainedList) {
        self.damaged_nodes.retain(|version, _| list.find_entry(*version).is_some());
        self.space_shortages.retain(|version, _| list.find_entry(*version).is_some());
        self.unrecoverable_versions.retain(|version| list.find_entry(*version).is_some());
    }

    pub(super) fn record_successful_pass(&mut self) {
        (self.consecutive_failure_count, self.retry_time) = (0, None);
    }

    /// Returns the pause before the next pass.
    pub(super) fn record_failed_pass(&mut self) -> Duration {
        let min_delay =
            MIN_RETRY_DELAY * (1 << self.consecutive_failure_count.min(MAX_DOUBLING_COUNT));
        let seconds = std::mem::take(&mut self.discarded_bytes) / MAX_DISCARDED_BYTES_PER_SECOND;
        let delay = Duration::from_secs(seconds).clamp(min_delay, MAX_RETRY_DELAY);
        self.consecutive_failure_count += 1;
        self.retry_time = Some(Instant::now() + delay);
        delay
    }

    pub(super) fn is_retry_due(&self) -> bool {
        self.retry_time.is_none_or(|time| time <= Instant::now())
    }
}
