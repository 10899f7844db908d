"""The fsspec file system for `truckee://ALIAS/path/name`."""

from __future__ import annotations

import datetime
import errno
import functools
import os
import posixpath
import re
import shutil
import weakref
from pathlib import PurePosixPath
from typing import IO, Any, cast

from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.compression import compr
from fsspec.core import get_compression, has_magic
from fsspec.implementations.local import make_path_posix
from fsspec.utils import other_paths, stringify_path

from truckee._client import Client
from truckee._compression import CompressedStream
from truckee._outcomes import run_steps
from truckee._path import BinaryMode, Path
from truckee._patterns import LiteralNameFileSystem, LocalSourceFileSystem
from truckee._records import Status
from truckee._text import TextWrapper
from truckee._transaction import FileTransaction, TransactionStream

COPY_CHUNK_BYTES = 4 << 20
TEXT_OPTIONS = ("encoding", "errors", "newline")


def build_info(name: str, status: Status, follow_links: bool = True) -> dict[str, Any]:
    """fsspec's walks enter each entry of the type `directory`."""
    is_directory_link = status.kind == "directory" and status.is_link
    has_link_type = status.kind == "symlink" or (is_directory_link and not follow_links)
    return {
        "name": name,
        "size": status.size,
        "type": "link" if has_link_type else status.kind,
        "islink": status.is_link or status.kind == "symlink",
        "mode": status.mode,
        "mtime": status.modification_time,
        "version": status.version,
    }


def list_ancestors(path: str) -> list[str]:
    return [str(ancestor) for ancestor in PurePosixPath(path).parents]


def select_topmost(paths: set[str]) -> list[str]:
    return sorted(path for path in paths if paths.isdisjoint(list_ancestors(path)))


def is_creation(mode: str) -> bool:
    if mode not in ("create", "overwrite"):
        raise ValueError(f"mode is {mode!r}; expected 'create' or 'overwrite'")
    return mode == "create"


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


