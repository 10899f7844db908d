"""Every interface keeps the same promises when it saves."""

import contextlib
import os
import pathlib
import re
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

import truckee
from interfaces import SAVED_DATA, Commands, Fsspec, Http, Interface, Mount, Python
from local_grid import LocalGrid


@contextlib.contextmanager
def run_service(
    log_path: pathlib.Path, is_ready: Callable[[], object], *arguments: object
) -> Iterator[None]:
    with log_path.open("wb") as log:
        process = subprocess.Popen(["truckee", *map(str, arguments)], stdout=log, stderr=log)
    try:
        deadline = time.monotonic() + 120
        while not is_ready():
            assert process.poll() is None and time.monotonic() < deadline, log_path.read_text()
            time.sleep(0.02)
        yield
    finally:
        process.terminate()
        process.wait(120)


@pytest.fixture(params=["commands", "python", "fsspec", "http", "mount"])
def interface(
    request: pytest.FixtureRequest, grid: LocalGrid, tmp_path: pathlib.Path
) -> Iterator[Interface]:
    log_path, token_path, mount_path = (tmp_path / name for name in ["log", "token", "mount"])

    def find_ports() -> list[str]:
        return re.findall(r"http://127.0.0.1:(\d+)\D", log_path.read_text())

    if request.param == "http":
        options = ["--listen=127.0.0.1:0", "--token-file", token_path]
        with run_service(log_path, find_ports, "http", *options):
            yield Http(int(find_ports()[0]), token_path.read_text().partition(":")[2].strip())
    elif request.param == "mount":
        mount_path.mkdir()
        options = [mount_path, "--cache-size=0", "--recovery-directory", tmp_path / "recovery"]
        with run_service(
            log_path, lambda: os.path.ismount(mount_path), "mount", "studio:", *options
        ):
            yield Mount(mount_path)
    else:
        yield {"commands": Commands, "python": Python, "fsspec": Fsspec}[request.param]()


def read_history(path: truckee.Path) -> list[bytes]:
    """Returns the latest contents, and those of each retained version."""
    versions = [None, *(retained.version for retained in path.open_file().list_versions())]
    return [path.read_bytes(version=version) for version in versions]


def test_save_retains_the_replaced_version(interface: Interface, path: truckee.Path) -> None:
    assert interface.begin_save(path)()
    assert read_history(path) == [SAVED_DATA, b"take one"]


def test_save_into_a_replaced_file_is_refused(interface: Interface, path: truckee.Path) -> None:
    original, finish_save = path.open_file(), interface.begin_save(path)
    (path.parent / "new").write_bytes(b"rival")
    (path.parent / "new").replace(path)
    assert not finish_save()
    assert (read_history(path), original.read(0, 100)) == ([b"rival"], b"take one")


def test_save_under_a_lock_of_another_client_is_refused(
    interface: Interface, path: truckee.Path
) -> None:
    finish_save = interface.begin_save(path)
    with path.open_file().lock():
        assert not finish_save()
    assert read_history(path) == [b"take one"]


def test_exclusive_creation_has_one_winner(interface: Interface, directory: truckee.Path) -> None:
    path = directory / "claim"
    saves = [interface.begin_save(path, is_exclusive=True) for _ in range(3)]
    with ThreadPoolExecutor(3) as pool:
        assert sorted(pool.map(lambda finish_save: finish_save(), saves)) == [False, False, True]
    assert (list(directory.iterdir()), read_history(path)) == ([path], [SAVED_DATA])


# The commands and the gateway take no locks.
@pytest.mark.parametrize("interface", ["python", "fsspec", "mount"], indirect=True)
def test_save_after_a_lost_lock_is_refused(interface: Python | Mount, path: truckee.Path) -> None:
    lock_path = path.parent / "scene.lock"
    lock_path.write_bytes(b"")
    with interface.lock_file(lock_path):
        finish_save = interface.begin_save(path)
        lock_path.open_file().break_locks()
        assert not finish_save()
    assert read_history(path) == [b"take one"]
