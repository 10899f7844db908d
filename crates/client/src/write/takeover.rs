//! Wins a ballot, and settles the proposal that an earlier writer may have left.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use tokio::time::Instant;
use truckee_format::SignedProposal;
use truckee_protocol::{
    FileRequest, Placement, Refusal, Reply, ShareSet, Takeover, TakeoverStep, get_root_version,
};
use truckee_quorum::{Event, Failure, FetchError, Rebuilt, Round, TreeSource, TreeWalk};
use truckee_transport::Lane;

use super::proposer::{Candidate, Proposer, Session};
use super::upload::{Records, Upload};
use crate::{Error, Result};

/// How often a share that is catching up is asked again.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long the holders of an unfinished proposal get to accept it again before it is fetched.
const REACCEPT_TIMEOUT: Duration = Duration::from_secs(1);
/// The base-2 logarithm of the largest step between the counters of two consecutive ballots.
const MAX_COUNTER_STEP_EXPONENT: u32 = 16;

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
        mut deadline: Instant,
    ) -> Result<Session> {
        self.session = None;
        let mut attempt_count = 0_u32;
        loop {
            // Rivals raise the counter during a backoff, so a step of 1 would be preempted forever.
            let counter_step = 1 << attempt_count.min(MAX_COUNTER_STEP_EXPONENT);
            self.highest_counter = self.highest_counter.saturating_add(counter_step);
            let ballot = self.sign_ballot(self.highest_counter);
            let session = Session { ballot, head: None, full_shares: ShareSet::default() };
            let error = match self.run_ballot(session, own, &mut deadline).await {
                Ok(session) => return Ok(session),
                Err(Setback::Overtaken(error)) if Instant::now() < deadline => error,
                Err(Setback::Overtaken(error) | Setback::Failed(error)) => return Err(error),
            };
            // The first ballot is a guess that usually meets only a writer who has left.
            if attempt_count > 0 {
                self.back_off(attempt_count, deadline).await;
                if own.is_some() {
                    // A preemption carries no root. If this read fails, the next ballot reports why.
                    let _ = Box::pin(self.remote.read_latest(None, deadline)).await;
                }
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
        deadline: &mut Instant,
    ) -> Result<Session, Setback> {
        let remote = self.remote.clone();
        let mut round = Round::new(&remote, Lane::Interactive, *deadline)
            .with_writer_key(self.key.get_signing_key());
        let placement = round.get_placement();
        let (epoch, quorums) = (placement.epoch, placement.quorums);
        let request = FileRequest::Promise { epoch, ballot: session.ballot.clone() };
        round.send_to_shares(placement.get_all_shares(), &request);
        let mut takeover =
            Takeover::new(&placement, placement.get_live_shares(&remote.get_pool().get_roster()));
        let mut straggler_deadline = None;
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
                    TakeoverStep::Proceed => return Ok(session),
                    TakeoverStep::Recover { candidate, holders } => {
                        // More promises may make the fetch unnecessary, or the candidate void.
                        let wait_end = *straggler_deadline.get_or_insert_with(|| {
                            Instant::now() + remote.estimate_hedge_delay(&placement)
                        });
                        let own = own.filter(|own| own.body == candidate.body);
                        if own.is_none()
                            && !quorums.is_write_quorum(holders)
                            && !round.get_awaited_shares().is_empty()
                            && Instant::now() < wait_end
                        {
                            timer = Some(wait_end);
                        } else {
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
                    if !has_space {
                        session.full_shares.insert(index);
                    }
                }
                Event::Reply(index, _) => round.record_failure(index, Failure::InvalidReply),
                Event::Failed(_, failure) if self.note_preemption(&session.ballot, &failure) => {
                    return Err(Setback::Overtaken(build_error(&round)));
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
