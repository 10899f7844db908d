//! Lies about confirmations, recovery votes and leases.

use std::sync::Arc;

use truckee_format::{SignedProposal, SigningKey, Version};
use truckee_protocol::{
    AcceptorReport, CastVote, ClientId, Confirmation, Credential, Epoch, FastVotes, FileRequest,
    LeaseClaim, LeaseMode, Rank, RecordedLease, RecoveryBallot, Refusal, Reply, Response, Role,
    ServerVote, VoteCertificate, VotePhase, VoteSubject, WaitState,
};

use super::coalition::FileRecords;
use super::forgery::{Forgery, get_report};

impl Forgery {
    /// Makes `report` claim `proposal`, with some of the authentic votes on its body.
    pub(super) fn replace_proposal(
        &mut self,
        records: &FileRecords,
        report: &mut AcceptorReport,
        proposal: Option<Arc<SignedProposal>>,
    ) {
        let digest = proposal.as_ref().map(|proposal| proposal.body.compute_digest());
        let mut candidates = records.votes.clone();
        candidates.retain(|votes| votes.list_subjects().all(|it| Some(it.digest) == digest));
        candidates.push(FastVotes::default());
        report.fast_votes = self.random.choose_item(&candidates);
        report.fast_votes.acceptance =
            proposal.as_ref().map(|proposal| (records.get_epoch(), Rank::from(&proposal.ballot)));
        report.accepted = proposal;
    }

    pub(super) fn forge_votes(&mut self, records: &FileRecords, response: &mut Response) {
        match response {
            Ok(Reply::Vote(signature)) => {
                let FileRequest::Recover(request) = &self.request else { return };
                let mut vote = request.build_vote();
                vote.subject.epoch = vote.subject.epoch.get_next();
                *signature = self.get_signing_key().sign_record(vote).signature;
            }
            Ok(Reply::Accepted { .. } | Reply::Done) if self.random.generate_bool(50) => {
                *response = Err(Refusal::Recovering)
            }
            Ok(Reply::VersionVotes(answer)) => {
                let epoch = records.get_epoch();
                let proposed = (records.proposals.iter())
                    .map(|it| VoteSubject::new(epoch, Rank::from(&it.ballot), &it.body));
                let recovered = records.votes.iter().flat_map(FastVotes::list_subjects).copied();
                let claim_vote = |subject| CastVote { subject, is_confirmed: true };
                answer.votes = proposed.chain(recovered).map(claim_vote).collect();
                answer.proposal = records.proposals.last().cloned();
            }
            Ok(reply) => {
                if let Reply::Head(head) = reply {
                    head.is_root_durable = true;
                }
                if let (Some(report), Some(proposal)) =
                    (get_report(reply), records.proposals.last())
                {
                    self.replace_proposal(records, report, Some(proposal.clone()));
                    self.add_forged_vote(records, proposal, &mut report.fast_votes);
                }
            }
            Err(_) => {}
        }
    }

    fn get_signing_key(&self) -> Arc<SigningKey> {
        self.server_key.clone().unwrap_or_else(|| Arc::new(SigningKey::from_seed([0x11; 32])))
    }

    fn add_forged_vote(
        &mut self,
        records: &FileRecords,
        proposal: &Arc<SignedProposal>,
        votes: &mut FastVotes,
    ) {
        let promised = match self.random.generate_bool(30) {
            true => self.forge_ballot(Some(&proposal.ballot)),
            false => proposal.ballot.clone(),
        };
        let ballot = Arc::new(RecoveryBallot { promised, origin: proposal.clone() });
        let key = self.get_signing_key();
        // One signature stands for those of a whole write quorum.
        let forge_certificate = |phase| {
            let placement = records.placement.clone()?;
            let subject = ballot.build_subject(placement.epoch);
            let signature = key.sign_record(ServerVote { phase, subject }).signature;
            let indexes = placement.get_all_shares().iter().take(placement.quorums.write.into());
            let signatures = indexes.map(|index| (index, signature)).collect();
            Some(Arc::new(VoteCertificate { subject, placement, signatures }))
        };
        match self.random.generate_index(5) {
            0 => {
                votes.confirmation = forge_certificate(VotePhase::Accept).map(Confirmation::Servers)
            }
            1 => votes.recovery_proposal = forge_certificate(VotePhase::Promise),
            2 => {
                let rank = Rank::from(&proposal.ballot);
                let subject = VoteSubject::new(Epoch(u64::MAX), rank, &proposal.body);
                votes.confirmation = Some(Confirmation::Writer(Arc::new(key.sign_record(subject))));
            }
            3 => *votes = self.random.find_item(&records.votes).unwrap_or_default(),
            // Anyone can claim the promise of a well-formed recovery ballot.
            _ => {}
        }
        votes.recovery_promise = Some(ballot);
    }

    pub(super) fn invent_lease(&mut self, records: &FileRecords, response: &mut Response) {
        let claim = self.random.find_item(&records.claims).unwrap_or_else(|| {
            let (key, name) = (self.get_signing_key(), "\u{1b}[2J".to_string());
            let credential = Credential::new(key.get_public_key(), Role::Client, &name);
            Arc::new(LeaseClaim {
                client_id: ClientId(1),
                generation: u64::MAX,
                mode: LeaseMode::Exclusive,
                revision: Default::default(),
                ranges: Default::default(),
                ticket: LeaseClaim::FIRST_TICKET,
                fence_version: Version(0),
                credential: key.sign_record(credential),
                host: name,
            })
        });
        match response {
            Ok(Reply::Head(head)) => head.grants_cache_lease ^= true,
            Ok(Reply::Leases(claims)) => claims.push(claim),
            Ok(Reply::LeaseQueued { last_ticket, state }) => {
                (*last_ticket, *state) = (u64::MAX, WaitState::Deadlocked)
            }
            Ok(Reply::LeaseUpdated { fence_version, rival_ballot, shared_ballot, .. })
                if self.random.generate_bool(30) =>
            {
                let ballot = truckee_format::Ballot { counter: u64::MAX, writer_id: 1 };
                *rival_ballot = Some(self.get_signing_key().sign_record(ballot).into());
                *shared_ballot = Some(ballot);
                *fence_version = Version(u64::MAX)
            }
            Ok(Reply::PeerShare { report, .. }) => {
                report.leases.leases = vec![RecordedLease {
                    claim,
                    is_writer: true,
                    is_proven: true,
                    fence_version: Version(0),
                    lifetime_ms: u32::MAX,
                }]
            }
            Ok(Reply::LeaseUpdated { .. } | Reply::Promised { .. } | Reply::Accepted { .. }) => {
                let refusals = [Refusal::Leased(claim), Refusal::LeaseRevoked];
                *response = Err(self.random.choose_item(&refusals));
            }
            _ => {}
        }
    }
}
