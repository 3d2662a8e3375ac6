"""Shares of a core, by the kernel's CPU quotas."""

import contextlib
import os
from pathlib import Path

PERIOD_US = 8000


class Cgroups:
    """One cpu cgroup for each name, which outweighs the machine's other work."""

    def __init__(self) -> None:
        self.is_v1 = Path("/sys/fs/cgroup/cpu/cpu.shares").exists()
        self.root = Path("/sys/fs/cgroup/cpu" if self.is_v1 else "/sys/fs/cgroup")
        self.folders: dict[str, Path] = {}

    def join(self, name: str, pid: int) -> None:
        if name not in self.folders:
            self.folders[name] = self.root / f"scale-model-{os.getpid()}-{name}"
            self.folders[name].mkdir()
            file, weight = ("cpu.shares", 262_144) if self.is_v1 else ("cpu.weight", 10_000)
            (self.folders[name] / file).write_text(str(weight))
        (self.folders[name] / "cgroup.procs").write_text(str(pid))

    def limit(self, name: str, cores: float) -> None:
        """The kernel takes no quota under a millisecond."""
        folder, quota_us = self.folders[name], max(1000, round(cores * PERIOD_US))
        if self.is_v1:
            (folder / "cpu.cfs_period_us").write_text(str(PERIOD_US))
            (folder / "cpu.cfs_quota_us").write_text(str(quota_us))
        else:
            (folder / "cpu.max").write_text(f"{quota_us} {PERIOD_US}")

    def remove(self) -> None:
        for folder in self.folders.values():
            for pid in (folder / "cgroup.procs").read_text().split():
                with contextlib.suppress(ProcessLookupError):
                    (self.root / "cgroup.procs").write_text(pid)
            folder.rmdir()
