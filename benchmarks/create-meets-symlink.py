#!/usr/bin/env python3
"""Counts the opens with O_CREAT that give ESTALE, while other mounts keep making their name, and its target, symlinks.

Give it one empty directory as three or more mounts see it. journal/bugs/create-meets-symlink.md has the cause.
"""

import argparse
import contextlib
import errno
import multiprocessing
from pathlib import Path


def come_and_go(name: Path, target: str) -> None:
    while True:
        with contextlib.suppress(FileExistsError):
            name.symlink_to(target)
        name.unlink(missing_ok=True)


def is_stale(name: Path) -> bool:
    try:
        name.open("a").close()
    except OSError as error:
        if error.errno != errno.ESTALE:
            raise
        return True
    return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("opener", type=Path, help="where the name is opened")
    parser.add_argument("name_maker", type=Path, help="where the name is made a symlink")
    parser.add_argument("target_makers", type=Path, nargs="+", help="where its target is")
    parser.add_argument("--opens", type=int, default=2000)
    args = parser.parse_args()
    links = [(args.name_maker / "name", "target")] + [(it / "target", "last") for it in args.target_makers]
    for link in links:
        multiprocessing.Process(target=come_and_go, args=link, daemon=True).start()
    stale = sum(is_stale(args.opener / "name") for _ in range(args.opens))
    print(f"{stale} of {args.opens} opens gave ESTALE")


if __name__ == "__main__":
    main()
