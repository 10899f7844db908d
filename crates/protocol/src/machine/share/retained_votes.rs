//! Keeps a vote that a later one replaces, until a [`crate::DecisionAudit`] or a root releases it.

use truckee_format::{SignedProposal, SignedRoot};

use super::{ShareHost, ShareMachine};
use crate::{AuditVerdict, VoteSubject};

/// A share with this many retained votes replaces the newest. The older ones wait for silent members.
const MAX_RETAINED_VOTES: usize = 16;

impl<H: ShareHost> ShareMachine<'_, H> {
    /// Retains the vote on the pending proposal. Call it before anything replaces that vote.
    pub fn retain_current_vote(&mut self) -> Result<(), H::Error> {
        let Some(current) = self.host.get_current_vote() else { return Ok(()) };
        self.update_control(|control| {
            let votes = &mut control.retained_votes;
            match votes.iter_mut().find(|vote| vote.subject == current.subject) {
                Some(vote) => vote.is_confirmed |= current.is_confirmed,
                None => {
                    votes.truncate(MAX_RETAINED_VOTES - 1);
                    votes.push(current);
                }
            }
        })
    }

    /// Like [`Self::retain_current_vote`], and discards the votes that `proposal` withdraws: a later
    /// proposal may replace it before their audit.
    pub(super) fn retain_vote_before_proposal(
        &mut self,
        proposal: &SignedProposal,
    ) -> Result<(), H::Error> {
        self.retain_current_vote()?;
        if self.host.get_control().retained_votes.is_empty() {
            return Ok(());
        }
        self.update_control(|control| {
            let votes = &mut control.retained_votes;
            votes.retain(|vote| !proposal.body.is_withdrawal_of(&vote.subject.digest))
        })
    }

    /// Retains the vote on the pending proposal if `root` ends that proposal without committing it.
    pub(super) fn retain_vote_before_root(&mut self, root: &SignedRoot) -> Result<(), H::Error> {
        match self.host.get_pending_proposal().map(|held| &held.body) {
            Some(body)
                if body.version <= root.version
                    && (body.write_id, body.stamp) != (root.write_id, root.stamp) =>
            {
                self.retain_current_vote()
            }
            _ => Ok(()),
        }
    }

    /// Records the `verdict` of this share's own audit of `subject`.
    pub fn record_audit_verdict(
        &mut self,
        subject: &VoteSubject,
        verdict: AuditVerdict,
    ) -> Result<(), H::Error> {
        self.update_control(|control| match verdict {
            AuditVerdict::Consistent => {
                control.retained_votes.retain(|vote| vote.subject != *subject)
            }
            AuditVerdict::Overridden => control.forked_version = Some(subject.version),
            AuditVerdict::Open => {}
        })
    }
}
