"""What an interrupted or unclosed file object commits."""

import bz2
import contextlib
import gc
import gzip
import io
import itertools
import subprocess
import sys
import textwrap
import zipfile
from collections.abc import Callable
from types import FrameType
from typing import Any

import fsspec
import pytest

import truckee
from test_commit_points import run_program


def run_with_interrupt(save: Callable[[], object], event_index: int) -> bool:
    """Raises `KeyboardInterrupt` at the profiler event `event_index`. Returns whether it exists.

    Signal handlers run at the same points: at the entry of a function, and after a C call.
    """
    indexes = itertools.count()

    def raise_interrupt(frame: FrameType, event: str, argument: object) -> None:
        if event in ("call", "c_return") and next(indexes) == event_index:
            raise KeyboardInterrupt

    # A stream whose call was interrupted in `contextlib` can report a reentrant call instead.
    with contextlib.suppress(KeyboardInterrupt, RuntimeError):
        try:
            sys.setprofile(raise_interrupt)
            save()
        finally:
            sys.setprofile(None)
    return next(indexes) > event_index


def write_in_block(manager: Any, is_text: bool) -> None:
    with manager as stream:
        for part in ["take", " two"]:
            stream.write(part if is_text else part.encode())


@pytest.mark.parametrize("method", ["write_bytes", "write_text", "wb", "w", "pipe_file"])
def test_interrupt_at_any_call_leaves_the_old_or_the_new_contents(
    path: truckee.Path, monkeypatch: pytest.MonkeyPatch, method: str
) -> None:
    monkeypatch.setattr(sys, "unraisablehook", lambda _: None)
    file_system = fsspec.filesystem("truckee")
    saves: dict[str, Callable[[], object]] = {
        "write_bytes": lambda: path.write_bytes(b"take two"),
        "write_text": lambda: path.write_text("take two"),
        "wb": lambda: write_in_block(path.open("wb"), is_text=False),
        "w": lambda: write_in_block(path.open("w"), is_text=True),
        "pipe_file": lambda: file_system.pipe_file(str(path), b"take two"),
    }
    # A read through the writing client first decides its interrupted change.
    path = file_system.get_path(str(path))
    gc.freeze()
    try:
        for event_index in itertools.count():
            is_interrupted = run_with_interrupt(saves[method], event_index)
            gc.collect()
            if (contents := path.read_bytes()) != b"take one":
                assert contents == b"take two", f"{event_index=}"
                if not is_interrupted:
                    break
                path.write_bytes(b"take one")
            assert is_interrupted
    finally:
        gc.unfreeze()


@pytest.mark.parametrize("mode", ["w", "wb"])
def test_unclosed_file_without_a_write_prints_an_error(path: truckee.Path, mode: str) -> None:
    result = run_program(path, f"path.open({mode!r})")
    assert path.read_bytes() == b"take one"
    assert "is discarded" in result.stderr


@pytest.mark.parametrize("compression", [None, "bz2"])
def test_wrapper_in_a_garbage_cycle_commits_its_buffer(
    path: truckee.Path, compression: str | None
) -> None:
    gc.collect()
    stream: Any = path.open("wb")
    wrapper = bz2.BZ2File(stream, "w") if compression else io.BufferedWriter(stream)
    wrapper.write(b"take two")
    cycle: list[object] = [wrapper]
    cycle.append(cycle)
    del cycle, stream, wrapper
    gc.collect()
    contents = path.read_bytes()
    assert (bz2.decompress(contents) if compression else contents) == b"take two"


@pytest.mark.parametrize(
    "wrapper", ["stream", "io.BufferedWriter(stream)", "io.TextIOWrapper(stream)"]
)
def test_unclosed_global_commits_at_the_exit(path: truckee.Path, wrapper: str) -> None:
    program = f"""
        import io
        def write_data():
            wrapper.write("take two" if isinstance(wrapper, io.TextIOBase) else b"take two")
        stream = path.open("wb")
        wrapper = {wrapper}
        write_data()
    """
    result = run_program(path, program)
    assert (result.stderr, path.read_bytes()) == ("", b"take two")


def test_text_that_the_collector_drops_leaves_the_old_contents(path: truckee.Path) -> None:
    """The collector may close the `BufferedWriter` before the text wrapper has flushed."""
    stream: Any = path.open("wb")
    wrapper = io.TextIOWrapper(io.BufferedWriter(stream))
    wrapper.write("take two")
    cycle: list[object] = [wrapper]
    cycle.append(cycle)
    del cycle, stream, wrapper
    gc.collect()
    assert path.read_bytes() in (b"take one", b"take two")


