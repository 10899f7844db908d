//! Connects the share machine to the store.

use std::sync::Arc;

use truckee_format::{
    Ballot, Payload, RetainedList, ShareIndex, SignedProposal, SignedRoot, Version,
};
use truckee_protocol::machine::share::{Control, ReadGrant, ShareHost};
use truckee_protocol::{
    Acceptor, BootTime, CacheGrants, Catalog, CopyState, LeaseRecord, Refusal, RetentionReport,
    ServerId, SyncState,
};
use truckee_store::{Share, StoreError};

use crate::damage_record::DamageRecord;
use crate::hosted_share::LockedShare;

/// Decodes the control record and the damage record of `share`. The store has verified their checksum,
/// so an error means that another release wrote them.
pub(crate) fn read_control(share: &Share) -> Result<(Control, DamageRecord), StoreError> {
    let stored = share.lock().get_control().clone();
    let mut bytes = &stored[..];
    let control = DamageRecord::decode_prefix(&mut bytes).and_then(|damage_record| {
        let control = Control::from_stored_bytes(bytes)?;
        if control.voted_epoch > Some(control.placement.epoch) {
            return Err(std::io::Error::other("voted_epoch is above the placement's epoch"));
        }
        Ok((control, damage_record))
    });
    control.map_err(|cause| {
        let structure = format!("the control record of file {}", share.get_file_id());
        StoreError::from_decode_error(structure, cause)
    })
}

