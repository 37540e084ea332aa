"""Seeded random queries through DuckDB and Polars, against those engines' own tables."""

import operator
import os
import random
import unittest
from collections.abc import Callable
from decimal import Decimal
from math import inf, nan
from typing import Any

import duckdb
import polars as pl
import pyarrow as pa
from heap_case import HeapCase

MOST = 2**63 - 1
FIRST_SEED = int(os.environ.get("FIRST_SEED", 0))
SEEDS = range(FIRST_SEED, FIRST_SEED + int(os.environ.get("SEEDS", 1000)))

# DuckDB takes the ends of a timestamp's range for its infinities.
VALUES: dict[str, tuple[pa.DataType, list[Any]]] = {
    "whole": (pa.int64(), [0, 1, -1, 2, 7, MOST, -MOST - 1, 2**53, 2**53 + 1]),
    "real": (pa.float64(), [0.0, -0.0, inf, -inf, 0.1, 1.0, 2.0**53, 5e-324]),
    "text": (pa.large_string(), ["", "a", "A", "ab", "é", "😀", "2024-01-01", "a" * 20]),
    "raw": (pa.large_binary(), [b"", b"a", b"\xFF", b"\0", b"a\0"]),
    "money": (pa.decimal128(38, 2), [Decimal(n) / 100 for n in (0, 10, -1, 100, 101, MOST)]),
    "micros": (pa.timestamp("us"), [0, 1, -1, 10**6, 10**15, 253402300799999999, MOST, -MOST]),
    "nanos": (pa.timestamp("ns"), [0, 1, -1, 1000, 1001, 10**15, -1001]),
    "took": (pa.duration("us"), [0, 1, -1, 10**6, 86_400 * 10**6]),
    "truth": (pa.bool_(), [True, False]),
}


def random_rows(count: int) -> pa.Table:
    rng = random.Random(count)
    return pa.table({"id": range(count), **{
        name: pa.array(rng.choices([*values, None], k=count), kind)
        for name, (kind, values) in VALUES.items()}})


class QueryCase(HeapCase):
    def setUp(self) -> None:
        super().setUp()
        self.rows = random_rows(150)
        self.frame = self.heap.frame("rows")
        self.frame.append(self.rows)


class DuckDbTest(QueryCase):
    def setUp(self) -> None:
        super().setUp()
        self.database = duckdb.connect(config={"threads": 1})
        self.database.register("far", self.frame)
        self.database.register("given", self.rows)
        self.database.execute("create table near as from given")
        self.constants = {
            name: [f"'{text}'::{kind}" for text, kind in self.database.sql(
                f"select distinct {name}::text, typeof({name}) from near where {name} is not null "
                "order by all").fetchall()] + ["null"] for name in VALUES}
        self.constants["real"] += ["'nan'::double", "1", "0.1"]
        self.constants["whole"] += ["0.5", "1e30"]
        self.constants["money"] += ["1.005", "1", "92233720368547758.08"]
        self.constants["micros"] += ["date '1970-01-01'", "date 'infinity'"]

    def condition(self, rng: random.Random, name: str = "", depth: int = 2) -> str:
        name = name or rng.choice(list(VALUES))
        a, b, *others = rng.choices(self.constants[name], k=rng.randint(2, 5))
        if depth > 0 and rng.random() < 0.45:
            first, second = (self.condition(rng, rng.choice([name, ""]), depth - 1) for _ in "12")
            return rng.choice([f"({first} and {second})", f"({first} or {second})", f"not {first}"])
        listed = ", ".join([a, b, *others])
        some = f"select {name} from near where id % 50 = {rng.randrange(51)}"
        return "(" + name + " " + rng.choice([
            *(f"{sign} {a}" for sign in ("=", "!=", "<", "<=", ">", ">=")), "is null",
            "is not null", f"between {a} and {b}", f"in ({listed})", f"not in ({listed})",
            f"in ({some})", f"not in ({some})"]) + ")"

    def query(self, rng: random.Random) -> str:
        name, where = rng.choice(list(VALUES)), self.condition(rng)
        order = f"{name} {rng.choice(['asc', 'desc'])} nulls {rng.choice(['first', 'last'])}"
        join = rng.choice(["", "left", "semi", "anti", "full"])
        other = f"(select {name} as key from {rng.choice(['@', 'near'])} where id % 40 = 1)"
        # DuckDB has no semi join of a few intervals by `<`, even on its own tables.
        sign = rng.choice(["=", "=" if name == "took" else "<", "is not distinct from"])
        return rng.choice([
            f"select id from @ where {where} order by id",
            f"select count(*), sum(id) from @ where {where}",
            f"select id from @ order by {order}, id limit {rng.randrange(40)}",
            f"select id from @ where {where} order by {order}, id limit 5 offset 2",
            f"select count(*), sum(id) from (from @ where {where}) {join} join {other} "
            f"on {name} {sign} key"])

    def test_random_queries(self) -> None:
        for seed in SEEDS:
            query = self.query(random.Random(seed))
            try:
                near = self.database.sql(query.replace("@", "near")).fetchall()
            except (duckdb.ConversionException, duckdb.OutOfRangeException):
                continue
            with self.subTest(query, seed=seed):
                self.assertEqual(self.database.sql(query.replace("@", "far")).fetchall(), near)

    def test_a_comparison_with_nan_that_has_lost_its_column_is_refused(self) -> None:
        self.database.register("two", self.frame.with_column("other", 1.5))
        with self.assertRaisesRegex(duckdb.Error, "is not null"):
            self.database.sql("select other from two where real <= 'nan'").fetchall()

    @unittest.expectedFailure
    def test_known_bug_a_bound_of_nan_from_a_subquery_is_answered(self) -> None:
        self.database.register("two", self.frame.with_column("other", 1.5))
        self.database.execute("create table bounds as select 'nan'::double as k union select 1")
        query = "select count(*), count(real) from two where other <= (select max(k) from bounds)"
        self.assertEqual(self.database.sql(query).fetchall(),
                         self.database.sql("select count(*), count(real) from near").fetchall())


