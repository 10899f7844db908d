//! The rules by which one share votes, records roots and follows its placement.
//!
//! The machine takes authenticated records. Its state lives in a [`ShareHost`], whose log makes
//! changes durable in order. A driver sends a vote only once everything logged so far is durable.

mod cache_leases;
mod control;
mod control_v1;
mod fences;
mod finality;
mod leases;
mod membership;
mod memory;
mod reads;
mod recovery_votes;
mod retained_votes;
mod snapshots;
mod writer_votes;

use std::sync::Arc;

pub use control::{Control, LeaseControl};
pub use fences::FenceBounds;
pub use memory::MemoryShare;
pub use reads::{ReadAccess, ReadGrant};
use truckee_format::{
    Ballot, MAX_RETAINED_VERSIONS, RetainedList, ShareIndex, SignedProposal, SignedRoot, Version,
};

use crate::{
    Acceptor, AcceptorReport, BootTime, CacheGrants, CacheLeaseId, CastVote, Catalog, Epoch,
    FastVotes, LeaseRecord, MembershipState, Refusal, RetentionReport, ServerId, ShareReport,
    SyncState, VersionVotes, VoteSubject, get_root_version,
};

/// The storage and the environment of one share.
pub trait ShareHost: Sized {
    /// The share's blocks of one proposal. The default has none.
    type Payload: Default;
    /// A failure to log.
    type Error;

    /// Returns the share's server and index.
    fn get_identity(&self) -> (ServerId, ShareIndex);
    /// Returns the last logged control record.
    fn get_control(&self) -> &Control;
    /// Returns the promised ballot, the accepted proposal and the roots, as last logged. The
    /// proposal is [`Control::get_hash_only_proposal`], if there is one.
    fn get_acceptor(&self) -> Acceptor<'_>;
    /// Returns the number that changes when the server starts or detects a rollback.
    fn get_boot_id(&self) -> u128;
    /// Returns what the server knows about the age of the share.
    fn get_sync_state(&self) -> SyncState;
    /// Fails if the file is known to have two histories.
    fn check_fork(&self) -> Result<(), Refusal>;
    /// Fails if another client's lease excludes the writer of `ballot`.
    fn admit_writer(&self, ballot: &Ballot) -> Result<(), Refusal>;
    /// Fails if another client's lease excludes `proposal`, which changes the file's contents.
    fn check_lease_fences(&self, proposal: &SignedProposal) -> Result<(), Refusal>;
    /// Returns the file's unexpired leases.
    fn build_lease_record(&self) -> LeaseRecord;
    /// Returns whether damage is being replaced, for which the applied version must not change.
    fn is_healing(&self) -> bool;
    /// Returns whether the applied version may lack blocks that its tree names.
    fn has_applied_damage(&self) -> bool;
    /// Returns whether the disk has no space for the blocks of the latest root.
    fn is_catch_up_blocked(&self) -> bool;
    /// Returns the last logged pinned parent.
    fn get_pinned_parent(&self) -> Option<Version>;
    /// Returns the retained list of the applied root.
    fn get_retained_list(&self) -> &RetainedList;
    /// Returns the state of the versions in that list.
    fn build_retention_report(&self) -> RetentionReport;
    /// Returns the server's newest snapshot catalog.
    fn get_catalog(&self) -> Arc<Catalog>;
    /// Returns the last grant of a handover.
    fn get_read_grant(&self) -> Option<ReadGrant>;

