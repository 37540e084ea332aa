"""Rows in and out, and queries."""

import datetime
import operator
import sqlite3
import unittest
from collections.abc import Iterator
from decimal import ROUND_DOWN, Decimal, localcontext
from functools import reduce
from unittest import mock

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
from heap_case import HeapCase
from random_frames import random_table

import farheap
from farheap import col
from farheap._pushdown import Scanner


class RoundTripTest(HeapCase):
    def test_every_type_through_pyarrow(self) -> None:
        for seed in range(12):
            given, expected = random_table(seed)
            self.heap.frame(str(seed)).append(given, drop_time_zones=True)
            self.reopen()
            frame = self.heap.frame(str(seed))
            for back in (pa.table(frame), frame.to_arrow()):
                back.validate(full=True)
                self.assertEqual(back.schema, expected.schema)
                for name in expected.column_names:
                    self.assertTrue(back[name].equals(expected[name]), (seed, name))

    def test_every_type_through_polars(self) -> None:
        for seed in range(100, 112):
            # Polars has neither 256 bits nor a duration in seconds.
            given, expected = (table.drop_columns(["decimal256(50, 4)", "duration[s]"])
                               for table in random_table(seed))
            frame = self.heap.temporary_frame()
            frame.append(pl.DataFrame(given), drop_time_zones=True)
            for back in (pl.DataFrame(frame), frame.lazy().collect()):
                self.assertEqual(back.schema, pl.DataFrame(expected).schema)
                self.assertTrue(back.equals(pl.DataFrame(expected)), seed)

    def test_pandas_and_duckdb_results_go_in(self) -> None:
        rows = pd.DataFrame({"n": [1, 2], "at": pd.to_datetime([1, 2], unit="ns"), "s": ["a", "b"]})
        frame = self.heap.frame("rows")
        frame.append(rows)
        pd.testing.assert_frame_equal(frame.to_pandas(), rows)
        totals = self.heap.frame("totals")
        totals.append(duckdb.sql("select sum(n) as total from frame"))
        self.assertEqual(totals.to_arrow().to_pylist(), [{"total": Decimal(3)}])

    def test_other_types_are_refused_by_name(self) -> None:
        frame = self.heap.frame("rows")
        for column in (pa.array([[1]]), pa.array([{"a": 1}]), pa.array([datetime.time(1)]),
                       pa.array([bytes(16)], pa.uuid()), pa.array([2**63], pa.uint64()),
                       pa.array([Decimal(2**63)]), pa.array([Decimal("1e-19")]),
                       pa.array([], pa.list_(pa.int8())), pa.array([1], pa.bool8()),
                       pa.array(pd.period_range("2024-01", periods=2, freq="M").array)):
            with self.assertRaisesRegex(farheap.InvalidArgument, '"odd one"'):
                frame.append({"odd one": column})
        self.assertEqual(frame.schema.names, [])
        with self.assertRaises(TypeError):
            frame.append([1, 2])

    def test_a_time_zone_goes_only_on_request(self) -> None:
        frame = self.heap.frame("rows")
        noon = pd.Timestamp("2024-01-01 12:00", tz="Asia/Tokyo")
        for column in (pa.array([noon]), pa.array([noon]).dictionary_encode(),
                       [noon + pd.Timedelta(1)], [datetime.datetime(2024, 1, 1), noon]):
            with self.assertRaisesRegex(farheap.InvalidArgument, '"at".*time zone'):
                frame.append({"at": column})
        frame.append({"at": [noon]}, drop_time_zones=True)
        self.assertEqual(frame.to_arrow().to_pydict(), {"at": [datetime.datetime(2024, 1, 1, 3)]})

    def test_lists_of_times_are_not_rounded(self) -> None:
        frame = self.heap.frame("rows")
        day, evening = datetime.date(2024, 1, 1), datetime.datetime(2024, 1, 2, 20)
        exact = {"at": [pd.Timestamp(1001), None], "took": [None, pd.Timedelta(1001)]}
        frame.append({**exact, "mixed": [day, evening], "gap": [evening, pd.NaT]})
        self.assertEqual(frame.to_arrow().to_pydict(), {
            **exact, "mixed": [datetime.datetime(2024, 1, 1), evening], "gap": [evening, None]})
        self.assertEqual(frame.filter(col("mixed").is_in([day, evening])).count(), 2)
        self.assertRaises(farheap.InvalidArgument, col("at").floor, pd.Timedelta(1500))

    def test_batches_must_have_the_same_columns(self) -> None:
        frame = self.heap.frame("rows")
        first = pa.record_batch({"a": [1], "b": [2], "c": [Decimal("1.5")]})
        for second in (first.select(["b", "a", "c"]), first.select(["a"]),
                       first.set_column(0, "a", pa.array([2.5])),
                       first.set_column(2, "c", pa.array([Decimal("2.25")]))):
            reader = pa.RecordBatchReader.from_batches(first.schema, [second])
            for rows in ([first, second], reader):
                with self.assertRaisesRegex(farheap.InvalidArgument, "a batch has the columns"):
                    frame.append(rows)
        frame.append([first, first.replace_schema_metadata({"file": "2"})])
        self.assertEqual(frame.count(), 2)

    def test_an_iterator_runs_on_the_callers_thread(self) -> None:
        frame = self.heap.frame("rows")
        with localcontext(rounding=ROUND_DOWN):
            frame.append(pa.record_batch({"n": [Decimal("1.9").quantize(1)]}) for _ in range(2))
        self.assertEqual(frame.aggregate(sum=col("n").sum()), {"sum": 2})
        cursor = sqlite3.connect(":memory:").execute("values (1), (2), (3)")
        frame.append(pa.record_batch({"n": row}) for row in cursor)
        self.assertEqual(frame.count(), 5)

    def test_an_iterator_cannot_change_its_own_frame(self) -> None:
        self.check_script("""
            import faulthandler, pyarrow as pa
            faulthandler.dump_traceback_later(60, exit=True)
            heap = farheap.open(name)
            frame, again = heap.frame("rows"), heap.frame("rows")
            def batches(change):
                yield pa.record_batch({"n": [1]})
                heap.frame("other").append({"n": [1]})
                change()
            for change in (lambda: again.drop_rows_before(0), lambda: again.append({"n": [1]})):
                try:
                    frame.append(batches(change))
                except farheap.UsageError:
                    print(frame.count())
        """, "0\n0\n")

    def test_a_failed_append_adds_nothing(self) -> None:
        def batches() -> Iterator[pa.RecordBatch]:
            yield pa.record_batch({"n": pa.array(range(500_000))})
            raise OSError("the disk is gone")

        frame = self.heap.frame("rows")
        frame.append({"n": [1]})
        with self.assertRaisesRegex(farheap.InvalidArgument, "the disk is gone"):
            frame.append(batches())
        with self.assertRaises(farheap.TypeMismatch):
            frame.append({"m": [1]})
        self.assertEqual(frame.count(), 1)

    def test_another_scale_goes_in_only_if_it_is_exact(self) -> None:
        frame = self.heap.frame("rows")
        frame.append({"price": [Decimal("1.25")]})
        frame.append({"price": [Decimal("2.500")]})
        with self.assertRaisesRegex(farheap.InvalidArgument, '"price".*too fine'):
            frame.append({"price": [Decimal("2.501")]})
        self.assertEqual(frame.aggregate(sum=col("price").sum()), {"sum": Decimal("3.75")})

    def test_a_stream_keeps_its_rows_and_its_heap(self) -> None:
        frame = self.heap.frame("rows")
        frame.append({"n": pa.array(range(1_000_000))})
        self.heap.close()
        reader = farheap.open(self.name).frame("rows").to_batches()
        self.assertEqual(sum(batch.num_rows for batch in reader), 1_000_000)
        del reader
        self.reopen()
        frame = self.heap.frame("rows")
        frame.append(frame.to_batches())
        self.assertEqual(frame.count(), 2_000_000)


