"""What the scripts share whose first two arguments are the program and the folder of a `shoal local` cluster."""

import contextlib
import json
import os
import subprocess
import sys
import time
from collections import Counter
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


def meter(servers: list[Json]) -> Counter[str]:
    """Microseconds of CPU and the times that threads were run, by the threads' names, and packets."""
    reading = Counter({"cpu_us": int(cpu_s(servers) * 1e6), "time_us": time.monotonic_ns() // 1000})
    for task in (task for server in servers for task in Path(f"/proc/{server['pid']}/task").iterdir()):
        with contextlib.suppress(OSError):
            name = (task / "comm").read_text().strip().split("-")[0]
            ran_ns, _, runs = map(int, (task / "schedstat").read_text().split())
            reading.update({f"{name}_us": ran_ns // 1000, "runs": runs})
    lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    for names, counts in zip(lines[::2], lines[1::2]):
        reading["packets"] += sum(int(count) for name, count in zip(names, counts) if name in ("OutSegs", "OutDatagrams"))
    return reading


def peak_mib(role: str) -> int:
    nodes = (node for node in shoal("local", "status")["nodes"] if node["role"] == role)
    return max(int(Path(f"/proc/{it['pid']}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10 for it in nodes)
