"""Range reads, atomic writes and their outcomes."""

import errno
import pickle
from concurrent.futures import ThreadPoolExecutor

import numpy
import pytest

import truckee
from local_grid import LocalGrid


def test_ranges_of_a_huge_file_commit_as_one_version(directory: truckee.Path) -> None:
    file = (directory / "reel").create_file(60 << 30)
    base_version = file.stat().version
    array = numpy.arange(6, dtype=numpy.uint8)[::2]
    version = file.write_ranges([(0, bytearray(b"head")), (40 << 30, array)], size=50 << 30)
    assert version == base_version + 1
    assert file.read_with_version(0, 5) == truckee.ReadResult(b"head\0", version, 50 << 30)
    assert file.read(40 << 30, 3) == bytes([0, 2, 4])
    file.truncate(2)
    file.append(b"y")
    assert file.read(0, 100) == b"hey"


def test_conditional_increments_are_never_lost(directory: truckee.Path) -> None:
    path = directory / "counter"
    path.create_file(8)

    def increment_counter(_: int) -> None:
        file = truckee.Client().open_file(str(path))
        success_count = 0
        while success_count < 10:
            result = file.read_with_version(0, 8)
            data = (int.from_bytes(result.data, "big") + 1).to_bytes(8, "big")
            try:
                file.write(0, data, if_version=result.version)
            except truckee.ConflictError:
                continue
            success_count += 1

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(increment_counter, range(3)))
    assert int.from_bytes(path.read_bytes(), "big") == 30


def test_write_to_a_replaced_file_is_a_conflict(
    path: truckee.Path, rival_path: truckee.Path
) -> None:
    file = path.open_file()
    (rival_path.parent / "new").write_bytes(b"take two")
    (rival_path.parent / "new").replace(rival_path)
    with pytest.raises(truckee.ConflictError):
        file.write(0, b"lost")


def test_bad_arguments_change_nothing(path: truckee.Path) -> None:
    file = path.open_file()
    with pytest.raises(ValueError, match="offset is -1"):
        file.write_ranges([(0, b"x"), (-1, b"x")])
    with pytest.raises(TypeError):
        file.write(0, 5)
    for offset, length in [(1 << 42, 1), (0, (64 << 20) + 1)]:
        with pytest.raises(OSError, match="over the limit") as caught:
            file.write(offset, bytes(length))
        assert caught.value.errno == errno.EFBIG
    assert (file.stat().version, path.read_bytes()) == (1, b"take one")


def test_edits_and_reads_continue_without_two_racks(grid: LocalGrid, path: truckee.Path) -> None:
    with grid.pause_servers(2):
        path.open_file().write(5, b"two")
        assert truckee.Client().get_path(str(path)).read_bytes() == b"take two"


def test_outage_is_unavailable_or_resolvable(grid: LocalGrid, path: truckee.Path) -> None:
    file = path.open_file()
    file.write(0, b"T")
    with grid.pause_servers(5):
        with pytest.raises((truckee.IndeterminateError, truckee.UnavailableError)) as caught:
            file.write(5, b"two")
        with pytest.raises(truckee.UnavailableError):
            path.exists()
    error = pickle.loads(pickle.dumps(caught.value))
    is_applied = isinstance(error, truckee.IndeterminateError) and file.resolve_write(
        error.pending_write
    )
    assert path.read_bytes() == (b"Take two" if is_applied else b"Take one")
