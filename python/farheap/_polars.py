"""A view as a source of Polars.

Polars can describe a filter as pyarrow's, but that treats nulls and NaN differently. So the servers
only narrow the rows by it, and Polars applies its own filter to those that come back.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import polars as pl
import pyarrow as pa
from polars.io.plugins import register_io_source

from . import _core
from ._pushdown import Scanner, narrowed

_MOST_GATHERED_BYTES = 4 << 20


@dataclass
class _EmptyDataset:
    """Notes the filter that Polars gives it."""

    schema: pa.Schema
    filter: Any = None

    def to_batches(self, filter: Any = None, **_hints: Any) -> list[pa.RecordBatch]:
        self.filter = filter
        return []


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
    no_rows = rows.no_rows()

    def read(columns: list[str] | None, predicate: pl.Expr | None, limit: int | None,
             _batch_rows: int | None) -> Iterator[pl.DataFrame]:
        wanted, needed = rows, columns
        if predicate is not None and columns is not None:
            needed = list(dict.fromkeys(columns + predicate.meta.root_names()))
        # A limit counts the rows before the filter.
        if predicate is not None and limit is None:
            dataset = _EmptyDataset(no_rows.schema)
            pl.scan_pyarrow_dataset(dataset).filter(predicate).collect(engine="in-memory")
            wanted = narrowed(rows, dataset.filter)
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

    return register_io_source(read, schema=pl.DataFrame(no_rows).schema)
