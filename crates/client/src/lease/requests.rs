//! Sends lease requests to a file's shares.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::SigningKey;
use truckee_protocol::machine::Timer;
use truckee_protocol::machine::lease::{LeaseRound, LeaseRoundStep, RenewalVerdict};
use truckee_protocol::{
    FileRequest, LEASE_LIFETIME, LEASE_RENEWAL_INTERVAL, LeaseRequest, Refusal, Reply, Request,
};
use truckee_quorum::{Event, Failure, Round};
use truckee_transport::{Lane, PendingResponse};

use crate::Result;
use crate::client::SharedFile;

/// How soon a share that reports a rival is asked again.
const RIVAL_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A renewal that has waited this long behind the client's other requests is repeated on its own lane.
const LINK_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Queues `request` for every share, once.
pub(super) fn send_once(
    shared: &SharedFile,
    request: LeaseRequest,
    key: Option<&Arc<SigningKey>>,
) -> Vec<PendingResponse> {
    let (pool, placement) = (shared.remote.get_pool(), shared.remote.get_placement());
    let request =
        Request::File(placement.file_id, FileRequest::Lease { epoch: placement.epoch, request });
    let members = placement.members.iter();
    members
        .map(|member| pool.send(member.server, Lane::Interactive, request.clone(), key))
        .collect()
}

/// Sends `request` to all shares. Returns their replies, and an error unless those are a quorum.
pub(super) async fn run_round(
    shared: &SharedFile,
    request: LeaseRequest,
    key: Option<&Arc<SigningKey>>,
) -> (LeaseRound, Result<()>) {
    run_judged_round(shared, request, key, Duration::ZERO, |_| RenewalVerdict::Unused).await
}

/// Like [`run_round`], with a verdict on each reply. A quorum that further replies may improve waits at
/// least `straggler_timeout` for them.
pub(super) async fn run_judged_round(
    shared: &SharedFile,
    request: LeaseRequest,
    key: Option<&Arc<SigningKey>>,
    straggler_timeout: Duration,
    judge_reply: impl Fn(&Reply) -> RenewalVerdict,
) -> (LeaseRound, Result<()>) {
    let (remote, mut deadline) = (&shared.remote, Instant::now() + shared.timeout);
    let is_renewal = matches!(request, LeaseRequest::Renew(_) | LeaseRequest::Extend { .. });
    let (mut lane, mut has_extended_deadline) = (Lane::Interactive, false);
    'placement: loop {
        let mut round = Round::new(remote, lane, deadline);
        if let Some(key) = key {
            round = round.with_writer_key(key);
        }
        let placement = round.get_placement();
        let message = FileRequest::Lease { epoch: placement.epoch, request: request.clone() };
        round.send_to_shares(placement.get_all_shares(), &message);
        let (mut tally, mut timer) = (LeaseRound::new(placement.clone(), &request), None);
        loop {
            let awaited_shares = round.get_awaited_shares().difference(tally.get_answered_shares());
            match tally.decide_step(awaited_shares) {
                LeaseRoundStep::Finish => break,
                LeaseRoundStep::WaitForStragglers if timer.is_none() => {
                    let hedge_delay = remote.estimate_hedge_delay(&placement);
                    let duration = match request {
                        LeaseRequest::Acquire(_) | LeaseRequest::Renew(_) if tally.has_quorum() => {
                            Timer::FenceStraggler
                                .get_duration(hedge_delay, 0)
                                .max(straggler_timeout)
                        }
                        _ => Timer::Straggler.get_duration(hedge_delay, 0),
                    };
                    timer = Some(Instant::now() + duration);
                }
                LeaseRoundStep::WaitForStragglers | LeaseRoundStep::Wait => {}
            }
            let check_time = (is_renewal && lane == Lane::Interactive)
                .then(|| Instant::now() + LINK_CHECK_INTERVAL);
            let event = round.receive_event(timer.or(check_time)).await;
            // Servers let the lease expire, however long this process allows for its own queue.
            if check_time.is_some() && round.get_transfer().get_link_wait() >= LINK_CHECK_INTERVAL {
                lane = Lane::Urgent;
                continue 'placement;
            }
            match event {
                Event::Timer if timer.is_none() => {}
                Event::Reply(index, reply) => {
                    let verdict = judge_reply(&reply);
                    tally.record_judged_reply(index, reply, verdict);
                    // The lease must not expire on this share while the round waits for a quorum.
                    if is_renewal {
                        round.schedule_request(index, message.clone(), LEASE_RENEWAL_INTERVAL);
                    }
                    if verdict != RenewalVerdict::Unused {
                        round.record_failure(index, Failure::Refused(Refusal::LeaseRevoked));
                    }
                }
                Event::Failed(index, Failure::Refused(refusal))
                    if tally.record_refusal(index, &refusal) =>
                {
                    round.schedule_request(index, message.clone(), RIVAL_POLL_INTERVAL);
                }
                Event::Failed(..) => {}
                Event::Moved => continue 'placement,
                Event::Ended if !has_extended_deadline && tally.is_blocked_by_minority() => {
                    (deadline, has_extended_deadline) = (Instant::now() + LEASE_LIFETIME, true);
                    round.set_deadline(deadline);
                }
                Event::Timer | Event::Ended => break,
            }
        }
        let result = match tally.get_refusals().find_holder(&placement.encoding) {
            _ if tally.has_quorum() => Ok(()),
            Some(claim) => Err(shared.identity.build_lease_error(claim)),
            None => {
                let (needed_count, answered) =
                    (tally.get_needed_count(), tally.get_answered_shares());
                Err(round
                    .build_error("asking for the file's leases", needed_count, answered)
                    .into())
            }
        };
        return (tally, result);
    }
}
