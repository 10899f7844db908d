"""A write's reported outcome, after changes of its name, outages and signals."""

import contextlib
import pathlib
import random
import signal
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

import truckee
from local_grid import LocalGrid, retry_in_outage


@contextlib.contextmanager
def schedule_signal_handler(handler: Callable[[], None]) -> Iterator[None]:
    previous_handler = signal.signal(signal.SIGALRM, lambda *_: handler())
    signal.setitimer(signal.ITIMER_REAL, 0.5)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous_handler)


@pytest.mark.parametrize("mode", ["r+b", "wb", "ab", "xb"])
@pytest.mark.parametrize("change", ["backup", "removal", "parent_removal"])
def test_commit_is_refused_once_the_path_has_another_file(
    path: truckee.Path, rival_path: truckee.Path, mode: str, change: str
) -> None:
    if mode == "xb":
        path.unlink()
    stream = path.open(mode)
    stream.flush()
    original = path.open_file()
    stream.write(b"stale")
    if change == "backup":
        rival_path.rename(rival_path.parent / "scene.bak")
    elif change == "removal":
        rival_path.unlink()
    else:
        rival_path.parent.remove_tree()
        rival_path.parent.mkdir()
    rival_path.write_bytes(b"take two")
    with pytest.raises(truckee.ConflictError):
        stream.close()
    assert path.read_bytes() == b"take two"
    assert b"stale" not in original.read(0, 100)


@pytest.mark.parametrize("mode", ["r+b", "wb"])
@pytest.mark.parametrize("size", [8, 9 << 20])
def test_version_that_keeps_the_contents_is_no_conflict(
    path: truckee.Path, rival_path: truckee.Path, mode: str, size: int
) -> None:
    data = random.randbytes(size)
    with path.open(mode) as stream:
        stream.seek(1)
        stream.write(data)
        rival_path.open_file().keep_version("approved")
    assert path.read_bytes()[1:] == data


def test_range_writes_follow_a_renamed_file(path: truckee.Path) -> None:
    new_path = path.parent / "new"
    for source, file in [(path, path.open_file()), (new_path, new_path.create_file())]:
        destination = source.rename(f"{source}.bak")
        file.write(0, b"take two")
        assert destination.read_bytes() == b"take two"


def test_concurrent_appends_are_applied_once(directory: truckee.Path) -> None:
    def append_lines(writer_index: int) -> None:
        with truckee.Client().get_path(f"{directory}/log").open("a") as stream:
            for line_index in range(5):
                print(writer_index * 5 + line_index, file=stream, flush=True)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(append_lines, range(4)))
    assert sorted(map(int, (directory / "log").read_text().split())) == list(range(20))


def test_acknowledged_append_precedes_a_rotation(
    path: truckee.Path, rival_path: truckee.Path
) -> None:
    def rotate_log() -> bytes:
        return rival_path.replace(f"{rival_path}.1").read_bytes()

    with ThreadPoolExecutor(1) as pool:
        for _ in range(50):
            stream, append_count = path.open("ab"), 0
            rotation = pool.submit(rotate_log)
            with pytest.raises((truckee.ConflictError, truckee.IndeterminateError)):
                while append_count < 10_000:
                    stream.write(b"!")
                    stream.flush()
                    append_count += 1
            assert rotation.result().count(b"!") - append_count in (0, 1)


def test_outage_after_a_creation_is_no_refusal(grid: LocalGrid, directory: truckee.Path) -> None:
    path = directory / "frame"
    draft = path._native.open_draft(False, True)
    with contextlib.ExitStack() as outage:

        def commit_and_pause_servers() -> None:
            draft.commit_changes()
            outage.enter_context(grid.pause_servers(10))

        path._native = mock.Mock(wraps=path._native)
        path._native.open_draft.return_value = mock.Mock(
            wraps=draft, commit_changes=commit_and_pause_servers
        )
        file = path.create_file(3)
    assert file.read(0, 8) == bytes(3)


def test_lock_holder_writes_after_an_indeterminate_write(
    grid: LocalGrid, path: truckee.Path
) -> None:
    file = truckee.Client(timeout=2).get_path(str(path)).open_file()
    with file.lock():
        file.write(0, b"T")
        with grid.pause_servers(5), pytest.raises(truckee.IndeterminateError) as caught:
            file.write(5, b"two")
        is_applied = file.resolve_write(caught.value.pending_write)
        file.write(0, b"M")
    assert path.read_bytes() == (b"Make two" if is_applied else b"Make one")


