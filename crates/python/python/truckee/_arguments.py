"""Validates arguments, and converts them for the native module."""

from __future__ import annotations

import math
from datetime import timedelta
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from typing_extensions import Buffer


def convert_to_bytes(data: Buffer) -> bytes:
    """Returns `data` as immutable bytes, which are safe to read without the GIL."""
    return data if isinstance(data, bytes) else memoryview(data).tobytes()


def convert_timeout(timeout: float | None) -> timedelta | None:
    if timeout is None:
        return None
    if not 0 <= timeout < math.inf:
        raise ValueError(f"timeout is {timeout}; expected None, or finite seconds from 0 on")
    return timedelta(seconds=timeout)


def check_non_negative(name: str, value: int) -> int:
    if value < 0:
        raise ValueError(f"{name} is {value}; expected at least 0")
    return value
