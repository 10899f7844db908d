//! Runs the audit of every retained vote, which must never raise the fork alarm.

use truckee_protocol::machine::share::ShareHost;
use truckee_protocol::{AuditVerdict, CastVote, DecisionAudit, VersionVotes, VoteSubject};

use crate::Mutation;
use crate::model::Model;
use crate::state::State;

impl Model {
    pub(crate) fn has_false_alarm(&self, state: &State) -> bool {
        let shares = state.nodes.iter().filter_map(|node| node.share.as_ref());
        let mut subjects = Vec::new();
        for vote in shares.flat_map(|share| &share.control.retained_votes) {
            subjects.extend(Some(vote.subject).filter(|subject| !subjects.contains(subject)));
        }
        subjects.into_iter().any(|it| self.audit_decision(state, it) == AuditVerdict::Overridden)
    }

    /// Liars claim every vote, and show every proposal and root that was ever sent. They hide a
    /// withdrawal.
    fn audit_decision(&self, state: &State, subject: VoteSubject) -> AuditVerdict {
        let id = state.history.placements[subject.epoch.0 as usize];
        let placement = self.get_placement(id);
        let mut audit = DecisionAudit::new(placement, placement.get_all_shares(), subject);
        for &server in &self.placements[id].members {
            let index = self.servers[server].index;
            if let Some(share) = state.get_share(server) {
                let mut answer = share.build_version_votes(subject.version);
                for vote in &mut answer.votes {
                    vote.is_confirmed |= self.has_mutation(Mutation::AuditNeedsOnlyAcceptances);
                }
                audit.add_answer(index, &answer);
            } else if self.servers[server].is_liar {
                let proposals = state.history.list_proposals().map(|(_, it)| (Some(it), None));
                let roots = state.history.roots.iter().map(|root| (None, Some(root)));
                for (proposal, root) in proposals.chain(roots) {
                    if proposal.is_some_and(|it| it.body.is_withdrawal_of(&subject.digest))
                        || root.is_some_and(|it| it.is_withdrawal_of(&subject.digest))
                    {
                        continue;
                    }
                    let votes = vec![CastVote { subject, is_confirmed: true }];
                    let (proposal, root) = (proposal.cloned(), root.cloned());
                    audit.add_answer(index, &VersionVotes { votes, proposal, root });
                }
            }
        }
        audit.compute_verdict()
    }
}
