#!/usr/bin/env python3
"""What age costs: steps to run on a cluster of `shoal local up --dir DIR --meta 3 --mounts 1`. Each prints JSON.

    age.py SHOAL DIR fill        Makes the projects that are missing from a tree like a centre's.
    age.py SHOAL DIR churn       Makes and deletes 100 checkpoints.
    age.py SHOAL DIR checkpoint  Checkpoints, beside analysis that draws evenly from the whole tree.
    age.py SHOAL DIR tools       Scans the tree with each tool, or with those that follow.
    age.py SHOAL DIR restart     Kills a metadata server, and starts it again.
    age.py SHOAL DIR refill      The same, but empties it in between.
    age.py SHOAL DIR idle        What a metadata server takes while nobody uses it. Try it with `--meta 128` too.
    age.py SHOAL DIR directory   What a directory of 2,000 names takes to list and to stat, on clients that are new to it.

PROJECTS is the tree's size, in millions of names. With COLD=1 the tables leave the page cache ten times a second.
RANKS sizes a checkpoint. The analysis has RATE operations a second for SPAN seconds. The tools scan TOP.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from local_cluster import DIR, SHOAL, Json, cpu_s, metas, peak_mib, setting, shoal

MOUNT = DIR / "mnt" / "0"
# A project is a million files, made by so many ranks.
WRITERS, FILES_EACH = 2000, 500
# One file in so many has 4 KiB. By default that is two million of them, and 25 GB on three servers.
WITH_DATA = setting("WITH_DATA", 47)


def file_of(project: int, rank: int, index: int) -> tuple[str, str, int]:
    """A file's directory, name and size. Of ten files, three lie among 25, four among 500, and three among 100,000."""
    user = f"/project{project}/user{rank % 10}"
    name, size = f"output.{rank:04}.{index:03}.nc", 4096 * (index % WITH_DATA == 0)
    if rank % 10 < 3:
        return f"{user}/run{rank}/step{index // 25}", name, size
    return f"{user}/run{rank}" if rank % 10 < 7 else user, name, size


def making(project: int) -> Iterator[Json]:
    yield {"phase": "users"}
    for path in ["", *(f"/user{user}" for user in range(10))]:
        yield {"rank": 0, "op": "mkdir", "path": f"/project{project}{path}"}
    yield {"phase": "files"}
    for rank in range(WRITERS):
        # One job of so many ranks would be held back as a flood.
        who = {"rank": rank, "job": f"run{rank // 50}"}
        made = {f"/project{project}/user{rank % 10}", f"/project{project}"}
        for index in range(FILES_EACH):
            directory, name, size = file_of(project, rank, index)
            for path in (directory.rpartition("/")[0], directory):
                if path not in made:
                    made.add(path)
                    yield who | {"op": "mkdir", "path": path}
            yield who | {"op": "create", "path": f"{directory}/{name}", "size": size, "seed": rank + index}


def replay(lines: Iterable[Json], history: str = os.devnull) -> Json:
    with tempfile.NamedTemporaryFile("w") as workload:
        print(json.dumps({"workload": "age", "clients": 20, "ranks": WRITERS}), file=workload)
        workload.writelines(json.dumps(line) + "\n" for line in lines)
        workload.flush()
        return shoal("bench", "replay", workload.name, "--history", history, "--workers", 2)


def keep_tables_cold() -> None:
    tables = [Path(node["data_dir"], "table") for node in metas()]
    while True:
        for table in tables:
            for path in table.glob("*.[sbv]*"):
                with contextlib.suppress(FileNotFoundError), path.open() as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        time.sleep(0.1)


def make(project: int) -> Json:
    return replay(making(project))


def fill() -> Json:
    projects = [it for it in range(setting("PROJECTS", 94)) if not (MOUNT / f"project{it}").exists()]
    with ProcessPoolExecutor(8) as pool:
        phases = [phase for summary in pool.map(make, projects) for phase in summary["phases"]]
    return {"made": sum(it["ok"] for it in phases), "failed": [it["failed"] for it in phases if it["failed"]]}


def checkpoints(rounds: int, *flags: object) -> Json:
    ranks = setting("RANKS", 42_000)
    sizes = "--clients", ranks // 21, "--ranks", ranks, "--workers", 3
    job = shoal("bench", "checkpoint", *sizes, "--rounds", rounds, *flags)
    keys = "create_s", "total_s", "server_cpu_us_per_create"
    return {key: [round(it[key] or 0, 2) for it in job["rounds"]] for key in keys}


def churn() -> Json:
    return checkpoints(100, "--cleaners", 100)


