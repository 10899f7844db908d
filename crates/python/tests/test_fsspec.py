"""fsspec's own abstract tests, and what this file system adds."""

import contextlib
import gc
import pickle

import fsspec
import h5py
import pytest
from fsspec.tests import abstract

import truckee
from local_grid import LocalGrid
from truckee.filesystem import TruckeeFileSystem


class Fixtures(abstract.AbstractFixtures):
    @pytest.fixture
    def fs(self, grid: LocalGrid) -> TruckeeFileSystem:
        return fsspec.filesystem("truckee")

    @pytest.fixture
    def fs_path(self, directory: truckee.Path) -> str:
        return f"studio/{directory.name}"


class TestCopy(abstract.AbstractCopyTests, Fixtures):
    pass


class TestGet(abstract.AbstractGetTests, Fixtures):
    pass


class TestPut(abstract.AbstractPutTests, Fixtures):
    pass


class TestOpen(abstract.AbstractOpenTests, Fixtures):
    pass


class TestPipe(abstract.AbstractPipeTests, Fixtures):
    pass


def test_url_opens_with_h5py(directory: truckee.Path) -> None:
    url = f"truckee://studio/{directory.name}/shot/cache.h5"
    with fsspec.open(url, "wb") as stream, h5py.File(stream, "w") as file:
        file["points"] = [1, 2, 3]
    with fsspec.open(url) as stream, h5py.File(stream) as file:
        assert list(file["points"]) == [1, 2, 3]


def test_buffered_file_has_a_size(path: truckee.Path) -> None:
    """Up to fsspec 2026.9, `read_block` and `cat_file` with a negative offset use it."""
    with fsspec.filesystem("truckee").open(str(path), "rb") as stream:
        assert stream.size == len(b"take one")


def test_move_keeps_the_file(path: truckee.Path) -> None:
    filesystem = pickle.loads(pickle.dumps(fsspec.filesystem("truckee")))
    capability = path.open_file().expose_capability()
    filesystem.mv(str(path), f"{path.parent}/published/")
    assert (path.parent / "published/scene").open_file().expose_capability() == capability
    assert filesystem.cat_file(f"{path.parent}/published/scene", start=-3) == b"one"


def test_transaction_defers_or_discards_its_files(path: truckee.Path) -> None:
    filesystem = fsspec.filesystem("truckee")
    with pytest.raises(ZeroDivisionError), filesystem.transaction:
        filesystem.pipe_file(str(path), b"discarded")
        raise ZeroDivisionError
    with filesystem.transaction:
        filesystem.pipe_file(str(path), b"take two")
        assert path.read_bytes() == b"take one"
    assert path.read_bytes() == b"take two"


def test_outage_is_not_reported_as_absence(grid: LocalGrid, path: truckee.Path) -> None:
    filesystem = fsspec.filesystem("truckee", timeout=1)
    with grid.pause_servers(5):
        for query in [filesystem.exists, filesystem.isfile, filesystem.isdir, filesystem.find]:
            with pytest.raises(truckee.UnavailableError):
                query(str(path.parent))


def test_transaction_defers_a_copy(path: truckee.Path) -> None:
    filesystem, destination = fsspec.filesystem("truckee"), path.parent / "copy"
    with filesystem.transaction:
        filesystem.cp_file(str(path), str(destination))
        assert not destination.exists()
    assert destination.read_bytes() == b"take one"


@pytest.mark.parametrize("compression", ["gzip", "bz2", "xz", "zip"])
@pytest.mark.parametrize(("mode", "data"), [("wb", b"take two"), ("w", "take two")])
def test_compressed_file_commits_when_it_closes(
    path: truckee.Path, compression: str, mode: str, data: bytes | str
) -> None:
    filesystem, version = fsspec.filesystem("truckee"), path.stat().version
    with filesystem.open(str(path), mode, compression=compression) as stream:
        stream.write(data)
    with filesystem.open(str(path), compression=compression) as reader:
        assert (reader.read(), path.stat().version) == (b"take two", version + 1)
    stream = filesystem.open(str(path), mode, compression=compression)
    stream.write(data)
    path.write_bytes(b"rival")
    with pytest.raises(truckee.ConflictError):
        stream.close()
    assert path.read_bytes() == b"rival"


@pytest.mark.parametrize("mode", ["wb", "wt"])
def test_gzip_trailer_does_not_hide_a_conflict(path: truckee.Path, mode: str) -> None:
    open_file = fsspec.open(f"truckee://{path}", mode, compression="gzip")
    with pytest.raises(truckee.ConflictError), open_file:
        path.write_bytes(b"rival")


def test_failed_compressed_write_changes_nothing(path: truckee.Path) -> None:
    filesystem = fsspec.filesystem("truckee")
    with pytest.raises(ValueError, match="unknown"):
        filesystem.open(str(path), "wb", compression="unknown")
    with pytest.raises(ZeroDivisionError), filesystem.open(str(path), "wb", compression="gzip"):
        raise ZeroDivisionError
    gc.collect()
    assert path.read_bytes() == b"take one"


@pytest.mark.parametrize(
    ("source", "destination", "expected"),
    [
        ("*", "archive/", ["archive/a", "archive/b", "archive/shot/a"]),
        ("**/a", "archive", ["archive/a", "archive/b", "archive/shot/a"]),
        ("shot/**", "archive", ["a", "archive/b", "archive/a"]),
        ("*", "", ["a", "archive/b", "shot/a"]),
        (["a", "archive/b"], "archive/", ["archive/a", "archive/b", "shot/a"]),
        (["a", "shot"], ["c", "take"], ["c", "archive/b", "take/a"]),
        (["a", "shot/a"], "archive/", None),
        (["a", "shot/a"], ["shot/a", "a"], None),
        ("*", "archive/old/", None),
    ],
)
def test_move_of_several_sources_keeps_every_file(
    directory: truckee.Path,
    source: str | list[str],
    destination: str | list[str],
    expected: list[str] | None,
) -> None:
    def add_prefix(names: str | list[str]) -> str | list[str]:
        prefix = f"studio/{directory.name}/"
        return prefix + names if isinstance(names, str) else [prefix + name for name in names]

    filesystem, names = fsspec.filesystem("truckee"), ["a", "archive/b", "shot/a"]
    contents = [name.encode() for name in names]
    filesystem.pipe(dict(zip(add_prefix(names), contents, strict=True)))
    with contextlib.nullcontext() if expected else pytest.raises(ValueError, match="destination"):
        filesystem.mv(add_prefix(source), add_prefix(destination), recursive=True)
    actual = filesystem.cat(filesystem.find(add_prefix("")))
    assert actual == dict(zip(add_prefix(expected or names), contents, strict=True))
