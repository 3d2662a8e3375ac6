"""Prints the figures of a full-scale run in a few lines."""

import json
import re
import urllib.request
from collections import Counter
from typing import Any

from machine import Machine

COLUMNS = {
    "barrier at": lambda it: f"{it['barrier_unix_s'] % 1000:.2f}",
    "create s": lambda it: f"{it['create_s']:.2f}",
    "close s": lambda it: f"{it['total_s']:.2f}",
    "generator s": lambda it: f"{it['generator']['busiest_s']:.1f}",
    "echo s": lambda it: it["echo_s"] and f"{it['echo_s']:.2f}",
    "delete s": lambda it: it["delete_s"] and f"{it['delete_s']:.1f}",
    "analysis p99 ms before": lambda it: p99(it["analysis_before"], "latency"),
    "  during": lambda it: p99(it["analysis_during"], "latency"),
    "  generator's share": lambda it: p99(it["analysis_during"], "start_delay"),
}


def p99(analysis: Any, field: str) -> str | None:
    return f"{analysis[field]['p99_ms']:.0f}" if analysis else None


def print_checkpoint(report: Any) -> None:
    rounds = report["rounds"]
    for title, cell in COLUMNS.items():
        if any(cells := [cell(it) for it in rounds]):
            print(f"{title}:", *(it or "-" for it in cells))
    print(f"read back {report['verified']} of {report['ranks'] * len(rounds)}, {report['errors']} errors",
          *[it["failed"] for it in rounds if it["failed"]][:2])


def print_flood(report: Any) -> None:
    for it in report["phases"]:
        began = it["ended_unix_s"] - it["seconds"]
        print(f"flood of {it['name']}: {it['per_s']:.0f}/s from {began % 1000:.1f} for {it['seconds']:.1f} s", it["failed"] or "")


def print_fields(report: Any) -> None:
    def brief(value: Any) -> Any:
        if isinstance(value, dict):
            return {key: brief(it) for key, it in value.items() if key != "generator" and it not in (None, [])}
        return round(value, 2) if isinstance(value, float) else value

    if report:
        print(str(brief(report)).replace("'", "")[:800])


def count_events(machine: Machine) -> Counter[str]:
    """The elections and evictions that the servers have counted since they started."""
    counts = Counter[str]()
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for group in json.loads((machine.site / "prometheus-targets.json").read_text()):
        for target in group["targets"]:
            try:
                metrics = direct.open(f"http://{target}/metrics", timeout=2).read().decode()
            except OSError:
                print(f"{target} gave no metrics")
                continue
            for event, count in re.findall(r"^shoal_(elections|evictions)_total\S* (\d+)", metrics, re.M):
                counts[event] += int(count)
    return counts
