//! Drives one freshness round: sends its requests, and authenticates the replies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{SegmentRange, ShareIndex, SignedProposal, SignedRoot, Version};
use truckee_protocol::machine::Timer;
use truckee_protocol::machine::lease::CacheGrant;
use truckee_protocol::machine::reader::{
    HeadAnswer, ReadGoal, ReadPlan, Reader, ReaderAction, ReaderEvent,
};
use truckee_protocol::{
    AcceptorReport, BootTime, CacheLeaseRequest, FenceReport, FenceVote, FileRequest, HeadReply,
    HeadRequest, Omissions, Refusal, Reply, ShareSet, SnapshotAccess, get_root_version,
};
use truckee_transport::Lane;

use crate::ranking::LATE_REPLY_PENALTY;
use crate::read_answers::ReadAnswers;
use crate::segment_counts::SegmentCountReport;
use crate::{Event, Failure, RangeQuery, RemoteFile, Round, Unavailable};

/// One freshness round in one epoch.
pub(crate) struct QuorumRead<'a> {
    file: &'a RemoteFile,
    round: Round,
    machine: Reader,
    answers: ReadAnswers,
    range: Option<SegmentRange>,
    omissions: Omissions,
    /// The shares whose last request asked for the range.
    data_shares: ShareSet,
    /// The shares whose last response was a refusal, or lacked current blocks. They are penalized only if
    /// the round succeeds, since the cause of a failure may be the file.
    useless_shares: ShareSet,
    /// The spare shares among the next requests.
    spare_count: usize,
    /// Shares omit a root that is not above this version.
    known_version: Version,
    compares_roots: bool,
    ballot_counters: BTreeMap<ShareIndex, u64>,
    snapshot_access: SnapshotAccess,
    /// Each request for a fence carries a root of this version or above.
    carried_version: Version,
    cache_lease: Option<CacheLeaseRequest>,
    own_proposal: Option<Arc<SignedProposal>>,
    is_active_writer: bool,
    start_time: BootTime,
    hedge_delay: Duration,
    timer: Option<(Timer, Instant)>,
}

impl<'a> QuorumRead<'a> {
    pub(crate) fn new(
        file: &'a RemoteFile,
        query: Option<&RangeQuery>,
        goal: ReadGoal,
        deadline: Instant,
    ) -> Self {
        let (known_root, own_proposal, is_active_writer) = {
            let state = file.0.state.lock();
            let (root, own) = (state.readable_root.clone(), &state.own_writes);
            let is_active_writer = own.is_active_writer(get_root_version(root.as_ref()));
            (root, own.proposal.clone(), is_active_writer)
        };
        let start_time = file.get_pool().get_boot_time();
        let mut round = Round::new(file, Lane::Interactive, deadline);
        let placement = round.get_placement();
        round.wait_for_busy_servers(placement.quorums.read.into());
        let range = query.map(|query| query.range);
        let ranking = file.rank_shares_for_range(&placement, placement.get_all_shares(), range);
        let hedge_delay = file.begin_hedged_round(&ranking);
        // A share omits a root that the reader has, which would hide another root of that version.
        let compares_roots = goal != ReadGoal::Blocks && file.is_root_comparison_due();
        let known_version =
            Version(get_root_version(known_root.as_ref()).0.saturating_sub(compares_roots.into()));
        // Beside a busy writer the first answers show a proposal. A request that already waits for its
        // root saves most of a second round trip. The share after the R-th is left for a hedge.
        if goal == ReadGoal::Version
            && file.0.state.lock().expects_foreign_proposal
            && let Some(index) = ranking.shares.get(usize::from(placement.quorums.read) + 1)
        {
            let request = HeadRequest {
                epoch: placement.epoch,
                known_version,
                awaits_pending_root: true,
                ..HeadRequest::default()
            };
            round.send_request(*index, FileRequest::ReadHead(request));
        }
        let answers = ReadAnswers::new(placement.epoch, known_root.clone());
        let has_spare = goal != ReadGoal::Blocks
            && query.is_some_and(|query| query.asks_spare_share)
            && file.0.rounds.count_active_reads() <= 1
            && !file.are_servers_busy();
        let spare_count = usize::from(has_spare);
        let machine = Reader::new(ReadPlan {
            placement,
            share_order: ranking.shares,
            known_root,
            own_proposal: own_proposal.clone(),
            is_active_writer,
            range,
            spare_count,
            goal,
        });
        Self {
            file,
            round,
            machine,
            answers,
            range,
            omissions: query.map(RangeQuery::build_omissions).unwrap_or_default(),
            data_shares: ShareSet::default(),
            useless_shares: ShareSet::default(),
            spare_count,
            known_version,
            compares_roots,
            ballot_counters: BTreeMap::new(),
            snapshot_access: goal.get_snapshot_access(),
            carried_version: file.get_highest_version(),
            cache_lease: file.get_cache_lease_request(),
            own_proposal,
            is_active_writer,
            start_time,
            hedge_delay,
            timer: None,
        }
    }

