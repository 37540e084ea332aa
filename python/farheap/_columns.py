"""Python's values as Arrow's, for an expression's constants and a table's columns.

Left to itself, pyarrow takes a list's type from its first values, and makes the others fit.
"""

import datetime
import decimal
from collections.abc import Iterable, Iterator
from typing import Any

import pyarrow as pa

from ._errors import InvalidArgument

_KINDS: dict[str, Any] = {
    "bool": bool, "int": int, "float": float, "decimal": decimal.Decimal, "str": str,
    "bytes": (bytes, bytearray, memoryview), "time": datetime.date, "duration": datetime.timedelta}
# pyarrow converts these exactly, or raises.
_MIXABLE = ({"int", "float"}, {"int", "decimal"})
_NULL_TYPES = ("NoneType", "NAType", "NaTType")
_TIME_KINDS = {"time", "duration", "datetime64", "timedelta64"}
_NANOSECONDS = {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}


def several(values: Iterable[Any]) -> Iterable[Any]:
    if isinstance(values, (str, bytes, bytearray)):
        raise TypeError("expected several values, and not one string")
    return values


def constants(values: Iterable[Any]) -> object:
    """The capsules of a batch of one column."""
    column = as_column(values, "a constant or a list", nan_as_null=True)
    if isinstance(column, pa.ChunkedArray):
        column = column.combine_chunks()
    return pa.record_batch([column], ["constant"]).__arrow_c_array__()


def as_column(values: Any, what: str, nan_as_null: bool) -> Any:
    """An array or a chunked one, with the same values. An error begins with `what`."""
    if isinstance(values, (pa.Array, pa.ChunkedArray)):
        return values
    try:
        return _convert(values, nan_as_null)
    except (pa.ArrowException, ValueError, OverflowError) as error:
        raise InvalidArgument(f"{what} cannot be stored as it is: {error}") from error
    except TypeError as error:
        raise TypeError(f"{what} cannot be stored as it is: {error}") from error


def _is_from(value: object, package: str) -> bool:
    return any(kind.__module__.partition(".")[0] == package for kind in type(value).__mro__)


def _convert(values: Any, nan_as_null: bool) -> Any:
    if _is_from(values, "pandas") and hasattr(values, "dtype"):
        return _from_pandas(values)
    if _is_from(values, "polars") and str(getattr(values, "dtype", "")) in ("Int128", "UInt128"):
        # Arrow has no such type.
        return pa.array(values.to_list(), pa.int64())
    if hasattr(values, "__arrow_c_array__"):
        return pa.array(values)
    if hasattr(values, "__arrow_c_stream__"):
        return pa.chunked_array(values)
    if hasattr(values, "__array__"):
        return _from_numpy(values if _is_from(values, "numpy") else values.__array__(), nan_as_null)
    if isinstance(values, Iterator):
        # It may fill one buffer again and again.
        values = (bytes(value) if isinstance(value, (bytearray, memoryview)) else value
                  for value in values)
    return _from_list(list(several(values)), nan_as_null)


def _from_pandas(values: Any) -> Any:
    """To pandas, NaN is a missing value."""
    labels = getattr(values.dtype, "categories", values)
    if not _is_from(labels.dtype, "numpy") or labels.dtype.kind not in "OSUT":
        return pa.array(values, from_pandas=True)
    column = _from_list(values.tolist(), nan_as_null=True)
    if pa.types.is_null(column.type):
        return pa.nulls(len(column), _from_numpy(labels.to_numpy(), nan_as_null=True).type)
    return column


def _from_numpy(values: Any, nan_as_null: bool) -> Any:
    if values.ndim == 0:
        raise TypeError("expected several values, and not one")
    # pyarrow would end a string at its first NUL.
    if (kind := values.dtype.kind) in "OSUT":
        column = _from_list(values.tolist(), nan_as_null)
        if kind != "O" and pa.types.is_null(column.type):
            return pa.nulls(len(column), pa.binary() if kind == "S" else pa.string())
        return column
    _check_times(values)
    return pa.array(values)


def _unit_of(times: Any) -> str:
    return str(times.dtype.str.partition("[")[2][:-1])


def _check_times(values: Any) -> None:
    """pyarrow would take `datetime64[10s]` for seconds, and cut days to 32 bits."""
    if values.dtype.kind not in "Mm":
        return
    unit = _unit_of(values)
    if unit[:1].isdigit():
        raise ValueError(f"the unit of {values.dtype} is a multiple; cast it to a plain one")
    if unit == "D" and ((values == values) & (abs(values.astype("int64")) >= 2**31)).any():
        raise ValueError("it has a day that is out of range")


def _kind_of(given: type) -> str:
    return next((kind for kind, types in _KINDS.items() if issubclass(given, types)),
                given.__name__)


def _plain(value: Any) -> Any:
    """The scalars of numpy and pandas as Python's, but for numpy's times."""
    if type(value).__name__ in _NULL_TYPES:
        return None
    if type(value).__module__ == "numpy":
        _check_times(value)
        return value if value.ndim > 0 or value.dtype.kind in "Mm" else value.item()
    return value


def _from_list(values: list[Any], nan_as_null: bool) -> pa.Array:
    types = set(map(type, values)) - {type(None)}
    if any(each.__name__ in _NULL_TYPES or each.__module__ == "numpy" for each in types):
        values = [_plain(value) for value in values]
        types = set(map(type, values)) - {type(None)}
    # Beside times, NaN can only stand for a missing one.
    nan_as_null = nan_as_null or not _TIME_KINDS.isdisjoint(map(_kind_of, types))
    if nan_as_null and any(issubclass(each, (float, decimal.Decimal)) for each in types):
        values = [value if value == value else None for value in values]
        types = set(map(type, values)) - {type(None)}
    kinds = set(map(_kind_of, types))
    if len(kinds) > 1 and kinds not in _MIXABLE:
        raise ValueError(f"it mixes {' and '.join(sorted(kinds))}; convert them to one type")
    if kinds & {"time", "duration"}:
        return _as_times(values, are_instants="time" in kinds)
    return pa.array(values)


def _count_of(time: Any, unit: str) -> int:
    """For pandas' scalars. pyarrow would read their base class, which has a smaller range."""
    return int(time.astype("int64")) * _NANOSECONDS[_unit_of(time)] // _NANOSECONDS[unit]


def _as_times(values: list[Any], are_instants: bool) -> pa.Array:
    """pyarrow would round them to microseconds, or to days after a first date.

    It would also take the zone from the first alone.
    """
    nanoseconds = (getattr(value, name, 0) for value in values
                   for name in ("nanosecond", "nanoseconds"))
    unit = "ns" if any(nanoseconds) else "us"
    has_zone = any(getattr(value, "tzinfo", None) is not None for value in values)
    values = [_count_of(value.asm8, unit) if hasattr(type(value), "asm8") else value
              for value in values]
    if not are_instants:
        return pa.array(values, pa.duration(unit))
    times = [datetime.datetime.combine(value, datetime.time())
             if isinstance(value, datetime.date) and not isinstance(value, datetime.datetime)
             else value for value in values]
    return pa.array(times, pa.timestamp(unit, "UTC" if has_zone else None))
