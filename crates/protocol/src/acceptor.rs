//! The rules by which one share promises and accepts.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Ballot, Hash, Proposal, SignedBallot, SignedProposal, SignedRoot, Version};

use crate::Refusal;

/// Returns the version of `root`, or version 0 for a file that has none.
pub fn get_root_version(root: Option<&Arc<SignedRoot>>) -> Version {
    root.map_or(Version(0), |root| root.version)
}

/// A share's durable voting state, as it tells it to a writer or a peer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct AcceptorReport {
    /// The highest ballot that the share has promised or accepted.
    pub promised: Option<SignedBallot>,
    /// The proposal that it holds for the version after `applied_version`.
    pub accepted: Option<Arc<SignedProposal>>,
    /// The highest root that it has seen.
    pub latest_root: Option<Arc<SignedRoot>>,
    /// The version of its data.
    pub applied_version: Version,
}

/// A view of one share's voting state.
///
/// The checks take authenticated records. When one passes, the caller makes the change durable
/// before it replies.
#[derive(Clone, Copy, Debug)]
pub struct Acceptor<'a> {
    /// The highest ballot that the share has promised or accepted.
    pub promised: Option<&'a SignedBallot>,
    /// The proposal that it holds.
    pub accepted: Option<&'a Arc<SignedProposal>>,
    /// The highest root that it has seen.
    pub latest_root: Option<&'a Arc<SignedRoot>>,
    /// The root of its data.
    pub applied_root: Option<&'a Arc<SignedRoot>>,
}

impl Acceptor<'_> {
    /// Checks a promise of `ballot`, and returns whether `promised` must rise to it.
    pub fn check_promise(&self, ballot: &Ballot) -> Result<bool, Refusal> {
        match self.promised {
            Some(promised) if promised.content > *ballot => {
                Err(Refusal::Preempted(promised.clone()))
            }
            Some(promised) => Ok(promised.content < *ballot),
            None => Ok(true),
        }
    }

    /// Checks `proposal`, and returns whether `promised` must rise to its ballot.
    pub fn check_proposal(&self, proposal: &Proposal) -> Result<bool, Refusal> {
        let body = &proposal.body;
        if let Some(root) = self.latest_root
            && (root.version >= body.version || root.deleted)
        {
            return Err(Refusal::Superseded(root.clone()));
        }
        let raises_promised = self.check_promise(&proposal.ballot)?;
        if get_root_version(self.applied_root).get_next() != body.version {
            return Err(Refusal::Behind);
        }
        if self.applied_root.map_or(Hash::HOLE, |root| root.compute_digest()) != body.parent {
            return Err(Refusal::Invalid("the proposal's parent is not the applied root".into()));
        }
        if self.accepted.is_some_and(|held| {
            held.ballot.content == proposal.ballot.content && held.body != *body
        }) {
            return Err(Refusal::Invalid("the ballot already proposed this version".into()));
        }
        Ok(raises_promised)
    }

    /// Copies the state into a message.
    pub fn build_report(&self) -> AcceptorReport {
        AcceptorReport {
            promised: self.promised.cloned(),
            accepted: self.accepted.cloned(),
            latest_root: self.latest_root.cloned(),
            applied_version: get_root_version(self.applied_root),
        }
    }
}
