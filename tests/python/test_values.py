"""A value is stored exactly, or is refused by its column's name."""

import datetime
import io
from collections.abc import Iterator
from decimal import Decimal
from math import inf, nan
from typing import Any

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
from heap_case import HeapCase
from random_frames import random_table

import farheap
from farheap import col

NOON = datetime.datetime(2024, 1, 2, 12)
MIDNIGHT = datetime.datetime(2024, 1, 1)


class ValueCase(HeapCase):
    def stored(self, rows: Any, **options: bool) -> pa.Table:
        frame = self.heap.temporary_frame()
        frame.append(rows, **options)
        return frame.to_arrow()

    def check_same(self, back: pa.Table, expected: pa.Table) -> None:
        self.assertEqual(back.column_names, expected.column_names)
        for name in expected.column_names:
            self.assertTrue(back[name].cast(expected[name].type).equals(expected[name]), name)


class EveryTypeTest(ValueCase):
    def tables(self, *lacking: str) -> Iterator[tuple[pa.Table, pa.Table]]:
        for seed in (201, 202, 206):
            given, expected = random_table(seed)
            yield given.drop_columns(list(lacking)), expected.drop_columns(list(lacking))

    def test_through_dicts_of_arrays_and_series(self) -> None:
        for given, expected in self.tables("decimal256(50, 4)", "duration[s]"):
            arrays = dict(zip(given.column_names, given.columns))
            for columns in (arrays, pl.DataFrame(given).to_dict(),
                            dict(given.to_pandas(types_mapper=pd.ArrowDtype).items())):
                self.check_same(self.stored(columns, drop_time_zones=True), expected)

    def test_through_lists(self) -> None:
        # Python's times and durations do not reach so far.
        for given, expected in self.tables("date32[day]", "timestamp[s]", "timestamp[ms]",
                                           "timestamp[us, tz=UTC]", "timestamp[ns]", "duration[s]",
                                           "duration[ms]", "duration[us]", "duration[ns]"):
            lists = {name: values for name, values in given.to_pydict().items()
                     if any(value is not None for value in values)}
            self.check_same(self.stored(lists), expected.select(list(lists)))

    def test_through_pandas_and_back(self) -> None:
        # pandas takes the least of each of these for NaT.
        for _, expected in self.tables("timestamp[ns]", "duration[ms]", "duration[us]",
                                       "duration[ns]"):
            first, second = self.heap.temporary_frame(), self.heap.temporary_frame()
            second.append(expected.slice(0, 0))
            first.append(expected)
            second.append(first.to_pandas())
            self.check_same(second.to_arrow(), expected)


