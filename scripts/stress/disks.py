"""Gives a server a block device of its own, with a limit on its I/O rate.

It needs root, free loop devices and the blkio controller of cgroup v1.
"""

import os
import subprocess
from contextlib import ExitStack
from pathlib import Path


def find_own_cgroup() -> Path:
    rows = (line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines())
    paths = {controller: path for _, controller, path in rows}
    if "blkio" not in paths:
        raise SystemExit("capped disks need the blkio controller of cgroup v1")
    return Path("/sys/fs/cgroup/blkio" + paths["blkio"])


class LoopDisk:
    """An ext4 file system at `mount_point`, which exists until `stack` closes."""

    def __init__(self, stack: ExitStack, mount_point: Path, size_mib: int) -> None:
        image_path = mount_point.with_suffix(".img")
        subprocess.run(["truncate", "--size", f"{size_mib}M", image_path], check=True)
        options = ["-q", "-b4096", "-m0", "-N1024", "-Elazy_itable_init=0"]
        subprocess.run(["mkfs.ext4", *options, image_path], check=True)
        mount_point.mkdir()
        subprocess.run(["mount", "-o", "loop,lazytime", image_path, mount_point], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", str(mount_point)])
        device = mount_point.stat().st_dev
        self.device_number = f"{os.major(device)}:{os.minor(device)}"
        self.cgroup = find_own_cgroup() / f"truckee-{os.getpid()}-{device}"
        self.cgroup.mkdir()
        stack.callback(self.cgroup.rmdir)

    def attach_process(self, pid: int) -> None:
        (self.cgroup / "cgroup.procs").write_text(str(pid))

    def set_io_limit(self, ios_per_second: int) -> None:
        """Limits reads and writes to `ios_per_second` each. 0 removes the limit."""
        for direction in ["read", "write"]:
            path = self.cgroup / f"blkio.throttle.{direction}_iops_device"
            path.write_text(f"{self.device_number} {ios_per_second}")
