"""Makes the outcome of a call or a program say what was applied."""

from __future__ import annotations

import contextlib
import sys
import threading
from collections.abc import Callable, Sequence

from truckee.errors import IndeterminateError, TruckeeError


def run_steps(steps: Sequence[Callable[[], object]]) -> int:
    """Runs `steps` in order, and returns how many were applied, which all but `False` means.

    An error that would deny an applied step, or hide a later one, becomes `IndeterminateError`.
    """
    applied_count = 0
    for step in steps:
        try:
            applied_count += step() is not False
        except (TruckeeError, OSError, ValueError) as error:
            if len(steps) == 1 or not (applied_count or isinstance(error, IndeterminateError)):
                raise
            raise IndeterminateError(
                f"indeterminate: {applied_count} of {len(steps)} steps are applied; list the "
                f"directory, and repeat the rest: {error}"
            ) from error
    return applied_count


def report_discarded_changes(exception: BaseException, path: object) -> None:
    """Raises an error if `exception`, which has discarded changes of `path`, means success."""
    message = f"{exception!r} inside a with block has discarded the uncommitted changes of '{path}'"
    if isinstance(exception, SystemExit) and exception.code in (None, 0):
        # `threading` ignores every `SystemExit`, and prints other exceptions.
        if threading.current_thread() is not threading.main_thread():
            raise TruckeeError(message) from exception
        # h5py keeps calling its file after an error, and can replace the exception and its text.
        with contextlib.suppress(OSError, ValueError):
            print(f"error: {message}", file=sys.stderr)
        raise SystemExit(1) from exception
    if isinstance(exception, GeneratorExit):
        raise TruckeeError(message) from exception