    /// Keeps `grant` in memory.
    fn set_read_grant(&mut self, grant: ReadGrant);
    /// Calls `update` with the share's cache leases and the time, and sends the resulting recalls.
    /// After a restart, the host has called [`CacheGrants::delay_votes`].
    fn update_cache_grants<T>(&mut self, update: impl FnOnce(&mut CacheGrants, BootTime) -> T)
    -> T;
    /// Honours and logs the leases in `record`.
    fn inherit_leases(&mut self, record: LeaseRecord) -> Result<(), Self::Error>;
    /// Applies [`crate::LeaseTable::demote_denied_leases`] to the peers' `records`, and logs the result.
    fn demote_denied_leases(&mut self, records: &[&LeaseRecord]) -> Result<(), Self::Error>;
    /// Replaces the control record.
    fn log_control(&mut self, control: Control) -> Result<(), Self::Error>;
    /// Replaces the accepted proposal. If the body stays the same, `payload` is ignored.
    fn log_proposal(
        &mut self,
        proposal: &Arc<SignedProposal>,
        payload: &Self::Payload,
    ) -> Result<(), Self::Error>;
    /// Carries out the [`truckee_format::RootEffect`] of `root`.
    fn log_root(&mut self, root: &Arc<SignedRoot>) -> Result<(), Self::Error>;
    /// Keeps the records of the applied `version` after a later one replaces them. `None` frees them,
    /// which a driver logs once W shares store a later version.
    fn log_pinned_parent(&mut self, version: Option<Version>) -> Result<(), Self::Error>;
    /// Frees the retained `version`, and records that it needs no fetch.
    fn log_expiry(&mut self, version: Version) -> Result<(), Self::Error>;
    /// Starts the work that lets the share vote. With `needs_resync`, it asks its peers even if synced.
    fn request_repair(&mut self, needs_resync: bool);
    /// Returns the refusal that reports `error`.
    fn convert_error(&mut self, error: Self::Error) -> Refusal;

