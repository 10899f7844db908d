//! Detects a decided fast proposal that a rival has overridden.
//!
//! Such a proposal may be acknowledged although no server has its root, so no comparison of roots shows
//! the fork. Its votes do: with at most f liars, no rival of a decided proposal gets a higher ballot or
//! a root, even if the liars count as its voters. Only its own writer may withdraw it unacknowledged.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{ShareIndex, SignedProposal, SignedRoot};

use crate::{Placement, Rank, ShareSet, VoteSubject};

/// A share's acceptance of a fast proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CastVote {
    /// The proposal.
    pub subject: VoteSubject,
    /// Whether the share has also recorded its confirmation.
    pub is_confirmed: bool,
}

/// What one share knows of one version.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VersionVotes {
    /// Its current and retained votes.
    pub votes: Vec<CastVote>,
    /// The proposal that it holds.
    pub proposal: Option<Arc<SignedProposal>>,
    /// The root.
    pub root: Option<Arc<SignedRoot>>,
}

/// The result of a [`DecisionAudit`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AuditVerdict {
    /// The proposal has a root, is withdrawn, or was not decided under that ballot. The votes on it may be discarded.
    Consistent,
    /// It was decided, and a rival has a root or a higher ballot.
    Overridden,
    /// The result depends on silent members, or on the version's future root.
    Open,
}

/// The answers of the members of one epoch about one proposal under one ballot.
#[derive(Clone, Debug)]
pub struct DecisionAudit<'a> {
    placement: &'a Placement,
    subject: VoteSubject,
    silent_shares: ShareSet,
    acceptors: ShareSet,
    confirmers: ShareSet,
    /// The reporters of a certified root of the proposal. The keys of former members can forge one.
    root_holders: ShareSet,
    /// The reporters of a rival's certified root.
    rival_root_holders: ShareSet,
    has_signed_root: bool,
    has_signed_rival: bool,
    is_withdrawn: bool,
}

impl<'a> DecisionAudit<'a> {
    /// Starts an audit of `subject`. `placement` is that of its epoch, and `live` has the members that
    /// the roster does not mark lost.
    pub fn new(placement: &'a Placement, live: ShareSet, subject: VoteSubject) -> Self {
        Self {
            placement,
            subject,
            silent_shares: live,
            acceptors: ShareSet::default(),
            confirmers: ShareSet::default(),
            root_holders: ShareSet::default(),
            rival_root_holders: ShareSet::default(),
            has_signed_root: false,
            has_signed_rival: false,
            is_withdrawn: false,
        }
    }

    /// Counts the answer of the member `index`. Its proposal and root must have been authenticated.
    pub fn add_answer(&mut self, index: ShareIndex, answer: &VersionVotes) {
        let subject = self.subject;
        self.silent_shares.remove(index);
        for vote in answer.votes.iter().filter(|vote| vote.subject == subject) {
            self.acceptors.insert(index);
            if vote.is_confirmed {
                self.confirmers.insert(index);
            }
        }
        self.is_withdrawn |=
            answer.proposal.iter().any(|held| held.body.is_withdrawal_of(&subject.digest))
                || answer.root.iter().any(|root| root.is_withdrawal_of(&subject.digest));
        self.has_signed_rival |= answer.proposal.as_ref().is_some_and(|held| {
            held.body.version == subject.version
                && Rank::from(&held.ballot) > subject.rank
                && held.body.compute_digest() != subject.digest
        });
        if let Some(root) = answer.root.as_ref().filter(|root| root.version == subject.version) {
            match (root.proposal_digest == subject.digest, root.is_certified()) {
                (true, false) => self.has_signed_root = true,
                (true, true) => self.root_holders.insert(index),
                (false, false) => self.has_signed_rival = true,
                (false, true) => self.rival_root_holders.insert(index),
            }
        }
    }

    fn is_decided_with(&self, assumed_voters: ShareSet) -> bool {
        let Placement { quorums, encoding, .. } = self.placement;
        quorums.is_fast_quorum(encoding, self.acceptors.union(assumed_voters))
            || quorums.is_write_quorum(self.confirmers.union(assumed_voters))
    }

    /// Applies the rule to the answers so far.
    pub fn compute_verdict(&self) -> AuditVerdict {
        let liar_count = self.placement.encoding.tolerated_liars();
        let has_root = self.has_signed_root || self.root_holders.count_shares() > liar_count;
        let has_rival =
            self.has_signed_rival || self.rival_root_holders.count_shares() > liar_count;
        if self.is_withdrawn {
            AuditVerdict::Consistent
        } else if has_rival && self.is_decided_with(ShareSet::default()) {
            AuditVerdict::Overridden
        } else if (has_root && !has_rival) || !self.is_decided_with(self.silent_shares) {
            AuditVerdict::Consistent
        } else {
            AuditVerdict::Open
        }
    }
}
