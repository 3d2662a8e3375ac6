#!/usr/bin/env python3
"""Times what one program does on a mount: analysis calls, lone changes and streams. It needs root.

    everyday.py SHOAL NEW_DIR [OTHER_SHOAL...]

SHOAL runs 3 metadata and 12 object servers in NEW_DIR. Each task gets a new mount, so it begins cold, and checks its
answers. With OTHER_SHOALs, whose mounts must suit those servers, the builds take turns. A caller is free, bound to one
core, or free with the libshoal_preload.so that lies beside its build. Each line has a task's time, and the daemon's CPU
time and sleeps, for one call, file or MiB. All tasks take about a minute for each build.

    TASKS=ls,write     Only these.
    CALLERS=free,bound,preloaded
    TURNS=1
"""

import os
import random
import shutil
import subprocess
import sys
import sysconfig
import time
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

FILES, CHANGES, CALLS, MIBS, MIB = 2000, 200, 10_000, 512, 1 << 20
PACKAGES = "asyncio", "collections", "concurrent", "email", "http", "importlib", "json", "logging", "re", "urllib"
DEEP = Path("project/run/output")
# Each is given a mount and a new name, and returns how many calls, files or MiB it has made.
TASKS: dict[str, Callable[[Path, str], int]] = {}


def task(work: Callable[[Path, str], int]) -> Callable[[Path, str], int]:
    TASKS[work.__name__] = work
    return work


def run(*command: object) -> bytes:
    return subprocess.check_output([str(it) for it in command])


def content(name: str) -> bytes:
    return name.encode() * (50 + zlib.crc32(name.encode()) % 150)


def numbered(count: int = FILES) -> list[str]:
    return [f"tas_{number:05}_r1.nc" for number in range(count)]


def shuffled() -> list[str]:
    return random.sample(numbered(), FILES)


def block(number: int, noise: bytearray) -> bytearray:
    noise[:8] = number.to_bytes(8, "little")
    return noise


def stat_all(mount: Path, names: list[str]) -> int:
    folder = str(mount / DEEP)
    assert all(os.stat(f"{folder}/{name}").st_size == len(content(name)) for name in names)
    return len(names)


def read_all(mount: Path, names: list[str]) -> int:
    folder = str(mount / DEEP)
    for name in names:
        file = os.open(f"{folder}/{name}", os.O_RDONLY)
        assert os.read(file, 8192) == content(name)
        os.close(file)
    return len(names)


@task
def ls(mount: Path, _: str) -> int:
    assert run("ls", "-l", mount / DEEP).count(b"\n") == FILES + 1
    return FILES


@task
def stat_warm(mount: Path, _: str) -> int:
    return stat_all(mount, shuffled()[:20] * 200)


