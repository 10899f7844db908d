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
METHOD_TYPES = (types.MethodType, types.BuiltinMethodType)
GENERATOR_TYPES = (types.GeneratorType, types.CoroutineType, types.AsyncGeneratorType)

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


def is_wrapper_type(kind: type) -> bool:
    return issubclass(kind, io.IOBase) or kind.__module__ in WRAPPER_MODULES


def list_wrappers(target: object, depth: int = 0) -> Iterator[Any]:
    """Yields the wrappers of `target` in the order of their finalizers, the outermost first."""
    for referrer in list(list_referrers(target)) if depth < MAX_WRAPPER_DEPTH else []:
        kind = type(referrer)
        # A private class is a part of its wrapper, which closes it.
        if is_wrapper_type(kind) and not kind.__name__.startswith("_") and referrer is not target:
            yield from list_wrappers(referrer, depth + 1)
            yield referrer


def close_wrappers(target: object) -> None:
    for wrapper in list_wrappers(target):
        wrapper.close()


def list_handles(target: object) -> list[object]:
    """Returns `target`, its wrappers and their bound methods, such as a block's `__exit__`."""
    files = [target, *list_wrappers(target)]
    return [*files, *(it for it in gc.get_referrers(*files) if type(it) in METHOD_TYPES)]


def has_suspended_user(handles: list[object]) -> bool:
    """Returns whether an unfinished generator or coroutine refers to one of `handles`."""
    referrers = gc.get_referrers(*handles)
    # Before Python 3.11 it does so through its frame.
    if frames := [it for it in referrers if type(it) is types.FrameType]:
        referrers += gc.get_referrers(*frames)
    return any(type(it) in GENERATOR_TYPES for it in referrers)


def has_pending_cleanup(handle: object) -> bool:
    """Returns whether `handle` is the `__exit__` of a block, or an unknown finalizer may use it."""
    if type(handle) in METHOD_TYPES:
        return getattr(handle, "__name__", None) == "__exit__"
    owners = (it for it in list_referrers(handle) if not is_wrapper_type(type(it)))
    return any(hasattr(type(it), "__del__") and not gc.is_finalized(it) for it in owners)


def count_hidden_references(target: object) -> int:
    """Counts the references that the cycle collector cannot see, with those of running frames."""
    referents = gc.get_referents(*gc.get_referrers(target))
    visible_count = list(map(id, referents)).count(id(target))
    del referents
    return sys.getrefcount(target) - visible_count


def is_in_use(values: list[Any], index: int) -> bool:
    """Returns whether `values[index]` may be incomplete, because something still uses it."""
    # Nothing but this list refers to the first, so its count is that of the running frames.
    handles: list[object] = [set(), *list_handles(values[index])]
    counts = [count_hidden_references(handle) for handle in handles]
    if max(counts) > counts[0] or has_suspended_user(handles):
        return True
    return any(map(has_pending_cleanup, handles))


class ShutdownTrigger:
    """It is deallocated after the interpreter's garbage collection, before any other global."""

    def __init__(self) -> None:
        # Such a thread has outlasted an interrupted wait, and may be in the middle of any save.
        threads = (it for it in threading.enumerate() if it is not threading.current_thread())
        self.has_running_thread = any(not thread.daemon for thread in threads)

    def __del__(self) -> None:
        # `gc.get_referrers` omits frozen objects.
        gc.unfreeze()
        values = list(unfinished_objects)
        # A local variable for a value would count as a hidden reference.
        usage_flags = [is_in_use(values, index) for index in range(len(values))]
        for value, usage_flag in zip(values, usage_flags, strict=True):
            try:
                value._finalize_at_shutdown(has_hidden_owner=usage_flag or self.has_running_thread)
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
