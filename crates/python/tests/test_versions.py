"""Retained versions."""

import pytest

import truckee
from local_grid import LocalGrid


def test_save_can_be_read_and_restored_without_two_racks(
    grid: LocalGrid, path: truckee.Path
) -> None:
    file = path.open_file()
    path.write_bytes(b"take two!")
    with grid.pause_servers(2):
        [retained] = file.list_versions()
        assert (retained.version, retained.size, retained.name) == (1, 8, None)
        assert retained.expiry_time > retained.replaced_time
        assert path.read_text(version=1) == "take one"
        file.restore_version(1)
        assert path.read_bytes() == b"take one"
        assert path.read_bytes(version=file.list_versions()[0].version) == b"take two!"


def test_each_save_through_one_object_retains(path: truckee.Path) -> None:
    with path.open("r+b") as stream:
        for data in [b"1", b"2"]:
            stream.write(data)
            stream.flush()
    versions = [entry.version for entry in path.open_file().list_versions()]
    assert [path.read_bytes(version=version) for version in versions] == [b"1ake one", b"take one"]


def test_steady_overwrites_retain_only_a_rivals_change(
    path: truckee.Path, rival_path: truckee.Path
) -> None:
    file, rival = path.open_file(), rival_path.open_file()
    own_version = [file.write(0, b"1") for _ in range(100)][-1]
    rival_version = rival.write(0, b"2")
    file.write(0, b"3", retry=True)
    versions = [entry.version for entry in file.list_versions()]
    assert versions[:2] == [rival_version, own_version]
    # A stall of the machine counts as a pause, so a few later writes may have retained.
    assert sum(16 < version < own_version for version in versions) < 8


def test_steps_of_one_object_displace_only_three_saves(path: truckee.Path) -> None:
    saves = {path.open_file().write(0, b"1") for _ in range(13)}
    file = path.open_file()
    for _ in range(20):
        file.write(0, b"2")
    assert len(saves - {entry.version for entry in file.list_versions()}) <= 3


def test_save_of_another_client_is_no_step(path: truckee.Path, rival_path: truckee.Path) -> None:
    file = path.open_file()
    file.write(0, b"1")
    saves = set()
    for _ in range(5):
        saves.add(rival_path.open_file().write(0, b"2"))
        file.write(0, b"1", retry=True)
    other_file = path.open_file()
    for _ in range(16):
        other_file.write(0, b"3")
    assert saves <= {entry.version for entry in file.list_versions()}


def test_named_version_lasts_until_deleted(path: truckee.Path) -> None:
    file = path.open_file()
    version = file.keep_version("approved")
    file.truncate(0)
    named = [entry for entry in file.list_versions() if entry.name == "approved"]
    assert [(entry.version, entry.expiry_time) for entry in named] == [(version, None)]
    assert path.read_bytes(version=version) == b"take one"
    file.delete_version(version)
    with pytest.raises(truckee.VersionNotRetainedError):
        path.read_bytes(version=version)
    file.delete_all_versions()
    assert file.list_versions() == []


def test_read_capability_cannot_read_a_retained_version(
    grid: LocalGrid, path: truckee.Path
) -> None:
    path.write_bytes(b"take two")
    capability = grid.run_command("cap", str(path), "--read").decode().strip()
    with pytest.raises(PermissionError, match="--read-history"):
        truckee.Client().get_path(capability).read_bytes(version=1)


def test_retention_comes_from_the_environment(
    path: truckee.Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("TRUCKEE_TRASH_RETENTION", "30d")
    truckee.Client().get_path(str(path)).write_bytes(b"take two")
    [retained] = path.open_file().list_versions()
    assert retained.expiry_time == pytest.approx(retained.replaced_time + 30 * 86400, abs=1)
    monkeypatch.setenv("TRUCKEE_TRASH_RETENTION", "soon")
    with pytest.raises(truckee.TruckeeError, match="TRUCKEE_TRASH_RETENTION"):
        truckee.Client()
