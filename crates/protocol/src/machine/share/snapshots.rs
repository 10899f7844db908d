//! A share's rules for snapshots: its fence against stale bodies, and the freeing of versions.

use std::sync::Arc;

use truckee_format::{ProposalBody, Signed, Stamp};

use super::{ShareHost, ShareMachine};
use crate::{
    FenceCertificate, FenceReport, FenceVote, Refusal, RetentionReport, SnapshotAccess, SyncState,
    get_root_version,
};

/// Returns whether the fence of `host` keeps it from becoming a holder of `body`.
fn is_fenced_body(host: &impl ShareHost, body: &ProposalBody) -> bool {
    let (fence, acceptor) = (&host.get_control().snapshot_fence, host.get_acceptor());
    body.stamp < fence.serial
        && body.version > get_root_version(acceptor.latest_root)
        && acceptor.accepted.is_none_or(|held| held.body != *body)
        && host.get_catalog().is_fenced_body(body, fence.serial)
        && fence.exempt_body != Some((body.version, body.compute_digest()))
}

impl<H: ShareHost> ShareMachine<'_, H> {
    /// Returns whether the fence keeps the share from becoming a holder of `body`.
    pub fn is_fenced_body(&self, body: &ProposalBody) -> bool {
        is_fenced_body(self.host, body)
    }

    /// Returns whether a sync may ignore `body`: the fence covers it, and nothing indicates a lost vote.
    pub(crate) fn has_refused_body(host: &H, body: &ProposalBody) -> bool {
        is_fenced_body(host, body)
            && host.get_control().voted_epoch.is_some()
            && host.get_sync_state() <= SyncState::Restarted
    }

    /// Raises the fence to `serial`, which an honest peer has reported.
    pub(crate) fn adopt_snapshot_fence(&mut self, serial: Stamp) -> Result<(), H::Error> {
        if serial <= self.host.get_control().snapshot_fence.serial {
            return Ok(());
        }
        self.update_control(|control| control.snapshot_fence.serial = serial)
    }

    /// Fails if the fence covers `body`, and starts the inspection that may exempt it.
    pub(super) fn check_snapshot_fence(&mut self, body: &ProposalBody) -> Result<(), Refusal> {
        if !self.is_fenced_body(body) {
            return Ok(());
        }
        self.host.request_repair(true);
        // The sender then collects new reports, which may exclude the body.
        Err(Refusal::Recovering)
    }

    /// Raises the fence to `serial`, but not beyond the catalog. Fails while an exempt body has no root.
    pub fn promise_snapshot_fence(&mut self, serial: Stamp) -> Result<(), Refusal> {
        let latest_version = get_root_version(self.host.get_acceptor().latest_root);
        let mut fence = self.host.get_control().snapshot_fence.clone();
        if fence.exempt_body.take().is_some_and(|(version, _)| version > latest_version) {
            return Err(Refusal::Recovering);
        }
        fence.serial = fence.serial.max(serial.min(self.host.get_catalog().serial));
        self.log_vote(|control| control.snapshot_fence = fence)
    }

    /// Returns what the answer to a [checked](Self::check_head_request) read with `access` says of the fence.
    pub fn build_fence_report(
        &self,
        access: SnapshotAccess,
        sign_vote: impl FnOnce(FenceVote) -> Signed<FenceVote>,
    ) -> Option<Box<FenceReport>> {
        let (control, acceptor) = (self.host.get_control(), self.host.get_acceptor());
        let fence = &control.snapshot_fence;
        match access {
            SnapshotAccess::None if fence.certificate.is_none() => None,
            SnapshotAccess::None => self.host.build_acceptor_report().snapshot_fence,
            SnapshotAccess::Read => {
                self.host.build_acceptor_report().snapshot_fence.or_else(|| {
                    let serial = fence.get_reported_serial(acceptor.latest_root);
                    (serial > Stamp(0)).then(|| Box::new(FenceReport::Serial(serial)))
                })
            }
            SnapshotAccess::Fence(serial) => {
                let (file_id, epoch) = (control.placement.file_id, control.placement.epoch);
                let version = get_root_version(acceptor.latest_root).get_next();
                let vote = FenceVote { file_id, epoch, version, serial };
                let is_holder = acceptor.accepted.is_some_and(|held| held.body.version >= version);
                (serial <= fence.serial && !is_holder)
                    .then(|| Box::new(FenceReport::Vote(sign_vote(vote))))
            }
        }
    }

    /// Returns whether `certificate` is complete, and newer than the share's. It checks no signature.
    pub fn needs_fence_certificate(&self, certificate: &FenceCertificate) -> bool {
        let control = self.host.get_control();
        let get_order = |it: &FenceCertificate| (it.vote.epoch, it.vote.version, it.vote.serial);
        certificate.is_complete(&control.placement)
            && certificate.vote.version > get_root_version(self.host.get_acceptor().latest_root)
            && control.snapshot_fence.certificate.as_deref().map(get_order)
                < Some(get_order(certificate))
    }

    /// Stores an authenticated `certificate` if the share [needs it](Self::needs_fence_certificate).
    pub fn store_fence_certificate(
        &mut self,
        certificate: &Arc<FenceCertificate>,
    ) -> Result<(), Refusal> {
        if !self.needs_fence_certificate(certificate) {
            return Ok(());
        }
        self.check_vote(certificate.vote.epoch)?;
        self.log_vote(|control| control.snapshot_fence.certificate = Some(certificate.clone()))
    }

    /// Lets `body` pass the fence. Its holders must exceed [`crate::Quorums::get_stale_holder_limit`].
    pub(crate) fn exempt_stale_body(&mut self, body: &ProposalBody) -> Result<(), H::Error> {
        let exempt_body = Some((body.version, body.compute_digest()));
        self.update_control(|control| control.snapshot_fence.exempt_body = exempt_body)
    }

    /// Frees each listed version that has no reason left in the server's catalog. The signed catalog proves
    /// that, so it asks no peer.
    pub fn free_snapshot_versions(&mut self) -> Result<(), H::Error> {
        let RetentionReport { stored_versions, missing_versions, .. } =
            self.host.build_retention_report();
        let catalog = self.host.get_catalog();
        for version in stored_versions.into_iter().chain(missing_versions) {
            let entry = self.host.get_retained_list().find_entry(version);
            if entry.is_some_and(|entry| catalog.prune_entry(entry).is_none()) {
                self.host.log_expiry(version)?;
            }
        }
        Ok(())
    }
}
