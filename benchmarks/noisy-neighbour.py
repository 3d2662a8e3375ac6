#!/usr/bin/env python3
"""The lone user's workload for noisy-neighbour.sh, and the table of what everybody got.

    noisy-neighbour.py workload SECONDS
    noisy-neighbour.py report CHECKPOINT.json OPS.json HISTORY.jsonl
"""

import json
import statistics
import sys

STEP_MS = 50


def workload(seconds):
    """Each step has a rank of its own, so a slow call does not keep the next from being made."""
    steps = int(seconds) * 1000 // STEP_MS
    yield {"workload": "lone user", "clients": 1, "ranks": steps}
    yield {"phase": "prepare"}
    yield {"rank": 0, "op": "mkdir", "path": "/home"}
    for step in range(0, steps, 20):
        yield {"rank": 0, "op": "mkdir", "path": f"/home/{step // 20}"}
    yield {"phase": "work"}
    for step in range(steps):
        folder = f"/home/{step // 20}"
        yield {"rank": step, "op": "mkdir", "path": f"{folder}/{step}", "at_ms": step * STEP_MS}
        yield {"rank": step, "op": "list", "path": folder}


def p99_ms(calls):
    times = sorted((call["end_ns"] - call["start_ns"]) / 1e6 for call in calls)
    return f"{times[len(times) * 99 // 100]:.0f}" if times else "-"


def spread(times):
    return f"{statistics.median(times):.2f} ({max(times):.2f})" if times else "-"


def report(checkpoint, noise, history):
    checkpoint, noise = json.load(open(checkpoint)), json.load(open(noise))
    calls = [call for call in map(json.loads, open(history)) if call["phase"] == "work"]
    spans = [(it["name"], it["per_s"], it["ended_unix_s"] - it["seconds"], it["ended_unix_s"])
             for it in noise["phases"] if it["name"] != "hot_name"]
    busy = [(it["barrier_unix_s"], it["barrier_unix_s"] + it["total_s"] + it["read_s"] + it["list_s"])
            for it in checkpoint["rounds"]]
    print("beside | a second | rounds | create, s: median (worst) | close | "
          "ls, mkdir p99 ms: between checkpoints | at all times")
    for name, rate, began, ended in [("nothing", 0, 0, spans[0][2] - 1)] + spans:
        rounds = [it for it in checkpoint["rounds"]
                  if began <= it["barrier_unix_s"] <= ended - it["create_s"]]
        during = [it for it in calls if began <= it["start_ns"] / 1e9 <= ended]
        between = [it for it in during if not any(
            first <= it["end_ns"] / 1e9 and it["start_ns"] / 1e9 <= last for first, last in busy)]
        user = [", ".join(p99_ms(it for it in some if it["op"] == op) for op in ("list", "mkdir"))
                for some in (between, during)]
        times = [spread([it[key] for it in rounds]) for key in ("create_s", "total_s")]
        print(name, round(rate), len(rounds), *times, *user, sep=" | ")
    errors = checkpoint["errors"] + noise["errors"] + sum(it["result"] != "ok" for it in calls)
    sys.exit(f"{errors} errors" if errors else 0)


if sys.argv[1] == "workload":
    print(*map(json.dumps, workload(sys.argv[2])), sep="\n")
else:
    report(*sys.argv[2:])
