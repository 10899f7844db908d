"""The buffer of a read-only file object."""

from __future__ import annotations

import functools
import io
from collections.abc import Callable
from typing import Any

from truckee import _native
from truckee._streams import ReadStream


def make_repeatable(method: Callable[..., Any]) -> Callable[..., Any]:
    """Returns `method` of `io.BufferedReader`, changed to consume no bytes if it fails."""

    @functools.wraps(method)
    def call_method(reader: BufferedStream, *arguments: Any) -> Any:
        # The buffer's lock may belong to a thread of the parent process.
        if reader._stream._is_inherited():
            raise reader._stream._build_fork_error()
        position = reader.tell()
        try:
            return method(reader, *arguments)
        except BaseException:
            if not reader.closed and reader.tell() != position:
                io.BufferedReader.seek(reader, position)
            raise

    return call_method


class BufferedStream(io.BufferedReader):
    """A read that fails can be repeated. The base class drops the bytes that it had consumed."""

    def __init__(self, stream: ReadStream[_native.Reader], buffer_size: int) -> None:
        super().__init__(stream, buffer_size)
        self._stream = stream

    peek = make_repeatable(io.BufferedReader.peek)
    read = make_repeatable(io.BufferedReader.read)
    readinto = make_repeatable(io.BufferedReader.readinto)
    readinto1 = make_repeatable(io.BufferedReader.readinto1)
    readline = make_repeatable(io.BufferedReader.readline)
    readlines = make_repeatable(io.BufferedReader.readlines)
    seek = make_repeatable(io.BufferedReader.seek)
    _read_chunk = make_repeatable(io.BufferedReader.read1)

    @property
    def size(self) -> int:
        return self._stream.size

    def read1(self, size: int = -1, /) -> Any:
        try:
            return self._read_chunk(size)
        except BaseException as error:
            self._stream._record_failed_chunk(error)
            raise

    def close(self) -> None:
        if self._stream._is_inherited():
            self._stream.discard()
        else:
            super().close()
