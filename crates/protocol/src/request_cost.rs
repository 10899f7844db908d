//! What a request costs a server, as far as that is known before its dispatch.
//!
//! Flow control acts on these figures. No match here has a wildcard, so a new request does not compile
//! until it has a cost.
#![deny(clippy::wildcard_enum_match_arm)]

use truckee_format::{Hash, SegmentRange};

use crate::{FileRequest, MAX_LISTED_SHARES, MAX_NODE_COUNT, MAX_ROOT_COUNT, Request};

/// A record of the default encoding with its share of the proof, rounded up.
const SEGMENT_ESTIMATE_BYTES: usize = 2 << 10;
const ROOT_ESTIMATE_BYTES: usize = 384;
const SUMMARY_ESTIMATE_BYTES: usize = 1 << 10;
/// The hashes that prove one changed node of a 64 GiB file.
const PROOF_ESTIMATE_HASH_COUNT: usize = 25;

fn estimate_range_bytes(range: &SegmentRange) -> usize {
    (range.end.saturating_sub(range.start) as usize).saturating_mul(SEGMENT_ESTIMATE_BYTES)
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
            Self::ListShares { .. } => MAX_LISTED_SHARES as usize * SUMMARY_ESTIMATE_BYTES,
            Self::GetStatus
            | Self::GetQuarantines
            | Self::ExchangeAnnouncements(_)
            | Self::KeepPosition { .. }
            | Self::GetSyncStatus(_)
            | Self::TrustDisk
            | Self::ReleaseCacheLease(..)
            | Self::GetHealth => 0,
        }
    }
}

impl FileRequest {
    fn estimate_reply_bytes(&self) -> usize {
        match self {
            Self::ReadRange { range, .. } => estimate_range_bytes(range),
            Self::ReadHead(request) => request.range.as_ref().map_or(0, estimate_range_bytes),
            Self::GetNodes { nodes, .. } => estimate_hash_bytes(nodes.len()),
            Self::GetRoots { count, .. } => {
                MAX_ROOT_COUNT.min(*count) as usize * ROOT_ESTIMATE_BYTES
            }
            Self::Propose { proposal, include_proof: true, .. } => {
                estimate_hash_bytes(proposal.body.changes.len() * PROOF_ESTIMATE_HASH_COUNT)
            }
            Self::Propose { include_proof: false, .. }
            | Self::Create(_)
            | Self::CreateInReserve(_)
            | Self::Locate
            | Self::Inspect
            | Self::Promise { .. }
            | Self::PromiseWithLease { .. }
            | Self::Confirm(_)
            | Self::Commit { .. }
            | Self::PublishRoot { .. }
            | Self::Recover(_)
            | Self::Pin { .. }
            | Self::Unpin { .. }
            | Self::Stage { .. }
            | Self::Scrub(_)
            | Self::PrepareTarget { .. }
            | Self::PromisePlacement(_)
            | Self::ProposePlacement(_)
            | Self::InstallPlacement { .. }
            | Self::InstallTombstone(_)
            | Self::ProposeHashes { .. }
            | Self::GetTime
            | Self::Lease { .. } => 0,
        }
    }
}
