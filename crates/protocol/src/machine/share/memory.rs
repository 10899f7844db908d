//! A share without blocks or a disk, for tests and the model checker.

use std::collections::BTreeMap;
use std::sync::Arc;

use truckee_format::{
    Ballot, DataEffect, RetainedList, RootEffect, ShareIndex, SignedProposal, SignedRoot, Version,
};

use super::{Control, ReadGrant, ShareHost};
use crate::{
    Acceptor, BootTime, CacheGrants, Catalog, CopyState, Epoch, LeaseRecord, Refusal,
    RetentionReport, ServerId, SignedPlacement, SyncState, get_root_version,
};

/// A share's whole state as a value. To model a crash or a rollback, restore an earlier clone and
/// change `boot_id`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct MemoryShare {
    /// The share's server.
    pub server: ServerId,
    /// The share's index.
    pub index: ShareIndex,
    /// The server's current boot.
    pub boot_id: u128,
    /// The sync state that the share has until it syncs in this boot.
    pub boot_state: SyncState,
    /// The control record.
    pub control: Control,
    /// The cache leases and the time. A share without a clock forgets its leases and delays no vote.
    pub cache_leases: Option<Box<(CacheGrants, BootTime)>>,
    /// The last grant of a handover.
    pub read_grant: Option<ReadGrant>,
    /// The proposal for the version after `applied_root`.
    pub accepted: Option<Arc<SignedProposal>>,
    /// The highest recorded root.
    pub latest_root: Option<Arc<SignedRoot>>,
    /// The root of the share's data.
    pub applied_root: Option<Arc<SignedRoot>>,
    /// The version whose records outlast their replacement.
    pub pinned_parent: Option<Version>,
    /// The first version for whose blocks the disk has no space.
    pub full_version: Option<Version>,
    /// The retained list of `applied_root`.
    pub retained_list: Arc<RetainedList>,
    /// The listed versions that are not missing.
    pub retained_copies: BTreeMap<Version, CopyState>,
    /// The server's wall clock.
    pub unix_ms: u64,
    /// The server's snapshot catalog.
    pub catalog: Arc<Catalog>,
}

impl MemoryShare {
    /// Returns the empty member `index` of `placement`. It votes in epoch 0, and must join any other.
    pub fn new(placement: &Arc<SignedPlacement>, index: ShareIndex) -> Self {
        let member = placement.get_member(index);
        let mut control = Control::new(placement.clone(), member.incarnation, 0);
        control.voted_epoch = Some(Epoch(0)).filter(|epoch| *epoch == placement.epoch);
        let (accepted, latest_root, applied_root) = (None, None, None);
        Self {
            server: member.server,
            index,
            boot_id: 0,
            boot_state: SyncState::Restarted,
            control,
            cache_leases: None,
            read_grant: None,
            accepted,
            latest_root,
            applied_root,
            pinned_parent: None,
            full_version: None,
            retained_list: Arc::default(),
            retained_copies: BTreeMap::new(),
            unix_ms: 0,
            catalog: Arc::default(),
        }
    }

    /// Replaces the data with that of the later `root`, and keeps the versions that its `list` names.
    pub fn apply_root(&mut self, root: &Arc<SignedRoot>, list: Arc<RetainedList>) {
        let replaced = self.applied_root.replace(root.clone()).filter(|it| !it.is_certified());
        self.retained_copies.extend(replaced.map(|root| (root.version, CopyState::Stored)));
        self.retained_copies.retain(|version, _| list.find_entry(*version).is_some());
        (self.retained_list, self.accepted) = (list, None);
    }

    fn find_retained_list(&self, root: &SignedRoot) -> Option<Arc<RetainedList>> {
        let proposed = self.accepted.as_ref().and_then(|held| held.body.get_new_retained_list());
        let mut lists =
            [Arc::default(), self.retained_list.clone()].into_iter().chain(proposed.cloned());
        lists.find(|list| list.compute_digest() == root.retained_digest)
    }

    /// Returns whether the blocks of `version` fit on the disk.
    pub fn has_space(&self, version: Version) -> bool {
        self.full_version.is_none_or(|full_version| version < full_version)
    }
}

impl ShareHost for MemoryShare {
    type Payload = ();
    type Error = Refusal;

    fn get_identity(&self) -> (ServerId, ShareIndex) {
        (self.server, self.index)
    }

    fn get_control(&self) -> &Control {
        &self.control
    }

