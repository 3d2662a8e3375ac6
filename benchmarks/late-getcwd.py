#!/usr/bin/env python3
"""Counts how often `getcwd` is wrong just after several mounts have moved and exchanged directories, one call at a time.

Give it one empty directory as three mounts see it. Programs work in its subdirectories on the first two.
journal/bugs/getcwd-late-after-an-exchange.md tells what is known.
"""

import argparse
import ctypes
import os
import random
import subprocess
import time
from pathlib import Path

AT_FDCWD, RENAME_EXCHANGE = -100, 2
LEASE_SECONDS = 1.0
LIBC = ctypes.CDLL(None, use_errno=True)


def move_any(root: Path, places: list[Path], unused_name: str) -> list[Path]:
    """Returns where each of `places` is afterwards."""
    source, target = random.choice(places), random.choice(places)
    if target.is_relative_to(source):
        target = Path()
    is_exchange = not source.is_relative_to(target) and random.random() < 0.5
    if not is_exchange:
        target /= unused_name
    if LIBC.renameat2(AT_FDCWD, bytes(root / source), AT_FDCWD, bytes(root / target), RENAME_EXCHANGE * is_exchange):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), root / source)

    def moved(place: Path) -> Path:
        for old, new in (source, target), (target, source):
            if place.is_relative_to(old):
                return new / place.relative_to(old)
        return place

    return [moved(place) for place in places]


def is_late(program: subprocess.Popen[bytes], due: Path) -> bool:
    """Returns once the program's working directory is `due`."""
    for look in range(1000):
        if Path(f"/proc/{program.pid}/cwd").readlink() == due:
            return look > 0
        time.sleep(0.01)
    raise TimeoutError(f"getcwd has not told {due} in ten seconds")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("roots", type=Path, nargs=3, metavar="directory")
    parser.add_argument("--movers", type=int, nargs="+", choices=range(3), default=[0, 1, 2], help="which mounts rename")
    parser.add_argument("--turns", type=int, default=2000, help="each has one to three renames")
    args = parser.parse_args()
    roots = [root.resolve() for root in args.roots]
    places = [Path(str(number)) for number in range(24)]
    for place in places:
        (roots[2] / place).mkdir()
    programs = [subprocess.Popen(["sleep", "inf"], cwd=roots[it % 2] / places[it]) for it in range(6)]
    slow = late = 0
    try:
        for turn in range(args.turns):
            began = time.monotonic()
            for step in range(random.randint(1, 3)):
                places = move_any(roots[random.choice(args.movers)], places, f"{turn}.{step}")
            is_slow = time.monotonic() - began > LEASE_SECONDS / 2
            wrong = sum(is_late(program, roots[it % 2] / places[it]) for it, program in enumerate(programs))
            slow += is_slow
            late += wrong > 0 and not is_slow
    finally:
        for program in programs:
            program.kill()
    print(f"of {args.turns} turns, {slow} took over half a lease, and getcwd was late after {late} of the others")


if __name__ == "__main__":
    main()
