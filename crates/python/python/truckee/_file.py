"""Range reads, atomic writes, locks and versions."""

from __future__ import annotations

from collections.abc import Iterable
from typing import TYPE_CHECKING

from truckee import _native
from truckee._arguments import check_non_negative, convert_timeout, convert_to_bytes
from truckee._records import LockHolder, ReadResult, RetainedVersion, Status

if TYPE_CHECKING:
    from typing_extensions import Buffer

    from truckee._client import Client


class Lock:
    """A lock on a whole file. Leaving its `with` block releases it."""

    def __init__(self, client: Client, native: _native.Lock) -> None:
        self._client = client
        self._native = native

    def is_held(self) -> bool:
        """Asks the servers whether the lock has been neither released, broken nor lost."""
        return self._native.is_held()

    def release(self) -> None:
        """Releases the lock. A second call does nothing."""
        self._native.release_lock()

    def __enter__(self) -> Lock:
        return self

    def __exit__(self, *exception: object) -> None:
        self.release()


class File:
    """A regular file. It stays the same file after a rename, and threads may share it.

    Each write is atomic and durable, and returns its version. With `if_version`, it raises
    `ConflictError` unless that is the file's version. Without, it raises that only if another
    client wins a race for the next version, and `retry=True` then applies it to the winner's.
    Only concurrent writes of disjoint ranges may return the same version.
    """

    def __init__(self, client: Client, native: _native.File) -> None:
        self._client = client
        self._native = native

    def stat(self) -> Status:
        """Returns the attributes of the latest version."""
        return Status(**self._native.get_status())

    def expose_capability(self) -> str:
        """Returns the capability, which is the file's name and its secret key."""
        return self._native.expose_capability()

    def read(self, offset: int, length: int) -> bytes:
        """Returns up to `length` bytes of the latest version, cut at the end of the file."""
        return self._native.read_bytes(
            check_non_negative("offset", offset), check_non_negative("length", length)
        )

    def read_with_version(self, offset: int, length: int) -> ReadResult:
        """Like `read`, and also returns the version, for a conditional write."""
        check_non_negative("offset", offset)
        return ReadResult(*self._native.read_range(offset, check_non_negative("length", length)))

    def write(
        self, offset: int, data: Buffer, *, if_version: int | None = None, retry: bool = False
    ) -> int:
        """Writes `data` at `offset`, and extends the file if needed."""
        return self.write_ranges([(offset, data)], if_version=if_version, retry=retry)

    def write_ranges(
        self,
        ranges: Iterable[tuple[int, Buffer]],
        *,
        size: int | None = None,
        if_version: int | None = None,
        retry: bool = False,
    ) -> int:
        """Writes each `(offset, data)` in order and then sets `size`, all in one version."""
        if size is not None:
            check_non_negative("size", size)
        native_ranges = [
            (check_non_negative("offset", offset), convert_to_bytes(data))
            for offset, data in ranges
        ]
        return self._native.write_ranges(native_ranges, size, (if_version, retry))

    def append(self, data: Buffer, *, if_version: int | None = None, retry: bool = True) -> int:
        """Writes `data` at the end of the file."""
        return self._native.append_data(convert_to_bytes(data), (if_version, retry))

    def truncate(self, size: int, *, if_version: int | None = None, retry: bool = False) -> int:
        """Shrinks the file to `size`, or extends it with zeros that take no space."""
        return self.write_ranges([], size=size, if_version=if_version, retry=retry)

    def resolve_write(self, pending_write: str) -> bool:
        """Returns whether the write of an `IndeterminateError` is applied. The answer is final."""
        return self._native.resolve_write(pending_write)

    def lock(self, *, shared: bool = False, timeout: float | None = None) -> Lock:
        """Locks the file against writes of other clients and threads, and conflicting locks.

        It raises `LockedError` after `timeout` seconds. It is not reentrant.
        """
        return Lock(self._client, self._native.acquire_lock(shared, convert_timeout(timeout)))

    def list_lock_holders(self) -> list[LockHolder]:
        """Returns the clients that have a lock on the file."""
        return [LockHolder(**fields) for fields in self._native.list_lock_holders()]

    def break_locks(self) -> None:
        """Ends every client's lock on the file, and waits 13 s for the holders' last changes."""
        self._native.break_locks()

    def list_versions(self) -> list[RetainedVersion]:
        """Returns the retained versions, newest first. `Path.open` reads them."""
        return [RetainedVersion(**fields) for fields in self._native.list_versions()]

    def keep_version(self, name: str) -> int:
        """Retains the current version under `name` until it is deleted, and returns its number."""
        return self._native.keep_version(name)

    def restore_version(self, version: int, *, if_version: int | None = None) -> int:
        """Makes the contents of `version` a new version, and retains those that it replaces."""
        return self._native.restore_version(version, (if_version, False))

    def delete_version(self, version: int) -> None:
        """Frees the retained `version`."""
        self._native.delete_version(version)

    def delete_all_versions(self) -> None:
        """Frees every retained version. The latest contents stay."""
        self._native.delete_all_versions()
