"""Runs scans whose filters are pyarrow's expressions, as DuckDB's are.

Each side of a filter's top `and`s goes to the servers if it means the same there. pyarrow applies
the others to the rows that come back.
"""

import operator
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from datetime import datetime
from functools import reduce
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from . import _core
from ._errors import InvalidArgument
from ._versions import checked_version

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

    def walk(self, into: Callable[["_Node"], bool] = lambda _: True) -> Iterator["_Node"]:
        waiting = [self]
        while waiting:
            yield (node := waiting.pop())
            if into(node):
                waiting += reversed(node.operands)

    def calls(self, function: str) -> bool:
        return self.kind == "call" and self.value == function

    def conjuncts(self) -> list["_Node"]:
        return [node for node in self.walk(lambda node: node.calls("and_kleene"))
                if not node.calls("and_kleene")]

    def columns(self) -> list[str]:
        return [node.value for node in self.walk() if node.kind == "field_ref"]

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
        self.conjuncts = calls[0].operands[0].conjuncts()

    def expression_of(self, node: _Node) -> Any:
        entries = pa.KeyValueMetadata(self._entries[node.begin:node.end])
        literals = self._literals.replace_schema_metadata(entries)
        sink = pa.BufferOutputStream()
        with pa.ipc.new_file(sink, literals.schema) as file:
            file.write_batch(literals)
        return self._deserialize(sink.getvalue())


_NOT_FOR_SERVERS = (_Unsupported, InvalidArgument, RecursionError)


def _is_exact_list(call: _Node, schema: pa.Schema) -> bool:
    """DuckDB's lists pass through Python's values, which have no nanoseconds and no infinite times.

    And pyarrow tells -0.0 from 0.0.
    """
    values, (name,) = call.options["value_set"].values, call.columns()
    kind = schema.field(name).type
    if kind == pa.timestamp("us") == values.type:
        ends = pc.min_max(values).as_py().values()
        return all(end is not None and datetime.min.year < end.year < datetime.max.year
                   for end in ends)
    return not pa.types.is_floating(kind) and not pa.types.is_temporal(kind)


def _is_doubtful_hint(conjunct: _Node, schema: pa.Schema) -> bool:
    """Whether DuckDB tests the rows again, and may not have said all that it would keep."""
    if conjunct.calls("is_null"):
        # It is what is left of the hint "null, or before the last of the top rows". These versions
        # pass on no `is null` of the user's.
        return checked_version("duckdb") < (1, 6)
    return any(node.calls("is_in") and not _is_exact_list(node, schema) for node in conjunct.walk())


def _without_nulls_at_most_nan(rows: _core.Rows, schema: pa.Schema,
                               columns: list[str]) -> _core.Rows:
    """DuckDB passes `x <= 'nan'` on as `true`, without x's name or its test for null."""
    nulls = [_core.col(name).is_null() for name in columns
             if pa.types.is_floating(schema.field(name).type)]
    if not nulls:
        return rows
    any_null, all_null = reduce(operator.or_, nulls), reduce(operator.and_, nulls)
    if len(nulls) > 1 and rows.filter(any_null & ~all_null).size() > 0:
        raise InvalidArgument("DuckDB did not say which column it compares with NaN; a frame holds "
                              "no NaN, so write `x is not null`, or keep NaN out of a join's keys")
    return rows.filter(~any_null)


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
    is_for_duckdb: bool = False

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
        left, compares_with_nan = [], False
        for conjunct in parsed.conjuncts:
            if self.is_for_duckdb and _is_doubtful_hint(conjunct, schema):
                continue
            if self.is_for_duckdb and conjunct.kind == "literal" and conjunct.value.as_py():
                compares_with_nan = True
                continue
            try:
                rows = rows.filter(conjunct.translate())
            except _NOT_FOR_SERVERS:
                left.append(conjunct)
        if compares_with_nan:
            rows = _without_nulls_at_most_nan(rows, schema, self.columns or schema.names)
        return (rows, [parsed.expression_of(conjunct) for conjunct in left],
                [name for conjunct in left for name in conjunct.columns()])
