//! Decides what the log says of a request and its response.

use truckee_format::View;
use truckee_protocol::{
    FileRequest, LeaseRequest, Refusal, RelayRequest, Reply, Response, Role, StagingStep,
};

use crate::{AccessKind, AccessTotals};

pub(crate) type Access = (AccessKind, AccessTotals);

/// Returns the access that `request` attempts. The match has no wildcard, so that a new request is not omitted.
pub(crate) fn classify_request(request: &FileRequest) -> Option<Access> {
    let classify_view = |view: &View| match view {
        View::Retained(_) => AccessKind::ReadHistory,
        _ => AccessKind::Read,
    };
    let mut totals = AccessTotals { request_count: 1, ..AccessTotals::default() };
    let kind = match request {
        FileRequest::ReadHead(_) => AccessKind::Read,
        FileRequest::ReadRange { view, .. } => classify_view(view),
        FileRequest::ReadThroughCache(request) => classify_view(&request.view),
        FileRequest::Create { .. } => AccessKind::Create,
        FileRequest::Propose { proposal, payload, .. } => {
            totals.byte_count = payload.count_record_bytes() as u64;
            totals.versions = Some([proposal.body.version.0; 2]);
            match (proposal.is_repeated, proposal.body.deleted) {
                (true, _) => AccessKind::Takeover,
                (false, true) => AccessKind::Delete,
                (false, false) => AccessKind::Write,
            }
        }
        FileRequest::Stage { step: StagingStep::Append(run), .. } => {
            totals.byte_count = run.records.len() as u64;
            AccessKind::Write
        }
        FileRequest::ProposeHashes { proposal, .. } => {
            totals.versions = Some([proposal.body.version.0; 2]);
            AccessKind::Takeover
        }
        FileRequest::Relay(RelayRequest::Submit(_)) => AccessKind::Submit,
        FileRequest::Lease { request: LeaseRequest::Break(_), .. } => AccessKind::BreakLock,
        // These precede a write or a read of history, and are logged only if they are refused.
        FileRequest::Promise { .. }
        | FileRequest::PromiseWithLease { .. }
        | FileRequest::GetNodes { view: View::Retained(_), .. } => AccessKind::Denied,
        FileRequest::Locate
        | FileRequest::Inspect
        | FileRequest::Commit { .. }
        | FileRequest::Confirm(_)
        | FileRequest::RetractConfirmation(..)
        | FileRequest::PublishRoot { .. }
        | FileRequest::PublishFinality(_)
        | FileRequest::GetNodes { .. }
        | FileRequest::GetRoots { .. }
        | FileRequest::GetRetainedList(_)
        | FileRequest::GetRetainedRoot(_)
        | FileRequest::GetTime
        | FileRequest::GetVotes(_)
        | FileRequest::Pin { .. }
        | FileRequest::Unpin { .. }
        | FileRequest::Stage { .. }
        | FileRequest::Scrub(_)
        | FileRequest::ScrubRetained(..)
        | FileRequest::PrepareTarget { .. }
        | FileRequest::PromisePlacement(_)
        | FileRequest::ProposePlacement(_)
        | FileRequest::InstallPlacement { .. }
        | FileRequest::InstallTombstone(_)
        | FileRequest::Lease { .. }
        | FileRequest::Recover(_)
        | FileRequest::ReportFork(_)
        | FileRequest::CatchUpInReserve
        | FileRequest::ReportMissingShares
        | FileRequest::ForwardRoot(_)
        | FileRequest::ReleaseAllocation
        | FileRequest::CheckMembers(_)
        | FileRequest::StoreFenceCertificate(_)
        | FileRequest::ListUploads
        | FileRequest::Relay(_) => return None,
    };
    Some((kind, totals))
}

/// Completes `access` with its `response`. Returns `None` if it is not logged.
pub(crate) fn classify_response(
    (kind, mut totals): Access,
    role: Role,
    response: &Response,
) -> Option<Access> {
    totals.byte_count += match response {
        Err(Refusal::Forbidden) => return Some((AccessKind::Denied, totals)),
        // Other shares may accept the version, and this one then copies it from them.
        Err(_) if totals.versions.is_some() => 0,
        Err(_) => return None,
        Ok(Reply::Range(data)) => data.records.len(),
        Ok(Reply::Head(head)) => head.data.as_ref().map_or(0, |data| data.records.len()),
        Ok(Reply::ProvenRange(proven)) => {
            proven.runs.iter().flat_map(|run| &run.records).map(|(_, records)| records.len()).sum()
        }
        Ok(_) => 0,
    } as u64;
    match kind {
        AccessKind::Read if totals.byte_count == 0 => {
            matches!(role, Role::Client | Role::HistoryClient).then_some((AccessKind::Stat, totals))
        }
        AccessKind::Denied => None,
        kind => Some((kind, totals)),
    }
}

#[cfg(test)]
mod tests {
    use truckee_format::Version;

    use super::*;

    fn classify_exchange(request: FileRequest, response: Response) -> Option<AccessKind> {
        classify_response(classify_request(&request)?, Role::Client, &response).map(|it| it.0)
    }

    #[test]
    fn request_for_retained_hashes_is_logged_only_if_forbidden() {
        let view = View::Retained(Version(1));
        let request = FileRequest::GetNodes { view, root: None, nodes: Vec::new() };
        assert_eq!(classify_exchange(request.clone(), Ok(Reply::Nodes(Vec::new()))), None);
        assert_eq!(classify_exchange(request, Err(Refusal::Forbidden)), Some(AccessKind::Denied));
    }

    #[test]
    fn relayed_change_is_logged_for_its_submitter_only() {
        let submission = FileRequest::Relay(RelayRequest::Submit(vec![1]));
        let reply = Reply::Submitted { is_committer: false };
        assert_eq!(classify_exchange(submission, Ok(reply)), Some(AccessKind::Submit));
        let announcement = FileRequest::Relay(RelayRequest::Announce);
        assert_eq!(classify_exchange(announcement, Ok(Reply::Done)), None);
    }
}
