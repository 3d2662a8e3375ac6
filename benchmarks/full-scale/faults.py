"""Faults that strike at a set moment of a checkpoint.

Only the conductor's machine knows the moment, from its generator's log. That machine then touches a
file in the file system under test, and the victims take the time from that file.
"""

import fcntl
import os
import signal
import time
from pathlib import Path

from machine import ROLES, Machine, wait_until

BARRIER, LAST_CLOSE = "releasing the barrier", "finished writing"
PATIENCE_S = 80
FREEZE_S, PAUSE_S = 15, 40


def await_line(log: Path, line: str) -> None:
    wait_until(lambda: log.exists() and line in log.read_text(), repr(line), PATIENCE_S)


def mark_moment(machine: Machine, log: Path, line: str) -> None:
    await_line(log, line)
    os.utime(machine.own_mount / "moment", (time.time(), time.time()))


def await_moment(machine: Machine, delay_s: float) -> float:
    began, marker = time.time(), machine.own_mount / "moment"
    wait_until(lambda: marker.stat().st_mtime > began, "the moment of the fault", PATIENCE_S)
    moment = marker.stat().st_mtime
    time.sleep(max(0, moment + delay_s - time.time()))
    return moment


def freeze_metadata_server(machine: Machine, delay_s: float) -> None:
    moment = await_moment(machine, delay_s)
    machine.send("meta", signal.SIGSTOP)
    print(f"froze at {time.time() % 1000:.2f}, {time.time() - moment:.2f} s after the barrier was set")
    time.sleep(FREEZE_S)
    machine.send("meta", signal.SIGCONT)


def freeze_until_power_is_cut(machine: Machine, delay_s: float) -> None:
    """A frozen server syncs nothing more, so a power cut that comes a little later loses as much."""
    moment = await_moment(machine, delay_s)
    for role in ROLES:
        machine.send(role, signal.SIGSTOP)
    print(f"froze +{time.time() - moment:.2f} s")


def pause_lock_holder(machine: Machine, log: Path, parent: Path, ranks: int) -> None:
    """The mount has a listing of the hot directory, an absent name in it, and a locked file with unflushed bytes."""
    wait_until(lambda: os.listdir(parent), "the checkpoint's directory", PATIENCE_S)
    (hot,) = parent.iterdir()
    held = os.open(hot / "held", os.O_WRONLY | os.O_CREAT)
    fcntl.flock(held, fcntl.LOCK_EX)
    os.write(held, b"unflushed")

    def renew_locks_until_barrier() -> bool:
        if BARRIER in log.read_text():
            return True
        os.listdir(hot)
        return (hot / "absent").exists()

    wait_until(renew_locks_until_barrier, "the barrier", PATIENCE_S)
    machine.send("mount-own", signal.SIGSTOP)
    print(f"the holder paused at {time.time() % 1000:.2f}")
    time.sleep(PAUSE_S)
    machine.send("mount-own", signal.SIGCONT)
    print(f"on waking the holder lists {len(os.listdir(hot)) - 1} of {ranks} files")
    try:
        os.close(held)
        print("its close succeeded, and its file has", (hot / "held").read_bytes())
    except OSError as error:
        print(f"its close reports: {error.strerror}")
