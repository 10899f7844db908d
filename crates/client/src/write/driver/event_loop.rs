//! Turns replies, timers and finished jobs into events, and carries out the resulting actions.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep_until};
use truckee_format::{RetainedList, ShareIndex, SignedRoot};
use truckee_protocol::machine::Timer;
use truckee_protocol::machine::writer::{Action, Event, Job, RecordSource};
use truckee_protocol::{LEASE_LIFETIME, LEASE_VALIDITY, Refusal, TreeProof};
use truckee_quorum::{Event as RoundEvent, Failure, TreeSource, Unavailable};
use truckee_transport::Lane;

use super::{Driver, OperationState};
use crate::write::exchange::{Exchange, SentProposal};
use crate::write::takeover::{JobError, fetch_records, find_root};
use crate::write::upload::Records;

/// The least time that an operation has after a move: for the handover and a round.
const MOVE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) enum JobOutput {
    /// With the time that the deadline must not count.
    BackoffEnded(Duration),
    /// The records of an unfinished proposal, and how long their fetch took.
    Records(Records, Duration),
    Proof(TreeProof),
    Root(Arc<SignedRoot>),
    RetainedList(Arc<RetainedList>),
    VersionStored,
    PlacementRefreshed,
    /// A round has followed the refusal of this share, and has succeeded or failed.
    RoundRepeated(ShareIndex, bool),
}

/// Awaits `future`, or never completes if there is none.
async fn wait_for_optional<T>(future: Option<impl Future<Output = T>>) -> T {
    match future {
        Some(future) => future.await,
        None => pending().await,
    }
}

fn get_exchange(exchange: &mut Option<Box<Exchange>>) -> &mut Exchange {
    exchange.as_mut().expect("the machine has started a round")
}

impl OperationState {
    /// Keeps `cause`, unless it is of a round that ended before any reply and an earlier one says more.
    fn record_cause(&mut self, cause: Unavailable) {
        let has_reply = cause.usable_count > 0
            || cause.failures.iter().any(|(_, failure)| !matches!(failure, Failure::Silent));
        if has_reply || self.cause.is_none() {
            self.cause = Some(cause);
        }
    }
}

impl Driver {
    /// Waits for one input and applies it. Cancelling the wait loses nothing.
    pub(super) async fn process_input(&mut self) {
        let OperationState { exchange, timers, job, .. } = &mut self.operation;
        let root_time = self.root_timer.map(|(time, _)| time);
        let wake_time = timers.iter().map(|(time, _)| *time).chain(root_time).min();
        let round = exchange.as_mut().filter(|_| job.is_none()).map(|it| &mut it.round);
        let root_timer = root_time.filter(|_| round.is_none()).map(sleep_until);
        let has_unpublished_root = matches!(self.root_timer, Some((_, Timer::PublishRoot)));
        tokio::select! {
            biased;
            (root, result) = wait_for_optional(self.write_back.as_mut()) => {
                self.finish_write_back(&root, result)
            }
            event = wait_for_optional(round.map(|round| round.receive_event(wake_time))) => {
                self.handle_round_event(event)
            }
            result = wait_for_optional(job.as_mut()) => self.finish_job(result),
            () = wait_for_optional(root_timer) => self.expire_timer(self.root_timer),
            () = self.root_delay.wait_for_demand(), if has_unpublished_root => {
                self.expire_timer(self.root_timer)
            }
        }
    }

    fn expire_timer(&mut self, expired: Option<(Instant, Timer)>) {
        let (_, timer) = expired.expect("only a running timer expires");
        self.root_timer.take_if(|(_, other)| *other == timer);
        self.operation.timers.retain(|(_, other)| *other != timer);
        self.apply_event(Event::Timer(timer));
    }

