"""Checks that a long mixed load leaves memory, descriptors and disk space flat."""

import itertools
import os
import signal
import statistics
import time
from pathlib import Path

from .grid import MIB, Grid, check_condition
from .load import Load

SAMPLE_COUNT = 60
# The last quarter's median of each resource may exceed the second quarter's by this factor.
MAX_GROWTH_FACTOR = 1.15
SETTINGS = 'log_size = "16 MiB"\nmax_cache_size = "32 MiB"\nscrub_interval = "5m"\n'


def sample_resources(grid: Grid) -> dict[str, float]:
    names = [server.name for server in grid.servers]
    data_paths = grid.directory.glob("grid/servers/*/data/*.[0-9]")
    sample = {f"{it}_mib": grid.get_memory_mib(it) for it in ["manager", "mount"]}
    return sample | {
        "servers_mib": sum(map(grid.get_memory_mib, names)),
        "descriptors": sum(len(os.listdir(f"/proc/{grid.processes[it].pid}/fd")) for it in names),
        "used_mib": grid.fetch_server_metrics(grid.servers)["used_bytes"] / MIB,
        "allocated_mib": sum(path.stat().st_blocks * 512 for path in data_paths) / MIB,
    }


def save_documents(mount_point: Path, deadline: float) -> None:
    """Rewrites and verifies eight files in turn, two each second."""
    for index in itertools.cycle(range(8)):
        if time.monotonic() >= deadline:
            return
        path, content = mount_point / f"document-{index}", os.urandom(64 << 10)
        path.write_bytes(content)
        check_condition(path.read_bytes() == content, f"{path.name} differs from its last save")
        time.sleep(0.5)


def check_soak(binary: Path, duration_seconds: int = 3600) -> None:
    """An hour of the studio mix and saves on a mount. Each minute one server pauses for 5 s."""
    with Grid(binary, 12, SETTINGS) as grid:
        grid.add_servers(12)
        grid.start_manager()
        mount_point = grid.start_mount("--cache-size", "64MiB")
        # A share keeps the roots of its last 16,384 versions. Each file has those after 11 minutes.
        load = Load(grid, "artists", 4, "24MiB")
        load.start_run(duration_seconds, "--rate", 500)
        samples, start_time = [], time.monotonic()
        for index in range(SAMPLE_COUNT):
            paused_servers = grid.list_servers(index % grid.rack_count)
            grid.signal_servers(paused_servers, signal.SIGSTOP)
            save_documents(mount_point, time.monotonic() + 5)
            grid.signal_servers(paused_servers, signal.SIGCONT)
            save_documents(mount_point, start_time + (index + 1) * duration_seconds / SAMPLE_COUNT)
            samples.append(sample_resources(grid))
            print(index, {name: round(value) for name, value in samples[-1].items()}, flush=True)
        report = load.finish_run()
        print(report)
        check_condition(set(report.count_errors()) <= {"timeout"}, "operations have failed")
        for name in samples[0]:
            values, quarter = [sample[name] for sample in samples], SAMPLE_COUNT // 4
            early, late = (statistics.median(values[it * quarter :][:quarter]) for it in [1, 3])
            message = f"{name} has grown from {early:.0f} to {late:.0f}"
            check_condition(late <= MAX_GROWTH_FACTOR * early, message)
