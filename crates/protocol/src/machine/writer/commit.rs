//! Delivers a writer's roots, and decides when an outcome may be reported from one.
//!
//! A version is *committed* once every later read returns it or a newer one. A writer-signed root of
//! a fast proposal shows that by itself. Any other root must first be durable on W shares.

use std::sync::Arc;

use truckee_format::{SignedRoot, Version};

use super::Action;
use crate::machine::Timer;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Committer {
    committed_version: Version,
    /// A committed root that this writer has signed and not sent.
    unpublished_root: Option<Arc<SignedRoot>>,
    /// The root that must become durable on W shares.
    uncommitted_root: Option<Arc<SignedRoot>>,
    /// Whether the driver is writing `uncommitted_root` back.
    pub(super) is_writing_back: bool,
}

impl Committer {
    pub(super) fn get_committed_version(&self) -> Version {
        self.committed_version
    }

    pub(super) fn has_undelivered_root(&self) -> bool {
        self.unpublished_root.is_some() || self.uncommitted_root.is_some()
    }

    /// Takes a root that the writer has just signed. The next proposal carries it for free, so it is
    /// sent by itself only after a timer.
    pub(super) fn add_own_root(&mut self, root: &Arc<SignedRoot>, actions: &mut Vec<Action>) {
        assert!(!root.is_certified(), "version {} has no writer signature", root.version);
        if root.needs_commit() {
            self.set_uncommitted_root(root, actions);
            actions.push(Action::SetTimer(Timer::Commit, 0));
        } else {
            self.mark_committed(root, actions);
            self.unpublished_root = Some(root.clone());
            actions.push(Action::SetTimer(Timer::PublishRoot, 0));
        }
    }

    /// Commits the version of `root` without waiting for a proposal.
    pub(super) fn commit_root(
        &mut self,
        root: &Arc<SignedRoot>,
        highest_version: Version,
        actions: &mut Vec<Action>,
    ) {
        // W shares had this root when they accepted its successor.
        if !root.needs_commit() || highest_version > root.version {
            self.mark_committed(root, actions);
        } else {
            self.set_uncommitted_root(root, actions);
            self.start_write_back(actions);
        }
    }

    fn set_uncommitted_root(&mut self, root: &Arc<SignedRoot>, actions: &mut Vec<Action>) {
        match self.uncommitted_root.clone() {
            Some(other) if other.version < root.version => self.mark_committed(&other, actions),
            Some(other) if other.version > root.version => self.mark_committed(root, actions),
            _ => {}
        }
        if root.version > self.committed_version {
            self.uncommitted_root.get_or_insert_with(|| root.clone());
        }
    }

    pub(super) fn mark_committed(&mut self, root: &Arc<SignedRoot>, actions: &mut Vec<Action>) {
        if root.version <= self.committed_version {
            return;
        }
        self.committed_version = root.version;
        if self.uncommitted_root.take_if(|other| other.version <= root.version).is_some() {
            self.is_writing_back = false;
        }
        actions.push(Action::MarkCommitted(root.clone()));
    }

    pub(super) fn start_write_back(&mut self, actions: &mut Vec<Action>) {
        if let Some(root) = self.uncommitted_root.as_ref().filter(|_| !self.is_writing_back) {
            actions.push(Action::WriteBack(root.clone()));
            self.is_writing_back = true;
        }
    }

    pub(super) fn finish_write_back(
        &mut self,
        root: &Arc<SignedRoot>,
        is_complete: bool,
        actions: &mut Vec<Action>,
    ) {
        if is_complete {
            self.mark_committed(root, actions);
        } else if self.uncommitted_root.take_if(|other| other.version == root.version).is_some() {
            self.is_writing_back = false;
        }
    }

    pub(super) fn publish_root(&mut self, actions: &mut Vec<Action>) {
        actions.extend(self.unpublished_root.take().map(Action::PublishRoot));
    }

    /// Records that a proposal carries the newest root as its parent.
    pub(super) fn mark_published(&mut self) {
        self.unpublished_root = None;
    }
}
