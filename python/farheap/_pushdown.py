"""Runs the scans of DuckDB and Polars, which describe their filters as pyarrow's expressions.

Each side of a filter's top `and`s goes to the servers if it means the same there. If any does not,
pyarrow applies the whole filter to the rows that come back.
"""

import operator
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

import pyarrow as pa

from . import _core
from ._errors import InvalidArgument

_FUNCTIONS: dict[str, Callable[..., Any]] = {
    "and_kleene": operator.and_,
    "or_kleene": operator.or_,
    "invert": operator.invert,
    "equal": operator.eq,
    "not_equal": operator.ne,
    "less": operator.lt,
    "less_equal": operator.le,
    "greater": operator.gt,
    "greater_equal": operator.ge,
    "is_null": _core.Expr.is_null,
    "is_valid": lambda value: ~value.is_null(),
}
# With these values of `null_matching_behavior`, and no null in the set, a null is not in it.
_MATCH_OR_SKIP = (0, 1)


class _Unsupported(Exception):
    pass


@dataclass
class _Node:
    """A column, a literal or a call."""

    kind: str
    value: Any
    operands: list["_Node"] = field(default_factory=list)
    options: Any = None

    def conjuncts(self) -> Iterator["_Node"]:
        if self.kind == "call" and self.value == "and_kleene":
            for operand in self.operands:
                yield from operand.conjuncts()
        else:
            yield self

    def columns(self) -> Iterator[str]:
        if self.kind == "field_ref":
            yield self.value
        for operand in self.operands:
            yield from operand.columns()

    def translate(self) -> Any:
        if self.kind == "field_ref":
            return _core.col(self.value)
        if self.kind == "literal":
            return _core.lit(self.value)
        operands = [operand.translate() for operand in self.operands]
        if self.value == "is_in":
            if self.options["null_matching_behavior"].as_py() in _MATCH_OR_SKIP:
                return operands[0].is_in(self.options["value_set"].values).fill_null(False)
        elif self.value in _FUNCTIONS:
            return _FUNCTIONS[self.value](*operands)
        raise _Unsupported


def _parse(expression: Any) -> _Node:
    """Arrow serializes an expression as a file of its literals, with the tree in its metadata."""
    try:
        file = pa.ipc.open_file(expression.__reduce__()[1][0])
    except pa.ArrowException as error:
        raise _Unsupported from error
    literals = file.get_batch(0)
    calls = [_Node("call", "")]
    for kind, text in _core.metadata_of(file.schema):
        if kind == "call":
            calls[-1].operands.append(_Node(kind, text))
            calls.append(calls[-1].operands[-1])
        elif kind == "end":
            calls.pop()
        elif kind == "options":
            calls[-1].options = literals.column(int(text))[0]
        elif kind == "literal":
            calls[-1].operands.append(_Node(kind, literals.column(int(text))[0]))
        elif kind == "field_ref":
            calls[-1].operands.append(_Node(kind, text))
        else:
            raise _Unsupported
    return calls[0].operands[0]


@dataclass
class _Stream:
    rows: _core.Rows

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return self.rows.stream()


def _read(rows: _core.Rows) -> pa.RecordBatchReader:
    return pa.RecordBatchReader.from_stream(_Stream(rows))


@dataclass
class Scanner:
    """The part of `pyarrow.dataset.Scanner` that DuckDB uses."""

    rows: _core.Rows
    columns: list[str] | None
    filter: Any

    def to_reader(self) -> pa.RecordBatchReader:
        rows, local_columns = self._push_down()
        if self.columns is None and local_columns is None:
            return _read(rows)
        schema = rows.no_rows().schema
        columns = schema.names if self.columns is None else self.columns
        # Even with no columns, there must be rows to count.
        needed = list(dict.fromkeys(columns + (local_columns or []))) or schema.names[:1]
        reader = _read(rows.select(needed))
        if needed == columns and local_columns is None:
            return reader
        batches: Any = reader
        if local_columns is not None:
            batches = (kept for batch in reader
                       for kept in pa.table(batch).filter(self.filter).to_batches())
        return pa.RecordBatchReader.from_batches(
            pa.schema([schema.field(name) for name in columns]),
            (batch.select(columns) for batch in batches))

    def _push_down(self) -> tuple[_core.Rows, list[str] | None]:
        """The filtered rows, and the columns that the filter needs if a part of it is left."""
        rows = self.rows
        if self.filter is None:
            return rows, None
        try:
            tree = _parse(self.filter)
        except _Unsupported:
            return rows, rows.no_rows().schema.names
        local_columns = None
        for conjunct in tree.conjuncts():
            try:
                rows = rows.filter(conjunct.translate())
            except (_Unsupported, InvalidArgument, RecursionError):
                local_columns = list(tree.columns())
        return rows, local_columns
