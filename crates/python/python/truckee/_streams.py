"""The binary file objects that `Path.open` returns."""

from __future__ import annotations

import contextlib
import copy
import dis
import errno
import functools
import inspect
import io
import itertools
import operator
import os
import sys
import threading
from collections.abc import Iterator
from traceback import walk_stack
from types import FrameType
from typing import TYPE_CHECKING, Any, Generic, TypeVar

from truckee import _native
from truckee._arguments import check_non_negative, convert_to_bytes
from truckee._outcomes import report_discarded_changes, run_steps
from truckee._shutdown import close_wrappers, register_object, unfinished_objects
from truckee.errors import ConflictError, ForkError, IndeterminateError, TruckeeError

if TYPE_CHECKING:
    from typing_extensions import Buffer

    from truckee._path import Path

Source = TypeVar("Source", bound=_native.Reader | _native.Draft | _native.File)
ReadableSource = TypeVar("ReadableSource", bound=_native.Reader | _native.Draft)

# These modules flush their file before they write a trailer, without which its data is invalid.
COMPRESSING_MODULES = frozenset(
    ["gzip", "lz4.frame", "compression.zstd._zstdfile", "backports.zstd._zstdfile", "fsspec.core"]
)

# The `__exit__` methods of these packages flush or close their file also after an exception.
CLOSING_PACKAGES = frozenset(["codecs", "fsspec", "h5py", "pandas", "wave", "zipfile"])

# The attributes that the subclasses of `Stream` set. None of them refers to its stream.
STREAM_ATTRIBUTE_NAMES = frozenset(
    """mode _path _source _process_id _lock _error _is_in_call _defers_commits _library_exception
    _has_exited _is_finalizing _has_written _outermost_id _position _has_lost_data _buffer
    _spill_file _part_offsets _pending_draft _wrapper""".split()  # noqa: SIM905
)


def is_in_chain(candidate: object, exception: BaseException | None) -> bool:
    """Returns whether `exception` is `candidate`, or was raised while that was being handled."""
    while exception is not None and exception is not candidate:
        exception = exception.__context__
    return exception is not None


