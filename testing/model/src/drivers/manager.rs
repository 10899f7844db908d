//! Drives a manager's ballots on the placement register.

use truckee_format::Ballot;
use truckee_protocol::machine::placement::{PlacementMachine, PlacementQuorum, PlacementStep};
use truckee_protocol::{
    Credential, FileRequest, ManagerBallot, PlacementProposal, Reply, Role, SignedManagerBallot,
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
    machine: Option<PlacementMachine>,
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
                let placement = context.model.get_placement(*current);
                // The quorums of a recovery include those of any other move.
                let quorum =
                    PlacementQuorum::new(placement, context.get_live_shares(placement), true);
                let candidate = context.model.get_placement(self.planned).placement.clone();
                self.machine = Some(PlacementMachine::new(quorum, Some(candidate)));
                let ballot = Box::new(self.sign_ballot(context.model));
                context.broadcast_request(self.current, FileRequest::PromisePlacement(ballot));
            }
            Input::Response(_, response) => {
                let Ok(Reply::Register(register)) = response.get_content() else { return };
                let mut register = (**register).clone();
                register
                    .accepted
                    .take_if(|_| context.model.has_mutation(Mutation::ManagerIgnoresRegister));
                let machine = self.machine.as_mut().expect("a response follows a ballot");
                match machine.handle_vote(context.get_sender(), register) {
                    Some(PlacementStep::Propose(placement)) => {
                        self.propose_placement(get_placement_id(&placement), context)
                    }
                    Some(PlacementStep::Install(placement)) => {
                        self.publish_placement(get_placement_id(&placement), context)
                    }
                    Some(PlacementStep::Finish) => unreachable!("the manager has a candidate"),
                    None => {}
                }
            }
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

    fn propose_placement(&self, proposed: PlacementId, context: &mut Context) {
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
