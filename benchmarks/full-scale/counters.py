"""Records what a machine and its metadata server do with their time, until it is killed.

    counters.py RECORD SERVERS_PID_FILE

`step.py up` starts it, and `where.py` reads the record.
"""

import contextlib
import json
import os
import re
import sys
import time
from collections import Counter
from pathlib import Path

PERIOD_S = 0.1
TICK_S = 1 / os.sysconf("SC_CLK_TCK")

# Counts since some earlier moment, in seconds, bytes or packets.
Sample = dict[str, float]


def read_machine() -> Sample:
    with open("/proc/stat") as file:
        user, nice, system, idle, iowait, irq, softirq, steal = map(int, file.readline().split()[1:9])
    ticks = {"user": user + nice, "kernel": system + irq + softirq, "idle": idle + iowait, "stolen": steal}
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    links = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {"at": time.time(), **{name: count * TICK_S for name, count in ticks.items()},
            **{f"disk {it[2]}": int(it[12]) / 1e3 for it in disks if int(it[7])},
            **{f"sent {it[0]}": int(it[9]) for it in links if it[0] != "lo"},
            **{f"packets {it[0]}": int(it[2]) + int(it[10]) for it in links if it[0] != "lo"}}


def read_server(pid: int) -> Sample:
    """For each kind of thread, how long those ran, and how long they were ready but had no core."""
    user, kernel = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    nanos = Counter[str]()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            kind = re.split(r"[-:\d\n]", (thread / "comm").read_text())[0]
            ran, queued = map(int, (thread / "schedstat").read_text().split()[:2])
            nanos.update({f"ran {kind}": ran, f"queued {kind}": queued})
    return {"server user": int(user) * TICK_S, "server kernel": int(kernel) * TICK_S,
            **{name: count / 1e9 for name, count in nanos.items()}}


def main() -> None:
    record, pid_file = map(Path, sys.argv[1:])
    with open(record, "a") as file:
        while True:
            sample = read_machine()
            with contextlib.suppress(FileNotFoundError, ProcessLookupError, IndexError):  # No server runs here now.
                sample |= read_server(int(pid_file.read_text().split()[0]))
            print(json.dumps({key: round(count, 3) for key, count in sample.items()}), file=file, flush=True)
            time.sleep(PERIOD_S)


if __name__ == "__main__":
    main()
