"""fsspec's calls act on the named entry and version, and report what they have applied."""

import pathlib
from collections.abc import Callable
from typing import Any
from unittest import mock

import fsspec
import pytest

import truckee
from local_grid import LocalGrid
from truckee.filesystem import TruckeeFileSystem


@pytest.fixture
def filesystem(grid: LocalGrid) -> TruckeeFileSystem:
    return fsspec.filesystem("truckee")


def test_version_is_applied_or_refused(filesystem: TruckeeFileSystem, path: truckee.Path) -> None:
    version, url = path.stat().version, f"truckee://{path}"
    path.write_bytes(b"damaged contents")
    with fsspec.open(url, version=version) as stream:
        assert stream.read() == b"take one"
    assert fsspec.filesystem("truckee", version=version).size(url) == 8
    filesystem.copy(url, f"{url}.copy", version=version)
    assert filesystem.cat(f"{url}.copy") == b"take one"
    with fsspec.open(url, pin=True) as stream:
        path.write_bytes(b"take two")
        assert stream.read() == b"damaged contents"
    with pytest.raises(ValueError, match="version"):
        fsspec.open(url, "wb", version=version).open()
    with pytest.raises(ValueError, match="version"):
        filesystem.mv(url, f"{url}.moved", version=version)


@pytest.mark.parametrize(
    ("pattern", "options"),
    [
        ("work/*", {"recursive": True}),
        (["work"], {"recursive": True}),
        ("work/**", {}),
        ("work/**/*.usd", {}),
        ("work/*/*", {"recursive": True}),
        ("work/*", {"recursive": True, "maxdepth": 3}),
        ("work/library", {"recursive": True, "maxdepth": 2}),
    ],
)
def test_removal_enters_no_link(
    grid: LocalGrid,
    filesystem: TruckeeFileSystem,
    directory: truckee.Path,
    pattern: str | list[str],
    options: dict[str, Any],
) -> None:
    root = f"studio/{directory.name}"
    expected = {f"{root}/library/rock.usd": b"rock", f"{root}/library/trees/oak.usd": b"oak"}
    filesystem.pipe({**expected, f"{root}/work/shot/draft.usd": b"draft"})
    grid.run_command("ln", f"{directory}/library", f"{directory}/work/library")
    names = filesystem.find(f"{root}/work")
    target = f"{root}/{pattern}" if isinstance(pattern, str) else [f"{root}/{pattern[0]}"]
    filesystem.rm(target, **options)
    assert filesystem.cat(filesystem.find(f"{root}/library")) == expected
    assert filesystem.find(f"{root}/work") != names


def test_move_enters_no_link(
    grid: LocalGrid, filesystem: TruckeeFileSystem, directory: truckee.Path
) -> None:
    filesystem.pipe({f"{directory}/library/rock.usd": b"", f"{directory}/work/draft.usd": b""})
    grid.run_command("ln", f"{directory}/library", f"{directory}/work/library")
    filesystem.mv(f"{directory}/work/**/*.usd", f"{directory}/archive")
    assert (directory / "library/rock.usd").exists()
    assert [path.name for path in (directory / "archive").iterdir()] == ["draft.usd"]


def test_existing_name_is_no_pattern(
    filesystem: TruckeeFileSystem, directory: truckee.Path
) -> None:
    root = f"studio/{directory.name}"
    names = ["take1/frame", "plate1", "take[1]/frame", "take[1]/other", "plate[1]", "plate?"]
    for name in names:
        filesystem.pipe_file(f"{root}/{name}", name.encode())
    assert filesystem.cat(f"{root}/plate[1]") == b"plate[1]"
    tree = [f"{root}/take[1]{name}" for name in ["", "/frame", "/other"]]
    assert filesystem.expand_path([tree[0], f"{root}/absent*"], recursive=True) == tree
    assert filesystem.glob(f"{root}/take[1]/*") == tree[1:]
    assert [file.path for file in fsspec.open_files(f"truckee://{root}/take[1]/f*")] == [tree[1]]
    filesystem.rm(f"{root}/take[1]/f*")
    filesystem.rm(f"{root}/take[1]", recursive=True)
    filesystem.rm([f"{root}/plate?"])
    filesystem.mv(f"{root}/plate[1]", f"{root}/final")
    expected = {"final": b"plate[1]", "plate1": b"plate1", "take1/frame": b"take1/frame"}
    assert filesystem.cat(filesystem.find(root)) == {
        f"{root}/{name}": data for name, data in expected.items()
    }


