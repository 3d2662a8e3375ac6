#!/usr/bin/env python3
"""Draws the plots of journal/performance-runs.md. Needs matplotlib.

    benchmarks/plot.py journal/performance

The folder has `runs.json`: the `rounds` of `shoal bench checkpoint --json` under "quiet" and
"failover", and under "scaling" the creates a second of `shoal bench ops` by number of servers.
"""

import itertools
import json
import pathlib
import statistics
import sys

import matplotlib.pyplot as plt

CREATES, CLOSES = "#1f6fb2", "#d9822b"
folder = pathlib.Path(sys.argv[1])
runs = json.loads((folder / "runs.json").read_text())


def figure(title, x, y):
    _, axes = plt.subplots(figsize=(7, 3.4), layout="constrained")
    axes.set(title=title, xlabel=x, ylabel=y)
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(alpha=0.25)
    return axes


def save(axes, name):
    axes.set_xlim(left=0)
    axes.set_ylim(bottom=0)
    axes.legend(frameon=False)
    axes.figure.savefig(folder / name, dpi=110)


def series(round, step_ms):
    """For creates and for closes: a colour, a name, and how many ended in each step."""
    group = step_ms // round["series_step_ms"]
    for colour, name in [(CREATES, "creates"), (CLOSES, "closes")]:
        counts = round[f"{name}_over_time"]
        yield colour, name, [sum(counts[at : at + group]) for at in range(0, len(counts), group)]


axes = figure("403,200 files of 4 KiB in one directory, ten checkpoints", "seconds from the barrier", "% durable")
for number, round in enumerate(runs["quiet"]):
    for colour, name, counts in series(round, 20):
        done = [100 * count / sum(counts) for count in itertools.accumulate([0, *counts])]
        times = [step * 0.02 for step in range(len(done))]
        axes.plot(times, done, color=colour, linewidth=0.9, label=None if number else name)
        axes.plot(times[-1], 100, "|", color=colour, markersize=10)
save(axes, "latency.png")

axes = figure("One of 32 metadata servers dies in mid-checkpoint", "seconds from the barrier", "thousands a second")
for colour, name, counts in series(runs["failover"][0], 100):
    edges = [step / 10 for step in range(len(counts) + 1)]
    axes.stairs([count / 100 for count in counts], edges, color=colour, label=name)
save(axes, "failover.png")

axes = figure("Saturated creates in one directory", "metadata servers", "thousands a second")
rates = {int(servers): rates for servers, rates in runs["scaling"].items()}
fewest, most = min(rates), max(rates)
for_each = statistics.median(rates[fewest]) / fewest / 1000
axes.plot([0, most], [0, most * for_each], ":", color="grey", label="linear")
points = [(servers, rate / 1000) for servers in rates for rate in rates[servers]]
axes.plot(*zip(*points), "o", color=CREATES, label="each run")
axes.set_xticks(list(rates))
save(axes, "scaling.png")
