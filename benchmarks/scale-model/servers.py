"""The model's metadata servers: their cores, their shares of them, and what they have used."""

import contextlib
import json
import os
import re
import subprocess
import threading
import time
from collections import Counter
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

from cgroups import Cgroups

SAMPLE_PERIOD_S = 0.04
EVENTS = {
    "changes of leader": r"\belected\b",
    "stand-downs": r"standing a server down",
    "evictions": r"evicting",
    "errors logged": r"\bERROR\b",
}


@dataclass
class Sample:
    at: float
    cpu_s: dict[str, float]
    speeds: dict[str, float]
    most_memory_mib: int


@dataclass
class Use:
    """Over some stretch. A speed of 1 is that of a server that nobody has slowed."""

    cpu_s: float
    speeds: dict[str, float]
    busy: dict[str, float]
    most_memory_mib: int


class Servers:
    def __init__(self, shoal: Path, folder: Path, count: int, share: float, cgroups: Cgroups) -> None:
        self.shoal, self.folder, self.share, self.cgroups = shoal, folder, share, cgroups
        self.names = [f"meta{number}" for number in range(count)]
        cores, own = sorted(os.sched_getaffinity(0)), round(count * share)
        if len(cores) < own + 3:
            raise SystemExit(f"these servers and their clients need {own + 3} cores")
        self.cores, self.other_cores = cores[:own], cores[own:]
        self.speeds = dict.fromkeys(self.names, 1.0)
        self.pids: dict[str, int] = {}
        self.samples: list[Sample] = []

    def local(self, *words: object) -> Any:
        """Runs on one core, so that a server starts the threads of a machine with one."""
        command = ["taskset", "-c", self.cores[0], self.shoal, "local", *words, "--dir", self.folder, "--json"]
        return json.loads(subprocess.check_output(list(map(str, command)), timeout=180))

    def status(self) -> Any:
        command = [self.shoal, "status", "--json", "--config", self.folder / "client.toml"]
        return json.loads(subprocess.run(list(map(str, command)), stdout=subprocess.PIPE).stdout)

    def up(self, replicas: int, mounts: int) -> None:
        self.local("up", "--meta", len(self.names), "--replicas", replicas, "--object", 3, "--mounts", mounts)
        self.confine()
        threading.Thread(target=self._sample, daemon=True).start()

    def confine(self) -> None:
        """Puts each running node on its cores, and each metadata server under its quota."""
        for node in self.local("status")["nodes"]:
            name, pid = node["name"], node["pid"]
            if pid and name in self.names:
                self.pids[name] = pid
                pin(pid, [self.cores[self.names.index(name) % len(self.cores)]])
                self.cgroups.join(name, pid)
                self.set_speed(name, self.speeds[name])
            elif pid:
                pin(pid, self.other_cores[:-1])
        pin(os.getpid(), self.other_cores[:-1])

    def set_speed(self, name: str, speed: float) -> None:
        self.speeds[name] = speed
        self.cgroups.limit(name, speed * self.share)

    def strangers(self, count: int) -> list[str]:
        """So many servers, which share as few shards as can be."""
        groups, chosen = [set(shard["members"]) for shard in self.status()["shards"]], [self.names[1]]
        while len(chosen) < count:
            others = (name for name in self.names if name not in chosen)
            chosen.append(min(others, key=lambda name: sum(name in it and not it.isdisjoint(chosen) for it in groups)))
        return chosen

    def use_between(self, began: float, ended: float) -> Use:
        within = [it for it in self.samples if began - SAMPLE_PERIOD_S <= it.at <= ended + SAMPLE_PERIOD_S]
        first, last = within[0], within[-1]
        speeds = {name: sum(it.speeds[name] for it in within) / len(within) for name in self.names}
        used = {name: max(0, last.cpu_s.get(name, 0) - first.cpu_s.get(name, 0)) for name in self.names}
        room_s = max(last.at - first.at, SAMPLE_PERIOD_S) * self.share
        busy = {name: used[name] / (room_s * speeds[name]) for name in self.names}
        return Use(sum(used.values()), speeds, busy, last.most_memory_mib)

    def events_since(self, moment: float) -> dict[str, int]:
        counts = Counter[str]()
        for log in self.folder.glob("log/m*.log"):
            for line in log.read_text().splitlines():
                stamp = re.match(r"\S*(\d{4}-\S+)Z", line)
                if stamp and datetime.fromisoformat(stamp[1] + "+00:00").timestamp() > moment:
                    counts.update(name for name, pattern in EVENTS.items() if re.search(pattern, line))
        return {name: counts[name] for name in EVENTS}

    def _sample(self) -> None:
        while True:
            sample = Sample(time.time(), {}, dict(self.speeds), 0)
            for name, pid in list(self.pids.items()):
                with contextlib.suppress(OSError):  # A case may have killed the server.
                    sample.cpu_s[name] = time.clock_gettime(~pid << 3 | 2)
                    sample.most_memory_mib = max(sample.most_memory_mib, memory_mib(pid))
            self.samples.append(sample)
            time.sleep(SAMPLE_PERIOD_S)


def memory_mib(pid: int) -> int:
    _, resident, of_files = map(int, Path(f"/proc/{pid}/statm").read_text().split()[:3])
    return (resident - of_files) * os.sysconf("SC_PAGE_SIZE") >> 20


def pin(pid: int, cores: list[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cores)
