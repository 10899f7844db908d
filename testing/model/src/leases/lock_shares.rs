//! The shares of the lock model: their tables, their durable state, and a writer without a lease.

use std::sync::Arc;
use std::time::Duration;

use truckee_format::{
    Ballot, Proposal, ProposalBody, ProposalKind, PublicKey, ShareIndex, SignedBallot,
    SignedProposal, Version,
};
use truckee_protocol::machine::share::{FenceBounds, LeaseControl};
use truckee_protocol::{
    ClientId, LeaseCaller, LeaseMode, LeaseRecord, LeaseRequest, LeaseTable, Refusal, Reply,
    Response, ShareSet, SignedPlacement,
};

use super::LockMutation;
use crate::records::{FILE_ID, build_write_id, sign_record};

pub(super) const CALLER: LeaseCaller = LeaseCaller { key: PublicKey([0; 32]), is_writer: true };
const WRITER_ID: ClientId = ClientId(99);

/// An honest share.
#[derive(Clone, Default)]
struct Share {
    table: LeaseTable,
    promised: Option<SignedBallot>,
    lease_control: LeaseControl,
    /// Whether it holds the writer's change for the next version.
    is_holder: bool,
    has_confirmed: bool,
    /// The peers' records, from a restart until the end of its sync. The share casts no vote meanwhile.
    sync_records: Option<Vec<LeaseRecord>>,
}

impl Share {
    fn promise_ballot(&mut self, ballot: Ballot) -> Result<(), Refusal> {
        if let Some(rival) = self.promised.as_ref().filter(|it| it.content > ballot) {
            return Err(Refusal::Preempted(rival.clone()));
        }
        self.lease_control
            .displaced_ballots
            .raise_promised(&mut self.promised, &sign_record(ballot).into());
        Ok(())
    }

    fn log_leases(&mut self, now: Duration) {
        self.lease_control.leases = self.table.build_record(FILE_ID, now).into_durable();
    }

    fn adopt_ballots(&mut self, peer: &Self) {
        for ballot in
            peer.promised.iter().chain(peer.lease_control.displaced_ballots.list_ballots())
        {
            self.lease_control.displaced_ballots.raise_promised(&mut self.promised, ballot);
        }
        peer.lease_control
            .shared_ballot
            .iter()
            .for_each(|it| self.lease_control.raise_shared_ballot(it));
        self.is_holder |= peer.is_holder;
        self.has_confirmed |= peer.has_confirmed;
    }
}

pub(super) struct Shares {
    mutation: Option<LockMutation>,
    placement: Arc<SignedPlacement>,
    /// The honest shares, which come first. Liars grant and accept everything, and report nothing.
    honest_shares: Vec<Share>,
    writer_ballot: Ballot,
    /// Whether a rival has won a version, after which the writer needs a new ballot.
    has_writer_lost: bool,
    /// Whether W shares have accepted the change, so that it can be confirmed.
    is_accepted: bool,
    /// Whether the change has F acceptances or W confirmations, and no root yet.
    is_decided: bool,
    pub(super) now: Duration,
    /// The latest version. Its root reaches all shares at once.
    pub(super) version: Version,
    /// How many of the writer's changes have been applied.
    pub(super) change_count: u64,
}

impl Shares {
    pub(super) fn new(placement: Arc<SignedPlacement>, mutation: Option<LockMutation>) -> Self {
        let honest_count = placement.members.len() - placement.encoding.tolerated_liars();
        Self {
            mutation,
            placement,
            honest_shares: vec![Share::default(); honest_count],
            writer_ballot: WRITER_ID.build_ballot(0, 0),
            has_writer_lost: false,
            is_accepted: false,
            is_decided: false,
            now: Duration::ZERO,
            version: Version(1),
            change_count: 0,
        }
    }

    fn build_proposal(&self, ballot: Ballot) -> Arc<SignedProposal> {
        let body = ProposalBody {
            version: self.version.get_next(),
            size: self.change_count + 1,
            ..ProposalBody::from_parent(
                FILE_ID,
                None,
                build_write_id(0, 0, false, ProposalKind::Fast),
                ProposalKind::Fast,
            )
        };
        Arc::new(sign_record(Proposal {
            ballot: sign_record(ballot).into(),
            body,
            is_repeated: false,
        }))
    }

    /// An exclusive acquisition also promises the ballot whose counter is `round_id`.
    pub(super) fn answer_request(
        &mut self,
        round_id: usize,
        index: ShareIndex,
        request: LeaseRequest,
    ) -> Response {
        if self.honest_shares.get(index.as_usize()).is_none_or(|it| it.sync_records.is_none()) {
            return self.apply_request(round_id, index, request);
        }
        // Renewals and releases take effect during a sync.
        if !matches!(request, LeaseRequest::Acquire(_) | LeaseRequest::RecordSharedUse { .. }) {
            _ = self.apply_request(round_id, index, request);
        }
        Err(Refusal::Syncing)
    }

