"""A view as a source of Polars. The servers narrow the rows, and Polars then applies its filter."""

import threading
import weakref
from collections.abc import Iterator

import polars as pl
import pyarrow as pa

from . import _core
from ._polars_filters import narrowed
from ._pushdown import Scanner
from ._versions import checked_version

_MOST_GATHERED_BYTES = 4 << 20


class _Query:
    """One run of a query. A thread plans all of its scans before any begins."""

    def __init__(self) -> None:
        self.fixed = _core.FixedRows()
        self.has_begun = False


_planned_by_thread: weakref.WeakValueDictionary[int, _Query] = weakref.WeakValueDictionary()


def _query_being_planned() -> _Query:
    query = _planned_by_thread.get(threading.get_ident())
    if query is None or query.has_begun:
        query = _planned_by_thread[threading.get_ident()] = _Query()
    return query


def _gathered(batches: pa.RecordBatchReader) -> Iterator[pa.Table]:
    """Each batch costs Polars a query. The first are small, since a `head` may need no more."""
    waiting: list[pa.RecordBatch] = []
    size, enough = 0, 1
    for batch in batches:
        waiting.append(batch)
        size += batch.get_total_buffer_size()
        if size >= enough:
            yield pa.Table.from_batches(waiting).combine_chunks()
            waiting, size, enough = [], 0, min(2 * size, _MOST_GATHERED_BYTES)
    if waiting:
        yield pa.Table.from_batches(waiting).combine_chunks()


def scan(rows: _core.Rows) -> pl.LazyFrame:
    checked_version("polars")
    schema = pl.DataFrame(rows.no_rows()).schema
    # Polars calls this for each use of the result, each time that it plans a query.
    return pl.LazyFrame(schema=schema).pipe_with_schema(
        lambda *_: _source(rows, schema, _query_being_planned()))


def _source(rows: _core.Rows, schema: pl.Schema, query: _Query) -> pl.LazyFrame:
    from polars.io.plugins import register_io_source  # Versions that are refused lack it.

    def read(columns: list[str] | None, predicate: pl.Expr | None, limit: int | None,
             _batch_rows: int | None) -> Iterator[pl.DataFrame]:
        query.has_begun = True
        wanted, needed = query.fixed.of(rows), columns
        if predicate is not None and columns is not None:
            needed = list(dict.fromkeys(columns + predicate.meta.root_names()))
        # A limit counts the rows before the filter.
        if predicate is not None and limit is None:
            wanted = narrowed(wanted, schema, predicate)
        for table in _gathered(Scanner(wanted, needed, None).to_reader()):
            frame = pl.DataFrame(table)
            if limit is not None:
                frame = frame.head(limit)
                limit -= frame.height
            if predicate is not None:
                frame = frame.filter(predicate)
            yield frame if needed == columns or columns is None else frame.select(columns)
            if limit == 0:
                return

    return register_io_source(read, schema=schema)
