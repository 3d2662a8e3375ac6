#!/usr/bin/env python3
"""Prints where the time of a step's checkpoints went, as Markdown tables.

REPORT is the step's NAME.json from the first machine of clients. COUNTERS are the files
HOST.counters of all machines.
"""

import argparse
import bisect
import json
import math
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from statistics import mean
from typing import Any

from counters import Sample

CORE_STATES = "user", "kernel", "stolen", "idle"


class Record:
    """One machine's counters."""

    def __init__(self, path: Path) -> None:
        self.samples: list[Sample] = [json.loads(line) for line in path.read_text().split("\n")[:-1]]
        self.is_server = any("server user" in it for it in self.samples)

    def _at(self, moment: float) -> Sample:
        index = bisect.bisect([it["at"] for it in self.samples], moment, 1, len(self.samples) - 1)
        before, after = self.samples[index - 1 : index + 1]
        weight = (moment - before["at"]) / (after["at"] - before["at"])
        return {key: before[key] + weight * (after[key] - before[key]) for key in before.keys() & after.keys()}

    def use(self, began: float, seconds: float) -> Counter[str]:
        """Percent of the machine's cores, but percent of the time for its disks, and MB and thousands of packets a second for its links."""
        before, after = self._at(began), self._at(began + seconds)
        used = {key: max(0, after[key] - before[key]) for key in before.keys() & after.keys()}
        core_s = sum(used[state] for state in CORE_STATES)

        def most(kind: str) -> float:
            return max((count for key, count in used.items() if key.startswith(kind)), default=0) / seconds

        shares = {key: 100 * count / core_s for key, count in used.items()}
        rates = {"disk": 100 * most("disk"), "sent": most("sent") / 1e6, "packets": most("packets") / 1e3}
        return Counter({key: round(it) for key, it in (shares | rates).items()})


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def print_table(titles: list[str], rows: Iterable[list[object]]) -> None:
    lines: list[Iterable[object]] = [titles, ["---"] * len(titles), *rows]
    for row in lines:
        print("|", " | ".join(map(str, row)), "|")
    print()


def phases(round_: Any) -> list[object]:
    def machines(field: str) -> str:
        return " / ".join(f"{quantile((it[field] for it in round_['parts']), share):.2f}" for share in (0.5, 0.9, 1))

    def typical_and_slow(times: Any) -> str:
        return f"{times['p50_ms']:.0f} / {times['p99_ms']:.0f}"

    analysis = round_["analysis_during"]
    return [machines("create_s"), machines("total_s"), typical_and_slow(round_["create"]), typical_and_slow(round_["close"]),
            typical_and_slow(analysis["latency"]) if analysis else "",
            *(f"{round_[field]:.2f}" if round_[field] else "" for field in ("delete_s", "read_s", "echo_s"))]


def shares(rounds: list[Any], machines: list[Record], keys: list[str], idlest: float) -> list[object]:
    """Of the machine that far up by its idle time, until nine in ten machines of clients had ended. Means of the rounds."""
    chosen = []
    for it in rounds:
        seconds = quantile((part["total_s"] for part in it["parts"]), 0.9)
        uses = sorted((machine.use(it["barrier_unix_s"], seconds) for machine in machines), key=lambda use: use["idle"])
        chosen.append(uses[int(idlest * (len(uses) - 1))])
    return [round(mean(use[key] for use in chosen)) for key in keys]


def last_ones(round_: Any, records: dict[str, Record]) -> list[object]:
    """The part, the relay and the leader that had the most of the slowest 1% of the ranks."""
    def culprit(groups: Iterable[tuple[str, Any]]) -> tuple[str, str]:
        slowest, ranks = Counter[str](), Counter[str]()
        for name, group in groups:
            slowest[name] += group["slowest_ranks"]
            ranks[name] += group["ranks"]
        ((name, count),) = slowest.most_common(1)
        return name, f"{name}: {count / slowest.total():.0%} of them, {ranks[name] / mean(ranks.values()):.1f}x ranks"

    def server(groups: Iterable[tuple[str, Any]]) -> str:
        name, text = culprit(groups)
        if not (record := records.get(name.removeprefix("meta-"))):
            return text
        use = record.use(round_["barrier_unix_s"], round_["total_s"])
        return f"{text}, {use['stolen']}% stolen, {use['idle']}% idle"

    number, text = culprit((str(number), it) for number, it in enumerate(round_["parts"]))
    part, leaders = round_["parts"][int(number)], round_["servers"]["leaders"]
    return [f"{text}, {part['stolen']:.0%} stolen, {1 - part['stolen'] - part['busy']:.0%} idle",
            server(round_["relays"].items()),
            server((leaders.get(shard, "nobody"), it) for shard, it in round_["shards"].items())]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("report", type=Path)
    parser.add_argument("counters", type=Path, nargs="+")
    parser.add_argument("--client-hosts", required=True, metavar="HOST,...")
    options = parser.parse_args()
    rounds = json.loads(options.report.read_text())["rounds"]
    records = {path.stem: Record(path) for path in options.counters}
    servers, clients = [it for it in records.values() if it.is_server], [records[it] for it in options.client_hosts.split(",")]

    print_table(["round", "machines' last create: half / 90% / last, s", "last close, s", "a create: p50 / p99, ms",
                 "a close, ms", "analysis, ms", "deletion, s", "reading back, s", "echo, s"],
                ([number, *phases(it)] for number, it in enumerate(rounds, 1)))
    threads = [f"{state} {kind}" for kind in ("network", "express", "gathering", "group", "log", "rocksdb")
               for state in ("ran", "queued")]
    keys = [*CORE_STATES, "disk", "sent", "packets", "server user", "server kernel", *threads]
    machines = {"median server": (servers, 0.5), "least idle server": (servers, 0),
                "median machine of clients": (clients, 0.5), "least idle one": (clients, 0)}
    columns = [shares(rounds, among, keys, idlest) for among, idlest in machines.values()]
    print_table(["until 90% had closed", *machines], (list(row) for row in zip(keys, *columns)))
    print_table(["round", "the slowest 1% by part", "by relay", "by leader"],
                ([number, *last_ones(it, records)] for number, it in enumerate(rounds, 1)))


if __name__ == "__main__":
    main()
