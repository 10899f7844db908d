//! The mutations that alter a writer's events, or invent replies that no share has sent.

use std::sync::Arc;

use truckee_format::{Ballot, ProposalKind, SignedBallot, SignedProposal, Version};
use truckee_protocol::machine::writer::{Action, Event, WriterMachine};
use truckee_protocol::{AcceptorReport, ShareSet};

use super::writer_host::Client;
use crate::model::Model;
use crate::records::get_writer_id;
use crate::{Bodies, Mutation};

/// What the mutations remember. Without a mutation or legacy bodies it stays empty.
#[derive(Clone, Default, Hash)]
pub(super) struct EventMutator {
    /// The machine before its last proposal, to which a timeout returns.
    pub(super) reused_machine: Option<Box<WriterMachine>>,
    last_proposal: Option<Arc<SignedProposal>>,
    acceptors: ShareSet,
    last_ballot: Option<SignedBallot>,
    promisers: ShareSet,
}

impl EventMutator {
    pub(super) fn mutate_event(&mut self, event: &mut Event, model: &Model) {
        let mutation = model.scenario.mutation;
        if mutation.is_none() && model.scenario.bodies != Bodies::Legacy {
            return;
        }
        match event {
            Event::Accepted { index, .. } => self.acceptors.insert(*index),
            Event::Promised { index, report, .. } => {
                self.promisers.insert(*index);
                self.last_ballot = report.promised.clone();
                if let Some(held) = &mut report.accepted
                    && mutation == Some(Mutation::TakeoverPicksLowestBallot)
                {
                    let ballot = &mut Arc::make_mut(held).content.ballot.content;
                    let writer_id =
                        !(u128::from(ballot.counter) << 8 | ballot.writer_id >> 64) << 64;
                    *ballot = Ballot { counter: 0, writer_id };
                }
            }
            _ => {}
        }
    }

    /// Returns the replies to add after an event that has resulted in `actions`.
    pub(super) fn invent_events(
        &mut self,
        actions: &[Action],
        client: &Client,
        model: &Model,
    ) -> Vec<Event> {
        // A writer of an earlier release sends no confirmation.
        let is_legacy = model.scenario.bodies == Bodies::Legacy;
        let legacy_rule = is_legacy.then_some(Mutation::ClassicBodySkipsConfirmation);
        let Some(mutation) = model.scenario.mutation.or(legacy_rule) else { return Vec::new() };
        let placement = model.get_placement(client.placement);
        let mut invented_acceptors = self.follow_rounds(actions, mutation);
        let is_foreign =
            self.last_proposal.iter().any(|last| get_writer_id(last.body.write_id) != client.id);
        let (quorums, all_shares) = (placement.quorums, placement.get_all_shares());
        let is_decided = match mutation {
            Mutation::SmallerFastQuorum => {
                self.acceptors.count_shares() + 1 == quorums.get_fast_quorum(&model.encoding)
            }
            Mutation::BallotChoosesRules => {
                is_foreign && self.acceptors.count_shares() == quorums.write.into()
            }
            Mutation::ClassicBodySkipsConfirmation => {
                self.acceptors.count_shares() == quorums.write.into()
                    && (!is_legacy
                        || self.last_proposal.iter().any(|it| it.body.kind == ProposalKind::Legacy))
            }
            Mutation::TakeoverDiscardsMissingBlocks
                if actions.is_empty() && self.promisers.count_shares() == quorums.write.into() =>
            {
                return self.invent_empty_promises(all_shares.difference(self.promisers));
            }
            _ => false,
        };
        if is_decided {
            invented_acceptors = all_shares.difference(self.acceptors).iter().take(1).collect();
        }
        let build_event = |index| Event::Accepted { index, tree_root: None, has_space: true };
        invented_acceptors.iter().map(build_event).collect()
    }

    /// Returns the acceptors of an earlier round that `mutation` counts in a round that `actions`
    /// start.
    fn follow_rounds(&mut self, actions: &[Action], mutation: Mutation) -> ShareSet {
        for action in actions {
            match action {
                Action::StartRound(_) => self.promisers = ShareSet::default(),
                Action::SendProposal { proposal, .. } => {
                    let acceptors = std::mem::take(&mut self.acceptors);
                    let last = self.last_proposal.replace(proposal.clone());
                    let counting_mutation = match last {
                        Some(last) if last == *proposal => Mutation::QuorumMixesEpochs,
                        Some(last) if last.body == proposal.body => {
                            Mutation::AcceptancesAcrossBallots
                        }
                        _ => continue,
                    };
                    if mutation == counting_mutation {
                        return acceptors;
                    }
                }
                _ => {}
            }
        }
        ShareSet::default()
    }

    fn invent_empty_promises(&self, shares: ShareSet) -> Vec<Event> {
        let (promised, applied_version) = (self.last_ballot.clone(), Version(u64::MAX));
        let report = Box::new(AcceptorReport { promised, applied_version, ..Default::default() });
        let build_event =
            |index| Event::Promised { index, report: report.clone(), has_space: true };
        shares.iter().map(build_event).collect()
    }
}
