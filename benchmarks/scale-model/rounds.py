"""The model's load: checkpoints in a row, alone or beside analysis and deletion."""

import contextlib
import json
import re
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from servers import Servers, Use, pin

# For each core of the servers: as much analysis as at full scale, and twice the checkpoint.
CLIENTS, ANALYSIS_RATE, ANALYSIS_CLIENTS = 300, 1562, 16
BARRIER = re.compile(r'releasing the barrier.*directory="?([^"\s]+)')

# Is told a round's number and directory, some 20 ms before its barrier.
AtBarrier = Callable[[int, str], None]


@dataclass
class Round:
    report: Any
    use: Use

    @property
    def close_s(self) -> float:
        return float(self.report["total_s"])

    @property
    def capacity(self) -> float:
        """The share of the servers' CPU that they were left during the round."""
        return sum(self.use.speeds.values()) / len(self.use.speeds)

    @property
    def analysis_p99_ms(self) -> float | None:
        during = self.report["analysis_during"]
        return float(during["latency"]["p99_ms"]) if during else None

    def __str__(self) -> str:
        report, use = self.report, self.use
        cells = [f"create {report['create_s']:.2f} close {self.close_s:.2f} s",
                 "speed % " + " ".join(f"{100 * it:3.0f}" for it in use.speeds.values()),
                 "busy % " + " ".join(f"{100 * it:3.0f}" for it in use.busy.values()),
                 f"cpu {use.cpu_s:.2f} s, {use.most_memory_mib} MiB"]
        if "shards" in report:  # Release 0.5 does not tell.
            leaders = Counter[str]()
            for shard, group in report["shards"].items():
                leaders[report["servers"]["leaders"].get(shard, "nobody")] += group["slowest_ranks"]
            relay = max(report["relays"], key=lambda name: int(report["relays"][name]["slowest_ranks"]))
            cells.append(f"slowest by relay {relay}, leader {leaders.most_common(1)[0][0]}")
        if report["delete_s"]:
            cells.append(f"delete {report['delete_s']:.2f} s")
        if self.analysis_p99_ms:
            own_ms = report["analysis_during"]["start_delay"]["p99_ms"]
            cells.append(f"analysis p99 {self.analysis_p99_ms:.0f} ms ({own_ms:.0f} the generator's)")
        if report["limited_by"] == "generator":
            cells.append("limited by the generator")
        if report["failed"]:
            cells.append(f"FAILED {report['failed']}")
        return " | ".join(cells)


@dataclass
class Load:
    servers: Servers
    rounds: int
    pause_s: float
    ranks_each: int
    has_analysis: bool
    has_deletion: bool
    flags: list[str]
    errors: int = field(default=0, init=False)

    def run(self, label: str, rounds: int | None = None, at_barrier: AtBarrier | None = None) -> list[Round]:
        """Runs the rounds and prints them. One more comes first if there must be something to delete."""
        untimed = int(self.has_deletion)
        saved = self.servers.folder / "log/report.json"
        with open(saved, "w") as stdout, subprocess.Popen(
                self._command((rounds or self.rounds) + untimed), stdout=stdout, stderr=subprocess.PIPE, text=True) as bench:
            try:
                if self.has_analysis:
                    threading.Thread(target=self._isolate_analysis, args=[bench], daemon=True).start()
                number = -untimed
                for line in bench.stderr or []:
                    if not (barrier := BARRIER.search(line)):
                        sys.stderr.write(line)
                        continue
                    if at_barrier and number >= 0:
                        threading.Thread(target=at_barrier, args=[number, barrier[1]]).start()
                    number += 1
            finally:
                bench.kill()
        report = json.loads(saved.read_text())
        self.errors += report["errors"] + bool(report["overload"])
        timed = [Round(it, self.servers.use_between(it["barrier_unix_s"], it["barrier_unix_s"] + it["total_s"]))
                 for it in report["rounds"][untimed:]]
        for it in timed:
            print(f"{label:8} {it}", flush=True)
        return timed

    def _command(self, rounds: int) -> list[str]:
        size, cores = len(self.servers.cores), self.servers.other_cores
        clients = CLIENTS * size
        words = [self.servers.shoal, "bench", "checkpoint", "--config", self.servers.folder / "client.toml", "--json",
                 "--clients", clients, "--ranks", clients * self.ranks_each, "--rounds", rounds, "--pause", self.pause_s,
                 "--log", "error,shoal_bench::checkpoint=debug", *self.flags]
        if self.has_deletion:
            words += ["--cleaners", clients // 10]
        if self.has_analysis:
            cores, rate = cores[:-1], ANALYSIS_RATE * size
            words += ["--analysis", "--analysis-workers", 1, "--analysis-warm-up", 4, "--analysis-rate", rate,
                      "--analysis-clients", ANALYSIS_CLIENTS * size, "--analysis-files", 5 * rate]
        return ["taskset", "-c", ",".join(map(str, cores)), *map(str, words)]

    def _isolate_analysis(self, bench: "subprocess.Popen[str]") -> None:
        """Moves its worker to the last core, or its latency would be the generator's."""
        while bench.poll() is None:
            with contextlib.suppress(OSError):
                for children in Path(f"/proc/{bench.pid}/task").glob("*/children"):
                    for pid in children.read_text().split():
                        if b"=analysis-" in Path(f"/proc/{pid}/environ").read_bytes():
                            return pin(int(pid), self.servers.other_cores[-1:])
            time.sleep(0.1)