class ColumnTest(ValueCase):
    def test_columns_keep_their_values(self) -> None:
        mixed = [datetime.date(2024, 1, 1), NOON]
        buffer = bytearray(1)
        masked: Any = np.ma.array
        cases: list[tuple[Any, list[Any]]] = [
            (pd.Series(mixed, dtype=object), [MIDNIGHT, NOON]),
            (pd.Series(mixed, dtype="category"), [MIDNIGHT, NOON]),
            (np.array(mixed), [MIDNIGHT, NOON]),
            (pl.Series([1001], dtype=pl.Datetime("ns")), [pd.Timestamp(1001)]),
            (pl.Series([1001], dtype=pl.Duration("ns")), [pd.Timedelta(1001)]),
            (np.array(["a\0b"]), ["a\0b"]), (np.array([b"a\0b"]), [b"a\0b"]),
            (masked([1, 2], mask=[0, 1]), [1, None]),
            ([np.float32(1), 2**24 + 1], [1.0, 2.0**24 + 1]), ([np.int8(1), 300], [1, 300]),
            ([np.datetime64(1001, "ns")], [pd.Timestamp(1001)]),
            ([2**62 + 1, None, pd.NA], [2**62 + 1, None, None]),
            (pd.Series(["a", nan], dtype=object), ["a", None]),
            ([datetime.timedelta(1, 2, 3)], [datetime.timedelta(1, 2, 3)]),
            ([1, Decimal("1.5")], [1, Decimal("1.5")]), ([inf, -inf], [inf, -inf]),
            ({"b": 1, "a": 2}.keys(), ["b", "a"]), ([NOON, nan], [NOON, None]),
            (pl.Series([1, None], dtype=pl.Int128), [1, None]),
            (pd.Series(np.array([b"a\0b"])), [b"a\0b"]),
            (np.array(["2024-01-01", "NaT"], "M8[D]"), [MIDNIGHT, None]),
            ([pd.Timestamp(NOON), MIDNIGHT], [NOON, MIDNIGHT]),
            ((buffer for buffer[0] in range(2)), [b"\0", b"\1"])]
        for given, values in cases:
            self.assertEqual(self.stored({"x": given})["x"].to_pylist(), values)
        self.assertEqual(self.stored(pd.DataFrame({"x": mixed}))["x"].to_pylist(), [MIDNIGHT, NOON])

    def test_columns_that_would_change_are_refused(self) -> None:
        for given in ({0: 250}, {1, 2}, np.array([NOON], "datetime64[10s]"),
                      list(np.array([NOON], "datetime64[10s]")), [NOON, 5], [1.5, True],
                      ["a", b"b"], [0.5, 2**53 + 1], [2**64], [Decimal("0.1"), 0.1], "ab",
                      [datetime.timedelta(1), 5], ["a", nan], [Decimal("NaN")], np.array("abc"),
                      np.array([2**33], "M8[D]"), [np.datetime64(2**33, "D")],
                      [pd.Timedelta(np.timedelta64(10**15, "s"))],
                      pl.Series([2**64], dtype=pl.Int128)):
            with self.subTest(given), self.assertRaisesRegex((TypeError, farheap.InvalidArgument),
                                                             '"odd one"'):
                self.stored({"odd one": given})

    def test_times_of_pandas_reach_further_than_pythons(self) -> None:
        for given in (pd.Timestamp(np.datetime64(-10**11, "s")),
                      pd.Timedelta(np.timedelta64(-10**11, "s"))):
            self.assertEqual(self.stored({"x": [given]})["x"][0].value, -10**17)

    def test_text_with_no_value_keeps_its_type(self) -> None:
        unlabelled = pd.Series(pd.Categorical([None], pd.Index(["a"], dtype=object)))
        for given, kind in ((np.array([], "U3"), pa.large_string()),
                            (np.array([], "S3"), pa.large_binary()),
                            (unlabelled, pa.large_string())):
            self.assertEqual(self.stored({"x": given})["x"].type, kind)

    def test_nan_becomes_null_only_on_request(self) -> None:
        given = pa.table({"x": [1.5, nan, None]})
        for rows in (lambda: given, given.to_pydict, given.to_batches, lambda: pl.DataFrame(given),
                     lambda: {"x": np.array([1.5, nan, nan], np.float16)},
                     lambda: {"x": given["x"].dictionary_encode()},
                     lambda: duckdb.from_arrow(given)):
            self.assertRaisesRegex(farheap.InvalidArgument, '"x".*NaN', self.stored, rows())
            self.assertEqual(self.stored(rows(), nan_as_null=True)["x"].to_pylist(),
                             [1.5, None, None])
        self.assertEqual(self.stored(given.to_pandas())["x"].to_pylist(), [1.5, None, None])

    def test_a_list_of_polars_keeps_its_nanoseconds(self) -> None:
        times = pl.Series("at", [1001, 1002], pl.Datetime("ns"))
        frame = self.heap.temporary_frame()
        frame.append(times.to_frame())
        self.assertEqual(frame.filter(col("at").is_in(times)).count(), 2)

    def test_a_column_of_text_takes_only_utf8(self) -> None:
        frame = self.heap.temporary_frame()
        frame.append({"name": ["bar"]})
        frame.append({"name": ["café".encode()]})
        self.assertRaisesRegex(farheap.InvalidArgument, '"name".*UTF-8', frame.append,
                               {"name": ["café".encode("latin-1")]})
        self.assertEqual(pa.table(frame)["name"].to_pylist(), ["bar", "café"])

    def test_text_that_is_not_utf8_does_not_come_out_as_bytes(self) -> None:
        frame = self.heap.temporary_frame()
        frame.append({"name": pa.array([b"bar", b"\xFF"]).view(pa.string())})
        self.assertRaisesRegex(farheap.InvalidArgument, '"name".*to_binary', frame.to_arrow)

    def test_a_column_of_none_fits_any_type(self) -> None:
        _, expected = random_table(1)
        frame = self.heap.temporary_frame()
        frame.append(expected)
        frame.append({name: [None] for name in expected.column_names})
        self.assertTrue(all(column[1].as_py() is None for column in frame.to_arrow().columns))

    def test_an_iterator_may_use_its_buffers_again(self) -> None:
        def batches() -> Iterator[pa.RecordBatch]:
            buffer = np.zeros(50_000, np.int64)
            for buffer[:] in range(20):
                yield pa.record_batch({"n": buffer})

        self.assertTrue(np.array_equal(self.stored(batches())["n"], np.repeat(range(20), 50_000)))

    def test_small_and_large_batches_keep_their_order(self) -> None:
        sizes = [1, 7, 0, *[3] * 200, 600_000, 2, 600_000, 600_000, *[1000] * 200]

        def batches() -> Iterator[pa.RecordBatch]:
            buffer = np.zeros(max(sizes), np.int64)
            for number, size in enumerate(sizes):
                buffer[:size] = number
                yield pa.record_batch({"n": buffer[:size]})

        self.assertTrue(np.array_equal(self.stored(batches())["n"],
                                       np.repeat(range(len(sizes)), sizes)))

    def test_a_bad_batch_among_small_ones_adds_nothing(self) -> None:
        frame = self.heap.frame("rows")
        with self.assertRaisesRegex(farheap.InvalidArgument, "NaN"):
            frame.append(pa.record_batch({"x": [x]}) for x in [*[1.0] * 100, nan, 2.0])
        self.assertEqual(frame.count(), 0)


