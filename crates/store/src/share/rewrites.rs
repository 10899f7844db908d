//! Estimates and reserves what a checkpoint rewrites for the mutations of one share.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use truckee_format::{Change, MAX_ROOT_BYTES, ProposalBody, RecordRun, RetainedList};

use super::history::BLOCK_VERSION_COUNT;
use super::runs::estimate_disk_bytes;
use super::{Entry, ShareGuard};
use crate::Result;
use crate::counter::Charge;
use crate::error::check_node;
use crate::space::Margin;
use crate::tree::find_covering_level;

/// Both copies of a share's index page, and the parts of its header that are not in its state.
const SHARE_REWRITE_BYTES: usize = 16 << 10;
/// What a tree or a history block adds to the header and the index entry.
const REFERENCE_BYTES: usize = 192;

/// Returns what `list` and the tree that it retains add to the header and the index entry.
fn measure_list(list: &RetainedList) -> usize {
    borsh::object_length(list).unwrap_or(0) + MAX_ROOT_BYTES + REFERENCE_BYTES
}

impl ShareGuard<'_> {
    /// Returns the most disk space that applying `changes` adds to a checkpoint, apart from records.
    fn estimate_rewrite_bytes(&self, changes: &[Change], retains_parent: bool) -> u64 {
        let (geometry, mut nodes, mut end) = (self.share.geometry, Vec::new(), 0);
        for change in changes.iter().filter(|change| check_node(change.node).is_ok()) {
            nodes.push(change.node);
            end = if change.hash.is_hole() { end } else { change.node.get_segments().end };
        }
        let top_level =
            geometry.find_stored_level(self.core.state.tree.level.max(find_covering_level(end)));
        let shares_tiles = retains_parent || !self.core.state.retained.is_empty();
        let tile_count =
            if shares_tiles { geometry.count_rewritten_tiles(&nodes, top_level) } else { 0 };
        geometry.estimate_rewrite_bytes(&nodes, top_level)
            + self.share.context.estimate_reference_bytes(tile_count)
    }

    /// Returns the most disk space that the checkpoint of `changes` and their `runs` needs.
    fn estimate_change_bytes(
        &self,
        changes: &[Change],
        runs: &[RecordRun],
        retains_parent: bool,
    ) -> u64 {
        let record_bytes = runs.iter().map(|run| estimate_disk_bytes(self.share.geometry, run));
        self.estimate_rewrite_bytes(changes, retains_parent) + record_bytes.sum::<u64>()
    }

    fn get_accepted_reservation(&self) -> u64 {
        self.core.accepted_charge.as_ref().map_or(0, Charge::get_amount)
    }

    /// Fails unless the disk has room for `changes` and `runs` in place of the accepted proposal.
    pub(super) fn check_rewrites(
        &self,
        changes: &[Change],
        runs: &[RecordRun],
        margin: Margin,
    ) -> Result<()> {
        let byte_count = self.estimate_change_bytes(changes, runs, false);
        self.share.context.check_rewrite_space(byte_count, self.get_accepted_reservation(), margin)
    }

    /// Fails unless the disk has room for the checkpoint of `changes` and their `runs`.
    ///
    /// [`StoreError::Busy`](crate::StoreError::Busy) means that it will have after a checkpoint.
    pub fn check_install_space(&self, changes: &[Change], runs: &[RecordRun]) -> Result<()> {
        self.check_rewrites(changes, runs, Margin::Quarter)
    }

    /// A hole within a group copies the rest of it. If a retained version keeps the original, that
    /// space does not come back, so the copy is admitted and reserved as new records are.
    pub(super) fn estimate_copied_bytes(&self, changes: &[Change], is_retained: bool) -> u64 {
        let geometry = self.share.geometry;
        let holes = (changes.iter()).filter(|change| {
            is_retained && change.hash.is_hole() && change.node.level < geometry.get_group_level()
        });
        let groups: BTreeSet<_> = holes.map(|hole| geometry.find_group(hole.node)).collect();
        (groups.len() * geometry.get_group_bytes()) as u64
    }

    pub(super) fn has_retained_trees(&self) -> bool {
        !self.core.state.retained.stored.is_empty()
    }

    /// Returns the number of stored retained versions that `body` still lists.
    fn count_kept_versions(&self, body: &ProposalBody) -> usize {
        let stored = &self.core.state.retained.stored;
        body.get_new_retained_list().map_or(stored.len(), |list| {
            stored.keys().filter(|version| list.find_entry(**version).is_some()).count()
        })
    }

    /// Returns the disk space of the groups that the holes of `body` copy from retained versions.
    /// A truncation is exempt: it must be admitted on a full disk.
    pub fn estimate_proposal_copies(&self, body: &ProposalBody) -> u64 {
        let is_truncation = self.get_applied_root().is_some_and(|root| body.size < root.size);
        let is_retained = body.retains_parent() || self.count_kept_versions(body) > 0;
        self.estimate_copied_bytes(&body.changes, is_retained && !body.deleted && !is_truncation)
    }

    /// Reserves the groups that `entry` copies from retained versions.
    pub(super) fn charge_copied_groups(&self, entry: &Entry) {
        self.share.context.reserved_bytes.add_amount(match entry {
            Entry::Accept { proposal, .. } => self.estimate_proposal_copies(&proposal.body),
            Entry::Install { root, changes, .. } => {
                self.estimate_copied_bytes(changes, !root.retained_digest.is_hole())
            }
            Entry::StageHash(_, change) => {
                self.estimate_copied_bytes(&[*change], self.has_retained_trees())
            }
            _ => 0,
        });
    }

    /// Like [`ShareGuard::check_install_space`], for accepting `body`. A deletion is always admitted, and
    /// so is a proposal without changes that frees a retained version.
    pub fn check_proposal_space(&self, body: &ProposalBody, runs: &[RecordRun]) -> Result<()> {
        let is_truncation = self.get_applied_root().is_some_and(|root| body.size < root.size);
        let margin = if is_truncation { Margin::Eighth } else { Margin::Quarter };
        let frees_version = self.count_kept_versions(body) < self.core.state.retained.stored.len();
        let accepted = self.get_accepted().map(|accepted| &accepted.body);
        if body.deleted || accepted == Some(body) || (body.changes.is_empty() && frees_version) {
            return Ok(());
        }
        let copied_bytes = self.estimate_proposal_copies(body);
        if copied_bytes > 0 {
            self.share.context.check_space_using_reserve(copied_bytes)?;
        }
        let released_bytes = match accepted {
            // The request's parent root will turn the accepted proposal's reservation into rewrites.
            Some(accepted) if accepted.version < body.version => 0,
            _ => self.get_accepted_reservation(),
        };
        let byte_count = self.estimate_change_bytes(&body.changes, runs, body.retains_parent());
        self.share.context.check_rewrite_space(byte_count, released_bytes, margin)
    }

    /// A root cannot be refused, so the accepted proposal holds the space for it until it is replaced.
    pub(super) fn reserve_accepted_rewrites(&mut self) {
        let byte_count = self.get_accepted().map(|proposal| {
            self.estimate_rewrite_bytes(&proposal.body.changes, proposal.body.retains_parent())
        });
        let counter = &self.share.context.accepted_rewrite_bytes;
        self.core.accepted_charge = byte_count.map(|count| counter.charge_amount(count));
    }

    /// Accounts for the blocks that `entry`, which has `root_count` roots, makes the checkpoint rewrite.
    pub(super) fn charge_block_rewrites(&mut self, entry: &Entry, root_count: usize) {
        let context = &self.share.context;
        let mut byte_count = root_count * MAX_ROOT_BYTES
            + match entry {
                Entry::Create { control, .. } | Entry::SetControl(control) => control.len(),
                Entry::Accept { proposal, .. } => {
                    let list = proposal.body.get_new_retained_list();
                    size_of_val(&proposal.body.changes[..])
                        + list.map_or(0, |list| measure_list(list))
                }
                Entry::OfferRetainedList(list) => measure_list(list),
                Entry::InstallRetained(..) => MAX_ROOT_BYTES + REFERENCE_BYTES,
                Entry::Pin { .. } | Entry::CreateStaging(..) => REFERENCE_BYTES,
                _ => 0,
            };
        let generation = Some(context.generation.load(Ordering::Relaxed));
        if std::mem::replace(&mut self.core.charged_generation, generation) != generation {
            let (state, block_count) = (&self.core.state, self.core.history_blocks.len());
            byte_count += SHARE_REWRITE_BYTES
                + borsh::object_length(&(state, &state.retained)).unwrap_or(0)
                + (state.pins.len() + state.retained.stored.len() + block_count) * REFERENCE_BYTES
                + block_count.min(1) * BLOCK_VERSION_COUNT as usize * MAX_ROOT_BYTES;
        }
        context.rewrite_bytes.add_amount(byte_count as u64);
    }
}
