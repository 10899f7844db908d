//! Logs small edits as they were received, and hashes and grafts them later in batches.
//!
//! A deferred entry changes only the voting state. [`Share::lock`] restores the state before the first
//! one and replays them all, so an invalid record or root makes the share lost instead of being refused.

use std::sync::Arc;

use truckee_format::{DataEffect, Hash, RootEffect, SignedProposal, SignedRoot};

use super::runs::LoggedRun;
use super::state::{Accepted, State};
use super::{Entry, LoggedEntry, Share, ShareGuard};
use crate::log::Replayed;
use crate::{LogPosition, Result};

const MAX_DEFERRED_ENTRY_COUNT: usize = 128;

pub(super) struct DeferredEntries {
    initial_state: State,
    entries: Vec<(LogPosition, LoggedEntry)>,
}

impl Share {
    /// Like [`Share::lock`], for a caller that reads no tree or history. Its edits may be deferred.
    pub fn lock_for_votes(&self) -> ShareGuard<'_> {
        let _cut_lock = self.context.cut_lock.read_recursive();
        ShareGuard { share: self, core: self.core.lock(), defers_edits: true, _cut_lock }
    }
}

impl ShareGuard<'_> {
    pub(super) fn apply_deferred_entries(&mut self) {
        let Some(DeferredEntries { initial_state, entries }) = self.core.deferred.take() else {
            return;
        };
        self.core.state = initial_state;
        for (position, entry) in entries {
            if let Err(error) = self.replay_entry(position, Replayed::Entry(entry)) {
                self.share.context.log.record_failure(error);
            }
        }
    }

    fn defer_entry(&mut self, build_entry: impl Fn() -> LoggedEntry) -> Result<()> {
        if self
            .core
            .deferred
            .as_ref()
            .is_some_and(|it| it.entries.len() >= MAX_DEFERRED_ENTRY_COUNT)
        {
            self.apply_deferred_entries();
        }
        let (context, core) = (&self.share.context, &mut *self.core);
        let position = context.log.append_entry(self.share.file_id, build_entry())?;
        let deferred = core.deferred.get_or_insert_with(|| {
            context.schedule_checkpoint(context.options.checkpoint_interval);
            DeferredEntries { initial_state: core.state.clone(), entries: Vec::new() }
        });
        deferred.entries.push((position, build_entry()));
        core.state.position = position;
        self.activate_share();
        Ok(())
    }

    /// All of `runs` are inline.
    pub(super) fn defer_proposal(
        &mut self,
        proposal: Arc<SignedProposal>,
        runs: &[LoggedRun],
    ) -> Result<()> {
        self.defer_entry(|| LoggedEntry {
            entry: Entry::Accept {
                proposal: proposal.clone(),
                runs: runs.to_vec(),
                staging_id: None,
            },
            group_hashes: Vec::new(),
        })?;
        let (digest, payload) = (proposal.body.compute_digest(), Default::default());
        self.core.state.accepted = Some(Accepted { proposal, digest, staging: None, payload });
        Ok(())
    }

    /// Returns whether `root`, which names the accepted proposal, was deferred.
    pub(super) fn defer_root(
        &mut self,
        root: &Arc<SignedRoot>,
        group_hashes: &[Hash],
    ) -> Result<bool> {
        let State { applied_root, latest_root, .. } = &self.core.state;
        let effect =
            RootEffect::classify(root, applied_root.as_deref(), latest_root.as_deref(), Some(true));
        if !self.defers_edits || effect.data != DataEffect::ApplyAccepted {
            return Ok(false);
        }
        self.defer_entry(|| LoggedEntry {
            entry: Entry::RecordRoot(root.clone()),
            group_hashes: group_hashes.to_vec(),
        })?;
        let state = &mut self.core.state;
        state.root_position = state.position;
        state.apply_root(root, state.tree.clone());
        Ok(true)
    }
}
