#!/usr/bin/env python3
"""A steady stream of 4 KiB files that outlasts any checkpoint, second by second.

    long-burst.py SHOAL NEW_DIR [FILES_A_SECOND [SECONDS]]

Work that the metadata servers put off should set in gently. A row whose cores, writes or latency
stand far above the later rows' shows a backlog that fell due all at once.
"""

import collections
import json
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

CLIENTS = 200
SERVERS = 3


def workload(rate: int, seconds: int) -> Iterator[dict[str, object]]:
    yield {"workload": "long burst", "clients": CLIENTS, "ranks": rate}
    yield {"phase": "prepare"}
    yield {"rank": 0, "op": "mkdir", "path": "/out"}
    yield {"phase": "timed"}
    for second in range(seconds):
        for rank in range(rate):
            path, at_ms = f"/out/{second}.{rank}", second * 1000 + rank * 7919 % 1000
            yield {"rank": rank, "op": "create", "path": path, "size": 4096, "seed": rank, "at_ms": at_ms}


def usage(pids: list[int]) -> tuple[float, float, float]:
    """The servers' seconds of CPU, MB written and MB resident."""
    cpu_s = written_mb = resident_mb = 0.0
    for pid in pids:
        stat = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        cpu_s += (int(stat[11]) + int(stat[12])) / 100
        resident_mb += int(stat[21]) * 4096 / 1e6
        written_mb += int(Path(f"/proc/{pid}/io").read_text().split()[11]) / 1e6
    return cpu_s, written_mb, resident_mb


def measure(shoal: str, folder: Path, rate: int, seconds: int) -> None:
    nodes = json.loads(subprocess.check_output([shoal, "local", "status", "--dir", folder, "--json"]))
    pids = [node["pid"] for node in nodes["nodes"] if node["role"] == "meta"]
    script, history = folder / "workload", folder / "history"
    script.write_text("".join(json.dumps(line) + "\n" for line in workload(rate, seconds)))
    command = [shoal, "bench", "replay", "--config", f"{folder}/client.toml", str(script), "--history", str(history)]
    replay = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    samples = []
    while replay.poll() is None:
        samples.append((time.time(), usage(pids)))
        time.sleep(0.05)
    calls = [call for call in map(json.loads, history.open()) if call["phase"] == "timed"]
    # The first call is due as the phase begins, and the log grows from then on.
    began = next(at for at, (_, written, _) in samples if written > samples[0][1][1] + 20)
    first_ns = min(call["start_ns"] for call in calls)
    took_ms = collections.defaultdict(list)
    for call in calls:
        took_ms[(call["start_ns"] - first_ns) // 10**9].append((call["end_ns"] - call["start_ns"]) / 1e6)
    print("second  files  cores  written MB  resident MB  p99 ms")
    for second, took in sorted(took_ms.items()):
        before, after = (min(samples, key=lambda it: abs(it[0] - began - second - end))[1] for end in (0, 1))
        cores, written, p99 = after[0] - before[0], after[1] - before[1], sorted(took)[len(took) * 99 // 100]
        print(f"{second:6} {len(took):6} {cores:6.1f} {written:11.0f} {after[2]:12.0f} {p99:7.0f}")


def main(shoal: str, new_dir: str, rate: str = "6000", seconds: str = "30") -> None:
    folder = Path(new_dir)
    folder.mkdir()
    try:
        up = [shoal, "local", "up", "--dir", new_dir, "--meta", str(SERVERS), "--object", "3", "--mounts", "0"]
        subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
        measure(shoal, folder, int(rate), int(seconds))
    finally:
        subprocess.run([shoal, "local", "down", "--dir", folder], check=True, stdout=subprocess.DEVNULL)
        shutil.rmtree(folder)


if __name__ == "__main__":
    main(*sys.argv[1:])
