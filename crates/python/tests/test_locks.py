"""Locks among clients and among threads."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import truckee
from local_grid import LocalGrid


def test_lock_refuses_other_clients(path: truckee.Path, rival_path: truckee.Path) -> None:
    file, rival = path.open_file(), rival_path.open_file()
    with file.lock() as lock:
        assert lock.is_held()
        assert [holder.is_shared for holder in rival.list_lock_holders()] == [False]
        with pytest.raises(truckee.LockedError):
            rival.write(0, b"x")
        for other in [rival, path.open_file()]:
            with pytest.raises(truckee.LockedError):
                other.lock(shared=True, timeout=0)
        path.write_bytes(b"take two")
        file.write(0, b"T")
    assert not lock.is_held()
    with rival.lock(shared=True, timeout=30), file.lock(shared=True, timeout=30):
        assert rival.read(0, 8) == b"Take two"


def test_locked_increments_are_never_lost(path: truckee.Path, rival_path: truckee.Path) -> None:
    path.write_text("0")

    def increment_counter(counter_path: truckee.Path) -> None:
        for _ in range(5):
            with counter_path.open_file().lock():
                counter_path.write_text(str(int(counter_path.read_text()) + 1))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(increment_counter, [path, path, rival_path, rival_path]))
    assert path.read_text() == "20"


def test_broken_lock_cannot_overwrite_its_successor(
    path: truckee.Path, rival_path: truckee.Path
) -> None:
    file, rival = path.open_file(), rival_path.open_file()
    with file.lock() as lock:
        rival.break_locks()
        with rival.lock():
            rival.write(5, b"two")
        with pytest.raises(truckee.ConflictError):
            file.write(5, b"old")
        with pytest.raises(truckee.ConflictError):
            path.write_bytes(b"old")
        assert not lock.is_held()
    assert path.read_bytes() == b"take two"


def test_lost_lock_refuses_changes_of_any_file(directory: truckee.Path) -> None:
    names = ["exclusive", "shared"]
    for name in [*names, "scene", "draft"]:
        (directory / name).write_bytes(b"first")
    rival_directory = truckee.Client().get_path(str(directory))

    def lose_lock(name: str) -> None:
        parent = truckee.Client().get_path(str(directory))
        locked_file, scene = (parent / name).open_file(), parent / "scene"
        with locked_file.lock(shared=name == "shared"):
            (parent / f"{name}.copy").write_bytes(b"old")
            (parent / f"{name}.copy").write_bytes(b"protected")
            (rival_directory / name).open_file().break_locks()
            for change in [
                lambda: locked_file.write(0, b"stale"),
                lambda: scene.write_bytes(b"stale"),
                lambda: scene.open_file().append(b"stale"),
                lambda: (parent / "draft").replace(scene),
                scene.open_file().delete_all_versions,
                scene.unlink,
                scene.remove_tree,
            ]:
                with pytest.raises(truckee.ConflictError, match="was broken or has expired"):
                    change()
        (parent / f"{name}.copy").unlink()

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lose_lock, names))
    assert [path.read_bytes() for path in directory.iterdir()] == [b"first"] * 4


@pytest.mark.parametrize("is_shared", [False, True])
def test_lock_refuses_writes_of_other_threads(path: truckee.Path, is_shared: bool) -> None:
    file = path.open_file()
    with ThreadPoolExecutor(1) as pool:
        with file.lock(shared=is_shared):
            for change in [lambda: file.write(0, b"x"), lambda: path.write_bytes(b"x")]:
                with pytest.raises(truckee.LockedError, match="another thread"):
                    pool.submit(change).result()
            file.write(0, b"T")
        pool.submit(file.write, 5, b"two").result()
    assert path.read_bytes() == b"Take two"


@pytest.mark.parametrize("is_shared", [False, True])
def test_lock_waits_for_the_write_of_another_thread(path: truckee.Path, is_shared: bool) -> None:
    file, is_finished = path.open_file(), threading.Event()

    def append_records() -> None:
        while not is_finished.wait(0.001):
            with contextlib.suppress(truckee.LockedError):
                file.append(b"x")

    with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
        appender = pool.submit(append_records)
        stack.callback(is_finished.set)
        for _ in range(40):
            size = file.stat().size
            while file.stat().size == size:
                assert not appender.done(), appender.result()
            with file.lock(shared=is_shared):
                assert len({file.stat().size for _ in range(10)}) == 1


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("change", ["rename", "replace", "unlink"])
def test_other_threads_change_a_locked_name_as_other_clients_do(
    directory: truckee.Path, change: str, is_shared: bool
) -> None:
    def is_refused(parent: truckee.Path, name: str) -> bool:
        try:
            if change == "rename":
                (parent / name).rename(parent / f"{name}.moved")
            elif change == "replace":
                (parent / f"{name}.new").replace(parent / name)
            else:
                (parent / name).unlink()
        except truckee.LockedError:
            return True
        return False

    outcomes = []
    rival_directory = truckee.Client().get_path(str(directory))
    for name, parent in [("thread", directory), ("client", rival_directory)]:
        (directory / f"{name}.new").write_bytes(b"new")
        with (directory / name).create_file(1).lock(shared=is_shared), ThreadPoolExecutor() as pool:
            outcomes.append(pool.submit(is_refused, parent, name).result())
    assert outcomes[0] == outcomes[1]


@pytest.mark.parametrize("is_shared", [False, True])
def test_own_changes_do_not_lose_a_lock(path: truckee.Path, is_shared: bool) -> None:
    draft = path.parent / "draft"
    with path.open_file().lock(shared=is_shared):
        for data in [b"two", b"three"]:
            path.write_bytes(data)
            draft.write_bytes(data)
            draft.replace(path)
        path.unlink()
        path.write_bytes(b"four")
        path.open_file().append(b"!")
    assert path.read_bytes() == b"four!"


def test_lock_of_a_recoded_file_is_refused(grid: LocalGrid, directory: truckee.Path) -> None:
    path = directory / "queue.lock"
    grid.run_command("create", str(path), "--segment-size", "64KiB")
    old_file = path.open_file()
    grid.run_command("recode", str(path), "--profile", "default", "--search", str(directory))
    with pytest.raises(truckee.ConflictError):
        old_file.lock()
    with path.open_file().lock() as lock:
        assert lock.is_held()


def test_append_does_not_outlast_a_lock_under_which_its_file_is_removed(path: truckee.Path) -> None:
    rival = truckee.Client(timeout=120).get_path(str(path)).open_file()
    with ThreadPoolExecutor(1) as pool, path.open_file().lock():
        append = pool.submit(rival.append, b"line")
        wait([append], timeout=2)
        path.unlink()
    assert isinstance(append.exception(), truckee.ConflictError)