class QueryTest(HeapCase):
    def test_queries_agree_with_duckdb(self) -> None:
        table = duckdb.sql("""
            select i as id, i % 7 as zone, ((i * 37 % 1000) * 0.01)::decimal(9, 2) as fare,
                   timestamp '2024-01-01' + to_minutes(i) as pickup from range(20000) t(i)
        """).to_arrow_table()
        trips = self.heap.frame("trips")
        trips.append(table)
        zones = self.heap.temporary_frame()
        zones.append({"zone": [1, 2], "name": ["one", "two"]})
        answer = (trips.filter((col("fare") > Decimal("2.5")) & (col("pickup") >= "2024-01-02"))
                  .join(zones, "zone", how="left")
                  .with_column("day", col("pickup").floor(datetime.timedelta(days=1)))
                  .group_by(["name", "day"], n=farheap.count_rows(), due=(2 * col("fare")).sum())
                  .top_k(9, farheap.descending("due"), "day", "name"))
        self.assertEqual(answer.to_arrow().to_pylist(), duckdb.sql("""
            select name, date_trunc('day', pickup)::timestamp as day, count(*) n, sum(2 * fare) due
            from "table" left join zones using (zone) where fare > 2.5 and pickup >= '2024-01-02'
            group by all order by due desc, day, name limit 9
        """).to_arrow_table().to_pylist())

    def test_a_query_of_polars_sees_one_state_of_a_frame(self) -> None:
        frame = self.heap.frame("rows")
        frame.append({"n": [1]})

        def append_after(rows: pl.DataFrame) -> pl.DataFrame:
            frame.append({"n": [1]})
            return rows

        first = frame.lazy().map_batches(append_after)
        second = self.heap.frame("rows").filter(col("n") > 0).lazy()
        both = pl.concat([first, second], parallel=False)
        self.assertEqual([both.collect(engine="in-memory").height for _ in range(3)], [2, 4, 6])

    def test_engines_that_would_ignore_filters_are_refused(self) -> None:
        old = self.heap.temporary_frame()
        old.append({"n": [1]})
        with mock.patch.object(duckdb, "__version__", "1.1.3"):
            self.assertRaisesRegex(duckdb.Error, "1.1.3", duckdb.sql("from old").fetchall)
        with mock.patch.object(pl, "__version__", "1.17.1"):
            self.assertRaisesRegex(farheap.UsageError, "1.17.1", old.lazy)

    def test_constants_keep_their_nanoseconds(self) -> None:
        frame = self.heap.temporary_frame()
        frame.append({"at": pa.array([1000, 1001, 1002], pa.timestamp("ns"))})
        self.assertEqual(frame.filter(col("at") > pd.Timestamp(1001)).count(), 1)
        self.assertEqual(frame.aggregate(last=(col("at") + pd.Timedelta(5)).max()),
                         {"last": pd.Timestamp(1007)})

    def test_mistakes_raise(self) -> None:
        frame = self.heap.temporary_frame()
        frame.append({"money": [Decimal(2**62)] * 2})
        with self.assertRaisesRegex(farheap.InvalidArgument, "overflows"):
            frame.aggregate(sum=col("money").sum())
        with self.assertRaisesRegex(farheap.InvalidArgument, "monye"):
            frame.select("monye")
        with self.assertRaises(TypeError):
            frame.filter(col("money") > 1 and col("money") < 3)
        with self.assertRaises(farheap.DeadlinePassed):
            frame.with_options(timeout=0).sort("money")
        with self.assertRaisesRegex(farheap.PoolFull, "pool_bytes"):
            many = self.heap.frame("many")
            many.append({"id": list(range(100_000))})
            many.with_options(pool_bytes=1000).sort("id")


