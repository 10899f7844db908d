"""The values that calls return. Times are seconds since 1970."""

from dataclasses import dataclass, field
from typing import Literal


@dataclass(frozen=True, slots=True)
class Status:
    """The attributes of a file's latest version.

    `is_link` says that the name is a link from `truckee ln`, which does not own the file.
    """

    version: int
    size: int
    kind: Literal["file", "directory", "symlink"]
    mode: int
    modification_time: float
    is_link: bool = field(default=False, compare=False)


@dataclass(frozen=True, slots=True)
class ReadResult:
    """The bytes of a range, with the number and the size of the version that has them."""

    data: bytes
    version: int
    size: int


@dataclass(frozen=True, slots=True)
class RetainedVersion:
    """An earlier version that can be read and restored. A named one has no `expiry_time`."""

    version: int
    size: int
    replaced_time: float
    expiry_time: float | None
    writer: str | None
    name: str | None


@dataclass(frozen=True, slots=True)
class LockHolder:
    """A client that has locked a file. It chooses `host` itself."""

    credential: str
    host: str
    is_shared: bool