    /// Runs the round. Returns `None` if the file moved meanwhile.
    pub(crate) async fn collect_answers(
        &mut self,
        deadline: Instant,
    ) -> Result<Option<ReadAnswers>, Unavailable> {
        let (file, epoch) = (self.file, self.answers.epoch);
        let (mut actions, mut event, mut has_ended) = (Vec::new(), ReaderEvent::Start, false);
        loop {
            self.machine.handle_event(event, &mut actions);
            if self.machine.get_pending_version().is_some()
                && let Some((proposal, shares)) = file.get_false_holders(epoch)
            {
                self.machine
                    .handle_event(ReaderEvent::FalseHolders(proposal, shares), &mut actions);
            }
            if self.machine.needs_catalog() {
                let catalog = file.get_pool().get_catalog_cell().get_catalog();
                self.machine.handle_event(ReaderEvent::Catalog(catalog), &mut actions);
            }
            if let Some(answers) = self.run_actions(&mut actions) {
                self.send_fence_certificate();
                return self.check_snapshot_answers().map(|()| Some(answers));
            }
            if has_ended {
                return Box::pin(self.explain_failure(deadline)).await.map(|()| None);
            }
            let awaited_version = self
                .machine
                .get_pending_version()
                .filter(|it| *it > get_root_version(self.answers.head.as_ref()));
            let timer = self.timer.map(|(_, time)| time);
            let received = tokio::select! {
                biased;
                received = self.round.receive_event_or_hedge(timer, self.hedge_delay) => received,
                () = file.wait_for_write_back(awaited_version.unwrap_or_default()), if awaited_version.is_some() => {
                    let root = file.get_readable_root().expect("the awaited version is readable");
                    event = ReaderEvent::ReadableRoot(self.answers.head.insert(root).clone());
                    continue;
                }
            };
            has_ended = matches!(received, Event::Ended);
            if has_ended
                && self.machine.get_pending_version().is_some()
                && self.answers.extended_deadline.is_none()
                && Box::pin(file.has_minority_lease()).await
            {
                let deadline = deadline.max(Instant::now() + truckee_protocol::LEASE_LIFETIME);
                self.round.set_deadline(deadline);
                (self.answers.extended_deadline, has_ended) = (Some(deadline), false);
            }
            event = match received {
                Event::Reply(index, reply) => {
                    self.authenticate_reply(index, reply).unwrap_or_else(|| {
                        self.round.record_failure(index, Failure::InvalidReply);
                        ReaderEvent::Failure(index)
                    })
                }
                Event::Failed(index, Failure::Call(_)) => ReaderEvent::Unreachable(index),
                Event::Failed(index, failure) => {
                    if matches!(failure, Failure::Refused(_) | Failure::Uncorroborated) {
                        self.useless_shares.insert(index);
                    }
                    match failure {
                        Failure::Refused(Refusal::NoSuchShare) => ReaderEvent::NoShare(index),
                        _ => ReaderEvent::Failure(index),
                    }
                }
                Event::Timer | Event::Ended => {
                    file.record_hedge();
                    ReaderEvent::Timer(self.timer.take().map_or(Timer::Hedge, |(name, _)| name))
                }
                Event::Moved => return Ok(None),
            };
        }
    }

    /// Returns [`Reader::needs_fence_round`] of the finished round.
    pub(crate) fn needs_fence_round(&self) -> bool {
        self.machine.needs_fence_round()
    }

