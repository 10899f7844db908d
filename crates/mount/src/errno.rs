//! Turns failures into the error numbers that programs see.

use fuser::Errno;
use truckee_client::Error as ClientError;
use truckee_directory::Error as DirectoryError;

pub(crate) type Result<T, E = Failure> = std::result::Result<T, E>;

/// The reason of a [`ClientError::Rejected`] that becomes `EPERM`.
pub(crate) const OTHER_OWNER_REASON: &str = "the file has another owner";

/// The error number of a failed request.
#[derive(Clone, Copy, Debug)]
pub struct Failure(pub Errno);

impl From<Errno> for Failure {
    fn from(errno: Errno) -> Self {
        Self(errno)
    }
}

impl From<std::io::Error> for Failure {
    fn from(error: std::io::Error) -> Self {
        Self(error.into())
    }
}

/// `EIO` does not name its cause, so the log does.
fn report_io_error(error: &dyn std::error::Error) -> Errno {
    tracing::warn!("{error}");
    Errno::EIO
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        Self(match error {
            ClientError::Conflict { .. }
            | ClientError::Deleted
            | ClientError::Replaced
            | ClientError::SnapshotNotFound { .. }
            | ClientError::VersionNotRetained { .. } => Errno::ESTALE,
            ClientError::NotInSnapshot { .. } => Errno::ENOENT,
            ClientError::Leased { .. } | ClientError::Contended { .. } => {
                tracing::warn!("{error}");
                Errno::EBUSY
            }
            ClientError::Unavailable(ref cause) if cause.has_expired_credential() => {
                tracing::warn!("{error}");
                Errno::from_i32(rustix::io::Errno::KEYEXPIRED.raw_os_error())
            }
            ClientError::DiskFull { .. } => Errno::ENOSPC,
            ClientError::PermissionDenied { .. } | ClientError::HistoryForbidden => Errno::EACCES,
            ClientError::Rejected { reason: OTHER_OWNER_REASON } => Errno::EPERM,
            ClientError::TooLarge { .. } => Errno::EFBIG,
            error => report_io_error(&error),
        })
    }
}

impl From<DirectoryError> for Failure {
    fn from(error: DirectoryError) -> Self {
        Self(match error {
            DirectoryError::NotFound(_) | DirectoryError::Removed => Errno::ENOENT,
            DirectoryError::AlreadyExists(_) => Errno::EEXIST,
            DirectoryError::NotDirectory => Errno::ENOTDIR,
            DirectoryError::IsDirectory(_) => Errno::EISDIR,
            DirectoryError::NotEmpty(_) => Errno::ENOTEMPTY,
            DirectoryError::InvalidName(_)
            | DirectoryError::IntoOwnSubtree
            | DirectoryError::OntoOwner(_) => Errno::EINVAL,
            DirectoryError::ScratchFile(_) => Errno::EXDEV,
            DirectoryError::NameTooLong(_) => Errno::ENAMETOOLONG,
            DirectoryError::EntryChanged(_) => Errno::ESTALE,
            DirectoryError::Contended { .. } | DirectoryError::InUse => Errno::EBUSY,
            DirectoryError::Client(error) => return error.into(),
            error => report_io_error(&error),
        })
    }
}