class TruckeeFileSystem(LiteralNameFileSystem):
    """A grid as an fsspec file system. The first name of a path is an alias or a capability.

    `config` and `timeout` are those of `truckee.Client`. `version` and `pin` are the defaults of
    `open`, since `fsspec.open` passes its options here. It caches no listing.
    """

    protocol = "truckee"
    transaction_type = FileTransaction

    def __init__(
        self,
        config: str | os.PathLike[str] | None = None,
        timeout: float | None = None,
        version: int | None = None,
        pin: bool = False,
        **options: Any,
    ) -> None:
        super().__init__(**options)
        self._version, self._pin = version, pin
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

    def info(self, path: str, version: int | None = None, **options: Any) -> dict[str, Any]:
        info = build_info(self._strip_protocol(path), self.get_path(path).stat())
        version = self._version if version is None else version
        if version is not None and info["type"] == "file":
            with self.get_path(path).open("rb", 0, version=version) as stream:
                info.update(size=stream.seek(0, os.SEEK_END), version=version)
        return info

    def ls(
        self, path: str, detail: bool = True, follow_links: bool = True, **options: Any
    ) -> list[Any]:
        prefix, directory = self._strip_protocol(path), self.get_path(path)
        try:
            if not detail:
                return [f"{prefix}/{child.name}" for child in directory.iterdir()]
            statuses = directory.list_statuses()
        except NotADirectoryError:
            info = self.info(path)
            return [info if detail else info["name"]]
        return [
            build_info(f"{prefix}/{name}", status, follow_links)
            for name, status in statuses.items()
        ]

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
        """A recursive removal of each match is atomic. No wildcard or recursion enters a link."""
        if recursive and maxdepth is None:
            matches = select_topmost(set(self.expand_path(path, follow_links=False)))
            if not run_steps([functools.partial(self._remove_tree, match) for match in matches]):
                raise FileNotFoundError(
                    errno.ENOENT, f"'{self.get_path(matches[0])}' does not exist"
                )
            return
        matches = self.expand_path(path, recursive, maxdepth, follow_links=False)
        # A walk lists its root, even if that is a link.
        parents = {posixpath.dirname(match) for match in matches}.intersection(matches)
        links = {parent for parent in parents if self.get_path(parent).stat().is_link}
        matches = [match for match in matches if links.isdisjoint(list_ancestors(match))]
        run_steps([functools.partial(self.rm_file, match) for match in reversed(matches)])

    def _remove_tree(self, path: str) -> bool:
        """Returns `False` if `path` is missing."""
        try:
            self.get_path(path).remove_tree()
        except FileNotFoundError:
            return False
        return True

    def mv(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """Renames each source atomically, one at a time. It copies nothing."""
        if options.get("version", self._version) is not None:
            raise ValueError("mv renames a file with all its versions; use copy with version")
        if isinstance(path1, list) and isinstance(path2, list):
            sources, destinations = self._strip_protocol(path1), self._strip_protocol(path2)
            renames = list(zip(sources, destinations, strict=True))
        elif isinstance(path1, list) or (has_magic(str(path1)) and not self.exists(path1)):
            renames = self._plan_renames(path1, self._strip_protocol(path2), recursive, maxdepth)
        else:
            source, destination = self._strip_protocol([path1, path2])
            if source != destination and (str(path2).endswith("/") or self.isdir(destination)):
                destination += f"/{self.get_path(source).name}"
            renames = [(source, destination)]
        check_renames(renames)
        if maxdepth is not None and any(self.isdir(source) for source, _ in renames):
            raise ValueError(f"maxdepth is {maxdepth}, but mv renames a directory as a whole")
        run_steps([functools.partial(self._rename_entry, *rename) for rename in renames])

    def _rename_entry(self, source: str, destination: str) -> None:
        self.get_path(destination).parent.mkdir(parents=True, exist_ok=True)
        self.get_path(source).replace(self.get_path(destination))

    def _plan_renames(
        self, patterns: Any, directory: str, recursive: bool, maxdepth: int | None
    ) -> list[tuple[str, str]]:
        """Pairs each match of `patterns` with its destination in `directory`.

        As in `copy`, a list is flattened, and one pattern keeps its matches' relative paths.
        """
        is_list = isinstance(patterns, list)
        matches = set(self.expand_path(patterns, maxdepth=maxdepth, follow_links=False)) - {
            directory
        }
        if not is_list:
            if (pattern := self._strip_protocol(patterns)).endswith("/**"):
                matches.discard(posixpath.dirname(pattern))
            matches = {match for match in matches if recursive or not self.isdir(match)}
        sources = select_topmost(matches)
        parents = [posixpath.dirname(source) for source in sources]
        if sources and not is_list:
            parents = [posixpath.commonpath(parents)] * len(sources)
        return [
            (source, f"{directory}/{PurePosixPath(source).relative_to(parent)}")
            for source, parent in zip(sources, parents, strict=True)
        ]

    def _plan_literal_copy(
        self, source: Any, destination: Any, is_local: bool, recursive: bool, maxdepth: int | None
    ) -> tuple[Any, Any]:
        """Returns lists of both for an existing `source` that looks like a pattern.

        The base class would choose the destinations of a pattern's matches.
        """
        if isinstance(source, list) or isinstance(destination, list):
            return source, destination
        source, destination = stringify_path(source), stringify_path(destination)
        if not (has_magic(source) and self.exists(source)):
            return source, destination
        sources = self.expand_path(source, recursive, maxdepth)
        if not recursive or maxdepth is not None:
            sources = [item for item in sources if not self.isdir(item)]
        target = make_path_posix(destination) if is_local else destination
        is_directory = destination.endswith("/") or (os.path.isdir if is_local else self.isdir)(
            target
        )
        keeps_name = is_directory and not source.endswith("/")
        return sources, other_paths(sources, target, exists=keeps_name) if sources else []

    def copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        on_error: str | None = None,
        **options: Any,
    ) -> None:
        paths = self._plan_literal_copy(path1, path2, False, recursive, maxdepth)
        # The base class would also ignore the `FileNotFoundError` of a destination.
        options["skips_missing_source"] = recursive if on_error is None else on_error != "raise"
        super().copy(*paths, recursive, maxdepth, "raise", **options)

    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        paths = self._plan_literal_copy(rpath, lpath, True, recursive, maxdepth)
        super().get(*paths, recursive, callback, maxdepth, **options)

    def _plan_upload(
        self, source: Any, destination: Any, recursive: bool, maxdepth: int | None
    ) -> tuple[Any, Any]:
        """Returns lists of both if the local `source` has wildcard characters.

        The base class would take a name that exists for a pattern, also in the working directory.
        """
        if isinstance(source, list) and isinstance(destination, list):
            return source, destination
        local, is_list = LocalSourceFileSystem(), not isinstance(stringify_path(source), str)
        source = [local._strip_protocol(item) for item in source] if is_list else source
        items = source if is_list else [make_path_posix(source)]
        if not any(map(has_magic, items)):
            return source, destination
        sources = local.expand_path(items, recursive, maxdepth)
        if not is_list and (not recursive or maxdepth is not None):
            sources = [item for item in sources if not local.isdir(item)]
        if not sources or isinstance(destination, list):
            return sources, sources and other_paths(sources, self._strip_protocol(destination))
        if is_list:
            keeps_name = False
        elif local.exists(items[0]):
            is_directory = str(destination).endswith("/") or self.isdir(destination)
            keeps_name = is_directory and not items[0].endswith("/")
        else:
            keeps_name = len(sources) == 1
        target = self._strip_protocol(destination)
        return sources, other_paths(sources, target, exists=keeps_name, flatten=is_list)

    def put(
        self,
        lpath: Any,
        rpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        paths = self._plan_upload(lpath, rpath, recursive, maxdepth)
        super().put(*paths, recursive, callback, maxdepth, **options)

    def cp_file(
        self,
        path1: str,
        path2: str,
        mode: str = "overwrite",
        version: int | None = None,
        skips_missing_source: bool = False,
        **options: Any,
    ) -> None:
        if self.isdir(path1):
            self.makedirs(path2, exist_ok=True)
            return
        try:
            reader = self.open(path1, "rb", version=version, pin=True)
        except FileNotFoundError:
            if skips_missing_source:
                return
            raise
        with reader, self.open(path2, "xb" if is_creation(mode) else "wb") as writer:
            shutil.copyfileobj(reader, writer, COPY_CHUNK_BYTES)

    # The base class tests for the name, and then opens it in mode "wb".
    def pipe_file(self, path: str, value: bytes, mode: str = "overwrite", **options: Any) -> None:
        super().pipe_file(path, value, is_exclusive=is_creation(mode), **options)

    def put_file(
        self,
        lpath: str,
        rpath: str,
        callback: Any = DEFAULT_CALLBACK,
        mode: str = "overwrite",
        **options: Any,
    ) -> None:
        super().put_file(
            lpath, rpath, callback, mode=mode, is_exclusive=is_creation(mode), **options
        )

    def touch(self, path: str, truncate: bool = True, **options: Any) -> None:
        super().touch(path, truncate, is_exclusive=not truncate, **options)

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
        """Wraps a writable file. The base class's wrappers would commit too early or too late."""
        compression = get_compression(self._strip_protocol(path), compression)
        if "r" in mode and ("+" not in mode or compression is not None):
            return super().open(path, mode, block_size, cache_options, compression, **options)
        text_options = {name: options.pop(name) for name in TEXT_OPTIONS if name in options}
        binary_mode = mode.replace("t", "").replace("b", "") + "b"
        file = stream = super().open(path, binary_mode, block_size, cache_options, **options)
        try:
            if compression is not None:
                file = CompressedStream(compr[compression](stream, mode=mode[0]), stream)
            if "b" not in mode:
                file = TextWrapper(stream, file, **text_options)
        except BaseException:
            stream.discard()
            raise
        if isinstance(stream, TransactionStream) and file is not stream:
            stream._wrapper = weakref.ref(file)
        return file

    def _open(
        self,
        path: str,
        mode: BinaryMode = "rb",
        block_size: int | None = None,
        autocommit: bool = True,
        version: int | None = None,
        pin: bool | None = None,
        is_exclusive: bool = False,
        **options: Any,
    ) -> IO[bytes] | TransactionStream:
        grid_path, mode = self.get_path(path), "xb" if is_exclusive else mode
        version = self._version if version is None else version
        if mode == "rb":
            pin = self._pin if pin is None else pin
            return grid_path.open(mode, block_size or -1, version=version, pin=pin)
        if pin or version is not None:
            raise ValueError(f"mode is {mode!r}, but pin and version need a read-only mode")
        if not autocommit and mode[0] not in "wx":
            raise ValueError(f"mode is {mode!r}, but a transaction needs 'rb', 'wb' or 'xb'")
        if "r" not in mode and grid_path.name:
            grid_path.parent.mkdir(parents=True, exist_ok=True)
        if autocommit:
            return grid_path.open(mode)
        return cast(FileTransaction, self.transaction).open_stream(grid_path, mode)
