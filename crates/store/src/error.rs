//! The store's error type.

use std::fmt::Display;
use std::io;
use std::sync::Arc;

use rustix::io::Errno;
use truckee_format::{FileId, NodeId, SEGMENT_LIMIT, TREE_HEIGHT, Version};

/// The result of a store operation.
pub type Result<T, E = StoreError> = std::result::Result<T, E>;

/// Why a store operation failed. A refused mutation changes nothing.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// The disk or the quota has no room for the records.
    #[error("the disk or the storage quota is full")]
    DiskFull,
    /// The disk has too little free space to migrate a format 1 store, which is left as it was.
    #[error(
        "the migration to storage format 2 needs {required_bytes} free bytes, and the disk has {free_bytes}; the store is unchanged"
    )]
    MigrationNeedsSpace {
        /// The most space that the migration adds at any time.
        required_bytes: u64,
        /// The disk's free space.
        free_bytes: u64,
    },
    /// The records do not hash to what the changes or the root state.
    #[error("the records do not match the hash of node {} at level {}", node.index, node.level)]
    PayloadMismatch {
        /// The first subtree that differs.
        node: NodeId,
    },
    /// The version is not applied, recently replaced, pinned or retained.
    #[error("version {version} is not available; the applied version is {applied}")]
    VersionUnavailable {
        /// The requested version.
        version: Version,
        /// The share's applied version.
        applied: Version,
    },
    /// No proposal with the requested digest is accepted.
    #[error("no accepted proposal has the requested digest")]
    ProposalUnavailable,
    /// The proposal, root or staging does not follow the applied version.
    #[error("version {version} does not follow the applied version {applied}")]
    VersionMismatch {
        /// The version of the proposal or root, or the base version of the staging.
        version: Version,
        /// The share's applied version.
        applied: Version,
    },
    /// A subtree is unreadable. Replace the whole node with `install` or `install_staging`.
    #[error("node {} at level {} is damaged on disk", node.index, node.level)]
    Damaged {
        /// The subtree.
        node: NodeId,
    },
    /// The share's voting state is corrupt or incomplete. Only `remove_share` clears this.
    #[error("the stored state of file {file_id} is corrupt or incomplete")]
    StateLost {
        /// The share's file.
        file_id: FileId,
    },
    /// `create_share` found a share of that file.
    #[error("a share of this file already exists")]
    ShareExists,
    /// The share was removed, or its file was deleted.
    #[error("the share was removed or its file was deleted")]
    ShareRemoved,
    /// The staging was never created, was discarded or has expired.
    #[error("the staging does not exist or has expired")]
    StagingNotFound,
    /// An argument is malformed.
    #[error("invalid argument: {0}")]
    InvalidArgument(&'static str),
    /// An argument is larger than a fixed limit.
    #[error("{name} is {value}; the limit is {limit}")]
    LimitExceeded {
        /// The limited quantity.
        name: &'static str,
        /// Its value.
        value: u64,
        /// Its largest allowed value.
        limit: u64,
    },
    /// Too many pins, stagings or disk requests exist. A later retry can succeed.
    #[error("too many {0} are in use; retry later")]
    Busy(&'static str),
    /// The directory cannot be opened as a store.
    #[error("the store is corrupt: {0}")]
    Corrupt(&'static str),
    /// A structure has a valid checksum but does not decode. The store stops and keeps it.
    #[error(
        "{structure} has an unknown format ({cause}); run the release that wrote this data directory, or a newer one"
    )]
    UnknownFormat {
        /// The structure and its location.
        structure: Arc<str>,
        /// The decoder's error.
        cause: Arc<io::Error>,
    },
    /// A disk operation failed and can be retried.
    #[error("disk operation failed: {0}")]
    Io(Arc<io::Error>),
    /// A sync or a log write failed. The store reports nothing durable until it is opened again.
    #[error("the store stopped after a failed sync or log write: {0}")]
    Failed(Arc<io::Error>),
}

impl StoreError {
    /// Returns the error for an intact `structure` whose decoder failed with `cause`.
    pub fn from_decode_error(structure: impl Display, cause: io::Error) -> Self {
        Self::UnknownFormat { structure: structure.to_string().into(), cause: Arc::new(cause) }
    }

    /// Returns whether the error leaves open whether the stored bytes are intact.
    pub(crate) fn is_inconclusive(&self) -> bool {
        matches!(self, Self::Io(_) | Self::DiskFull | Self::Failed(_) | Self::UnknownFormat { .. })
    }
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull,
            _ => Self::Io(Arc::new(error)),
        }
    }
}

pub(crate) fn check_limit(name: &'static str, value: u64, limit: usize) -> Result<()> {
    if value > limit as u64 {
        return Err(StoreError::LimitExceeded { name, value, limit: limit as u64 });
    }
    Ok(())
}

pub(crate) fn check_node(node: NodeId) -> Result<()> {
    if node.level > TREE_HEIGHT || node.index >= SEGMENT_LIMIT >> node.level {
        return Err(StoreError::InvalidArgument("the node is outside the tree"));
    }
    Ok(())
}

/// Returns whether `error` means that stored bytes are gone, as opposed to a transient failure.
pub fn is_data_loss(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound || Errno::from_io_error(error) == Some(Errno::IO)
}

/// Returns whether `error`, from writing a new file, would also affect open and allocated files.
pub fn is_disk_failure(error: &io::Error) -> bool {
    use io::ErrorKind::{OutOfMemory, PermissionDenied, QuotaExceeded, StorageFull};
    !matches!(error.kind(), StorageFull | QuotaExceeded | OutOfMemory | PermissionDenied)
        && !matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}