    /// Returns the machine that changes this share.
    fn get_machine(&mut self) -> ShareMachine<'_, Self> {
        ShareMachine { host: self, named_lease: None }
    }

    /// Records a peer's root. A host overrides this to do what it does for every new root.
    fn adopt_root(&mut self, root: &Arc<SignedRoot>) -> Result<(), Self::Error> {
        self.get_machine().record_root(root)
    }

    /// Returns whether the share has compared itself with its peers since its server started.
    fn is_synced(&self) -> bool {
        self.get_control().synced_boot_id == self.get_boot_id()
    }

    /// Returns whether the share may state that it lacks a proposal. The caller counts that against the
    /// share's earlier report, which a rollback may have followed.
    fn can_deny_proposal(&self) -> bool {
        self.is_synced()
    }

    /// Returns the share's relation to its placement.
    fn get_membership_state(&self) -> MembershipState {
        let (server, index) = self.get_identity();
        self.get_control().get_membership_state(server, index)
    }

    /// Returns whether the share knows a root beyond its data.
    fn is_behind(&self) -> bool {
        let Acceptor { applied_root, latest_root, .. } = self.get_acceptor();
        get_root_version(applied_root) < get_root_version(latest_root)
    }

    /// Returns whether the share has no evidence that its latest root is final, although it needs some.
    fn lacks_finality(&self) -> bool {
        let control = self.get_control();
        self.get_acceptor().latest_root.is_some_and(|root| {
            control.placement.needs_finality(root) && control.get_finality(root.version).is_none()
        })
    }

    /// Returns the held proposal if the share's store does not have it.
    fn get_hash_only_proposal(&self) -> Option<&Arc<SignedProposal>> {
        self.get_control().get_hash_only_proposal(self.get_acceptor().latest_root)
    }

    /// Returns the held proposal if it has no root.
    fn get_open_proposal(&self) -> Option<&Arc<SignedProposal>> {
        let Acceptor { accepted, latest_root, .. } = self.get_acceptor();
        accepted.filter(|held| held.body.version > get_root_version(latest_root))
    }

    /// Returns the held proposal if it has no root, and readers may wait for it.
    fn get_pending_proposal(&self) -> Option<&Arc<SignedProposal>> {
        let votes = &self.get_control().fast_votes;
        self.get_open_proposal().filter(|held| votes.may_be_visible(&held.body))
    }

    /// Returns the share's votes on versions.
    fn build_acceptor_report(&self) -> AcceptorReport {
        let (mut report, logged) =
            (self.get_acceptor().build_report(), &self.get_control().fast_votes);
        let latest_version = get_root_version(report.latest_root.as_ref());
        report.lacks_blocks =
            self.get_hash_only_proposal().is_some_and(|held| !held.body.discards_contents());
        report.is_catch_up_blocked = self.is_behind() && self.is_catch_up_blocked();
        if let Some(held) = self.get_open_proposal() {
            let is_held = |digest| digest == held.body.compute_digest();
            let FastVotes { confirmation, recovery_proposal, .. } = logged.clone();
            report.fast_votes.confirmation =
                confirmation.filter(|confirmation| is_held(confirmation.get_subject().digest));
            report.fast_votes.recovery_proposal =
                recovery_proposal.filter(|promises| is_held(promises.subject.digest));
            report.fast_votes.acceptance =
                logged.acceptance.filter(|(_, rank)| Some(*rank) == report.get_held_rank());
        }
        report.fast_votes.recovery_promise = logged
            .recovery_promise
            .clone()
            .filter(|ballot| ballot.origin.body.version > latest_version);
        let certificate = self.get_control().snapshot_fence.certificate.clone();
        report.snapshot_fence = certificate
            .filter(|it| it.vote.version > latest_version)
            .map(|it| Box::new(crate::FenceReport::Certificate(it)));
        report
    }

    /// Returns the share's vote on its open fast proposal, unless it has only adopted that.
    fn get_current_vote(&self) -> Option<CastVote> {
        let body = &self.get_open_proposal().filter(|held| held.body.is_fast())?.body;
        let FastVotes { acceptance, confirmation, .. } = self.build_acceptor_report().fast_votes;
        let subject = acceptance.map(|(epoch, rank)| VoteSubject::new(epoch, rank, body))?;
        let is_confirmed = confirmation.is_some_and(|it| *it.get_subject() == subject);
        Some(CastVote { subject, is_confirmed })
    }

    /// Returns the answer to an audit of `version`. It has a root only if that is the latest.
    fn build_version_votes(&self, version: Version) -> VersionVotes {
        let Acceptor { accepted, latest_root, .. } = self.get_acceptor();
        let mut votes = self.get_control().retained_votes.clone();
        votes.extend(self.get_current_vote());
        votes.retain(|vote| vote.subject.version == version);
        VersionVotes {
            votes,
            proposal: accepted.filter(|held| held.body.version == version).cloned(),
            root: latest_root.filter(|root| root.version == version).cloned(),
        }
    }

    /// Returns everything that a peer or a manager may learn of the share.
    fn build_report(&self) -> ShareReport {
        let (control, acceptor) = (self.get_control(), self.build_acceptor_report());
        let mut retention = self.build_retention_report();
        if self.has_applied_damage() {
            retention.missing_versions.truncate(MAX_RETAINED_VERSIONS - 1);
            retention.missing_versions.push(acceptor.applied_version);
        }
        ShareReport {
            placement: control.placement.clone(),
            previous_placement: control.previous_placement.clone(),
            share_index: self.get_identity().1,
            incarnation: control.incarnation,
            membership_state: self.get_membership_state(),
            voted_epoch: control.voted_epoch,
            acceptor,
            register: control.register.clone(),
            displaced_ballots: control.lease_control.displaced_ballots.clone(),
            shared_ballot: control.lease_control.shared_ballot.clone(),
            leases: self.build_lease_record(),
            finality: control.finality.clone(),
            retention,
        }
    }
}

/// Applies the protocol's rules to one share. Each method is one event.
pub struct ShareMachine<'a, H> {
    host: &'a mut H,
    named_lease: Option<CacheLeaseId>,
}

