"""Measures a client's latency beside repair and beside other credentials' load."""

import math
import signal
import time
from collections import defaultdict
from pathlib import Path

from .grid import MIB, Grid, Server
from .load import Load

IOS_PER_SECOND = 3000
SETTINGS = 'max_cache_size = "40 MiB"\n'
DISK_MIB = 8192
# A second counts as repair if the grid rebuilds at least this much in it.
MIN_REPAIR_BYTES = 20 * MIB


def wait_for_next_second() -> int:
    """Returns the Unix second that has just ended."""
    second = math.floor(time.time())
    time.sleep(max(0, second + 1 - time.time()))
    return second


def observe_repair(grid: Grid, servers: list[Server]) -> dict[int, list[float]]:
    """Runs a manager until its repair ends. Returns each target's rebuilt bytes in each second."""

    def fetch_counters() -> list[float]:
        return [grid.fetch_server_metrics([it])["rebuilt_bytes_total"] for it in servers]

    grid.start_manager("--repair-delay", "0s", "--repair-window", "0s")
    rebuilt_bytes, counters = {}, fetch_counters()
    for _ in range(30):
        second, previous, counters = wait_for_next_second(), counters, fetch_counters()
        deltas = [new - old for new, old in zip(counters, previous, strict=True) if new > old]
        if sum(deltas) >= MIN_REPAIR_BYTES:
            rebuilt_bytes[second] = deltas
        elif rebuilt_bytes:
            break
    grid.processes["manager"].kill()
    return rebuilt_bytes


def measure_repair(binary: Path, duration_seconds: int) -> None:
    """The studio's load on 20 servers. Two racks die, are repaired and return, again and again."""
    with Grid(binary, 20, SETTINGS, DISK_MIB) as grid:
        grid.add_servers(20)
        load = Load(grid, "artists", 25, "80MiB")
        grid.set_io_limit(grid.servers, IOS_PER_SECOND)
        load.start_run(duration_seconds, "--rate", 2500, "--offset-skew", 0, "--cache-size", "2MiB")
        deadline = time.monotonic() + duration_seconds - 12
        phases: dict[str, list[int]] = defaultdict(list)
        rebuilt_bytes: dict[int, list[float]] = {}
        for rack_index in range(0, grid.rack_count, 2):
            if time.monotonic() > deadline:
                break
            phases["healthy"] += [wait_for_next_second() for _ in range(3)]
            dead_servers = grid.list_servers(rack_index, rack_index + 1)
            grid.signal_servers(dead_servers, signal.SIGKILL)
            phases["two down"] += [wait_for_next_second() for _ in range(2)]
            live_servers = [server for server in grid.servers if server not in dead_servers]
            rebuilt_bytes |= observe_repair(grid, live_servers)
            grid.start_servers(dead_servers)
            grid.trim_disks()
            time.sleep(2)
            wait_for_next_second()
        report = load.finish_run()
        for name, seconds in (phases | {"repair": list(rebuilt_bytes)}).items():
            print(f"{name}: {report.select_seconds(seconds)}")
        rates = sorted(rate / MIB for deltas in rebuilt_bytes.values() for rate in deltas)
        mean_rate, target_rate = sum(rates) / len(rebuilt_bytes), rates[len(rates) * 9 // 10]
        print(f"rebuilt: {mean_rate:.0f} MiB/s; 90th percentile of a target {target_rate:.0f}")


def measure_beside_load(grid: Grid, other: Load, duration_seconds: int, *options: object) -> None:
    """Runs a light client alone, and then beside `other` with `options`."""
    light = Load(grid, "light", 4, "16MiB")
    light_options = ["--rate", 500, "--sizes", "4k", "--read-percent", 50, "--cache-size", 0]
    grid.set_io_limit(grid.servers, IOS_PER_SECOND)
    light.start_run(duration_seconds // 3, *light_options)
    print("alone:", light.finish_run())
    other.start_run(duration_seconds // 2 + 5, *options)
    light.start_run(duration_seconds // 2, *light_options)
    print("beside:", light.finish_run())
    print(f"{other.name}:", other.finish_run())


def measure_bulk_writers(binary: Path, duration_seconds: int) -> None:
    """A light client beside another credential's 64 concurrent writes of 1 MiB."""
    with Grid(binary, 10, SETTINGS, DISK_MIB) as grid:
        grid.add_servers(10)
        options = ["--depth", 8, "--sizes", "1024k", "--read-percent", 0, "--offset-skew", 0]
        measure_beside_load(grid, Load(grid, "bulk", 8, "32MiB"), duration_seconds, *options)


def measure_farm(binary: Path, duration_seconds: int) -> None:
    """A light client beside another credential's 256 concurrent reads of one file."""
    with Grid(binary, 10, SETTINGS, DISK_MIB) as grid:
        grid.add_servers(10)
        options = ["--readers", 31, "--depth", 8, "--read-percent", 100, "--cache-size", 0]
        farm = Load(grid, "farm", 1, "64MiB", thread_count=12)
        measure_beside_load(grid, farm, duration_seconds, *options)