impl ShareHost for LockedShare<'_> {
    type Payload = Payload;
    type Error = StoreError;

    fn get_identity(&self) -> (ServerId, ShareIndex) {
        (self.server.id, self.hosted.store_share.get_share_index())
    }

    fn get_control(&self) -> &Control {
        &self.state.control
    }

    fn get_acceptor(&self) -> Acceptor<'_> {
        let hash_only_proposal =
            self.state.control.get_hash_only_proposal(self.store.get_latest_root());
        Acceptor {
            promised: self.state.control.promised.as_ref(),
            accepted: hash_only_proposal.or(self.store.get_accepted()),
            latest_root: self.store.get_latest_root(),
            applied_root: self.store.get_applied_root(),
        }
    }

    fn get_boot_id(&self) -> u128 {
        self.server.rollback_detector.get_boot_id()
    }

    fn get_sync_state(&self) -> SyncState {
        let Control { synced_boot_id, placement, .. } = &self.state.control;
        self.server
            .rollback_detector
            .get_sync_state(*synced_boot_id, placement.encoding.tolerated_liars())
    }

    fn check_fork(&self) -> Result<(), Refusal> {
        let fork = self.server.blocked_files.get_fork(&self.hosted.get_file_id());
        fork.map_or(Ok(()), |fork| Err(Refusal::Forked(fork)))
    }

    fn admit_writer(&self, ballot: &Ballot) -> Result<(), Refusal> {
        self.server.leases.admit_writer(self.hosted.get_file_id(), ballot)
    }

    fn check_lease_fences(&self, proposal: &SignedProposal) -> Result<(), Refusal> {
        self.server.leases.check_fences(proposal)
    }

    fn build_lease_record(&self) -> LeaseRecord {
        let record = self.server.leases.build_record(self.hosted.get_file_id());
        record.into_report(&self.get_control().lease_control.leases)
    }

    fn inherit_leases(&mut self, record: LeaseRecord) -> Result<(), StoreError> {
        self.log_inherited_leases(record)
    }

    fn demote_denied_leases(&mut self, records: &[&LeaseRecord]) -> Result<(), StoreError> {
        let read_quorum = self.get_control().placement.quorums.read.into();
        self.server.leases.demote_denied_leases(self.hosted.get_file_id(), records, read_quorum);
        self.log_leases()
    }

    fn is_healing(&self) -> bool {
        self.state.is_healing
    }

    fn has_applied_damage(&self) -> bool {
        self.state.damage.is_version_suspect(self.store.get_applied_version())
    }

    fn is_catch_up_blocked(&self) -> bool {
        self.state.space_refusals.is_catch_up_blocked(|| self.server.get_status().free_bytes)
    }

    fn get_pinned_parent(&self) -> Option<Version> {
        self.store.get_permanent_pin()
    }

    fn get_retained_list(&self) -> &RetainedList {
        self.store.get_retained_list()
    }

    fn build_retention_report(&self) -> RetentionReport {
        let report = RetentionReport::new(
            self.get_retained_list(),
            &self.get_catalog(),
            self.server.options.get_unix_ms(),
            |version| match self.get_copy_state(version) {
                CopyState::Stored if self.state.damage.is_version_suspect(version) => {
                    CopyState::Missing
                }
                state => state,
            },
        );
        let fence = self.server.select_stored_fence(self.get_control());
        let fence_serial = fence.get_reported_serial(self.store.get_latest_root());
        RetentionReport { fence_serial, ..report }
    }

    fn get_catalog(&self) -> Arc<Catalog> {
        self.server.pool.get_catalog_cell().get_catalog()
    }

    fn get_read_grant(&self) -> Option<ReadGrant> {
        self.state.read_grant
    }

    fn set_read_grant(&mut self, grant: ReadGrant) {
        self.state.read_grant = Some(grant);
    }

    fn update_cache_grants<T>(
        &mut self,
        update: impl FnOnce(&mut CacheGrants, BootTime) -> T,
    ) -> T {
        self.server.leases.cache.update_grants(self.hosted.get_file_id(), update)
    }

    fn log_control(&mut self, control: Control) -> Result<(), StoreError> {
        let bytes = self.encode_control(&control);
        self.store.set_control(bytes.into())?;
        if control.placement.epoch > self.state.control.placement.epoch {
            self.hosted.placement_change.notify_waiters();
            self.hosted.head_change.notify_waiters();
        }
        self.state.control = control;
        self.apply_audit_state();
        Ok(())
    }

    fn log_proposal(
        &mut self,
        proposal: &Arc<SignedProposal>,
        payload: &Payload,
    ) -> Result<(), StoreError> {
        let was_pending = self.get_pending_proposal().is_some();
        if self.state.space_refusals.refused_write_id == Some(proposal.body.write_id) {
            self.store.accept(proposal.clone(), payload)?;
        } else {
            self.store.accept_using_reserve(proposal.clone(), payload)?;
        }
        // A lying coordinator must not postpone this share's own attempt by repeating its request.
        if !was_pending {
            self.restart_recovery_timer();
        }
        Ok(())
    }

    fn log_root(&mut self, root: &Arc<SignedRoot>) -> Result<(), StoreError> {
        let is_new_version =
            self.store.get_latest_root().is_none_or(|it| it.version < root.version);
        let applied_digest = self.store.get_applied_root().map(|applied| applied.retained_digest);
        if let Some(digest) = applied_digest.filter(|digest| *digest != root.retained_digest) {
            self.server
                .retained_repairs
                .get_replaced_lists()
                .insert_list(digest, self.store.get_retained_list().clone());
        }
        if applied_digest != Some(root.retained_digest) {
            self.server.snapshots.retaining_shares.record_root(root);
        }
        let skips_versions = (self.store.get_applied_root())
            .is_some_and(|applied| !applied.deleted && root.version > applied.version.get_next());
        if root.deleted && skips_versions {
            // It may end another branch. The repair task compares the histories, and then applies it.
            self.store.raise_root(root.clone())?;
            self.start_repair();
        } else {
            self.store.record_root(root.clone())?;
        }
        self.hosted.head_change.notify_waiters();
        if is_new_version {
            self.schedule_finality_inspections();
        }
        if self.has_pinned_parent() {
            self.restart_recovery_timer();
        }
        Ok(())
    }

    fn log_pinned_parent(&mut self, version: Option<Version>) -> Result<(), StoreError> {
        self.store.set_permanent_pin(version)
    }

    fn log_expiry(&mut self, version: Version) -> Result<(), StoreError> {
        self.store.expire_retained(version)
    }

    fn adopt_root(&mut self, root: &Arc<SignedRoot>) -> Result<(), StoreError> {
        match self.record_root(root) {
            // The store has recorded the root, so the share is only behind, and heals once it has synced.
            Err(StoreError::Damaged { node })
                if !root.supersedes_root(self.store.get_latest_root().map(Arc::as_ref)) =>
            {
                self.report_damage([node]);
                Ok(())
            }
            result => result,
        }
    }

    fn request_repair(&mut self, needs_resync: bool) {
        self.state.needs_resync |= needs_resync;
        self.start_repair();
    }

    fn convert_error(&mut self, error: StoreError) -> Refusal {
        self.handle_store_error(error)
    }
}
