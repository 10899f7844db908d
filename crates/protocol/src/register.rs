//! The single-value Paxos register on which the members of one epoch decide the next placement.

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Ballot, FileId, Signable, Signed};

use crate::{Epoch, Placement, Refusal, SignedCredential, VerifiedRoster};

/// A manager's ballot on the register of one file and epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ManagerBallot {
    /// The file.
    pub file_id: FileId,
    /// The epoch whose members vote.
    pub epoch: Epoch,
    /// The ballot.
    pub ballot: Ballot,
    /// The signer's credential.
    pub manager: SignedCredential,
}

impl Signable for ManagerBallot {
    const DOMAIN: &'static str = "manager-ballot";
}

/// A ballot signed by its manager.
pub type SignedManagerBallot = Signed<ManagerBallot>;

/// A candidate for the next placement. It is not a decision, so no client can use it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct PlacementProposal {
    /// The proposer's ballot.
    pub ballot: SignedManagerBallot,
    /// The candidate.
    pub placement: Placement,
}

impl Signable for PlacementProposal {
    const DOMAIN: &'static str = "placement-proposal";
}

/// A candidate signed by the manager of its ballot.
pub type SignedPlacementProposal = Signed<PlacementProposal>;

/// One share's part of the register.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct PlacementRegister {
    /// The highest ballot that the share has promised or accepted.
    pub promised: Option<SignedManagerBallot>,
    /// The last candidate that it accepted.
    pub accepted: Option<SignedPlacementProposal>,
}

impl PlacementRegister {
    /// Promises the authenticated `ballot`, unless a higher one is promised.
    pub fn promise_ballot(&mut self, ballot: &SignedManagerBallot) -> Result<(), Refusal> {
        if let Some(promised) =
            self.promised.as_ref().filter(|promised| promised.ballot > ballot.ballot)
        {
            return Err(Refusal::RegisterPreempted(Box::new(promised.clone())));
        }
        self.promised = Some(ballot.clone());
        Ok(())
    }

    /// Accepts the authenticated `proposal`, unless a higher ballot is promised.
    pub fn accept_proposal(&mut self, proposal: &SignedPlacementProposal) -> Result<(), Refusal> {
        self.promise_ballot(&proposal.ballot)?;
        self.accepted = Some(proposal.clone());
        Ok(())
    }

    /// Raises the promise and the accepted candidate to those of the authenticated `other`. A share
    /// does this after a restart, since it may have cast the same votes and lost them.
    pub fn adopt_votes(&mut self, other: &Self) {
        let promises = [&other.promised, &self.promised].into_iter().flatten();
        let proposals = [&other.accepted, &self.accepted].into_iter().flatten();
        let ballots = proposals.clone().map(|proposal| &proposal.ballot).chain(promises);
        *self = Self {
            promised: ballots.max_by_key(|promised| promised.ballot).cloned(),
            accepted: proposals.max_by_key(|proposal| proposal.ballot.ballot).cloned(),
        };
    }

    /// Returns the candidate that a manager must propose again, given the authenticated registers
    /// of a quorum that promised its ballot.
    pub fn find_required_placement<'a>(
        registers: impl IntoIterator<Item = &'a Self>,
    ) -> Option<&'a Placement> {
        let proposals = registers.into_iter().filter_map(|register| register.accepted.as_ref());
        proposals.max_by_key(|proposal| proposal.ballot.ballot).map(|proposal| &proposal.placement)
    }
}

impl VerifiedRoster {
    /// Returns whether an authorized manager signed `ballot` for the register of `current`.
    pub fn is_valid_manager_ballot(
        &self,
        current: &Placement,
        ballot: &SignedManagerBallot,
    ) -> bool {
        (ballot.file_id, ballot.epoch) == (current.file_id, current.epoch)
            && self.check_manager_signature(&ballot.manager, ballot).is_ok()
    }

    /// Returns whether an authorized manager proposed a valid successor of `current`.
    pub fn is_valid_placement_proposal(
        &self,
        current: &Placement,
        proposal: &SignedPlacementProposal,
    ) -> bool {
        let next = &proposal.placement;
        (next.file_id, next.epoch, next.encoding)
            == (current.file_id, current.epoch.get_next(), current.encoding)
            && next.validate(self).is_ok()
            && self.is_valid_manager_ballot(current, &proposal.ballot)
            && proposal.is_signed_by(&proposal.ballot.manager.key)
    }
}
