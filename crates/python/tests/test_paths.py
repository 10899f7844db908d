"""Names, directories and their errors."""

import errno
import json
import os
import pathlib

import pytest

import truckee
from local_grid import LocalGrid


def test_commands_and_python_see_each_others_files(grid: LocalGrid, path: truckee.Path) -> None:
    assert grid.run_command("get", str(path), "-") == b"take one"
    grid.run_command("put", "-", str(path), data=b"take two")
    assert path.read_bytes() == b"take two"


def test_directories_are_created_listed_renamed_and_removed(directory: truckee.Path) -> None:
    shot = directory / "show/shot"
    shot.mkdir(parents=True)
    shot.mkdir(exist_ok=True)
    names = ["a b:c", "é", os.fsdecode(b"\xff")]
    for name in names:
        (shot / name).write_text("x")
    assert [child.name for child in shot.iterdir()] == names
    assert {name: status.size for name, status in shot.list_statuses().items()} == dict.fromkeys(
        names, 1
    )
    renamed = shot.rename(directory / "renamed")
    assert (renamed.is_dir(), shot.exists(), renamed.parent) == (True, False, directory)
    with pytest.raises(OSError, match="not empty") as caught:
        renamed.rmdir()
    assert caught.value.errno == errno.ENOTEMPTY
    renamed.remove_tree()
    assert list(directory.iterdir()) == [directory / "show"]


def test_replaced_and_removed_files_go_to_the_trash(grid: LocalGrid, path: truckee.Path) -> None:
    temporary_path = path.parent / "temporary"
    temporary_path.write_bytes(b"take two")
    with pytest.raises(FileExistsError):
        temporary_path.rename(path)
    temporary_path.replace(str(path))
    path.rename(temporary_path)
    grid.run_command("trash", "restore", str(path))
    assert path.read_bytes() == b"take one"
    path.unlink()
    path.unlink(missing_ok=True)
    assert not path.exists()


def test_wrong_names_raise_the_usual_errors(path: truckee.Path) -> None:
    with pytest.raises(FileNotFoundError, match="missing"):
        (path.parent / "missing").read_bytes()
    with pytest.raises(FileNotFoundError):
        (path.parent / "missing/file").open("wb")
    with pytest.raises(NotADirectoryError):
        (path / "child").stat()
    with pytest.raises(IsADirectoryError):
        path.parent.open("wb")
    with pytest.raises(FileExistsError):
        path.mkdir(exist_ok=True)
    with pytest.raises(ValueError, match="invalid name"):
        path / ".."


def test_bad_configuration_and_targets_name_their_cause(
    client: truckee.Client, tmp_path: pathlib.Path
) -> None:
    with pytest.raises(truckee.TruckeeError, match=r"missing\.toml"):
        truckee.Client(tmp_path / "missing.toml")
    with pytest.raises(ValueError, match="timeout is -1"):
        truckee.Client(timeout=-1)
    with pytest.raises(ValueError, match="no alias 'unknown'"):
        client.open_file("unknown:file")
    with pytest.raises(ValueError, match="not a capability"):
        client.open_file("/local/file")


def test_capability_is_a_target_and_never_printed(
    client: truckee.Client, path: truckee.Path, tmp_path: pathlib.Path
) -> None:
    capability = path.open_file().expose_capability()
    (tmp_path / "capability").write_text(capability + "\r\n", encoding="utf-8-sig")
    assert client.get_path(f"@{tmp_path}/capability").read_bytes() == b"take one"
    assert client.get_path(capability).read_bytes() == b"take one"
    with pytest.raises(FileNotFoundError) as caught:
        (path.parent / capability).stat()
    assert capability[5:] not in f"{client.get_path(capability)!r} {caught.value}"


def test_read_capability_cannot_write(
    grid: LocalGrid, client: truckee.Client, path: truckee.Path
) -> None:
    capability = grid.run_command("cap", str(path.parent), "--read").decode().strip()
    directory = client.get_path(capability)
    assert (directory / path.name).read_bytes() == b"take one"
    for name in [path.name, "new"]:
        with pytest.raises(PermissionError):
            (directory / name).open("wb")


def test_large_files_get_the_profile_of_their_directory(
    grid: LocalGrid, directory: truckee.Path
) -> None:
    grid.run_command("mkdir", "-p", str(directory), "--profile", "archive")
    directory = truckee.Client().get_path(str(directory))
    for name, size, segment_size in [("large", 1 << 20, 65536), ("small", 100, 4096)]:
        path, data = directory / name, os.urandom(size)
        path.write_bytes(data)
        assert grid.run_command("get", str(path), "-") == data
        status = json.loads(grid.run_command("stat", "--json", str(path)))
        assert status["segment_size"] == segment_size
