"""A credential that expires, and is renewed, while a client uses it."""

import time
import uuid

import pytest

import truckee
from local_grid import LocalGrid

TIMEOUT_SECONDS = 120


def test_expired_credential_fails_calls_until_its_renewal(
    grid: LocalGrid, path: truckee.Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    name = uuid.uuid4().hex
    config_path = grid.run_command("admin", "credential", "issue", name, "--expires=10s")
    with monkeypatch.context() as patch:
        patch.setenv("TRUCKEE_CONFIG", config_path.decode().strip())
        expiring_path = truckee.Client().get_path(str(path))
    assert expiring_path.read_bytes() == b"take one"
    deadline = time.monotonic() + TIMEOUT_SECONDS
    with pytest.raises(truckee.UnavailableError, match="the credential expired at"):
        while time.monotonic() < deadline:
            expiring_path.read_bytes()
            time.sleep(0.1)

    grid.run_command("admin", "credential", "renew", name, "--expires=1d")
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            assert expiring_path.read_bytes() == b"take one"
            break
        except truckee.UnavailableError:
            assert time.monotonic() < deadline
    expiring_path.write_bytes(b"take two")
    assert path.read_bytes() == b"take two"