impl<H: ShareHost> ShareMachine<'_, H> {
    /// Fails unless the share may vote in `epoch`.
    pub fn check_vote(&mut self, epoch: Epoch) -> Result<(), Refusal> {
        self.host.check_fork()?;
        let placement = &self.host.get_control().placement;
        if epoch < placement.epoch {
            return Err(Refusal::Moved(placement.clone()));
        }
        let has_missed_move = epoch > placement.epoch;
        match self.host.get_membership_state() {
            _ if has_missed_move => {}
            MembershipState::Voting if self.host.is_synced() => return Ok(()),
            MembershipState::Voting | MembershipState::Joining => {}
            MembershipState::Target | MembershipState::Retired | MembershipState::Released => {
                return Err(Refusal::NoSuchShare);
            }
        }
        self.host.request_repair(has_missed_move);
        Err(Refusal::Syncing)
    }

    /// Records a root, in any epoch and from any sender, and applies the proposal that it names.
    pub fn record_root(&mut self, root: &Arc<SignedRoot>) -> Result<(), H::Error> {
        if self.host.get_control().is_released {
            return Ok(());
        }
        // A certificate does not show how many of its voters have the blocks.
        if root.is_certified() {
            self.pin_parent(root.version)?;
        }
        self.retain_vote_before_root(root)?;
        self.host.log_root(root)?;
        // No proposal leaves before W shares store its parent.
        if self.host.get_pinned_parent().is_some_and(|version| root.version > version.get_next()) {
            self.host.log_pinned_parent(None)?;
        }
        let Control { fast_votes: votes, retained_votes, hash_only_proposal, .. } =
            self.host.get_control();
        if votes.list_subjects().next().is_none()
            && votes.recovery_promise.is_none()
            && retained_votes.is_empty()
            && hash_only_proposal.is_none()
        {
            return Ok(());
        }
        // The root is logged first, so no crash loses both it and the votes that it replaces.
        self.update_control(
            |Control { fast_votes: votes, retained_votes, hash_only_proposal, .. }| {
                retained_votes.retain(|vote| vote.subject.digest != root.proposal_digest);
                hash_only_proposal.take_if(|held| held.body.version <= root.version);
                votes.remove_subjects(|subject| subject.version <= root.version);
                votes.recovery_promise.take_if(|ballot| ballot.origin.body.version <= root.version);
            },
        )
    }

    /// Pins the applied version if it is the parent of `version`, which may have fewer than W holders.
    fn pin_parent(&mut self, version: Version) -> Result<(), H::Error> {
        match self.host.get_acceptor().applied_root.map(|root| root.version) {
            Some(applied) if applied.get_next() == version => {
                self.host.log_pinned_parent(Some(applied))
            }
            _ => Ok(()),
        }
    }

    /// Changes the control record, and logs it if it differs.
    fn update_control(&mut self, update: impl FnOnce(&mut Control)) -> Result<(), H::Error> {
        let old = self.host.get_control();
        let mut new = old.clone();
        update(&mut new);
        if new == *old {
            return Ok(());
        }
        let latest_root = self.host.get_acceptor().latest_root;
        new.snapshot_fence
            .certificate
            .take_if(|it| it.vote.version <= get_root_version(latest_root));
        let get_promised =
            |control: &Control| control.promised.as_ref().map(|ballot| ballot.content);
        assert!(get_promised(&new) >= get_promised(old), "the promised ballot decreased");
        assert!(new.placement.epoch >= old.placement.epoch, "the placement's epoch decreased");
        assert!(
            (old.voted_epoch..=Some(new.placement.epoch)).contains(&new.voted_epoch)
                || new.voted_epoch == old.voted_epoch,
            "voted_epoch decreased or passed the placement's epoch"
        );
        self.host.log_control(new)
    }

    /// Like [`Self::update_control`], for a request that can be refused.
    fn log_vote(&mut self, update: impl FnOnce(&mut Control)) -> Result<(), Refusal> {
        self.update_control(update).map_err(|error| self.host.convert_error(error))
    }
}