    fn get_acceptor(&self) -> Acceptor<'_> {
        let hash_only_proposal = self.control.get_hash_only_proposal(self.latest_root.as_ref());
        Acceptor {
            promised: self.control.promised.as_ref(),
            accepted: hash_only_proposal.or(self.accepted.as_ref()),
            latest_root: self.latest_root.as_ref(),
            applied_root: self.applied_root.as_ref(),
        }
    }

    fn get_boot_id(&self) -> u128 {
        self.boot_id
    }

    fn get_sync_state(&self) -> SyncState {
        if self.is_synced() { SyncState::Synced } else { self.boot_state }
    }

    fn check_fork(&self) -> Result<(), Refusal> {
        Ok(())
    }

    fn admit_writer(&self, _: &Ballot) -> Result<(), Refusal> {
        Ok(())
    }

    fn check_lease_fences(&self, _: &SignedProposal) -> Result<(), Refusal> {
        Ok(())
    }

    fn build_lease_record(&self) -> LeaseRecord {
        LeaseRecord::default()
    }

    fn demote_denied_leases(&mut self, _: &[&LeaseRecord]) -> Result<(), Refusal> {
        Ok(())
    }

    fn inherit_leases(&mut self, _: LeaseRecord) -> Result<(), Refusal> {
        Ok(())
    }

    fn is_healing(&self) -> bool {
        false
    }

    fn has_applied_damage(&self) -> bool {
        false
    }

    fn is_catch_up_blocked(&self) -> bool {
        !self.has_space(get_root_version(self.latest_root.as_ref()))
    }

    fn get_pinned_parent(&self) -> Option<Version> {
        self.pinned_parent
    }

    fn get_retained_list(&self) -> &RetainedList {
        &self.retained_list
    }

    fn build_retention_report(&self) -> RetentionReport {
        let report =
            RetentionReport::new(&self.retained_list, &self.catalog, self.unix_ms, |version| {
                self.retained_copies.get(&version).copied().unwrap_or(CopyState::Missing)
            });
        let fence_serial =
            self.control.snapshot_fence.get_reported_serial(self.latest_root.as_ref());
        RetentionReport { fence_serial, ..report }
    }

    fn get_catalog(&self) -> Arc<Catalog> {
        self.catalog.clone()
    }

    fn get_read_grant(&self) -> Option<ReadGrant> {
        self.read_grant
    }

    fn set_read_grant(&mut self, grant: ReadGrant) {
        self.read_grant = Some(grant);
    }

    fn update_cache_grants<T>(
        &mut self,
        update: impl FnOnce(&mut CacheGrants, BootTime) -> T,
    ) -> T {
        match self.cache_leases.as_deref_mut() {
            Some((grants, now)) => update(grants, *now),
            None => update(&mut CacheGrants::default(), BootTime::default()),
        }
    }

    fn log_control(&mut self, control: Control) -> Result<(), Refusal> {
        self.control = control;
        Ok(())
    }

    fn log_proposal(&mut self, proposal: &Arc<SignedProposal>, (): &()) -> Result<(), Refusal> {
        if proposal.body.version != get_root_version(self.applied_root.as_ref()).get_next() {
            return Err(Refusal::Behind);
        }
        if !proposal.body.discards_contents() && !self.has_space(proposal.body.version) {
            return Err(Refusal::DiskFull);
        }
        self.accepted = Some(proposal.clone());
        Ok(())
    }

    fn log_root(&mut self, root: &Arc<SignedRoot>) -> Result<(), Refusal> {
        let matches_accepted =
            self.accepted.as_ref().map(|held| held.body.compute_digest() == root.proposal_digest);
        let (applied_root, latest_root) =
            (self.applied_root.as_deref(), self.latest_root.as_deref());
        let effect = RootEffect::classify(root, applied_root, latest_root, matches_accepted);
        if effect.sets_latest_root {
            self.latest_root = Some(root.clone());
        }
        match effect.data {
            DataEffect::None => {}
            DataEffect::ReplaceCertified => self.applied_root = Some(root.clone()),
            DataEffect::DropAccepted => self.accepted = None,
            DataEffect::ApplyAccepted | DataEffect::Delete => {
                if let Some(list) = self.find_retained_list(root) {
                    self.apply_root(root, list);
                }
            }
        }
        Ok(())
    }

    fn log_pinned_parent(&mut self, version: Option<Version>) -> Result<(), Refusal> {
        self.pinned_parent = version;
        Ok(())
    }

    fn log_expiry(&mut self, version: Version) -> Result<(), Refusal> {
        self.retained_copies.insert(version, CopyState::Expired);
        Ok(())
    }

    fn request_repair(&mut self, _: bool) {}

    fn convert_error(&mut self, refusal: Refusal) -> Refusal {
        refusal
    }
}
