#!/usr/bin/env python3
"""Brings DEST/tree up to date with the directory SOURCE on a Shoal mount, by the change feed. Run it as root.

It reads all of SOURCE only the first time, after a gap, and after a run that was cut short. Otherwise it looks only at
the names and inodes that records tell of.
"""

import argparse
import contextlib
import errno
import itertools
import json
import os
import pickle
import shutil
import stat
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

# A directory's inode number, and a name in it.
Place = tuple[int, str]
# Stands for DEST/attic, where a file that has lost its name waits in case a later record gives it another.
ATTIC = 0


class Moved(Exception):
    """The source is ahead of the records that have been read, so a later record will tell where the file is."""


@contextlib.contextmanager
def held(path: str, flags: int = os.O_NOFOLLOW) -> Iterator[str]:
    """Gives a path to the very inode, so that no user can swap a symlink in."""
    try:
        descriptor = os.open(path, os.O_PATH | flags)
    except FileNotFoundError as error:
        raise Moved from error
    try:
        yield f"/proc/self/fd/{descriptor}"
    except OSError as error:
        if error.errno in (errno.ENOENT, errno.ESTALE):
            raise Moved from error
        raise
    finally:
        os.close(descriptor)


class Copy:
    """The copy, and which of the source's inodes each of its names stands for."""

    def __init__(self, source: str, dest: Path) -> None:
        self.source, self.dest, self.top = source, dest, os.stat(source).st_ino
        self.names: defaultdict[int, dict[str, int]] = defaultdict(dict)
        self.places: dict[int, list[Place]] = {self.top: []}
        # The work that is left: names to compare, and inodes to refresh, with or without their bytes.
        self.stale_names: set[Place] = set()
        self.stale_inodes: dict[int, bool] = {self.top: False}

    def note(self, record: dict[str, Any]) -> None:
        fid = record["fid"]
        has_bytes = record["type"] in ("CREAT", "MTIME", "TRUNC")
        self.stale_inodes[fid] = has_bytes or self.stale_inodes.get(fid, False)
        for prefix in ("", "source_"):
            if prefix + "name" in record:
                raw = record.get(prefix + "name_hex")
                name = os.fsdecode(bytes.fromhex(raw) if raw else record[prefix + "name"].encode())
                self.stale_names.add((record[prefix + "parent"], name))

    def work_off(self) -> None:
        """Does what can be done. Records of different files come in any order, so some work must wait for other."""
        has_advanced = True
        while has_advanced:
            has_advanced = False
            for place in sorted(self.stale_names):
                with contextlib.suppress(Moved):
                    # A directory that the copy lacks is read whole when it comes.
                    if place[0] in self.places:
                        self.compare(place)
                    self.stale_names.remove(place)
                    has_advanced = True
        for fid, with_bytes in list(self.stale_inodes.items()):
            with contextlib.suppress(Moved):
                if fid in self.places:
                    self.refresh(fid, with_bytes)
                del self.stale_inodes[fid]

    def way(self, place: Place) -> list[Place]:
        """The names that lead there, from the top or from the attic."""
        way = [place]
        while way[-1][0] not in (self.top, ATTIC):
            way.append(self.places[way[-1][0]][0])
        return way[::-1]

    def path(self, place: Place) -> Path:
        way = self.way(place)
        return self.dest.joinpath("tree" if way[0][0] == self.top else "attic", *(name for _, name in way))

    @contextlib.contextmanager
    def original(self, fid: int) -> Iterator[str]:
        """Holds the source's inode, if it is where the copy has it."""
        ways: list[list[Place]] = [[]] if fid == self.top else [self.way(it) for it in self.places[fid]]
        way = next((way for way in ways if not way or way[0][0] == self.top), None)
        if way is None:
            raise Moved
        with contextlib.ExitStack() as stack:
            path = stack.enter_context(held(self.source, os.O_DIRECTORY))
            for parent, name in way:
                path = stack.enter_context(held(f"{path}/{name}"))
                if os.stat(path).st_ino != self.names[parent][name]:
                    raise Moved
            yield path

    def compare(self, place: Place) -> None:
        parent, name = place
        with self.original(parent) as directory:
            self.stale_inodes.setdefault(parent, False)
            # `lexists` would take any error for a name that has gone.
            try:
                os.lstat(f"{directory}/{name}")
            except FileNotFoundError:
                return self.put_away(place)
            with held(f"{directory}/{name}") as path:
                found = os.stat(path)
                if self.names[parent].get(name) != found.st_ino:
                    self.put_away(place)
                    self.bring(place, path, found)

    def put_away(self, place: Place) -> None:
        if place[1] in self.names[place[0]]:
            spare = next(str(it) for it in itertools.count(len(self.names[ATTIC])) if str(it) not in self.names[ATTIC])
            self.move(place, (ATTIC, spare))

    def move(self, old: Place, new: Place) -> None:
        os.rename(self.path(old), self.path(new))
        fid = self.names[old[0]].pop(old[1])
        self.places[fid].remove(old)
        self.add(new, fid)

    def add(self, place: Place, fid: int) -> None:
        self.names[place[0]][place[1]] = fid
        self.places.setdefault(fid, []).append(place)

    def bring(self, place: Place, original: str, found: os.stat_result) -> None:
        fid, path, is_directory = found.st_ino, self.path(place), stat.S_ISDIR(found.st_mode)
        if fid in self.places and is_directory:
            self.stale_inodes.setdefault(self.places[fid][0][0], False)
            return self.move(self.places[fid][0], place)
        if fid in self.places:
            os.link(self.path(self.places[fid][0]), path, follow_symlinks=False)
            return self.add(place, fid)
        if is_directory:
            self.stale_names.update((fid, name) for name in os.listdir(original))
            path.mkdir()
        elif stat.S_ISLNK(found.st_mode):
            path.symlink_to(os.readlink("", dir_fd=int(Path(original).name)))
        else:
            os.mknod(path, found.st_mode & ~0o7777, found.st_rdev)
        self.add(place, fid)
        self.stale_inodes[fid] = True

    def refresh(self, fid: int, with_bytes: bool) -> None:
        path = self.dest / "tree" if fid == self.top else self.path(self.places[fid][0])
        with self.original(fid) as original:
            found = os.stat(original)
            if with_bytes and stat.S_ISREG(found.st_mode):
                shutil.copyfile(original, path)
            os.chown(path, found.st_uid, found.st_gid, follow_symlinks=False)
            if not stat.S_ISLNK(found.st_mode):
                for name in os.listxattr(path):
                    os.removexattr(path, name)
                shutil.copystat(original, path)
            os.utime(path, ns=(found.st_atime_ns, found.st_mtime_ns), follow_symlinks=False)

    def empty_attic(self) -> None:
        gone = [ATTIC]
        for parent in gone:
            for name, fid in self.names.pop(parent, {}).items():
                self.places[fid].remove((parent, name))
                if not self.places[fid]:
                    del self.places[fid]
                    gone.append(fid)
        shutil.rmtree(self.dest / "attic")


