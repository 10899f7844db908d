//! The durable evidence that another client has used a file.
//!
//! A share without a record of an expired lease knows nothing of it. But every exclusive lease and every
//! new writer takes W promises, and every shared lease leaves the highest of those ballots on R shares.
//! Both are durable and move with a share.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{Ballot, ShareIndex, SignedBallot};

use crate::ClientId;

/// The highest ballots of two different clients below a share's promised one, highest first. With the
/// promised ballot, they show each client its highest rival. Exempt ballots are no use of the file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct DisplacedBallots([Option<SignedBallot>; 2]);

impl DisplacedBallots {
    /// Returns the ballots.
    pub fn list_ballots(&self) -> impl Iterator<Item = &SignedBallot> {
        self.0.iter().flatten()
    }

    /// Raises `promised` to the authenticated `ballot`, and keeps the lower of the two if it matters.
    pub fn raise_promised(&mut self, promised: &mut Option<SignedBallot>, ballot: &SignedBallot) {
        let (highest, mut lower) = (promised.get_or_insert_with(|| ballot.clone()), ballot.clone());
        if highest.content < lower.content {
            std::mem::swap(highest, &mut lower);
        }
        let client_id = ClientId::from_ballot(&lower);
        if client_id == ClientId::LEASE_EXEMPT || client_id == ClientId::from_ballot(highest) {
            return;
        }
        let mut ballots: Vec<_> = self.list_ballots().cloned().chain([lower]).collect();
        ballots.sort_by_key(|ballot| std::cmp::Reverse(ballot.content));
        ballots.dedup_by_key(|ballot| ClientId::from_ballot(ballot));
        self.0 = [ballots.first().cloned(), ballots.get(1).cloned()];
    }

    /// Returns the highest ballot of a client other than `client_id` that the share has promised.
    pub fn find_rival<'a>(
        &'a self,
        promised: Option<&'a SignedBallot>,
        client_id: ClientId,
    ) -> Option<&'a SignedBallot> {
        let ballots = promised.into_iter().chain(self.list_ballots());
        ballots
            .filter(|it| ![client_id, ClientId::LEASE_EXEMPT].contains(&ClientId::from_ballot(it)))
            .max_by_key(|ballot| ballot.content)
    }
}

/// The rival ballots that have not taken a holder's lease.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KnownRivals {
    /// Every later write quorum has an honest share that has promised this ballot, or a higher one.
    floor: Option<Ballot>,
    /// The ballot of the holder's last exclusive acquisition.
    lease_ballot: Option<Ballot>,
    /// Each share's last report. A refused rival leaves its ballot on a minority, and a sync spreads it.
    ballots: BTreeMap<ShareIndex, Option<Ballot>>,
}

impl KnownRivals {
    /// Describes a holder whose `ballot` W shares have promised.
    pub fn from_ballot(ballot: Option<Ballot>) -> Self {
        Self { floor: ballot, lease_ballot: ballot, ballots: BTreeMap::new() }
    }

    /// Describes the `ballots` with which a quorum has granted a lease.
    pub(crate) fn from_quorum(ballots: BTreeMap<ShareIndex, Option<Ballot>>) -> Self {
        Self { floor: ballots.values().copied().min().flatten(), lease_ballot: None, ballots }
    }

    pub(crate) fn add_rivals(&mut self, other: Self) {
        self.floor = self.floor.max(other.floor);
        self.lease_ballot = self.lease_ballot.max(other.lease_ballot);
        self.ballots.extend(other.ballots);
    }

    /// Returns whether a shared lease that has recorded `shared_ballot` follows the exclusive one.
    pub(crate) fn is_superseded_by(&self, shared_ballot: Ballot) -> bool {
        Some(shared_ballot) >= self.lease_ballot
    }

    pub(crate) fn contains_ballot(&self, ballot: Option<Ballot>) -> bool {
        ballot <= self.floor || self.ballots.values().any(|known| *known == ballot)
    }
}
