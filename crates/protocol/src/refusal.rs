//! The reasons for which a server does not carry out a request.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use strum::{EnumDiscriminants, VariantNames};
use truckee_format::{SignedBallot, SignedRoot};

use crate::{Fork, LeaseClaim, SignedManagerBallot, SignedPlacement, SignedTombstone};

/// The most characters of a server's text that a message repeats.
const MAX_SHOWN_CHARACTERS: usize = 200;

/// A server's refusal. It may be a lie, so act only on the signed records in it, after checking them.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    thiserror::Error,
    EnumDiscriminants,
    VariantNames,
)]
#[strum(serialize_all = "snake_case")]
#[strum_discriminants(doc = "The variant without its fields, for metrics.")]
pub enum Refusal {
    /// The server has no intact share of the file. This counts in no quorum.
    #[error("has no share of the file")]
    NoSuchShare,
    /// The share is learning its peers' state after a restart or a move. This counts in no quorum.
    #[error("is syncing with its peers")]
    Syncing,
    /// The request named an older epoch than this placement's.
    #[error("redirects to placement epoch {}", .0.epoch)]
    Moved(Arc<SignedPlacement>),
    /// The share has promised this higher ballot.
    #[error("has promised a higher ballot")]
    Preempted(SignedBallot),
    /// The share has promised this higher ballot on the placement register.
    #[error("has promised another manager's ballot")]
    RegisterPreempted(Box<SignedManagerBallot>),
    /// The proposed version is already decided, or the file is deleted.
    #[error("already has version {}", .0.version)]
    Superseded(Arc<SignedRoot>),
    /// The share's data is older than the proposal's parent.
    #[error("is catching up on missed writes")]
    Behind,
    /// The share has no such tree. It holds the share's latest root.
    #[error("does not hold that version")]
    ViewUnavailable(Option<Arc<SignedRoot>>),
    /// The staging has expired or never existed.
    #[error("does not hold the staged blocks")]
    StagingUnavailable,
    /// The share failed a checksum and is being repaired.
    #[error("has damaged data")]
    Damaged,
    /// The server has no room.
    #[error("has a full disk")]
    DiskFull,
    /// A queue or quota is full. The text names its limit.
    #[error("is overloaded, at its limit of {}", escape_text(.0))]
    Overloaded(String),
    /// The request needs the file's key or another role.
    #[error("denies permission")]
    Forbidden,
    /// The request is malformed or over a limit.
    #[error("rejects the request: {}", escape_text(.0))]
    Invalid(String),
    /// The server's disk returned an error.
    #[error("has a storage error: {}", escape_text(.0))]
    StorageFailed(String),
    /// The grid authority has deleted the file.
    #[error("has the administrator's tombstone for the file")]
    Tombstoned(Arc<SignedTombstone>),
    /// Another client's lease excludes the request.
    #[error("has leased the file to {} on {}", escape_text(&.0.credential.name), escape_text(&.0.host))]
    Leased(Arc<LeaseClaim>),
    /// The lease was broken, or another client has used the file since it expired.
    #[error("has revoked the lease")]
    LeaseRevoked,
    /// Another client's cache lease has not ended yet.
    #[error("is recalling the file's cache leases")]
    CacheLeased,
    /// The file has two histories, so the share no longer votes.
    #[error("reports a fork at version {}", .0.get_version())]
    Forked(Fork),
    /// The share has a vote above the request's ballot that no writer's ballot can show. A writer
    /// preempts it with any higher ballot of its own.
    #[error("has voted under a higher recovery ballot")]
    Recovering,
    /// Like [`Self::Preempted`], while that ballot's [`crate::Priority`] asks rivals to wait for its write.
    #[error("has promised a higher ballot, whose writer has priority")]
    PreemptedByPriority(SignedBallot),
    /// Too few peers have reported this lease to rule out a lie, so the share waits for its expiry.
    #[error("awaits the expiry of a possible lease of {} on {}", escape_text(&.0.credential.name), escape_text(&.0.host))]
    LeaseUnproven(Arc<LeaseClaim>),
    /// The share's retained list does not name the version, or the share has freed it at its expiry.
    #[error("{}", if *.is_expired { "reports that the version has expired" } else { "reports that the version is not retained" })]
    NotRetained {
        /// Whether the list still names it.
        is_expired: bool,
    },
    /// The server knows a snapshot that would show the new body. Its catalog precedes this refusal.
    #[error("has a snapshot that this client does not know; if that persists, start a manager")]
    StaleStamp,
    /// The proposal arrived after the expiry that its writer has set.
    #[error("received the proposal after its expiry")]
    Expired,
}

pub(crate) fn escape_text(text: &str) -> String {
    text.escape_debug().take(MAX_SHOWN_CHARACTERS).collect()
}

impl Refusal {
    /// Returns whether the same request is likely to succeed after a short delay.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::CacheLeased | Self::Syncing | Self::Behind | Self::Overloaded(_))
    }
}
