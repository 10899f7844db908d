//! Decides one version: proposes a candidate, and signs the root once it is complete.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{
    EncryptedMetadata, Hash, Proposal, ProposalBody, SignedBallot, SignedRoot, Version, WriteId,
    WriteKey,
};
use truckee_protocol::{ClientId, FileRequest, Refusal, Reply, ShareSet, get_root_version};
use truckee_quorum::{Event, Failure, RemoteFile, Round, TreeSource, Unavailable, apply_changes};
use truckee_transport::Lane;

use super::Lineage;
use super::contention::Contention;
use super::takeover::LeasePolicy;
use super::upload::Records;
use crate::client::SharedFile;
use crate::lease::{ClientIdentity, LeaseRefusals};
use crate::{Error, LeaseHolder};

/// The shares that are asked to send the changed nodes' proof with their acceptance.
const PROVER_COUNT: usize = 2;

/// A ballot that a write quorum has promised, with nothing left to settle.
#[derive(Clone)]
pub(super) struct Session {
    pub(super) ballot: SignedBallot,
    /// The root that the next proposal follows.
    pub(super) head: Option<Arc<SignedRoot>>,
    /// The shares that last said that they have no room.
    pub(super) full_shares: ShareSet,
    /// The client whose lease the ballot is exempt from. No data may be proposed under it then.
    pub(super) lease_holder: Option<Arc<LeaseHolder>>,
    /// Whether an earlier writer's incomplete proposal may have enough holders to be recovered later.
    pub(super) may_hide_proposal: bool,
}

impl Session {
    pub(super) fn new(ballot: SignedBallot, lease_holder: Option<Arc<LeaseHolder>>) -> Self {
        let full_shares = ShareSet::default();
        Self { ballot, head: None, full_shares, lease_holder, may_hide_proposal: false }
    }
}

/// A proposal and its records.
pub(super) struct Candidate {
    pub(super) body: ProposalBody,
    pub(super) records: Records,
    /// Whether the proposal may commit while another client holds a lease.
    pub(super) ignores_leases: bool,
}

/// The state of one file's writer between batches.
pub(super) struct Proposer {
    pub(super) remote: RemoteFile,
    pub(super) key: WriteKey,
    pub(super) timeout: Duration,
    /// It is dropped whenever a proposal fails, because a ballot signs one proposal for a version.
    pub(super) session: Option<Session>,
    /// The highest ballot counter that this writer has used or seen.
    pub(super) highest_counter: u64,
    pub(super) identity: Arc<ClientIdentity>,
    /// What the last promise round learned about leases.
    pub(super) lease_refusals: LeaseRefusals,
    pub(super) contention: Contention,
}

/// Returns the root of a version that is decided.
pub(crate) async fn find_root(
    remote: &RemoteFile,
    version: Version,
    timeout: Duration,
) -> Result<Arc<SignedRoot>, Unavailable> {
    match remote.get_highest_root().filter(|root| root.version == version) {
        Some(root) => Ok(root),
        None => Ok(remote
            .fetch_roots(version, 1, timeout)
            .await
            .map_err(|error| error.cause)?
            .swap_remove(0)),
    }
}

impl Proposer {
    pub(super) fn new(shared: &SharedFile, key: WriteKey) -> Self {
        Self {
            remote: shared.remote.clone(),
            key,
            timeout: shared.timeout,
            session: None,
            highest_counter: 0,
            identity: shared.identity.clone(),
            lease_refusals: LeaseRefusals::default(),
            contention: Contention::default(),
        }
    }

    /// Signs a ballot of `client_id` with `counter` and a new nonce.
    pub(super) fn sign_ballot(&self, client_id: ClientId, counter: u64) -> SignedBallot {
        let nonce = self.remote.get_entropy().generate_u128() as u64;
        self.key.get_signing_key().sign_record(client_id.build_ballot(counter, nonce))
    }

    /// Returns a proposal that follows `head` and changes nothing.
    pub(super) fn build_empty_body(&self, head: Option<&Arc<SignedRoot>>) -> ProposalBody {
        ProposalBody {
            file_id: self.remote.get_file_id(),
            version: get_root_version(head).get_next(),
            parent: head.map_or(Hash::HOLE, |root| root.compute_digest()),
            write_id: WriteId::new(self.remote.get_entropy().generate_u128(), false),
            size: head.map_or(0, |root| root.size),
            deleted: false,
            metadata: head.map_or_else(|| self.encrypt_metadata(&[]), |root| root.metadata.clone()),
            changes: Vec::new(),
        }
    }

