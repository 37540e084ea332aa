#!/usr/bin/python3
"""Plots the main job's p99 against its rate, with one line for each store.

Each input is the saved output of `farheap-bench main-job --rate R1,R2,...` or `--search`.
"""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import StrMethodFormatter

BUDGET_US = 200


def read_curve(path: Path) -> tuple[str, list[tuple[float, float]]]:
    """Returns the store, and (millions of accesses a second, p99) for each open-loop run."""
    report = json.loads(path.read_text().splitlines()[-1])
    runs = [
        run
        for run in report.get("runs", [report])
        if run["offered_per_s"] > 0 and run["companion"] == report["companion"]
    ]
    return report["store"], sorted((run["offered_per_s"] / 1e6, run["p99_us"]) for run in runs)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, nargs="+", help="saved outputs of main-job")
    parser.add_argument("--output", type=Path, default=Path("latency.svg"), help=".svg or .png")
    arguments = parser.parse_args()

    figure = Figure(figsize=(7, 4), layout="tight")
    axes = figure.subplots()
    for path in arguments.results:
        try:
            store, points = read_curve(path)
        except (OSError, ValueError, LookupError) as error:
            parser.error(f"{path} does not end in a main-job result: {error!r}")
        axes.plot([rate for rate, _ in points], [p99 for _, p99 in points], "o-", label=store)
    axes.axhline(BUDGET_US, color="grey", linestyle="--", label=f"budget, {BUDGET_US} µs")
    axes.set(xscale="log", yscale="log", ylim=(5, 5_000))
    axes.set(xlabel="Millions of accesses a second, offered", ylabel="Query p99 (µs)")
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter(StrMethodFormatter("{x:g}"))
    axes.grid(which="both", alpha=0.2)
    axes.legend()
    figure.savefig(arguments.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
