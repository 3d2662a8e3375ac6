"""What befalls the servers. Each case returns its figures."""

import contextlib
import os
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from statistics import median

from rounds import Load, Round
from servers import Servers

Figures = dict[str, float]
Case = Callable[[Load], Figures]

NOTICE_S, STRIKE_DELAY_S, PAUSE_S = 5, 0.3, 40
SPELL_S, SPELL_SPEEDS = (1, 5), (1 / 3, 1 / 2)


def summary(rounds: list[Round]) -> Figures:
    figures = {"close_s": median(it.close_s for it in rounds), "worst_close_s": max(it.close_s for it in rounds)}
    if deletions := [it.report["delete_s"] for it in rounds if it.report["delete_s"]]:
        figures["delete_s"] = median(deletions)
    if p99s := [it.analysis_p99_ms for it in rounds if it.analysis_p99_ms]:
        figures |= {"analysis_p99_ms": median(p99s), "worst_analysis_p99_ms": max(p99s)}
    return figures


def even_close_s(load: Load) -> float:
    return median(it.close_s for it in load.run("even", min(load.rounds, 5)))


def against_ideal(even_s: float, rounds: list[Round]) -> Figures:
    """A round's ideal is the even close, stretched by the capacity that the round lacked."""
    ratios = [it.close_s * it.capacity / even_s for it in rounds]
    return {"even_s": even_s, **summary(rounds), "times_ideal": median(ratios), "worst_times_ideal": max(ratios)}


def even(load: Load) -> Figures:
    """All servers are alike."""
    return summary(load.run("even"))


def slow(*speeds: float) -> Case:
    def case(load: Load) -> Figures:
        even_s = even_close_s(load)
        for name, speed in zip(load.servers.strangers(len(speeds)), speeds):
            load.servers.set_speed(name, speed)
        time.sleep(NOTICE_S)
        return against_ideal(even_s, load.run("slow"))

    case.__doc__ = f"Servers have {', '.join(f'{it:.0%}' for it in speeds)} of the others' CPU."
    return case


def fickle(load: Load) -> Figures:
    """One server has 50%, but only for 1.5 s from each barrier."""
    even_s, name = even_close_s(load), load.servers.names[1]

    def at_barrier(number: int, directory: str) -> None:
        load.servers.set_speed(name, 0.5)
        time.sleep(1.5)
        load.servers.set_speed(name, 1)

    return against_ideal(even_s, load.run("fickle", at_barrier=at_barrier))


@contextlib.contextmanager
def starving(servers: Servers, names: list[str], count: int) -> Iterator[None]:
    """So many of these servers are slow at any moment. When one's spell ends, another is drawn."""
    is_over = threading.Event()

    def deal_spells() -> None:
        ends: dict[str, float] = {}
        while not is_over.wait(0.02):
            sound = [name for name in names if name not in ends]
            for name in [name for name, end in ends.items() if end <= time.monotonic()]:
                servers.set_speed(name, 1)
                del ends[name]
            for name in random.sample(sound, count - len(ends)):
                servers.set_speed(name, random.uniform(*SPELL_SPEEDS))
                ends[name] = time.monotonic() + random.uniform(*SPELL_S)

    dealer = threading.Thread(target=deal_spells)
    dealer.start()
    try:
        yield
    finally:
        is_over.set()
        dealer.join()


def spells(load: Load) -> Figures:
    """A quarter of the servers, drawn anew, have 33 to 50% in spells of 1 to 5 s. One more always has 50%."""
    even_s, servers = even_close_s(load), load.servers
    always, *others = servers.names[1:] + servers.names[:1]
    servers.set_speed(always, 0.5)
    with starving(servers, others, len(servers.names) // 4):
        time.sleep(NOTICE_S)
        return against_ideal(even_s, load.run("spells"))


def strike(count: int, how: signal.Signals) -> Case:
    def case(load: Load) -> Figures:
        victims = [load.servers.pids[name] for name in load.servers.strangers(count)]

        def at_barrier(number: int, directory: str) -> None:
            if number == load.rounds:
                time.sleep(STRIKE_DELAY_S)
                for pid in victims:
                    os.kill(pid, how)

        *before, struck, after = load.run("strike", load.rounds + 2, at_barrier)
        even_s = median(it.close_s for it in before)
        return {"even_s": even_s, "added_s": struck.close_s - even_s, "next_close_s": after.close_s}

    case.__doc__ = f"{count} of the servers get {how.name} in the last burst but one."
    return case


def comeback(load: Load) -> Figures:
    """A server misses three checkpoints, and starts again at the barrier of the fourth."""
    even_s, servers = even_close_s(load), load.servers
    os.kill(servers.pids[servers.names[1]], signal.SIGKILL)

    def at_barrier(number: int, directory: str) -> None:
        if number == 3:
            restart = threading.Thread(target=servers.local, args=["start", servers.names[1]])
            restart.start()
            while restart.is_alive():
                servers.confine()

    closes = [it.close_s for it in load.run("comeback", 9, at_barrier)]
    return {"even_s": even_s, "away_s": median(closes[:3]), "worst_on_return_s": max(closes[3:])}


def pause_client(load: Load) -> Figures:
    """A mount has just listed the third checkpoint's directory, and pauses there for 40 s."""
    (mount,) = (it for it in load.servers.local("status")["nodes"] if it["role"] == "mount")
    root, is_paused, has_woken = load.servers.folder / "mnt/0", threading.Event(), threading.Event()

    def at_barrier(number: int, directory: str) -> None:
        if number == 1:
            old = set(root.iterdir())
            while not is_paused.wait(0.05):
                for new in set(root.iterdir()) - old:
                    os.listdir(new)
        elif number == 2:
            is_paused.set()
            os.kill(mount["pid"], signal.SIGSTOP)
            time.sleep(PAUSE_S)
            os.kill(mount["pid"], signal.SIGCONT)
            has_woken.set()

    rounds = load.run("pause", 9, at_barrier)
    has_woken.wait()
    struck = rounds.pop(2)
    if not load.has_deletion:
        load.errors += len(os.listdir(root / struck.report["directory"].lstrip("/"))) != struck.report["verified"]
    even_s = median(it.close_s for it in rounds)
    return {"even_s": even_s, "added_s": struck.close_s - even_s, "recalls": struck.report["servers"]["recalls"]}


CASES: dict[str, Case] = {
    "even": even,
    "one-half": slow(0.5),
    "two-half": slow(0.5, 0.5),
    "one-quarter": slow(0.25),
    "two-quarter": slow(0.25, 0.25),
    "mixed": slow(0.4, 0.6, 0.75),
    "fickle": fickle,
    "spells": spells,
    "freeze": strike(1, signal.SIGSTOP),
    "kill": strike(1, signal.SIGKILL),
    "rack": strike(2, signal.SIGSTOP),
    "comeback": comeback,
    "pause-client": pause_client,
}
