#!/usr/bin/env python3
"""What replicas cost, and what it costs to bring one back. Each prints one line of JSON.

    replicas.py SHOAL NEW_DIR cost    Checkpoints, and the disk that they take. SHOAL_REPLICAS sets the count.
    replicas.py SHOAL NEW_DIR away    Checkpoints before, while and after one metadata server is away.

SERVERS, CLIENTS, RANKS and ROUNDS set the sizes, and SETTLE the seconds before `cost` measures.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time

from local_cluster import DIR, Json, cpu_s, metas, setting, shoal


def disk_mib(part: str) -> int:
    paths = [f"{node['data_dir']}/{part}" for node in metas()]
    # Files come and go meanwhile, which du reports as a failure.
    return int(subprocess.run(["du", "-scm", *paths], capture_output=True).stdout.split()[-2])


def checkpoints(rounds: int) -> Json:
    sizes = "--clients", setting("CLIENTS", 4800), "--ranks", setting("RANKS", 400_000), "--bytes", 4096
    job = shoal("bench", "checkpoint", *sizes, "--rounds", rounds, "--pause", 2)
    return {key: [round(it[key], 2) for it in job["rounds"]] for key in ("create_s", "total_s")}


def seconds_until_healthy(since: float) -> float:
    shoal("status", "--wait", 600)
    return round(time.monotonic() - since, 1)


def snapshots_sent() -> int:
    return sum(log.read_text().count("sending a snapshot") for log in DIR.glob("log/meta*.log"))


def cost() -> Json:
    before = cpu_s(metas())
    rounds = checkpoints(setting("ROUNDS", 5))
    time.sleep(setting("SETTLE", 22))  # The tables are flushed every 20 s.
    return rounds | {"cpu_s": round(cpu_s(metas()) - before), "tables_mib": disk_mib("table")}


def away() -> Json:
    before, node = checkpoints(3), metas()[-1]
    shoal("server", "maintain", node["name"])
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(4)
    without = checkpoints(setting("ROUNDS", 8))
    logs_mib, began = disk_mib("log"), time.monotonic()
    shoal("local", "start", node["name"])
    after = checkpoints(3)
    closes = {"before": before["total_s"], "without": without["total_s"], "after": after["total_s"]}
    return closes | {"healthy_s": seconds_until_healthy(began), "snapshots": snapshots_sent(), "logs_mib": logs_mib}


def main() -> None:
    measure = {"cost": cost, "away": away}[sys.argv[3]]
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    DIR.mkdir()
    try:
        shoal("local", "up", "--meta", setting("SERVERS", 8), "--mounts", 0)
        print(json.dumps(measure(), separators=(",", ":")))
    finally:
        shoal("local", "down")
        shutil.rmtree(DIR)


main()
