//! Lets two servers compare all shares that they have in common, with one digest for many.
//!
//! A digest only abbreviates a [`ShareReport`]. The asker expands a match into the report that the peer
//! would have sent, so no rule treats a match specially.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use truckee_format::{FileId, PublicKey, ShareIndex, hash_record};

use crate::{LeaseRecord, MembershipState, ServerId, ShareReport, SyncState};

/// The most share digests in one reply. The buckets that would exceed it are answered as empty.
pub const MAX_COMPARED_SHARES: usize = 65536;

/// The files whose identifiers have the same first 12 bits.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Bucket(pub u16);

impl Bucket {
    /// The number of buckets.
    pub const COUNT: u16 = 4096;

    /// Returns the bucket of `file_id`.
    pub fn from_file_id(FileId(PublicKey(bytes)): &FileId) -> Self {
        Self(u16::from_be_bytes([bytes[0], bytes[1]]) >> 4)
    }

    /// Returns the identifiers in the bucket.
    pub fn get_file_ids(self) -> RangeInclusive<FileId> {
        let [first, last] = [0, u8::MAX].map(|filler| {
            let mut bytes = [filler; 32];
            bytes[..2].copy_from_slice(&(self.0 << 4 | u16::from(filler >> 4)).to_be_bytes());
            FileId(PublicKey(bytes))
        });
        first..=last
    }
}

/// Stands for the report of a settled share, or for several such digests.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ShareDigest(pub [u8; 16]);

impl ShareDigest {
    fn from_record(domain: &str, value: &impl BorshSerialize) -> Self {
        Self(*hash_record(domain, value).0.first_chunk().expect("a hash has 32 bytes"))
    }

    /// Combines the `digests` of a bucket, which are in the order of their files.
    pub fn from_digests(digests: &[Self]) -> Self {
        Self::from_record("bucket-digest", &digests)
    }
}

/// What a server says of its settled shares in one bucket whose placements name the asker.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum BucketAnswer {
    /// They have the asker's digest, and all have this state.
    Equal(SyncState),
    /// The digest and state of each.
    Shares(Vec<(ShareDigest, SyncState)>),
}

/// Selects the shares of a listing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ShareFilter {
    /// The members to look for. A server that the roster omits always counts as one.
    pub servers: Vec<ServerId>,
    /// Selects the shares whose placement names at least this many of them.
    pub min_member_count: u8,
    /// Also selects the shares that are not settled, differed from a peer's in the last sweep, or
    /// whose writes two racks can block.
    pub includes_irregular: bool,
}

impl ShareReport {
    /// Returns the digest if the share is *settled*: it votes, has all its versions, and has no open
    /// proposal, no lease and nothing to free. Members in the same state have the same digest.
    pub fn compute_digest(&self) -> Option<ShareDigest> {
        let (acceptor, retention) = (&self.acceptor, &self.retention);
        let version = acceptor.latest_root.as_ref()?.version;
        let is_settled = self.membership_state == MembershipState::Voting
            && self.has_voted_in(&self.placement, self.share_index)
            && acceptor.applied_version == version
            && acceptor.accepted.iter().all(|held| held.body.version <= version)
            && !self.leases.has_entries()
            && retention.missing_versions.is_empty()
            && !retention.stored_versions.iter().any(|it| retention.expired_versions.contains(it));
        is_settled.then(|| {
            ShareDigest::from_record("share-digest", &self.build_peer_report(ShareIndex(0)))
        })
    }

    /// Returns the report of the member `index`, given that it has the same digest.
    pub fn build_peer_report(&self, index: ShareIndex) -> Self {
        let incarnation = self.placement.get_member(index).incarnation;
        // Each share has its own count of unreleased leases.
        let mut report = Self {
            share_index: index,
            incarnation,
            leases: LeaseRecord::default(),
            ..self.clone()
        };
        // Only a takeover needs a fence certificate, and members do not copy it from each other.
        report.acceptor.snapshot_fence = None;
        report
    }
}
