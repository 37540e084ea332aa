"""A view as a source of Polars.

Polars describes a filter as pyarrow's, which treats nulls and NaN differently. So the servers only
narrow the rows by it, and Polars applies its own filter to those that come back.
"""

from collections.abc import Iterator
from typing import Any

import polars as pl

from . import _core
from ._pushdown import Scanner, narrowed


def scan(rows: _core.Rows) -> pl.LazyFrame:
    def frames(columns: list[str] | None, hint: Any, limit: int | None) -> Iterator[pl.DataFrame]:
        # A limit counts the rows before the filter.
        wanted = narrowed(rows, hint) if limit is None else rows
        for batch in Scanner(wanted, columns, None).to_reader():
            if limit is not None:
                batch = batch.slice(0, limit)
                limit -= batch.num_rows
            if batch.num_rows > 0:
                yield pl.DataFrame(batch)
            if limit == 0:
                return

    def read(columns: list[str] | None, hint: Any, limit: int | None,
             _batch_rows: int | None = None) -> tuple[Iterator[pl.DataFrame], bool]:
        is_filtered = False
        return frames(columns, hint, limit), is_filtered

    # `scan_pyarrow_dataset` makes this call too, but says that the rows are filtered.
    return pl.LazyFrame._scan_python_function(rows.no_rows().schema, read, pyarrow=True)
