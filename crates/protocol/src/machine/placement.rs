//! One ballot of a manager on a [`PlacementRegister`]: the proposer's side of single-value Paxos.

use std::collections::BTreeMap;

use truckee_format::{Encoding, ShareIndex};

use crate::{Placement, PlacementRegister, Quorums, ShareSet};

/// Which members may decide a placement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PlacementQuorum {
    encoding: Encoding,
    quorums: Quorums,
    live_shares: ShareSet,
    is_recovery: bool,
}

impl PlacementQuorum {
    /// The roster marks the members of `current` outside `live_shares` as lost. With `is_recovery`, those
    /// may count toward W.
    pub fn new(current: &Placement, live_shares: ShareSet, is_recovery: bool) -> Self {
        Self { encoding: current.encoding, quorums: current.quorums, live_shares, is_recovery }
    }

    /// Returns the members whose votes count.
    pub fn get_live_shares(&self) -> ShareSet {
        self.live_shares
    }

    /// Returns whether `voters` are a quorum.
    pub fn is_quorum(&self, voters: ShareSet) -> bool {
        let voters = voters.intersection(self.live_shares);
        match self.is_recovery {
            true => self.quorums.is_recovery_quorum(&self.encoding, voters, self.live_shares),
            false => self.quorums.is_write_quorum(voters),
        }
    }
}

/// What the driver does after a round has reached its quorum.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PlacementStep {
    /// It asks the live members to accept this placement under the same ballot.
    Propose(Placement),
    /// It signs and installs this placement, which is decided.
    Install(Placement),
    /// It stops: no placement can have been decided, and the manager has no candidate.
    Finish,
}

/// The proposer of one ballot. Its driver first asks the live members for their promises.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PlacementMachine {
    quorum: PlacementQuorum,
    /// The manager's candidate during the promise round, and then the proposed placement.
    placement: Option<Placement>,
    has_proposed: bool,
    /// The votes of the current round.
    registers: BTreeMap<ShareIndex, PlacementRegister>,
}

impl PlacementMachine {
    /// Starts a ballot that decides `candidate`, unless an earlier one may have decided another.
    pub fn new(quorum: PlacementQuorum, candidate: Option<Placement>) -> Self {
        Self { quorum, placement: candidate, has_proposed: false, registers: BTreeMap::new() }
    }

    /// Returns the members that each round asks.
    pub fn get_live_shares(&self) -> ShareSet {
        self.quorum.live_shares
    }

    /// Returns the members that have voted in the current round.
    pub fn get_voters(&self) -> ShareSet {
        self.registers.keys().copied().collect()
    }

    /// Returns whether the current round would reach its quorum with the votes of `awaited_shares`.
    pub fn can_reach_quorum(&self, awaited_shares: ShareSet) -> bool {
        self.quorum.is_quorum(self.get_voters().union(awaited_shares))
    }

    /// Records a vote of the current round. In the promise round, `register.accepted` must be authenticated.
    /// Returns the next step once the round has its quorum, after which no reply of that round may follow.
    pub fn handle_vote(
        &mut self,
        index: ShareIndex,
        register: PlacementRegister,
    ) -> Option<PlacementStep> {
        self.registers.insert(index, register);
        if !self.quorum.is_quorum(self.get_voters()) {
            return None;
        }
        let registers = std::mem::take(&mut self.registers);
        if std::mem::replace(&mut self.has_proposed, true) {
            return self.placement.take().map(PlacementStep::Install);
        }
        let required = PlacementRegister::find_required_placement(registers.values());
        self.placement = required.cloned().or(self.placement.take());
        Some(self.placement.clone().map_or(PlacementStep::Finish, PlacementStep::Propose))
    }
}
