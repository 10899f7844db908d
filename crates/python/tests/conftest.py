"""One grid for each test process, and one directory on it for each test."""

import shutil
import uuid
from collections.abc import Iterator

import pytest

import truckee
from local_grid import LocalGrid


@pytest.fixture(scope="session")
def grid(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalGrid]:
    grid = LocalGrid(tmp_path_factory.mktemp("grid"))
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_CONFIG_HOME", str(tmp_path_factory.mktemp("config")))
        patch.setenv("TRUCKEE_CONFIG", str(grid.config_path))
        grid.start_servers()
        try:
            grid.run_command("alias", "create", "studio")
            yield grid
        finally:
            grid.stop_servers()
            shutil.rmtree(grid.directory)


@pytest.fixture
def client(grid: LocalGrid) -> truckee.Client:
    return truckee.Client()


@pytest.fixture
def directory(client: truckee.Client) -> truckee.Path:
    directory = client.get_path(f"studio:{uuid.uuid4().hex}")
    directory.mkdir()
    return directory


@pytest.fixture
def path(directory: truckee.Path) -> truckee.Path:
    """A file with the contents `take one`."""
    path = directory / "scene"
    path.write_bytes(b"take one")
    return path


@pytest.fixture
def rival_path(path: truckee.Path) -> truckee.Path:
    """The same file, through another client."""
    return truckee.Client().get_path(str(path))