def analysis(seconds: int) -> Iterator[Json]:
    rate, projects = setting("RATE", 18_000), setting("PROJECTS", 94)
    yield {"phase": "analysis"}
    for number in range(seconds * rate):
        directory, name, _ = file_of(*map(random.randrange, (projects, WRITERS, FILES_EACH)))
        when = {"rank": number % WRITERS, "at_ms": 1000 * number / rate}
        yield when | {"op": random.choice(["stat", "read"]), "path": f"{directory}/{name}"}


def timed_replay(lines: Iterable[Json]) -> Json:
    with tempfile.NamedTemporaryFile("r") as history:
        failed: Json = replay(lines, history.name)["phases"][0]["failed"]
        waits_ms = sorted((it["end_ns"] - it["start_ns"]) / 1e6 for it in map(json.loads, history))
    return {f"p{share}_ms": round(waits_ms[len(waits_ms) * share // 100], 1) for share in (50, 99)} | failed


def checkpoint() -> Json:
    with ThreadPoolExecutor() as pool:
        analysing = pool.submit(timed_replay, analysis(setting("SPAN", 22)))
        time.sleep(2)
        rounds = checkpoints(3, "--pause", 2, "--cpu-of", ",".join(str(node["pid"]) for node in metas()))
        return rounds | {"outlasted": analysing.done(), "analysis": analysing.result(), "mib": peak_mib("meta")}


def tools() -> Json:
    top = MOUNT / os.environ.get("TOP", "")
    commands: dict[str, list[str | Path]] = {
        "fsck": ["--quick", "--config", DIR / "client.toml"],
        "du": [top],
        "find": [top, "-name", "absent"],
        "purge": [top, "--older-than", "30d", "--dry-run"],
    }
    return {tool: scan(tool, commands[tool]) for tool in sys.argv[4:] or commands}


def scan(tool: str, arguments: list[str | Path]) -> Json:
    before, began = cpu_s(metas()), time.monotonic()
    _, status, usage = os.wait4(subprocess.Popen([SHOAL, tool, *arguments], stdout=subprocess.DEVNULL).pid, 0)
    return {
        "exit": os.waitstatus_to_exitcode(status),
        "seconds": round(time.monotonic() - began, 1),
        "cpu_s": round(usage.ru_utime + usage.ru_stime, 1),
        "server_cpu_s": round(cpu_s(metas()) - before, 1),
        "mib": usage.ru_maxrss >> 10,
        "daemon_mib": peak_mib("mount"),
    }


def restart(is_emptied: bool = False) -> Json:
    node = metas()[-1]
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(4)  # Until the managers have missed it.
    if is_emptied:
        shutil.rmtree(node["data_dir"])
    began = time.monotonic()
    shoal("local", "start", node["name"])
    shoal("status", "--wait", 1200)
    return {"healthy_s": round(time.monotonic() - began, 1), "its_cpu_s": cpu_s(metas()[-1:])}


def wake_ups(nodes: list[Json]) -> Counter[str]:
    """By kind of thread, of those that still run."""
    counts = Counter[str]()
    for path in (path for node in nodes for path in Path(f"/proc/{node['pid']}/task").iterdir()):
        with contextlib.suppress(OSError):
            status = dict(line.split(":", 1) for line in (path / "status").read_text().splitlines())
            counts[status["Name"].strip().split("-")[0]] += int(status["voluntary_ctxt_switches"])
    return counts


def idle() -> Json:
    nodes = metas()[:16]
    woken, cpu, began = wake_ups(nodes), cpu_s(nodes), time.monotonic()
    time.sleep(8)
    server_s = (time.monotonic() - began) * len(nodes)
    return {
        "cpu_percent": round(100 * (cpu_s(nodes) - cpu) / server_s, 1),
        "wake_ups_per_s": {kind: round(count / server_s) for kind, count in (wake_ups(nodes) - woken).most_common(5)},
    }


def small() -> Json:
    path = f"/small{time.time_ns()}"
    names = ({"rank": 0, "op": "create", "path": f"{path}/{name}", "size": 0, "seed": 0} for name in range(2000))
    replay([{"phase": "make"}, {"rank": 0, "op": "mkdir", "path": path}, *names])
    result: Json = {"stripes": len(shoal("getdirstripe", path)["stripes"])}
    for op in "list", "stat":
        calls = ({"rank": rank, "at_ms": rank / 2, "op": op, "path": path} for rank in range(0, WRITERS, 100))
        result[op] = timed_replay([{"phase": op}, *calls])
    return result


def main() -> None:
    steps = {"fill": fill, "churn": churn, "checkpoint": checkpoint, "tools": tools, "idle": idle, "directory": small}
    steps |= {"restart": restart, "refill": lambda: restart(is_emptied=True)}
    if setting("COLD", 0):
        threading.Thread(target=keep_tables_cold, daemon=True).start()
    print(json.dumps(steps[sys.argv[3]](), separators=(",", ":")))


if __name__ == "__main__":
    main()
