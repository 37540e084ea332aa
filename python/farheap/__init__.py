"""Dataframes, maps and caches in far memory, many times the size of RAM.

    with farheap.open("analytics") as heap:
        trips = heap.frame("trips")
        duckdb.sql("select zone, sum(fare) from trips group by zone").show()
"""

from . import _exits
from ._core import Aggregate, Expr, SortKey, col, count_rows, descending, if_else, lit, row_number
from ._core import version as __version__
from ._errors import (
    AccessDenied, BudgetExceeded, DataLost, DeadlinePassed, Error, Fenced, Forked, HandedOver,
    HeapInUse, InvalidArgument, NotFound, OutcomeUnknown, PartlyDone, PoolFull, TypeMismatch,
    Unavailable, UsageError,
)
from ._frames import Frame, View
from ._heap import Heap, Root, open, open_published, roots
from ._tables import Cache, Map

__all__ = [
    "AccessDenied", "Aggregate", "BudgetExceeded", "Cache", "DataLost", "DeadlinePassed", "Error",
    "Expr", "Fenced", "Forked", "Frame", "HandedOver", "Heap", "HeapInUse", "InvalidArgument",
    "Map", "NotFound", "OutcomeUnknown", "PartlyDone", "PoolFull", "Root", "SortKey",
    "TypeMismatch", "Unavailable", "UsageError", "View", "__version__", "col", "count_rows",
    "descending", "if_else", "lit", "open", "open_published", "roots", "row_number",
]

_exits.install()
