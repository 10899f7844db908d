//! Wins a ballot, and settles the proposal that an earlier writer may have left.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use tokio::time::Instant;
use truckee_format::SignedProposal;
use truckee_protocol::{
    ClientId, FileRequest, LeaseClaim, Placement, Refusal, Reply, ShareSet, Takeover, TakeoverStep,
    get_root_version,
};
use truckee_quorum::{Event, Failure, FetchError, Rebuilt, Round, TreeSource, TreeWalk};
use truckee_transport::Lane;

use super::proposer::{Candidate, Proposer, Session};
use super::upload::{Records, Upload};
use crate::lease::LeaseRefusals;
use crate::{Error, Result};

/// How often a share that is catching up is asked again.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long the holders of an unfinished proposal get to accept it again before it is fetched.
const REACCEPT_TIMEOUT: Duration = Duration::from_secs(1);
/// The base-2 logarithm of the largest step between the counters of two consecutive ballots.
const MAX_COUNTER_STEP_EXPONENT: u32 = 16;

/// How long a writer waits for another client's lease. A mount releases its lease shortly after
/// `close` has returned.
const LEASE_WAIT_DURATION: Duration = Duration::from_millis(500);

/// What a takeover does about leases.
pub(super) enum LeasePolicy {
    /// Fails if another client holds one.
    Respect,
    /// Continues under an exempt ballot if another client holds one.
    Override,
    /// Acquires this one with the promise.
    Acquire(Arc<LeaseClaim>),
}

/// Why a ballot did not lead to a session.
enum Setback {
    /// A higher ballot, root or placement exists. Try again with a new ballot.
    Overtaken(Error),
    Failed(Error),
}

enum RecoveryError {
    Fetch(FetchError),
    Upload(Error),
}

impl Proposer {
    /// Returns a session whose next version is free, on a write quorum that can accept it.
    ///
    /// `own` is this writer's undecided candidate. It needs no fetch if it must be proposed again.
    /// The takeover also fails once the version of `own` has a root, which the caller must check.
    pub(super) async fn take_over(
        &mut self,
        own: Option<&Candidate>,
        policy: &LeasePolicy,
        deadline: &mut Instant,
    ) -> Result<Session> {
        self.session = None;
        let (mut attempt_count, mut lease_holder) = (0_u32, None);
        loop {
            // Rivals raise the counter during a backoff, so a step of 1 would be preempted forever.
            let counter_step = 1 << attempt_count.min(MAX_COUNTER_STEP_EXPONENT);
            self.highest_counter = self.highest_counter.saturating_add(counter_step);
            let client_id = match lease_holder {
                Some(_) => ClientId::LEASE_EXEMPT,
                None => self.identity.get_client_id(),
            };
            let ballot = self.sign_ballot(client_id, self.highest_counter);
            let session = Session::new(ballot, lease_holder.clone());
            let error = match self.run_ballot(session, own, policy, deadline).await {
                Ok(session) => return Ok(session),
                Err(Setback::Failed(Error::Leased { holder }))
                    if matches!(policy, LeasePolicy::Override) && lease_holder.is_none() =>
                {
                    lease_holder = Some(Arc::new(holder));
                    continue;
                }
                Err(Setback::Overtaken(error)) if Instant::now() < *deadline => error,
                Err(Setback::Overtaken(error) | Setback::Failed(error)) => return Err(error),
            };
            // A ballot that follows a pause is a guess, and may meet only a writer who has left.
            if attempt_count % 2 == 1 {
                if own.is_none() {
                    self.check_contention()?;
                }
                self.back_off(deadline).await;
            }
            if own.is_some_and(|own| self.remote.get_highest_version() >= own.body.version) {
                return Err(error);
            }
            attempt_count += 1;
        }
    }

