"""File objects, compared with local files."""

import pathlib
import random
import zipfile

import h5py
import numpy
import pytest

import truckee
from local_grid import LocalGrid, wait_for_servers


@pytest.mark.parametrize(
    ("seed", "max_offset", "max_length", "flush_weight"),
    [(1, 20_000, 6000, 8), (2, 1 << 20, 100, 1), (3, 12 << 20, 3 << 20, 4)],
)
@pytest.mark.parametrize("mode", ["r+b", "w+b"])
def test_random_calls_match_a_local_file(
    path: truckee.Path,
    tmp_path: pathlib.Path,
    mode: str,
    seed: int,
    max_offset: int,
    max_length: int,
    flush_weight: int,
) -> None:
    generator, local_path = random.Random(seed), tmp_path / "expected"
    local_path.write_bytes(generator.randbytes(max_offset // 2))
    path.write_bytes(local_path.read_bytes())
    calls = generator.choices(
        ["write", "read", "truncate", "flush"], [60, 20, 4, flush_weight], k=200
    )
    with path.open(mode) as actual, local_path.open(mode, buffering=0) as expected:
        for call in calls:
            offset, length = generator.randrange(max_offset), generator.randrange(max_length)
            assert actual.seek(offset) == expected.seek(offset)
            arguments = {"write": [generator.randbytes(length)], "read": [length]}.get(call, [])
            assert getattr(actual, call)(*arguments) == getattr(expected, call)(*arguments)
            assert actual.tell() == expected.tell()
            if call == "flush":
                assert path.read_bytes() == local_path.read_bytes()
    assert path.read_bytes() == local_path.read_bytes()


@pytest.mark.parametrize("mode", ["w", "wb", "r+b", "a", "ab"])
def test_exception_discards_the_changes(path: truckee.Path, mode: str) -> None:
    with pytest.raises(ZeroDivisionError), path.open(mode) as stream:
        stream.write(b"half" if "b" in mode else "half")
        raise ZeroDivisionError
    assert (stream.closed, path.read_bytes()) == (True, b"take one")


def test_failed_open_changes_nothing(path: truckee.Path) -> None:
    with pytest.raises(LookupError):
        path.open("w", encoding="unknown")
    with pytest.raises(ValueError, match="mode is 'rw'"):
        path.open("rw")
    with pytest.raises(ValueError, match="read-only"):
        path.open("wb", pin=True)
    assert path.read_bytes() == b"take one"


def test_new_file_appears_whole(directory: truckee.Path) -> None:
    path, data = directory / "frame", random.randbytes(9 << 20)
    with path.open("xb") as stream:
        stream.write(data)
        assert not path.exists()
    assert path.read_bytes() == data


@pytest.mark.parametrize("mode", ["r+b", "wb"])
def test_stale_save_is_refused(path: truckee.Path, rival_path: truckee.Path, mode: str) -> None:
    stream = path.open(mode)
    stream.write(b"stale")
    rival_path.write_bytes(b"take two")
    with pytest.raises(truckee.ConflictError):
        stream.close()
    assert (stream.closed, path.read_bytes()) == (True, b"take two")


@pytest.mark.parametrize("mode", ["w", "r+", "a"])
def test_refused_flush_is_never_acknowledged_or_applied(
    path: truckee.Path, rival_path: truckee.Path, mode: str
) -> None:
    stream = path.open(mode)
    stream.write("refused")
    with rival_path.open_file().lock(), pytest.raises(truckee.LockedError):
        stream.flush()
    for call in [stream.flush, stream.close]:
        with pytest.raises(truckee.LockedError):
            call()
    stream.close()
    assert (stream.closed, path.read_bytes()) == (True, b"take one")


@pytest.mark.parametrize(("mode", "error"), [("w", truckee.ConflictError), ("x", FileExistsError)])
def test_second_creator_is_refused(directory: truckee.Path, mode: str, error: type) -> None:
    path = directory / "frame"
    stream = path.open(mode)
    path.write_text("first")
    with pytest.raises(error):
        stream.close()
    assert path.read_text() == "first"


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_appends_write_one_byte_order_mark(directory: truckee.Path, encoding: str) -> None:
    for line in ["one", "two"]:
        with (directory / "log").open("a", encoding=encoding) as stream:
            stream.write(line)
    assert (directory / "log").read_bytes() == "onetwo".encode(encoding)


def test_reader_never_mixes_versions(path: truckee.Path, rival_path: truckee.Path) -> None:
    with path.open("rb", buffering=0) as latest, path.open("rb", 0, pin=True) as pinned:
        assert latest.read(4) == pinned.read(4) == b"take"
        rival_path.write_bytes(b"TAKE TWO")
        assert pinned.read() == b" one"
        with pytest.raises(truckee.ConflictError, match="pin=True"):
            latest.read()


def test_appends_of_two_clients_are_kept(path: truckee.Path, rival_path: truckee.Path) -> None:
    with path.open("a") as first, rival_path.open("a") as second:
        first.write("\r\nthree")
        second.write("\ntwo")
    with path.open() as reader:
        assert list(reader) == ["take one\n", "two\n", "three"]


def test_h5py_edits_a_dataset_in_place(directory: truckee.Path) -> None:
    path, points = directory / "cache.h5", numpy.random.default_rng(1).random((1000, 1000))
    with path.open("w+b") as stream, h5py.File(stream, "w") as file:
        file.create_dataset("points", data=points, chunks=(100, 100))
    with path.open("r+b") as stream, h5py.File(stream, "r+") as file:
        file["points"][7] = points[7] = 0
        file.attrs["take"] = 2
    with path.open("rb") as stream, h5py.File(stream) as file:
        assert (file["points"][:] == points).all()
        assert file.attrs["take"] == 2


def test_numpy_saves_and_loads(directory: truckee.Path) -> None:
    array = numpy.arange(100_000).reshape(100, 1000)
    with (directory / "a.npy").open("wb") as stream:
        numpy.save(stream, array)
    with (directory / "a.npz").open("wb") as stream:
        numpy.savez(stream, array=array)
    with (directory / "a.npy").open("rb") as stream:
        assert (numpy.load(stream) == array).all()
    with (directory / "a.npz").open("rb") as stream:
        assert (numpy.load(stream)["array"] == array).all()
        assert zipfile.ZipFile(stream).testzip() is None


@pytest.mark.parametrize(("range_count", "range_bytes"), [(3000, 4), (400, 250_000)])
def test_scattered_writes_are_committed(
    path: truckee.Path, range_count: int, range_bytes: int
) -> None:
    generator, stride_bytes = random.Random(1), range_bytes + 12_345
    expected = bytearray(generator.randbytes(range_count * stride_bytes // 2))
    path.write_bytes(expected)
    expected += bytes(len(expected))
    path.open_file().truncate(len(expected))
    with path.open("r+b") as stream:
        for offset in range(1, len(expected), stride_bytes):
            data = expected[offset : offset + range_bytes] = generator.randbytes(range_bytes)
            stream.seek(offset)
            stream.write(data)
    assert path.read_bytes() == expected


@pytest.mark.parametrize("buffering", [-1, 0])
def test_failed_read_skips_nothing(grid: LocalGrid, path: truckee.Path, buffering: int) -> None:
    expected = b"x" * 100_000 + b"\nend"
    path.write_bytes(expected)
    path = truckee.Client(timeout=2).get_path(str(path))
    with path.open("rb", buffering) as binary, path.open("r", buffering) as text:
        assert (binary.read(100), text.read(100)) == (b"x" * 100, "x" * 100)
        calls = [lambda: binary.read(50_000), binary.readline, text.readline]
        with grid.pause_servers(10):
            for call in calls:
                with pytest.raises(truckee.UnavailableError):
                    call()
        wait_for_servers(path)
        assert binary.read() == expected[100:]
        for call in [text.readline, text.read, text.read]:
            with pytest.raises(truckee.TruckeeError, match="lost buffered text"):
                call()
        text.seek(0)
        assert text.read() == expected.decode()
