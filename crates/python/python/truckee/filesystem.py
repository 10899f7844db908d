"""The fsspec file system for `truckee://ALIAS/path/name`."""

from __future__ import annotations

import datetime
import io
import os
import posixpath
import re
import shutil
from pathlib import PurePosixPath
from typing import IO, Any, cast

from fsspec import AbstractFileSystem
from fsspec.compression import compr
from fsspec.core import get_compression, has_magic

from truckee._client import Client
from truckee._compression import CompressedStream
from truckee._path import BinaryMode, Path
from truckee._records import Status
from truckee._streams import WriteStream

COPY_CHUNK_BYTES = 4 << 20


class TransactionStream(WriteStream):
    """Keeps its changes until an fsspec transaction calls `commit`."""

    def flush(self) -> None:
        io.RawIOBase.flush(self)

    def close(self) -> None:
        io.RawIOBase.close(self)

    def commit(self) -> None:
        draft, self._source = self._source, None
        if draft is not None:
            draft.commit_changes()


def build_info(name: str, status: Status) -> dict[str, Any]:
    return {
        "name": name,
        "size": status.size,
        "type": "link" if status.kind == "symlink" else status.kind,
        "mode": status.mode,
        "mtime": status.modification_time,
        "version": status.version,
    }


def list_ancestors(path: str) -> list[str]:
    return [str(ancestor) for ancestor in PurePosixPath(path).parents]


def check_renames(renames: list[tuple[str, str]]) -> None:
    """Raises `ValueError` if a rename would replace another one's source or destination."""
    used_paths = {source for source, _ in renames}
    for source, destination in renames:
        name = destination.partition("/")[2]  # The first name can be a capability.
        if source in list_ancestors(destination):
            raise ValueError(f"the destination {name!r} is inside its source")
        if source != destination and destination in used_paths:
            raise ValueError(f"the destination {name!r} is also another source or destination")
        used_paths.add(destination)