@task
def stat_random(mount: Path, _: str) -> int:
    return stat_all(mount, shuffled()[: FILES // 2])


@task
def stat_numbered(mount: Path, _: str) -> int:
    return stat_all(mount, numbered())


@task
def read_random(mount: Path, _: str) -> int:
    return read_all(mount, shuffled()[: FILES // 2])


@task
def read_numbered(mount: Path, _: str) -> int:
    return read_all(mount, numbered())


@task
def read_listed(mount: Path, _: str) -> int:
    return read_all(mount, os.listdir(mount / DEEP))


@task
def python(mount: Path, _: str) -> int:
    script = f"import sys; sys.path.insert(0, '{mount}/lib'); import asyncio, email.mime.text, http.server, json"
    for _start in range(3):
        run(sys.executable, "-IS", "-c", f"{script}; assert json.__file__.startswith('{mount}')")
    return 3


@task
def small_reads(mount: Path, _: str) -> int:
    noise = bytearray(random.Random(0).randbytes(MIB))
    with open(mount / "large", "rb", buffering=0) as file:
        for number in range(CALLS):
            assert file.read(4096) == block(number // 256, noise)[number % 256 * 4096 : (number % 256 + 1) * 4096]
    return CALLS


@task
def rsync(mount: Path, name: str) -> int:
    run("rsync", "-a", f"{mount.parent}/small/", mount / name)
    return CHANGES


@task
def remove(mount: Path, name: str) -> int:
    run("rm", "-r", mount / name)
    return CHANGES


@task
def write(mount: Path, name: str) -> int:
    noise = bytearray(random.Random(0).randbytes(MIB))
    with open(mount / name, "xb", buffering=0) as file:
        assert all(file.write(block(number, noise)) == MIB for number in range(MIBS))
    return MIBS


@task
def read(mount: Path, _: str) -> int:
    return check_large(mount / "large")


@task
def cp(mount: Path, name: str) -> int:
    run("cp", mount / "large", mount / name)
    return MIBS


def check_large(path: Path) -> int:
    noise, found = bytearray(random.Random(0).randbytes(MIB)), bytearray(MIB)
    with open(path, "rb", buffering=0) as file:
        assert all(file.readinto(found) == MIB and found == block(number, noise) for number in range(MIBS))
    return MIBS


def fill(folder: Path, count: int) -> None:
    folder.mkdir(parents=True)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda name: (folder / name).write_bytes(content(name)), numbered(count)))


@contextmanager
def mounted(shoal: Path, folder: Path) -> Iterator[int]:
    daemon = subprocess.Popen([shoal, "mount", "--log", "error", "--config", folder / "client.toml", folder / "timed"])
    try:
        while not os.path.ismount(folder / "timed"):
            assert daemon.poll() is None, "the mount has failed"
            time.sleep(0.02)
        os.statvfs(folder / "timed")
        yield daemon.pid
    finally:
        daemon.terminate()
        daemon.wait()


def cost(daemon: int) -> tuple[float, int]:
    """CPU seconds, and sleeps."""
    seconds, sleeps = time.clock_gettime(~daemon << 3 | 2), 0
    for thread in Path(f"/proc/{daemon}/task").iterdir():
        try:
            sleeps += int((thread / "status").read_text().split("\nvoluntary_ctxt_switches:")[1].split()[0])
        except OSError:
            pass
    return seconds, sleeps


def measure(shoal: Path, folder: Path, name: str, caller: str) -> str:
    made = folder / "mnt/0" / f"{name}.{random.getrandbits(32)}"
    if name == "remove":
        fill(made, CHANGES)
    launchers: dict[str, list[str]] = {
        "free": [],
        "bound": ["taskset", "-c", str(max(os.sched_getaffinity(0)))],
        "preloaded": ["env", f"LD_PRELOAD={shoal.with_name('libshoal_preload.so')}"],
    }
    with mounted(shoal, folder) as daemon:
        began = cost(daemon)
        told = run(*launchers[caller], sys.executable, __file__, "--task", name, folder, made.name)
        seconds, count = map(float, told.split())
        cpu, sleeps = ((now - then) / count for now, then in zip(cost(daemon), began))
    if name in ("write", "cp"):
        check_large(made)
        made.unlink()
    if name == "rsync":
        assert all((made / it).read_bytes() == content(it) for it in numbered(CHANGES))
    return f"{seconds * 1e6 / count:9.1f} us {cpu * 1e6:9.1f} us CPU {sleeps:7.1f} sleeps"


def main(shoal: Path, folder: Path, others: list[Path]) -> None:
    names = os.environ.get("TASKS", ",".join(TASKS)).split(",")
    callers = os.environ.get("CALLERS", "free,bound,preloaded").split(",")
    if not set(names) <= set(TASKS) or not set(callers) <= {"free", "bound", "preloaded"}:
        sys.exit(f"{__doc__}\nThe tasks are: {', '.join(TASKS)}")
    if "preloaded" in callers and not all(it.with_name("libshoal_preload.so").exists() for it in [shoal, *others]):
        sys.exit("A build has no libshoal_preload.so beside it. Build that, or set CALLERS=free,bound.")
    folder.mkdir()
    try:
        run(shoal, "local", "up", "--dir", folder, "--meta", 3, "--object", 12, "--mounts", 1, "--log", "error")
        (folder / "timed").mkdir()
        fill(folder / "small", CHANGES)
        if any(it.startswith(("ls", "stat_", "read_")) for it in names):
            fill(folder / "mnt/0" / DEEP, FILES)
        if {"small_reads", "read", "cp"} & set(names):
            write(folder / "mnt/0", "large")
        for package in PACKAGES if "python" in names else []:
            source, unused = Path(sysconfig.get_path("stdlib"), package), shutil.ignore_patterns("*.opt-?.pyc")
            shutil.copytree(source, folder / "mnt/0/lib" / package, ignore=unused)
        for name in names:
            for caller in callers:
                for build in [shoal, *others] * int(os.environ.get("TURNS", 1)):
                    print(f"{name:14}{caller:10}{measure(build, folder, name, caller)}  {build}", flush=True)
    finally:
        run(shoal, "local", "down", "--dir", folder)
        shutil.rmtree(folder)


if len(sys.argv) < 3:
    sys.exit(__doc__)
elif sys.argv[1] == "--task":
    started = time.perf_counter()
    done = TASKS[sys.argv[2]](Path(sys.argv[3], "timed"), sys.argv[4])
    print(time.perf_counter() - started, done)
else:
    main(Path(sys.argv[1]).absolute(), Path(sys.argv[2]).absolute(), [Path(it).absolute() for it in sys.argv[3:]])
