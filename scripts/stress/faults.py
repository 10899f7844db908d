"""Scenarios that combine a fault with a verified load. None may fail an operation."""

import os
import random
import signal
import statistics
import time
from collections.abc import Callable
from pathlib import Path

from .grid import MIB, Grid, Server, check_condition, wait_until
from .load import Load

SETTINGS = 'log_size = "16 MiB"\nmax_cache_size = "32 MiB"\n'
REPAIR_OPTIONS = ["--repair-delay", "2s", "--repair-window", "0s"]
RECOVERY_TIMEOUT_SECONDS = 90


def check_run(load: Load, phase_seconds: int = 5) -> None:
    """Prints each phase of the run. An operation that takes over 1 s is only counted."""
    report = load.finish_run()
    for start in range(min(report.timeline), max(report.timeline), phase_seconds):
        print(" ", report.select_seconds(range(start, start + phase_seconds)))
    print("total:", report, flush=True)
    errors = report.count_errors()
    check_condition(set(errors) <= {"timeout"}, f"operations have failed: {dict(errors)}")


def wait_until_repaired(grid: Grid) -> None:
    def is_repaired() -> bool:
        return bool(grid.fetch_status()["files"]["degraded"] == 0)

    start_time = time.monotonic()
    wait_until("no file is degraded", is_repaired, RECOVERY_TIMEOUT_SECONDS)
    print(f"no file is degraded after {time.monotonic() - start_time:.0f} s", flush=True)


def inject_faults_at_saturation(grid: Grid, limit_servers: Callable[[], None]) -> None:
    """Two racks die and return, two others pause, and then all servers restart."""
    load = Load(grid, "artists", 24, "16MiB")
    grid.start_manager(*REPAIR_OPTIONS)
    limit_servers()
    load.start_run(140, "--depth", 32, "--offset-skew", 0, "--cache-size", 0)
    time.sleep(10)
    grid.signal_servers(grid.list_servers(0, 1), signal.SIGKILL)
    time.sleep(15)
    rebuilt_bytes = grid.fetch_server_metrics(grid.servers[2:])["rebuilt_bytes_total"]
    print(f"{rebuilt_bytes / MIB:.0f} MiB rebuilt in 15 s")
    check_condition(rebuilt_bytes > 0, "the repair has not started")
    grid.start_servers(grid.list_servers(0, 1))
    limit_servers()
    wait_until_repaired(grid)
    grid.signal_servers(grid.list_servers(2, 3), signal.SIGSTOP)
    time.sleep(10)
    grid.signal_servers(grid.list_servers(2, 3), signal.SIGCONT)
    time.sleep(5)
    grid.signal_servers(grid.servers, signal.SIGKILL)
    grid.start_servers(grid.servers)
    limit_servers()
    check_run(load, phase_seconds=10)
    wait_until_repaired(grid)


def check_saturated_cores(binary: Path) -> None:
    """Racks die and pause while a closed loop saturates 14 servers on two cores."""
    with Grid(binary, 14, SETTINGS) as grid:
        grid.add_servers(14)
        cores = sorted(os.sched_getaffinity(0))[-2:]
        inject_faults_at_saturation(grid, lambda: grid.set_affinity(grid.servers, cores))


def check_saturated_disks(binary: Path) -> None:
    """The same on disks of 200 I/Os a second."""
    with Grid(binary, 14, SETTINGS, disk_mib=500) as grid:
        grid.add_servers(14)
        inject_faults_at_saturation(grid, lambda: grid.set_io_limit(grid.servers, 200))


def check_slow_disk(binary: Path) -> None:
    """One disk makes 5 I/Os a second: alone for 30 s, and then beside two dead racks."""
    with Grid(binary, 12, SETTINGS, disk_mib=400) as grid:
        grid.add_servers(12)
        load = Load(grid, "artists", 24, "16MiB")
        grid.start_manager()
        load.start_run(55, "--rate", 1000, "--offset-skew", 0)
        time.sleep(5)
        grid.set_io_limit(grid.list_servers(2), 5)
        time.sleep(30)
        grid.signal_servers(grid.list_servers(0, 1), signal.SIGKILL)
        check_run(load)
        print(f"the slow server has {grid.get_memory_mib(grid.servers[2].name):.0f} MiB")
        grid.set_io_limit(grid.list_servers(2), 0)
        grid.start_servers(grid.list_servers(0, 1))
        wait_until_repaired(grid)