    async fn run_ballot(
        &mut self,
        mut session: Session,
        own: Option<&Candidate>,
        policy: &LeasePolicy,
        deadline: &mut Instant,
    ) -> Result<Session, Setback> {
        let remote = self.remote.clone();
        let mut round = Round::new(&remote, Lane::Interactive, *deadline)
            .with_writer_key(self.key.get_signing_key());
        let placement = round.get_placement();
        let (epoch, quorums) = (placement.epoch, placement.quorums);
        let ballot = session.ballot.clone();
        let request = match policy {
            LeasePolicy::Acquire(claim) => {
                FileRequest::PromiseWithLease { epoch, ballot, claim: claim.clone() }
            }
            LeasePolicy::Respect | LeasePolicy::Override => FileRequest::Promise { epoch, ballot },
        };
        round.send_to_shares(placement.get_all_shares(), &request);
        let mut takeover =
            Takeover::new(&placement, placement.get_live_shares(&remote.get_pool().get_roster()));
        let (mut straggler_deadline, mut lease_deadline) = (None, None);
        let mut wait_for_stragglers = |round: &Round| {
            let wait_end = *straggler_deadline
                .get_or_insert_with(|| Instant::now() + remote.estimate_hedge_delay(&placement));
            (!round.get_awaited_shares().is_empty() && Instant::now() < wait_end)
                .then_some(wait_end)
        };
        self.lease_refusals = LeaseRefusals::default();
        loop {
            let (reporters, current_shares) =
                (takeover.get_reporters(), takeover.get_current_shares());
            let build_error = |round: &Round| {
                round
                    .build_error("preparing the write", quorums.write.into(), current_shares)
                    .into()
            };
            let mut timer = None;
            session.head = takeover.get_head().cloned();
            if quorums.is_write_quorum(reporters) {
                if get_root_version(session.head.as_ref()) < remote.get_highest_version() {
                    // Only this writer, or a share outside the quorum, has the newest root.
                    let root = remote.get_highest_root().expect("the highest version is above 0");
                    remote
                        .commit_root(&root, None, *deadline)
                        .await
                        .map_err(|cause| Setback::Failed(cause.into()))?;
                    return Err(Setback::Overtaken(build_error(&round)));
                }
                if session.head.as_ref().is_some_and(|root| root.deleted) {
                    return Ok(session);
                }
                // No proposal leaves before a write quorum is able to accept it.
                match takeover.decide_step() {
                    _ if !quorums.is_write_quorum(current_shares) => {
                        let lagging = reporters
                            .difference(current_shares)
                            .difference(round.get_outstanding_shares());
                        if let Some(root) = session.head.clone() {
                            remote.notify_shares(
                                &placement,
                                lagging,
                                &FileRequest::Commit { epoch, root },
                            );
                        }
                        for index in lagging.iter() {
                            round.schedule_request(index, request.clone(), POLL_INTERVAL);
                            round.record_failure(index, Failure::Refused(Refusal::Behind));
                        }
                    }
                    TakeoverStep::Wait => {}
                    TakeoverStep::Proceed => {
                        if let Some(head) = session.head.take_if(|head| head.is_certified()) {
                            let result = remote.commit_root(&head, None, *deadline).await;
                            result.map_err(|cause| Setback::Failed(cause.into()))?;
                            session.head = Some(Arc::new(
                                self.key.get_signing_key().sign_root(head.content.clone()),
                            ));
                        }
                        if let Some(root) = &session.head {
                            remote.mark_confirmed(root);
                        }
                        session.may_hide_proposal = takeover.may_hide_proposal();
                        // One more promise may spare a new holder its fencing version.
                        if session.may_hide_proposal && matches!(policy, LeasePolicy::Acquire(_)) {
                            timer = wait_for_stragglers(&round);
                        }
                        if timer.is_none() {
                            return Ok(session);
                        }
                    }
                    TakeoverStep::Recover { candidate, holders } => {
                        let own = own.filter(|own| own.body == candidate.body);
                        // More promises may make the fetch unnecessary, or the candidate void.
                        if own.is_none() && !quorums.is_write_quorum(holders) {
                            timer = wait_for_stragglers(&round);
                        }
                        if timer.is_none() {
                            match self
                                .recover_candidate(
                                    &mut session,
                                    &placement,
                                    &candidate,
                                    holders,
                                    own,
                                    deadline,
                                )
                                .await?
                            {
                                None => return Ok(session),
                                Some(false_holders) => {
                                    takeover.reject_holders(&candidate, false_holders)
                                }
                            }
                            round.set_deadline(*deadline);
                            continue;
                        }
                    }
                }
            } else if let Some(error) =
                self.lease_refusals.build_error(&placement.encoding, &self.identity)
            {
                let is_possible =
                    quorums.is_write_quorum(reporters.union(round.get_awaited_shares()));
                let delay = match policy {
                    LeasePolicy::Respect => LEASE_WAIT_DURATION,
                    _ if is_possible => remote.estimate_hedge_delay(&placement),
                    _ => return Err(Setback::Failed(error)),
                };
                let wait_end =
                    *lease_deadline.get_or_insert(Instant::now() + delay.min(self.timeout / 2));
                if Instant::now() >= wait_end {
                    return Err(Setback::Failed(error));
                }
                timer = Some(wait_end);
            }
            match round.receive_event(timer).await {
                Event::Reply(index, Reply::Promised { report, has_space })
                    if report.promised.as_ref() == Some(&session.ballot)
                        && report
                            .accepted
                            .as_ref()
                            .is_none_or(|held| held.ballot.content <= session.ballot.content)
                        && remote.authenticate_report(&report, Some(&session.ballot)) =>
                {
                    takeover.add_report(index, report);
                    self.lease_refusals.record_grant(index);
                    if !has_space {
                        session.full_shares.insert(index);
                    }
                }
                Event::Reply(index, _) => round.record_failure(index, Failure::InvalidReply),
                Event::Failed(_, failure) if self.note_preemption(&session.ballot, &failure) => {
                    return Err(Setback::Overtaken(build_error(&round)));
                }
                Event::Failed(index, failure)
                    if self.lease_refusals.record_failure(index, &failure) =>
                {
                    if self.lease_refusals.is_revoked(&placement.encoding) {
                        return Err(Setback::Failed(build_error(&round)));
                    }
                    round.schedule_request(index, request.clone(), POLL_INTERVAL);
                }
                Event::Failed(..) | Event::Timer => {}
                Event::Moved => return Err(Setback::Overtaken(build_error(&round))),
                Event::Ended if quorums.is_write_quorum(current_shares) => {
                    let needed_count =
                        usize::from(quorums.read) + placement.encoding.needed_shares() - 1;
                    let cause = round.build_error(
                        "settling an earlier write",
                        needed_count.max(reporters.count_shares() + 1),
                        reporters,
                    );
                    return Err(Setback::Failed(cause.into()));
                }
                Event::Ended => {
                    remote.refresh_placement_until(*deadline).await;
                    let has_moved = remote.get_placement().epoch > epoch;
                    return Err(if has_moved { Setback::Overtaken } else { Setback::Failed }(
                        build_error(&round),
                    ));
                }
            }
        }
    }

