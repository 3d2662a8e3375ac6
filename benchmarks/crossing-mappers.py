#!/usr/bin/env python3
"""Counts the writes that stall while two mounts each write a file out of a dirty mapping of the other's file.

Give it one empty directory as two mounts see it. journal/bugs/mappers-wait-for-each-other.md has the cause.
"""

import argparse
import mmap
import multiprocessing
import os
import time
from pathlib import Path

FILE_BYTES = 8 << 20
PROGRAMS_PER_MOUNT = 3
STALL_S = 9


def copy(source: Path, target: Path, seconds: float) -> list[float]:
    """Returns how long each write took."""
    times: list[float] = []
    with source.open("r+b") as mapped, target.open("r+b") as written, mmap.mmap(mapped.fileno(), 0) as pages:
        while sum(times) < seconds:
            began = time.monotonic()
            pages[-1] = len(times) % 256
            os.pwrite(written.fileno(), pages, 0)
            times.append(time.monotonic() - began)
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs=2)
    parser.add_argument("--seconds", type=float, default=25)
    arguments = parser.parse_args()
    here, there = arguments.directories
    for name in "first", "second":
        (here / name).write_bytes(b"\1" * FILE_BYTES)
    copies = [(here / "second", here / "first"), (there / "first", there / "second")] * PROGRAMS_PER_MOUNT
    with multiprocessing.Pool(len(copies)) as pool:
        results = pool.starmap(copy, [(*it, arguments.seconds) for it in copies], 1)
    times = [it for result in results for it in result]
    stalls = sum(it > STALL_S for it in times)
    print(f"{stalls} of {len(times)} writes took over {STALL_S} s, and the slowest {max(times):.1f} s")


if __name__ == "__main__":
    main()
