//! The wire version that introduced each message, and what an older peer receives in its place.
//!
//! A released message never changes its bytes. A new one is appended to its enum and gets an arm
//! here. The matches have no wildcard, so the compiler reports a missing arm.

use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::SignedRoot;

use crate::{
    AcceptorReport, FastVotes, FileRequest, HeadRequest, Refusal, Reply, Request, Response,
    ShareReport, SyncState,
};

/// The version of a connection's frames and messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct WireVersion(pub u16);

impl WireVersion {
    /// The version of release 0.1.
    pub const V1: Self = Self(1);
    /// The version of release 0.2.
    pub const V2: Self = Self(2);
    /// The oldest version that this build supports.
    pub const MIN: Self = Self::V1;
    /// The newest version that this build supports.
    pub const MAX: Self = Self::V2;

    /// Returns the supported version that is closest to this one.
    pub fn clamp_to_supported(self) -> Self {
        self.clamp(Self::MIN, Self::MAX)
    }

    /// Returns whether this build supports the version.
    pub fn is_supported(self) -> bool {
        self == self.clamp_to_supported()
    }
}

impl fmt::Display for WireVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Returns `request`, or its older equivalent, for a server that uses `version`. Returns `None` if
/// that version has neither.
pub fn downgrade_request(request: Request, version: WireVersion) -> Option<Request> {
    match request {
        Request::File(file_id, request) => {
            Some(Request::File(file_id, downgrade_file_request(request, version)?))
        }
        Request::KeepPosition { .. } | Request::GetSyncStatus(_) | Request::TrustDisk => {
            (version >= WireVersion::V2).then_some(request)
        }
        Request::GetHealth => (version >= WireVersion::V2).then_some(request),
        Request::GetStatus | Request::ListShares { .. } | Request::ExchangeAnnouncements(_) => {
            (version >= WireVersion::V1).then_some(request)
        }
    }
}

fn downgrade_file_request(request: FileRequest, version: WireVersion) -> Option<FileRequest> {
    if version >= WireVersion::V2 {
        return Some(request);
    }
    let remove_certified = |root: Option<Arc<SignedRoot>>| root.filter(|root| !root.is_certified());
    match request {
        // A version-1 server hides proposals from readers, so it must not count toward a fast quorum.
        FileRequest::Propose { proposal, .. } if proposal.body.is_fast() => None,
        FileRequest::Commit { root, .. }
        | FileRequest::PublishRoot { root, .. }
        | FileRequest::Pin { root, .. }
            if root.is_certified() =>
        {
            None
        }
        FileRequest::PublishRoot { epoch, root, .. } => Some(FileRequest::Commit { epoch, root }),
        FileRequest::ReadHead(HeadRequest { epoch, known_version, range, .. }) => {
            Some(FileRequest::ReadLatest { epoch, known_version, range })
        }
        FileRequest::ReadRange { view, root, range } => {
            Some(FileRequest::ReadRange { view, root: remove_certified(root), range })
        }
        FileRequest::GetNodes { view, root, nodes } => {
            Some(FileRequest::GetNodes { view, root: remove_certified(root), nodes })
        }
        FileRequest::Create(_)
        | FileRequest::Locate
        | FileRequest::Inspect
        | FileRequest::Promise { .. }
        | FileRequest::Propose { .. }
        | FileRequest::Commit { .. }
        | FileRequest::ReadLatest { .. }
        | FileRequest::GetRoots { .. }
        | FileRequest::Pin { .. }
        | FileRequest::Unpin { .. }
        | FileRequest::Stage { .. }
        | FileRequest::Scrub(_)
        | FileRequest::PrepareTarget { .. }
        | FileRequest::PromisePlacement(_)
        | FileRequest::ProposePlacement(_)
        | FileRequest::InstallPlacement { .. }
        | FileRequest::InstallTombstone(_) => Some(request),
        FileRequest::CreateInReserve(placement) => Some(FileRequest::Create(placement)),
        FileRequest::PromiseWithLease { epoch, ballot, .. } => {
            Some(FileRequest::Promise { epoch, ballot })
        }
        FileRequest::Lease { .. } | FileRequest::Confirm(_) | FileRequest::Recover(_) => None,
    }
}

/// Returns `response`, or its older equivalent, for a caller that uses `version`.
pub fn downgrade_response(response: Response, version: WireVersion) -> Response {
    if version >= WireVersion::V2 {
        response
    } else {
        response
            .and_then(remove_fast_state)
            .map(downgrade_reply_to_v1)
            .map_err(downgrade_refusal_to_v1)
    }
}

