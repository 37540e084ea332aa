#!/usr/bin/python3
"""Draws the README's plot, docs/plots/headline.svg, from headline.csv beside it."""

import csv
from pathlib import Path

from matplotlib import rcParams
from matplotlib.figure import Figure

DATA = Path(__file__).parent.parent / "docs/plots/headline.csv"
BAR_HEIGHT = 0.38
SERIES = [
    ("within_budget_m_per_s", "p99 within 200 µs, in 2 runs of 3", "#1f5fa8", -BAR_HEIGHT / 2),
    ("flat_out_m_per_s", "Flat out", "#a9c7e8", BAR_HEIGHT / 2),
]


def main() -> None:
    rows = list(csv.DictReader(DATA.read_text(encoding="utf-8").splitlines()))

    # Text stays text, and the same data gives the same file.
    rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "headline"})
    figure = Figure(figsize=(8, 0.9 + 0.6 * len(rows)), layout="constrained")
    axes = figure.subplots()
    for column, label, colour, offset in SERIES:
        places = [place + offset for place in range(len(rows))]
        rates = [float(row[column]) for row in rows]
        axes.bar_label(axes.barh(places, rates, BAR_HEIGHT, label=label, color=colour), padding=3)
    axes.set_yticks(range(len(rows)), [row["program"] for row in rows])
    axes.invert_yaxis()
    axes.set_xlabel("Millions of accesses a second")
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False, loc="lower right")
    figure.savefig(DATA.with_suffix(".svg"), metadata={"Date": None})


if __name__ == "__main__":
    main()
