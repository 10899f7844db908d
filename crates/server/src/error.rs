//! Why a server stops, and how a store error reaches a caller.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use truckee_config::ConfigError;
use truckee_protocol::{Refusal, ServerId};
use truckee_store::StoreError;

const DISK_REMEDY: &str = "mount the server's disk there. If that disk was replaced or emptied, or the \
    server is new, run `truckee server --config FILE --confirm-replaced-disk` once";

/// Why a server did not start, or stopped.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    /// The configuration or the roster is not usable.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The data directory cannot be used.
    #[error("cannot open the data directory {}: {cause}", path.display())]
    DataDirectory {
        /// The directory.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The data directory holds the shares of another server.
    #[error(
        "the data directory belongs to the server with the key {owner}, and this server's key is {id}; mount this server's disk there, or use an empty directory"
    )]
    ForeignDataDirectory {
        /// The server that has used the directory.
        owner: ServerId,
        /// This server.
        id: ServerId,
    },
    /// The data directory has no store, and this is not known to be the server's first start.
    #[error("the data directory {} has no store; {DISK_REMEDY}", path.display())]
    MissingStore {
        /// The directory.
        path: PathBuf,
    },
    /// The data directory's store is not the one that the server last used.
    #[error(
        "the data directory {} has another store than the one that this server last used; {DISK_REMEDY}",
        path.display()
    )]
    DifferentStore {
        /// The directory.
        path: PathBuf,
    },
    /// The address cannot be bound.
    #[error("cannot listen on {address}: {cause}")]
    Listen {
        /// The address.
        address: SocketAddr,
        /// The operating system's error.
        cause: io::Error,
    },
    /// A background thread cannot be started.
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
    /// The kernel has stopped taking disk requests.
    #[error("io_uring_enter failed: {0}")]
    IoUring(io::Error),
    /// The store cannot be opened, or has stopped after a failed sync.
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Translates an error of the store into the refusal that tells a caller what to do next.
pub(crate) fn convert_store_error(error: StoreError) -> Refusal {
    match error {
        StoreError::DiskFull => Refusal::DiskFull,
        StoreError::VersionUnavailable { .. } | StoreError::ProposalUnavailable => {
            Refusal::ViewUnavailable(None)
        }
        StoreError::VersionMismatch { .. } => Refusal::Behind,
        StoreError::Damaged { .. } => Refusal::Damaged,
        StoreError::StateLost { .. } | StoreError::ShareRemoved => Refusal::NoSuchShare,
        StoreError::StagingNotFound => Refusal::StagingUnavailable,
        StoreError::Busy(limit) => Refusal::Overloaded(limit.into()),
        StoreError::PayloadMismatch { .. }
        | StoreError::ShareExists
        | StoreError::InvalidArgument(_)
        | StoreError::LimitExceeded { .. } => Refusal::Invalid(error.to_string()),
        StoreError::Corrupt(_)
        | StoreError::UnknownFormat { .. }
        | StoreError::Io(_)
        | StoreError::MigrationNeedsSpace { .. }
        | StoreError::Failed(_) => Refusal::StorageFailed(error.to_string()),
    }
}