    /// Sends any certificate of the finished round to all members. Only later takeovers need it, so the read
    /// does not wait for the replies.
    fn send_fence_certificate(&self) {
        if let Some(certificate) = self.machine.build_fence_certificate() {
            let placement = self.round.get_placement();
            let request = FileRequest::StoreFenceCertificate(Arc::new(certificate));
            self.file.notify_shares(&placement, placement.get_all_shares(), &request);
        }
    }

    /// Returns whether the share `index` at `version` has signed a requested fence, or claims a proposal.
    /// A liar could otherwise let the read return without a certificate.
    fn is_valid_fence_reply(
        &self,
        index: ShareIndex,
        version: Version,
        report: &AcceptorReport,
    ) -> bool {
        let SnapshotAccess::Fence(serial) = self.snapshot_access else {
            return !matches!(report.snapshot_fence.as_deref(), Some(FenceReport::Vote(_)));
        };
        let (file_id, epoch) = (self.file.get_file_id(), self.answers.epoch);
        let vote = FenceVote { file_id, epoch, version: version.get_next(), serial };
        let server = self.round.get_placement().get_member(index).server;
        version >= self.carried_version
            && match report.snapshot_fence.as_deref() {
                Some(FenceReport::Vote(signed)) => {
                    signed.content == vote && signed.is_signed_by(&server.0)
                }
                _ => report.accepted.iter().any(|held| held.body.version >= vote.version),
            }
    }

    /// Returns the answers if one of `actions` ends the round.
    fn run_actions(&mut self, actions: &mut Vec<ReaderAction>) -> Option<ReadAnswers> {
        // Of the shares that are asked for blocks together, any k include one that sends the proof.
        let (mut omissions, mut prover_count) =
            (self.omissions, 1 + std::mem::take(&mut self.spare_count));
        for action in actions.drain(..) {
            match action {
                ReaderAction::Ask { index, needs_data, awaited_version, delay } => {
                    let request = HeadRequest {
                        epoch: self.answers.epoch,
                        known_version: self.known_version,
                        range: self.range.filter(|_| needs_data),
                        omissions: if needs_data { omissions } else { Omissions::default() },
                        awaited_version,
                        cache_lease: self.cache_lease,
                        snapshot_access: self.snapshot_access,
                        carried_root: match self.snapshot_access {
                            SnapshotAccess::Fence(_) => {
                                self.file.get_highest_root().map(|root| (root, Arc::default()))
                            }
                            SnapshotAccess::None | SnapshotAccess::Read => None,
                        },
                        ..HeadRequest::default()
                    };
                    prover_count = prover_count.saturating_sub(needs_data.into());
                    omissions.omits_proof = prover_count == 0;
                    self.send_request(index, request, delay);
                }
                ReaderAction::AuditHolders(proposal, holders) => {
                    let (epoch, parent) = (self.answers.epoch, self.machine.get_head());
                    self.file.start_holder_audits(epoch, parent, &proposal, holders)
                }
                ReaderAction::SetTimer(name) => {
                    self.timer =
                        Some((name, Instant::now() + name.get_duration(self.hedge_delay, 0)));
                }
                ReaderAction::Return(root) => {
                    return Some(self.finish_round(root, ShareSet::default()));
                }
                ReaderAction::WriteBack { root, holders } => {
                    return Some(self.finish_round(Some(root), holders));
                }
            }
        }
        None
    }

    fn send_request(&mut self, index: ShareIndex, request: HeadRequest, delay: Option<Timer>) {
        self.data_shares.set_membership(index, request.range.is_some());
        self.answers
            .provers
            .set_membership(index, request.range.is_some() && !request.omissions.omits_proof);
        let request = FileRequest::ReadHead(request);
        match delay.map(|delay| delay.get_duration(self.hedge_delay, 0)) {
            Some(delay) => self.round.schedule_request(index, request, delay),
            None => self.round.send_request(index, request),
        }
    }

