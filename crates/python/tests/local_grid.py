"""A grid of real server processes, from the `truckee` command on the PATH."""

import contextlib
import json
import os
import pathlib
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from typing import TypeVar

import truckee

Result = TypeVar("Result")


def retry_in_outage(operation: Callable[[], Result]) -> Result:
    """Repeats `operation`, which is safe to repeat, while the client reconnects."""
    deadline = time.monotonic() + 120
    while True:
        try:
            return operation()
        except (truckee.UnavailableError, truckee.IndeterminateError):
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def wait_for_servers(path: truckee.Path) -> None:
    retry_in_outage(path.exists)


class LocalGrid:
    def __init__(self, directory: pathlib.Path) -> None:
        self.directory = directory
        self.config_path = directory / "client.toml"

    def run_command(self, *arguments: str, data: bytes = b"") -> bytes:
        environment = {
            **os.environ,
            "TRUCKEE_CONFIG": str(self.config_path),
            "TRUCKEE_GRID": str(self.directory),
        }
        result = subprocess.run(
            ["truckee", *arguments], input=data, env=environment, capture_output=True
        )
        assert result.returncode == 0, result.stderr.decode()
        return result.stdout

    def start_servers(self, *options: str) -> None:
        options = options or ("--servers=10",)
        self.run_command("local", "up", str(self.directory), "--no-manager", *options)

    def stop_servers(self) -> None:
        self.run_command("local", "down", str(self.directory))

    @contextlib.contextmanager
    def pause_servers(self, server_count: int) -> Iterator[None]:
        """Each server is in its own rack, and holds a share of every file."""
        status = json.loads(self.run_command("local", "status", str(self.directory), "--json"))
        process_ids = [server["pid"] for server in status["servers"][:server_count]]
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        try:
            yield
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
