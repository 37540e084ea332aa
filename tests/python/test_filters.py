"""Other libraries' filters at the edges of each type, against their answers for a plain table."""

import datetime
import operator
from decimal import Decimal
from math import inf, nan
from typing import Any

import duckdb
import polars as pl
import pyarrow as pa
from heap_case import HeapCase

MOST = 2**63 - 1
EPOCH = datetime.datetime(1970, 1, 1)
TABLE = pa.table({
    "id": range(8),
    "whole": [0, 1, -1, MOST, -MOST - 1, 2**53 + 1, 2**53, None],
    "real": [0.0, -0.0, inf, -inf, 0.1, 2.0**53, 1.0, None],
    "text": pa.array(["", "a", "A", "é", "a\0", "😀", "2024-01-01", None], pa.large_string()),
    "money": pa.array([*(Decimal(n) / 100 for n in (0, 10, -1, MOST, -MOST, 100, 101)), None],
                      pa.decimal128(38, 2)),
    "micros": pa.array([0, 1, -1, 1000, 10**6, 10**12, -10**6, None], pa.timestamp("us")),
    "nanos": pa.array([0, 1, -1, 1000, 1001, 10**15, -1001, None], pa.timestamp("ns")),
    "truth": [True, False] * 3 + [None] * 2,
})


class FilterTest(HeapCase):
    def setUp(self) -> None:
        super().setUp()
        self.frame = self.heap.frame("edges")
        self.frame.append(TABLE)

    def test_duckdb_at_the_edges(self) -> None:
        database = duckdb.connect(config={"threads": 1})
        database.register("far", self.frame)
        database.register("given", TABLE)
        database.execute("create table near as from given")
        times = ["timestamp_ns '1970-01-01 00:00:00.000001001'", "timestamp_ns '1970-01-01'"]
        constants = {"whole": ["0", "0.5", str(MOST), str(2**53 + 1)],
                     "real": ["0", "'nan'::double", "'inf'::double"],
                     "text": ["''", "'é'", "'a' collate nocase"],
                     "money": ["0.1", "1.005", "92233720368547758.08"],
                     "micros": times, "nanos": times, "truth": ["true"]}
        for name, values in constants.items():
            lists = [", ".join(values), f"{values[0]}, null",
                     *(f"select {name} from near where id in ({i}, {i + 1})" for i in range(7))]
            tests = [f"{name} {sign} {value}" for value in values
                     for sign in ("=", "<", ">=", "!=")]
            tests += [f"{name} {word} ({each})" for each in lists for word in ("in", "not in")]
            # The servers do not take so long a constant.
            tests += [f"{name} in ({each}) and text < '{'😀' * 5000}'" for each in lists]
            for test in tests:
                far, near = (database.sql(f"select id from {table} where {test} order by id")
                             for table in ("far", "near"))
                self.assertEqual(far.fetchall(), near.fetchall(), test[:100])

    def check_polars(self, query: Any) -> None:
        far, near = query(self.frame.lazy()), query(pl.DataFrame(TABLE).lazy())
        for engine in ("in-memory", "streaming"):
            self.assertEqual(far.collect(engine=engine).rows(), near.collect().rows(),
                             near.explain())

    def test_polars_at_the_edges(self) -> None:
        constants: dict[str, list[Any]] = {
            "whole": [0, MOST], "real": [0.0, nan, inf], "text": ["", "é"],
            "money": [Decimal("1.00")], "micros": [EPOCH], "nanos": [EPOCH], "truth": [True]}
        for name, values in constants.items():
            column = pl.col(name)
            for value in values:
                tests = [sign(column, value) for sign in (operator.eq, operator.lt, operator.ge)]
                tests += [column.is_in(each, nulls_equal=nulls_equal)
                          for each in ([value], [value, None]) for nulls_equal in (False, True)]
                for test in (*tests, *(~test for test in tests), tests[3].is_null()):
                    self.check_polars(lambda rows: rows.filter(test).select("id"))

    def test_polars_limits_and_counts(self) -> None:
        late = pl.col("id") > 2
        for query in (lambda rows: rows.head(5).filter(late),
                      lambda rows: rows.filter(late).head(2),
                      lambda rows: rows.slice(2, 3).select("text", "id"), lambda rows: rows.head(0),
                      lambda rows: rows.select(pl.len()), lambda rows: rows.filter(pl.lit(False)),
                      lambda rows: rows.filter(late).select(pl.len()),
                      lambda rows: rows.filter(pl.col("id") > pl.col("id").mean()),
                      lambda rows: rows.filter(late).sort("real").head(2),
                      lambda rows: rows.with_row_index().filter(late)):
            self.check_polars(query)