def begin_anew(source: str, dest: Path) -> Copy:
    """The old copy stays in the attic until the new one is whole."""
    (dest / "tree").mkdir(exist_ok=True)
    (dest / "tree").rename(dest / "attic" / f"tree.{os.urandom(8).hex()}")
    (dest / "tree").mkdir()
    copy = Copy(source, dest)
    copy.stale_names.update((copy.top, name) for name in os.listdir(source))
    print("copying everything")
    return copy


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reader", help="as `shoal changelog register` was told, before the first run")
    parser.add_argument("source")
    parser.add_argument("dest", type=Path, help="a folder that only root can enter")
    args = parser.parse_args()

    def changelog(verb: str, *words: str) -> Any:
        command = [os.environ.get("SHOAL", "shoal"), "changelog", verb, args.reader, *words, args.source, "--json"]
        return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)

    dest, index = args.dest.absolute(), args.dest / "index"
    dest.mkdir(mode=0o700, exist_ok=True)
    if dest.stat().st_uid != 0 or dest.stat().st_mode & 0o077:
        parser.error(f"others than root can enter {dest}")
    batch = changelog("read")
    copy = pickle.loads(index.read_bytes()) if index.exists() else None
    # A run that is cut short leaves no index, so the next begins anew.
    index.unlink(missing_ok=True)
    (dest / "attic").mkdir(exist_ok=True)
    while True:
        if copy is None or batch["gap"] or copy.top != os.stat(args.source).st_ino:
            copy = begin_anew(args.source, dest)
        copy.source, copy.dest = args.source, dest
        for record in batch["records"]:
            copy.note(record)
        copy.work_off()
        changelog("clear", batch["cursor"])
        if not batch["more"]:
            break
        batch = changelog("read")
    copy.empty_attic()
    index.with_suffix(".new").write_bytes(pickle.dumps(copy))
    index.with_suffix(".new").rename(index)


if __name__ == "__main__":
    main()