class PushdownTest(HeapCase):
    def setUp(self) -> None:
        super().setUp()
        self.table = duckdb.sql("""
            select i as id, nullif(i % 500, 3) as zone, md5(i::text) as note, hash(i) / 2 as x,
                   (i % 9973 * 0.01)::decimal(38, 2) as fare, i % 3 = 0 as paid,
                   timestamp '2024-01-01' + to_seconds(i) as pickup,
                   make_timestamp_ns(i * 1001) as exact from range(400000) t(i)
        """).to_arrow_table()
        self.heap.frame("trips").append(self.table)
        self.reopen()
        pa.table(self.heap.frame("trips"))
        self.whole = self.heap.stats()["bytes_received"]
        # A small budget allows only small replies, and what does not fit one is fetched whole.
        self.reopen(budget_bytes=512 << 20)
        self.trips = self.heap.frame("trips")

    def received(self) -> int:
        before, self.so_far = getattr(self, "so_far", 0), self.heap.stats()["bytes_received"]
        return self.so_far - before

    def test_duckdb(self) -> None:
        database = duckdb.connect(config={"threads": 2})
        database.register("far", self.trips)
        database.register("near", pl.DataFrame(self.table).to_arrow())
        database.execute("create table copy as from near")

        def check(query: str) -> int:
            self.assertEqual(database.sql(query.format("far")).fetchall(),
                             database.sql(query.format("copy")).fetchall(), query)
            return self.received()

        for test in ("zone = 7", "zone in (1, 5, 9, 11)", "note like 'ab%'",
                     "zone = 1 or zone = 9", "fare > 99.5", "paid and id < 999", "x < 1e16",
                     "pickup between '2024-01-02' and '2024-01-02 01:00'",
                     "exact < '1970-01-01 00:00:00.001'"):
            moved = check(f"select * from {{}} where {test} order by id")
            self.assertLess(moved, self.whole / 10, test)
        self.assertLess(check("select sum(zone) from {}"), self.whole / 5)
        for test in ("zone not in (1, 2)", "zone is null", "zone != 4",
                     "x < 'nan'::double", "x >= 'nan'::double",
                     "pickup < 'infinity'", "fare < 1e30::decimal(38, 2)",
                     f"note < '{'z' * 5000}' and zone = 2"):
            check(f"select count(*), sum(id) from {{}} where {test}")
        check("select count(*) from {0} a join {0} b on a.id = b.zone")
        check("select id from {} limit 3")

    def test_polars(self) -> None:
        near = pl.DataFrame(self.table).lazy()
        for test in (pl.col("zone") == 7, pl.col("zone").is_in([1, 5, 9, 11]),
                     pl.col("zone").is_null(), pl.col("id").is_between(5, 900) & pl.col("paid"),
                     pl.col("pickup") < datetime.datetime(2024, 1, 1, 1),
                     pl.col("id").is_in(list(range(300))), pl.col("fare") > Decimal("99.501"),
                     pl.col("exact") < datetime.datetime(1970, 1, 1, 0, 0, 0, 1000),
                     pl.col("id") < 99.5, pl.col("x").is_in([0.0, 1.5])):
            self.assertTrue(self.trips.lazy().filter(test).collect().equals(
                near.filter(test).collect()), test)
            self.assertLess(self.received(), self.whole / 10, test)
        self.assertEqual(self.trips.lazy().select(pl.col("zone").sum()).collect().item(),
                         near.select(pl.col("zone").sum()).collect().item())
        self.assertLess(self.received(), self.whole / 5)
        for test in (pl.col("note").str.contains("a.c"), pl.col("fare") > Decimal("99.5"),
                     pl.col("zone") != 4, pl.col("id") % 5 == 0):
            self.assertTrue(self.trips.lazy().filter(test).select("id").collect().equals(
                near.filter(test).select("id").collect()), test)

    def test_a_filter_may_have_thousands_of_parts(self) -> None:
        test = reduce(operator.and_, (pc.field("id") != i for i in range(1500)))
        few = self.trips.filter(col("id") < 1502)
        self.assertEqual(few.to_batches(["id"], test).read_all()["id"].to_pylist(), [1500, 1501])

    def test_what_the_servers_cannot_run_is_filtered_here(self) -> None:
        zone = pc.field("zone")
        for test in ((zone == 7) & pc.match_substring_regex(pc.field("note"), "a.c"),
                     ~zone.isin([1, 2]), zone.isin([1, None]), zone == pa.scalar(None, pa.int64())):
            self.assertEqual(self.trips.to_batches(["id"], test).read_all(),
                             self.table.filter(test).select(["id"]), test)


class KnownBugTest(HeapCase):
    @unittest.expectedFailure
    def test_a_query_of_duckdb_sees_one_state_of_a_frame(self) -> None:
        frame = self.heap.frame("rows")
        frame.append({"n": [1]})
        start_scan = Scanner.to_reader

        def append_between_scans(scanner: Scanner) -> pa.RecordBatchReader:
            reader = start_scan(scanner)
            frame.append({"n": [1]})
            return reader

        database = duckdb.connect(config={"threads": 1})
        database.register("whole", frame)
        database.register("part", frame.filter(col("n") > 0))
        with mock.patch.object(Scanner, "to_reader", append_between_scans):
            counts = database.sql("select count(*) from whole union all "
                                  "select count(*) from part").fetchall()
        self.assertEqual(counts, [(1,), (1,)])
