//! The records of fast proposals and of their recovery. `verification` checks their signatures.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{
    Ballot, FileId, Hash, ProposalBody, ProposalKind, RootProof, ShareIndex, Signable, Signature,
    Signed, SignedBallot, SignedProposal, SignedRoot, Version, encode_to_vec,
};

use crate::{Epoch, SignedPlacement, TreeProof};

/// The position of a writer's ballot or of a recovery ballot in their common order.
///
/// The recovery ballot (b, c) sorts after b and before the next writer ballot, and by c within b.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Rank {
    /// The writer's ballot b.
    pub ballot: Ballot,
    /// For a recovery ballot, the ballot c of the proposal that it repeats.
    pub origin: Option<Ballot>,
}

impl From<&SignedBallot> for Rank {
    fn from(ballot: &SignedBallot) -> Self {
        Self { ballot: ballot.content, origin: None }
    }
}

/// A ballot that needs no key, because it can only repeat `origin`. It covers only that version.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RecoveryBallot {
    /// The highest promised writer ballot. It is not below the ballot of `origin`.
    pub promised: SignedBallot,
    /// The writer-signed proposal with the highest known ballot.
    pub origin: Arc<SignedProposal>,
}

impl RecoveryBallot {
    /// Returns the ballot's position among all ballots.
    pub fn get_rank(&self) -> Rank {
        Rank { ballot: self.promised.content, origin: Some(self.origin.ballot.content) }
    }

    /// Returns what the members of `epoch` vote on under this ballot.
    pub fn build_subject(&self, epoch: Epoch) -> VoteSubject {
        VoteSubject::new(epoch, self.get_rank(), &self.origin.body)
    }
}

/// One proposal body under one ballot in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct VoteSubject {
    /// The file.
    pub file_id: FileId,
    /// The epoch whose members vote.
    pub epoch: Epoch,
    /// The body's version.
    pub version: Version,
    /// The ballot.
    pub rank: Rank,
    /// The body's digest.
    pub digest: Hash,
}

impl VoteSubject {
    /// Describes `body` under the ballot `rank` in `epoch`.
    pub fn new(epoch: Epoch, rank: Rank, body: &ProposalBody) -> Self {
        let ProposalBody { file_id, version, .. } = *body;
        Self { file_id, epoch, version, rank, digest: body.compute_digest() }
    }

    /// Returns whether this is a recovery ballot of an epoch before `epoch`. The keys of former members
    /// can certify any such ballot.
    pub fn is_recovery_before(&self, epoch: Epoch) -> bool {
        self.epoch < epoch && self.rank.origin.is_some()
    }
}

impl Signable for VoteSubject {
    const DOMAIN: &'static str = "confirmation";
}

/// A step of a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum VotePhase {
    /// The server has promised the recovery ballot.
    Promise,
    /// It has accepted the body under that ballot.
    Accept,
    /// It has recorded that a write quorum accepted the body.
    Confirm,
}

/// What a server signs once its vote in a recovery is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ServerVote {
    /// The step.
    pub phase: VotePhase,
    /// The proposal.
    pub subject: VoteSubject,
}

impl Signable for ServerVote {
    const DOMAIN: &'static str = "server-vote";
}

/// The signatures of W members on one [`ServerVote`]. The field that holds it implies the phase.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct VoteCertificate {
    /// The proposal.
    pub subject: VoteSubject,
    /// The placement of the subject's epoch, so that the certificate stays verifiable after moves.
    pub placement: Arc<SignedPlacement>,
    /// Exactly W signatures, or k + f in [`crate::RecoveryStep::AcceptHashes`], in
    /// ascending order of share index.
    pub signatures: Vec<(ShareIndex, Signature)>,
}

/// The proof that W members accepted one proposal under one ballot in one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Confirmation {
    /// The writer's statement, for its own ballot.
    Writer(Arc<Signed<VoteSubject>>),
    /// The signed acceptances, for a recovery ballot.
    Servers(Arc<VoteCertificate>),
}