    /// Extends an expired deadline once, if the expiry of a dead client's lease would yield a quorum.
    fn extend_deadline_for_lease(&mut self) -> bool {
        let OperationState { exchange, deadline, has_awaited_lease, has_lease_refusal, .. } =
            &mut self.operation;
        let round = &mut get_exchange(exchange).round;
        let placement = round.get_placement();
        let reachable_shares = self.host.context.remote.get_reachable_shares(&placement);
        // A liar may grant promises in place of a leased share, and then withhold its acceptance.
        let has_leased_minority = *has_lease_refusal
            && !self.machine.get_lease_refusals().is_credible(&placement.encoding);
        let is_fenced = (self.machine.is_write_blocked_by_fence() || has_leased_minority)
            && placement.quorums.is_write_quorum(reachable_shares);
        let is_extended = self.host.context.remote.get_pool().is_past_deadline(*deadline)
            && (self.machine.get_lease_refusals().is_blocked_by_minority(&placement) || is_fenced)
            && !std::mem::replace(has_awaited_lease, true);
        if is_extended {
            *deadline = self.host.context.remote.get_pool().postpone_deadline(*deadline)
                + LEASE_LIFETIME.min(2 * self.host.context.timeout);
            round.set_deadline(*deadline);
        }
        is_extended
    }

    /// Leaves the operation the time for an unproven lease to end, once for each move.
    fn extend_deadline_for_unproven_lease(&mut self) {
        let OperationState { exchange, deadline, max_busy_deadline, unproven_lease_epoch, .. } =
            &mut self.operation;
        let round = &mut get_exchange(exchange).round;
        let epoch = round.get_placement().epoch;
        if unproven_lease_epoch.replace(epoch) != Some(epoch) {
            let delay = (LEASE_VALIDITY + MOVE_TIMEOUT).min(2 * self.host.context.timeout);
            *deadline = (Instant::now() + delay).min(*max_busy_deadline).max(*deadline);
            round.set_deadline(round.get_deadline().max(*deadline));
        }
    }

    fn handle_round_event(&mut self, event: RoundEvent) {
        if matches!(event, RoundEvent::Failed(_, Failure::Refused(Refusal::LeaseUnproven(_)))) {
            self.extend_deadline_for_unproven_lease();
        }
        if matches!(event, RoundEvent::Failed(_, Failure::Refused(Refusal::Leased(_)))) {
            self.operation.has_lease_refusal = true;
        }
        if matches!(event, RoundEvent::Ended) && self.extend_deadline_for_lease() {
            return;
        }
        let OperationState { exchange, timers, job, deadline, max_busy_deadline, .. } =
            &mut self.operation;
        let exchange = get_exchange(exchange);
        let link_wait = exchange.round.get_transfer().get_link_wait();
        let new_wait =
            link_wait.saturating_sub(std::mem::replace(&mut exchange.link_wait, link_wait));
        (*deadline, *max_busy_deadline) = (*deadline + new_wait, *max_busy_deadline + new_wait);
        *deadline = exchange.round.get_deadline().min(*max_busy_deadline).max(*deadline);
        if matches!(event, RoundEvent::Moved) {
            let move_deadline = Instant::now() + MOVE_TIMEOUT.min(self.host.context.timeout);
            *deadline = move_deadline.min(*max_busy_deadline).max(*deadline);
        }
        let deadline = *deadline;
        let pool = self.host.context.remote.get_pool();
        let event = match event {
            RoundEvent::Reply(index, reply) => {
                exchange.authenticate_reply(index, reply, &mut self.host)
            }
            RoundEvent::Failed(index, Failure::Refused(Refusal::Expired))
                if exchange.has_round_expiry(index) =>
            {
                self.host.round_expiry.record_refusal(&exchange.round.get_placement(), index);
                // A round that has failed for one refusal would take another timeout for each further one.
                if self.host.round_expiry.has_old_round() && pool.is_past_deadline(deadline) {
                    return self.apply_event(Event::Refused(index, Refusal::Expired));
                }
                if self.host.round_expiry.has_old_round() {
                    let (context, needs_clocks) =
                        (self.host.context.clone(), self.host.clock_lag_ms.is_some());
                    *job = Some(Box::pin(async move {
                        let result = context.repeat_round(needs_clocks).await;
                        Ok(JobOutput::RoundRepeated(index, result.is_ok()))
                    }));
                    return;
                }
                exchange.repeat_proposal(index, &self.host)
            }
            RoundEvent::Failed(index, failure) => {
                exchange.authenticate_failure(index, failure, &mut self.host)
            }
            RoundEvent::Timer => {
                let earliest = timers.iter().copied().chain(self.root_timer).min();
                return self.expire_timer(earliest);
            }
            RoundEvent::Moved => Event::RoundEnded,
            RoundEvent::Ended
                if pool.is_past_deadline(deadline)
                    || Instant::now() >= exchange.round.get_deadline() =>
            {
                Event::Abort
            }
            // All members that know of a move may be gone.
            RoundEvent::Ended => {
                let remote = self.host.context.remote.clone();
                *job = Some(Box::pin(async move {
                    remote.refresh_placement_until(deadline).await;
                    Ok(JobOutput::PlacementRefreshed)
                }));
                return;
            }
        };
        self.apply_event(event);
    }

