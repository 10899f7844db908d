"""fsspec's own abstract tests, and what this file system adds."""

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
