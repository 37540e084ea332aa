#!/usr/bin/python3
"""Times in pandas the calls that `farheap-bench frame-operations` times in farheap.

Usage: pandas_operations.py FOLDER, where FOLDER was that benchmark's --csv.
"""

import json
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

PASSES = 3
Calls = dict[str, Callable[[], Any]]


def read(folder: Path, name: str) -> Any:
    return pd.read_csv(folder / f"{name}.csv", parse_dates=["time"] if name == "mixed" else [])


def transfers(folder: Path, name: str, table: Any) -> Calls:
    def write() -> None:
        with tempfile.TemporaryFile() as file:
            table.to_csv(file, index=False)

    return {"write_csv": write, "read_csv": lambda: read(folder, name)}


def mixed_calls(table: Any) -> Calls:
    def group(*keys: str) -> Callable[[], Any]:
        return lambda: table.groupby(list(keys), dropna=False, sort=False).agg(
            mean=("price", "mean"), max=("real", "max")
        )

    def sort(rows: Any, key: str) -> Callable[[], Any]:
        return lambda: rows.sort_values(key, kind="stable")

    def join(left: Any, right: Any, key: str) -> Callable[[], Any]:
        return lambda: left.merge(right, on=key)

    positions = np.random.default_rng(4).integers(0, len(table), len(table) // 100)
    narrow = table[["id", "price"]]
    skewed = table[["skewed", "real"]].rename(columns={"skewed": "id"})
    words = table.groupby("word").size().rename("rows").reset_index()
    names = table.groupby("name").size().rename("rows").reset_index()
    return {
        "sum": lambda: table.price.sum(),
        "filter": lambda: table[table.few < 5],
        "arithmetic": lambda: (table.price * table.real + table.few).count(),
        "month": lambda: table.time.dt.month.count(),
        "if_else": lambda: table.price.where(table.real > 0.7, 0).count(),
        "fill_null": lambda: table["sparse"].fillna(0).count(),
        "equals": lambda: (table.word == "w0").sum(),
        "contains": lambda: table.name.str.contains("r/", regex=False).sum(),
        "head": lambda: table.head(10).copy(),
        "gather": lambda: table.take(positions),
        **{f"group_{key}": group(key) for key in ["few", "word", "many", "sparse", "name"]},
        "group_two": group("many", "few"),
        "distinct": table.drop_duplicates,
        "top_k": lambda: table.nsmallest(100, "real"),
        "top_many": lambda: table.nsmallest(len(table) // 40, "real"),
        **{f"sort_{key}": sort(table, key) for key in ["id", "few", "name"]},
        "sort_narrow": sort(narrow, "price"),
        "join_small": join(table, words, "word"),
        "join_large": join(narrow, table[["id", "real"]], "id"),
        "join_name": join(table[["name", "price"]], names, "name"),
        "join_skewed_left": join(skewed, narrow, "id"),
        "join_skewed_right": join(narrow, skewed, "id"),
        "join_small_left": join(words, table, "word"),
        "join_then_group": lambda: table.merge(table, on="id").groupby("few_x").price_y.sum(),
    }


def wide_calls(table: Any) -> Calls:
    return {
        "sum": lambda: table.c9.sum(),
        "filter": lambda: table[table.few < 5],
        "sort": lambda: table.sort_values("id", kind="stable"),
    }


def long_calls(table: Any) -> Calls:
    return {
        "contains": lambda: table.text.str.contains("a, z", regex=False).sum(),
        "sort": lambda: table.sort_values("text", kind="stable"),
        "group": lambda: table.groupby("text", sort=False).size(),
    }


def median_ms(call: Callable[[], Any]) -> float:
    times = []
    for _ in range(PASSES):
        began = time.perf_counter()
        call()
        times.append((time.perf_counter() - began) * 1e3)
    return statistics.median(times)


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    folder = Path(sys.argv[1])
    report = {}
    for name, queries in [("mixed", mixed_calls), ("wide", wide_calls), ("long", long_calls)]:
        table = read(folder, name)
        for call_name, call in (transfers(folder, name, table) | queries(table)).items():
            took = report[f"{name}.{call_name}_ms"] = round(median_ms(call), 3)
            print(f"{name + '.' + call_name:24} {took:10.3f} ms", file=sys.stderr)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
