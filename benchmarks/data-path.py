#!/usr/bin/env python3
"""File data against the hardware's limits. Each case prints one line of JSON. It needs root.

    data-path.py SHOAL NEW_DIR links [CASE...]  A checkpoint and its restart, as shares of what capped links allow.
                                                The cases are healthy, slow, lost and rebuilding.
    data-path.py SHOAL NEW_DIR rebuild          How long an idle cluster with such links takes for a disk, and a host.
    data-path.py SHOAL NEW_DIR cpu FLOOR        CPU-seconds for a GB, and as multiples of the floor. FLOOR is data-floor.c, built.
    data-path.py SHOAL NEW_DIR connections      A checkpoint's connections, and how evenly it fills the disks.

SERVERS, HOSTS, MBIT (for each server), CLIENTS, RANKS and MIB (for each rank) set the sizes, and STRIPE that of a fragment.
With FULL=85, the disks are so small that a checkpoint leaves them 85% full.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

SHOAL, DIR = sys.argv[1], Path(sys.argv[2])
Json = dict[str, Any]


def setting(name: str, default: int) -> int:
    return int(os.environ.get(name, default))


SERVERS = setting("SERVERS", 12 if sys.argv[3] == "cpu" else 48)
HOSTS, MBIT = setting("HOSTS", 12), setting("MBIT", 4800 // SERVERS)
CLIENTS, MIB = setting("CLIENTS", 10), setting("MIB", 100)
RANKS = setting("RANKS", 8 * CLIENTS)
LINK_RATE, FILE_BYTES = MBIT * 1e6 / 8, RANKS * MIB << 20
# Of 8+2.
REDUNDANCY = 1.25


def shoal(*words: object) -> Json:
    place = ("--dir", DIR) if words[0] == "local" else ("--config", DIR / "client.toml")
    output: Json = json.loads(subprocess.check_output([SHOAL, *map(str, words + place), "--json", "--log", "error"]))
    return output


def together(commands: Iterable[list[object]]) -> None:
    for process in [subprocess.Popen(list(map(str, it)), stdout=subprocess.DEVNULL) for it in commands]:
        assert process.wait() == 0, process.args


def running(role: str = "object") -> list[Json]:
    return [node for node in shoal("local", "status")["nodes"] if node["role"] == role and node["pid"]]


def host_of(name: str) -> int:
    return int(name.removeprefix("object")) % HOSTS


def start_on_hosts() -> None:
    """A local cluster has a failure domain for each server, so this one is founded again from edited files."""
    names = [it["name"] for it in shoal("local", "up", "--object", SERVERS, "--mounts", 0)["nodes"]]
    shoal("local", "down")
    for folder in [*DIR.glob("data/*"), DIR / "config/marks"]:
        shutil.rmtree(folder)
        folder.mkdir()
    for config in DIR.glob("config/*.toml"):
        text = re.sub(r'domain = "(object\d+)"', lambda it: f'domain = "host{host_of(it[1])}"', config.read_text())
        if setting("FULL", 0) and config.name.startswith("object"):
            text = f"capacity_bytes = {int(FILE_BYTES * REDUNDANCY / SERVERS * 100 / setting('FULL', 0))}\n{text}"
        config.write_text(text)
    together([SHOAL, "local", "start", "--dir", DIR, name] for name in names)
    shoal("status", "--wait", 120)


def cap_links(way: str, slow: str | None = None) -> None:
    """A packet on the loopback meets one cap, so this caps either what servers receive (dst) or send (src)."""
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], capture_output=True)
    lines = ["qdisc add dev lo root handle 1: htb direct_qlen 100000"]
    for nth, node in enumerate(running(), 1):
        kbit = MBIT * (100 if node["name"] == slow else 1000)
        lines += [
            f"class add dev lo parent 1: classid 1:{nth:x} htb rate {kbit}kbit burst 256k cburst 256k quantum 65536",
            f"qdisc add dev lo parent 1:{nth:x} bfifo limit 8mb",
            f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip {way} {node['address'].split(':')[0]}/32 flowid 1:{nth:x}",
        ]
    subprocess.run(["ip", "link", "set", "lo", "mtu", "9000"], check=True)
    subprocess.run(["tc", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


def stored(nodes: list[Json]) -> list[int]:
    return [sum(it.stat().st_blocks * 512 for it in Path(node["data_dir"]).glob("*.fragments")) for node in nodes]


def bandwidth(*more: object) -> Json:
    return shoal("bench", "bandwidth", "--clients", CLIENTS, "--ranks", RANKS, "--bytes", f"{MIB}MiB", *more)


def kill(nodes: list[Json]) -> list[Json]:
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    time.sleep(4)
    return nodes


def await_rebuild(dead: list[Json]) -> int:
    """Returns how many bytes were rebuilt."""
    others = running()
    lost, before = sum(stored(dead)), sum(stored(others))
    for node in dead:
        shoal("server", "drain", node["name"])
    while sum(stored(others)) < before + 0.99 * lost:
        time.sleep(0.05)
    return lost


def links(*cases: str) -> None:
    start_on_hosts()
    host = [node for node in running() if host_of(node["name"]) == 0]
    directory = None
    for case in cases or ("healthy", "slow", "lost", "rebuilding"):
        if case == "lost":
            directory = directory or bandwidth("--write-only")["directory"]
            kill(host)
        slow = "object1" if case == "slow" else None
        allowed = (len(running()) - (0.9 if slow else 0)) * LINK_RATE
        cap_links("dst", slow)
        for node in host if case == "rebuilding" else []:
            shoal("server", "drain", node["name"])
        wrote = bandwidth("--write-only")
        # The first checkpoint is on every server.
        directory = directory or wrote["directory"]
        cap_links("src", slow)
        write_s, read_s = wrote["write"]["seconds"], bandwidth("--read", directory)["read"]["seconds"]
        shares = {"write_share": FILE_BYTES * REDUNDANCY / write_s / allowed, "read_share": FILE_BYTES / read_s / allowed}
        show(case, servers=SERVERS, write_s=write_s, read_s=read_s, **shares)


def rebuild() -> None:
    start_on_hosts()
    bandwidth("--write-only")
    disk, host = running()[1:2], [node for node in running() if host_of(node["name"]) == 0]
    for case, dead in ("disk", disk), ("host", host):
        kill(dead)
        cap_links(os.environ.get("WAY", "src"))
        began, lost = time.monotonic(), await_rebuild(dead)
        seconds = time.monotonic() - began
        show(case, mb=lost / 1e6, seconds=seconds, links_of_rebuilt_bytes=lost / seconds / LINK_RATE)


def cpu(floor_program: str) -> None:
    floors = json.loads(subprocess.check_output([floor_program, DIR]))
    show("floor", **floors)
    shoal("local", "up", "--object", SERVERS, "--mounts", 2)
    with open(source := DIR / "source", "wb") as file:
        file.write(os.urandom(MIB << 20))
        os.fsync(file)

    def spend(work: Callable[[], object]) -> tuple[dict[str, float], float]:
        pids = {role: [it["pid"] for it in running(role)] for role in ("mount", "object")}
        # That is the id of a process's CPU clock.
        used = lambda role: sum(time.clock_gettime(~pid << 3 | 2) for pid in pids[role])
        before, began = {role: used(role) for role in pids}, time.monotonic()
        work()
        return {role: used(role) - before[role] for role in pids}, time.monotonic() - began

    def measure(case: str, size: int, work: Callable[[], object]) -> None:
        used, seconds = spend(work)
        cost = {it: (used[it] - idle[it] / 2 * seconds) / size * 1e9 for it in used if f"{it}_{case}" in floors}
        show(case, seconds=seconds, **cost, **{f"{it}_floors": cost[it] / floors[f"{it}_{case}"] for it in cost})

    def copy(*operands: str) -> Callable[[], None]:
        return lambda: together(["dd", "bs=1M", "status=none", *(it.format(rank) for it in operands)] for rank in range(6))

    def drop_caches() -> None:
        together(["dd", f"if={it}", "iflag=nocache", "count=0", "status=none"] for it in DIR.glob("data/object*/*.fragments"))

    write = lambda name: copy(f"if={source}", f"of={DIR}/mnt/0/{name}{{}}", "conv=fsync")
    read = lambda name: copy(f"if={DIR}/mnt/1/{name}{{}}", "of=/dev/null")
    write("first")()
    read("first")()
    time.sleep(2)
    idle, _ = spend(lambda: time.sleep(2))
    measure("write", 6 * MIB << 20, write("second"))
    drop_caches()
    measure("read", 6 * MIB << 20, read("second"))
    dead = kill(running()[:1])
    drop_caches()
    measure("degraded", 6 * MIB << 20, read("first"))
    drop_caches()
    measure("rebuild", stored(dead)[0], lambda: await_rebuild(dead))


def connections() -> None:
    shoal("local", "up", "--object", SERVERS, "--mounts", 1)
    together([[SHOAL, "setstripe", "-S", setting("STRIPE", 1 << 20), DIR / "mnt/0"]])
    dialled = lambda: int(re.findall(r"^Tcp: (?:\S+ ){4}(\d+)", Path("/proc/net/snmp").read_text(), re.M)[0])
    time.sleep(5)
    before, wrote = dialled(), bandwidth("--write-only")
    writing, sizes = dialled(), stored(running())
    bandwidth("--read", wrote["directory"])
    each = {"writer": (writing - before) / CLIENTS, "reader": (dialled() - writing) / CLIENTS}
    show("connections", **each, fullest_over_mean=max(sizes) * SERVERS / sum(sizes))


def show(case: str, **figures: float) -> None:
    print(json.dumps({"case": case, **{name: round(it, 2) for name, it in figures.items()}}), flush=True)


if os.getpid() == 1:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    modes: list[Callable[..., None]] = [links, rebuild, cpu, connections]
    {it.__name__: it for it in modes}[sys.argv[3]](*sys.argv[4:])
    shoal("local", "down")
else:
    # The caps and the counters are the namespaces' own, and their end ends every process.
    DIR.mkdir()
    try:
        sys.exit(subprocess.call(["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child", sys.executable, *sys.argv]))
    finally:
        shutil.rmtree(DIR)
