//! Retained versions: the lists that writers propose, their transfers, and their durability.
//!
//! The model keeps every proposed list by its digest. That stands for the fetch of a list, which a digest verifies.

use std::sync::Arc;

use truckee_format::{
    AutomaticRetention, ProposalBody, RetainedEntry, RetainedList, RetainedUpdate, SignedRoot,
    Version,
};
use truckee_protocol::machine::share::{MemoryShare, ShareHost};
use truckee_protocol::{CopyState, MembershipState, RetentionReport, ShareSet, get_root_version};

use crate::drivers::share::store_share;
use crate::fetches::holds_proposal;
use crate::model::Model;
use crate::snapshots::get_catalog;
use crate::state::{History, State};
use crate::transition::{Transition, require};
use crate::{Milestone, Mutation};

/// When every entry expires. A server's clock shows either this time or 0.
pub(crate) const EXPIRY_UNIX_MS: u64 = 1;
/// Writers drop the oldest entry beyond this many.
const MAX_ENTRY_COUNT: usize = 2;

fn holds_retained_version(share: &MemoryShare, root: &SignedRoot) -> bool {
    get_root_version(share.applied_root.as_ref()) == root.version
        || share.retained_copies.get(&root.version) == Some(&CopyState::Stored)
        || holds_proposal(share, root.write_id, root.stamp)
}

impl History {
    /// Returns the report that frees the most: every retained version is stored, expired and unrecoverable.
    pub(crate) fn forge_retention_report(&self) -> RetentionReport {
        let roots = self.roots.iter().filter(|root| !root.retained_digest.is_hole());
        let newest_version = roots.map(|root| root.version.0).max().unwrap_or(0);
        let versions: Vec<_> = (1..newest_version).map(Version).collect();
        RetentionReport {
            stored_versions: versions.clone(),
            missing_versions: Vec::new(),
            expired_versions: versions.clone(),
            unrecoverable_versions: versions,
            // The lie that endangers a snapshot is to hide a fence.
            fence_serial: Default::default(),
        }
    }
}

impl Model {
    pub(crate) fn get_retained_list(&self, root: &SignedRoot) -> Arc<RetainedList> {
        match root.retained_digest.is_hole() {
            true => Arc::default(),
            false => self.retained_lists.borrow()[&root.retained_digest].clone(),
        }
    }

    pub(crate) fn record_retained_list(&self, body: &ProposalBody) {
        let entry = body.get_new_retained_list().map(|list| (list.compute_digest(), list.clone()));
        self.retained_lists.borrow_mut().extend(entry);
    }

    /// Returns `body` with `parent` added to its list.
    pub(crate) fn retain_parent(&self, body: &ProposalBody, parent: &SignedRoot) -> ProposalBody {
        let automatic = AutomaticRetention { expiry_unix_ms: EXPIRY_UNIX_MS, ..Default::default() };
        let mut entries = self.get_retained_list(parent).get_entries().to_vec();
        entries.push(RetainedEntry {
            automatic: Some(automatic),
            ..RetainedEntry::from_root(parent, 0)
        });
        entries.iter_mut().rev().skip(MAX_ENTRY_COUNT).for_each(|entry| entry.automatic = None);
        entries.retain(RetainedEntry::has_reason);
        let list = RetainedList::new(entries).expect("the parent is the newest entry");
        ProposalBody { retained: RetainedUpdate::Replaced(Arc::new(list)), ..body.clone() }
    }

    pub(crate) fn get_unix_ms(&self, server: usize) -> u64 {
        if self.scenario.expired_clock_servers.contains(&server) { EXPIRY_UNIX_MS } else { 0 }
    }

    /// Returns whether each version that the visible root and all later ones list has enough holders.
    pub(crate) fn are_retained_versions_durable(&self, state: &State) -> bool {
        let mut honest_clocks = self.scenario.expired_clock_servers.clone();
        honest_clocks.retain(|server| !self.scenario.liars.contains(server));
        let has_expired = honest_clocks.len() > 1
            && 2 * (honest_clocks.len() + self.scenario.liars.len()) > self.encoding.total_shares();
        let history = &state.history;
        let Some(visible_root) = history.find_root(state.visibility.version) else { return true };
        let later_roots = history.roots.iter().filter(|root| root.version > visible_root.version);
        let required_count = self.compute_required_share_count(state, u8::MAX);
        let is_durable = |entry: &RetainedEntry| {
            let root = history.find_root(entry.version).expect("a parent has a root");
            later_roots
                .clone()
                .any(|later| self.get_retained_list(later).find_entry(entry.version).is_none())
                || self.count_durable_shares(state, root, holds_retained_version) >= required_count
        };
        let catalog = get_catalog(state.snapshots.latest_serial);
        let has_ended = |entry: &RetainedEntry| {
            catalog.prune_entry(entry).is_none_or(|it| it.stamps.is_none() && has_expired)
        };
        self.get_retained_list(visible_root)
            .get_entries()
            .iter()
            .all(|it| has_ended(it) || is_durable(it))
    }

    /// Replaces the data of `share` with that of `root`, as a catch-up does.
    pub(crate) fn install_root(
        &self,
        state: &State,
        share: &mut MemoryShare,
        root: &Arc<SignedRoot>,
    ) {
        let list = self.get_retained_list(root);
        let held_version = share.accepted.as_ref().map(|held| held.body.version);
        let held_version =
            held_version.filter(|_| !self.has_mutation(Mutation::CatchUpDropsAcceptedVersion));
        let applied_version = get_root_version(share.applied_root.as_ref());
        for version in [applied_version].into_iter().chain(held_version) {
            if let Some(listed) = list.find_entry(version).and(state.history.find_root(version)) {
                share.log_root(listed).expect("a share in memory logs any root");
            }
        }
        share.apply_root(root, list);
        if self.has_mutation(Mutation::CatchUpDropsAppliedVersion) {
            share.retained_copies.remove(&applied_version);
        }
    }
}

impl Transition<'_> {
    /// Copies the newest retained version that `server` lacks, from any servers in the grid.
    pub(crate) fn fetch_retained_version(&mut self, server: usize) -> Option<()> {
        let (model, state) = (self.model, &*self.state);
        require(model.get_membership_state(state, server)? != MembershipState::Retired)?;
        let mut share = state.get_share(server).filter(|share| !share.is_behind())?.clone();
        let version = share.build_retention_report().missing_versions.pop()?;
        let root = state.history.find_root(version)?;
        let suppliers = model.servers.iter().zip(state.nodes.iter()).filter(|(server, node)| {
            server.is_liar || node.share.iter().any(|share| holds_retained_version(share, root))
        });
        let indexes: ShareSet = suppliers.map(|(server, _)| server.index).collect();
        require(
            indexes.count_shares() >= model.encoding.needed_shares() && share.has_space(version),
        )?;
        share.retained_copies.insert(version, CopyState::Stored);
        self.log_share(server, store_share(share));
        self.mark_milestone(Milestone::RetainedVersionFetched, true);
        Some(())
    }
}