/// Fails if a version-1 caller cannot decode `root`.
fn check_writer_signed(root: Option<&Arc<SignedRoot>>) -> Result<(), Refusal> {
    let certified = root.filter(|root| root.is_certified());
    certified.map_or(Ok(()), |root| Err(Refusal::Superseded(root.clone())))
}

fn remove_fast_votes(report: &mut AcceptorReport) -> Result<(), Refusal> {
    check_writer_signed(report.latest_root.as_ref())?;
    // The caller would order the proposal by its writer's ballot, and drop the recovery promise.
    let FastVotes { recovery_promise, recovery_proposal, .. } =
        std::mem::take(&mut report.fast_votes);
    if recovery_proposal.is_some()
        || recovery_promise.is_some_and(|ballot| ballot.origin.body.is_fast())
    {
        return Err(Refusal::Recovering);
    }
    Ok(())
}

/// Returns whether the share holds a fast proposal that it has not accepted in its installed epoch.
fn is_handing_over_fast_proposal(report: &ShareReport) -> bool {
    let AcceptorReport { accepted, fast_votes, .. } = &report.acceptor;
    accepted.as_ref().is_some_and(|held| held.body.is_fast())
        && fast_votes.acceptance.is_none_or(|(epoch, _)| epoch < report.placement.epoch)
}

/// Removes what version 1 cannot express, or fails if the rest would mislead the caller.
fn remove_fast_state(mut reply: Reply) -> Response {
    match &mut reply {
        // A version-1 member would adopt the proposal, and then hide it from readers.
        Reply::PeerShare { report, .. } if is_handing_over_fast_proposal(report) => {
            return Err(Refusal::Recovering);
        }
        Reply::Share(report) | Reply::PeerShare { report, .. } => {
            remove_fast_votes(&mut report.acceptor)?
        }
        Reply::Promised { report, .. } => remove_fast_votes(report)?,
        Reply::Latest { root, .. } => check_writer_signed(root.as_ref())?,
        Reply::Roots(roots) => roots.iter().try_for_each(|root| check_writer_signed(Some(root)))?,
        _ => {}
    }
    Ok(reply)
}

fn downgrade_reply_to_v1(reply: Reply) -> Reply {
    match reply {
        Reply::Health(_) => Reply::Done,
        // A version-1 peer would count any report as evidence. It ignores this reply.
        Reply::PeerShare { sync_state: SyncState::Copied | SyncState::RolledBack, .. } => {
            Reply::Done
        }
        Reply::PeerShare { report, .. } => Reply::Share(report),
        Reply::Position(_) | Reply::SyncStatus(_) => Reply::Done,
        Reply::Done
        | Reply::Status(_)
        | Reply::Shares(_)
        | Reply::Placement(_)
        | Reply::Share(_)
        | Reply::Promised { .. }
        | Reply::Accepted { .. }
        | Reply::Latest { .. }
        | Reply::Range(_)
        | Reply::Nodes(_)
        | Reply::Roots(_)
        | Reply::Register(_)
        | Reply::Announcements(_) => reply,
        Reply::Head(_) | Reply::Vote(_) | Reply::LeaseUpdated { .. } | Reply::Leases(_) => {
            Reply::Done
        }
    }
}

fn downgrade_refusal_to_v1(refusal: Refusal) -> Refusal {
    match refusal {
        Refusal::Superseded(root) if root.is_certified() => Refusal::Invalid(format!(
            "version {} has a certified root, which needs release 0.2 or later",
            root.version
        )),
        Refusal::ViewUnavailable(Some(root)) if root.is_certified() => {
            Refusal::ViewUnavailable(None)
        }
        Refusal::Recovering | Refusal::ReadOnly => Refusal::Syncing,
        Refusal::Forked(fork) => {
            Refusal::Invalid(format!("version {} has two signed roots", fork.get_version()))
        }
        Refusal::NoSuchShare
        | Refusal::Syncing
        | Refusal::Moved(_)
        | Refusal::Preempted(_)
        | Refusal::RegisterPreempted(_)
        | Refusal::Superseded(_)
        | Refusal::Behind
        | Refusal::ViewUnavailable(_)
        | Refusal::StagingUnavailable
        | Refusal::Damaged
        | Refusal::DiskFull
        | Refusal::Overloaded
        | Refusal::Forbidden
        | Refusal::Invalid(_)
        | Refusal::StorageFailed(_)
        | Refusal::Tombstoned(_) => refusal,
        Refusal::Leased(_) | Refusal::LeaseRevoked => Refusal::Invalid(format!("it {refusal}")),
    }
}
