#!/usr/bin/env python3
"""Draws the README's plot, as a PNG beside its figures. Needs matplotlib.

    benchmarks/plot-checkpoint.py docs/results/checkpoint.json
"""

import json
import pathlib
import sys

import matplotlib.pyplot as plt

BARS = [(-0.2, "total_s", "slowest durable close", "#d9822b"), (0.2, "create_s", "slowest create", "#1f6fb2")]


def draw(source: pathlib.Path) -> None:
    results = json.loads(source.read_text())
    runs = results["runs"]
    figure, axes = plt.subplots(figsize=(9, 3.8), layout="constrained")
    for shift, field, label, colour in BARS:
        rows = [row + shift for row in range(len(runs))]
        axes.bar_label(axes.barh(rows, [run[field] for run in runs], 0.38, color=colour, label=label), padding=3)
    axes.axvline(results["target_close_s"], color="black", linestyle=":", label="target for the close")
    axes.set_yticks(range(len(runs)), [run["clients"] for run in runs])
    axes.set_xlabel("seconds from the barrier")
    axes.margins(x=0.1)
    axes.invert_yaxis()
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False, loc="lower right")
    figure.suptitle(results["title"])
    figure.savefig(source.with_suffix(".png"), dpi=100)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    draw(pathlib.Path(sys.argv[1]))
