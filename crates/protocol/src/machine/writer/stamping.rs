//! Stamps each body that no takeover obliges the writer to repeat, just before it is signed.

use std::sync::Arc;

use truckee_format::{Proposal, ProposalBody};

use super::{Action, Job, Phase, Purpose, RecordSource, Session, Transition, WriterHost};

/// A body whose version is free under the ballot of `session`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct NewProposal {
    pub(super) session: Session,
    pub(super) body: ProposalBody,
    pub(super) records: RecordSource,
    pub(super) purpose: Purpose,
}

impl<H: WriterHost> Transition<'_, H> {
    /// Proposes `body` with the process's current stamp. It keeps its write id.
    pub(super) fn propose_new_body(
        &mut self,
        session: Session,
        mut body: ProposalBody,
        records: RecordSource,
        purpose: Purpose,
    ) -> Phase {
        let stamper = self.host.get_stamper();
        if body.stamp < stamper.get_stamp() {
            let list = match (body.get_new_retained_list(), session.head.clone()) {
                (Some(list), _) => list.clone(),
                (None, None) => Arc::default(),
                (None, Some(head)) if let Some(list) = self.host.find_retained_list(&head) => list,
                (None, Some(head)) => {
                    self.actions.push(Action::StartJob(Job::FetchRetainedList(head)));
                    let proposal = NewProposal { session, body, records, purpose };
                    return Phase::FetchingList(Box::new(proposal));
                }
            };
            stamper.stamp_body(&mut body, session.head.as_deref(), &list);
            if let Some(write) = &mut self.machine.operation.write
                && write.body.write_id == body.write_id
            {
                Arc::make_mut(write).body = body.clone();
            }
            // The next ballot waits until W shares store the parent.
            if session.is_deletion_only && body.retains_parent() {
                return self.resume_operation();
            }
        }
        let proposal = Proposal { ballot: session.ballot.clone(), body, is_repeated: false };
        self.start_proposal(session, proposal, records, purpose, false)
    }

    /// Returns whether a snapshot shows the head of `session`, so that even a deletion retains it.
    pub(super) fn must_retain_head(&self, session: &Session) -> bool {
        session.head.as_ref().is_some_and(|head| self.host.get_stamper().must_retain(head))
    }
}
