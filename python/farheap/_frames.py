"""Frames, and the views that query them."""

import importlib
from collections.abc import Sequence
from typing import Any, Literal

import pyarrow as pa
import pyarrow.dataset

from . import _core
from ._appending import append, check_not_loading
from ._core import Aggregate, Expr, SortKey
from ._errors import InvalidArgument
from ._pushdown import Scanner
from ._versions import checked_version

_ALL_ROWS = 2**64 - 1


def _names(given: str | Sequence[str]) -> list[str]:
    return [given] if isinstance(given, str) else list(given)


class View:
    """Rows to query. A view is immutable, and reads the rows that are there when a query starts.

    DuckDB, Polars and pyarrow take one as they would a table, and read it batch by batch.
    """

    def __init__(self, rows: _core.Rows) -> None:
        self._rows = rows

    @property
    def schema(self) -> pa.Schema:
        return self._rows.no_rows().schema

    def count(self) -> int:
        """The number of rows. With a filter, this runs a query."""
        return self._rows.size()

    def filter(self, condition: Expr) -> "View":
        """Keeps the rows for which the condition is true, and not those for which it is null."""
        return View(self._rows.filter(condition))

    def select(self, *names: str) -> "View":
        return View(self._rows.select(names))

    def with_column(self, name: str, value: object) -> "View":
        """Adds a column, or replaces the one of that name."""
        return View(self._rows.with_column(name, _core.lit(value)))

    def rename(self, old: str, new: str) -> "View":
        return View(self._rows.rename(old, new))

    def with_options(self, *, timeout: float | None = None, threads: int | None = None,
                     memory_bytes: int | None = None, pool_bytes: int | None = None,
                     placement: Literal["auto", "local", "servers"] | None = None) -> "View":
        """For each query of the result. After `timeout` seconds, one raises `DeadlinePassed`.

        One that would store more than `pool_bytes` raises `PoolFull`.
        """
        if placement not in (None, *_core.Placement.__members__):
            raise InvalidArgument(f'a placement is "auto", "local" or "servers", not {placement!r}')
        place = None if placement is None else _core.Placement.__members__[placement]
        return View(self._rows.with_options(place, threads, memory_bytes, timeout, pool_bytes))

    def aggregate(self, /, **aggregates: Aggregate) -> dict[str, Any]:
        """One pass gives them all, as in `aggregate(total=col("fare").sum())`."""
        return dict(self._rows.aggregate(list(aggregates.items())).to_pylist()[0])

    # These give a temporary frame in the pool, which may be larger than RAM.

    def group_by(self, keys: str | Sequence[str], /, **aggregates: Aggregate) -> "View":
        """A row for each distinct key, in no order."""
        return View(self._rows.group_by(_names(keys), list(aggregates.items())))

    def sort(self, *keys: str | SortKey) -> "View":
        """Equal rows keep their order, and nulls come last."""
        return View(self._rows.sort(keys))

    def top_k(self, k: int, *keys: str | SortKey) -> "View":
        return View(self._rows.top_k(k, keys))

    def distinct(self) -> "View":
        return View(self._rows.distinct())

    def join(self, right: "View", on: str | Sequence[str],
             how: Literal["inner", "left"] = "inner") -> "View":
        if how not in ("inner", "left"):
            raise InvalidArgument(f'a join is "inner" or "left", not {how!r}')
        return View(self._rows.join(right._rows, _names(on), how == "left"))

    def collect(self) -> "View":
        return View(self._rows.collect())

    # These copy rows into ordinary memory.

    def head(self, rows: int = 5) -> pa.Table:
        return pa.table(self._rows.head(rows))

    def to_arrow(self) -> pa.Table:
        return self.head(_ALL_ROWS)

    def to_pandas(self, **options: Any) -> Any:
        """The options are those of `pyarrow.Table.to_pandas`. Integers with a null are `Int64`."""
        return importlib.import_module("farheap._pandas").to_pandas(self.to_arrow(), options)

    # These stream them.

    def lazy(self) -> Any:
        """A `polars.LazyFrame`, whose filters and column choices reach the servers."""
        return importlib.import_module("farheap._polars").scan(self._rows)

    def to_batches(self, columns: list[str] | None = None, filter: Any = None,
                   **_hints: Any) -> pa.RecordBatchReader:
        """The rows in order, a batch at a time. The filter is a `pyarrow.compute.Expression`."""
        return self.scanner(columns, filter).to_reader()

    def scanner(self, columns: list[str] | None = None, filter: Any = None,
                **_hints: Any) -> Scanner:
        return Scanner(self._rows, columns, filter)

    def __arrow_c_schema__(self) -> object:
        return self.schema.__arrow_c_schema__()

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return self._rows.stream()

    def __repr__(self) -> str:
        columns = ", ".join(f"{field.name}: {field.type}" for field in self.schema)
        return f"<farheap.{type(self).__name__} ({columns})>"

    def __getattribute__(self, name: str) -> Any:
        # DuckDB gives its filters only to what passes for a Dataset. A true subclass would have no
        # native object inside, and pyarrow's own calls would crash on it.
        return _DATASET if name == "__class__" else object.__getattribute__(self, name)


def _scanner_for_duckdb(view: View, columns: list[str] | None = None, filter: Any = None,
                        **_hints: Any) -> Scanner:
    checked_version("duckdb")
    return Scanner(view._rows, columns, filter, is_for_duckdb=True)


_DATASET = type("View", (pyarrow.dataset.Dataset,), {"scanner": _scanner_for_duckdb})


class Frame(View):
    """A table in the pool. Rows are added at its end, are dropped from its front, and never change.
    """

    def __init__(self, frame: _core.Frame) -> None:
        super().__init__(frame.rows())
        self._frame = frame

    def append(self, rows: Any, *, drop_time_zones: bool = False,
               nan_as_null: bool = False) -> None:
        """Adds all of the rows or none, within the budget however many there are.

        It takes a view, anything with `__arrow_c_stream__`, a dict of columns, or pyarrow's
        batches, such as those of `ParquetFile.iter_batches()`. A frame keeps no time zone, so it
        refuses times that have one. With `drop_time_zones`, it stores them in UTC. Nor does
        it hold NaN, which it refuses unless `nan_as_null` is set. In pandas, NaN means null.
        """
        check_not_loading(self._frame)
        if isinstance(rows, View):
            self._frame.append_rows(rows._rows)
        else:
            append(self._frame, rows, drop_time_zones, nan_as_null)

    def drop_rows_before(self, row: int) -> None:
        """Drops the rows whose `row_number()` is lower. The others keep their numbers."""
        check_not_loading(self._frame)
        self._frame.drop_rows_before(row)

    @property
    def first_row(self) -> int:
        """How many rows have been dropped."""
        return self._frame.first_row()
