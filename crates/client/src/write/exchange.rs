//! Sends the requests of one round of the writer machine, and authenticates the replies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{Hash, ShareIndex, SignedBallot, SignedProposal, SignedRoot};
use truckee_protocol::machine::writer::Event;
use truckee_protocol::{
    FileRequest, PartialTreeProof, Refusal, Reply, Request, ShareSet, SignedPlacement, TreeProof,
};
use truckee_quorum::{Failure, RemoteFile, Round};
use truckee_transport::Lane;

use super::host::{Host, WriteContext};
use super::upload::Records;
use crate::server_time::ClockRound;

/// The shares that are asked to send the changed nodes' proof with their acceptance.
const PROVER_COUNT: usize = 2;

/// A proposal and the root that it follows.
#[derive(Clone)]
pub(super) struct SentProposal {
    pub(super) parent: Option<Arc<SignedRoot>>,
    pub(super) proposal: Arc<SignedProposal>,
}

impl SentProposal {
    fn get_parent_tree_root(&self) -> Hash {
        self.parent.as_ref().map_or(Hash::HOLE, |parent| parent.tree_root)
    }
}

pub(super) struct Exchange {
    remote: RemoteFile,
    pub(super) round: Round,
    pub(super) hedge_delay: Duration,
    /// The part of the round's wait for the link that the operation's deadline includes.
    pub(super) link_wait: Duration,
    /// The ballot of the round's promise requests. Its copies in the reports need no signature check.
    ballot: Option<SignedBallot>,
    /// The round's proposal, while no proof has shown its tree root.
    pub(super) unproved: Option<SentProposal>,
    /// What the client's cache has of that proof. Shares read their disks only for the rest.
    cached_proof: PartialTreeProof,
    /// That tree root, if the cache alone has proved it.
    cached_tree_root: Option<Hash>,
    /// The shares that have been sent [`FileRequest::CatchUpInReserve`].
    reserve_shares: ShareSet,
    /// The clock of each share that has promised.
    clocks: ClockRound,
    nearly_full_shares: BTreeSet<ShareIndex>,
    /// For each share on which the proposal expires with its round, the request without that expiry.
    unexpiring_requests: BTreeMap<ShareIndex, FileRequest>,
}

impl Exchange {
    pub(super) fn new(
        context: &WriteContext,
        placement: Arc<SignedPlacement>,
        deadline: Instant,
        stall_timeout: Duration,
    ) -> Self {
        let remote = context.remote.clone();
        let hedge_delay = remote.estimate_hedge_delay(&placement);
        let write_quorum = placement.quorums.write;
        let mut round = Round::new(&remote, Lane::Interactive, deadline)
            .with_writer_key(context.key.get_signing_key())
            .with_stall_timeout(stall_timeout)
            .with_placement(placement);
        round.wait_for_busy_servers(write_quorum.into());
        Self {
            remote,
            round,
            hedge_delay,
            link_wait: Duration::ZERO,
            ballot: None,
            unproved: None,
            cached_proof: PartialTreeProof::default(),
            cached_tree_root: None,
            reserve_shares: ShareSet::default(),
            clocks: ClockRound::new(context.remote.get_pool()),
            nearly_full_shares: BTreeSet::new(),
            unexpiring_requests: BTreeMap::new(),
        }
    }

    pub(super) fn send_request(&mut self, shares: ShareSet, request: FileRequest) {
        self.round.send_to_shares(shares, &request);
        if let FileRequest::Promise { ballot, .. } | FileRequest::PromiseWithLease { ballot, .. } =
            request
        {
            self.ballot = Some(ballot);
        }
    }

