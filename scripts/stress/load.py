"""Runs `truckee bench` beside a scenario, and evaluates its report."""

import json
import math
import time
from collections import Counter
from collections.abc import Iterable
from typing import Any

from .grid import Grid, check_condition

START_DELAY_SECONDS = 2
WARMUP_SECONDS = 1
KINDS = ["read", "write"]


class Report:
    """The seconds of a run's timeline, each with the operations that ended in it."""

    def __init__(self, timeline: dict[int, Any]) -> None:
        self.timeline = timeline

    def select_seconds(self, unix_seconds: Iterable[int]) -> "Report":
        return Report({it: self.timeline[it] for it in unix_seconds if it in self.timeline})

    def count_errors(self) -> Counter[str]:
        counts = (Counter(it[kind]["errors"]) for it in self.timeline.values() for kind in KINDS)
        return sum(counts, Counter())

    def count_successes(self, kind: str) -> int:
        return sum(period[kind]["latency"]["count"] for period in self.timeline.values())

    def compute_percentile_ms(self, kind: str, percent: float) -> float:
        buckets = (period[kind]["latency"]["buckets"] for period in self.timeline.values())
        remaining_count = math.ceil(self.count_successes(kind) * percent / 100)
        for bound_us, count in sorted(bucket for period in buckets for bucket in period):
            remaining_count -= count
            if remaining_count <= 0:
                return float(bound_us) / 1000
        return math.nan

    def __str__(self) -> str:
        rate = sum(map(self.count_successes, KINDS)) / max(len(self.timeline), 1)
        parts = [f"{len(self.timeline)} s", f"{rate:.0f}/s"]
        for kind in KINDS:
            values = (self.compute_percentile_ms(kind, percent) for percent in [50, 99, 100])
            parts.append("{} p50 {:.1f} p99 {:.1f} max {:.0f} ms".format(kind, *values))
        return " | ".join([*parts, f"errors {dict(self.count_errors())}"])


class Load:
    """Files that are fully written, and at most one run on them at a time."""

    def __init__(
        self, grid: Grid, name: str, file_count: int, file_size: str, thread_count: int = 4
    ) -> None:
        """The load has a credential of its own, called `name`."""
        self.grid, self.name, self.file_count = grid, name, file_count
        self.manifest_path = grid.directory / f"{name}.manifest"
        grid.run_command("admin", "credential", "issue", name)
        config_path = grid.directory / "grid/credentials" / name / "client.toml"
        self.arguments = [self.manifest_path, "--config", config_path, "--threads", thread_count]
        sizes = ["--files", file_count, "--file-size", file_size]
        grid.run_command("bench", "prepare", *self.arguments, *sizes)

    def start_run(self, duration_seconds: int, *options: object) -> None:
        """Returns when the measurement begins, which is at a whole Unix second."""
        start_time = math.ceil(time.time()) + START_DELAY_SECONDS
        options = (*options, "--start-at", start_time, "--warmup", f"{WARMUP_SECONDS}s")
        options = (*self.arguments, *options, "--duration", f"{duration_seconds}s", "--json")
        self.grid.start_process(self.name, self.grid.binary, "bench", "run", *options)
        time.sleep(start_time + WARMUP_SECONDS - time.time())

    def finish_run(self) -> Report:
        """Waits for the run's end, and fails unless every answer was verified."""
        exit_code = self.grid.processes[self.name].wait()
        log = self.grid.read_log(self.name)[-2000:]
        check_condition(exit_code == 0, f"the load {self.name} exited with {exit_code}: {log}")
        report = json.loads((self.grid.directory / f"{self.name}.out").read_text())
        return Report({int(second): period for second, period in report["timeline"].items()})
