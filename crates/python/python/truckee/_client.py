"""The connection to a grid."""

import contextlib
import os
import weakref

from truckee import _native
from truckee._arguments import convert_timeout
from truckee._file import File
from truckee._path import Path
from truckee.errors import ForkError


def _flush_requests(native: _native.Client) -> None:
    """Sends the roots of acknowledged writes, so that their next reader needs no recovery."""
    with contextlib.suppress(ForkError):
        native.flush_requests()


class Client:
    """A connection to one grid. Share one among the threads of a process.

    `config` is the path of a `client.toml`. The default is `$TRUCKEE_CONFIG`, and then the file in
    the user's configuration directory. `timeout` is how many seconds one step of an operation waits
    for servers, 7 by default.
    """

    def __init__(
        self, config: str | os.PathLike[str] | None = None, *, timeout: float | None = None
    ) -> None:
        if timeout == 0:
            raise ValueError("timeout is 0; expected a positive number of seconds")
        self._native = _native.Client(config, convert_timeout(timeout))
        weakref.finalize(self, _flush_requests, self._native)

    def get_path(self, target: str) -> Path:
        """Parses a capability, `@FILE` or `ALIAS:path/name`. It sends no request."""
        return Path(self, self._native.parse_target(target))

    def open_file(self, target: str) -> File:
        """Opens the existing regular file `target` for range reads and writes."""
        return self.get_path(target).open_file()