    /// Sends `sent` to all shares, and returns those that are known to be slow or unreachable. Without
    /// `records`, a share that lacks them votes with the hashes alone.
    pub(super) fn send_proposal(
        &mut self,
        sent: SentProposal,
        records: Option<&Records>,
        uses_reserve: bool,
        is_new_body: bool,
        host: &mut Host,
    ) -> ShareSet {
        let placement = self.round.get_placement();
        let changes = &sent.proposal.body.changes;
        self.unproved = (!changes.is_empty()).then(|| sent.clone());
        let (cache, file_id) = (&host.context.cache, &sent.proposal.body.file_id);
        self.cached_proof = cache.find_tree_proof(file_id, sent.get_parent_tree_root(), changes);
        self.cached_tree_root = None;
        let is_own_write = host.own_proposal.iter().any(|own| Arc::ptr_eq(own, &sent.proposal));
        let prover_count = if changes.is_empty() { 0 } else { PROVER_COUNT };
        let cache_lease = self.remote.suspend_cache_lease(&sent.proposal);
        // The client's link may be the limit, so the fastest servers get their records first.
        let ranked_shares = self.remote.list_ranked_shares(&placement);
        let parent_siblings = self.remote.get_own_siblings(sent.parent.as_ref());
        // Any later proposal follows a promise round.
        let round_expiries =
            if is_new_body { host.round_expiry.list_expiries(&placement) } else { Vec::new() };
        for (position, index) in ranked_shares.iter().enumerate() {
            // A repeated body may already be decided.
            let write_expiry = (host.expiry.convert_expiry(&placement.get_member(*index).server))
                .filter(|_| !sent.proposal.is_repeated && is_own_write);
            let round_expiry = (round_expiries.get(index.as_usize()).copied())
                .filter(|time| write_expiry.is_none_or(|write_time| *time < write_time));
            let (epoch, proposal) = (placement.epoch, sent.proposal.clone());
            let mut request = match records {
                Some(records) => FileRequest::Propose {
                    epoch,
                    parent: sent.parent.clone(),
                    parent_siblings: parent_siblings.clone(),
                    proposal,
                    payload: records.build_payload(*index),
                    proof_subtrees: match position < prover_count {
                        true => self.cached_proof.missing_subtrees.clone(),
                        false => Vec::new(),
                    },
                    cache_lease,
                    uses_reserve,
                    expiry_unix_ms: write_expiry,
                },
                None => FileRequest::ProposeHashes { epoch, proposal },
            };
            if round_expiry.is_some() {
                self.unexpiring_requests.insert(*index, request.clone());
                if let FileRequest::Propose { expiry_unix_ms, .. } = &mut request {
                    *expiry_unix_ms = round_expiry;
                }
            }
            self.round.send_request(*index, request);
        }
        let is_slow = |index: &ShareIndex| {
            let server = placement.get_member(*index).server;
            let latency = self.remote.get_pool().estimate_latency(server);
            latency.is_none_or(|latency| latency > self.hedge_delay)
        };
        ranked_shares.into_iter().rev().take_while(is_slow).collect()
    }

    pub(super) fn has_round_expiry(&self, index: ShareIndex) -> bool {
        self.unexpiring_requests.contains_key(&index)
    }

    /// Repeats the proposal that share `index` has refused for its old round. A new round must have succeeded
    /// since, whose catalog precedes the request.
    pub(super) fn repeat_proposal(&mut self, index: ShareIndex, host: &Host) -> Event {
        match self.unexpiring_requests.remove(&index).filter(|_| !host.has_old_metadata()) {
            Some(request) => {
                self.round.send_request(index, request);
                Event::Delayed(index)
            }
            None => Event::Refused(index, Refusal::Expired),
        }
    }

    pub(super) fn forward_root(&mut self, shares: ShareSet, root: Arc<SignedRoot>) {
        let placement = self.round.get_placement();
        let request = FileRequest::Commit { epoch: placement.epoch, root };
        self.remote.notify_shares(&placement, shares, &request);
        for index in shares.iter() {
            self.round.record_failure(index, Failure::Refused(Refusal::Behind));
        }
    }

    /// Asks share `index` to repeat its catch-up from the reserve. Returns false if this round already has.
    fn request_catch_up_in_reserve(&mut self, index: ShareIndex, context: &WriteContext) -> bool {
        if self.reserve_shares.contains(index) {
            return false;
        }
        self.reserve_shares.insert(index);
        let (placement, key) = (self.round.get_placement(), context.key.get_signing_key());
        let request = Request::File(placement.file_id, FileRequest::CatchUpInReserve);
        let server = placement.get_member(index).server;
        drop(self.remote.get_pool().send(server, Lane::Interactive, request, Some(key)));
        true
    }