    fn finish_write_back(&mut self, root: &Arc<SignedRoot>, result: Result<(), Unavailable>) {
        self.write_back = None;
        self.machine.finish_write_back(root, result.is_ok(), &mut self.actions);
        self.run_actions();
        if let Err(cause) = result {
            if let Some(batch) = self.decided_batch.take() {
                batch.send_outcomes(Err(&cause));
            }
            self.operation.cause = Some(cause);
        }
    }

    pub(super) fn apply_event(&mut self, event: Event) {
        let mut next_event = Some(event);
        while let Some(event) = next_event {
            self.machine.handle_event(event, &mut self.host, &mut self.actions);
            self.run_actions();
            next_event = self.operation.ready_events.pop_front();
        }
    }

    fn run_actions(&mut self) {
        let mut actions = std::mem::take(&mut self.actions);
        actions.drain(..).for_each(|action| self.run_action(action));
        self.actions = actions;
    }

    fn run_action(&mut self, action: Action) {
        let (context, operation) = (&self.host.context, &mut self.operation);
        let exchange = &mut operation.exchange;
        match action {
            Action::StartRound(placement) => {
                let (deadline, stall_timeout) = (operation.deadline, operation.stall_timeout);
                *exchange =
                    Some(Box::new(Exchange::new(context, placement, deadline, stall_timeout)));
                operation.round_start_time = context.remote.get_pool().get_boot_time();
                operation.timers.clear();
                operation.proposal = None;
            }
            Action::Send(shares, request) => get_exchange(exchange).send_request(shares, request),
            Action::SendProposal { parent, proposal, records, is_new_body, uses_reserve } => {
                context.remote.remember_own_proposal(&proposal, is_new_body);
                self.host.record_proposal(&proposal, records);
                let records = match records {
                    RecordSource::Own => Some(&operation.own_records),
                    RecordSource::Fetched => Some(&operation.fetched_records),
                    RecordSource::Omitted => Some(&Records::default()),
                    RecordSource::HashesOnly => None,
                };
                operation.proposal = Some(proposal.clone());
                let sent = SentProposal { parent, proposal };
                let slow_shares = get_exchange(exchange).send_proposal(
                    sent,
                    records,
                    uses_reserve,
                    is_new_body,
                    &mut self.host,
                );
                operation.ready_events.extend(slow_shares.iter().map(Event::Delayed));
                self.root_timer.take_if(|(_, timer)| *timer == Timer::PublishRoot);
            }
            Action::ForwardRoot(shares, root) => get_exchange(exchange).forward_root(shares, root),
            Action::RejectReply(index) => {
                get_exchange(exchange).round.record_failure(index, Failure::InvalidReply)
            }
            Action::AbandonRound { step, needed_count, usable_shares } => {
                let round = &get_exchange(exchange).round;
                let cause = round.build_error(step, needed_count, usable_shares);
                operation.record_cause(cause);
            }
            Action::StartJob(job) => self.start_job(job),
            Action::SetTimer(timer, attempt) => self.set_timer(timer, attempt),
            Action::PublishRoot(_) => context.remote.publish_root(),
            Action::WriteBack(root) => {
                let (remote, deadline) = (context.remote.clone(), self.compute_deadline());
                self.write_back = Some(Box::pin(async move {
                    let result = remote.commit_root(&root, None, deadline).await;
                    (root, result)
                }));
            }
            Action::MarkCommitted(root) => {
                context.remote.mark_confirmed(&root);
                context.remote.publish_finality(&root, context.key.get_signing_key());
                if !self.machine.is_writing_back() {
                    self.write_back = None;
                }
                self.send_receipts();
            }
            Action::Finish(outcome) => operation.outcome = Some(outcome),
        }
    }

