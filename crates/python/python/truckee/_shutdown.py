"""Commits the unclosed file objects that are still alive when the interpreter clears its modules.

Their own finalizers would run after the globals of every module have become `None`.
An `atexit` handler is too early: other handlers, finalizers and daemon threads may still write.
"""

from __future__ import annotations

import atexit
import gc
import io
import sys
import threading
import types
import weakref
from collections.abc import Iterator
from typing import Any

MODULE_NAME = "truckee._shutdown_trigger"
# Besides those of `io`, the writers of these modules write a trailer in their finalizer.
WRAPPER_MODULES = frozenset(["wave", "zipfile"])
MAX_WRAPPER_DEPTH = 8

# The writable streams and late finalizers. Each has a method `_finalize_at_shutdown`.
unfinished_objects: weakref.WeakSet[Any] = weakref.WeakSet()


def register_object(value: object) -> None:
    """The exit can stop a daemon thread in the middle of a save, so its files never commit."""
    if sys.is_finalizing() or not threading.current_thread().daemon:
        unfinished_objects.add(value)


def list_referrers(target: object) -> Iterator[Any]:
    """Yields the objects that refer to `target`, directly or through an attribute."""
    for referrer in gc.get_referrers(target):
        yield from gc.get_referrers(referrer) if type(referrer) is dict else [referrer]


def close_wrappers(target: object, depth: int = 0) -> None:
    """Closes the wrappers of `target` in the order of their finalizers, the outermost first."""
    for referrer in list(list_referrers(target)) if depth < MAX_WRAPPER_DEPTH else []:
        kind = type(referrer)
        is_wrapper = issubclass(kind, io.IOBase) or kind.__module__ in WRAPPER_MODULES
        # A private class is a part of its wrapper, which closes it.
        if is_wrapper and not kind.__name__.startswith("_") and referrer is not target:
            close_wrappers(referrer, depth + 1)
            referrer.close()


def count_hidden_references(target: object) -> int:
    """Counts the references that the cycle collector cannot see, with those of running frames."""
    referents = gc.get_referents(*gc.get_referrers(target))
    visible_count = list(map(id, referents)).count(id(target))
    del referents
    return sys.getrefcount(target) - visible_count


class ShutdownTrigger:
    """It is deallocated after the interpreter's garbage collection, before any other global."""

    def __del__(self) -> None:
        # Nothing but this function refers to the first, so its count is that of the running frames.
        values: list[Any] = [set(), *unfinished_objects]
        counts = [count_hidden_references(value) for value in values]
        for value, count in zip(values[1:], counts[1:], strict=True):
            try:
                value._finalize_at_shutdown(has_hidden_owner=count > counts[0])
            except Exception as error:
                print(f"error: cannot commit an unclosed file: {error!r}", file=sys.stderr)


@atexit.register
def install_trigger() -> None:
    """The interpreter clears the surviving modules in the reverse order of `sys.modules`."""
    if unfinished_objects:
        module = sys.modules[MODULE_NAME] = types.ModuleType(MODULE_NAME)
        vars(module)["trigger"] = ShutdownTrigger()
        # This reference keeps the module alive through the garbage collection.
        vars(sys)["_truckee_shutdown_trigger"] = module
