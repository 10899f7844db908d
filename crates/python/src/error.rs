//! Turns failures into Python's exceptions.

use pyo3::exceptions::{PyOSError, PyValueError};
use pyo3::{PyErr, import_exception};
use rustix::io::Errno;
use truckee_client::{Error as ClientError, Expiry};
use truckee_directory::{Error as DirectoryError, READ_ONLY_REASON};
use truckee_target::redact::redact_capabilities;

import_exception!(truckee.errors, TruckeeError);
import_exception!(truckee.errors, ConflictError);
import_exception!(truckee.errors, ForkError);
import_exception!(truckee.errors, IndeterminateError);
import_exception!(truckee.errors, LockedError);
import_exception!(truckee.errors, UnavailableError);
import_exception!(truckee.errors, VersionNotRetainedError);

pub(crate) type Result<T, E = Exception> = std::result::Result<T, E>;

/// The exception that a failed call raises.
pub(crate) struct Exception(PyErr);

impl Exception {
    /// Python chooses the subclass of `OSError` that matches `errno`.
    pub(crate) fn from_errno(errno: Errno, message: impl ToString) -> Self {
        Self(PyOSError::new_err((errno.raw_os_error(), message.to_string())))
    }
}

impl From<Exception> for PyErr {
    fn from(exception: Exception) -> Self {
        exception.0
    }
}

impl From<PyErr> for Exception {
    fn from(error: PyErr) -> Self {
        Self(error)
    }
}

impl From<std::io::Error> for Exception {
    fn from(error: std::io::Error) -> Self {
        match Errno::from_io_error(&error) {
            Some(errno) => Self::from_errno(errno, error),
            None => Self(error.into()),
        }
    }
}

impl From<ClientError> for Exception {
    fn from(error: ClientError) -> Self {
        let message = error.to_string();
        let errno = match error {
            // A staging has failed to read the base version.
            ClientError::Source(ref cause)
                if let Some(cause) =
                    cause.get_ref().and_then(|it| it.downcast_ref::<ClientError>()) =>
            {
                return cause.clone().into();
            }
            ClientError::Deleted => Errno::NOENT,
            ClientError::DiskFull { .. } => Errno::NOSPC,
            ClientError::TooLarge { .. } => Errno::FBIG,
            ClientError::PermissionDenied { .. }
            | ClientError::Rejected { reason: READ_ONLY_REASON }
            | ClientError::HistoryForbidden
            | ClientError::WrongKey => Errno::ACCESS,
            error => return Self(convert_grid_error(&error, message)),
        };
        Self::from_errno(errno, message)
    }
}

/// Converts a failure that has no equivalent on a local file system.
fn convert_grid_error(error: &ClientError, message: String) -> PyErr {
    match error {
        ClientError::Conflict { .. } | ClientError::Contended { .. } | ClientError::Replaced => {
            ConflictError::new_err(message)
        }
        ClientError::Rejected { reason: Expiry::REASON } => ConflictError::new_err(
            "conflict: a lock may have expired before the change reached the servers; nothing was written",
        ),
        ClientError::Leased { .. } => LockedError::new_err(message),
        ClientError::Unavailable(_) | ClientError::Overloaded => UnavailableError::new_err(message),
        ClientError::BreakIncomplete(_) => IndeterminateError::new_err(message),
        ClientError::Indeterminate { pending, .. } | ClientError::OutcomeUnknown { pending } => {
            IndeterminateError::new_err((message, pending.to_string()))
        }
        ClientError::VersionNotRetained { .. } => VersionNotRetainedError::new_err(message),
        ClientError::MalformedPendingWrite | ClientError::Rejected { .. } => {
            PyValueError::new_err(message)
        }
        _ => TruckeeError::new_err(message),
    }
}

impl From<DirectoryError> for Exception {
    fn from(error: DirectoryError) -> Self {
        let message = redact_capabilities(&error.to_string());
        let errno = match error {
            DirectoryError::NotFound(_) | DirectoryError::Removed => Errno::NOENT,
            DirectoryError::AlreadyExists(_) => Errno::EXIST,
            DirectoryError::NotDirectory => Errno::NOTDIR,
            DirectoryError::IsDirectory(_) => Errno::ISDIR,
            DirectoryError::NotEmpty(_) => Errno::NOTEMPTY,
            DirectoryError::NameTooLong(_) => Errno::NAMETOOLONG,
            DirectoryError::IntoOwnSubtree | DirectoryError::OntoOwner(_) => Errno::INVAL,
            DirectoryError::ScratchFile(_) => Errno::XDEV,
            DirectoryError::InvalidName(_) => return Self(PyValueError::new_err(message)),
            DirectoryError::EntryChanged(_) | DirectoryError::Contended { .. } => {
                return Self(ConflictError::new_err(message));
            }
            DirectoryError::Undecided { pending, .. } => {
                return Self(IndeterminateError::new_err((message, pending.to_string())));
            }
            DirectoryError::Incomplete(_) | DirectoryError::OutcomeUnknown => {
                return Self(IndeterminateError::new_err(message));
            }
            DirectoryError::Client(error) => return error.into(),
            _ => return Self(TruckeeError::new_err(message)),
        };
        Self::from_errno(errno, message)
    }
}

/// Converts the failure to resolve a target. Unless the grid has caused it, the target is invalid.
impl From<anyhow::Error> for Exception {
    fn from(error: anyhow::Error) -> Self {
        match error.downcast::<DirectoryError>() {
            Ok(error) => error.into(),
            Err(error) => Self(PyValueError::new_err(redact_capabilities(&format!("{error:#}")))),
        }
    }
}
