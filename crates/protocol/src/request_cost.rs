//! What a request costs a server, as far as that is known before its dispatch.
//!
//! Flow control acts on these figures. No match here has a wildcard, so a new request does not compile
//! until it has a cost.
#![deny(clippy::wildcard_enum_match_arm)]

use truckee_format::{Hash, SegmentRange};

use crate::{
    FileRequest, MAX_LISTED_SHARES, MAX_MESSAGE_BYTES, MAX_NODE_COUNT, MAX_ROOT_COUNT, Request,
    StagingStep,
};

/// A record of the default encoding with its share of the proof, rounded up.
const SEGMENT_ESTIMATE_BYTES: usize = 2 << 10;
const ROOT_ESTIMATE_BYTES: usize = 384;
const SUMMARY_ESTIMATE_BYTES: usize = 1 << 10;
/// The hashes that prove one changed node of a 64 GiB file.
const PROOF_ESTIMATE_HASH_COUNT: usize = 25;

fn estimate_range_bytes(range: &SegmentRange) -> usize {
    (range.end.saturating_sub(range.start) as usize)
        .saturating_mul(SEGMENT_ESTIMATE_BYTES)
        .min(MAX_MESSAGE_BYTES)
}

fn estimate_hash_bytes(hash_count: usize) -> usize {
    hash_count.min(MAX_NODE_COUNT) * size_of::<Hash>()
}

impl Request {
    /// Estimates the part of the reply whose size the caller chooses. Only the handler knows the file's
    /// encoding, so the real reply may be larger.
    pub fn estimate_reply_bytes(&self) -> usize {
        match self {
            Self::File(_, request) => request.estimate_reply_bytes(),
            Self::DescribeShares(_)
            | Self::GetPublishedStatus
            | Self::CompareShares(_)
            | Self::ListFilteredShares { .. }
            | Self::ListShares { .. } => MAX_LISTED_SHARES as usize * SUMMARY_ESTIMATE_BYTES,
            Self::GetPaddedStatus(_) => crate::PROBE_PADDING_BYTES,
            Self::GetStatus
            | Self::GetQuarantines
            | Self::PublishStatus(_)
            | Self::GetRebuiltBytes
            | Self::KeepReadQuorum(_)
            | Self::GetReadQuorums(_)
            | Self::FindReadQuorum(_)
            | Self::MarkEmptyServers(_)
            | Self::ExchangeAnnouncements(_)
            | Self::KeepPosition { .. }
            | Self::GetSyncStatus(_)
            | Self::TrustDisk
            | Self::Catalog(_)
            | Self::ReleaseCacheLease(..)
            | Self::GetHealth => 0,
        }
    }
}

/// How a request uses a server's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskAccess {
    /// It needs at most the share's state.
    None,
    /// It logs a vote or a root. That finishes work or frees space, so it waits only for a full log.
    Vote,
    /// It reads about this many bytes.
    Read(usize),
    /// It starts a change that has this many record bytes.
    Write(usize),
}

impl DiskAccess {
    /// Returns whether the request must wait while the log is full.
    pub fn needs_log_space(self) -> bool {
        matches!(self, Self::Vote | Self::Write(_))
    }
}

