//! Checks the signatures and proofs of records before a state machine receives them.

use truckee_format::{
    Change, FileId, Hash, MAX_CERTIFICATE_BYTES, RootProof, ShareIndex, Signature, Signed,
    SignedProposal, SignedRoot, fold_tree,
};

use crate::{
    AcceptorReport, Confirmation, Epoch, Placement, Quorums, RecoveryBallot, Role, RootCertificate,
    ServerVote, SignedPlacement, TreeProof, VerifiedRoster, VoteCertificate, VotePhase,
    VoteSubject,
};

/// Returns whether `proposal` is well formed and the key of `file_id` signed it.
pub fn is_valid_proposal(file_id: &FileId, proposal: &SignedProposal) -> bool {
    proposal.body.validate().is_ok() && proposal.is_signed_by(&file_id.0)
}

impl TreeProof {
    /// Returns the tree root after `changes`, or `None` if this does not prove their nodes in the tree
    /// of `parent_tree_root`.
    pub fn apply_changes(&self, parent_tree_root: &Hash, changes: &[Change]) -> Option<Hash> {
        let pairs = changes.iter().zip(&self.replaced);
        let replaced: Vec<_> =
            pairs.map(|(change, hash)| Change { hash: *hash, ..*change }).collect();
        let is_valid = self.replaced.len() == changes.len()
            && fold_tree(&replaced, &self.siblings)? == *parent_tree_root;
        is_valid.then(|| fold_tree(changes, &self.siblings))?
    }
}

impl RecoveryBallot {
    /// Returns whether the key of `file_id` signed both parts, and they are in order.
    pub fn is_valid_for(&self, file_id: &FileId) -> bool {
        self.origin.ballot.content <= self.promised.content
            && self.promised.is_signed_by(&file_id.0)
            && is_valid_proposal(file_id, &self.origin)
    }
}

impl Placement {
    /// Returns whether the member `index` made `signature` over `vote`.
    pub fn is_valid_vote(&self, index: ShareIndex, vote: ServerVote, signature: Signature) -> bool {
        let member = self.members.get(index.as_usize());
        member.is_some_and(|member| {
            Signed::from_parts(vote, signature).is_signed_by(&member.server.0)
        })
    }
}

impl RootCertificate {
    /// Decodes the certificate of `root`, if it has one. It checks no signature.
    pub fn from_root(root: &SignedRoot) -> Option<Self> {
        match &root.proof {
            RootProof::Certificate(bytes) if bytes.len() <= MAX_CERTIFICATE_BYTES => {
                borsh::from_slice(bytes).ok()
            }
            RootProof::Certificate(_) | RootProof::Signature(_) => None,
        }
    }
}

impl VerifiedRoster {
    /// Like [`Self::check_placement`], and also accepts a manager that was revoked since. A certified
    /// root can be a file's head for years, and a revocation must not make that file unreadable.
    pub(crate) fn is_past_placement(&self, file_id: &FileId, signed: &SignedPlacement) -> bool {
        let is_signed = match (&signed.manager, signed.epoch) {
            (None, Epoch(0)) => signed.is_signed_by(&file_id.0),
            (Some(credential), Epoch(1..)) => {
                credential.role == Role::Manager
                    && credential.is_signed_by(&self.get_authority())
                    && signed.is_signed_by(&credential.key)
            }
            _ => false,
        };
        is_signed && signed.file_id == *file_id && signed.validate(self).is_ok()
    }

    /// Returns whether W members of a placement of `file_id` signed the subject in `phase`.
    pub fn is_valid_certificate(
        &self,
        file_id: &FileId,
        phase: VotePhase,
        certificate: &VoteCertificate,
    ) -> bool {
        certificate.signatures.len() == usize::from(certificate.placement.quorums.write)
            && self.has_valid_signatures(file_id, phase, certificate)
    }

    /// Returns whether k + f members of a placement of `file_id` signed `acceptances`.
    pub fn is_valid_block_quorum(&self, file_id: &FileId, acceptances: &VoteCertificate) -> bool {
        acceptances.signatures.len() == Quorums::get_block_quorum(&acceptances.placement.encoding)
            && self.has_valid_signatures(file_id, VotePhase::Accept, acceptances)
    }

    fn has_valid_signatures(
        &self,
        file_id: &FileId,
        phase: VotePhase,
        certificate: &VoteCertificate,
    ) -> bool {
        let VoteCertificate { subject, placement, signatures } = certificate;
        let vote = ServerVote { phase, subject: *subject };
        (subject.file_id, subject.epoch) == (*file_id, placement.epoch)
            && subject.rank.origin.is_some()
            && signatures.is_sorted_by(|(first, _), (second, _)| first < second)
            && self.is_past_placement(file_id, placement)
            && signatures
                .iter()
                .all(|(index, signature)| placement.is_valid_vote(*index, vote, *signature))
    }

    /// Returns whether the key of `file_id`, or W of its servers, signed `confirmation`.
    pub fn is_valid_confirmation(&self, file_id: &FileId, confirmation: &Confirmation) -> bool {
        match confirmation {
            Confirmation::Writer(signed) => signed.is_signed_by(&file_id.0),
            Confirmation::Servers(votes) => {
                self.is_valid_certificate(file_id, VotePhase::Accept, votes)
            }
        }
    }

    /// Returns whether `root` is a writer-signed or certified root of `file_id`.
    pub fn is_valid_root(&self, file_id: &FileId, root: &SignedRoot) -> bool {
        let Some(certificate) = RootCertificate::from_root(root) else {
            return root.is_valid_for(file_id);
        };
        root.is_well_formed_for(file_id)
            && certificate.confirmations.subject.digest == root.proposal_digest
            && certificate.parent.as_ref().is_none_or(|parent| parent.encoding == root.encoding)
            && is_valid_proposal(file_id, &certificate.proposal)
            && self.is_valid_certificate(file_id, VotePhase::Confirm, &certificate.confirmations)
            && certificate.build_root().is_some_and(|expected| expected == *root)
    }

    /// Returns whether the `fast_votes` of `report` are authentic and concern its accepted proposal.
    pub fn has_valid_fast_votes(&self, file_id: &FileId, report: &AcceptorReport) -> bool {
        let votes = &report.fast_votes;
        let is_held =
            |digest| report.accepted.iter().any(|held| held.body.compute_digest() == digest);
        // A share that adopts a recovery proposal must also be able to adopt a promise of its ballot.
        let is_promised = |subject: &VoteSubject| {
            let mut ballots = votes.recovery_promise.iter();
            ballots.any(|ballot| {
                ballot.origin.body.version == subject.version && ballot.get_rank() >= subject.rank
            })
        };
        votes.list_subjects().all(|subject| is_held(subject.digest))
            && votes.recovery_proposal.iter().all(|promises| is_promised(&promises.subject))
            && votes.recovery_promise.iter().all(|ballot| ballot.is_valid_for(file_id))
            && votes
                .confirmation
                .iter()
                .all(|confirmation| self.is_valid_confirmation(file_id, confirmation))
            && votes
                .recovery_proposal
                .iter()
                .all(|promises| self.is_valid_certificate(file_id, VotePhase::Promise, promises))
    }
}
