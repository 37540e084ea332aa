"""Python's values as Arrow's, for an expression's constants and a dict's columns."""

import datetime
from collections.abc import Iterable
from typing import Any

import pyarrow as pa


def several(values: Iterable[Any]) -> Iterable[Any]:
    if isinstance(values, (str, bytes)):
        raise TypeError("expected several values, and not one string")
    return values


def as_batch(values: Iterable[Any]) -> pa.RecordBatch:
    return pa.record_batch([as_array(values)], ["constant"])


def as_array(values: Iterable[Any]) -> pa.Array:
    if isinstance(values, pa.Array):
        return values
    listed = list(several(values))
    kinds = set(map(type, listed))
    if any(issubclass(kind, (datetime.date, datetime.timedelta)) for kind in kinds):
        return _as_times(listed)
    return pa.array(listed)


def _as_times(values: list[Any]) -> pa.Array:
    """Left to itself, pyarrow would round them to microseconds, or to days after a first date.

    It would also take the zone from the first alone, and pandas' NaT for the year 1.
    """
    values = [value if value == value else None for value in values]
    nanoseconds = (getattr(value, name, 0) for value in values
                   for name in ("nanosecond", "nanoseconds"))
    unit = "ns" if any(nanoseconds) else "us"
    if any(isinstance(value, datetime.timedelta) for value in values):
        return pa.array(values, pa.duration(unit))
    has_zone = any(getattr(value, "tzinfo", None) is not None for value in values)
    times = [datetime.datetime.combine(value, datetime.time())
             if isinstance(value, datetime.date) and not isinstance(value, datetime.datetime)
             else value for value in values]
    return pa.array(times, pa.timestamp(unit, "UTC" if has_zone else None))
