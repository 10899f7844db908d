//! Holds the proposals that reach a share while it is behind.
//!
//! A catch-up takes several round trips, during which a busy writer commits more versions. Applying
//! those from here afterwards is what lets the share reach the head.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use truckee_format::{Change, Payload, SignedProposal, SignedRoot, Version};

/// The memory for the backlogs of all shares.
pub(crate) const BACKLOG_BYTES: usize = 32 << 20;
/// The memory that an entry takes besides its records and changes.
const ENTRY_OVERHEAD_BYTES: usize = 1024;
const MAX_ENTRY_COUNT: usize = 4096;

struct Entry {
    proposal: Arc<SignedProposal>,
    payload: Payload,
    /// The root of the proposal's version. Only a proposal that it names may be applied.
    root: Option<Arc<SignedRoot>>,
    _memory: OwnedSemaphorePermit,
}

#[derive(Default)]
pub(crate) struct Backlog {
    entries: BTreeMap<Version, Entry>,
    is_suspended: bool,
}

impl Backlog {
    /// Returns a backlog that keeps nothing, and so leaves the budget to other shares.
    pub(crate) fn create_suspended() -> Self {
        Self { is_suspended: true, ..Self::default() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Keeps `proposal`, dropping older ones if `budget` requires it.
    pub(crate) fn add_proposal(
        &mut self,
        proposal: Arc<SignedProposal>,
        payload: Payload,
        budget: &Arc<Semaphore>,
    ) {
        if self.is_suspended {
            return;
        }
        let record_bytes: usize =
            payload.runs.iter().map(|run| run.records.len() + size_of_val(run)).sum();
        let byte_count =
            ENTRY_OVERHEAD_BYTES + record_bytes + proposal.body.changes.len() * size_of::<Change>();
        if self.entries.len() >= MAX_ENTRY_COUNT {
            self.entries.pop_first();
        }
        let memory = loop {
            match budget.clone().try_acquire_many_owned(byte_count as u32) {
                Ok(memory) => break memory,
                Err(_) if self.entries.pop_first().is_some() => {}
                Err(_) => return,
            }
        };
        let root = self.entries.remove(&proposal.body.version).and_then(|entry| entry.root);
        self.entries
            .insert(proposal.body.version, Entry { proposal, payload, root, _memory: memory });
    }

    pub(crate) fn find_proposal(&self, version: Version) -> Option<&Arc<SignedProposal>> {
        self.entries.get(&version).map(|entry| &entry.proposal)
    }

    pub(crate) fn add_root(&mut self, root: &Arc<SignedRoot>) {
        if let Some(entry) = self.entries.get_mut(&root.version) {
            entry.root = Some(root.clone());
        }
    }

    /// Removes the committed proposal that follows `applied`, if it is here, and all older ones.
    pub(crate) fn take_successor(
        &mut self,
        applied: Version,
    ) -> Option<(Arc<SignedProposal>, Payload, Arc<SignedRoot>)> {
        self.entries = self.entries.split_off(&applied.get_next());
        let first = self
            .entries
            .first_entry()
            .filter(|entry| *entry.key() == applied.get_next() && entry.get().root.is_some())?;
        let Entry { proposal, payload, root, .. } = first.remove();
        let root = root.filter(|root| root.proposal_digest == proposal.body.compute_digest())?;
        Some((proposal, payload, root))
    }
}
