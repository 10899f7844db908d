"""Small durable edits and verified range reads of very large files on a Truckee grid."""

from truckee._client import Client
from truckee._file import File, Lock
from truckee._path import Path
from truckee._records import LockHolder, ReadResult, RetainedVersion, Status
from truckee.errors import (
    ConflictError,
    ForkError,
    IndeterminateError,
    LockedError,
    TruckeeError,
    UnavailableError,
    VersionNotRetainedError,
)

__all__ = [
    "Client",
    "ConflictError",
    "File",
    "ForkError",
    "IndeterminateError",
    "Lock",
    "LockHolder",
    "LockedError",
    "Path",
    "ReadResult",
    "RetainedVersion",
    "Status",
    "TruckeeError",
    "UnavailableError",
    "VersionNotRetainedError",
]