impl FileRequest {
    /// Classifies the request for a server's scheduler.
    pub fn get_disk_access(&self) -> DiskAccess {
        match self {
            Self::Locate
            | Self::Inspect
            | Self::ReportFork(_)
            | Self::GetTime
            | Self::GetRetainedList(_)
            | Self::GetRetainedRoot(_)
            | Self::ListUploads
            | Self::Relay(_)
            | Self::ReadThroughCache(_)
            | Self::Lease { .. } => DiskAccess::None,
            // A request that waits for a root must not hold a turn at the disk meanwhile.
            Self::ReadHead(request)
                if request.range.is_none() || request.awaited_version.is_some() =>
            {
                DiskAccess::None
            }
            Self::ReadHead(_)
            | Self::ReadRange { .. }
            | Self::GetNodes { .. }
            | Self::GetVotes(_)
            | Self::GetRoots { .. } => DiskAccess::Read(self.estimate_reply_bytes()),
            Self::Scrub(range) | Self::ScrubRetained(_, range) => {
                DiskAccess::Read(estimate_range_bytes(range))
            }
            Self::Propose { payload, .. } => {
                DiskAccess::Write(payload.runs.iter().map(|run| run.records.len()).sum())
            }
            Self::Stage { step: StagingStep::Append(run), .. } => {
                DiskAccess::Write(run.records.len())
            }
            Self::Create { .. } => DiskAccess::Write(0),
            Self::Stage {
                step:
                    StagingStep::Begin
                    | StagingStep::BeginFromRetained(_)
                    | StagingStep::Seal
                    | StagingStep::Discard,
                ..
            }
            | Self::Promise { .. }
            | Self::PromiseWithLease { .. }
            | Self::Confirm(_)
            | Self::RetractConfirmation(..)
            | Self::Commit { .. }
            | Self::PublishRoot { .. }
            | Self::PublishFinality(_)
            | Self::Recover(_)
            | Self::Pin { .. }
            | Self::Unpin { .. }
            | Self::PrepareTarget { .. }
            | Self::PromisePlacement(_)
            | Self::ProposePlacement(_)
            | Self::InstallPlacement { .. }
            | Self::ProposeHashes { .. }
            | Self::CatchUpInReserve
            | Self::ReportMissingShares
            | Self::ForwardRoot(_)
            | Self::ReleaseAllocation
            | Self::CheckMembers(_)
            | Self::StoreFenceCertificate(_)
            | Self::InstallTombstone(_) => DiskAccess::Vote,
        }
    }

    fn estimate_reply_bytes(&self) -> usize {
        match self {
            Self::ReadRange { range, .. } => estimate_range_bytes(range),
            Self::ReadHead(request) => request.range.as_ref().map_or(0, estimate_range_bytes),
            Self::GetNodes { nodes, .. } => estimate_hash_bytes(nodes.len()),
            // Over half of k records, since estimates may fill only half of the memory for replies.
            Self::ReadThroughCache(request) => estimate_range_bytes(&request.range) / 4 * 5,
            Self::GetVotes(_) => ROOT_ESTIMATE_BYTES,
            Self::GetRoots { count, .. } => {
                MAX_ROOT_COUNT.min(*count) as usize * ROOT_ESTIMATE_BYTES
            }
            Self::Propose { proposal, proof_subtrees, .. } if !proof_subtrees.is_empty() => {
                estimate_hash_bytes(proposal.body.changes.len() * PROOF_ESTIMATE_HASH_COUNT)
            }
            Self::Propose { .. }
            | Self::Create { .. }
            | Self::Locate
            | Self::Inspect
            | Self::Promise { .. }
            | Self::PromiseWithLease { .. }
            | Self::Confirm(_)
            | Self::RetractConfirmation(..)
            | Self::Commit { .. }
            | Self::PublishRoot { .. }
            | Self::PublishFinality(_)
            | Self::Recover(_)
            | Self::Pin { .. }
            | Self::Unpin { .. }
            | Self::Stage { .. }
            | Self::Scrub(_)
            | Self::ScrubRetained(..)
            | Self::PrepareTarget { .. }
            | Self::PromisePlacement(_)
            | Self::ProposePlacement(_)
            | Self::InstallPlacement { .. }
            | Self::InstallTombstone(_)
            | Self::ProposeHashes { .. }
            | Self::CatchUpInReserve
            | Self::ReportMissingShares
            | Self::ForwardRoot(_)
            | Self::ReleaseAllocation
            | Self::CheckMembers(_)
            | Self::StoreFenceCertificate(_)
            | Self::ReportFork(_)
            | Self::GetTime
            | Self::GetRetainedList(_)
            | Self::GetRetainedRoot(_)
            | Self::ListUploads
            | Self::Relay(_)
            | Self::Lease { .. } => 0,
        }
    }
}
