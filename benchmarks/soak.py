#!/usr/bin/env python3
"""The work of soak.sh: soak.py SHOAL CLUSTER_DIR MINUTES. Four things go on at once.

- Every ROUND_S, new clients and two of the mounts write the CHECKPOINTS, which other clients read
  back byte for byte. The round before is then removed. The pace is fixed, so that the garbage is.
- An analysis job stats and reads a tree of small files, and begins on a new tree every minute.
- A lone user writes files on one mount. The other reads each at once, and again before removing it.
- One node after another is killed or paused. A new process has leaked nothing, so the first server
  of each kind and those two mounts are spared.

The first third of the run fills caches and logs, so give it an hour: a metadata server's cache takes
some 20 minutes. The last third is held against the second, by the medians of their samples.
Any error or wrong byte fails the run, and so does whatever is left in the end.
"""
import contextlib
import itertools
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

ROUND_S = 15
# Clients, ranks and bytes. With seven object servers, up to 8 KiB is inline, and a crowd's larger files are packed.
CHECKPOINTS = {"empty": (100, 20_000, 0), "inline": (100, 10_000, 4096), "packed": (400, 6000, 20_000)}
ANALYSIS = ["--clients", 20, "--ranks", 20, "--workers", 1, "--analysis-workers", 1, "--analysis-rate", 2000,
            "--analysis-files", 10_000, "--seconds", 60]
USERS_SIZES = [0, 4096, 40_000, 1 << 20]
# Some minutes' worth, so that each outlives several faults.
USERS_FILES = 400
# The longest outlasts a client's eviction, and the time after which a server is given up for lost.
OUTAGES_S = [2, 2, 5, 5, 5, 15, 70]
SPARED = ["manager0", "meta0", "object0", "mount0", "mount1"]
# By what factor each kind of figure may grow, and what comes on top for one that is small.
LIMITS = {"memory_mib": (1.1, 8), "open_files": (1.1, 16), "threads": (1.1, 8), "disk_mib": (1.2, 32), "latency_ms": (1.5, 2)}

shoal, top, minutes = sys.argv[1], Path(sys.argv[2]).resolve(), float(sys.argv[3])
config = ["--config", top / "client.toml"]
mounts = [top / "mnt" / str(number) for number in range(3)]
began = time.monotonic()
over = threading.Event()
samples, faults, failures, users_times = [], [], [], []


def say(**fields):
    sys.stdout.write(json.dumps({"s": round(time.monotonic() - began), **fields}) + "\n")
    sys.stdout.flush()


def run(*words):
    done = subprocess.run([shoal, *map(str, words)], capture_output=True, text=True, timeout=600)
    assert done.returncode == 0, f"{words}: {done.stdout[-2000:]} {done.stderr[-2000:]}"
    return done.stdout


def ask(*words):
    return json.loads(run(*words, "--json"))


def nodes():
    return {node["name"]: node for node in ask("local", "status", "--dir", top)["nodes"]}


def disk_mib(folder):
    blocks = {}  # By inode, as a table links the log's files.
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                status = os.stat(f"{parent}/{name}")
                blocks[status.st_ino] = status.st_blocks
    return sum(blocks.values()) / 2048


def sample(latencies):
    figures = {f"latency_ms {name}": 1000 * seconds for name, seconds in latencies.items()}
    for name, node in nodes().items():
        if "data_dir" in node:
            key = f"disk_mib {node['role']}"
            figures[key] = figures.get(key, 0) + disk_mib(node["data_dir"])
        # The others may be down, or die just now.
        with contextlib.suppress(*([] if name in SPARED else [OSError, KeyError])):
            process = Path(f"/proc/{node['pid']}")
            status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
            figures[f"memory_mib {name}"] = int(status["RssAnon"].split()[0]) / 1024
            if name in SPARED:
                figures[f"threads {name}"] = int(status["Threads"])
                figures[f"open_files {name}"] = len(os.listdir(process / "fd"))
    samples.append((time.monotonic() - began, figures))
    say(load=round(os.getloadavg()[0]), **{key: round(value, 1) for key, value in figures.items()})


def checkpoints():
    for number in itertools.count():
        due, latencies = time.monotonic() + ROUND_S, {}
        (mounts[0] / f"soak/{number}").mkdir()
        for name, (clients, ranks, size) in CHECKPOINTS.items():
            result = ask("bench", "checkpoint", *config, "--under", f"/soak/{number}", "--clients", clients,
                         "--ranks", ranks, "--bytes", size, "--workers", 2, "--mount", mounts[0], "--mount", mounts[1])
            assert (result["errors"], result["verified"]) == (0, ranks), result
            latencies[name] = result["total_s"]
        if number == 0:
            objects = ask("fsck", *config, "--quick")["objects"]
            say(objects=objects)
            assert objects < CHECKPOINTS["packed"][1], "no files were packed"
        else:
            start = time.monotonic()
            run("rm", "-r", mounts[number % 2] / f"soak/{number - 1}")
            latencies["removal"] = time.monotonic() - start
        if times := [users_times.pop() for _ in range(len(users_times))]:
            latencies |= {"user": statistics.median(times), "user_slowest": max(times)}
        sample(latencies)
        if over.wait(due - time.monotonic()):
            return


