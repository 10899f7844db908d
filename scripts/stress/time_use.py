"""Shows where the servers' time goes in the main job, and which requests are the slowest."""

import json
import signal
import statistics
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from .grid import Grid, Server
from .load import KINDS, Load

RACK_COUNT, FILE_COUNT, FILE_SIZE = 40, 300, "4MiB"
SETTINGS = 'max_cache_size = "16 MiB"\nlog_size = "16 MiB"\n'
CLOCK_TICKS_PER_SECOND = 100
SAMPLE_INTERVAL_SECONDS = 0.5
LARGE_REQUEST_BYTES = 128 << 10

Operation = dict[str, Any]


def read_thread_times(pid: int) -> Counter[str]:
    """Returns the milliseconds that the threads of `pid` have run, and have waited for a core."""
    times: Counter[str] = Counter()
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    for name, ticks in zip(["user", "kernel"], fields[11:13], strict=True):
        times[name] = int(ticks) * 1000 // CLOCK_TICKS_PER_SECOND
    for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        try:
            times["run queue"] += int(path.read_text().split()[1]) // 1_000_000
        except OSError:
            continue
    return times


def count_blocked_threads() -> int:
    """Returns the number of this machine's threads that wait for a disk."""
    lines = Path("/proc/stat").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("procs_blocked"))


def format_percentiles(values: list[float]) -> str:
    cuts = statistics.quantiles(values, n=100, method="inclusive")
    return f"p50 {cuts[49]:.2f}, p90 {cuts[89]:.2f}, p99 {cuts[98]:.2f}, max {max(values):.2f}"


def get_latency_ms(operation: Operation) -> float:
    return float(operation["end_unix_us"] - operation["intended_unix_us"]) / 1000


def describe_operations(operations: list[Operation]) -> str:
    """Returns the properties that may explain the latency of `operations`."""
    count = len(operations)
    large_count = sum(it["length"] >= LARGE_REQUEST_BYTES for it in operations)
    hot_count = sum(it["file"] < FILE_COUNT // 100 for it in operations)
    delay_us = sum(it["start_unix_us"] - it["intended_unix_us"] for it in operations)
    seconds = Counter(it["intended_unix_us"] // 1_000_000 for it in operations)
    return (
        f"{large_count / count:.0%} large, {hot_count / count:.0%} on the busiest 1% of files, "
        f"{sum(it[1] for it in seconds.most_common(3)) / count:.0%} in three seconds, "
        f"{delay_us / count / 1000:.2f} ms before the client starts them"
    )


def print_latencies(operations: list[Operation]) -> None:
    for kind in KINDS:
        selected = sorted((it for it in operations if it["kind"] == kind), key=get_latency_ms)
        error_count = sum(it["error"] is not None for it in selected)
        latencies = [get_latency_ms(it) for it in selected]
        print(
            f"  {len(selected)} {kind}s, {error_count} errors, ms: {format_percentiles(latencies)}"
        )
        print(f"    all: {describe_operations(selected)}")
        print(f"    slowest 1%: {describe_operations(selected[-len(selected) // 100 :])}")
    by_client = defaultdict(list)
    for operation in operations:
        by_client[operation["client"]].append(get_latency_ms(operation))
    medians = [statistics.median(values) for values in by_client.values()]
    print(f"  each client's median, ms: {format_percentiles(medians)}")


def measure_phase(grid: Grid, load: Load, servers: list[Server], seconds: int, rate: int) -> None:
    history_path = grid.directory / "history.jsonl"
    options = ["--rate", rate, "--file-skew", 0.8, "--request-timeout", "10s", "--no-final-pass"]
    load.start_run(seconds, *options, "--history", history_path)
    pids = [grid.processes[name].pid for name in [load.name, *(it.name for it in servers)]]
    start_time, first_times = time.time(), [read_thread_times(pid) for pid in pids]
    blocked_counts = []
    while time.time() < start_time + seconds - 3:
        time.sleep(SAMPLE_INTERVAL_SECONDS)
        blocked_counts.append(count_blocked_threads())
    end_time = time.time()
    client, *others = [
        read_thread_times(pid) - it for pid, it in zip(pids, first_times, strict=True)
    ]
    load.finish_run()

    with history_path.open() as lines:
        operations = [json.loads(line) for line in lines]
    operations = [it for it in operations if start_time <= it["intended_unix_us"] / 1e6 < end_time]
    print_latencies(operations)
    for name, times in [("servers", sum(others, Counter[str]())), ("clients", client)]:
        parts = ", ".join(f"{key} {value / len(operations):.2f}" for key, value in times.items())
        print(f"  {name}, ms for each operation: {parts}")
    loads = [(it["user"] + it["kernel"]) / 10 / (end_time - start_time) for it in others]
    print(f"  each server's percentage of a core: {format_percentiles(loads)}")
    print(f"  threads that wait for a disk: {statistics.mean(blocked_counts):.1f} on average")


def measure_time_use(binary: Path, server_count: int, rate: int, seconds: int) -> None:
    """Runs the studio mix at `rate` on a healthy grid, and then while two racks are rebuilt."""
    with Grid(binary, RACK_COUNT, SETTINGS) as grid:
        grid.add_servers(server_count)
        grid.start_manager("--repair-delay", "5s")
        load = Load(grid, "load", FILE_COUNT, FILE_SIZE, thread_count=8)
        print("Healthy", flush=True)
        measure_phase(grid, load, grid.servers, seconds, rate)
        failed = grid.list_servers(0, 1)
        grid.signal_servers(failed, signal.SIGKILL)
        print("Two racks down, with repair", flush=True)
        measure_phase(grid, load, [it for it in grid.servers if it not in failed], seconds, rate)
        print(f"  degraded files at the end: {grid.fetch_status()['files']['degraded']}")