class PolarsTest(QueryCase):
    def setUp(self) -> None:
        super().setUp()
        self.near = pl.DataFrame(self.rows)

    def constant(self, rng: random.Random, name: str) -> pl.Expr:
        others: dict[str, list[Any]] = {"real": [nan, 1], "whole": [0.5, 2.0**53],
                                        "money": [1, Decimal("1.005")]}
        if name in others and rng.random() < 0.2:
            return pl.lit(rng.choice(others[name]))
        kind, values = VALUES[name]
        value = rng.choice([*values, None])
        if pa.types.is_temporal(kind):
            return pl.lit(value, pl.Int64).cast(self.near.schema[name])
        return pl.lit(value, self.near.schema[name])

    def condition(self, rng: random.Random, depth: int = 2) -> pl.Expr:
        if depth > 0 and rng.random() < 0.5:
            first, second = self.condition(rng, depth - 1), self.condition(rng, depth - 1)
            return rng.choice([first & second, first | second, ~first, first.is_null(),
                               first == second, first ^ second])
        name = rng.choice(list(VALUES))
        column, a, b = pl.col(name), self.constant(rng, name), self.constant(rng, name)
        listed = self.near[name].gather(rng.sample(range(150), rng.randrange(4)))
        if name == "real" and rng.random() < 0.3:
            listed = listed.extend_constant(nan, 1)
        signs = (operator.eq, operator.ne, operator.lt, operator.le, operator.gt, operator.ge)
        closed: Any = rng.choice(["both", "left", "right", "none"])
        tests: list[pl.Expr] = [
            *(sign(column, a) for sign in signs), a < column, column.is_null(),
            column.is_not_null(), column.eq_missing(a), column.is_between(a, b, closed),
            *(pl.col(name).is_in(items, nulls_equal=nulls_equal) for nulls_equal in (False, True)
              for items in (listed.implode(), pl.lit(listed).implode()))]
        if not pa.types.is_temporal(VALUES[name][0]):
            tests += [column.is_in(listed.to_list(), nulls_equal=each) for each in (False, True)]
        return rng.choice(tests)

    def query(self, rng: random.Random) -> Callable[[pl.LazyFrame], pl.LazyFrame]:
        name, first, second = rng.choice(list(VALUES)), self.condition(rng), self.condition(rng)
        count, nulls_last = rng.randrange(100), rng.random() < 0.5
        how: Any = rng.choice(["inner", "left", "semi", "anti", "full"])
        return rng.choice([
            lambda rows: rows.filter(first),
            lambda rows: rows.filter(first).select(pl.len()),
            lambda rows: rows.head(count).filter(first).select("id"),
            lambda rows: rows.filter(first).head(count).filter(second).select("id", name),
            lambda rows: rows.filter(first).sort(name, "id", nulls_last=nulls_last).head(count),
            lambda rows: rows.filter(first).join(rows.filter(second), name, how).select(
                pl.len(), pl.col("id").sum())])

    def test_random_queries(self) -> None:
        for seed in SEEDS:
            rng = random.Random(seed)
            query = self.query(rng)
            engine: Any = rng.choice(["in-memory", "streaming"])
            try:
                near = query(self.near.lazy()).collect(engine=engine)
            except pl.exceptions.InvalidOperationError:
                continue
            with self.subTest(seed=seed, engine=engine):
                self.assertTrue(query(self.frame.lazy()).collect(engine=engine).equals(near))