impl Confirmation {
    /// Returns what was accepted.
    pub fn get_subject(&self) -> &VoteSubject {
        match self {
            Self::Writer(signed) => signed,
            Self::Servers(certificate) => &certificate.subject,
        }
    }
}

/// A share's confirmation and recovery votes, in addition to its promised ballot and accepted proposal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct FastVotes {
    /// The epoch and ballot in which the share accepted its proposal. `None` after an adoption.
    pub acceptance: Option<(Epoch, Rank)>,
    /// The highest recorded confirmation of that proposal's body.
    pub confirmation: Option<Confirmation>,
    /// The signed promises for the highest recovery ballot under which the share holds that body.
    pub recovery_proposal: Option<Arc<VoteCertificate>>,
    /// The highest promised recovery ballot for the version after the share's latest root.
    pub recovery_promise: Option<Arc<RecoveryBallot>>,
}

impl FastVotes {
    /// Returns whether there are no votes.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns whether a holder of `body` with these votes may be part of a decision whose root readers
    /// return without a write-back.
    pub fn may_be_visible(&self, body: &ProposalBody) -> bool {
        match body.kind {
            ProposalKind::Fast => true,
            ProposalKind::Confirmed => {
                self.confirmation.iter().any(|it| it.get_subject().digest == body.compute_digest())
            }
            ProposalKind::Classic | ProposalKind::Legacy => false,
        }
    }

    /// Iterates over the certificates that servers have signed.
    pub fn list_certificates(&self) -> impl Iterator<Item = &Arc<VoteCertificate>> {
        let acceptances = self.confirmation.iter().filter_map(|confirmation| match confirmation {
            Confirmation::Writer(_) => None,
            Confirmation::Servers(certificate) => Some(certificate),
        });
        acceptances.chain(&self.recovery_proposal)
    }

    /// Removes the confirmation and the recovery proposal if their subject satisfies `predicate`.
    pub fn remove_subjects(&mut self, predicate: impl Fn(&VoteSubject) -> bool) {
        self.confirmation.take_if(|confirmation| predicate(confirmation.get_subject()));
        self.recovery_proposal.take_if(|promises| predicate(&promises.subject));
    }

    /// Iterates over the subjects of the confirmation and of the recovery proposal.
    pub fn list_subjects(&self) -> impl Iterator<Item = &VoteSubject> {
        let proposed = self.recovery_proposal.iter().map(|certificate| &certificate.subject);
        proposed.chain(self.confirmation.iter().map(Confirmation::get_subject))
    }
}

/// What replaces the writer's signature on a root.
///
/// The votes prove only that `proposal` is decided. The root's content follows from writer-signed
/// records, so no number of servers can forge data.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RootCertificate {
    /// The decided proposal.
    pub proposal: Arc<SignedProposal>,
    /// The root that the proposal names as its parent.
    pub parent: Option<Arc<SignedRoot>>,
    /// The proof of the changed nodes in the parent's tree.
    pub tree_proof: TreeProof,
    /// The signed confirmations.
    pub confirmations: Arc<VoteCertificate>,
}

impl RootCertificate {
    /// Returns the certified root, or `None` if the parent or the tree proof is not the proposal's.
    /// It checks no signature.
    pub fn build_root(&self) -> Option<SignedRoot> {
        let (body, parent) = (&self.proposal.body, self.parent.as_deref());
        if body.parent != parent.map_or(Hash::HOLE, SignedRoot::compute_digest) {
            return None;
        }
        let parent_tree_root = parent.map_or(Hash::HOLE, |parent| parent.tree_root);
        let tree_root = self.tree_proof.apply_changes(&parent_tree_root, &body.changes)?;
        Some(SignedRoot {
            content: body.build_root(self.confirmations.placement.encoding, tree_root),
            proof: RootProof::Certificate(encode_to_vec(self).into()),
        })
    }
}
