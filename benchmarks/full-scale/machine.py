"""One machine of a full-scale run: its servers, its mounts and its part of the load generator."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROLES = "manager", "meta", "object"
BARRIER_PORT, ECHO_PORT = 7099, 7900
MOUNTS_WITH_RANKS = 6


def wait_until(holds: Callable[[], object], what: str, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            raise SystemExit(f"FAILED: waited {seconds:.0f} s for {what}")
        time.sleep(0.005)


@dataclass
class Machine:
    shoal: Path
    site: Path
    folder: Path
    host: str
    client_hosts: list[str]

    @property
    def config(self) -> Path:
        return self.site / "client/client.toml"

    @property
    def client_flags(self) -> list[object]:
        return ["--config", self.config, "--json", "--log", "warn,shoal_bench=debug"]

    @property
    def is_conductor(self) -> bool:
        return self.host == self.client_hosts[0]

    @property
    def own_mount(self) -> Path:
        """Every machine has this mount. No rank runs on it."""
        return self.folder / "mnt/own"

    @property
    def rank_mounts(self) -> list[Path]:
        count = MOUNTS_WITH_RANKS if self.host in self.client_hosts else 0
        return [self.folder / f"mnt/{number}" for number in range(count)]

    def hosts_of(self, role: str) -> list[str]:
        return sorted(path.parent.name for path in self.site.glob(f"hosts/*/{role}*.toml"))

    def start(self, name: str, *words: object) -> None:
        """Starts `shoal WORDS`, unless the process of that name is running."""
        self._spawn(name, self.command(*words))

    def _spawn(self, name: str, command: list[str]) -> None:
        if self.pid(name):
            return
        with open(self.folder / f"{name}.log", "a") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        (self.folder / f"{name}.pid").write_text(f"{process.pid} {start_time(process.pid)}")

    def pid(self, name: str) -> int | None:
        record = self.folder / f"{name}.pid"
        if not record.exists():
            return None
        pid, started = record.read_text().split()
        return int(pid) if start_time(int(pid)) == started else None

    def send(self, name: str, number: signal.Signals) -> None:
        if pid := self.pid(name):
            os.kill(pid, number)

    def kill(self, name: str) -> None:
        self.send(name, signal.SIGKILL)
        wait_until(lambda: not self.pid(name), f"{name} to end", 20)

    def up(self) -> None:
        paths = Path(__file__).with_name("counters.py"), self.folder / f"{self.host}.counters", self.folder / "meta.pid"
        self._spawn("counters", [sys.executable, *map(str, paths)])
        for role in ROLES:
            for config in self.site.glob(f"hosts/{self.host}/{role}*.toml"):
                self.start(role, role, "--config", config)
        if self.host in self.hosts_of("meta"):
            self.start("echo", "bench", "echo", "--listen", f"0.0.0.0:{ECHO_PORT}")
        for mount in self.own_mount, *self.rank_mounts:
            if not self.pid(f"mount-{mount.name}"):
                unmount(mount)
                mount.mkdir(parents=True, exist_ok=True)
                self.start(f"mount-{mount.name}", "mount", "--config", self.config, mount)
                wait_until(mount.is_mount, str(mount), 70)

    def down(self) -> None:
        for record in self.folder.glob("*.pid"):
            self.kill(record.stem)
        for mount in self.own_mount, *self.rank_mounts:
            unmount(mount)

    def command(self, *words: object) -> list[str]:
        return [str(word) for word in (self.shoal, *words)]

    def run(self, name: str, seconds: float, *words: object) -> Any:
        """Returns the report of `shoal WORDS`, and keeps it in NAME.json beside the log, NAME.log."""
        report, log = self.folder / f"{name}.json", self.folder / f"{name}.log"
        command = ["timeout", "-k3", str(seconds), *self.command(*words, *self.client_flags)]
        with open(report, "w") as stdout, open(log, "w") as stderr:
            status = subprocess.run(command, stdout=stdout, stderr=stderr).returncode
        if status:
            lines = log.read_text().splitlines()[-12 if self.is_conductor else -1:]
            print(f"FAILED: {name} exited with {status}", *(line[-130:] for line in lines), sep="\n")
        return json.loads(report.read_text() or "null")

    def bench(self, name: str, seconds: float, hosts: list[str], *words: object) -> Any:
        """Takes this machine's part, if it has one, in a load from `hosts`. Only part 0 returns the report."""
        if self.host not in hosts:
            return None
        report = self.run(name, seconds, "bench", *words, *self.part_among(hosts))
        return report if self.host == hosts[0] else None

    def part_among(self, hosts: list[str]) -> list[str]:
        return ["--part", f"{hosts.index(self.host)}/{len(hosts)}", "--barrier", f"{hosts[0]}:{BARRIER_PORT}"]


def start_time(pid: int) -> str | None:
    """Tells a live process from a later one with the same id."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    state, threads, started = fields[0], fields[17], fields[19]
    return None if (state, threads) == ("Z", "1") else started


def unmount(mount: Path) -> None:
    subprocess.run(["umount", "--lazy", "--no-canonicalize", mount], stderr=subprocess.DEVNULL)
