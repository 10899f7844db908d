//! The model's operations on retained versions.

use std::sync::Arc;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use truckee_format::{NodeId, StagingId};
use truckee_store::{Result, RetainedState, Share, StagingBase};

use super::{Coverage, ShareModel, Simulation};
use crate::fixture::*;

pub const BRANCHES: [&str; 6] =
    ["restore", "expiry", "deletion", "retained install", "staged subtrees", "healed subtrees"];

impl ShareModel {
    pub(super) fn is_deleted(&self) -> bool {
        self.applied.root.as_ref().is_some_and(|root| root.deleted)
    }

    pub(super) fn adopt_retained_list(&mut self, next: &Content) {
        let mut states = std::mem::take(&mut self.retained_states);
        states.insert(self.applied.get_version(), RetainedState::Stored);
        for version in next.listed.keys() {
            let state = states.get(version).copied().unwrap_or(RetainedState::Missing);
            self.retained_states.insert(*version, state);
        }
    }

    pub(super) fn list_versions(&self, state: RetainedState) -> Vec<Arc<Content>> {
        let listed = self.applied.listed.values();
        listed.filter(|it| self.retained_states[&it.get_version()] == state).cloned().collect()
    }
}

/// Returns the nodes of `level` with data in which both contents are equal.
fn list_common_nodes(first: &Content, second: &Content, level: u8) -> Vec<NodeId> {
    let differences = first.list_differences(second, level);
    let mut nodes = first.list_differences(&Content::default(), level);
    nodes.retain(|node| !differences.contains(node));
    nodes
}

impl Simulation {
    pub(super) fn change_retained_list(
        &mut self,
        parent: &Content,
        mut next: Candidate,
    ) -> Candidate {
        while self.random.random_range(0..20) < next.content.listed.len() {
            let version = *next.content.listed.keys().choose(&mut self.random).unwrap();
            next = next.drop_version(version);
        }
        if parent.root.is_some() && self.random.random() {
            next.retain_parent(parent)
        } else {
            next
        }
    }

    fn commit_candidate(
        &mut self,
        number: usize,
        share: &Share,
        model: &mut ShareModel,
        candidate: Candidate,
    ) -> Result<()> {
        let candidate = self.change_retained_list(&model.applied, candidate);
        share.lock().accept(candidate.proposal.clone(), &candidate.payload)?;
        model.accepted = Some(Arc::new(candidate.clone()));
        self.record_mutation(number, share, model.clone());
        // Otherwise later steps may expire the version that the proposal restores.
        if self.random.random_bool(0.7) {
            share.lock().record_root(candidate.get_root())?;
            model.apply_content(candidate.content);
        }
        Ok(())
    }

    pub(super) fn mutate_retained_versions(
        &mut self,
        number: usize,
        share: &Share,
        model: &mut ShareModel,
        coverage: &mut Coverage,
    ) -> Result<()> {
        let mut sources = model.list_versions(RetainedState::Stored);
        let stored = sources.choose(&mut self.random).cloned();
        let missing = model.list_versions(RetainedState::Missing).choose(&mut self.random).cloned();
        sources.push(model.applied.clone());
        let source = sources.choose(&mut self.random).unwrap();
        let level = self.random.random_range(4..18);
        let branch = match (self.random.random_range(0..20), stored, missing) {
            (0, Some(_), _) if !model.is_deleted() => {
                let deletion = model.applied.build_deletion(share.get_file_id());
                self.commit_candidate(number, share, model, deletion)?;
                "deletion"
            }
            (1..7, Some(stored), _) if !model.is_deleted() => {
                let restore = stage_restore(share, &model.applied, &stored)?;
                self.commit_candidate(number, share, model, restore)?;
                "restore"
            }
            (7..9, Some(stored), _) => {
                share.lock().expire_retained(stored.get_version())?;
                model.retained_states.insert(stored.get_version(), RetainedState::Expired);
                "expiry"
            }
            (9..12, Some(target), _) => {
                let (mut guard, staging_id) = (share.lock(), StagingId(8));
                let nodes = list_common_nodes(&target, source, level);
                guard.create_staging(staging_id, StagingBase::Retained(target.get_version()))?;
                guard.stage_subtrees(staging_id, source.get_version(), &nodes)?;
                guard.close_staging(staging_id)?;
                guard.install_retained(target.root.clone().unwrap(), staging_id)?;
                "staged subtrees"
            }
            (12..15, Some(stored), _) => {
                let nodes = list_common_nodes(&stored, source, level);
                share.lock().heal_subtrees(source.get_version(), stored.get_version(), &nodes)?;
                "healed subtrees"
            }
            (_, _, Some(missing)) => {
                install_difference(share, &missing, source)?;
                model.retained_states.insert(missing.get_version(), RetainedState::Stored);
                "retained install"
            }
            _ => return Ok(()),
        };
        *coverage.entry(branch).or_default() += 1;
        Ok(())
    }

    /// Asserts that the shares of an idle store without pins and stagings account for all its records.
    pub(super) async fn verify_stored_bytes(&self) {
        // It exceeds the longest pause between two measurements.
        tokio::time::sleep(std::time::Duration::from_secs(900)).await;
        let store = &self.running.store;
        let file_ids = store.list_shares(None, 10).unwrap().into_iter();
        let shares = file_ids.map(|file_id| store.get_share(file_id).unwrap().unwrap());
        let stored_bytes: u64 = shares.map(|share| share.lock().measure_stored_bytes()).sum();
        assert_eq!(stored_bytes, store.get_usage().record_bytes);
    }
}