def test_existing_name_after_a_wildcard_is_no_pattern(
    filesystem: TruckeeFileSystem, directory: truckee.Path
) -> None:
    root = f"studio/{directory.name}"
    paths = [f"{root}/{name}/frame" for name in ["a/take1", "a/take[1]", "b/take1"]]
    filesystem.pipe(dict.fromkeys(paths, b"frame"))
    assert filesystem.glob(f"{root}/*/take[1]/*") == [paths[1]]
    assert filesystem.glob(f"{root}/**/take[1]/frame") == [paths[1]]
    assert filesystem.glob(f"{root}/*/take[12]/*") == [paths[0], paths[2]]
    filesystem.rm(f"{root}/*/take[1]", recursive=True)
    assert filesystem.find(root) == [paths[0], paths[2]]


@pytest.mark.parametrize("is_local", [False, True])
@pytest.mark.parametrize(
    ("source", "destination", "expected"),
    [
        ("take[1]", "", "take[1]/scene"),
        ("take[1]", "new", "new/scene"),
        ("take[1]/", "new/", "new/scene"),
        ("take[1]/scene", "new", "new"),
        ("take[1]/scene", "new/", "new/scene"),
    ],
)
def test_copy_of_a_name_with_brackets_has_the_usual_destination(
    filesystem: TruckeeFileSystem,
    directory: truckee.Path,
    tmp_path: pathlib.Path,
    is_local: bool,
    source: str,
    destination: str,
    expected: str,
) -> None:
    target = fsspec.filesystem("file") if is_local else filesystem
    root = str(tmp_path) if is_local else f"studio/{directory.name}/shots"
    filesystem.pipe_file(f"{directory}/take[1]/scene", b"take")
    target.pipe_file(f"{root}/scene", b"final")
    copy = filesystem.get if is_local else filesystem.copy
    copy(f"{directory}/{source}", f"{root}/{destination}", recursive=True)
    contents = {name: target.cat_file(name) for name in target.find(root)}
    assert contents == {f"{root}/scene": b"final", f"{root}/{expected}": b"take"}


@pytest.mark.parametrize(
    ("source", "destination", "expected"),
    [
        ("take[1]", "new", {"new/scene": "take[1]/scene"}),
        ("take[1]", "", {"take[1]/scene": "take[1]/scene"}),
        ("take[1]/", "new/", {"new/scene": "take[1]/scene"}),
        ("plate[1]", "new", {"new": "plate[1]"}),
        ("plate[1]", "new/", {"new/plate[1]": "plate[1]"}),
        ("take[1]/s*", "new", {"new/scene": "take[1]/scene"}),
        ("plate[12]", "new", {"new/plate1": "plate1"}),
        (["only[1]", "plate1"], "new/", {"new/only[1]": "only[1]", "new/plate1": "plate1"}),
    ],
)
@pytest.mark.parametrize("working_directory", ["shot", "shot[1]"])
def test_existing_local_name_is_no_pattern(
    filesystem: TruckeeFileSystem,
    directory: truckee.Path,
    tmp_path: pathlib.Path,
    monkeypatch: pytest.MonkeyPatch,
    working_directory: str,
    source: str | list[str],
    destination: str,
    expected: dict[str, str],
) -> None:
    for name in ["take[1]/scene", "take1/scene", "plate[1]", "plate1", "only[1]"]:
        (local_path := tmp_path / working_directory / name).parent.mkdir(
            parents=True, exist_ok=True
        )
        local_path.write_text(name)
    monkeypatch.chdir(tmp_path / working_directory)
    root = f"studio/{directory.name}"
    filesystem.put(source, f"{root}/{destination}", recursive=True)
    contents = {name: filesystem.cat_file(name).decode() for name in filesystem.find(root)}
    assert contents == {f"{root}/{name}": text for name, text in expected.items()}


