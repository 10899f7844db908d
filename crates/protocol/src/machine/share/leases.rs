//! What shared and exclusive leases add to a share's votes and to its handover.

use truckee_format::{ProposalKind, SignedBallot, SignedProposal};

use super::{FenceBounds, ShareHost, ShareMachine};
use crate::{LeaseRecord, Refusal, changes_contents, get_root_version};

impl<H: ShareHost> ShareMachine<'_, H> {
    /// Returns whether `proposal`, which follows the latest root, changes more than attributes.
    fn changes_contents(&self, proposal: &SignedProposal) -> bool {
        changes_contents(
            &proposal.body,
            self.host.get_acceptor().latest_root.map(|root| &root.content),
        )
    }

    /// Returns the votes that bound the fence of a lease which the share grants now.
    pub fn build_fence_bounds(&self) -> FenceBounds {
        let open_change = self.host.get_open_proposal().filter(|held| self.changes_contents(held));
        let confirmation = self.host.get_control().fast_votes.confirmation.as_ref();
        FenceBounds {
            latest_version: get_root_version(self.host.get_acceptor().latest_root),
            open_change: open_change.cloned(),
            is_confirmed: open_change.is_some_and(|held| {
                held.body.kind == ProposalKind::Legacy
                    || confirmation.is_some_and(|it| it.get_subject().version == held.body.version)
            }),
        }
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
