"""Tables to and from pandas, with its indexes and its missing values."""

from typing import Any

import pandas as pd
import pyarrow as pa

from ._columns import as_column
from ._errors import InvalidArgument


def from_pandas(rows: pd.DataFrame, frame_columns: list[str]) -> pa.Table:
    """The columns, and then each level of the index that says something, under pyarrow's names."""
    columns: list[tuple[str, Any]] = [(str(name), column) for name, column in rows.items()]
    by_name = dict(columns)
    for level in range(rows.index.nlevels):
        index = rows.index.get_level_values(level)
        name, fallback = str(index.name), f"__index_level_{level}__"
        if index.name is not None and name not in by_name:
            columns.append((name, index))
        elif fallback in frame_columns or not _is_dispensable(index, by_name, frame_columns):
            columns.append((fallback, index))
    return pa.Table.from_arrays(
        [as_column(column, f'the column "{name}"', nan_as_null=True) for name, column in columns],
        [name for name, _ in columns])


def _is_dispensable(index: Any, columns: dict[str, Any], frame_columns: list[str]) -> bool:
    """Whether it repeats a column, or only numbers the rows, as it does after a filter."""
    if index.name is not None:
        column = pd.Index(columns[str(index.name)])
        # pandas compares integers with floats as floats.
        return bool(index.equals(column)) and (
            index.dtype == column.dtype or index.dropna().tolist() == column.dropna().tolist())
    is_whole = bool(pd.api.types.is_integer_dtype(index.dtype))
    return isinstance(index, pd.RangeIndex) or (is_whole and bool(frame_columns))


def to_pandas(table: pa.Table, options: dict[str, Any]) -> pd.DataFrame:
    """Integers beside a null become pandas' `Int64`, where pyarrow would round them to floats."""
    is_chosen = options.get("integer_object_nulls") or (
        options.get("types_mapper") and options["types_mapper"](pa.int64()) is not None)
    nullable = {name: column for name, column in zip(table.column_names, table.columns)
                if column.type == pa.int64() and column.null_count > 0 and not is_chosen}
    nulls = {name: column.null_count for name, column in zip(table.column_names, table.columns)
             if pa.types.is_temporal(column.type)}
    rows = table.to_pandas(**options)
    for name, column in nullable.items():
        rows[name] = pd.Int64Dtype().__from_arrow__(column)
    for name, count in nulls.items():
        if rows[name].isna().sum() != count:
            raise InvalidArgument(f'the column "{name}" has the least value of its type, which '
                                  "pandas takes for NaT; use to_arrow()")
    return rows
