"""Encodings and retention, on grids of their own."""

import contextlib
import errno
import pathlib
import random
import re
import shutil
from collections.abc import Iterator

import fsspec
import pytest

import truckee
from local_grid import LocalGrid


@contextlib.contextmanager
def start_grid(directory: pathlib.Path, *options: str) -> Iterator[tuple[LocalGrid, truckee.Path]]:
    grid = LocalGrid(directory / "grid")
    grid.start_servers(*options)
    try:
        root = grid.run_command("mkdir").decode().strip()
        grid.run_command("alias", "add", "own", root)
        yield grid, truckee.Client(grid.config_path).get_path("own:")
    finally:
        grid.stop_servers()
        shutil.rmtree(grid.directory)


@pytest.fixture(autouse=True)
def isolate_aliases(tmp_path: pathlib.Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "config"))


def test_only_an_explicit_truncation_frees_space_on_full_servers(tmp_path: pathlib.Path) -> None:
    with start_grid(tmp_path, "--servers=10", "--capacity=96MiB") as (grid, root):
        for name in ["scene", "log"]:
            (root / name).write_bytes(b"the only copy")
        (root / "spare").write_bytes(random.randbytes(2 << 20))
        with pytest.raises(OSError) as caught:
            for index in range(200):
                (root / f"filler{index}").write_bytes(random.randbytes(3 << 20))
        assert caught.value.errno == errno.ENOSPC
        grid.run_command("delete", "own:spare")
        save = fsspec.open("truckee://own/scene", "wb", config=grid.config_path)
        with contextlib.suppress(KeyError, OSError), save:
            raise KeyError
        scene, log = root / "scene", truckee.Client(grid.config_path).open_file("own:log")
        versions = [None, *(retained.version for retained in scene.open_file().list_versions())]
        assert b"the only copy" in [scene.read_bytes(version=version) for version in versions]
        log.truncate(0)
        assert log.list_versions() == []


def test_file_of_unknown_size_gets_the_archive_encoding(tmp_path: pathlib.Path) -> None:
    with start_grid(tmp_path, "--servers=12") as (grid, root):
        grid.run_command("mkdir", "own:archive", "--profile=archive")
        directory = root / "archive"
        (directory / "large").write_bytes(bytes(4 << 20))
        (directory / "small").write_bytes(b"small")
        (directory / "created").create_file()
        for mode in ["ab", "wb"]:
            with (directory / mode).open(mode) as stream:
                stream.flush()
        encodings = {
            path.name: re.findall(rb"\d+-of-\d+", grid.run_command("stat", str(path)))
            for path in directory.iterdir()
        }
        assert [name for name in encodings if encodings[name] != encodings["large"]] == ["small"]
