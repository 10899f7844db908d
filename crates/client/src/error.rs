//! What can go wrong, and what the caller may conclude from it.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use truckee_format::{DecryptionError, FileId, Version, WriteId};
use truckee_protocol::PlacementError;
use truckee_quorum::{FetchError, Unavailable};

use crate::LeaseHolder;

/// The result of a client operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Names a write whose outcome is not known. Its text form is `VERSION-WRITE_ID-FILE_TAG`
/// and is no secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PendingWrite {
    /// The only version that the write can become.
    pub version: Version,
    /// The identifier that this version's root has if the write won.
    pub write_id: WriteId,
    /// The start of the file's identifier. The texts of release 0.1 have none.
    file_tag: Option<u32>,
}

fn compute_file_tag(file_id: FileId) -> u32 {
    u32::from_be_bytes(*file_id.0.0.first_chunk().expect("an identifier has 32 bytes"))
}

impl PendingWrite {
    pub(crate) fn new(file_id: FileId, version: Version, write_id: WriteId) -> Self {
        Self { version, write_id, file_tag: Some(compute_file_tag(file_id)) }
    }

    /// Fails if the write was sent to another file than `file_id`, which knows nothing of it.
    pub(crate) fn check_file(&self, file_id: FileId) -> Result<()> {
        if self.file_tag.is_some_and(|file_tag| file_tag != compute_file_tag(file_id)) {
            let reason = "the pending write belongs to another file; if that file was renamed or \
                          replaced, resolve the write under its new name or restore it first";
            return Err(Error::Rejected { reason });
        }
        Ok(())
    }
}

impl fmt::Display for PendingWrite {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:032x}", self.version, self.write_id.0)?;
        self.file_tag.map_or(Ok(()), |file_tag| write!(formatter, "-{file_tag:08x}"))
    }
}

impl FromStr for PendingWrite {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_fields = |(version, rest): (&str, &str)| {
            let (write_id, file_tag) = match rest.split_once('-') {
                Some((write_id, tag)) => (write_id, Some(u32::from_str_radix(tag, 16).ok()?)),
                None => (rest, None),
            };
            let write_id =
                u128::from_str_radix(write_id, 16).ok().filter(|_| write_id.len() == 32)?;
            let version = version.parse().ok().filter(|version| *version > 0)?;
            Some(Self { version: Version(version), write_id: WriteId(write_id), file_tag })
        };
        text.trim().split_once('-').and_then(parse_fields).ok_or(Error::MalformedPendingWrite)
    }
}

fn describe_break_failure(cause: &Error) -> String {
    match cause {
        Error::Unavailable(cause) => cause.to_string(),
        Error::Leased { holder } => format!("{holder} has locked the file before the wait"),
        cause => cause.to_string(),
    }
}

