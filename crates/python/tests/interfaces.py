"""Saves through each interface, in two steps, so that a test can act between them."""

import contextlib
import fcntl
import http.client
import os
import pathlib
import re
import subprocess
from collections.abc import Callable, Iterator
from typing import IO, Any

import fsspec

import truckee
from truckee.filesystem import TruckeeFileSystem

# It exceeds a pipe's capacity, so a command that has read it has also found its target.
SAVED_DATA = b"saved" * (1 << 18)

# Finishes a save, and returns `False` if it is refused as a conflict.
Finish = Callable[[], bool]


class Interface:
    def begin_save(self, path: truckee.Path, is_exclusive: bool = False) -> Finish:
        raise NotImplementedError


class Commands(Interface):
    def begin_save(self, path: truckee.Path, is_exclusive: bool = False) -> Finish:
        """A `put` of a name that was free is exclusive."""
        process = subprocess.Popen(["truckee", "put", "-", str(path)], stdin=subprocess.PIPE)
        assert process.stdin is not None
        process.stdin.write(SAVED_DATA)

        def finish_save() -> bool:
            process.communicate(timeout=120)
            return {0: True, 3: False}[process.returncode]

        return finish_save


class Python(Interface):
    def __init__(self) -> None:
        self.client = truckee.Client()

    def open_stream(self, path: truckee.Path, mode: Any) -> IO[bytes]:
        return self.client.get_path(str(path)).open(mode)

    def lock_file(self, path: truckee.Path) -> contextlib.AbstractContextManager[Any]:
        return self.client.open_file(str(path)).lock()

    def begin_save(self, path: truckee.Path, is_exclusive: bool = False) -> Finish:
        stream = self.open_stream(path, "xb" if is_exclusive else "wb")

        def finish_save() -> bool:
            with contextlib.suppress(truckee.ConflictError, FileExistsError):
                with stream:
                    stream.write(SAVED_DATA)
                return True
            return False

        return finish_save


class Fsspec(Python):
    def __init__(self) -> None:
        self.filesystem: TruckeeFileSystem = fsspec.filesystem("truckee", skip_instance_cache=True)
        self.client = self.filesystem.client

    def open_stream(self, path: truckee.Path, mode: Any) -> IO[bytes]:
        return self.filesystem.open(str(path), mode)


class Http(Interface):
    def __init__(self, port: int, authorization: str) -> None:
        self.port, self.authorization = port, authorization

    def begin_save(self, path: truckee.Path, is_exclusive: bool = False) -> Finish:
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=120)
        headers = {"Authorization": self.authorization, "Expect": "100-continue"}
        headers |= {"Content-Length": str(len(SAVED_DATA))}
        headers |= {"If-None-Match": "*"} if is_exclusive else {}
        connection.request("PUT", f"/alias/{str(path).replace(':', '/')}", headers=headers)
        interim_response = b"HTTP/1.1 100 Continue\r\n\r\n"
        assert connection.sock.recv(len(interim_response)) == interim_response

        def finish_save() -> bool:
            with contextlib.closing(connection):
                connection.send(SAVED_DATA)
                status = connection.getresponse().status
            return {201: True, 204: True, 409: False, 412: False}[status]

        return finish_save


class Mount(Interface):
    def __init__(self, directory: pathlib.Path) -> None:
        self.directory = directory

    def get_local_path(self, path: truckee.Path) -> pathlib.Path:
        return self.directory / str(path).removeprefix("studio:")

    @contextlib.contextmanager
    def lock_file(self, path: truckee.Path) -> Iterator[None]:
        descriptor = os.open(self.get_local_path(path), os.O_RDWR)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            yield
        finally:
            with contextlib.suppress(OSError):
                os.close(descriptor)

    def begin_save(self, path: truckee.Path, is_exclusive: bool = False) -> Finish:
        """A write takes the file's lease, which would stop the rival, so it is the second step."""
        local_path = self.get_local_path(path)
        stream = None if is_exclusive else local_path.open("r+b", buffering=0)

        def finish_save() -> bool:
            try:
                with stream or local_path.open("xb") as file:
                    file.write(SAVED_DATA)
            except OSError as error:
                assert re.search("exists|Stale|busy|temporarily", str(error)), error
                return False
            return True

        return finish_save