class TruckeeFileSystem(AbstractFileSystem):  # type: ignore[misc]
    """A grid as an fsspec file system. The first name of a path is an alias or a capability.

    `config` and `timeout` are those of `truckee.Client`. It caches no listing.
    """

    protocol = "truckee"

    def __init__(
        self,
        config: str | os.PathLike[str] | None = None,
        timeout: float | None = None,
        **options: Any,
    ) -> None:
        super().__init__(**options)
        self.client = Client(config, timeout=timeout)

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        """Also accepts the commands' form, `ALIAS:path/name`."""
        if isinstance(path, list):
            return [cls._strip_protocol(item) for item in path]
        return re.sub(r"^([^/:]+):/*", r"\1/", super()._strip_protocol(path)).rstrip("/")

    def get_path(self, path: str) -> Path:
        """Returns the `truckee.Path` of `path`, for range writes, locks and versions."""
        origin, _, relative_path = self._strip_protocol(path).partition("/")
        return self.client.get_path(f"{origin}:{relative_path}")

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        return build_info(self._strip_protocol(path), self.get_path(path).stat())

    def ls(self, path: str, detail: bool = True, **options: Any) -> list[Any]:
        prefix, directory = self._strip_protocol(path), self.get_path(path)
        try:
            if not detail:
                return [f"{prefix}/{child.name}" for child in directory.iterdir()]
            statuses = directory.list_statuses()
        except NotADirectoryError:
            info = self.info(path)
            return [info if detail else info["name"]]
        return [build_info(f"{prefix}/{name}", status) for name, status in statuses.items()]

    # The base class answers these three with False after any error, an outage included.
    def exists(self, path: str, **options: Any) -> bool:
        return self.get_path(path).exists()

    def isfile(self, path: str) -> bool:
        return self.get_path(path).is_file()

    def isdir(self, path: str) -> bool:
        return self.get_path(path).is_dir()

    def modified(self, path: str) -> datetime.datetime:
        return datetime.datetime.fromtimestamp(self.info(path)["mtime"], datetime.timezone.utc)

    def mkdir(self, path: str, create_parents: bool = True, **options: Any) -> None:
        self.get_path(path).mkdir(parents=create_parents)

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        self.get_path(path).mkdir(parents=True, exist_ok=exist_ok)

    def rmdir(self, path: str) -> None:
        self.get_path(path).rmdir()

    def rm_file(self, path: str) -> None:
        """The base class also calls it for each directory that it has emptied."""
        try:
            self.get_path(path).unlink()
        except IsADirectoryError:
            self.rmdir(path)

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        """A recursive removal of one directory is atomic, and leaves one entry in the trash."""
        if recursive and maxdepth is None and isinstance(path, str) and not has_magic(path):
            self.get_path(path).remove_tree()
        else:
            super().rm(path, recursive=recursive, maxdepth=maxdepth)

    def mv(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """Renames each source atomically, one at a time. It copies nothing."""
        if isinstance(path1, list) and isinstance(path2, list):
            sources, destinations = self._strip_protocol(path1), self._strip_protocol(path2)
            renames = list(zip(sources, destinations, strict=True))
        elif isinstance(path1, list) or has_magic(str(path1)):
            renames = self._plan_renames(path1, self._strip_protocol(path2), recursive, maxdepth)
        else:
            source, destination = self._strip_protocol([path1, path2])
            if source != destination and (str(path2).endswith("/") or self.isdir(destination)):
                destination += f"/{self.get_path(source).name}"
            renames = [(source, destination)]
        check_renames(renames)
        if maxdepth is not None and any(self.isdir(source) for source, _ in renames):
            raise ValueError(f"maxdepth is {maxdepth}, but mv renames a directory as a whole")
        for source, destination in renames:
            self.get_path(destination).parent.mkdir(parents=True, exist_ok=True)
            self.get_path(source).replace(self.get_path(destination))

    def _plan_renames(
        self, patterns: Any, directory: str, recursive: bool, maxdepth: int | None
    ) -> list[tuple[str, str]]:
        """Pairs each match of `patterns` with its destination in `directory`.

        As in `copy`, a list is flattened, and one pattern keeps its matches' relative paths.
        """
        is_list = isinstance(patterns, list)
        matches = set(self.expand_path(patterns, maxdepth=maxdepth)) - {directory}
        if not is_list:
            if (pattern := self._strip_protocol(patterns)).endswith("/**"):
                matches.discard(posixpath.dirname(pattern))
            matches = {match for match in matches if recursive or not self.isdir(match)}
        sources = sorted(match for match in matches if matches.isdisjoint(list_ancestors(match)))
        parents = [posixpath.dirname(source) for source in sources]
        if sources and not is_list:
            parents = [posixpath.commonpath(parents)] * len(sources)
        return [
            (source, f"{directory}/{PurePosixPath(source).relative_to(parent)}")
            for source, parent in zip(sources, parents, strict=True)
        ]

    def cp_file(self, path1: str, path2: str, **options: Any) -> None:
        source, destination = self.get_path(path1), self.get_path(path2)
        if source.is_dir():
            destination.mkdir(parents=True, exist_ok=True)
            return
        with source.open("rb", pin=True) as reader, self.open(path2, "wb") as writer:
            shutil.copyfileobj(reader, writer, COPY_CHUNK_BYTES)

    def cat_file(self, path: str, *arguments: Any, **options: Any) -> bytes:
        return cast(bytes, super().cat_file(path, *arguments, **{"pin": True, **options}))

    def get_file(self, rpath: str, *arguments: Any, **options: Any) -> None:
        super().get_file(rpath, *arguments, **{"pin": True, **options})

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: dict[str, Any] | None = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        """Closing a compressed file commits it. The base class leaves that to the finalizer."""
        compression = get_compression(self._strip_protocol(path), compression)
        # For a text mode, the base class calls this method again with the binary mode.
        if compression is None or "r" in mode or "b" not in mode:
            return super().open(path, mode, block_size, cache_options, compression, **options)
        stream = super().open(path, mode, block_size, cache_options, **options)
        try:
            return CompressedStream(compr[compression](stream, mode=mode[0]), stream)
        except BaseException:
            stream.discard()
            raise

    def _open(
        self,
        path: str,
        mode: BinaryMode = "rb",
        block_size: int | None = None,
        autocommit: bool = True,
        version: int | None = None,
        pin: bool = False,
        **options: Any,
    ) -> IO[bytes] | TransactionStream:
        grid_path = self.get_path(path)
        if "r" not in mode and grid_path.name:
            grid_path.parent.mkdir(parents=True, exist_ok=True)
        if autocommit or mode == "rb":
            return grid_path.open(mode, block_size or -1, version=version, pin=pin)
        if mode[0] not in "wx":
            raise ValueError(f"mode is {mode!r}, but a transaction needs 'rb', 'wb' or 'xb'")
        draft = grid_path._native.open_draft("x" not in mode, True)
        return TransactionStream(self.client, draft, mode)