/// The failure of a client operation.
///
/// A write that fails with anything but [`Error::Indeterminate`] is not applied and never will be.
#[derive(Clone, Debug, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
pub enum Error {
    /// Another writer changed the file first. Read it again, and decide whether to write again.
    #[error(
        "conflict: the write was based on version {base}, but the file has version {current}; nothing was written"
    )]
    Conflict {
        /// The version that the write was meant to follow.
        base: Version,
        /// A version that the file had instead.
        current: Version,
    },
    /// Another client holds a lease on the file.
    #[error("conflict: the file is locked by {holder}; nothing was written")]
    Leased {
        /// That client.
        holder: LeaseHolder,
    },
    /// The servers work, but other writers won every version. It is safe to try again.
    #[error("conflict: other writers have won every version for {} s; nothing was written", duration.as_secs())]
    Contended {
        /// How long the write was tried.
        duration: Duration,
    },
    /// Too few servers answered. It is safe to try again.
    #[error("unavailable: {0}")]
    Unavailable(#[source] Unavailable),
    /// The proposal left the client and its fate is unknown. Do not repeat the write blindly: call
    /// [`crate::File::resolve_write`].
    #[error("indeterminate: write {pending} may or may not be applied: {cause}")]
    Indeterminate {
        /// The write to resolve.
        pending: PendingWrite,
        /// Why it could not be decided.
        cause: Unavailable,
    },
    /// The servers no longer keep the root of an indeterminate write's version. The write either is
    /// applied or never will be, and no later call can tell which. Only [`crate::File::resolve_write`]
    /// and [`crate::File::resolve_write_until`] return this.
    #[error(
        "outcome unknown: the version of write {pending} is older than the servers' history, so no \
         later attempt can tell whether it was applied; check the file's contents"
    )]
    OutcomeUnknown {
        /// The write.
        pending: PendingWrite,
    },
    /// A break has failed after its request left, so it may have ended the leases. Repeat it.
    #[error("indeterminate: the break may have ended the file's leases, and has not finished; repeat it: {}", describe_break_failure(.0))]
    BreakIncomplete(Box<Error>),
    /// Too many of the file's servers have no room. Truncating and deleting still work.
    #[error("no space: {full_count} of the file's servers have a full disk; nothing was written")]
    DiskFull {
        /// The number of servers that have no room.
        full_count: usize,
    },
    /// The file's writer has deleted it, or the grid authority has signed a tombstone for it.
    #[error("the file is deleted, by its writer or by the grid's administrator")]
    Deleted,
    /// A directory has replaced or removed the file, which is now in its trash.
    #[error("conflict: another client has replaced or removed the file; nothing was written")]
    Replaced,
    /// The file has two histories, after more rollbacks or lies than its encoding tolerates. Copy one
    /// out with [`crate::Client::salvage_branch`].
    #[error("forked: the file has two histories from version {version}; see `truckee salvage`")]
    Forked {
        /// The version that was written twice.
        version: Version,
    },
    /// The file's creator has not committed a first version.
    #[error("the file has no version: its creation has not finished")]
    NoVersion,
    /// The file has no such retained version.
    #[error(
        "version {version} is not retained: it has expired, was deleted or evicted, or was never kept"
    )]
    VersionNotRetained {
        /// The requested version.
        version: Version,
    },
    /// The servers refuse to serve a retained version to this client.
    #[error(
        "permission denied: reading a retained version needs a write capability, or a credential \
         issued with --read-history"
    )]
    HistoryForbidden,
    /// The grid has no such snapshot.
    #[error("the snapshot {name:?} does not exist, or has been deleted")]
    SnapshotNotFound {
        /// The snapshot's name.
        name: String,
    },
    /// The file was created after the snapshot, or is a scratch file.
    #[error("the file is not in the snapshot {name:?}: it was created later, or is a scratch file")]
    NotInSnapshot {
        /// The snapshot's name.
        name: String,
    },
    /// The capability names the file, but its read key is not the file's.
    #[error("wrong key: the capability's read key does not decrypt this file")]
    WrongKey,
    /// The capability is too weak.
    #[error("permission denied: this operation needs a {required} capability")]
    PermissionDenied {
        /// "read" or "write".
        required: &'static str,
    },
    /// The roster has too few servers or racks for the encoding.
    #[error("cannot place the file: {0}")]
    Placement(#[from] PlacementError),
    /// An argument is over a limit.
    #[error("{subject} is {actual}, over the limit of {limit}")]
    TooLarge {
        /// What was measured.
        subject: &'static str,
        /// Its value.
        actual: u64,
        /// The largest allowed value.
        limit: u64,
    },
    /// Too many writes to this file are queued. Wait for some, and try again.
    #[error(
        "overloaded: the file's write queue is at its limit of 16,384 edits or 256 MiB; nothing was written"
    )]
    Overloaded,
    /// The function given to [`crate::Edit::update_metadata`] refused the edit.
    #[error("{reason}; nothing was written")]
    Rejected {
        /// The function's reason.
        reason: &'static str,
    },
    /// A text is not a [`PendingWrite`].
    #[error(
        "malformed pending write: expected a version, a hyphen and 32 hexadecimal digits, and optionally a hyphen and 8 more"
    )]
    MalformedPendingWrite,
    /// The source of a streamed write failed.
    #[error("cannot read the data to write: {0}")]
    Source(Arc<std::io::Error>),
}

impl Error {
    /// Converts [`Error::Indeterminate`] to [`Error::Unavailable`]. It is for a write whose outcome no
    /// caller can observe, such as the first version of a file that has no name yet.
    pub fn into_definite(self) -> Self {
        match self {
            Self::Indeterminate { cause, .. } => cause.into(),
            error => error,
        }
    }

    /// Returns whether the cause may end without intervention. Resolve an indeterminate write
    /// before repeating it.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Unavailable(_)
                | Self::Indeterminate { .. }
                | Self::Overloaded
                | Self::Contended { .. }
        )
    }

    pub(crate) fn check_limit(subject: &'static str, actual: u64, limit: u64) -> Result<()> {
        if actual > limit {
            return Err(Self::TooLarge { subject, actual, limit });
        }
        Ok(())
    }
}

impl From<Unavailable> for Error {
    fn from(cause: Unavailable) -> Self {
        match cause.get_fork() {
            _ if cause.has_tombstone() => Self::Deleted,
            Some(fork) => Self::Forked { version: fork.get_version() },
            None => Self::Unavailable(cause),
        }
    }
}

impl From<FetchError> for Error {
    fn from(error: FetchError) -> Self {
        error.cause.into()
    }
}

impl From<DecryptionError> for Error {
    fn from(_: DecryptionError) -> Self {
        Self::WrongKey
    }
}