def get_package_name(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__", "")).partition(".")[0]


def is_cleanup_frame(frame: FrameType, exception: BaseException, is_direct_caller: bool) -> bool:
    """Returns whether `frame` ends the use of a file because of `exception`.

    An `__exit__` of `io` is written in C and has no frame, so the direct caller is whatever calls
    that: a `with` statement, or an `__exit__` of `contextlib`.
    """
    name, package = frame.f_code.co_name, get_package_name(frame)
    if is_direct_caller and dis.opname[frame.f_code.co_code[frame.f_lasti]] == "WITH_EXCEPT_START":
        return True
    if package not in CLOSING_PACKAGES and not (is_direct_caller and package == "contextlib"):
        return False
    if name in ("__exit__", "__aexit__"):
        names, variadic_name, _, values = inspect.getargvalues(frame)
        arguments = [*map(values.get, names), *values.get(variadic_name or "", ())]
        return any(is_in_chain(argument, exception) for argument in arguments)
    # A library can also call it in its own `finally`, as `DataFrame.to_excel` does.
    if name != "close" or exception.__traceback__ is None:
        return False
    handler = exception.__traceback__.tb_frame
    return handler is frame.f_back and get_package_name(handler) == package


def find_library_exception() -> BaseException | None:
    """Returns the exception for which `io`, `contextlib` or a closing package makes the call."""
    if (exception := sys.exc_info()[1]) is None:
        return None
    stack = (frame for frame, _ in walk_stack(sys._getframe()))
    callers = itertools.takewhile(lambda frame: frame.f_code.co_name != "__del__", stack)
    frames = (frame for frame in callers if get_package_name(frame) != __package__)
    for index, frame in enumerate(frames):
        if is_cleanup_frame(frame, exception, is_direct_caller=index == 0):
            return exception
    return None


def is_implicit_flush(caller: FrameType) -> bool:
    """Returns whether a library flushes from `caller` although its data may be incomplete."""
    module = caller.f_globals.get("__name__")
    # `numpy.savez` and others close their archive in a `finally`.
    if module in COMPRESSING_MODULES or (module == "zipfile" and sys.exc_info()[1] is not None):
        return True
    names = (frame.f_code.co_name for frame, _ in walk_stack(caller))
    return get_package_name(caller) in CLOSING_PACKAGES and "__del__" in names


class LateFinalizer:
    """Closes a stream once it is deallocated, which follows the finalizers of all its wrappers.

    The cycle collector finalizes a stream before the wrappers that still buffer its data.
    """

    def __init__(self, stream: Stream[Any]) -> None:
        # A reference to `stream` itself would resurrect it.
        self._stream_type, self._attributes = type(stream), vars(stream)
        register_object(self)

    def __del__(self) -> None:
        attributes, self._attributes = self._attributes, {}
        if attributes:
            stream = self._stream_type.__new__(self._stream_type)
            vars(stream).update(attributes)
            stream._outermost_id = id(stream)
            stream._finalize_wrapper(stream)

    def _finalize_at_shutdown(self, has_hidden_owner: bool) -> None:
        self.__del__()


class Stream(io.RawIOBase, Generic[Source]):
    """Owns a native object until it is closed, or until a commit fails."""

    __slots__ = ("_late_finalizer",)

    # The `id` of the outermost wrapper, which may have buffered data. Only its finalizer
    # commits, since the cycle collector runs the inner ones first.
    _outermost_id: int | None = None

    def __init__(self, path: Path, source: Source, mode: str) -> None:
        self.mode = mode
        self._path = path
        self._source: Source | None = source
        self._process_id = os.getpid()
        self._lock = threading.RLock()
        # The reason why `_source` is `None`, unless that is a `close` or a `discard`.
        self._error: BaseException | None = None
        self._is_in_call = False
        self._defers_commits = False
        # The exception for which a library has ended its `with` block, until a further change.
        self._library_exception: BaseException | None = None
        # Whether an `__exit__` has begun, so that the finalizer follows its failure.
        self._has_exited = False
        self._is_finalizing = False
        self._has_written = False
        self._outermost_id = id(self)
        if self.writable():
            register_object(self)

    def _is_inherited(self) -> bool:
        return self._process_id != os.getpid()

    def _build_fork_error(self) -> ForkError:
        return ForkError(
            f"this file object belongs to process {self._process_id}, and its connections do not "
            f"survive a fork; open the file with a new truckee.Client in process {os.getpid()}"
        )

    @contextlib.contextmanager
    def _lock_stream(self) -> Iterator[None]:
        """Excludes other threads, and refuses a signal handler's call during another call."""
        if self._is_inherited():
            # A thread that holds `_lock` at the fork does not exist in this process.
            self._source, self._error = None, self._build_fork_error()
            yield
            return
        with self._lock:
            if self._is_in_call:
                raise RuntimeError(f"reentrant call inside {self!r}")
            yield

    @contextlib.contextmanager
    def _lock_source(self) -> Iterator[Source]:
        with self._lock_stream():
            if self._source is None:
                # `TextIOWrapper.close` chains its errors, so one instance would form a cycle.
                raise copy.copy(self._error) or ValueError("I/O operation on closed file")
            try:
                self._is_in_call = True
                yield self._source
            finally:
                self._is_in_call = False

    @contextlib.contextmanager
    def _defer_commits(self) -> Iterator[None]:
        """Makes the calling thread's `flush` commit nothing."""
        with self._lock_stream():
            deferred_commits, self._defers_commits = self._defers_commits, True
            try:
                yield
            finally:
                self._defers_commits = deferred_commits

    def seekable(self) -> bool:
        """The constructor of each text wrapper calls it.

        `fsspec.open` has no hook for the class of its wrapper, whose `tell` and `truncate` would
        commit. So that instance becomes a `TextWrapper`.
        """
        caller = sys._getframe().f_back
        if caller is not None and get_package_name(caller) == "fsspec" and self.writable():
            from truckee._text import adopt_fsspec_wrapper

            adopt_fsspec_wrapper(caller.f_locals.get("self"), self)
        return True

    def _has_changes(self, source: Source) -> bool:
        return False

    def _commit_changes(self, source: Source, is_final: bool) -> None:
        """`is_final` says that no write follows."""

    def _run_commit(self, is_final: bool) -> None:
        """A failure discards the changes, since wrappers flush again while they close.

        The object stays open, and repeats the error in every call up to its `close`. A wrapper
        does not close a closed file, so it would hide an error that a library has ignored.
        """
        if not self.writable():
            return
        with self._lock_source() as source:
            try:
                # A signal handler's exception can drop an object between `open` and `with`.
                if self._is_finalizing and not self._has_written and self._has_changes(source):
                    raise TruckeeError(
                        f"the file object of '{self._path}' was neither written nor closed, so "
                        "its truncation or creation is discarded"
                    )
                self._commit_changes(source, is_final)
            except BaseException as error:
                self._source = None
                if isinstance(error, TruckeeError | OSError):
                    self._error = copy.copy(error)
                else:
                    self._error = IndeterminateError(f"indeterminate: {error!r} ended a flush")
                raise

    def flush(self) -> None:
        """Commits the changes, unless a compressor calls it, or a library after an exception."""
        caller = sys._getframe().f_back
        is_implicit = caller is not None and is_implicit_flush(caller)
        with self._lock_stream():
            super().flush()
            if not self._defers_commits:
                self._library_exception = find_library_exception()
                if self._library_exception is None:
                    if not is_implicit:
                        self._run_commit(is_final=False)
                elif self._has_unsaved_changes():
                    try:
                        report_discarded_changes(self._library_exception, self._path)
                    except BaseException:
                        # The library may now skip its `close`, and leave that to the finalizers.
                        self._has_exited = True
                        raise

    def close(self) -> None:
        exception = sys.exc_info()[1]
        if exception is not None and (
            is_in_chain(self._library_exception, exception) or find_library_exception() is not None
        ):
            self.__exit__(None, exception, None)
        else:
            self._finish_changes()

    def _finish_changes(self) -> None:
        with self._lock_stream():
            try:
                if not self.closed:
                    self._run_commit(is_final=True)
            finally:
                self._release_source()

    def _release_source(self) -> None:
        with self._defer_commits():
            self._source = self._library_exception = None
            unfinished_objects.discard(self)
            super().close()

    def discard(self) -> None:
        """Closes the file object without committing the changes since the last `flush`."""
        self._release_source()

    def __exit__(
        self, exception_type: object, exception: BaseException | None, traceback: object
    ) -> None:
        self._has_exited = True
        if exception is None:
            self.close()
            return
        with self._lock_stream():
            has_unsaved_changes = self._has_unsaved_changes()
            self.discard()
        if has_unsaved_changes:
            report_discarded_changes(exception, self._path)

    def _has_unsaved_changes(self) -> bool:
        has_failed = self._error is not None and not self._is_inherited() and not self.closed
        return has_failed or (self._source is not None and self._has_changes(self._source))

    def _finalize_wrapper(self, wrapper: io.IOBase) -> None:
        """Closes `wrapper`, and lets the interpreter print an error that no call has raised."""
        if self.closed or id(wrapper) != self._outermost_id:
            return
        if self._should_finalizer_commit():
            self._is_finalizing = True
            wrapper.close()
        else:
            self._release_source()

    def _finalize_at_shutdown(self, has_hidden_owner: bool) -> None:
        """With `has_hidden_owner`, an extension such as h5py, a thread or a generator uses it."""
        if not self._should_finalizer_commit():
            return
        # A daemon thread that the exit has stopped never releases the lock.
        if has_hidden_owner or not self._lock.acquire(blocking=False):
            if self._is_in_call or self._has_unsaved_changes():
                raise TruckeeError(f"'{self._path}' is still in use, so its change is discarded")
            return
        try:
            self._is_finalizing = True
            with self._defer_commits():
                close_wrappers(self)
            self.close()
        finally:
            self._release_source()
            self._lock.release()

    def _should_finalizer_commit(self) -> bool:
        has_failed = self._source is None or self._library_exception is not None
        return not (has_failed or self._has_exited or self._is_inherited())

    def _dealloc_warn(self, wrapper: object) -> None:
        """The finalizers of the wrappers in `io` call it before they flush and close the stream."""
        self._is_finalizing = True

    def __del__(self) -> None:
        # The interpreter may already have cleared the globals that the other lines need.
        if self.closed:
            return
        # A program's own attribute may refer to the stream, which `LateFinalizer` would then keep.
        can_wait = vars(self).keys() <= STREAM_ATTRIBUTE_NAMES
        is_outermost = self._outermost_id == id(self)
        if can_wait and is_outermost and self.writable() and self._should_finalizer_commit():
            self._late_finalizer = LateFinalizer(self)
        else:
            self._finalize_wrapper(self)


class ReadStream(Stream[ReadableSource]):
    """Reads one version."""

    _position = 0
    _has_lost_data = False

    def readable(self) -> bool:
        return True

    @property
    def size(self) -> int:
        with self._lock_source() as source:
            return source.get_size()

    def tell(self) -> int:
        """It takes no lock, because a buffered reader calls it before each read."""
        if self._source is None or self._is_in_call:
            return self.seek(0, io.SEEK_CUR)
        return self._position

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        with self._lock_source() as source:
            origins = {io.SEEK_SET: 0, io.SEEK_CUR: self._position, io.SEEK_END: source.get_size()}
            if whence not in origins:
                raise ValueError(f"whence is {whence}; expected 0, 1 or 2")
            position = origins[whence] + operator.index(offset)
            if position < 0:
                raise OSError(errno.EINVAL, f"the position {position} is negative")
            self._position = position
            self._has_lost_data &= whence == io.SEEK_CUR
            return position

    def read(self, size: int | None = -1) -> bytes:
        with self._lock_source() as source:
            if self._has_lost_data:
                raise TruckeeError("a failed read has lost buffered text; seek, or open the file")
            length = sys.maxsize if size is None or size < 0 else size
            data = source.read_range(self._position, length)
            self._position += len(data)
            return data

    def _record_failed_chunk(self, error: BaseException) -> None:
        """Follows a failure of `read1`, at which a text wrapper drops its partial result."""
        self._has_lost_data |= not isinstance(error, ConflictError)

    def read1(self, size: int = -1) -> bytes:
        try:
            return self.read(size)
        except BaseException as error:
            self._record_failed_chunk(error)
            raise

    def readall(self) -> bytes:
        return self.read()

    def readinto(self, buffer: Buffer) -> int:
        view = memoryview(buffer).cast("B")
        data = self.read(len(view))
        view[: len(data)] = data
        return len(data)

    @contextlib.contextmanager
    def _restore_position_on_error(self) -> Iterator[None]:
        position = self._position
        try:
            yield
        except BaseException:
            self._position = position
            raise

    def readline(self, size: int | None = -1) -> bytes:
        with self._lock_stream(), self._restore_position_on_error():
            return super().readline(size)

    def readlines(self, hint: int = -1) -> list[bytes]:
        with self._lock_stream(), self._restore_position_on_error():
            return super().readlines(hint)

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
            self._record_change()
            self._position += len(data)
        return len(data)

    def truncate(self, size: int | None = None) -> int:
        size = self._position if size is None else check_non_negative("size", size)
        with self._lock_source() as source:
            source.set_size(size)
            self._record_change()
        return size

    def _record_change(self) -> None:
        self._has_written = True
        if self._library_exception is not None:
            self._library_exception = find_library_exception()

    def _has_changes(self, source: _native.Draft) -> bool:
        return source.has_changes()

    def _commit_changes(self, source: _native.Draft, is_final: bool) -> None:
        if is_final:
            source.mark_size_final()
        source.commit_changes()


class AppendStream(Stream[_native.File]):
    """Buffers whole writes, and adds them at the end that the file has when they commit."""

    def __init__(self, path: Path, source: _native.File, mode: str) -> None:
        super().__init__(path, source, mode)
        self._buffer = bytearray()
        # The bytes before `_buffer`, and the boundaries of their parts. Each part fits one edit.
        self._spill_file: _native.AppendBuffer | None = None
        self._part_offsets = [0]

    def writable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        """Returns the end of the file, which is the only position.

        A text file needs it, to write a byte order mark only at the start.
        """
        with self._lock_source() as source:
            return int(source.get_status()["size"]) + self._part_offsets[-1] + len(self._buffer)

    def write(self, buffer: Buffer) -> int:
        data = convert_to_bytes(buffer)
        if len(data) > _native.MAX_EDIT_BYTES:
            message = f"an append has {len(data)} bytes, over the limit of {_native.MAX_EDIT_BYTES}"
            raise OSError(errno.EFBIG, message)
        with self._lock_source():
            if len(self._buffer) + len(data) > _native.MAX_EDIT_BYTES:
                self._spill_buffer()
            self._has_written = True
            self._buffer += data
        return len(data)

    def _spill_buffer(self) -> _native.AppendBuffer:
        self._spill_file = self._spill_file or _native.AppendBuffer()
        if self._buffer:
            self._spill_file.replace_tail(self._part_offsets[-1], bytes(self._buffer))
            offsets = [*self._part_offsets, self._part_offsets[-1] + len(self._buffer)]
            self._part_offsets, self._buffer = offsets, bytearray()
        return self._spill_file

    def _has_changes(self, source: _native.File) -> bool:
        return bool(self._buffer or self._part_offsets[-1])

    def _commit_changes(self, source: _native.File, is_final: bool) -> None:
        if self._part_offsets[-1]:
            self._commit_spill_file(source, self._spill_buffer())
            self._spill_file, self._part_offsets = None, [0]
        elif self._buffer:
            source.append_data(bytes(self._buffer), (None, True))
            self._buffer.clear()

    def _commit_spill_file(self, source: _native.File, spill_file: _native.AppendBuffer) -> None:
        def append_part(start: int, end: int) -> None:
            source.append_data(spill_file.read_range(start, end), (None, True))

        try:
            spill_file.append_to_file(source)
        except ConflictError:
            # An upload is encrypted for its offset, so a steady appender would defeat every retry.
            parts = itertools.pairwise(self._part_offsets)
            run_steps([functools.partial(append_part, *part) for part in parts])
