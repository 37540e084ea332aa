"""Gives a frame other libraries' rows, as an Arrow stream."""

from collections.abc import Iterable, Iterator
from itertools import chain
from typing import Any

import pyarrow as pa

from . import _core
from ._constants import as_array
from ._errors import InvalidArgument

# Ctrl-C is noticed between slices.
_SLICE_ROWS = 1 << 20


def append(frame: _core.Frame, rows: Any, drop_time_zones: bool) -> None:
    if isinstance(rows, dict):
        rows = pa.table({name: column if hasattr(column, "__array__") else as_array(column)
                         for name, column in rows.items()})
    if isinstance(rows, pa.RecordBatchReader):
        _append_batches(frame, rows.schema, rows, drop_time_zones)
    elif hasattr(rows, "__arrow_c_stream__"):
        frame.append_stream(rows, drop_time_zones)
    elif (first := next(batches := iter(rows), None)) is not None:
        if not isinstance(first, pa.RecordBatch):
            raise TypeError(f"expected a table or batches of rows, not {type(rows).__name__}")
        _append_batches(frame, first.schema, chain([first], batches), drop_time_zones)


def _columns_of(schema: pa.Schema) -> list[tuple[str, pa.DataType]]:
    return list(zip(schema.names, schema.types))


def _append_batches(frame: _core.Frame, schema: pa.Schema, batches: Iterable[pa.RecordBatch],
                    drop_time_zones: bool) -> None:
    """The iterator may need its thread, as for SQLite's cursors and `decimal`'s context."""
    interruptions: list[BaseException] = []

    def slices() -> Iterator[pa.RecordBatch]:
        try:
            for batch in batches:
                # pyarrow would pass it on, and its bytes would be misread.
                if batch.schema != schema and _columns_of(batch.schema) != _columns_of(schema):
                    raise InvalidArgument(f"a batch has the columns {_columns_of(batch.schema)}, "
                                          f"and not {_columns_of(schema)}")
                for first in range(0, batch.num_rows, _SLICE_ROWS):
                    yield batch.slice(first, _SLICE_ROWS)
        except (KeyboardInterrupt, SystemExit) as interruption:
            interruptions.append(interruption)
            raise

    try:
        frame.append_stream_on_this_thread(pa.RecordBatchReader.from_batches(schema, slices()),
                                           drop_time_zones)
    except InvalidArgument:
        if interruptions:
            raise interruptions[0] from None
        raise
