#!/usr/bin/env python3
"""Many ranks in one directory, through several mounts of any file system. Prints files or MiB a second, as JSON.

    many-mounts.py MOUNT...

The phases follow the patterns of mdtest and ior, but this is neither program. Ranks are dealt over the mounts, and each
reads, stats and removes the files that another mount made. Every answer is checked. No cache is dropped.
There are RANKS ranks. Each has FILES small files, a file of MIB, and RECORDS of 47,008 bytes in a shared file.
"""

import json
import multiprocessing
import os
import random
import sys
import time
from collections.abc import Callable
from functools import partial

MOUNTS, TOP = sys.argv[1:], f"many-mounts.{time.time_ns()}"
RANKS, FILES, MIBS, RECORDS = (int(os.environ.get(name, default)) for name, default in
                               [("RANKS", 32), ("FILES", 200), ("MIB", 24), ("RECORDS", 300)])
MIB, SMALL, RECORD = 1 << 20, 3901, 47_008
NOISE = random.randbytes(2 * MIB)


def content(rank: int, number: int, size: int) -> bytes:
    start = (rank * 10_007 + number * 31) % MIB
    return NOISE[start : start + size]


def create(size: int, folder: str, rank: int) -> None:
    for number in range(FILES):
        file = os.open(f"{folder}/{size}/{rank}.{number}", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        assert not size or os.write(file, content(rank, number, size)) == size
        os.close(file)


def stat(folder: str, rank: int) -> None:
    assert all(os.stat(f"{folder}/0/{rank}.{number}").st_size == 0 for number in range(FILES))


def read(folder: str, rank: int) -> None:
    for number in range(FILES):
        file = os.open(f"{folder}/{SMALL}/{rank}.{number}", os.O_RDONLY)
        assert os.read(file, SMALL) == content(rank, number, SMALL)
        os.close(file)


def remove(folder: str, rank: int) -> None:
    for number in range(FILES):
        os.unlink(f"{folder}/0/{rank}.{number}")


def stream(is_shared: bool, writes: bool, folder: str, rank: int) -> None:
    name, count, size = ("shared", RECORDS, RECORD) if is_shared else (f"own.{rank}", MIBS, MIB)
    file = os.open(f"{folder}/{name}", os.O_WRONLY | os.O_CREAT if writes else os.O_RDONLY)
    for number in range(count):
        offset = size * (number * RANKS + rank if is_shared else number)
        if writes:
            assert os.pwrite(file, content(rank, number, size), offset) == size
        else:
            assert os.pread(file, size, offset) == content(rank, number, size)
    if writes:
        os.fsync(file)
    os.close(file)


def seconds(work: Callable[[str, int], None], shift: int) -> float:
    """From the first rank's start to the last one's end. Each does the work of the rank that is `shift` after it."""
    fork = multiprocessing.get_context("fork")
    barrier, starts, ends = fork.Barrier(RANKS), fork.RawArray("d", RANKS), fork.RawArray("d", RANKS)

    def run(rank: int) -> None:
        barrier.wait()
        starts[rank] = time.monotonic()
        work(f"{MOUNTS[rank % len(MOUNTS)]}/{TOP}", (rank + shift) % RANKS)
        ends[rank] = time.monotonic()

    ranks = [fork.Process(target=run, args=[rank]) for rank in range(RANKS)]
    for it in ranks:
        it.start()
    for it in ranks:
        it.join()
    if any(it.exitcode for it in ranks):
        sys.exit("A rank has failed.")
    return float(max(ends) - min(starts))


def main() -> None:
    for size in 0, SMALL:
        os.makedirs(f"{MOUNTS[0]}/{TOP}/{size}")
    # Racing opens with O_CREAT can give EEXIST on MooseFS.
    open(f"{MOUNTS[0]}/{TOP}/shared", "x").close()
    shared_mibs = RECORDS * RECORD / MIB
    phases: list[tuple[str, Callable[[str, int], None], int, float]] = [
        ("create_empty", partial(create, 0), 0, FILES),
        ("stat", stat, 1, FILES),
        ("remove", remove, 2, FILES),
        ("create_small", partial(create, SMALL), 0, FILES),
        ("read_small", read, 1, FILES),
        ("write_own", partial(stream, False, True), 0, MIBS),
        ("read_own", partial(stream, False, False), 1, MIBS),
        ("write_shared", partial(stream, True, True), 0, shared_mibs),
        ("read_shared", partial(stream, True, False), 1, shared_mibs),
    ]
    print(json.dumps({name: round(RANKS * each / seconds(work, shift)) for name, work, shift, each in phases}))


if __name__ == "__main__":
    if not MOUNTS:
        sys.exit(__doc__)
    main()