    /// Proposes and commits `candidate`. If it cannot be fetched, returns the false holders instead.
    async fn recover_candidate(
        &mut self,
        session: &mut Session,
        placement: &Placement,
        candidate: &Arc<SignedProposal>,
        holders: ShareSet,
        own: Option<&Candidate>,
        deadline: &mut Instant,
    ) -> Result<Option<ShareSet>, Setback> {
        let (remote, body) = (self.remote.clone(), &candidate.body);
        let is_overtaken = |proposer: &Self, session: &Session| {
            remote.get_highest_version() >= body.version
                // In another epoch the holders' indexes name other servers.
                || remote.get_placement().epoch != placement.epoch
                || proposer.highest_counter > session.ballot.counter
        };
        let mut result = None;
        if let Some(own) = own {
            let proposed = self.propose_body(session, body, &own.records, *deadline).await;
            // A member that joined after the upload has no staging, so the records are fetched.
            let lacks_staging = proposed.as_ref().is_err_and(|cause| {
                let mut failures = cause.failures.iter().map(|(_, failure)| failure);
                failures.any(|it| matches!(it, Failure::Refused(Refusal::StagingUnavailable)))
            });
            result = Some(proposed).filter(|_| !lacks_staging || is_overtaken(self, session));
        } else if placement.quorums.is_write_quorum(holders) {
            let reaccept_deadline = (*deadline).min(Instant::now() + REACCEPT_TIMEOUT);
            let reaccepted =
                self.propose_body(session, body, &Records::default(), reaccept_deadline).await;
            result =
                Some(reaccepted).filter(|result| result.is_ok() || is_overtaken(self, session));
        }
        let result = match result {
            Some(result) => result,
            None => {
                let start_time = Instant::now();
                let records =
                    match self.fetch_candidate(session, candidate, holders, *deadline).await {
                        Ok(records) => records,
                        Err(RecoveryError::Upload(error)) => return Err(Setback::Failed(error)),
                        // A holder that has applied the candidate answers with its root.
                        Err(RecoveryError::Fetch(error)) if is_overtaken(self, session) => {
                            return Err(Setback::Overtaken(error.into()));
                        }
                        Err(RecoveryError::Fetch(error))
                            if !error.denying_shares.intersection(holders).is_empty() =>
                        {
                            return Ok(Some(error.denying_shares));
                        }
                        Err(RecoveryError::Fetch(error)) => {
                            return Err(Setback::Overtaken(error.into()));
                        }
                    };
                // Copying a large write is progress, not a stall.
                *deadline += start_time.elapsed();
                self.propose_body(session, body, &records, *deadline).await
            }
        };
        let root = result.map_err(|cause| Setback::Overtaken(cause.into()))?;
        remote
            .commit_root(&root, None, *deadline)
            .await
            .map_err(|cause| Setback::Failed(cause.into()))?;
        Ok(None)
    }

    /// Rebuilds all shares' records of `candidate` from those of its holders.
    async fn fetch_candidate(
        &self,
        session: &Session,
        candidate: &SignedProposal,
        holders: ShareSet,
        deadline: Instant,
    ) -> Result<Records, RecoveryError> {
        let (remote, changes) = (&self.remote, &candidate.body.changes);
        let timeout = deadline.saturating_duration_since(Instant::now()) / 2;
        let parent = TreeSource::from_root(session.head.as_ref(), Lane::Interactive, timeout);
        let source = remote
            .build_accepted_source(&parent, &candidate.body, holders)
            .await
            .map_err(RecoveryError::Fetch)?;
        let mut walk = TreeWalk::new(remote, &source, changes.clone());
        let mut upload = Upload::new(remote, &self.key, self.timeout, None);
        loop {
            let batch = walk.fetch_next_batch(|_| {}).await.map_err(RecoveryError::Fetch)?;
            if batch.is_empty() {
                return upload.finish().await.map_err(RecoveryError::Upload);
            }
            let mut pieces = remote.rebuild_batch(&source, &batch);
            while let Some(piece) = pieces.try_next().await.map_err(RecoveryError::Fetch)? {
                if let Rebuilt::Segments { first_segment, encoded } = piece {
                    upload
                        .add_segments(first_segment, encoded)
                        .await
                        .map_err(RecoveryError::Upload)?;
                }
            }
        }
    }
}
