//! The Paxos register on which all servers of the grid decide the catalog of each serial.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Ballot, Signable, Signed, Stamp};

use crate::{Catalog, SignedCatalog, SignedCredential, VerifiedRoster};

/// A manager's ballot, for all future serials.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CatalogBallot {
    /// The ballot.
    pub ballot: Ballot,
    /// The signer's credential.
    pub manager: SignedCredential,
}

impl Signable for CatalogBallot {
    const DOMAIN: &'static str = "catalog-ballot";
}

/// A ballot signed by its manager.
pub type SignedCatalogBallot = Signed<CatalogBallot>;

/// A candidate for one serial. It is not a decision, so no writer or share can use it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CatalogProposal {
    /// The proposer's ballot.
    pub ballot: Arc<SignedCatalogBallot>,
    /// The candidate.
    pub catalog: Arc<Catalog>,
}

impl CatalogProposal {
    fn get_rank(&self) -> (Stamp, Ballot) {
        (self.catalog.serial, self.ballot.ballot)
    }
}

impl Signable for CatalogProposal {
    const DOMAIN: &'static str = "catalog-proposal";
}

/// A candidate signed by the manager of its ballot.
pub type SignedCatalogProposal = Signed<CatalogProposal>;

/// A request about the catalog. A synced server answers once its register and its catalog are durable.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum CatalogRequest {
    /// Promises the ballot, unless a higher one is promised.
    Promise(Arc<SignedCatalogBallot>),
    /// Accepts the candidate, unless a higher ballot is promised.
    Propose(Arc<SignedCatalogProposal>),
    /// Casts no vote, so any caller may send it. The connection has delivered the caller's catalog.
    Store,
}

/// A server's state after a [`CatalogRequest`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CatalogReply {
    /// Its votes. A client gets none.
    pub register: CatalogRegister,
    /// Its catalog, if the roster has since revoked the signer, so that no connection delivers it.
    pub revoked_catalog: Option<Arc<SignedCatalog>>,
    /// Whether it is full or nearly full.
    pub is_full: bool,
    /// Its wall-clock time in milliseconds since 1970.
    pub unix_ms: u64,
}

/// One server's part of the register.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CatalogRegister {
    /// The highest ballot that the server has promised or accepted.
    pub promised: Option<Arc<SignedCatalogBallot>>,
    /// The last candidate that it accepted for the highest serial.
    pub accepted: Option<Arc<SignedCatalogProposal>>,
}

impl CatalogRegister {
    /// Casts the vote that the authenticated `request` asks for, unless a higher ballot is promised.
    pub fn apply_request(&mut self, request: &CatalogRequest) {
        let (ballot, proposal) = match request {
            CatalogRequest::Promise(ballot) => (ballot, None),
            CatalogRequest::Propose(proposal) => (&proposal.ballot, Some(proposal)),
            CatalogRequest::Store => return,
        };
        if self.promised.as_ref().is_none_or(|promised| promised.ballot <= ballot.ballot) {
            self.promised = Some(ballot.clone());
            self.accepted =
                self.accepted.iter().chain(proposal).max_by_key(|it| it.get_rank()).cloned();
        }
    }

    /// Adopts the higher promise and candidate of the authenticated `other`, in place of lost votes.
    pub fn adopt_votes(&mut self, other: &Self) {
        let ballots = self.promised.iter().chain(&other.promised);
        self.promised = ballots.max_by_key(|it| it.ballot).cloned();
        let proposals = self.accepted.iter().chain(&other.accepted);
        self.accepted = proposals.max_by_key(|it| it.get_rank()).cloned();
    }

    /// Returns whether the register holds the vote that `request` asks for.
    pub fn has_granted(&self, request: &CatalogRequest) -> bool {
        match request {
            CatalogRequest::Promise(ballot) => self.promised.as_ref() == Some(ballot),
            // An adopted candidate is no vote if its ballot is below the promise.
            CatalogRequest::Propose(proposal) => {
                self.accepted.as_ref() == Some(proposal)
                    && self.promised.as_ref() == Some(&proposal.ballot)
            }
            CatalogRequest::Store => true,
        }
    }

    /// Returns the promised ballot, if it is above that of `request`.
    pub fn find_higher_ballot(&self, request: &CatalogRequest) -> Option<Ballot> {
        let own_ballot = match request {
            CatalogRequest::Promise(ballot) => ballot.ballot,
            CatalogRequest::Propose(proposal) => proposal.ballot.ballot,
            CatalogRequest::Store => return None,
        };
        Some(self.promised.as_ref()?.ballot).filter(|promised| *promised > own_ballot)
    }

    /// Returns the candidate that a manager must propose again, given the authenticated `registers`
    /// of a quorum that promised its ballot, and the highest serial that it knows to be decided.
    pub fn find_required_catalog<'a>(
        registers: impl IntoIterator<Item = &'a Self>,
        decided_serial: Stamp,
    ) -> Option<&'a Arc<Catalog>> {
        let proposals = registers.into_iter().filter_map(|register| register.accepted.as_ref());
        let highest = proposals.max_by_key(|proposal| proposal.get_rank())?;
        Some(&highest.catalog).filter(|catalog| catalog.serial > decided_serial)
    }
}

impl VerifiedRoster {
    /// Returns whether an authorized manager signed `ballot`.
    pub fn is_valid_catalog_ballot(&self, ballot: &SignedCatalogBallot) -> bool {
        self.check_manager_signature(&ballot.manager, ballot).is_ok()
    }

    /// Returns whether an authorized manager proposed a well-formed catalog.
    pub fn is_valid_catalog_proposal(&self, proposal: &SignedCatalogProposal) -> bool {
        proposal.catalog.validate().is_ok()
            && self.is_valid_catalog_ballot(&proposal.ballot)
            && proposal.is_signed_by(&proposal.ballot.manager.key)
    }

    /// Removes the votes of `register` that no authorized manager has signed. A revoked manager's
    /// ballot must not block the others, and it can no longer publish what it has decided.
    pub fn remove_invalid_catalog_votes(&self, register: &mut CatalogRegister) {
        register.promised.take_if(|ballot| !self.is_valid_catalog_ballot(ballot));
        register.accepted.take_if(|proposal| !self.is_valid_catalog_proposal(proposal));
    }
}
