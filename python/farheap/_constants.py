"""Python's values as Arrow's, for an expression's constants."""

import datetime
from collections.abc import Iterable
from typing import Any

import pyarrow as pa


def as_batch(values: Iterable[Any]) -> pa.RecordBatch:
    if isinstance(values, (str, bytes)):
        raise TypeError("expected several values, and not one string")
    if isinstance(values, pa.Array):
        return pa.record_batch([values], ["constant"])
    listed = list(values)
    return pa.record_batch([pa.array(listed, _type_with_nanoseconds(listed))], ["constant"])


def _type_with_nanoseconds(values: list[Any]) -> pa.DataType | None:
    """Left to itself, pyarrow would round pandas' times to microseconds."""
    for value in values:
        if isinstance(value, datetime.datetime) and getattr(value, "nanosecond", 0) != 0:
            return pa.timestamp("ns")
        if isinstance(value, datetime.timedelta) and getattr(value, "nanoseconds", 0) != 0:
            return pa.duration("ns")
    return None
