"""Runs the scans of DuckDB and Polars, which describe their filters as pyarrow's expressions.

Each side of a filter's top `and`s goes to the servers if it means the same there. pyarrow applies
the others to the rows that come back.
"""

import operator
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import reduce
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
    # Its place in the serialized tree.
    begin: int = 0
    end: int = 0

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

    def has_inexact_list(self, schema: pa.Schema, is_condition: bool = True) -> bool:
        """Whether a list in it may reject a row that the engine which wrote it would keep.

        The engines round their lists to microseconds, and pyarrow tells -0.0 from 0.0. It also
        gives false for a null, which keeps no fewer rows unless that is used as a value.
        """
        if self.kind == "call" and self.value == "is_in":
            types = [schema.field(name).type for name in self.columns()]
            if not is_condition or pa.float64() in types or pa.timestamp("ns") in types:
                return True
        is_logic = is_condition and self.value in ("and_kleene", "or_kleene", "invert")
        return any(operand.has_inexact_list(schema, is_logic) for operand in self.operands)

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


class _Filter:
    """Arrow serializes an expression as a file of its literals, with the tree in its metadata."""

    def __init__(self, expression: Any) -> None:
        try:
            self._deserialize, (serialized,) = expression.__reduce__()
            file = pa.ipc.open_file(serialized)
        except pa.ArrowException as error:
            raise _Unsupported from error
        self._literals = file.get_batch(0)
        self._entries = _core.metadata_of(file.schema)
        calls = [_Node("call", "")]
        for place, (kind, text) in enumerate(self._entries):
            if kind == "end":
                calls.pop().end = place + 1
            elif kind == "options":
                calls[-1].options = self._literals.column(int(text))[0]
            elif kind in ("call", "literal", "field_ref"):
                value = self._literals.column(int(text))[0] if kind == "literal" else text
                calls[-1].operands.append(_Node(kind, value, begin=place, end=place + 1))
                if kind == "call":
                    calls.append(calls[-1].operands[-1])
            else:
                raise _Unsupported
        self.conjuncts = list(calls[0].operands[0].conjuncts())

    def expression_of(self, node: _Node) -> Any:
        entries = pa.KeyValueMetadata(self._entries[node.begin:node.end])
        literals = self._literals.replace_schema_metadata(entries)
        sink = pa.BufferOutputStream()
        with pa.ipc.new_file(sink, literals.schema) as file:
            file.write_batch(literals)
        return self._deserialize(sink.getvalue())


_NOT_FOR_SERVERS = (_Unsupported, InvalidArgument, RecursionError)


def narrowed(rows: _core.Rows, hint: Any) -> _core.Rows:
    """For an engine that tests the rows again. They include all that it would keep."""
    schema = rows.no_rows().schema
    with suppress(*_NOT_FOR_SERVERS):
        for conjunct in [] if hint is None else _Filter(hint).conjuncts:
            with suppress(*_NOT_FOR_SERVERS):
                if not conjunct.has_inexact_list(schema):
                    rows = rows.filter(conjunct.translate())
    return rows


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
    # DuckDB tests an `in` list again, and nothing else.
    lists_are_hints: bool = False

    def to_reader(self) -> pa.RecordBatchReader:
        if self.columns is None and self.filter is None:
            return _read(self.rows)
        schema = self.rows.no_rows().schema
        rows, local_filters, local_columns = self._push_down(schema)
        columns = schema.names if self.columns is None else self.columns
        # Even with no columns, there must be rows to count.
        needed = list(dict.fromkeys(columns + local_columns)) or schema.names[:1]
        reader = _read(rows.select(needed))
        if needed == columns and not local_filters:
            return reader
        batches: Any = reader
        if local_filters:
            test = reduce(operator.and_, local_filters)
            batches = (kept for batch in reader
                       for kept in pa.table(batch).filter(test).to_batches())
        return pa.RecordBatchReader.from_batches(
            pa.schema([schema.field(name) for name in columns]),
            (batch.select(columns) for batch in batches))

    def _push_down(self, schema: pa.Schema) -> tuple[_core.Rows, list[Any], list[str]]:
        """The filtered rows, the parts of the filter that are left, and the columns of those."""
        rows = self.rows
        if self.filter is None:
            return rows, [], []
        try:
            parsed = _Filter(self.filter)
        except _Unsupported:
            return rows, [self.filter], schema.names
        left = []
        for conjunct in parsed.conjuncts:
            try:
                if not (self.lists_are_hints and conjunct.has_inexact_list(schema)):
                    rows = rows.filter(conjunct.translate())
            except _NOT_FOR_SERVERS:
                left.append(conjunct)
        return (rows, [parsed.expression_of(conjunct) for conjunct in left],
                [name for conjunct in left for name in conjunct.columns()])
