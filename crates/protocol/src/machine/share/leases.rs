//! What shared and exclusive leases add to a share's votes and to its handover.

use std::sync::Arc;

use truckee_format::{ProposalKind, SignedBallot, SignedProposal, Version};

use super::{ShareHost, ShareMachine};
use crate::{LeaseRecord, Refusal, changes_contents, get_root_version};

impl<H: ShareHost> ShareMachine<'_, H> {
    /// Returns whether `proposal`, which follows the latest root, changes more than attributes.
    fn changes_contents(&self, proposal: &SignedProposal) -> bool {
        changes_contents(
            &proposal.body,
            self.host.get_acceptor().latest_root.map(|root| &root.content),
        )
    }

    /// Returns the held proposal if it has no root and changes the contents.
    pub fn get_open_change(&self) -> Option<&Arc<SignedProposal>> {
        let acceptor = self.host.get_acceptor();
        acceptor.accepted.filter(|held| {
            held.body.version > get_root_version(acceptor.latest_root)
                && self.changes_contents(held)
        })
    }

    /// Returns the highest version that may be decided although X shares lack its proposal: that of the
    /// latest root, or of an open change that is confirmed or legacy.
    pub fn get_confirmed_version(&self) -> Version {
        let confirmation = self.host.get_control().fast_votes.confirmation.as_ref();
        let confirmed = self.get_open_change().filter(|held| {
            held.body.kind == ProposalKind::Legacy
                || confirmation.is_some_and(|it| it.get_subject().version == held.body.version)
        });
        let root_version = get_root_version(self.host.get_acceptor().latest_root);
        confirmed.map_or(root_version, |held| held.body.version)
    }

    /// Every acceptance and confirmation calls this: under any ballot, and also for a held proposal.
    pub(super) fn check_lease_fences(&self, proposal: &SignedProposal) -> Result<(), Refusal> {
        if self.changes_contents(proposal) {
            self.host.check_lease_fences(proposal)
        } else {
            Ok(())
        }
    }

    /// Records that a shared lease has followed the authenticated `ballot`.
    pub fn record_shared_use(&mut self, ballot: &SignedBallot) -> Result<(), Refusal> {
        self.log_vote(|control| control.lease_control.raise_shared_ballot(ballot))
    }

    /// Inherits the leases in `record`, which merges those of a handover, unless the share's own still count: it
    /// replaces no member, and the quorums are unchanged.
    pub fn inherit_after_handover(&mut self, record: LeaseRecord) -> Result<(), H::Error> {
        let placement = &self.host.get_control().placement;
        if self
            .get_continued_placement()
            .is_some_and(|it| it.quorums.write == placement.quorums.write)
        {
            return Ok(());
        }
        self.host.inherit_leases(record)
    }

    /// Inherits the proven leases in the `records` of a sync, which an old disk may have lost. Demotes those
    /// that may have ended while the server was down.
    pub fn inherit_after_sync(&mut self, records: &[&LeaseRecord]) -> Result<(), H::Error> {
        let liar_count = self.host.get_control().placement.encoding.tolerated_liars();
        let mut record = LeaseRecord::merge_records(records, liar_count);
        record.leases.retain(|lease| lease.is_proven);
        self.host.inherit_leases(record)?;
        self.host.demote_denied_leases(records)
    }
}