    fn set_timer(&mut self, timer: Timer, attempt: u32) {
        let hedge_delay = get_exchange(&mut self.operation.exchange).hedge_delay;
        let chosen_timer =
            if timer == Timer::PublishRoot { self.root_delay.choose_timer() } else { timer };
        // The step that follows the timer needs a part of the timeout too.
        let duration =
            chosen_timer.get_duration(hedge_delay, attempt).min(self.host.context.timeout / 2);
        let entry = (Instant::now() + duration, timer);
        if matches!(timer, Timer::PublishRoot | Timer::Commit) {
            self.root_timer = Some(entry);
        } else {
            self.operation.timers.retain(|(_, other)| *other != timer);
            self.operation.timers.push(entry);
        }
    }

    /// Gives the next step time of its own, if the earlier ones have waited for busy servers.
    fn extend_deadline_for_busy_servers(&mut self) {
        let (remote, operation) = (&self.host.context.remote, &mut self.operation);
        let placement = remote.get_placement();
        let shares = remote.get_reachable_shares(&placement);
        if placement.quorums.is_write_quorum(shares)
            && let Some(time) =
                remote.get_last_busy_deadline(&placement, shares, operation.stall_timeout)
        {
            operation.deadline = operation.deadline.max(time.min(operation.max_busy_deadline));
        }
    }

    fn start_job(&mut self, job: Job) {
        self.extend_deadline_for_busy_servers();
        let context = self.host.context.clone();
        let deadline = context.remote.get_pool().postpone_deadline(self.operation.deadline);
        self.operation.job = Some(match job {
            Job::BackOff => match self.host.contention.check_duration(&context) {
                Err(error) if !self.machine.has_undecided_write() => {
                    std::future::ready(Err(error.into())).boxed()
                }
                _ => {
                    let proposal = self.operation.proposal.take();
                    let backoff = self.host.contention.start_backoff(&context, deadline, proposal);
                    backoff.map(|extension| Ok(JobOutput::BackoffEnded(extension))).boxed()
                }
            },
            Job::FetchRecords { parent, proposal, holders } => Box::pin(async move {
                let start_time = Instant::now();
                let timeout = (deadline - start_time) / 2;
                let parent = TreeSource::from_root(parent.as_ref(), Lane::Interactive, timeout);
                let records = fetch_records(&context, &parent, &proposal.body, holders).await?;
                Ok(JobOutput::Records(records, start_time.elapsed()))
            }),
            Job::FetchRetainedList(root) => Box::pin(async move {
                let timeout = deadline - Instant::now();
                Ok(JobOutput::RetainedList(
                    context.remote.fetch_retained_list(&root, timeout).await?,
                ))
            }),
            Job::FetchTreeRoot => {
                let unproved = get_exchange(&mut self.operation.exchange).unproved.clone();
                let SentProposal { parent, proposal } = unproved.expect("no proof has arrived");
                Box::pin(async move {
                    let parent =
                        TreeSource::from_root(parent.as_ref(), Lane::Interactive, context.timeout);
                    let proof = context.remote.fetch_proof(&parent, &proposal.body.changes).await?;
                    Ok(JobOutput::Proof(proof))
                })
            }
            Job::AwaitStorage(root) => Box::pin(async move {
                let result =
                    context.remote.wait_until_stored(&root, Instant::now() + context.timeout).await;
                result.map_err(JobError::Unavailable)?;
                Ok(JobOutput::VersionStored)
            }),
            Job::FetchRoot(version) => Box::pin(async move {
                Ok(JobOutput::Root(find_root(&context.remote, version, context.timeout).await?))
            }),
        });
    }

