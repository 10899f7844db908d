"""fsspec's transactions, which defer their files and then commit them one at a time."""

from __future__ import annotations

import collections
import io
import weakref
from typing import Any

from fsspec.transaction import Transaction

from truckee import _native
from truckee._outcomes import report_discarded_changes, run_steps
from truckee._path import Path
from truckee._streams import WriteStream


class TransactionStream(WriteStream):
    """Keeps its changes until `commit`. If it is still open then, it becomes an ordinary file."""

    def __init__(self, path: Path, draft: _native.Draft, mode: str) -> None:
        super().__init__(path, draft, mode)
        self._defers_commits = True
        self._pending_draft: _native.Draft | None = draft
        # The text or compressing wrapper from the file system's `open`, which may buffer data.
        self._wrapper: weakref.ref[io.IOBase] | None = None

    def _finish_changes(self) -> None:
        if self._pending_draft:
            self._release_source()
        else:
            super()._finish_changes()

    def discard(self) -> None:
        self._pending_draft = None
        super().discard()

    def commit(self) -> bool:
        """Returns `False` if the file is already committed or discarded."""
        if (draft := self._pending_draft) is None:
            return False
        if self._wrapper is not None and (wrapper := self._wrapper()) is not None:
            wrapper.close()
        self._pending_draft, self._defers_commits = None, False
        if self.closed:
            self._commit_changes(draft, is_final=True)
        else:
            self.flush()
        return True


class FileTransaction(Transaction):  # type: ignore[misc]
    files: collections.deque[TransactionStream]

    def list_pending_streams(self) -> list[TransactionStream]:
        return [stream for stream in self.files if stream._pending_draft]

    def open_stream(self, path: Path, mode: str) -> TransactionStream:
        """The new stream will replace earlier ones of `path`, so it inherits their mode `x`."""
        modes = [stream.mode for stream in self.list_pending_streams() if stream._path == path]
        if modes and "x" in mode:
            raise FileExistsError(f"the transaction has already written '{path}'")
        mode = modes[-1] if modes else mode
        return TransactionStream(path, path._native.open_draft("x" not in mode, True), mode)

    def complete(self, commit: bool = True) -> None:
        last_streams = {stream._path: stream for stream in self.list_pending_streams()}
        try:
            if commit:
                run_steps([stream.commit for stream in last_streams.values()])
        finally:
            self.files = collections.deque(self.list_pending_streams())
            super().complete(commit=False)

    def __exit__(self, exception_type: Any, exception: Any, traceback: Any) -> None:
        streams = self.list_pending_streams()
        super().__exit__(exception_type, exception, traceback)
        if exception is not None and streams:
            report_discarded_changes(exception, streams[0]._path)
