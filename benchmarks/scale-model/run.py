#!/usr/bin/env python3
"""The main job at 1/16 of its size, on eight metadata servers that each have half a core.

Run it as root on eight cores, chosen with taskset. It mounts a tmpfs on NEW_DIR, makes a cpu cgroup
for each server, and removes both. Each round prints a line. The last line has the case's figures as
JSON, by medians unless they say "worst". The exit status is 1 if any answer was wrong or missing.

Flags that this script does not know go to `shoal bench`, such as `--like mount` and `--calls netcdf4`.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from cases import CASES
from cgroups import Cgroups
from rounds import Load
from servers import Servers


def parse() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="\n".join(f"{name:14}{case.__doc__}" for name, case in CASES.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    parser.add_argument("shoal", type=Path, metavar="SHOAL")
    parser.add_argument("folder", type=Path, metavar="NEW_DIR")
    parser.add_argument("case", choices=CASES, metavar="CASE")
    parser.add_argument("--analysis", action="store_true", help="runs throughout, from a core of its own")
    parser.add_argument("--delete", action="store_true", help="a tenth of the clients delete the last checkpoint")
    parser.add_argument("--servers", type=int, default=8)
    parser.add_argument("--share", type=float, default=0.5, help="of a core, for each server")
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--pause", type=float, default=2, help="the seconds before each round")
    parser.add_argument("--ranks-each", type=int, default=21)
    parser.add_argument("--seed", type=int, help="of the spells; new for each run by default")
    parser.add_argument("--logs", type=Path, help="a folder to copy the servers' logs to")
    return parser.parse_known_args()


def main() -> None:
    options, flags = parse()
    folder = options.folder.resolve()
    random.seed(options.seed)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("ended"))
    with contextlib.ExitStack() as undo:
        folder.mkdir()
        undo.callback(folder.rmdir)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "scale-model", folder], check=True)
        undo.callback(subprocess.call, ["umount", folder])
        cgroups = Cgroups()
        undo.callback(cgroups.remove)
        cgroups.join("load", os.getpid())
        servers = Servers(options.shoal.resolve(), folder / "cluster", options.servers, options.share, cgroups)
        undo.callback(servers.local, "down")
        servers.up(options.replicas, mounts=int(options.case == "pause-client"))
        if options.logs:
            undo.callback(shutil.copytree, servers.folder / "log", options.logs, dirs_exist_ok=True)

        load = Load(servers, options.rounds, options.pause, options.ranks_each, options.analysis, options.delete, flags)
        warm_up = dataclasses.replace(load, pause_s=0.5, has_analysis=False, has_deletion=False)
        warm_up.run("warm-up", 1)
        began = time.time()
        figures = {name: round(figure, 2) for name, figure in CASES[options.case](load).items()}
        errors = warm_up.errors + load.errors
        print(json.dumps({**figures, **servers.events_since(began), "errors": errors}))
    sys.exit(errors > 0)


if __name__ == "__main__":
    main()