    pub(super) fn encrypt_metadata(&self, metadata: &[u8]) -> EncryptedMetadata {
        self.key.get_read_key().encrypt_metadata(metadata, self.remote.get_entropy())
    }

    /// Fails if a lease excludes `candidate`, or so many shares are full that it cannot reach a write
    /// quorum. A truncation may use the servers' reserve.
    pub(super) fn check_admission(
        &self,
        session: &Session,
        candidate: &Candidate,
    ) -> Result<(), Error> {
        if let Some(holder) = session.lease_holder.as_deref().filter(|_| !candidate.ignores_leases)
        {
            return Err(Error::Leased { holder: holder.clone() });
        }
        let placement = self.remote.get_placement();
        if candidate.records.needs_space()
            && session.head.as_ref().is_none_or(|head| candidate.body.size >= head.size)
            && !placement
                .quorums
                .is_write_quorum(placement.get_all_shares().difference(session.full_shares))
        {
            return Err(Error::DiskFull { full_count: session.full_shares.count_shares() });
        }
        Ok(())
    }

    /// Returns whether `failure` proves that a ballot above `ballot` exists, and remembers it if so.
    pub(super) fn note_preemption(&mut self, ballot: &SignedBallot, failure: &Failure) -> bool {
        let Failure::Refused(Refusal::Preempted(rival)) = failure else { return false };
        let is_preempted = rival.content > ballot.content && self.remote.is_valid_ballot(rival);
        if is_preempted {
            self.highest_counter = self.highest_counter.max(rival.counter);
        }
        is_preempted
    }

    /// Proposes `candidate` and goes on until its version has a root, which it returns.
    ///
    /// The root may be a rival's. An error leaves the outcome unknown.
    pub(super) async fn decide_version(
        &mut self,
        mut session: Session,
        candidate: &Candidate,
        lineage: Option<&Lineage>,
    ) -> Result<Arc<SignedRoot>, Unavailable> {
        let (version, mut deadline) = (candidate.body.version, Instant::now() + self.timeout);
        let mut attempt_count = 0;
        loop {
            // After a new lease or a full disk, an empty version makes the failure definite.
            let is_blocked =
                attempt_count > 0 && self.check_admission(&session, candidate).is_err();
            let empty = is_blocked.then(|| Candidate {
                body: self.build_empty_body(session.head.as_ref()),
                records: Records::default(),
                ignores_leases: true,
            });
            let proposed = empty.as_ref().unwrap_or(candidate);
            if let Some(lineage) = lineage.filter(|_| attempt_count == 0 || is_blocked) {
                lineage.record_attempt(proposed.body.write_id);
            }
            let cause = match self
                .propose_body(&mut session, &proposed.body, &proposed.records, deadline)
                .await
            {
                Ok(root) => {
                    self.session = Some(session);
                    return Ok(root);
                }
                Err(cause) => cause,
            };
            attempt_count += 1;
            // A rival may have committed this candidate, so preemption alone is no conflict.
            if self.remote.get_highest_version() < version {
                self.back_off(&mut deadline).await;
            }
            if self.remote.get_highest_version() < version {
                match Box::pin(self.take_over(
                    Some(candidate),
                    &LeasePolicy::Override,
                    &mut deadline,
                ))
                .await
                {
                    Ok(new_session) => session = new_session,
                    Err(_) if self.remote.get_highest_version() >= version => {
                        return find_root(&self.remote, version, self.timeout).await;
                    }
                    Err(Error::Unavailable(cause)) if cause.usable_count > 0 => return Err(cause),
                    Err(_) => return Err(cause),
                }
                if get_root_version(session.head.as_ref()).get_next() == version {
                    continue;
                }
                self.session = Some(session);
            }
            return find_root(&self.remote, version, self.timeout).await;
        }
    }