def check_slow_rack(binary: Path) -> None:
    """One rack runs for a tenth of the time: alone for 15 s, and then beside a dead rack."""
    with Grid(binary, 10, SETTINGS) as grid:
        grid.add_servers(20)
        load = Load(grid, "artists", 24, "8MiB")
        grid.start_manager()
        load.start_run(35, "--rate", 1000, "--file-skew", 0.8)
        time.sleep(5)
        for cycle_index in range(60):
            if cycle_index == 30:
                grid.signal_servers(grid.list_servers(0), signal.SIGKILL)
            grid.signal_servers(grid.list_servers(2), signal.SIGSTOP)
            time.sleep(0.45)
            grid.signal_servers(grid.list_servers(2), signal.SIGCONT)
            time.sleep(0.05)
        check_run(load)
        grid.start_servers(grid.list_servers(0))
        wait_until_repaired(grid)


def check_full_grid(binary: Path) -> None:
    """The disks are 90% full on average when two racks die. It fails if too many are full."""
    with Grid(binary, 12, SETTINGS + 'capacity = "1000 MiB"\n') as grid:

        def list_fills(servers: list[Server]) -> list[float]:
            samples = (grid.fetch_server_metrics([server]) for server in servers)
            return [round(1 - it["free_bytes"] / it["capacity_bytes"], 3) for it in samples]

        grid.add_servers(12)
        load = Load(grid, "artists", 40, "16MiB")
        filler_count = 0
        while (fill := statistics.mean(list_fills(grid.servers))) < 0.9:
            filler_count += 1
            Load(grid, f"filler-{filler_count}", 100 if fill < 0.8 else 10, "2MiB")
        print("fills:", list_fills(grid.servers))
        grid.start_manager(*REPAIR_OPTIONS)
        load.start_run(60, "--rate", 1500, "--file-skew", 0.8, "--offset-skew", 0)
        time.sleep(15)
        grid.signal_servers(grid.list_servers(0, 1), signal.SIGKILL)
        time.sleep(30)
        print("fills:", list_fills(grid.servers[2:]))
        grid.start_servers(grid.list_servers(0, 1))
        check_run(load)
        wait_until_repaired(grid)


def measure_lookups(grid: Grid, load: Load, label: str) -> None:
    """Opens and reads each file through a new client, and prints the requests of a lookup."""
    name = 'requests_total{kind="locate"}'
    start_count = grid.fetch_server_metrics(grid.servers)[name]
    load.start_run(3, "--rate", 500, "--no-final-pass")
    check_run(load)
    request_count = grid.fetch_server_metrics(grid.servers)[name] - start_count
    print(f"{label}: {request_count / load.file_count:.1f} locate requests for each file")


def check_doubled_grid(binary: Path) -> None:
    """The grid grows from 12 to 24 to 48 servers under load. New clients must find every file."""
    with Grid(binary, 12, SETTINGS) as grid:
        grid.add_servers(12)
        load = Load(grid, "artists", 200, "256KiB")
        grid.start_manager(*REPAIR_OPTIONS)
        measure_lookups(grid, load, "12 servers")
        for _ in range(2):
            load.start_run(10, "--rate", 500)
            grid.add_servers(len(grid.servers))
            check_run(load)
            measure_lookups(grid, load, f"{len(grid.servers)} servers")
        grid.signal_servers(grid.list_servers(0, 1), signal.SIGSTOP)
        load.start_run(15, "--rate", 500)
        check_run(load)


def check_slow_mount(binary: Path) -> None:
    """A mount takes scattered 8 KiB overwrites, while every disk makes 20 I/Os a second."""
    with Grid(binary, 10, SETTINGS, disk_mib=400) as grid:
        grid.add_servers(10)
        path, content = grid.start_mount() / "image", bytearray(os.urandom(256 * MIB))
        path.write_bytes(content)
        grid.set_io_limit(grid.servers, 20)
        with path.open("r+b", buffering=0) as file:
            latencies, deadline = [], time.monotonic() + 100
            while (start_time := time.monotonic()) < deadline:
                offset, block = random.randrange(8192, len(content), 8192), os.urandom(8192)
                os.pwrite(file.fileno(), block, offset)
                latencies.append(time.monotonic() - start_time)
                content[offset : offset + len(block)] = block
            grid.set_io_limit(grid.servers, 0)
        print(f"{len(latencies)} writes; the slowest took {max(latencies):.1f} s")
        check_condition(path.read_bytes() == content, "the file differs from the written data")
