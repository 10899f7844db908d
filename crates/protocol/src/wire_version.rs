//! The wire version that introduced each message, and what an older peer receives in its place.
//!
//! A released message never changes its bytes. A new one is appended to its enum and gets an arm
//! here. The matches have no wildcard, so the compiler reports a missing arm.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{FileRequest, Refusal, Reply, Request, Response, SyncState};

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
    match request {
        FileRequest::Create(_)
        | FileRequest::Locate
        | FileRequest::Inspect
        | FileRequest::Promise { .. }
        | FileRequest::Propose { .. }
        | FileRequest::Commit { .. }
        | FileRequest::ReadLatest { .. }
        | FileRequest::ReadRange { .. }
        | FileRequest::GetNodes { .. }
        | FileRequest::GetRoots { .. }
        | FileRequest::Pin { .. }
        | FileRequest::Unpin { .. }
        | FileRequest::Stage { .. }
        | FileRequest::Scrub(_)
        | FileRequest::PrepareTarget { .. }
        | FileRequest::PromisePlacement(_)
        | FileRequest::ProposePlacement(_)
        | FileRequest::InstallPlacement { .. }
        | FileRequest::InstallTombstone(_) => (version >= WireVersion::V1).then_some(request),
        FileRequest::PromiseWithLease { epoch, ballot, .. } if version < WireVersion::V2 => {
            Some(FileRequest::Promise { epoch, ballot })
        }
        FileRequest::Lease { .. } | FileRequest::PromiseWithLease { .. } => {
            (version >= WireVersion::V2).then_some(request)
        }
    }
}

/// Returns `response`, or its older equivalent, for a caller that uses `version`.
pub fn downgrade_response(response: Response, version: WireVersion) -> Response {
    if version >= WireVersion::V2 {
        response
    } else {
        response.map(downgrade_reply_to_v1).map_err(downgrade_refusal_to_v1)
    }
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
        Reply::LeaseUpdated { .. } | Reply::Leases(_) => Reply::Done,
    }
}

fn downgrade_refusal_to_v1(refusal: Refusal) -> Refusal {
    match refusal {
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