@pytest.mark.parametrize(("mode", "expected"), [("wb", b"!"), ("ab", b"take one!")])
def test_signal_handler_cannot_reenter_a_flush(
    grid: LocalGrid, path: truckee.Path, mode: str, expected: bytes
) -> None:
    with path.open(mode) as stream, contextlib.ExitStack() as outage:

        def reenter_stream() -> None:
            outage.close()
            for call in [stream.close, stream.flush, stream.tell, lambda: stream.write(b"?")]:
                with pytest.raises(RuntimeError, match="reentrant call"):
                    call()

        stream.write(b"!")
        outage.enter_context(grid.pause_servers(10))
        with schedule_signal_handler(reenter_stream):
            stream.flush()
    assert path.read_bytes() == expected


def test_signal_handler_cannot_reenter_a_locked_write(grid: LocalGrid, path: truckee.Path) -> None:
    file = path.open_file()
    with file.lock(), contextlib.ExitStack() as outage:

        def reenter_file() -> None:
            outage.close()
            with pytest.raises(RuntimeError, match="reentrant call"):
                file.write(0, b"?")

        outage.enter_context(grid.pause_servers(10))
        with schedule_signal_handler(reenter_file):
            file.write(5, b"two")
    assert path.read_bytes() == b"take two"


def test_append_mode_needs_write_permission(
    grid: LocalGrid, client: truckee.Client, path: truckee.Path, tmp_path: pathlib.Path
) -> None:
    capability = grid.run_command("cap", str(path), "--read").decode().strip()
    (tmp_path / "final").touch(0o444)
    grid.run_command("cp", str(tmp_path / "final"), str(path.parent))
    for read_only_path in [client.get_path(capability), path.parent / "final"]:
        with pytest.raises(PermissionError):
            read_only_path.open("ab")


def test_read_shows_an_interrupted_write(grid: LocalGrid, path: truckee.Path) -> None:
    file, data = path.open_file(), random.randbytes(30 << 20)
    with contextlib.ExitStack() as outage:

        def interrupt_write() -> None:
            outage.close()
            raise KeyboardInterrupt

        outage.enter_context(grid.pause_servers(10))
        with pytest.raises(KeyboardInterrupt), schedule_signal_handler(interrupt_write):
            file.append(data)
    size = file.stat().size
    file.append(b"!")
    assert file.stat().size == size + 1


@pytest.mark.parametrize("is_released", [True, False])
def test_interrupted_write_ends_before_its_lock(
    path: truckee.Path, rival_path: truckee.Path, is_released: bool
) -> None:
    file, data = path.open_file(), random.randbytes(30 << 20)
    lock = (path.parent / "lock").create_file(1).lock()
    rival_lock_file = (rival_path.parent / "lock").open_file()

    def interrupt_write() -> None:
        raise KeyboardInterrupt

    with contextlib.suppress(KeyboardInterrupt), schedule_signal_handler(interrupt_write):
        while True:
            file.write(0, data)
    if is_released:
        lock.release()
    del lock
    with rival_lock_file.lock():
        version = rival_path.stat().version
        assert file.stat().version == version


@pytest.mark.parametrize("resolves_first", [False, True])
def test_indeterminate_removal_has_a_final_outcome(
    grid: LocalGrid, path: truckee.Path, resolves_first: bool
) -> None:
    capability = grid.run_command("cap", str(path.parent), "--write").decode().strip()
    source = truckee.Client(timeout=2).get_path(capability) / path.name
    (source.parent / "other").write_bytes(b"")
    (source.parent / "other").unlink()
    # The removal is refused instead if a read must precede its proposal.
    errors = (truckee.IndeterminateError, truckee.UnavailableError)
    with grid.pause_servers(5), pytest.raises(errors) as caught:
        source.unlink()
    pending_write = getattr(caught.value, "pending_write", None)
    calls = [
        lambda: not source.exists(),
        lambda: caught.type is truckee.IndeterminateError and source.resolve_write(pending_write),
    ]
    outcomes = [retry_in_outage(call) for call in (calls[::-1] if resolves_first else calls)]
    (path.parent / "later").mkdir()
    assert outcomes == [not path.exists()] * 2


def test_failure_after_a_created_parent_is_no_refusal(directory: truckee.Path) -> None:
    create_directory = truckee.Path._create_directory

    def fail_in_child(path: truckee.Path, exist_ok: bool) -> bool:
        if path.name == "child":
            raise truckee.UnavailableError
        return create_directory(path, exist_ok)

    with mock.patch.object(truckee.Path, "_create_directory", fail_in_child):
        for error in [truckee.IndeterminateError, truckee.UnavailableError]:
            with pytest.raises(error):
                (directory / "parent/child").mkdir(parents=True)
    assert (directory / "parent").is_dir()
