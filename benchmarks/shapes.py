#!/usr/bin/env python3
"""Prints a workload for `shoal bench replay` in the shape of some real model's I/O.

    benchmarks/shapes.py SHAPE CLIENTS RANKS TOP_DIRECTORY >workload

The measured work is in the phase "timed". Each shape yields a phase's name, or an operation as its
rank, its verb, its path and any further fields. Every operation must succeed, unless it says what
to `expect`.
"""
import json
import sys

EMPTY = {"size": 0, "seed": 0}
ANY = {"expect": "any"}


def checkpoint(phase, ranks, directory=""):
    yield phase
    for rank in ranks:
        yield rank, "create", f"{directory}/restart.{rank}", EMPTY


def rotate(ranks):
    """Each rank keeps its last restart file as the backup, in place of the one before."""
    yield from checkpoint("earlier", ranks)
    for phase in "last", "timed":
        yield phase
        for rank in ranks:
            yield rank, "rename", f"/restart.{rank}", {"to": f"/restart.{rank}.old"}
            yield rank, "create", f"/restart.{rank}", EMPTY


def overwrite(ranks):
    """Fortran's status='replace': each rank finds its last file, deletes it and makes it again."""
    yield from checkpoint("earlier", ranks)
    yield "timed"
    for rank in ranks:
        yield rank, "stat", f"/restart.{rank}", {}
        yield rank, "unlink", f"/restart.{rank}", {}
        yield rank, "create", f"/restart.{rank}", EMPTY


def rank_directories(ranks):
    """As OpenFOAM: a directory for each rank, and in it a new one for each time that is written."""
    yield "decompose"
    for rank in ranks:
        yield rank, "mkdir", f"/processor{rank}", {}
    yield "timed"
    for rank in ranks:
        yield rank, "mkdir", f"/processor{rank}/0.5", {}
        yield rank, "create", f"/processor{rank}/0.5/U", EMPTY


def pointer(ranks):
    """As CESM's rpointer: one rank replaces a small file that all have read, and all read it again."""
    yield 0, "create", "/rpointer", {"size": 257, "seed": 1}
    yield "earlier"
    for rank in ranks:
        yield rank, "read", "/rpointer", {}
    yield "timed"
    yield 0, "create", "/rpointer.new", {"size": 257, "seed": 2}
    yield 0, "rename", "/rpointer.new", {"to": "/rpointer"}
    for rank in ranks[1:]:
        yield rank, "read", "/rpointer", {}


def sentinel(ranks):
    """A coupler's handshake: each rank writes its file, and looks for the marker that one of them makes."""
    yield "timed"
    for rank in ranks:
        yield rank, "stat", "/done", ANY
        yield rank, "create", f"/restart.{rank}", EMPTY
        if rank == 0:
            yield rank, "create", "/done", EMPTY
        yield rank, "stat", "/done", ANY


def last_one_out(ranks):
    """Each rank removes its scratch file, and the directory if that has left it empty."""
    yield 0, "mkdir", "/scratch", {}
    yield from checkpoint("earlier", ranks, "/scratch")
    yield "timed"
    for rank in ranks:
        yield rank, "unlink", f"/scratch/restart.{rank}", {}
        yield rank, "rmdir", "/scratch", ANY


def makedirs(ranks):
    """Python's makedirs with exist_ok: each rank that is refused checks that it is a directory."""
    yield "timed"
    for rank in ranks:
        yield rank, "mkdir", "/output", ANY
        yield rank, "stat", "/output", {}
        yield rank, "create", f"/output/restart.{rank}", EMPTY


def open_up(ranks):
    """Each rank writes its file, and lets the group read the output directory."""
    yield "timed"
    for rank in ranks:
        yield rank, "create", f"/restart.{rank}", EMPTY
        yield rank, "chmod", "", {"mode": 0o750}


def combine(ranks):
    """As FMS's mppnccombine: one rank in twenty reads its neighbours' pieces, joins and deletes them."""
    yield from checkpoint("earlier", ranks)
    yield "timed"
    for rank in ranks[::20]:
        pieces = [f"/restart.{piece}" for piece in ranks[rank : rank + 20]]
        yield from ((rank, "read", piece, {}) for piece in pieces)
        yield rank, "create", f"/combined.{rank}", EMPTY
        yield from ((rank, "unlink", piece, {}) for piece in pieces)


SHAPES = {
    shape.__name__.replace("_", "-"): shape
    for shape in (rotate, overwrite, rank_directories, pointer, sentinel)
    + (last_one_out, makedirs, open_up, combine)
}


def main(shape, clients, ranks, top):
    print(json.dumps({"workload": shape, "clients": int(clients), "ranks": int(ranks)}))
    for step in "prepare", (0, "mkdir", "", {}), *SHAPES[shape](range(int(ranks))):
        if isinstance(step, str):
            print(json.dumps({"phase": step}))
            continue
        rank, op, path, fields = step
        to = {"to": top + fields["to"]} if "to" in fields else {}
        print(json.dumps({"rank": rank, "op": op, "path": top + path, **fields, **to}))


if __name__ == "__main__":
    if len(sys.argv) != 5 or sys.argv[1] not in SHAPES:
        sys.exit(__doc__ + "".join(f"\n{name:18}{it.__doc__}" for name, it in SHAPES.items()))
    main(*sys.argv[1:])
