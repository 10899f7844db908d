"""The failures that a local file system does not have. The others raise the usual `OSError`."""


class TruckeeError(Exception):
    """A failure of the grid or of its configuration.

    It is no `OSError`, because many libraries treat that as a missing or malformed file.
    """


class ConflictError(TruckeeError):
    """Another writer has changed the file first. The write is not applied."""


class LockedError(ConflictError):
    """Another holder has a lock on the file. The write is not applied."""


class UnavailableError(TruckeeError):
    """Too few servers answered. The write is not applied, so it is safe to repeat."""


class IndeterminateError(TruckeeError):
    """The change may or may not be applied.

    Pass `pending_write` to `resolve_write` of the `File` or the `Path`. Without one, the call had
    several steps: list the directory with the same `Client`.
    """

    def __init__(self, message: str, pending_write: str | None = None) -> None:
        super().__init__(message)
        self.pending_write = pending_write


class VersionNotRetainedError(TruckeeError):
    """The requested version was never retained, has expired or was deleted."""


class ForkError(TruckeeError):
    """A child process has used an object that its parent created before a `fork`."""
