#!/usr/bin/env python3
"""What small files cost the metadata servers of `shoal local up --dir DIR --meta 4 --mounts 0`. Each step prints JSON.

    small-files.py SHOAL DIR life   A file's create, first read and unlink: CPU and disk bytes until all is flushed.
    small-files.py SHOAL DIR thin   Makes checkpoints, and keeps every tenth file. Then the disks' use and memory.

There are ROUNDS checkpoints of RANKS files of BYTES each. Disk bytes need a disk, not a tmpfs.
PHASES names those of `life`. With PHASES=create,remove the directories go whole, by `shoal rm -r`, which needs a mount.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from local_cluster import DIR, SHOAL, Json, cpu_s, metas, peak_mib, setting, shoal

RANKS, BYTES = setting("RANKS", 50_400), setting("BYTES", 4096)
CLIENTS = RANKS // 21
# A table is flushed every 20 s, and an unlinked file is reaped after its grace.
FLUSH_S, GRACE_S = 26, 50


def replay(lines: Iterable[Json]) -> None:
    with tempfile.NamedTemporaryFile("w") as workload:
        print(json.dumps({"workload": "small-files", "clients": CLIENTS, "ranks": RANKS}), file=workload)
        workload.writelines(json.dumps(line) + "\n" for line in lines)
        workload.flush()
        phases = shoal("bench", "replay", workload.name, "--history", os.devnull, "--workers", 2)["phases"]
    assert not any(phase["failed"] for phase in phases), phases


def phase(op: str, directory: str, ranks: Iterable[int] = range(RANKS)) -> Iterator[Json]:
    if op == "create":
        yield {"phase": f"mkdir {directory}"}
        yield {"rank": 0, "op": "mkdir", "path": directory}
    yield {"phase": f"{op} {directory}"}
    for rank in ranks:
        content = {"size": BYTES, "seed": rank} if op == "create" else {}
        yield {"rank": rank, "op": op, "path": f"{directory}/restart.{rank}"} | content


def meter(work: Callable[[], None], seconds: int) -> tuple[float, int]:
    """The CPU time that the servers take in so many seconds from the work's start, and the bytes that they write."""
    nodes = metas()

    def read() -> tuple[float, int]:
        texts = (Path(f"/proc/{node['pid']}/io").read_text() for node in nodes)
        return cpu_s(nodes), sum(int(text.split("\nwrite_bytes:")[1].split()[0]) for text in texts)

    before, ends = read(), time.monotonic() + seconds
    work()
    time.sleep(max(0, ends - time.monotonic()))
    after = read()
    return after[0] - before[0], after[1] - before[1]


def run_phase(op: str, directories: list[str]) -> None:
    if op == "remove":
        subprocess.run([SHOAL, "rm", "-r", *(f"{DIR}/mnt/0{it}" for it in directories)], check=True, stdout=subprocess.DEVNULL)
    else:
        replay(line for directory in directories for line in phase(op, directory))


def life() -> Json:
    """Less what the servers take for as long with the same clients, which do nothing."""
    directories, result = [f"/life{time.time_ns()}.{nth}" for nth in range(setting("ROUNDS", 3))], {}
    files = RANKS * len(directories)
    nothing: list[Json] = [{"phase": "idle"}, {"rank": 0, "op": "stat", "path": "/"}]
    meter(lambda: run_phase("create", [f"{directories[0]}.warm"]), FLUSH_S)
    idle = meter(lambda: replay(nothing), FLUSH_S)
    for op in os.environ.get("PHASES", "create,read,unlink").split(","):
        seconds = 5 * len(directories) + FLUSH_S + GRACE_S * (op in ("unlink", "remove"))
        used = meter(lambda: run_phase(op, directories), seconds)
        cpu, written = (total - base * seconds / FLUSH_S for total, base in zip(used, idle))
        result[op] = {"cpu_us": round(1e6 * cpu / files, 1), "disk_bytes": round(written / files)}
    return result


def disk_mib(node: Json) -> int:
    """A file with two names counts once."""
    files = (path.stat() for part in ("log", "table") for path in Path(node["data_dir"], part).iterdir())
    return sum({it.st_ino: it.st_blocks for it in files}.values()) >> 11


def thin() -> Json:
    rounds, memory = setting("ROUNDS", 100), []
    for nth in range(rounds):
        directory = f"/thin{time.time_ns()}"
        replay([*phase("create", directory), *phase("unlink", directory, (it for it in range(RANKS) if it % 10))])
        memory += [peak_mib("meta")] * (nth % 10 == 9)
    time.sleep(GRACE_S + 2 * FLUSH_S)
    nodes = metas()
    live_mib = min(3, len(nodes)) * rounds * RANKS // 10 * BYTES // len(nodes) >> 20
    return {"live_mib": live_mib, "disk_mib": [disk_mib(node) for node in nodes], "peak_memory_mib": memory}


if __name__ == "__main__":
    print(json.dumps({"life": life, "thin": thin}[sys.argv[3]](), separators=(",", ":")))
