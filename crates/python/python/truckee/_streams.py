"""The binary and text file objects that `Path.open` returns."""

from __future__ import annotations

import contextlib
import copy
import errno
import io
import operator
import sys
import threading
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any, Generic, TypeVar

from truckee import _native
from truckee._arguments import check_non_negative, convert_to_bytes

if TYPE_CHECKING:
    from typing_extensions import Buffer

    from truckee._client import Client

Source = TypeVar("Source", bound=_native.Reader | _native.Draft | _native.File)
ReadableSource = TypeVar("ReadableSource", bound=_native.Reader | _native.Draft)


class Stream(io.RawIOBase, Generic[Source]):
    """Owns a native object until it is closed."""

    def __init__(self, client: Client, source: Source, mode: str) -> None:
        self.mode = mode
        self._client = client
        self._source: Source | None = source
        self._lock = threading.RLock()
        self._commit_error: BaseException | None = None
        self._is_in_call = False

    def _check_reentrancy(self) -> None:
        """Refuses a signal handler's call during another call. The caller has `_lock`."""
        if self._is_in_call:
            raise RuntimeError(f"reentrant call inside {self!r}")

    @contextlib.contextmanager
    def _lock_source(self) -> Iterator[Source]:
        with self._lock:
            self._check_reentrancy()
            if self._source is None:
                # `TextIOWrapper.close` chains its errors, so one instance would form a cycle.
                raise copy.copy(self._commit_error) or ValueError("I/O operation on closed file")
            try:
                self._is_in_call = True
                yield self._source
            finally:
                self._is_in_call = False

    def _commit_changes(self) -> None:
        """A read-only file object has none."""

    def flush(self) -> None:
        """Commits the changes. A failure closes the file object.

        Wrappers flush again while they close, which must not apply a refused write. They also write
        trailers, so later writes repeat the error: a `ValueError` would hide the outcome.
        """
        with self._lock:
            self._check_reentrancy()
            super().flush()
            try:
                if self._source is not None:
                    self._commit_changes()
            except BaseException as error:
                self._commit_error = error
                self.discard()
                raise

    def close(self) -> None:
        with self._lock:
            self._check_reentrancy()
            try:
                super().close()
            finally:
                self._source = None

    def discard(self) -> None:
        """Closes the file object without committing the changes since the last `flush`."""
        with self._lock:
            self._check_reentrancy()
            self._source = None
            self.close()

    def __exit__(self, exception_type: type[BaseException] | None, *details: Any) -> None:
        if exception_type is None:
            self.close()
        else:
            self.discard()


class ReadStream(Stream[ReadableSource]):
    """Reads one version."""

    _position = 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    @property
    def size(self) -> int:
        with self._lock_source() as source:
            return source.get_size()

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        with self._lock:
            origins = {io.SEEK_SET: 0, io.SEEK_CUR: self._position, io.SEEK_END: self.size}
            if whence not in origins:
                raise ValueError(f"whence is {whence}; expected 0, 1 or 2")
            position = origins[whence] + operator.index(offset)
            if position < 0:
                raise OSError(errno.EINVAL, f"the position {position} is negative")
            self._position = position
            return position

    def read(self, size: int | None = -1) -> bytes:
        with self._lock_source() as source:
            length = sys.maxsize if size is None or size < 0 else size
            data = source.read_range(self._position, length)
            self._position += len(data)
            return data

    def readall(self) -> bytes:
        return self.read()

    def readinto(self, buffer: Buffer) -> int:
        view = memoryview(buffer).cast("B")
        data = self.read(len(view))
        view[: len(data)] = data
        return len(data)

    def peek(self, size: int = 0) -> bytes:
        """Returns the next bytes. Without it, `readline` takes a round trip for each byte."""
        with self._lock_source() as source:
            return source.read_range(self._position, max(size, io.DEFAULT_BUFFER_SIZE))


class WriteStream(ReadStream[_native.Draft]):
    """Collects changes, which `flush` and `close` commit as one version."""

    def writable(self) -> bool:
        return True

    def write(self, buffer: Buffer) -> int:
        data = convert_to_bytes(buffer)
        with self._lock_source() as source:
            source.write_data(self._position, data)
            self._position += len(data)
        return len(data)

    def truncate(self, size: int | None = None) -> int:
        size = self._position if size is None else check_non_negative("size", size)
        with self._lock_source() as source:
            source.set_size(size)
        return size

    def _commit_changes(self) -> None:
        with self._lock_source() as source:
            source.commit_changes()


class AppendStream(Stream[_native.File]):
    """Buffers whole writes, and adds them at the end that the file has when they commit."""

    def __init__(self, client: Client, source: _native.File, mode: str) -> None:
        super().__init__(client, source, mode)
        self._buffer = bytearray()

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        """A text file needs the position, to write a byte order mark only at the start."""
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        """Returns the end of the file, which is the only position."""
        with self._lock_source() as source:
            return int(source.get_status()["size"]) + len(self._buffer)

    def write(self, buffer: Buffer) -> int:
        data = convert_to_bytes(buffer)
        if len(data) > _native.MAX_EDIT_BYTES:
            message = f"an append has {len(data)} bytes, over the limit of {_native.MAX_EDIT_BYTES}"
            raise OSError(errno.EFBIG, message)
        with self._lock:
            if len(self._buffer) + len(data) > _native.MAX_EDIT_BYTES:
                self.flush()
            with self._lock_source():
                self._buffer += data
        return len(data)

    def _commit_changes(self) -> None:
        with self._lock_source() as source:
            if self._buffer:
                source.append_data(bytes(self._buffer), (None, True))
                self._buffer.clear()


class TextStream(io.TextIOWrapper):
    """Discards its changes if its `with` block raises, as a binary file object does."""

    def __exit__(self, exception_type: type[BaseException] | None, *details: Any) -> None:
        if exception_type is not None and isinstance(self.buffer, Stream):
            self.buffer.discard()
        self.close()
