"""Gives a frame other libraries' rows, as an Arrow stream."""

import sys
import threading
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain
from typing import Any

import pyarrow as pa

from . import _core
from ._columns import as_column
from ._errors import Error, InvalidArgument, UsageError


class _Loading(threading.local):
    """The appends that wait for this thread's next batch, by frame, and some that have ended."""

    def __init__(self) -> None:
        self.loads: dict[int, _core.Load] = {}


_loading = _Loading()


def check_not_loading(frame: _core.Frame) -> None:
    """The change would wait for the append, and the append for it."""
    if _loading.loads and (load := _loading.loads.get(frame.identity())) and load.is_open():
        raise UsageError("a frame cannot be changed by the iterator of its own append; do that "
                         "after the append")


def append(frame: _core.Frame, rows: Any, drop_time_zones: bool, nan_as_null: bool) -> None:
    if isinstance(rows, Mapping):
        rows = _table_of(rows, nan_as_null)
    elif "pandas" in sys.modules and isinstance(rows, sys.modules["pandas"].DataFrame):
        from ._pandas import from_pandas
        rows = from_pandas(rows, frame.rows().no_rows().schema.names)
    elif isinstance(rows, (pa.Table, pa.RecordBatch)):
        _check_index(rows.schema)

    if isinstance(rows, pa.RecordBatchReader):
        _append_batches(frame, rows.schema, rows, drop_time_zones, nan_as_null)
    elif hasattr(rows, "__arrow_c_stream__"):
        frame.append_stream(rows.__arrow_c_stream__(), drop_time_zones, nan_as_null)
    elif (first := next(batches := iter(rows), None)) is not None:
        if not isinstance(first, pa.RecordBatch):
            raise TypeError(f"expected a table or batches of rows, not {type(rows).__name__}")
        schema, batches = first.schema, chain(iter([first]), batches)
        del first
        _append_batches(frame, schema, batches, drop_time_zones, nan_as_null)


def _table_of(columns: Mapping[Any, Any], nan_as_null: bool) -> pa.Table:
    for name, column in columns.items():
        if isinstance(column, (Mapping, set, frozenset)):
            raise TypeError(f'the column "{name}" is a {type(column).__name__}, and not a '
                            "sequence of values; append a table of pandas as it is")
    return pa.table({name: as_column(column, f'the column "{name}"', nan_as_null)
                     for name, column in columns.items()})


def _check_index(schema: pa.Schema) -> None:
    """pyarrow keeps an index of even steps only as a note, which a sort or a slice makes untrue."""
    for index in (schema.pandas_metadata or {}).get("index_columns", []):
        if isinstance(index, dict) and index["name"] not in (None, *schema.names):
            raise InvalidArgument(
                f'the index "{index["name"]}" of pandas is only in the metadata of these rows; '
                "make them with preserve_index=True, or leave it out by replace_schema_metadata()")


def _columns_of(schema: pa.Schema) -> list[tuple[str, pa.DataType]]:
    return list(zip(schema.names, schema.types))


def _checked(schema: pa.Schema, batches: Iterable[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
    try:
        for batch in batches:
            # Its bytes would be misread.
            if batch.schema != schema and _columns_of(batch.schema) != _columns_of(schema):
                raise InvalidArgument(f"a batch has the columns {_columns_of(batch.schema)}, "
                                      f"and not {_columns_of(schema)}")
            yield batch
    except Error:
        raise
    except Exception as error:
        raise InvalidArgument(f"the batches failed, so nothing was appended: {error!r}") from error


def _append_batches(frame: _core.Frame, schema: pa.Schema, batches: Iterable[pa.RecordBatch],
                    drop_time_zones: bool, nan_as_null: bool) -> None:
    """The iterator may need its thread, as for SQLite's cursors and `decimal`'s context."""
    _check_index(schema)
    load = None
    try:
        load = frame.load(schema.__arrow_c_schema__(), drop_time_zones, nan_as_null)
        _loading.loads[frame.identity()] = load
        for batch in _checked(schema, batches):
            load.add(batch.__arrow_c_array__()[1])
        load.commit()
    except BaseException:
        if load is not None:
            load.stop()
        raise
    finally:
        _loading.loads.pop(frame.identity(), None)
