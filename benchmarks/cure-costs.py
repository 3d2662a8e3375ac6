#!/usr/bin/env python3
"""Times the checkpoint, and the calls of a mount that cures have touched. Prints seconds as JSON. It needs root.

    cure-costs.py SHOAL NEW_DIR
"""

import fcntl
import json
import mmap
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from local_cluster import DIR, SHOAL, setting, shoal

CLIENTS, FILES, MIB = setting("CLIENTS", 2400), setting("FILES", 1000), setting("MIB", 1024)
figures: dict[str, float] = {}


@contextmanager
def timed(name: str) -> Iterator[None]:
    began = time.monotonic()
    yield
    figures[name] = round(time.monotonic() - began, 3)


def checkpoints(here: Path) -> None:
    for like, calls in ("library", "exclusive"), ("mount", "exclusive"), ("mount", "stdio"), ("mount", "netcdf4"):
        (here / f"{like}.{calls}").mkdir()
        job = "--clients", CLIENTS, "--ranks", 21 * CLIENTS, "--like", like, "--calls", calls
        report = shoal("bench", "checkpoint", *job, "--pause", 2, "--under", f"/{like}.{calls}")
        figures[f"checkpoint {like} {calls}"] = round(report["total_s"], 3)
    with timed("list a checkpoint"):
        os.listdir(next((here / "library.exclusive").iterdir()))


def calls(here: Path, there: Path) -> None:
    (here / "small").mkdir()
    with timed("create small files"):
        for number in range(FILES):
            (here / "small" / str(number)).write_bytes(bytes(4096))
    with timed("preloaded rm"):
        library = Path(SHOAL).resolve().with_name("libshoal_preload.so")
        subprocess.run(["rm", "-r", here / "small"], env={**os.environ, "LD_PRELOAD": str(library)}, check=True)
    block = os.urandom(1 << 20)
    with timed("write a large file"), open(here / "large", "wb", 0) as file:
        for _ in range(MIB):
            file.write(block)
    with timed("read it elsewhere"), open(there / "large", "rb", 0) as file:
        while file.read(len(block)):
            pass
    with open(here / "record", "w+b", 0) as file, open(here / "lock", "w") as lock:
        with timed("write and fsync"):
            for _ in range(FILES):
                os.pwrite(file.fileno(), block[:4096], 0)
                os.fsync(file)
        with timed("write under a lock file"):
            for _ in range(FILES):
                fcntl.flock(lock, fcntl.LOCK_EX)
                os.pwrite(file.fileno(), block[:4096], 0)
                fcntl.flock(lock, fcntl.LOCK_UN)
        with timed("store and msync"), mmap.mmap(file.fileno(), 4096) as page:
            for number in range(FILES):
                page[0] = number % 256
                page.flush()


DIR.mkdir()
shoal("local", "up", "--meta", 8, "--object", 6, "--mounts", 2)
try:
    checkpoints(DIR / "mnt/0")
    calls(DIR / "mnt/0", DIR / "mnt/1")
finally:
    subprocess.run([SHOAL, "local", "down", "--dir", DIR], stdout=subprocess.DEVNULL, check=True)
    shutil.rmtree(DIR)
print(json.dumps(figures))