    fn apply_request(
        &mut self,
        round_id: usize,
        index: ShareIndex,
        request: LeaseRequest,
    ) -> Response {
        let (proposal, now) = (self.build_proposal(self.writer_ballot), self.now);
        let Some(share) = self.honest_shares.get_mut(index.as_usize()) else {
            return Ok(Reply::LeaseUpdated {
                latest_version: Version(0),
                fence_version: Version(0),
                rival_ballot: None,
                shared_ballot: None,
                open_proposal: None,
            });
        };
        let is_extension = matches!(request, LeaseRequest::Extend { .. });
        let open_change = share.is_holder.then_some(proposal);
        let bounds = FenceBounds {
            latest_version: self.version,
            open_change: open_change.clone().filter(|_| {
                is_extension || self.mutation != Some(LockMutation::FenceIgnoresProposal)
            }),
            is_confirmed: share.has_confirmed
                && self.mutation != Some(LockMutation::FenceIgnoresConfirmation),
        };
        let table = &mut share.table;
        let (client_id, fence_version) = match &request {
            LeaseRequest::Acquire(claim)
            | LeaseRequest::Renew(claim)
            | LeaseRequest::Extend { claim, .. } => {
                (claim.client_id, bounds.grant_lease(table, FILE_ID, CALLER, &request, now)?)
            }
            LeaseRequest::Release { client_id, generation } => {
                table.release_lease(FILE_ID, CALLER, *client_id, *generation);
                share.log_leases(now);
                return Ok(Reply::Done);
            }
            LeaseRequest::RecordSharedUse { client_id, ballot } => {
                if let Some(rival) = table.find_exclusive_rival(FILE_ID, *client_id, now) {
                    return Err(Refusal::Leased(rival));
                }
                share.lease_control.raise_shared_ballot(ballot);
                return Ok(Reply::Done);
            }
            other => unreachable!("no client of the model sends {other:?}"),
        };
        share.log_leases(now);
        let is_promise =
            matches!(&request, LeaseRequest::Acquire(claim) if claim.mode == LeaseMode::Exclusive);
        if is_promise {
            share.promise_ballot(client_id.build_ballot(round_id as u64, 0))?;
        }
        let mut reply = bounds.build_reply(
            client_id,
            fence_version,
            share.promised.as_ref(),
            &share.lease_control,
        );
        // This stands for the promise's report.
        if is_promise && let Reply::LeaseUpdated { open_proposal, .. } = &mut reply {
            *open_proposal = open_change;
        }
        Ok(reply)
    }

    /// Restarts the honest shares among `shares`. An idle one may have removed its expired leases.
    /// Each then collects the records of the peers that `choose_peers` returns.
    pub(super) fn restart_shares(
        &mut self,
        shares: ShareSet,
        has_removed_expired: bool,
        mut choose_peers: impl FnMut() -> ShareSet,
    ) {
        for index in shares.iter() {
            let Some(share) = self.honest_shares.get_mut(index.as_usize()) else { continue };
            if has_removed_expired {
                share.log_leases(self.now);
            }
            share.table = LeaseTable::default();
            if self.mutation != Some(LockMutation::RestartForgetsLeases) {
                share.table.inherit_record(FILE_ID, share.lease_control.leases.clone(), self.now);
            }
        }
        let peers = self.honest_shares.iter();
        let mut records = Vec::from_iter(peers.map(|it| it.table.build_record(FILE_ID, self.now)));
        records.resize(self.placement.members.len(), LeaseRecord::default());
        for index in shares.iter() {
            let Some(share) = self.honest_shares.get_mut(index.as_usize()) else { continue };
            let peers = choose_peers().iter().filter(|peer| *peer != index);
            share.sync_records = Some(peers.map(|it| records[it.as_usize()].clone()).collect());
        }
    }

    /// Ends the syncs of `shares` like `ShareMachine::inherit_after_sync`.
    pub(super) fn finish_syncs(&mut self, shares: ShareSet) {
        let liar_count = self.placement.encoding.tolerated_liars();
        for index in shares.iter() {
            let Some(share) = self.honest_shares.get_mut(index.as_usize()) else { continue };
            let Some(records) = share.sync_records.take() else { continue };
            let records = Vec::from_iter(&records);
            let mut record = LeaseRecord::merge_records(&records, liar_count);
            record.leases.retain(|lease| lease.is_proven);
            share.table.inherit_record(FILE_ID, record, self.now);
            share.table.demote_denied_leases(FILE_ID, &records, self.placement.quorums.read.into());
            share.log_leases(self.now);
        }
    }

