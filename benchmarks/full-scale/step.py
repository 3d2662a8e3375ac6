#!/usr/bin/env python3
"""One step of the run at full scale. Start it on all machines at once; docs/reference/bench.md has the order.

Flags that this script does not know go to `shoal bench`, such as `--like mount` and `--calls netcdf4`.
"""

import argparse
import resource
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import faults
import figures
from machine import ECHO_PORT, ROLES, Machine


class Steps:
    def __init__(self, machine: Machine, options: argparse.Namespace, flags: list[str]) -> None:
        self.machine, self.options, self.flags = machine, options, flags
        self.clients: int = options.clients
        self.name = f"{time.strftime('%H%M%S')}-{options.step}"
        self.log = machine.folder / f"{self.name}.log"

    def up(self) -> None:
        """Starts the servers and mounts that are not running."""
        self.machine.up()
        if self.machine.is_conductor:
            (self.machine.own_mount / "moment").open("a").close()

    def down(self) -> None:
        """Kills them, and keeps their disks."""
        self.machine.down()

    def restart_meta(self) -> None:
        """Restarts all metadata servers, in this command's environment."""
        self.machine.kill("meta")
        self.machine.up()
        time.sleep(5)

    def checkpoint(self) -> None:
        """Checkpoints alone, each with the echo."""
        self._checkpoint(3, *self._echo())

    def series(self) -> None:
        """Ten checkpoints beside analysis, and beside the last one's deletion by a tenth of the clients."""
        share = self.clients / 19_200
        self._checkpoint(10, *self._echo(), "--cleaners", self.clients // 10, "--analysis",
                         "--analysis-clients", round(2000 * share), "--analysis-rate", round(200_000 * share),
                         "--analysis-files", round(1_000_000 * share))

    def flood(self) -> None:
        """Checkpoints, while another job creates, stats and unlinks from the object servers' machines."""
        hosts, clients = self.machine.hosts_of("object"), self.clients // 10
        if report := self.machine.bench(self.name, self.options.limit, hosts, "ops", "--one-shard-only",
                                        "--clients", clients, "--ranks", 100 * clients, "--count", 5000 * clients):
            figures.print_flood(report)
        self._checkpoint(5)

    def freeze(self) -> None:
        """The metadata servers of --victims freeze, --delay after the barrier."""
        if self.machine.host in self.options.victims.split(","):
            faults.freeze_metadata_server(self.machine, self.options.delay)
        self._beside(lambda: faults.mark_moment(self.machine, self.log, faults.BARRIER),
                     lambda: self._checkpoint(1))

    def pause_client(self) -> None:
        """A mount with locks on the hot directory pauses for 40 s at the barrier."""
        parent = self.machine.own_mount / self.name
        if self.machine.is_conductor:
            parent.mkdir()
        ranks = self.clients * self.options.ranks_each
        self._beside(lambda: faults.pause_lock_holder(self.machine, self.log, parent, ranks),
                     lambda: self._checkpoint(1, "--under", f"/{self.name}"))

    def before_power_cut(self) -> None:
        """Every server freezes, --delay after a checkpoint's last close. Cut the power at once."""
        if any(map(self.machine.pid, ROLES)):
            faults.freeze_until_power_is_cut(self.machine, self.options.delay)
        if self.machine.host in self.machine.client_hosts:
            time.sleep(3)  # The servers' machines must be waiting before the last close.
            # The generator cannot close its sessions with the servers frozen, so the power cut ends it.
            self.machine.start(self.name, "bench", "bandwidth", "--bytes", 4096, "--write-only", *self._job(),
                               *self.machine.part_among(self.machine.client_hosts), *self.machine.client_flags)
        if self.machine.is_conductor:
            faults.mark_moment(self.machine, self.log, faults.LAST_CLOSE)
            print(*(line for line in self.log.read_text().splitlines() if faults.LAST_CLOSE in line))

    def after_power_cut(self) -> None:
        """Follows `up`, and reads that checkpoint back."""
        newest = max(self.machine.own_mount.glob("bandwidth-*"), key=lambda path: path.stat().st_mtime)
        figures.print_fields(self._bench("bandwidth", "--bytes", 4096, "--read", f"/{newest.name}"))

    def launch(self) -> None:
        """The ranks of a tenth of the clients read one file of 2 MiB."""
        self.clients //= 10
        figures.print_fields(self._bench("launch", "--bytes", "2MiB"))

    def restart(self) -> None:
        """The ranks of an eightieth of the clients each read 4 MiB that another client wrote."""
        self.clients //= 80
        figures.print_fields(self._bench("restart", "--bytes", "4MiB"))

    def replay(self) -> None:
        """Replays WORKLOAD --history FILE."""
        self.machine.bench(self.name, self.options.limit, self.machine.client_hosts, "replay", *self.flags)

    def fsck(self) -> None:
        """Runs `shoal fsck --quick`."""
        if self.machine.is_conductor:
            figures.print_fields(self.machine.run(self.name, self.options.limit, "fsck", "--quick"))

    def _job(self) -> list[object]:
        mounts = [f"--mount={mount}" for mount in self.machine.rank_mounts if self.options.real_mounts]
        return ["--clients", self.clients, "--ranks", self.clients * self.options.ranks_each, *mounts, *self.flags]

    def _bench(self, *words: object) -> Any:
        return self.machine.bench(self.name, self.options.limit, self.machine.client_hosts, *words, *self._job())

    def _checkpoint(self, rounds: int, *words: object) -> None:
        rounds = self.options.rounds or rounds
        if report := self._bench("checkpoint", "--rounds", rounds, "--pause", self.options.pause, *words):
            figures.print_checkpoint(report)

    def _echo(self) -> tuple[str, str]:
        return "--echo", ",".join(f"{host}:{ECHO_PORT}" for host in self.machine.hosts_of("meta"))

    def _beside(self, conductors_task: Callable[[], None], load: Callable[[], None]) -> None:
        with ThreadPoolExecutor() as pool:
            loading = pool.submit(load)
            if self.machine.is_conductor:
                conductors_task()
            loading.result()


