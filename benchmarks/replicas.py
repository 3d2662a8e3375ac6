#!/usr/bin/env python3
"""What replicas cost, and what it costs to bring one back. Each prints one line of JSON.

    replicas.py SHOAL NEW_DIR cost    Checkpoints, and the disk that they take. SHOAL_REPLICAS sets the count.
    replicas.py SHOAL NEW_DIR away    Checkpoints before, while and after one metadata server is away.
    replicas.py SHOAL NEW_DIR refill  One metadata server is emptied, beside many names.

SERVERS, CLIENTS, RANKS, ROUNDS and NAMES set the sizes, and SETTLE the seconds before `cost` measures.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

SHOAL, DIR = sys.argv[1], Path(sys.argv[2])
Json = dict[str, Any]


def setting(name: str, default: int) -> int:
    return int(os.environ.get(name, default))


def shoal(*words: object) -> Json:
    place = ("--dir", DIR) if words[0] == "local" else ("--config", DIR / "client.toml")
    output: Json = json.loads(subprocess.check_output([SHOAL, *map(str, words + place), "--json"]))
    return output


def metas() -> list[Json]:
    return [node for node in shoal("local", "status")["nodes"] if node["role"] == "meta"]


def cpu_s(nodes: list[Json]) -> float:
    fields = (Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split() for node in nodes)
    return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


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


def refill() -> Json:
    names, node = setting("NAMES", 10_000_000), metas()[-1]
    shoal("bench", "ops", "--clients", 20, "--ranks", 10_000, "--count", names, "--creates-only")
    time.sleep(22)  # Or the logs would still reach back to the start.
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(1)
    shutil.rmtree(node["data_dir"])
    began = time.monotonic()
    shoal("local", "start", node["name"])
    return {"names": names, "healthy_s": seconds_until_healthy(began), "its_cpu_s": cpu_s(metas()[-1:])}


def main() -> None:
    measure = {"cost": cost, "away": away, "refill": refill}[sys.argv[3]]
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    DIR.mkdir()
    try:
        shoal("local", "up", "--meta", setting("SERVERS", 3 if measure is refill else 8), "--mounts", 0)
        print(json.dumps(measure(), separators=(",", ":")))
    finally:
        shoal("local", "down")
        shutil.rmtree(DIR)


main()