    /// Proposes `body` under the session's ballot. Once a write quorum has accepted it, signs its
    /// root and makes that the session's head.
    pub(super) async fn propose_body(
        &mut self,
        session: &mut Session,
        body: &ProposalBody,
        records: &Records,
        deadline: Instant,
    ) -> Result<Arc<SignedRoot>, Unavailable> {
        let (remote, key) = (self.remote.clone(), self.key.get_signing_key().clone());
        let proposal = Arc::new(
            key.sign_record(Proposal { ballot: session.ballot.clone(), body: body.clone() }),
        );
        let parent = TreeSource::from_root(session.head.as_ref(), Lane::Interactive, self.timeout);
        let mut tree_root = body.changes.is_empty().then_some(parent.tree_root);
        'placement: loop {
            let mut round = Round::new(&remote, Lane::Interactive, deadline).with_writer_key(&key);
            let placement = round.get_placement();
            let (epoch, quorums) = (placement.epoch, placement.quorums);
            // The client's link may be the limit, so the fastest servers get their records first.
            let send_order = remote.list_ranked_shares(&placement);
            let prover_count = if tree_root.is_some() { 0 } else { PROVER_COUNT };
            let provers: ShareSet = send_order.iter().copied().take(prover_count).collect();
            for index in send_order {
                let (parent, proposal, payload) =
                    (parent.root.clone(), proposal.clone(), records.build_payload(index));
                round.send_request(
                    index,
                    FileRequest::Propose {
                        epoch,
                        parent,
                        proposal,
                        payload,
                        include_proof: provers.contains(index),
                    },
                );
            }
            let (mut accepted, mut timer) = (ShareSet::default(), None);
            let mut lease_refusals = LeaseRefusals::default();
            loop {
                let is_complete = quorums.is_write_quorum(accepted);
                if is_complete
                    && (tree_root.is_some()
                        || provers.intersection(round.get_awaited_shares()).is_empty())
                {
                    break 'placement;
                }
                let mut is_doomed = false;
                match round.receive_event(timer).await {
                    Event::Reply(index, Reply::Accepted { proof, has_space }) => {
                        accepted.insert(index);
                        if has_space {
                            session.full_shares.remove(index);
                        } else {
                            session.full_shares.insert(index);
                        }
                        tree_root = tree_root
                            .or_else(|| apply_changes(&parent.tree_root, &body.changes, &proof?));
                        if !is_complete && quorums.is_write_quorum(accepted) && tree_root.is_none()
                        {
                            timer =
                                Some(Instant::now() + remote.estimate_hedge_delay(&placement) / 3);
                        }
                    }
                    Event::Reply(index, _) => round.record_failure(index, Failure::InvalidReply),
                    Event::Failed(_, Failure::Refused(Refusal::Superseded(root))) => {
                        is_doomed = remote.authenticate_root(&root) && root.version >= body.version;
                    }
                    Event::Failed(index, failure) => {
                        if lease_refusals.record_failure(index, &failure) {
                            // Liars alone must not cut a slow round short.
                            let delay = match lease_refusals.is_credible(&placement.encoding) {
                                true => remote.estimate_hedge_delay(&placement),
                                false => self.timeout / 2,
                            };
                            timer = timer.into_iter().chain([Instant::now() + delay]).min();
                        }
                        // The other shares may still complete the proposal, so give them a moment.
                        if self.note_preemption(&session.ballot, &failure) {
                            let delay = remote.estimate_hedge_delay(&placement);
                            timer = timer.into_iter().chain([Instant::now() + delay]).min();
                        }
                        is_doomed = !quorums
                            .is_write_quorum(accepted.union(round.get_outstanding_shares()));
                    }
                    Event::Timer | Event::Ended | Event::Moved if is_complete => break 'placement,
                    Event::Moved => continue 'placement,
                    Event::Timer | Event::Ended => is_doomed = true,
                }
                if is_doomed && !quorums.is_write_quorum(accepted) {
                    return Err(round.build_error(
                        "proposing the write",
                        quorums.write.into(),
                        accepted,
                    ));
                }
            }
        }
        // Each acceptance also made the parent root durable.
        if let Some(root) = &parent.root {
            remote.mark_confirmed(root);
        }
        let tree_root = match tree_root {
            Some(tree_root) => tree_root,
            None => {
                let proof = Box::pin(remote.fetch_proof(&parent, &body.changes))
                    .await
                    .map_err(|error| error.cause)?;
                apply_changes(&parent.tree_root, &body.changes, &proof)
                    .expect("the proof is verified")
            }
        };
        let root = Arc::new(key.sign_root(body.build_root(remote.get_encoding(), tree_root)));
        remote.remember_own_root(&root, &key, Vec::new());
        (session.head, session.may_hide_proposal) = (Some(root.clone()), false);
        Ok(root)
    }
}