    /// Replaces `shares` by new ones, after a handover from all members but the `silent_shares`.
    pub(super) fn move_shares(&mut self, shares: ShareSet, silent_shares: ShareSet) {
        let reporters = self.placement.get_all_shares().difference(silent_shares);
        let (mut joiner, mut records) = (Share::default(), Vec::new());
        for peer in reporters.iter().filter_map(|index| self.honest_shares.get(index.as_usize())) {
            joiner.adopt_ballots(peer);
            records.push(peer.table.build_record(FILE_ID, self.now));
        }
        let liar_count = self.placement.encoding.tolerated_liars();
        let mut record = LeaseRecord::merge_records(&Vec::from_iter(&records), liar_count);
        records.resize(reporters.count_shares(), LeaseRecord::default());
        record.remove_disproved(&Vec::from_iter(&records), self.placement.quorums.write.into());
        if self.mutation == Some(LockMutation::HandoverNeedsProof) {
            record.leases.retain(|lease| lease.is_proven);
        }
        joiner.table.inherit_record(FILE_ID, record, self.now);
        joiner.log_leases(self.now);
        // No quorum mixes epochs.
        self.is_accepted = false;
        for (index, share) in self.placement.get_all_shares().iter().zip(&mut self.honest_shares) {
            if shares.contains(index) {
                *share = joiner.clone();
            } else {
                share.adopt_ballots(&joiner);
            }
        }
    }

    /// Calls `vote` on the honest ones of `shares`, and returns the shares that agree.
    fn collect_votes(
        &mut self,
        shares: ShareSet,
        mut vote: impl FnMut(&mut Share) -> Result<(), Refusal>,
    ) -> ShareSet {
        let voters = shares.iter().filter(|index| {
            self.honest_shares
                .get_mut(index.as_usize())
                .is_none_or(|share| share.sync_records.is_none() && vote(share).is_ok())
        });
        voters.collect()
    }

    /// Lets the writer ask `shares` for the ballot `counter`.
    pub(super) fn request_promises(&mut self, shares: ShareSet, counter: usize) {
        let (ballot, now) = (WRITER_ID.build_ballot(counter as u64, 0), self.now);
        let promise_ballot = |share: &mut Share| {
            share.table.admit_writer(FILE_ID, WRITER_ID, now)?;
            share.promise_ballot(ballot)
        };
        let promisers = self.collect_votes(shares, promise_ballot);
        if self.placement.quorums.is_write_quorum(promisers) {
            (self.writer_ballot, self.has_writer_lost) = (ballot, false);
        }
    }

    /// Sends the writer's change to `shares`. With `is_recovery`, a takeover under an exempt ballot or a
    /// recovery repeats it, which needs an honest holder. A decided change gets its root instead.
    pub(super) fn propose_change(&mut self, shares: ShareSet, is_recovery: bool) {
        if self.is_decided {
            return self.close_version();
        }
        let has_holder = self.honest_shares.iter().any(|share| share.is_holder);
        let is_possible = if is_recovery { has_holder } else { !self.has_writer_lost };
        if !is_possible {
            return;
        }
        let (ballot, now, mutation) = (self.writer_ballot, self.now, self.mutation);
        let proposal = self.build_proposal(ballot);
        let accept_proposal = |share: &mut Share| {
            if !is_recovery {
                share.table.admit_writer(FILE_ID, WRITER_ID, now)?;
                share.promise_ballot(ballot)?;
            }
            if mutation != Some(LockMutation::RecoveryPassesFence) {
                share.table.check_fences(&proposal, now)?;
            }
            share.is_holder = true;
            Ok(())
        };
        let acceptors = self.collect_votes(shares, accept_proposal);
        self.is_accepted |= self.placement.quorums.is_write_quorum(acceptors);
        self.is_decided =
            self.placement.quorums.is_fast_quorum(&self.placement.encoding, acceptors);
    }

    /// Asks all shares to confirm an accepted change.
    pub(super) fn confirm_change(&mut self) {
        if self.is_decided || !self.is_accepted {
            return;
        }
        let (proposal, now, mutation) =
            (self.build_proposal(self.writer_ballot), self.now, self.mutation);
        let confirm_proposal = |share: &mut Share| {
            if mutation != Some(LockMutation::ConfirmationPassesFence) {
                share.table.check_fences(&proposal, now)?;
            }
            share.has_confirmed = share.is_holder;
            share.is_holder.then_some(()).ok_or(Refusal::Behind)
        };
        let confirmers = self.collect_votes(self.placement.get_all_shares(), confirm_proposal);
        self.is_decided = self.placement.quorums.is_write_quorum(confirmers);
    }

    /// Lets an exclusive holder finish a decided change, or else commit an empty version.
    pub(super) fn take_over_version(&mut self) {
        self.has_writer_lost = true;
        self.close_version();
    }

    /// Gives the next version a root, which ends its proposals.
    fn close_version(&mut self) {
        self.change_count += u64::from(std::mem::take(&mut self.is_decided));
        self.version = self.version.get_next();
        self.is_accepted = false;
        for share in &mut self.honest_shares {
            (share.is_holder, share.has_confirmed) = (false, false);
        }
    }
}