def analysis() -> None:
    while not over.is_set():
        (mounts[1] / "soak/analysis").mkdir()
        words = [shoal, "bench", "analysis", *config, "--under", "/soak/analysis", *ANALYSIS, "--json"]
        done = subprocess.run(list(map(str, words)), capture_output=True, text=True, timeout=600)
        assert done.stdout, done.stderr[-2000:]
        result = json.loads(done.stdout)
        # A fault may stall the job, which the command reports as an overload. No answer may be wrong.
        assert not result["failed"] and (done.returncode == 0 or "overload" in result), result
        say(analysis=result["operations"], unfinished=result["unfinished"], p99_ms=result["latency"]["p99_ms"])
        run("rm", "-r", mounts[1] / "soak/analysis")


def lone_user():
    def content(number):
        return random.Random(number).randbytes(USERS_SIZES[number % len(USERS_SIZES)])

    for number in itertools.count():
        writer, reader = (mounts[(number // 7 + other) % 2] / "soak/user" for other in range(2))
        written, start = content(number), time.monotonic()
        (writer / str(number)).write_bytes(written)
        assert (reader / str(number)).read_bytes() == written, f"file {number} is wrong"
        users_times.append(time.monotonic() - start)
        if (old := number - USERS_FILES) >= 0:
            assert (reader / str(old)).read_bytes() == content(old), f"file {old} has become wrong"
            (reader / str(old)).unlink()
        if over.wait(0.25):
            return


def hurt():
    dice = random.Random(1)
    kinds = itertools.product(["kill", "pause"], ["meta", "object", "manager", "mount"])
    for (how, role), seconds in zip(itertools.cycle(kinds), itertools.cycle(OUTAGES_S)):
        if over.wait(10):
            return
        node = dice.choice([it for it in nodes().values() if it["role"] == role and it["name"] not in SPARED])
        if role == "mount":
            # More than a buffer, so that it has stored an object which it may never commit.
            unflushed = os.open(mounts[2] / f"soak/unflushed{len(faults)}", os.O_CREAT | os.O_WRONLY)
            os.unlink(mounts[0] / f"soak/unflushed{len(faults)}")
            os.write(unflushed, bytes(9 << 20))
        say(fault=how, node=node["name"], seconds=seconds)
        os.kill(node["pid"], signal.SIGKILL if how == "kill" else signal.SIGSTOP)
        time.sleep(seconds)
        if how == "pause":
            os.kill(node["pid"], signal.SIGCONT)
        if role == "mount":
            with contextlib.suppress(OSError):
                os.close(unflushed)
        if how == "kill":
            run("local", "start", "--dir", top, node["name"])
        run("status", *config, "--wait", 300)
        faults.append((how, role))


def guarded(work):
    try:
        work()
    except Exception:
        failures.append(traceback.format_exc())
        over.set()


def judge_levels():
    for key in sorted({key for _, figures in samples for key in figures}):
        kind, name = key.split()
        thirds = [[figures[key] for at, figures in samples if key in figures and at // (20 * minutes) == third]
                  for third in range(3)]
        assert min(map(len, thirds)) >= 5, f"too few samples of {key}"
        _, second, last = medians = [round(statistics.median(third), 1) for third in thirds]
        say(figure=key, thirds=medians, highest=round(max(map(max, thirds)), 1))
        factor, slack = LIMITS[kind]
        if (kind != "memory_mib" or name in SPARED) and last > second * factor + slack:
            failures.append(f"{key} rose from {second} to {last}")


def judge_leftovers():
    run("fsck", *config)
    run("rm", "-r", mounts[0] / "soak")
    deadline = time.monotonic() + 240
    while True:
        found = ask("fsck", *config)
        left = found["files"] + found["directories"] - 1 + found["objects"] + found["orphan_objects"]
        if not left or time.monotonic() > deadline:
            break
        time.sleep(10)
    say(fsck=found)
    assert not left, "something is left"
    assert len(set(faults)) == 8, "not every kind of fault was dealt"


(mounts[0] / "soak/user").mkdir(parents=True)
threads = [threading.Thread(target=guarded, args=[work]) for work in (checkpoints, analysis, lone_user, hurt)]
for thread in threads:
    thread.start()
over.wait(60 * minutes)
over.set()
for thread in threads:
    thread.join()
if not failures:
    guarded(judge_levels)
    guarded(judge_leftovers)
say(verdict="failed" if failures else "level", rounds=len(samples), faults=len(faults), failures=failures)
sys.exit(bool(failures))