STEPS = {name.replace("_", "-"): step for name, step in vars(Steps).items() if not name.startswith("_")}
ENDS_DOWN = "down", "before-power-cut"
STARTS_SERVERS = "up", "restart-meta"


def parse() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="\n".join(f"{name:18}{step.__doc__}" for name, step in STEPS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    parser.add_argument("step", choices=STEPS, metavar="STEP")
    parser.add_argument("--shoal", type=Path, default="shoal")
    parser.add_argument("--site", type=Path, required=True, help="from `shoal init`, with one disk for each host and role")
    parser.add_argument("--folder", type=Path, required=True, help="for this machine's logs, reports and mounts")
    parser.add_argument("--host", default=socket.gethostname(), help="this machine's name")
    parser.add_argument("--client-hosts", required=True, metavar="HOST,...", help="the first prints the figures")
    parser.add_argument("--clients", type=int, default=19_200)
    parser.add_argument("--ranks-each", type=int, default=21)
    parser.add_argument("--real-mounts", action="store_true", help="six clients of each machine are real mounts")
    parser.add_argument("--rounds", type=int)
    parser.add_argument("--pause", type=float, default=3, help="the seconds before each round")
    parser.add_argument("--unhealthy", action="store_true", help="a fault outlasts the step, so do not wait for health")
    parser.add_argument("--limit", type=float, default=100, help="the seconds after which a load is ended")
    parser.add_argument("--victims", default="", metavar="HOST,...")
    parser.add_argument("--delay", type=float, default=0.4, help="in seconds")
    return parser.parse_known_args()


def main() -> None:
    options, flags = parse()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    options.folder.mkdir(parents=True, exist_ok=True)
    machine = Machine(options.shoal, options.site, options.folder.absolute(), options.host, options.client_hosts.split(","))
    sums_up = machine.is_conductor and options.step not in ENDS_DOWN
    before = figures.count_events(machine) if sums_up and options.step not in STARTS_SERVERS else None
    began = time.monotonic()
    STEPS[options.step](Steps(machine, options, flags))
    if sums_up and not options.unhealthy:
        ended = time.monotonic()
        machine.run("status", 45, "status", "--wait", 40)
        print(f"{options.step} took {ended - began:.0f} s, and the wait for health {time.monotonic() - ended:.0f} s")
    if before is not None:
        events = figures.count_events(machine) - before
        print(f"{events['elections']} elections, {events['evictions']} evictions")


if __name__ == "__main__":
    main()