class PandasTest(ValueCase):
    def test_a_named_index_is_a_column(self) -> None:
        for ids in (pd.RangeIndex(7001, 7004, name="id"), pd.Index([7001, 7002, 7004], name="id")):
            rows = pd.DataFrame({"n": [1, 2, 3]}, ids)
            self.assertEqual(self.stored(rows).to_pydict(), {"n": [1, 2, 3], "id": list(ids)})
            self.assertEqual(self.stored(rows.assign(id=ids)).column_names, ["n", "id"])
            self.assertEqual(self.stored(rows.set_index("n", append=True)).column_names,
                             ["id", "n"])

    def test_an_index_that_its_column_has_rounded_is_kept(self) -> None:
        rows = pd.DataFrame({"x": [2.0**53]}, pd.Index([2**53 + 1], name="x"))
        self.assertEqual(self.stored(rows)["__index_level_0__"].to_pylist(), [2**53 + 1])

    def test_an_index_that_is_only_in_metadata_is_refused(self) -> None:
        rows = pd.DataFrame({"n": [1, 2, 3]}, pd.RangeIndex(7001, 7004, name="id"))
        rows.to_parquet(file := io.BytesIO())
        for given in (pa.table(rows), pq.ParquetFile(file).iter_batches()):
            self.assertRaisesRegex(farheap.InvalidArgument, '"id"', self.stored, given)

    def test_the_row_numbers_that_a_filter_leaves_are_no_column(self) -> None:
        rows = pd.DataFrame({"n": [1, 2, 3, 4]})
        frame = self.heap.temporary_frame()
        frame.append(rows)
        frame.append(rows[rows["n"] != 3])
        self.assertEqual(frame.to_arrow().to_pydict(), {"n": [1, 2, 3, 4, 1, 2, 4]})
        self.assertRaises(farheap.TypeMismatch, frame.append, rows.set_axis(list("abcd")))

    def test_integers_beside_a_null_keep_their_digits(self) -> None:
        rows = pd.DataFrame({"id": pd.array([2**62 + 1, None], "Int64"), "n": [1, 2]})
        frame = self.heap.temporary_frame()
        frame.append(rows)
        pd.testing.assert_frame_equal(frame.to_pandas(), rows)
        self.assertEqual(frame.to_pandas(integer_object_nulls=True)["id"].dtype, object)

    def test_a_time_does_not_become_nat(self) -> None:
        frame = self.heap.temporary_frame()
        frame.append({"at": pa.array([-2**63], pa.timestamp("ns"))})
        self.assertRaisesRegex(farheap.InvalidArgument, '"at"', frame.to_pandas)