    /// Returns the machine's event if `reply` is authentic, and adds its records to the answers.
    fn authenticate_reply(&mut self, index: ShareIndex, reply: Reply) -> Option<ReaderEvent> {
        let Reply::Head(reply) = reply else { return None };
        let HeadReply {
            version,
            is_root_durable,
            grants_cache_lease,
            segment_count,
            ballot_counter,
            boot_time_ms,
            report,
            data,
        } = *reply;
        let root = report.latest_root.as_ref();
        if !root.map_or(version <= self.known_version, |root| root.version == version)
            || !self.file.authenticate_report(&report, None)
            || !self.is_valid_fence_reply(index, version, &report)
        {
            return None;
        }
        if let Some(segment_count) = segment_count {
            self.file.record_segment_count(SegmentCountReport { index, version, segment_count });
        }
        self.ballot_counters.extend(ballot_counter.map(|counter| (index, counter)));
        let server = self.round.get_placement().get_member(index).server;
        self.file.record_server_clock(server, boot_time_ms, self.start_time);
        if let Some(lease) = self.cache_lease {
            let grant = CacheGrant { version, accepted: report.accepted.as_deref() };
            let (placement, grant) =
                (self.round.get_placement(), grants_cache_lease.then_some(grant));
            self.file.record_cache_answer(lease.id, (&placement, index), grant);
        }
        let has_data = data.is_some();
        // A root may still be on its way to a share that holds its proposal.
        let held_version =
            report.accepted.as_ref().map_or(report.applied_version, |held| held.body.version);
        let is_behind = held_version < self.machine.get_known_version();
        self.useless_shares
            .set_membership(index, self.data_shares.contains(index) && (is_behind || !has_data));
        self.answers.add_answer(index, version, &report, data);
        Some(ReaderEvent::Answer(
            index,
            Box::new(HeadAnswer { version, is_root_durable, report, has_data }),
        ))
    }

    /// Fails with each share's reason, unless the file has moved.
    async fn explain_failure(&mut self, deadline: Instant) -> Result<(), Unavailable> {
        self.file.check_fork()?;
        self.file.refresh_placement_until(deadline).await;
        let quorums = self.round.get_placement().quorums;
        if self.file.get_placement().epoch > self.answers.epoch {
            return Ok(());
        }
        if quorums.is_read_quorum(self.machine.get_answered_shares()) {
            self.check_snapshot_answers()?;
        }
        let (operation, needed_count) = match self.machine.get_pending_version() {
            Some(_) => ("deciding an unfinished write", quorums.write),
            None => ("reading the latest version", quorums.read),
        };
        Err(self.round.build_error(
            operation,
            needed_count.into(),
            self.machine.get_answered_shares(),
        ))
    }

    /// Fails if the members that have not answered may yet add a version to the snapshot that is read.
    fn check_snapshot_answers(&self) -> Result<(), Unavailable> {
        let answered = self.machine.get_answered_shares();
        match self.machine.count_missing_answers() {
            0 => Ok(()),
            missing_count => Err(self.round.build_error(
                Unavailable::SNAPSHOT_WRITE_OPERATION,
                (answered.count_shares() + missing_count)
                    .min(self.round.get_placement().members.len()),
                answered,
            )),
        }
    }

    fn finish_round(
        &mut self,
        head: Option<Arc<SignedRoot>>,
        head_holders: ShareSet,
    ) -> ReadAnswers {
        for index in self.machine.get_late_shares().iter() {
            self.file.penalize_share(index, LATE_REPLY_PENALTY);
        }
        for index in self.useless_shares.iter() {
            self.file.penalize_server(&self.round.get_placement(), index, LATE_REPLY_PENALTY);
        }
        let is_foreign = |proposal: &Arc<SignedProposal>| {
            proposal.body.is_fast() && Some(proposal) != self.own_proposal.as_ref()
        };
        let mut state = self.file.0.state.lock();
        state.expects_foreign_proposal =
            !self.is_active_writer && self.answers.proposals.iter().any(is_foreign);
        if state.expects_foreign_proposal {
            state.last_foreign_proposal_time = Some(Instant::now());
        }
        let (known_version, head_version) =
            (self.machine.get_known_version(), get_root_version(head.as_ref()));
        if !self.is_active_writer && (Version(1)..head_version).contains(&known_version) {
            state.last_foreign_root_time = Some(Instant::now());
        }
        let mut counters = Vec::from_iter(self.ballot_counters.values().copied());
        counters.sort_unstable();
        // Over f shares reach this counter, so liars cannot raise it.
        let counter = counters.into_iter().nth_back(self.file.get_encoding().tolerated_liars());
        state.ballot_counter = state.ballot_counter.max(counter.unwrap_or(0));
        if self.compares_roots {
            state.last_root_comparison = Some(Instant::now());
        }
        (self.answers.head, self.answers.head_holders) = (head, head_holders);
        std::mem::take(&mut self.answers)
    }
}
