"""Times scans and batches of lookups from Python and from C++, alternately.

Run it as `tests/python/run build/bin benchmark`. peer.cpp does the same work.
"""

import statistics
import subprocess
import time
from collections.abc import Callable

import duckdb

import farheap

JOBS = ["scan of 8 million rows", "filtered sum", "1,000 lookups, far", "1,000 lookups, local"]


def timed(rounds: int, work: Callable[[int], int]) -> tuple[float, int]:
    seconds, check = [], 0
    for index in range(rounds):
        start = time.perf_counter()
        check += work(index)
        seconds.append(time.perf_counter() - start)
    return statistics.median(seconds), check


def in_python() -> list[tuple[float, int]]:
    with farheap.open("benchmark") as heap:
        trips, names = heap.frame("trips"), heap.map("names", int, str)
        some = trips.filter(farheap.col("zone") < 100)
        times = [timed(7, lambda _: sum(batch.num_rows for batch in trips.to_batches())),
                 timed(21, lambda _: int(some.aggregate(sum=farheap.col("id").sum())["sum"]))]
        for count in (2_000_000, 1000):
            keys = [[i * 2654435761 % count for i in range(first, first + 1000)]
                    for first in range(0, 501_000, 1000)]
            times.append(timed(501, lambda index: len(names.get_many(keys[index])[-1] or "")))
        return times


def in_cpp() -> list[tuple[float, int]]:
    lines = subprocess.check_output(["python-peer", "time", "benchmark"], text=True).splitlines()
    return [(float(seconds), int(check)) for seconds, check in map(str.split, lines)]


def main() -> None:
    with farheap.open("benchmark") as heap:
        heap.frame("trips").append(duckdb.sql("""
            select i as id, hash(i) % 265 as zone, hash(-i) % 99999 / 100 as fare,
                   timestamp '2024-01-01' + to_seconds(i) as pickup,
                   md5(i::text)[:12] as code from range(8000000) t(i)
        """))
        heap.map("names", int, str).update((i, f"{i:100}") for i in range(2_000_000))
    for _ in range(3):
        for job, (ours, check), (theirs, same) in zip(JOBS, in_python(), in_cpp()):
            assert check == same
            print(f"{job:24} Python {ours * 1e3:8.3f} ms   C++ {theirs * 1e3:8.3f} ms   "
                  f"ratio {ours / theirs:.2f}")


if __name__ == "__main__":
    main()
