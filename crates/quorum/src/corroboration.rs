//! Asks a file's members about a root, a fork or a decision that no signature proves.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;
use truckee_format::{ShareIndex, SignedRoot};
use truckee_protocol::{
    AuditVerdict, Corroboration, DecisionAudit, FileRequest, Fork, Placement, Refusal, Reply,
    Request, Response, ShareSet, VersionVotes, VoteSubject, is_valid_proposal,
};
use truckee_transport::{Lane, Pool};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// Sends `request` once to each of `shares`. A [`crate::Round`] would corroborate the replies in turn.
fn ask_shares(
    pool: &Pool,
    placement: &Placement,
    shares: ShareSet,
    request: &FileRequest,
) -> FuturesUnordered<impl Future<Output = Option<(ShareIndex, Response)>> + use<>> {
    let ask_share = |index| {
        let request = Request::File(placement.file_id, request.clone());
        let response =
            pool.send(placement.get_member(index).server, Lane::Interactive, request, None);
        async move { Some((index, timeout(ANSWER_TIMEOUT, response).await.ok()?.ok()?)) }
    };
    shares.iter().map(ask_share).collect()
}

/// Returns whether the certified `root` is authentic, and the members of `placement` corroborate it.
///
/// If not, its holders may only have missed a later version, so they are sent the highest root.
pub async fn corroborate_root(pool: &Pool, placement: &Placement, root: &SignedRoot) -> bool {
    let (roster, file_id) = (pool.get_roster(), &placement.file_id);
    if !roster.is_valid_root(file_id, root) {
        return false;
    }
    let live = placement.get_live_shares(&roster);
    let (mut corroboration, mut holders) = (Corroboration::default(), ShareSet::default());
    let mut highest_root = None::<Arc<SignedRoot>>;
    let mut answers = ask_shares(pool, placement, live, &FileRequest::Inspect);
    while let Some(answer) = answers.next().await {
        let Some((index, Ok(Reply::Share(report) | Reply::PeerShare { report, .. }))) = answer
        else {
            continue;
        };
        corroboration.add_report(root, index, &report.acceptor);
        if corroboration.is_sufficient(placement, live) {
            return true;
        }
        let Some(reported) = report.acceptor.latest_root else { continue };
        if reported.supersedes_root(highest_root.as_deref().or(Some(root))) {
            highest_root =
                Some(reported).filter(|it| roster.is_valid_root(file_id, it)).or(highest_root);
        } else if *reported == *root {
            holders.insert(index);
        }
    }
    if let Some(root) = highest_root {
        drop(ask_shares(
            pool,
            placement,
            holders,
            &FileRequest::Commit { epoch: placement.epoch, root },
        ));
    }
    corroboration.is_undisputed(placement)
}

/// Returns whether over f members of `placement` have each certified root of `fork` in their history,
/// or `None` if that depends on members that do not answer.
pub async fn corroborate_fork(pool: &Pool, placement: &Placement, fork: &Fork) -> Option<bool> {
    let live = placement.get_live_shares(&pool.get_roster());
    let request = FileRequest::GetRoots { newest: fork.get_version(), count: 1 };
    let (mut reported_roots, mut silent_count) = (Vec::new(), 0);
    let mut answers = ask_shares(pool, placement, live, &request);
    while let Some(answer) = answers.next().await {
        match answer {
            Some((_, Ok(Reply::Roots(roots)))) => reported_roots.extend(roots.into_iter().next()),
            Some((
                _,
                Err(Refusal::ViewUnavailable(_) | Refusal::NoSuchShare | Refusal::Moved(_)),
            )) => {}
            _ => silent_count += 1,
        }
    }
    let certified_roots = fork.get_roots().iter().filter(|root| root.is_certified());
    let count_reports = |root: &Arc<SignedRoot>| {
        reported_roots.iter().filter(|reported| reported.content == root.content).count()
    };
    let liar_count = placement.encoding.tolerated_liars();
    match certified_roots.map(count_reports).min() {
        Some(report_count) if report_count + silent_count <= liar_count => Some(false),
        Some(report_count) if report_count <= liar_count => None,
        _ => Some(true),
    }
}

/// Runs a [`DecisionAudit`] of `subject` among the members of `placement`, which is that of its epoch.
pub async fn audit_decision(
    pool: &Pool,
    placement: &Placement,
    subject: VoteSubject,
) -> AuditVerdict {
    let (roster, file_id) = (pool.get_roster(), &placement.file_id);
    let live = placement.get_live_shares(&roster);
    let mut audit = DecisionAudit::new(placement, live, subject);
    let mut answers = ask_shares(pool, placement, live, &FileRequest::GetVotes(subject.version));
    while let Some(answer) = answers.next().await {
        match answer {
            Some((index, Ok(Reply::VersionVotes(mut votes)))) => {
                votes.proposal.take_if(|proposal| !is_valid_proposal(file_id, proposal));
                votes.root.take_if(|root| !roster.is_valid_root(file_id, root));
                audit.add_answer(index, &votes);
            }
            Some((index, Err(Refusal::NoSuchShare | Refusal::Moved(_)))) => {
                audit.add_answer(index, &VersionVotes::default())
            }
            _ => {}
        }
        if audit.compute_verdict() != AuditVerdict::Open {
            break;
        }
    }
    audit.compute_verdict()
}