@pytest.mark.parametrize(
    "line",
    [
        "stream.__enter__()",
        "contextlib.ExitStack().enter_context(stream)",
        "stream.owner = stream",
        "stream.report_progress = lambda: None",
        "stream._owner = stream",
        "import sys; sys.stream = stream",
    ],
)
def test_entered_or_annotated_file_commits_at_the_exit(path: truckee.Path, line: str) -> None:
    program = f"""
        import contextlib
        stream = path.open("wb")
        {line}
        stream.write(b"take two")
    """
    result = run_program(path, program)
    assert (result.stderr, path.read_bytes()) == ("", b"take two")


@pytest.mark.parametrize("mode", ["w", "a"])
def test_unclosed_text_of_an_fsspec_url_commits_at_the_exit(path: truckee.Path, mode: str) -> None:
    program = f"""
        stream = fsspec.open(f"truckee://{{path}}", {mode!r}).open()
        stream.write("take two")
    """
    result = run_program(path, program)
    expected = b"take two" if mode == "w" else b"take onetake two"
    assert (result.stderr, path.read_bytes()) == ("", expected)


@pytest.mark.parametrize("mode", ["r+b", "ab"])
def test_stream_sets_only_the_listed_attributes(path: truckee.Path, mode: str) -> None:
    with path.open(mode) as stream:
        stream.write(b"take two")
        stream.seek(0)
        stream.flush()
        assert vars(stream).keys() <= truckee._streams.STREAM_ATTRIBUTE_NAMES


# Each keeps the program's globals alive until the interpreter clears the modules.
GLOBAL_HOLDERS = [
    "import logging\nclass Handler(logging.Handler):\n def emit(self, record): pass\n"
    "logging.root.addHandler(Handler())",
    "import typing\nclass Shot:\n def __init__(self): pass\nshot: typing.Optional[Shot]",
    "import contextvars\ncontextvars.ContextVar('globals').set(globals())",
    "sys.excepthook = lambda *arguments: None",
]


@pytest.mark.parametrize("holder", GLOBAL_HOLDERS, ids=["logging", "typing", "context", "hook"])
@pytest.mark.parametrize(
    ("program", "decode"),
    [
        ("(file := path.open('wb')).write(b'take two')", bytes),
        ("(file := path.open('w')).write('take two')", bytes),
        ("(file := path.open('ab')).write(b'take two')", lambda data: data[8:]),
        ("(file := io.BufferedWriter(path.open('wb'))).write(b'take two')", bytes),
        ("(file := gzip.open(path.open('wb'), 'wb')).write(b'take two')", gzip.decompress),
        (
            "(file := zipfile.ZipFile(path.open('wb'), 'w')).writestr('f', 'take two')",
            lambda data: zipfile.ZipFile(io.BytesIO(data)).read("f"),
        ),
    ],
    ids=["binary", "text", "append", "buffered", "gzip", "zip"],
)
def test_unclosed_file_commits_if_it_outlives_the_modules(
    path: truckee.Path, holder: str, program: str, decode: Callable[[bytes], bytes]
) -> None:
    result = run_program(path, f"import gzip, io, zipfile\n{program}\n{holder}")
    contents = path.read_bytes()
    assert contents != b"take one"
    assert (result.stderr, decode(contents)) == ("", b"take two")


def test_exit_commits_the_write_of_an_earlier_exit_handler(path: truckee.Path) -> None:
    program = """
        import atexit, sys
        atexit.register(lambda: sys.file.write(" two"))
        import truckee
        sys.file = truckee.Client().get_path(sys.argv[1]).open("w")
        sys.file.write("take")
    """
    command = [sys.executable, "-c", textwrap.dedent(program), str(path)]
    subprocess.run(command, check=True, timeout=120, cwd="/")
    assert path.read_bytes() == b"take two"


def test_exit_commits_no_save_of_a_daemon_thread(path: truckee.Path) -> None:
    program = """
        import threading
        has_written = threading.Event()
        def write_half():
            with path.open("w") as stream:
                print("half" * 10_000, file=stream)
                has_written.set()
                threading.Event().wait()
        threading.Thread(target=write_half, daemon=True).start()
        has_written.wait()
    """
    assert (run_program(path, program).returncode, path.read_bytes()) == (0, b"take one")


