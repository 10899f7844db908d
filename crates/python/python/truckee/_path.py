"""Names on a grid, with the methods of `pathlib`."""

from __future__ import annotations

import contextlib
import functools
import io
from collections.abc import Iterator
from typing import IO, TYPE_CHECKING, Any, BinaryIO, Literal, TextIO, cast, overload

from truckee import _native
from truckee._arguments import check_non_negative
from truckee._buffered import BufferedStream
from truckee._file import File
from truckee._outcomes import run_steps
from truckee._records import Status
from truckee._streams import AppendStream, ReadStream, Stream, WriteStream
from truckee._text import TextWrapper

if TYPE_CHECKING:
    from typing_extensions import Buffer

    from truckee._client import Client

BinaryMode = Literal["rb", "r+b", "rb+", "wb", "w+b", "wb+", "xb", "x+b", "xb+", "ab"]
TextMode = Literal["r", "rt", "r+", "w", "wt", "w+", "x", "x+", "a"]
ACCESS_MODES = ("r", "r+", "w", "w+", "x", "x+", "a")


class Path:
    """A name on a grid, from `Client.get_path`. Its text never shows a capability.

    Each call looks the name up again. Symbolic links are not followed.
    """

    def __init__(self, client: Client, native: _native.Location) -> None:
        self._client = client
        self._native = native

    def __truediv__(self, relative_path: str) -> Path:
        return Path(self._client, self._native.join_path(relative_path))

    def __str__(self) -> str:
        return self._native.format_redacted()

    def __repr__(self) -> str:
        return f"truckee.Path({str(self)!r})"

    def _get_identity(self) -> tuple[object, ...]:
        return (self._client, *self._native.expose_parts())

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Path) and self._get_identity() == other._get_identity()

    def __hash__(self) -> int:
        return hash(self._get_identity())

    @property
    def name(self) -> str:
        """The last name, or an empty text for a root."""
        return "".join(self._native.expose_parts()[1:][-1:])

    @property
    def parent(self) -> Path:
        """The directory that has this name. A root is its own parent."""
        return Path(self._client, self._native.get_parent())

    def stat(self) -> Status:
        """Returns the attributes of the latest version."""
        return Status(**self._native.get_status())

    def _find_kind(self) -> str | None:
        try:
            return self.stat().kind
        except (FileNotFoundError, NotADirectoryError):
            return None

    def exists(self) -> bool:
        """Returns whether the name exists. In an outage it raises `UnavailableError`."""
        return self._find_kind() is not None

    def is_file(self) -> bool:
        return self._find_kind() == "file"

    def is_dir(self) -> bool:
        return self._find_kind() == "directory"

    def iterdir(self) -> Iterator[Path]:
        """Yields the directory's entries in the byte order of their names."""
        return (self / name for name in self._native.list_names())

    def list_statuses(self) -> dict[str, Status]:
        """Returns the attributes of the directory's entries, without links to deleted files."""
        return {name: Status(**fields) for name, fields in self._native.list_statuses() if fields}

    def mkdir(self, *, parents: bool = False, exist_ok: bool = False) -> None:
        """Creates a directory, and with `parents` its missing ancestors."""
        if exist_ok and self.is_dir():
            return
        steps, ancestor = [functools.partial(self._create_directory, exist_ok)], self.parent
        while parents and ancestor.name and not ancestor.is_dir():
            steps.insert(0, functools.partial(ancestor._create_directory, exist_ok=True))
            ancestor = ancestor.parent
        run_steps(steps)

    def _create_directory(self, exist_ok: bool) -> bool:
        """Returns `False` if the directory exists already."""
        try:
            self._native.create_directory()
        except FileExistsError:
            if not (exist_ok and self.is_dir()):
                raise
            return False
        return True

    def unlink(self, missing_ok: bool = False) -> None:
        """Moves the file to the trash."""
        try:
            self._native.remove_file()
        except FileNotFoundError:
            if not missing_ok:
                raise

    def rmdir(self) -> None:
        """Moves the empty directory to the trash."""
        self._native.remove_directory()

    def remove_tree(self) -> None:
        """Atomically moves the file, or the directory with its contents, to the trash."""
        self._native.remove_tree()

    def rename(self, destination: Path | str) -> Path:
        """Renames atomically. It raises `FileExistsError` if `destination` exists."""
        return self._rename_entry(destination, may_replace=False)

    def replace(self, destination: Path | str) -> Path:
        """Renames atomically, and moves an existing `destination` to the trash."""
        return self._rename_entry(destination, may_replace=True)

    def _rename_entry(self, destination: Path | str, may_replace: bool) -> Path:
        if not isinstance(destination, Path):
            destination = self._client.get_path(destination)
        self._native.rename_entry(destination._native, may_replace)
        return destination

    def resolve_write(self, pending_write: str) -> bool:
        """Returns whether the change of an `IndeterminateError` is applied. The answer is final.

        Call it on the path that was written, created or removed, or on a rename's destination.
        """
        return self._native.resolve_write(pending_write)

    def open_file(self) -> File:
        """Opens the existing regular file for range reads and writes."""
        return File(self._client, self._native.open_file())

    def create_file(self, size: int = 0) -> File:
        """Creates a sparse file of `size` bytes. It raises `FileExistsError` if the name exists."""
        return File(self._client, self._create_native_file(size, requires_path=False))

    def _create_native_file(self, size: int, requires_path: bool) -> _native.File:
        draft = self._native.open_draft(False, True)
        draft.set_size(check_non_negative("size", size))
        # An empty file is created to be filled.
        if size > 0:
            draft.mark_size_final()
        draft.commit_changes()
        return draft.get_file(requires_path)

    def read_bytes(self, *, version: int | None = None) -> bytes:
        """Returns all of the latest version, or of the retained `version`."""
        with self.open("rb", version=version, pin=True) as stream:
            return stream.read()

    def read_text(self, encoding: str = "utf-8", *, version: int | None = None) -> str:
        with self.open("r", encoding=encoding, version=version, pin=True) as stream:
            return stream.read()

    def write_bytes(self, data: Buffer) -> int:
        """Creates the file or replaces its contents, atomically. Returns the byte count."""
        with self.open("wb") as stream:
            return stream.write(data)

    def write_text(self, text: str, encoding: str = "utf-8") -> int:
        with self.open("w", encoding=encoding) as stream:
            return stream.write(text)

    @overload
    def open(
        self,
        mode: BinaryMode,
        buffering: int = -1,
        *,
        version: int | None = None,
        pin: bool = False,
    ) -> BinaryIO: ...

    @overload
    def open(
        self,
        mode: TextMode = "r",
        buffering: int = -1,
        encoding: str = "utf-8",
        errors: str | None = None,
        newline: str | None = None,
        *,
        version: int | None = None,
        pin: bool = False,
    ) -> TextIO: ...

    def open(
        self,
        mode: str = "r",
        buffering: int = -1,
        encoding: str = "utf-8",
        errors: str | None = None,
        newline: str | None = None,
        *,
        version: int | None = None,
        pin: bool = False,
    ) -> IO[Any]:
        """Returns a file object that is based on the version which is latest now.

        Once anyone else has changed the contents, its reads and commits raise `ConflictError`.
        So do its commits once this path no longer refers to the file.
        With `pin`, or with a retained `version`, a reader continues in its version instead.

        `flush` and `close` commit the changes as one durable version. An exception in the `with`
        block discards those since the last `flush`. `buffering` is the size of a reader's buffer.
        """
        access_mode = mode.replace("b" if "b" in mode else "t", "", 1)
        if access_mode not in ACCESS_MODES:
            raise ValueError(f"mode is {mode!r}; expected one of {ACCESS_MODES}, with 'b' or 't'")
        if access_mode != "r" and (pin or version is not None):
            raise ValueError(f"mode is {mode!r}, but pin and version need a read-only mode")
        stream = self._open_stream(access_mode, version, pin)
        binary = cast(BinaryIO, stream)
        try:
            if isinstance(stream, ReadStream) and access_mode == "r" and buffering != 0:
                binary = BufferedStream(stream, max(buffering, io.DEFAULT_BUFFER_SIZE))
            if "b" in mode:
                return binary
            return TextWrapper(stream, binary, encoding=encoding, errors=errors, newline=newline)
        except BaseException:
            stream.discard()
            raise

    def _open_appender(self) -> _native.File:
        with contextlib.suppress(FileExistsError):
            return self._create_native_file(0, requires_path=True)
        return self._native.open_appender()

    def _open_stream(self, access_mode: str, version: int | None, pin: bool) -> Stream[Any]:
        mode = access_mode + "b"
        if access_mode == "r":
            reader = self._native.open_file().open_reader(version, pin)
            return ReadStream(self, reader, mode)
        if access_mode == "a":
            return AppendStream(self, self._open_appender(), mode)
        draft = self._native.open_draft("x" not in mode, "r" not in mode)
        return WriteStream(self, draft, mode)