    fn finish_job(&mut self, result: Result<JobOutput, JobError>) {
        let (context, operation) = (&self.host.context, &mut self.operation);
        operation.job = None;
        operation.exchange.iter_mut().for_each(|exchange| exchange.round.resume_polling());
        let event = match result {
            // A ballot would only preempt the rival that has won.
            Ok(JobOutput::BackoffEnded(_))
                if let current = context.remote.get_highest_version()
                    && let Some(base) =
                        self.host.contention.required_version.filter(|base| *base < current) =>
            {
                operation.fatal_error = Some(crate::Error::Conflict { base, current });
                Event::Abort
            }
            Ok(JobOutput::BackoffEnded(extension)) => {
                operation.deadline += extension;
                let placement = context.remote.get_placement();
                // A root from the start of an extended turn says nothing about an outage at its end.
                let is_outage = !extension.is_zero()
                    && !placement
                        .quorums
                        .is_write_quorum(context.remote.get_reachable_shares(&placement));
                if self.host.contention.observe_progress(&context.remote) && !is_outage {
                    operation.deadline = Instant::now() + context.timeout;
                }
                let is_expired = context.remote.get_pool().is_past_deadline(operation.deadline);
                match is_expired
                    && !(self.machine.is_write_blocked_by_fence()
                        && self.extend_deadline_for_lease())
                {
                    true => Event::Abort,
                    false => Event::BackoffEnded,
                }
            }
            Ok(JobOutput::Records(records, duration)) => {
                // Copying a large write is progress, not a stall.
                operation.deadline += duration;
                operation.fetched_records = records;
                Event::RecordsFetched
            }
            Ok(JobOutput::Proof(proof)) => {
                let exchange = get_exchange(&mut operation.exchange);
                let tree_root = exchange.verify_proof(proof, &mut self.host);
                Event::TreeRootFetched(tree_root.expect("the fetch has verified the proof"))
            }
            Ok(JobOutput::RetainedList(list)) => {
                self.host.last_list = list;
                Event::RetainedListFetched
            }
            Ok(JobOutput::Root(root)) => Event::RootFetched(root),
            Ok(JobOutput::VersionStored) => Event::VersionStored,
            Err(JobError::Unavailable(cause)) => {
                operation.cause = Some(cause);
                Event::Abort
            }
            Ok(JobOutput::PlacementRefreshed) => Event::RoundEnded,
            Ok(JobOutput::RoundRepeated(index, false)) => Event::Refused(index, Refusal::Expired),
            Ok(JobOutput::RoundRepeated(index, true)) => {
                self.host.round_expiry.record_new_round();
                get_exchange(&mut operation.exchange).repeat_proposal(index, &self.host)
            }
            Err(JobError::Fetch(error)) => {
                operation.record_cause(error.cause);
                Event::FetchFailed { denying_shares: error.denying_shares }
            }
            Err(JobError::Fatal(error)) => {
                operation.fatal_error = Some(error);
                Event::Abort
            }
        };
        self.apply_event(event);
    }
}
