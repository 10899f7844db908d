//! The rounds that acquire, renew, break and list leases.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use truckee_format::{SigningKey, Version, encode_to_vec};
use truckee_protocol::{FileRequest, LeaseClaim, LeaseRequest, MAX_FILE_LEASES, Reply, ShareSet};
use truckee_quorum::{Event, Failure, Round};
use truckee_transport::Lane;

use super::LeaseRefusals;
use crate::Result;
use crate::client::SharedFile;

/// How soon a share that reports a rival is asked again. A rival without a quorum withdraws.
const RIVAL_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Sends `request` to all shares, and returns a quorum's replies.
///
/// A request that needs the file's key takes a write quorum, and any other a read quorum. So the
/// quorums of two conflicting leases have an honest share in common.
async fn collect_replies(
    shared: &SharedFile,
    request: LeaseRequest,
    key: Option<&Arc<SigningKey>>,
    refusals: &mut LeaseRefusals,
) -> Result<Vec<Reply>> {
    let (remote, deadline) = (&shared.remote, Instant::now() + shared.timeout);
    'placement: loop {
        let mut round = Round::new(remote, Lane::Interactive, deadline);
        if let Some(key) = key {
            round = round.with_writer_key(key);
        }
        let placement = round.get_placement();
        let (all_shares, quorums) = (placement.get_all_shares(), placement.quorums);
        let needed_count =
            usize::from(if request.needs_writer_key() { quorums.write } else { quorums.read });
        let message = FileRequest::Lease { epoch: placement.epoch, request: request.clone() };
        round.send_to_shares(all_shares, &message);
        *refusals = LeaseRefusals::default();
        let (mut answered, mut replies, mut timer) = (ShareSet::default(), Vec::new(), None);
        // A list or a break is more complete with the stragglers' answers.
        let awaits_all = matches!(request, LeaseRequest::List | LeaseRequest::Break(_));
        loop {
            let has_quorum = answered.count_shares() >= needed_count;
            let is_refused = refusals.is_credible(&placement.encoding);
            let possible_count = answered.union(round.get_awaited_shares()).count_shares();
            if (has_quorum && (!awaits_all || round.get_awaited_shares().is_empty()))
                || (is_refused && possible_count < needed_count)
            {
                break;
            }
            if (has_quorum || is_refused) && timer.is_none() {
                timer = Some(Instant::now() + remote.estimate_hedge_delay(&placement));
            }
            match round.receive_event(timer).await {
                Event::Reply(index, reply) => {
                    refusals.record_grant(index);
                    answered.insert(index);
                    replies.push(reply);
                }
                Event::Failed(index, Failure::Refused(refusal))
                    if refusals.record_refusal(index, &refusal) =>
                {
                    round.schedule_request(index, message.clone(), RIVAL_POLL_INTERVAL);
                }
                Event::Failed(..) => {}
                Event::Moved => continue 'placement,
                Event::Timer | Event::Ended => break,
            }
        }
        if answered.count_shares() >= needed_count {
            return Ok(replies);
        }
        let cause = round.build_error("asking for the file's leases", needed_count, answered);
        let holder = refusals.find_holder(&placement.encoding);
        return Err(holder.map_or(cause.into(), |claim| shared.identity.build_lease_error(claim)));
    }
}

/// Changes the leases on a quorum, and returns the highest version that its shares report.
pub(super) async fn update_leases(
    shared: &SharedFile,
    request: LeaseRequest,
    key: Option<&Arc<SigningKey>>,
    refusals: &mut LeaseRefusals,
) -> Result<Version> {
    let get_version = |reply| match reply {
        Reply::LeaseUpdated { latest_version } => latest_version,
        _ => Version(0),
    };
    let replies = collect_replies(shared, request, key, refusals).await?;
    Ok(replies.into_iter().map(get_version).max().unwrap_or(Version(0)))
}

/// Returns the leases that over f shares report, so that liars cannot invent one.
pub(super) async fn list_claims(shared: &SharedFile) -> Result<Vec<Arc<LeaseClaim>>> {
    let refusals = &mut LeaseRefusals::default();
    let mut reports = BTreeMap::new();
    for reply in collect_replies(shared, LeaseRequest::List, None, refusals).await? {
        let Reply::Leases(claims) = reply else { continue };
        let claims = claims.into_iter().take(MAX_FILE_LEASES);
        let distinct: BTreeMap<_, _> = claims.map(|claim| (encode_to_vec(&claim), claim)).collect();
        for (bytes, claim) in distinct {
            reports.entry(bytes).or_insert((claim, 0)).1 += 1;
        }
    }
    let liar_count = shared.remote.get_encoding().tolerated_liars();
    let credible = reports.into_values().filter(|(_, report_count)| *report_count > liar_count);
    Ok(credible.map(|(claim, _)| claim).collect())
}
