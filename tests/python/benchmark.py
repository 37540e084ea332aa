"""Times scans and batches of lookups from Python and from C++, alternately.

Run it as `tests/python/run build/bin benchmark`. peer.cpp does the same work.
"""

import statistics
import subprocess
import time
from collections.abc import Callable
from datetime import datetime, timedelta
from typing import Any

import duckdb
import polars

import farheap

JOBS = ["scan of 8 million rows", "filtered sum", "one hour's rows", "1,000 lookups, far",
        "1,000 lookups, local"]


def timed(rounds: int, work: Callable[[int], int]) -> tuple[float, int]:
    seconds, check = [], 0
    for index in range(rounds):
        start = time.perf_counter()
        check += work(index)
        seconds.append(time.perf_counter() - start)
    return statistics.median(seconds), check


def time_hours(rows_between: Callable[[datetime, datetime], Any]) -> tuple[float, int]:
    """Each round brings another hour's rows into a pyarrow table."""
    def work(index: int) -> int:
        start = datetime(2024, 1, 1) + timedelta(hours=7 + 43 * index)
        rows = rows_between(start, start + timedelta(hours=1))
        return int(rows.num_rows + rows["id"][0].as_py())
    return timed(51, work)


def hours_by_engine() -> dict[str, tuple[float, int]]:
    def in_duckdb(table: str) -> tuple[float, int]:
        return time_hours(lambda start, end: duckdb.sql(
            f"from {table} where pickup >= '{start}' and pickup < '{end}'").to_arrow_table())

    with farheap.open("benchmark") as heap:
        duckdb.register("far", heap.frame("trips"))
        times = {"DuckDB's own table": in_duckdb("own"), "DuckDB on the frame": in_duckdb("far")}
    with farheap.open("benchmark") as heap:
        lazy = heap.frame("trips").lazy()
        times["Polars on the frame"] = time_hours(lambda start, end: lazy.filter(
            polars.col("pickup") >= start, polars.col("pickup") < end).collect().to_arrow())
    return times


def in_python() -> list[tuple[float, int]]:
    with farheap.open("benchmark") as heap:
        trips, names = heap.frame("trips"), heap.map("names", int, str)
        some = trips.filter(farheap.col("zone") < 100)
        times = [timed(7, lambda _: sum(batch.num_rows for batch in trips.to_batches())),
                 timed(21, lambda _: int(some.aggregate(sum=farheap.col("id").sum())["sum"])),
                 time_hours(lambda start, end: trips.filter(
                     (farheap.col("pickup") >= start) & (farheap.col("pickup") < end)).to_arrow())]
        for count in (2_000_000, 1000):
            keys = [[i * 2654435761 % count for i in range(first, first + 1000)]
                    for first in range(0, 501_000, 1000)]
            times.append(timed(501, lambda index: len(names.get_many(keys[index])[-1] or "")))
        return times


def in_cpp() -> list[tuple[float, int]]:
    lines = subprocess.check_output(["python-peer", "time", "benchmark"], text=True).splitlines()
    return [(float(seconds), int(check)) for seconds, check in map(str.split, lines)]


def main() -> None:
    duckdb.sql("""
        create table own as
        select i as id, hash(i) % 265 as zone, hash(-i) % 99999 / 100 as fare,
               timestamp '2024-01-01' + to_seconds(i) as pickup,
               md5(i::text)[:12] as code from range(8000000) t(i)
    """)
    with farheap.open("benchmark") as heap:
        heap.frame("trips").append(duckdb.sql("from own"))
        heap.map("names", int, str).update((i, f"{i:100}") for i in range(2_000_000))
    for _ in range(3):
        for job, (ours, check), (theirs, same) in zip(JOBS, in_python(), in_cpp()):
            assert check == same
            print(f"{job:24} Python {ours * 1e3:8.3f} ms   C++ {theirs * 1e3:8.3f} ms   "
                  f"ratio {ours / theirs:.2f}")
        hours = hours_by_engine()
        assert len({check for _, check in hours.values()}) == 1
        for engine, (seconds, _) in hours.items():
            print(f"one hour's rows, {engine:20} {seconds * 1e3:8.3f} ms")


if __name__ == "__main__":
    main()
