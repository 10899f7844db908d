//! The failures of directory operations.

use crate::{PendingChange, escape_name};

/// The result of a directory operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The failure of a directory operation. Each variant names the POSIX error that matches it.
///
/// A failed change is not applied, unless [`Error::is_indeterminate`].
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// `ENOENT`: the directory has no entry with this name.
    #[error("no such file or directory: '{}'", escape_name(.0))]
    NotFound(Vec<u8>),
    /// `EEXIST`: the directory has an entry with this name.
    #[error("'{}' already exists", escape_name(.0))]
    AlreadyExists(Vec<u8>),
    /// `ENOTDIR`: the operation needs a directory.
    #[error("not a directory")]
    NotDirectory,
    /// `EISDIR`: the operation needs a file or a symbolic link.
    #[error("'{}' is a directory", escape_name(.0))]
    IsDirectory(Vec<u8>),
    /// `ENOTEMPTY`: the directory to remove or replace has entries.
    #[error("the directory '{}' is not empty", escape_name(.0))]
    NotEmpty(Vec<u8>),
    /// `EINVAL`: the name is empty, `.` or `..`, or contains `/` or NUL.
    #[error("invalid name '{}': it is empty, '.' or '..', or contains '/' or NUL", escape_name(.0))]
    InvalidName(Vec<u8>),
    /// `ENAMETOOLONG`: the name has this many bytes.
    #[error("the name has {0} bytes, over the limit of {limit}", limit = crate::MAX_NAME_BYTES)]
    NameTooLong(usize),
    /// `EINVAL`: the destination of a rename is inside the renamed directory.
    #[error("cannot move a directory into its own subtree")]
    IntoOwnSubtree,
    /// `EINVAL`: a rename would replace a file's owning entry, which has this name, with a link.
    #[error("cannot replace '{}' with a link to the same file", escape_name(.0))]
    OntoOwner(Vec<u8>),
    /// `EXDEV`: a rename would move the scratch file or directory with this name to a directory with snapshots.
    #[error("'{}' is scratch data, which no snapshot would keep there; copy it instead", escape_name(.0))]
    ScratchFile(Vec<u8>),
    /// `ESTALE`: the entry or its file does not satisfy the [`crate::Precondition`].
    #[error("conflict: another client has changed or replaced '{}'", escape_name(.0))]
    EntryChanged(Vec<u8>),
    /// `ENOENT`: the directory is in the trash, so it takes no new entries.
    #[error("the directory has been removed")]
    Removed,
    /// `EBUSY`: other clients won every attempt. It is safe to try again.
    #[error(
        "conflict: other clients changed the directory during each of {attempt_count} attempts"
    )]
    Contended {
        /// The number of attempts.
        attempt_count: u32,
    },
    /// `EBUSY`: a file to purge has a [`crate::FileHold`], or a change within its retention period.
    #[error("a file to purge is still open, or was changed after its removal")]
    InUse,
    /// `EIO`: the grid failed during the decision of a change, which is applied wholly or not at all.
    #[error("indeterminate: the change may or may not be applied: {cause}")]
    Undecided {
        /// The argument of [`crate::Directory::resolve_change`].
        pending: PendingChange,
        /// The failure.
        cause: Box<Error>,
    },
    /// `EIO`: a pending change can no longer be applied, but the record of its outcome has ended.
    #[error("outcome unknown: the change is no longer recorded; list the directory or its trash")]
    OutcomeUnknown,
    /// `EIO`: an operation of several steps has applied only some, and repeating it resumes it.
    #[error(
        "indeterminate: the change is unfinished; list the directory or its trash, and repeat it if needed: {0}"
    )]
    Incomplete(Box<Error>),
    /// `EIO`: a holder of the write capability stored bytes that are not a valid directory.
    #[error("the directory is malformed: {0}")]
    Malformed(&'static str),
    /// `EIO`: a newer release wrote the directory.
    #[error("the directory has format version {0}, expected at most {expected}", expected = crate::page::FORMAT_VERSION)]
    UnsupportedFormat(u8),
    /// The grid failed, or the capability is too weak.
    #[error(transparent)]
    Client(#[from] truckee_client::Error),
}

impl Error {
    /// Returns whether the change may have been applied.
    pub fn is_indeterminate(&self) -> bool {
        matches!(self, Self::Incomplete(_)) || self.get_pending_change().is_some()
    }

    /// Returns what [`crate::Directory::resolve_change`] needs to decide an indeterminate change.
    pub fn get_pending_change(&self) -> Option<PendingChange> {
        match self {
            Self::Undecided { pending, .. } => Some(pending.clone()),
            Self::Client(truckee_client::Error::Indeterminate { pending, .. }) => {
                Some(PendingChange::Write(*pending))
            }
            _ => None,
        }
    }

    /// Returns whether the file or directory is deleted, as that of a link can be.
    pub fn is_deleted(&self) -> bool {
        matches!(self, Self::Client(truckee_client::Error::Deleted))
    }

    pub(crate) fn is_unavailable(&self) -> bool {
        matches!(self, Self::Client(truckee_client::Error::Unavailable(_)))
    }

    /// Converts a failure that follows a visible step.
    pub(crate) fn into_incomplete(self) -> Self {
        Self::Incomplete(Box::new(self.into_definite()))
    }

    /// Converts the failure of a preparatory write, whose outcome no caller can observe.
    pub(crate) fn into_definite(self) -> Self {
        match self {
            Self::Client(error) => Self::Client(error.into_definite()),
            Self::Incomplete(cause) | Self::Undecided { cause, .. } => *cause,
            error => error,
        }
    }
}
