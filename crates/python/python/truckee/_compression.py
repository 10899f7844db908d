"""The file object of fsspec's `open` for a write with `compression`."""

from __future__ import annotations

import contextlib
import io
from typing import IO, TYPE_CHECKING, Any

from truckee._streams import Stream

if TYPE_CHECKING:
    from typing_extensions import Buffer


class CompressedStream(io.BufferedIOBase):
    """Owns `stream`, which `compressor` writes but does not close.

    Only `close` commits, since compressed data is invalid without its trailer.
    """

    def __init__(self, compressor: IO[bytes], stream: Stream[Any]) -> None:
        self._compressor = compressor
        self._stream, stream._outermost_id = stream, id(self)

    def writable(self) -> bool:
        return True

    def write(self, buffer: Buffer) -> int:
        return self._compressor.write(buffer)

    def tell(self) -> int:
        return self._compressor.tell()

    def close(self) -> None:
        if not self.closed:
            super().close()
            with self._stream, self._stream._defer_commits():
                self._compressor.close()

    def __exit__(
        self, exception_type: object, exception: BaseException | None, traceback: object
    ) -> None:
        self._stream._has_exited = True
        if exception is None:
            self.close()
            return
        try:
            self._stream.__exit__(exception_type, exception, traceback)
        finally:
            # The compressor fails to write its trailer to the closed stream.
            with contextlib.suppress(ValueError):
                self.close()

    def __del__(self) -> None:
        self._stream._finalize_wrapper(self)
