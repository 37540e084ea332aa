"""Narrows a view by the parts of a filter of Polars that are known to mean the same to a frame.

Polars tests the rows again, so any other part is left out. Its JSON has no fixed form, and a form
that is not listed here is such a part.
"""

import json
import operator
from contextlib import suppress
from decimal import Decimal
from typing import Any

import polars as pl
import pyarrow as pa

from . import _core
from ._errors import InvalidArgument

_COMPARISONS = {"Eq": operator.eq, "NotEq": operator.ne, "Lt": operator.lt, "LtEq": operator.le,
                "Gt": operator.gt, "GtEq": operator.ge}
_LOGIC = {"And": operator.and_, "LogicalAnd": operator.and_, "Or": operator.or_,
          "LogicalOr": operator.or_}
_UNITS: dict[str, Any] = {"Milliseconds": "ms", "Microseconds": "us", "Nanoseconds": "ns"}


class _Unknown(Exception):
    pass


def narrowed(rows: _core.Rows, schema: pl.Schema, predicate: pl.Expr) -> _core.Rows:
    parts = []
    with suppress(pl.exceptions.PolarsError, RecursionError):
        parts.append(json.loads(predicate.meta.serialize(format="json")))
    while parts:
        match parts.pop():
            case {"BinaryExpr": {"left": left, "op": "And" | "LogicalAnd", "right": right}}:
                parts += [right, left]
            case part:
                with suppress(_Unknown, InvalidArgument, pa.ArrowException, RecursionError):
                    rows = rows.filter(_condition(part, schema))
    return rows


def _condition(node: Any, schema: pl.Schema) -> Any:
    """It is true, false or null wherever the node is."""
    match node:
        case {"Column": str(name)} if schema[name] == pl.Boolean:
            return _core.col(name)
        case {"BinaryExpr": {"left": left, "op": str(op), "right": right}} if op in _LOGIC:
            return _LOGIC[op](_condition(left, schema), _condition(right, schema))
        case {"BinaryExpr": {"left": left, "op": str(op), "right": right}} if op in _COMPARISONS:
            return _compare(_COMPARISONS[op], left, right, schema)
        case {"Function": {"input": [only], "function": {"Boolean": "Not"}}}:
            return ~_condition(only, schema)
        case {"Function": {"input": [{"Column": str(name)}], "function": {"Boolean": "IsNull"}}}:
            return _core.col(name).is_null()
        case {"Function": {"input": [{"Column": str(name)}], "function": {"Boolean": "IsNotNull"}}}:
            return ~_core.col(name).is_null()
        case {"Function": {"input": [value, low, high],
                           "function": {"Boolean": {"IsBetween": {"closed": closed}}}}}:
            above = operator.ge if closed in ("Both", "Left") else operator.gt
            below = operator.le if closed in ("Both", "Right") else operator.lt
            return _compare(above, value, low, schema) & _compare(below, value, high, schema)
        case {"Function": {"input": [value, items],
                           "function": {"Boolean": {"IsIn": {"nulls_equal": bool(nulls_equal)}}}}}:
            return _is_in(*_value(value, schema), _list(items), nulls_equal)
    raise _Unknown


def _compare(compare: Any, left: Any, right: Any, schema: pl.Schema) -> Any:
    (first, first_type), (second, second_type) = _value(left, schema), _value(right, schema)
    if first_type != second_type:  # Polars would cast one, and might round it.
        raise _Unknown
    return compare(first, second)


def _is_in(value: Any, dtype: Any, items: pa.ChunkedArray, nulls_equal: bool) -> Any:
    if pl.Series(items.slice(0, 0)).dtype != dtype:
        raise _Unknown
    found = value.is_in(pl.Series(items).drop_nulls())
    return found.fill_null(items.null_count > 0) if nulls_equal else found


def _list(node: Any) -> pa.ChunkedArray:
    match node:
        case {"Alias": [inner, _]}:
            return _list(inner)
        case {"Literal": {"Scalar": {"List": list(stream)}}}:
            return pa.ipc.open_stream(bytes(stream)).read_all().column(0)
    raise _Unknown


def _value(node: Any, schema: pl.Schema) -> tuple[Any, Any]:
    """An expression, and its type in Polars."""
    match node:
        case {"Column": str(name)}:
            return _core.col(name), schema[name]
        case {"Cast": {"expr": {"Column": str(name)}, "dtype": {"Literal": wanted}}}:
            return _cast(_core.col(name), schema[name], wanted)
        case {"Literal": {"Scalar": scalar}}:
            value, dtype = _constant(scalar)
            return _core.lit(value), dtype
    raise _Unknown


def _cast(column: _core.Expr, dtype: Any, wanted: Any) -> tuple[Any, Any]:
    match wanted:
        case "Float64" if dtype == pl.Int64:
            return column.to_float(), pl.Float64
        case {"Decimal": [38, int(scale)]} if dtype == pl.Decimal:
            if dtype.scale <= scale <= 18:
                return column, pl.Decimal(38, scale)
    raise _Unknown


def _constant(scalar: Any) -> tuple[Any, Any]:
    match scalar:
        case {"Int64": int(value)}:
            return value, pl.Int64
        case {"Float64": float(real)}:  # JSON has null for NaN and the infinities.
            return real, pl.Float64
        case {"Boolean": bool(truth)}:
            return truth, pl.Boolean
        case {"String": str(text)}:
            return text, pl.String
        case {"Binary": list(codes)}:
            return bytes(codes), pl.Binary
        case {"Decimal": [int(count), 38, int(scale)]}:
            return Decimal(f"{count}e-{scale}"), pl.Decimal(38, scale)
        case {"Datetime": [int(count), "Milliseconds" | "Microseconds" | "Nanoseconds" as unit,
                           None]}:
            return pa.scalar(count, pa.timestamp(_UNITS[unit])), pl.Datetime(_UNITS[unit])
        case {"Duration": [int(count), "Milliseconds" | "Microseconds" | "Nanoseconds" as unit]}:
            return pa.scalar(count, pa.duration(_UNITS[unit])), pl.Duration(_UNITS[unit])
    raise _Unknown