SAVE_FUNCTION = """
import gzip, io, threading, zipfile
file = {file}
def write_half(pause):
    with file:
        file.{call}
        {pause}
"""
SAVE_CALLS = {
    "binary": ("path.open('wb')", "write(b'half')"),
    "text": ("path.open('w')", "write('half')"),
    "gzip": ("gzip.open(path.open('wb'), 'wt')", "write('half')"),
    "zip": ("zipfile.ZipFile(path.open('wb'), 'w')", "writestr('f', 'half')"),
}


@pytest.mark.parametrize(("file", "call"), SAVE_CALLS.values(), ids=SAVE_CALLS.keys())
@pytest.mark.parametrize(
    ("pause", "start"),
    [
        (
            "pause.set(); threading.Event().wait()",
            "threading.Thread(target=write_half, args=[pause := threading.Event()], daemon=True)"
            ".start(); pause.wait()",
        ),
        ("yield", "next(generator := write_half(None))"),
    ],
    ids=["daemon", "generator"],
)
def test_exit_discards_the_save_of_an_unfinished_block(
    path: truckee.Path, file: str, call: str, pause: str, start: str
) -> None:
    program = SAVE_FUNCTION.format(file=file, call=call, pause=pause)
    result = run_program(path, f"{program}\n{start}\n{GLOBAL_HOLDERS[0]}")
    assert path.read_bytes() == b"take one"
    assert "is still in use, so its change is discarded" in result.stderr


UNFINISHED_PROGRAMS = {
    "exit_stack": """
        import asyncio, contextlib
        async def write_half():
            with contextlib.ExitStack() as stack:
                files = [stack.enter_context(path.open("w"))]
                files[0].write("half")
                await asyncio.sleep(0)
        (coroutine := write_half()).send(None)
    """,
    "finalizer": """
        class Writer:
            def __del__(self):
                self.file.write(b"trailer")
        writer = Writer()
        writer.file = path.open("wb")
        writer.file.write(b"half")
    """,
    "interrupted_wait_for_a_thread": """
        import signal, threading, time
        def write_half():
            files = [path.open("wb")]
            files[0].write(b"half")
            threading.main_thread().join()
            while True:
                time.sleep(0.5)
                signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
        def interrupt_once(*arguments):
            signal.signal(signal.SIGINT, signal.SIG_IGN)
            raise KeyboardInterrupt
        signal.signal(signal.SIGINT, interrupt_once)
        threading.Thread(target=write_half).start()
    """,
}


@pytest.mark.parametrize("program", UNFINISHED_PROGRAMS.values(), ids=UNFINISHED_PROGRAMS.keys())
def test_exit_discards_a_file_whose_owner_is_unfinished(path: truckee.Path, program: str) -> None:
    result = run_program(path, textwrap.dedent(program) + GLOBAL_HOLDERS[0])
    assert path.read_bytes() == b"take one"
    assert "is still in use, so its change is discarded" in result.stderr


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a finalizer cannot change the exit code"
)
def test_exit_fails_if_it_discards_an_unclosed_file(path: truckee.Path) -> None:
    program = "import h5py\nsys.file = h5py.File(path.open('w+b'), 'w')\nsys.file['points'] = [1]"
    assert run_program(path, program).returncode != 0


@pytest.mark.parametrize("mode", ["w", "wb"])
def test_unclosed_file_commits_after_a_freeze_of_the_collector(
    path: truckee.Path, mode: str
) -> None:
    data = "take two" if mode == "w" else b"take two"
    program = f"import gc\n(file := path.open({mode!r})).write({data!r})\ngc.freeze()"
    result = run_program(path, f"{program}\n{GLOBAL_HOLDERS[0]}")
    assert (result.stderr, path.read_bytes()) == ("", b"take two")


def test_exit_reports_a_file_that_an_extension_still_writes(path: truckee.Path) -> None:
    program = "import h5py\nsys.file = h5py.File(path.open('w+b'), 'w')\nsys.file['points'] = [1]"
    assert "is discarded" in run_program(path, program).stderr
    assert path.read_bytes() == b"take one"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 397: no trigger is installed")
def test_exit_commits_a_file_that_an_earlier_exit_handler_has_opened(path: truckee.Path) -> None:
    program = """
        import atexit, sys
        def write_result():
            sys.file = path.open("w")
            sys.file.write("take two")
        atexit.register(write_result)
        import truckee
        path = truckee.Client().get_path(sys.argv[1])
    """
    command = [sys.executable, "-c", textwrap.dedent(program), str(path)]
    result = subprocess.run(command, capture_output=True, check=True, timeout=120, cwd="/")
    if b"write_result" in result.stderr:
        raise RuntimeError(result.stderr)
    assert path.read_bytes() == b"take two"
