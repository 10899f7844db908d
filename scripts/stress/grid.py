"""A temporary grid with one process for each server, on a loopback address of its own."""

import json
import os
import re
import signal
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .disks import LoopDisk

MIB = 1 << 20
HOST = socket.inet_ntoa((127 << 24 | 1 << 23 | os.getpid()).to_bytes(4, "big"))
FIRST_SERVER_PORT, FIRST_METRICS_PORT, MANAGER_PORT = 7400, 8400, 9470
START_TIMEOUT_SECONDS = 120


class CheckError(Exception):
    """The grid has not behaved as expected."""


def check_condition(condition: bool, message: str) -> None:
    if not condition:
        raise CheckError(message)


def wait_until(description: str, predicate: Callable[[], bool], timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        message = f"timeout of {timeout_seconds} s while waiting until {description}"
        check_condition(time.monotonic() < deadline, message)
        time.sleep(0.2)


def fetch_metrics(ports: Iterable[int]) -> dict[str, float]:
    """Returns the sums of the samples at `ports`, by name without the process's prefix."""
    totals: dict[str, float] = defaultdict(float)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for port in ports:
        text = opener.open(f"http://{HOST}:{port}/metrics", timeout=30).read().decode()
        for name, value in re.findall(r"^truckee_[a-z]+_(.*) (\S+)$", text, re.MULTILINE):
            totals[name] += float(value)
    return totals


@dataclass
class Server:
    index: int
    rack_index: int
    disk: LoopDisk | None = None

    @property
    def name(self) -> str:
        return f"s{self.index:03}"

    def is_listening(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((HOST, FIRST_SERVER_PORT + self.index)) == 0


class Grid(ExitStack):
    """`settings` are lines for each server.toml. With `disk_mib`, each server has a `LoopDisk`."""

    def __init__(self, binary: Path, rack_count: int, settings: str, disk_mib: int = 0) -> None:
        super().__init__()
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        self.binary, self.rack_count = binary.resolve(), rack_count
        self.settings, self.disk_mib = settings, disk_mib
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="truckee-")))
        self.servers: list[Server] = []
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.environment = {
            **os.environ,
            "TRUCKEE_GRID": str(self.directory / "grid"),
            "TRUCKEE_CONFIG": str(self.directory / "grid/client.toml"),
            "XDG_CACHE_HOME": str(self.directory / "cache"),
            "XDG_STATE_HOME": str(self.directory / "state"),
        }

    def run_command(self, *arguments: object, exit_codes: tuple[int, ...] = (0,)) -> str:
        command = [str(part) for part in [self.binary, *arguments]]
        result = subprocess.run(command, env=self.environment, capture_output=True, text=True)
        message = f"`{arguments[0]}` exited with {result.returncode}: {result.stderr[-2000:]}"
        check_condition(result.returncode in exit_codes, message)
        return result.stdout.strip()

    def start_process(self, name: str, *command: object) -> subprocess.Popen[bytes]:
        """Starts `command`, which is killed when the grid closes."""
        with (
            (self.directory / f"{name}.out").open("w") as output,
            (self.directory / f"{name}.log").open("a") as log,
        ):
            process = subprocess.Popen(
                [str(part) for part in command], env=self.environment, stdout=output, stderr=log
            )
        self.callback(process.wait)
        self.callback(process.kill)
        self.processes[name] = process
        return process

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def get_config_path(self, server: Server) -> Path:
        return self.directory / "grid/servers" / server.name / "server.toml"

    def add_servers(self, server_count: int) -> None:
        """Creates the grid at the first call, and extends its roster at later ones."""
        indexes = range(len(self.servers), len(self.servers) + server_count)
        servers = [Server(index, index % self.rack_count) for index in indexes]
        rows = [
            f"{it.name},{HOST}:{FIRST_SERVER_PORT + it.index},r{it.rack_index}" for it in servers
        ]
        inventory_path = self.directory / "servers.csv"
        inventory_path.write_text("\n".join(rows))
        self.run_command("admin", "add" if self.servers else "init", inventory_path)
        self.servers += servers
        for server in servers:
            path, port = self.get_config_path(server), FIRST_METRICS_PORT + server.index
            settings = f'metrics_address = "{HOST}:{port}"\n{self.settings}'
            path.write_text(path.read_text() + settings)
            if self.disk_mib:
                server.disk = LoopDisk(self, path.with_name("data"), self.disk_mib)
        self.start_servers(servers)
        self.run_command("admin", "push")

    def start_servers(self, servers: list[Server], program: Iterable[object] = ()) -> None:
        """`program` replaces `truckee server`."""
        program = list(program) or [self.binary, "server"]
        for server in servers:
            config_path = self.get_config_path(server)
            process = self.start_process(server.name, *program, "--config", config_path)
            if server.disk:
                server.disk.attach_process(process.pid)
                # A killed process exits only after its queued I/O.
                self.callback(server.disk.set_io_limit, 0)
        for server in servers:
            wait_until(f"{server.name} listens", server.is_listening, START_TIMEOUT_SECONDS)

    def start_manager(self, *options: object) -> None:
        config_path, address = self.directory / "grid/manager.toml", f"{HOST}:{MANAGER_PORT}"
        options = ("--config", config_path, "--listen", address, *options)
        self.start_process("manager", self.binary, "manager", *options)

    def start_mount(self, *options: object) -> Path:
        """Mounts a new directory, and returns the mount point."""
        mount_point, capability = self.directory / "mount", self.run_command("mkdir")
        mount_point.mkdir()
        self.callback(subprocess.run, ["umount", "--lazy", str(mount_point)], capture_output=True)
        self.start_process("mount", self.binary, "mount", capability, mount_point, *options)
        wait_until("the mount appears", mount_point.is_mount, START_TIMEOUT_SECONDS)
        return mount_point

    def list_servers(self, *rack_indexes: int) -> list[Server]:
        return [server for server in self.servers if server.rack_index in rack_indexes]

    def signal_servers(self, servers: list[Server], signal_number: signal.Signals) -> None:
        processes = [self.processes[server.name] for server in servers]
        for process in processes:
            process.send_signal(signal_number)
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            for process in processes:
                process.wait()

    def set_io_limit(self, servers: list[Server], ios_per_second: int) -> None:
        for server in servers:
            assert server.disk, "the grid has no disk_mib"
            server.disk.set_io_limit(ios_per_second)

    def trim_disks(self) -> None:
        """Returns the free space of the servers' disks to TMPDIR."""
        for server in self.servers:
            subprocess.run(["fstrim", self.get_config_path(server).with_name("data")], check=True)

    def set_affinity(self, servers: list[Server], cores: list[int]) -> None:
        for server in servers:
            options = ["--all-tasks", "--cpu-list", "--pid", ",".join(map(str, cores))]
            command = ["taskset", *options, str(self.processes[server.name].pid)]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def fetch_server_metrics(self, servers: list[Server]) -> dict[str, float]:
        return fetch_metrics(FIRST_METRICS_PORT + server.index for server in servers)

    def fetch_status(self) -> dict[str, Any]:
        return dict(json.loads(self.run_command("status", "--json", exit_codes=(0, 1))))

    def get_memory_mib(self, name: str) -> float:
        status = Path(f"/proc/{self.processes[name].pid}/status").read_text()
        return int(re.findall(r"RssAnon:\s+(\d+)", status)[0]) / 1024
