"""examples/parquet_to_pandas.py, on a file of five times the memory that it may use."""

import contextlib
import os
import random
import re
import subprocess
import sys
import unittest
from collections.abc import Iterator
from pathlib import Path

import duckdb
import parquet_to_pandas
import pyarrow as pa
import pyarrow.parquet

import farheap

LIMIT_BYTES = 384 << 20
GROUP_ROWS = 8192
RECEIPT_BYTES = 1000


def write_trips(path: Path) -> None:
    rng = random.Random(1)
    trips = """
        select i as id, hash(i) % 265 as zone, timestamp '2024-01-01' + to_seconds(i) as pickup,
               (hash(-i) % 99999 * 0.01)::decimal(9, 2) as fare,
               if(hash(i, 1) % 4 = 0, 'card', 'cash') as payment from range(?, ?) t(i)
    """

    def group(first: int) -> pa.Table:
        receipts = pa.array(rng.randbytes(RECEIPT_BYTES) for _ in range(GROUP_ROWS))
        rows = duckdb.execute(trips, [first, first + GROUP_ROWS]).to_arrow_table()
        return rows.append_column("receipt", receipts)

    with pyarrow.parquet.ParquetWriter(path, group(0).schema, compression="none") as writer:
        for first in range(0, 5 * LIMIT_BYTES // RECEIPT_BYTES, GROUP_ROWS):
            writer.write_table(group(first))


@contextlib.contextmanager
def memory_group() -> Iterator[Path]:
    """A cgroup of version 1, beneath this process's."""
    own = re.search(r"^\d+:memory:(.*)$", Path("/proc/self/cgroup").read_text(), re.MULTILINE)
    if own is None or not os.access(f"/sys/fs/cgroup/memory{own[1]}", os.W_OK):
        raise unittest.SkipTest("no memory cgroup can be made here")
    group = Path(f"/sys/fs/cgroup/memory{own[1]}/python-example-{os.getpid()}")
    group.mkdir()
    try:
        (group / "memory.limit_in_bytes").write_text(str(LIMIT_BYTES))
        (group / "memory.swappiness").write_text("0")
        yield group
    finally:
        group.rmdir()


class ExampleTest(unittest.TestCase):
    def test_answers_as_duckdb_does_on_the_file(self) -> None:
        path = Path("trips.parquet")
        with memory_group() as group:
            write_trips(path)
            self.addCleanup(path.unlink)
            self.assertGreaterEqual(path.stat().st_size, 5 * LIMIT_BYTES)
            answer = subprocess.check_output(
                ["sh", "-c", 'echo $$ >"$0/cgroup.procs" && exec "$@"', group, sys.executable,
                 parquet_to_pandas.__file__, path], text=True)
        database = duckdb.connect(config={"threads": 2})
        database.execute(f"create view trips as from '{path}'")
        self.assertEqual(answer, database.sql(parquet_to_pandas.QUERY).df().to_csv(index=False))
        self.assertEqual(answer.count("\n"), 1 + 3 * 265)

        heap = farheap.open("taxis", create=False)
        self.addCleanup(heap.destroy)
        database.register("far", heap.frame("trips"))
        digest = "select count(*), sum(fare), bit_xor(hash(id, receipt)) from "
        self.assertEqual(database.sql(digest + "far").fetchall(),
                         database.sql(digest + "trips").fetchall())
