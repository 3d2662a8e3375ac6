#!/usr/bin/env python3
"""What deleting a checkpoint's file costs the metadata servers of a `shoal local` cluster. Prints one line of JSON.

    unlink-cost.py SHOAL CLUSTER_DIR [FLAG...]

It runs a series of checkpoints like mounts twice, and gives what the second costs more, in which each round deletes
the last. Idling is left out. Packets are those of the whole network namespace, so give the cluster one of its own.
A FLAG such as `--remove tree` goes to the second series. CLIENTS, CLEANERS, ROUNDS and PAUSE change the load, and
WAIT is the time that is left for the reaping.
"""

import json
import re
import sys
import time
import tomllib
from collections import Counter
from pathlib import Path
from urllib.request import urlopen

from local_cluster import Json, meter, metas, setting, shoal

SERVERS = metas()
CLIENTS, ROUNDS = setting("CLIENTS", 150 * len(SERVERS)), setting("ROUNDS", 4)
CLEANERS = setting("CLEANERS", CLIENTS // 10)
METRICS = {"recalls": "shoal_recalls_total", "syncs": "shoal_log_sync_seconds_count",
           "requests": "shoal_request_seconds_count"}


def read() -> Counter[str]:
    reading = meter(SERVERS)
    for server in SERVERS:
        address = tomllib.loads(Path(server["config"]).read_text())["metrics"]
        page = urlopen(f"http://{address}/metrics").read().decode()
        for name, metric in METRICS.items():
            reading[name] += sum(map(int, re.findall(rf"^{metric}\S* (\d+)$", page, re.MULTILINE)))
    return reading


def series(*flags: object) -> tuple[Counter[str], Json]:
    before = read()
    report = shoal("bench", "checkpoint", "--like", "mount", "--calls", "fortran", "--clients", CLIENTS,
                   "--ranks", 21 * CLIENTS, "--workers", 4, "--rounds", ROUNDS, "--pause", setting("PAUSE", 5), *flags)
    time.sleep(setting("WAIT", 55))
    return read() - before, report


def main() -> None:
    (kept, alone), (deleted, beside) = series(), series("--cleaners", CLEANERS, *sys.argv[3:])
    before = read()
    time.sleep(3)
    idle = read() - before
    longer = (deleted["time_us"] - kept["time_us"]) / idle["time_us"]
    files = 21 * CLIENTS * (ROUNDS - 1)
    each = {name: round((sum - kept[name] - longer * idle[name]) / files, 2) for name, sum in deleted.most_common()}
    print(json.dumps({**{name: cost for name, cost in each.items() if abs(cost) >= 0.5 or name in METRICS},
                      "rank_cpu_us": round(kept["cpu_us"] / (21 * CLIENTS * ROUNDS)),
                      "delete_s": [round(it["delete_s"], 2) for it in beside["rounds"][1:]],
                      "close_alone_s": [round(it["total_s"], 2) for it in alone["rounds"][1:]],
                      "close_beside_s": [round(it["total_s"], 2) for it in beside["rounds"][1:]],
                      "verbs": beside["rounds"][-1]["servers"]["requests"],
                      "errors": alone["errors"] + beside["errors"]}))


if __name__ == "__main__":
    main()
