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
        # To pandas, NaN is a missing value.
        if getattr(values.dtype, "categories", values).dtype == object:
            return _from_list(values.tolist(), nan_as_null=True)
        return pa.array(values, from_pandas=True)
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


def _from_numpy(values: Any, nan_as_null: bool) -> Any:
    # pyarrow would end a string at its first NUL.
    if values.dtype.kind in "OSUT":
        return _from_list(values.tolist(), nan_as_null)
    _check_unit(values.dtype)
    return pa.array(values)


def _check_unit(dtype: Any) -> None:
    """pyarrow would take `datetime64[10s]` for seconds."""
    if dtype.kind in "Mm" and dtype.str.partition("[")[2][:1].isdigit():
        raise ValueError(f"the unit of {dtype} is a multiple; cast it to a plain one")


def _kind_of(given: type) -> str:
    return next((kind for kind, types in _KINDS.items() if issubclass(given, types)),
                given.__name__)


def _plain(value: Any) -> Any:
    """The scalars of numpy and pandas as Python's, but for numpy's times."""
    if type(value).__name__ in _NULL_TYPES:
        return None
    if type(value).__module__ == "numpy":
        _check_unit(value.dtype)
        return value if value.ndim > 0 or value.dtype.kind in "Mm" else value.item()
    return value


def _from_list(values: list[Any], nan_as_null: bool) -> pa.Array:
    types = set(map(type, values)) - {type(None)}
    if any(each.__name__ in _NULL_TYPES or each.__module__ == "numpy" for each in types):
        values = [_plain(value) for value in values]
        types = set(map(type, values)) - {type(None)}
    if nan_as_null and any(issubclass(each, (float, decimal.Decimal)) for each in types):
        values = [value if value == value else None for value in values]
        types = set(map(type, values)) - {type(None)}
    kinds = set(map(_kind_of, types))
    if len(kinds) > 1 and kinds not in _MIXABLE:
        raise ValueError(f"it mixes {' and '.join(sorted(kinds))}; convert them to one type")
    if kinds & {"time", "duration"}:
        return _as_times(values, are_instants="time" in kinds)
    return pa.array(values)


def _as_times(values: list[Any], are_instants: bool) -> pa.Array:
    """pyarrow would round them to microseconds, or to days after a first date.

    It would also take the zone from the first alone.
    """
    nanoseconds = (getattr(value, name, 0) for value in values
                   for name in ("nanosecond", "nanoseconds"))
    unit = "ns" if any(nanoseconds) else "us"
    if not are_instants:
        return pa.array(values, pa.duration(unit))
    has_zone = any(getattr(value, "tzinfo", None) is not None for value in values)
    times = [datetime.datetime.combine(value, datetime.time())
             if isinstance(value, datetime.date) and not isinstance(value, datetime.datetime)
             else value for value in values]
    return pa.array(times, pa.timestamp(unit, "UTC" if has_zone else None))