@pytest.mark.parametrize("working_directory", ["shot", "shot[1]"])
@pytest.mark.parametrize(("source", "recursive"), [(["a", "missing"], False), ("missing", True)])
def test_upload_of_a_missing_file_fails(
    filesystem: TruckeeFileSystem,
    directory: truckee.Path,
    tmp_path: pathlib.Path,
    monkeypatch: pytest.MonkeyPatch,
    working_directory: str,
    source: str | list[str],
    recursive: bool,
) -> None:
    (tmp_path / working_directory).mkdir()
    monkeypatch.chdir(tmp_path / working_directory)
    pathlib.Path("a").write_text("a")
    with pytest.raises(FileNotFoundError, match="missing"):
        filesystem.put(source, f"{directory}/new/", recursive=recursive)


def test_recursive_copy_fails_if_its_destination_is_removed(
    filesystem: TruckeeFileSystem, grid: LocalGrid, directory: truckee.Path
) -> None:
    names = ["library/assets/old", "film/notes", "delivery/assets/tree"]
    filesystem.pipe({f"{directory}/{name}": b"data" for name in names})
    grid.run_command("ln", f"{directory}/library/assets", f"{directory}/film/assets")
    filesystem.rm(f"{directory}/library/assets", recursive=True)
    with pytest.raises(FileNotFoundError, match="the directory has been removed"):
        filesystem.copy(f"{directory}/delivery/", f"{directory}/film", recursive=True)


def test_recursive_copy_skips_a_missing_source(
    filesystem: TruckeeFileSystem, path: truckee.Path
) -> None:
    sources, destinations = [f"{path}.absent", str(path)], [f"{path}.1", f"{path}.2"]
    with pytest.raises(FileNotFoundError):
        filesystem.copy(sources, destinations)
    filesystem.copy(sources, destinations, recursive=True)
    assert [filesystem.exists(destination) for destination in destinations] == [False, True]


def test_exclusive_creation_does_not_rely_on_its_check(
    filesystem: TruckeeFileSystem, path: truckee.Path, tmp_path: pathlib.Path
) -> None:
    (tmp_path / "source").write_bytes(b"late")
    creations: list[Callable[[], None]] = [
        lambda: filesystem.pipe_file(str(path), b"late", mode="create"),
        lambda: filesystem.put_file(str(tmp_path / "source"), str(path), mode="create"),
        lambda: filesystem.touch(str(path), truncate=False),
    ]
    # Another client has created the name just after the check.
    with mock.patch.object(TruckeeFileSystem, "exists", return_value=False):
        for create_file in creations:
            with pytest.raises(FileExistsError):
                create_file()
    assert path.read_bytes() == b"take one"


def test_transaction_commits_the_last_write_of_a_path(
    filesystem: TruckeeFileSystem, path: truckee.Path
) -> None:
    new_path = path.parent / "new"
    with filesystem.transaction:
        for data in [b"running", b"finished"]:
            filesystem.pipe({str(path): data, str(new_path): data})
        with pytest.raises(FileExistsError):
            filesystem.open(str(new_path), "xb")
    assert path.read_bytes() == new_path.read_bytes() == b"finished"


def test_transaction_commits_the_text_of_an_open_file(
    filesystem: TruckeeFileSystem, path: truckee.Path
) -> None:
    with filesystem.transaction:
        stream = filesystem.open(str(path), "w")
        stream.write("take two")
        other_stream = fsspec.open(f"truckee://{path}.other", "w").open()
        other_stream.write("other")
    assert (stream.closed, path.read_bytes()) == (True, b"take two")
    other_stream.close()
    assert filesystem.cat(f"{path}.other") == b"other"


def test_failure_after_an_applied_step_is_no_refusal(
    filesystem: TruckeeFileSystem, path: truckee.Path
) -> None:
    first, missing = f"{path}.first", f"{path}.absent"
    with pytest.raises(truckee.IndeterminateError, match="1 of 2"), filesystem.transaction:
        filesystem.pipe({first: b"first", str(path): b"stale"})
        path.write_bytes(b"rival")
    with pytest.raises(truckee.IndeterminateError, match="1 of 2"):
        filesystem.mv([first, missing], [f"{path}.moved", f"{path}.other"])
    with pytest.raises(truckee.IndeterminateError, match="1 of 2"):
        filesystem.rm([f"{path}.moved", missing])
    with pytest.raises(FileNotFoundError):
        filesystem.rm(missing, recursive=True)
    assert [child.read_bytes() for child in path.parent.iterdir()] == [b"rival"]
