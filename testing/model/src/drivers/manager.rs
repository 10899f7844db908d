//! A manager's two rounds on the placement register. The product has no machine for them, so this
//! driver sequences them, and calls the product's quorum and choice rules.

use std::collections::BTreeMap;

use truckee_format::{Ballot, ShareIndex};
use truckee_protocol::{
    Credential, FileRequest, ManagerBallot, PlacementProposal, PlacementRegister, Reply, Response,
    Role, SignedManagerBallot,
};

use super::{Context, Input, Output};
use crate::hashed::Message;
use crate::model::Model;
use crate::records::{FILE_ID, PlacementId, get_placement_id, sign_record};
use crate::{Milestone, Mutation};

#[derive(Clone, Default, Hash)]
pub(crate) struct ManagerDriver {
    pub(crate) planned: PlacementId,
    current: PlacementId,
    counter: u8,
    /// `None` in the promise round.
    proposed: Option<PlacementId>,
    votes: BTreeMap<ShareIndex, Message<Response>>,
}

impl ManagerDriver {
    pub(super) fn new(planned: PlacementId) -> Box<Self> {
        Box::new(Self { planned, ..Self::default() })
    }

    /// A new ballot abandons the running one.
    pub(crate) fn can_start(&self, model: &Model) -> bool {
        self.counter < model.scenario.manager_ballot_count.max(1)
    }

    pub(super) fn handle_input(&mut self, input: &Input, context: &mut Context) {
        match input {
            Input::StartMove(current) => {
                (self.current, self.counter) = (*current, self.counter + 1);
                (self.proposed, self.votes) = Default::default();
                let ballot = Box::new(self.sign_ballot(context.model));
                context.broadcast_request(self.current, FileRequest::PromisePlacement(ballot));
            }
            Input::Response(_, response) if response.get_content().is_ok() => {
                self.votes.insert(context.get_sender(), response.clone());
                let current = context.model.get_placement(self.current);
                let (voters, live) =
                    (self.votes.keys().copied().collect(), context.get_live_shares(current));
                if current.quorums.is_recovery_quorum(&current.encoding, voters, live) {
                    match self.proposed {
                        None => self.propose_placement(context),
                        Some(decided) => self.publish_placement(decided, context),
                    }
                }
            }
            Input::Response(..) => {}
            _ => unreachable!("the input is not a manager's"),
        }
    }

    fn sign_ballot(&self, model: &Model) -> SignedManagerBallot {
        sign_record(ManagerBallot {
            file_id: FILE_ID,
            epoch: model.get_placement(self.current).epoch,
            ballot: Ballot {
                counter: self.counter.into(),
                writer_id: (self.planned as u128) << 64,
            },
            manager: sign_record(Credential::new(FILE_ID.0, Role::Manager, "")),
        })
    }

    fn propose_placement(&mut self, context: &mut Context) {
        let votes = std::mem::take(&mut self.votes);
        let registers = votes.values().filter_map(|response| match response.get_content() {
            Ok(Reply::Register(register)) => Some(&**register),
            _ => None,
        });
        let proposed = PlacementRegister::find_required_placement(registers)
            .filter(|_| !context.model.has_mutation(Mutation::ManagerIgnoresRegister))
            .map_or(self.planned, get_placement_id);
        self.proposed = Some(proposed);
        context.mark_milestone(Milestone::RegisterRecovery, proposed != self.planned);
        let proposal = sign_record(PlacementProposal {
            ballot: self.sign_ballot(context.model),
            placement: context.model.get_placement(proposed).placement.clone(),
        });
        context.broadcast_request(self.current, FileRequest::ProposePlacement(Box::new(proposal)));
    }

    fn publish_placement(&mut self, decided: PlacementId, context: &mut Context) {
        let request = FileRequest::InstallPlacement {
            placement: context.model.get_placement(decided).clone(),
            previous: Some(context.model.get_placement(self.current).clone()),
        };
        context.outputs.extend([Output::Publish(Message::from_content(request)), Output::Finish]);
        *self = Self { counter: u8::MAX, ..Self::default() };
    }
}
