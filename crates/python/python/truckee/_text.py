"""Text file objects."""

from __future__ import annotations

import contextlib
import io
from typing import Any, BinaryIO, cast

from truckee._streams import Stream
from truckee.errors import TruckeeError


class TextWrapper(io.TextIOWrapper):
    """Only `flush` and `close` commit. The base class also flushes at each change of position.

    `buffer` is `stream`, or a wrapper that closes it.
    """

    _stream: Stream[Any] | None = None

    def __init__(self, stream: Stream[Any], buffer: Any, **options: Any) -> None:
        super().__init__(buffer, **options)
        self._stream, stream._outermost_id = stream, id(self)

    def _defer_commits(self) -> contextlib.AbstractContextManager[None]:
        return contextlib.nullcontext() if self._stream is None else self._stream._defer_commits()

    def tell(self) -> int:
        with self._defer_commits():
            return super().tell()

    def seek(self, cookie: int, whence: int = io.SEEK_SET, /) -> int:
        with self._defer_commits():
            return super().seek(cookie, whence)

    def truncate(self, size: int | None = None, /) -> int:
        with self._defer_commits():
            return super().truncate(size)

    def reconfigure(self, **options: Any) -> None:
        with self._defer_commits():
            super().reconfigure(**options)

    def detach(self) -> BinaryIO:
        with self._defer_commits():
            buffer = super().detach()
        if self._stream is not None:
            self._stream._outermost_id, self._stream = id(buffer), None
        return cast(BinaryIO, buffer)

    def close(self) -> None:
        with self._defer_commits():
            if self._stream is not None and not self.closed:
                try:
                    self.flush()
                except BaseException:
                    # The base class would close the stream, which commits it without the text.
                    self._stream.discard()
                    raise
            super().close()

    def __del__(self) -> None:
        if self._stream is not None:
            self._stream._finalize_wrapper(self)

    def __exit__(
        self, exception_type: object, exception: BaseException | None, traceback: object
    ) -> None:
        """Discards the changes after an exception, as a binary file object does."""
        if self._stream is not None:
            self._stream._has_exited = True
        if exception is None or self._stream is None:
            self.close()
            return
        # The stream must know whether it discards any text.
        with self._defer_commits(), contextlib.suppress(TruckeeError, OSError, ValueError):
            self.flush()
        self._stream.__exit__(exception_type, exception, traceback)


def adopt_fsspec_wrapper(wrapper: Any, stream: Stream[Any]) -> None:
    """Makes `wrapper` a `TextWrapper`, if it is fsspec's text wrapper directly around `stream`."""
    is_fsspec_wrapper = type(wrapper).__name__ == "PickleableTextIOWrapper"
    if is_fsspec_wrapper and getattr(wrapper, "args", [None])[0] is stream:
        wrapper.__class__ = TextWrapper
        wrapper._stream, stream._outermost_id = stream, id(wrapper)