    /// Returns the tree root after the round's proposal, if `proof` is the first valid one.
    pub(super) fn verify_proof(&mut self, proof: TreeProof, host: &mut Host) -> Option<Hash> {
        let sent = self.unproved.as_ref()?;
        let tree_root =
            proof.apply_changes(&sent.get_parent_tree_root(), &sent.proposal.body.changes)?;
        host.remember_proof(tree_root, &self.unproved.take()?.proposal.body.changes, proof);
        Some(tree_root)
    }

    /// Like [`Self::verify_proof`], given what an acceptance has of the hashes that the cache lacks.
    ///
    /// Even a complete cached proof is hashed only now, while the other acceptances are awaited.
    fn find_tree_root(&mut self, received: Option<TreeProof>, host: &mut Host) -> Option<Hash> {
        if !self.cached_proof.missing_subtrees.is_empty() {
            let changes = &self.unproved.as_ref()?.proposal.body.changes;
            return self.verify_proof(self.cached_proof.complete_proof(changes, &received?)?, host);
        }
        if self.unproved.is_some() {
            let proof = std::mem::take(&mut self.cached_proof.known);
            self.cached_tree_root = self.verify_proof(proof, host);
        }
        self.cached_tree_root
    }

    pub(super) fn authenticate_reply(
        &mut self,
        index: ShareIndex,
        reply: Reply,
        host: &mut Host,
    ) -> Event {
        match (reply, &self.ballot) {
            (
                Reply::Promised { mut report, has_space, is_nearly_full, retained_list, unix_ms },
                Some(ballot),
            ) if self.remote.authenticate_report(&report, Some(ballot)) => {
                let history = &host.context.history;
                if let Some((root, list)) = report.latest_root.as_ref().zip(retained_list) {
                    history.remember_list(root, &list);
                }
                self.nearly_full_shares.extend(is_nearly_full.then_some(index));
                host.has_nearly_full_servers = self.nearly_full_shares.len()
                    > self.round.get_placement().encoding.tolerated_liars();
                let server = self.round.get_placement().get_member(index).server;
                host.expiry.record_reading(server, unix_ms, host.context.get_boot_time());
                let (placement, now) = (self.round.get_placement(), host.context.get_boot_time());
                host.round_expiry.offsets.record_reading(server, unix_ms, now);
                if let Some(reading) = self.clocks.add_clock(&placement, index, unix_ms, now) {
                    history.clock.record_reading(reading);
                }
                if report.is_catch_up_blocked && host.uses_reserve {
                    report.is_catch_up_blocked =
                        !self.request_catch_up_in_reserve(index, &host.context);
                }
                Event::Promised { index, report: Box::new(report), has_space }
            }
            (Reply::Accepted { proof, has_space }, None) => {
                Event::Accepted { index, tree_root: self.find_tree_root(proof, host), has_space }
            }
            (Reply::Done, None) => Event::Confirmed(index),
            _ => self.reject_reply(index),
        }
    }

    pub(super) fn authenticate_failure(
        &mut self,
        index: ShareIndex,
        failure: Failure,
        host: &mut Host,
    ) -> Event {
        let is_authentic = |refusal: &Refusal| match refusal {
            Refusal::Preempted(ballot) | Refusal::PreemptedByPriority(ballot) => {
                self.remote.is_valid_ballot(ballot)
            }
            Refusal::Superseded(root) => self.remote.authenticate_root(root),
            _ => true,
        };
        match failure {
            Failure::Refused(refusal) if is_authentic(&refusal) => match refusal {
                Refusal::PreemptedByPriority(ballot) => {
                    host.contention.record_rival(&ballot);
                    Event::Refused(index, Refusal::Preempted(ballot))
                }
                Refusal::Expired => {
                    let server = self.round.get_placement().get_member(index).server;
                    host.expiry.record_refusal(index, &server);
                    Event::Refused(index, refusal)
                }
                Refusal::Leased(ref claim) | Refusal::LeaseUnproven(ref claim)
                    if claim.is_version_fence() =>
                {
                    host.expiry.fencing_shares.insert(index);
                    Event::Refused(index, refusal)
                }
                refusal => Event::Refused(index, refusal),
            },
            Failure::Refused(_) => self.reject_reply(index),
            failure if failure.is_transient() => Event::Delayed(index),
            _ => Event::Failed(index),
        }
    }

    fn reject_reply(&mut self, index: ShareIndex) -> Event {
        self.round.record_failure(index, Failure::InvalidReply);
        Event::Failed(index)
    }
}
