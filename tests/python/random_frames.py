"""Seeded random tables of every type that a frame takes."""

import random
from collections.abc import Callable
from decimal import Decimal
from typing import Any

import pyarrow as pa

Make = Callable[[random.Random], Any]


def integer(low: int, high: int) -> Make:
    return lambda rng: rng.choice(
        [low, high, rng.randint(low, high), max(low, rng.randint(-3, 3)), rng.randint(0, 100)])


def signed(bits: int) -> Make:
    return integer(-2**(bits - 1), 2**(bits - 1) - 1)


def decimal(digits: int, scale: int) -> Make:
    most = min(10**digits, 2**63) - 1
    return lambda rng: Decimal(integer(-most, most)(rng)).scaleb(-scale)


def real(rng: random.Random) -> float:
    return rng.choice([float("inf"), 5e-324, rng.uniform(-1e300, 1e300), rng.randint(0, 999) / 100])


def text(rng: random.Random) -> str:
    return "".join(rng.choices("ab\0é😀 ", k=rng.choice([0, 1, 3, 12, 13, 40])))


def binary(rng: random.Random) -> bytes:
    return rng.randbytes(rng.choice([0, 1, 12, 13, 40]))


# What goes in, what comes out, and how to make a value.
TYPES: list[tuple[pa.DataType, pa.DataType, Make]] = [
    (pa.int8(), pa.int64(), signed(8)),
    (pa.int16(), pa.int64(), signed(16)),
    (pa.int32(), pa.int64(), signed(32)),
    (pa.int64(), pa.int64(), signed(64)),
    (pa.uint8(), pa.int64(), integer(0, 2**8 - 1)),
    (pa.uint16(), pa.int64(), integer(0, 2**16 - 1)),
    (pa.uint32(), pa.int64(), integer(0, 2**32 - 1)),
    (pa.uint64(), pa.int64(), integer(0, 2**63 - 1)),
    (pa.float32(), pa.float64(), lambda rng: rng.uniform(-1e30, 1e30)),
    (pa.float64(), pa.float64(), real),
    (pa.bool_(), pa.bool_(), lambda rng: rng.random() < 0.5),
    (pa.string(), pa.large_string(), text),
    (pa.large_string(), pa.large_string(), text),
    (pa.string_view(), pa.large_string(), text),
    (pa.dictionary(pa.int32(), pa.string()), pa.large_string(), text),
    (pa.binary(), pa.large_binary(), binary),
    (pa.large_binary(), pa.large_binary(), binary),
    (pa.binary_view(), pa.large_binary(), binary),
    (pa.decimal32(9, 2), pa.decimal128(38, 2), decimal(9, 2)),
    (pa.decimal64(18, 18), pa.decimal128(38, 18), decimal(18, 18)),
    (pa.decimal128(12, 2), pa.decimal128(38, 2), decimal(12, 2)),
    (pa.decimal128(38, 0), pa.decimal128(38, 0), decimal(38, 0)),
    (pa.decimal256(50, 4), pa.decimal128(38, 4), decimal(50, 4)),
    (pa.date32(), pa.timestamp("us"), signed(20)),
    (pa.timestamp("s"), pa.timestamp("us"), signed(36)),
    (pa.timestamp("ms"), pa.timestamp("us"), signed(46)),
    (pa.timestamp("us", "UTC"), pa.timestamp("us"), signed(56)),
    (pa.timestamp("ns"), pa.timestamp("ns"), signed(64)),
    (pa.duration("s"), pa.duration("s"), signed(50)),
    (pa.duration("ms"), pa.duration("ms"), signed(64)),
    (pa.duration("us"), pa.duration("us"), signed(64)),
    (pa.duration("ns"), pa.duration("ns"), signed(64)),
]


def random_table(seed: int) -> tuple[pa.Table, pa.Table]:
    """A table in uneven chunks, and what a frame gives back for it."""
    rng = random.Random(seed)
    rows = [0, 1, 300, 5000][seed % 4]
    given, expected = {}, {}
    for before, after, make in TYPES:
        nulls = rng.choice([0, 0, 0.2, 0.2, 1])
        values = [None if rng.random() < nulls else make(rng) for _ in range(rows)]
        column = pa.array(values, before)
        given[str(before)], expected[str(before)] = column, column.cast(after)
    table = pa.table(given)
    cuts = [0, *sorted(rng.randint(0, rows) for _ in range(3)), rows]
    chunks = [table.slice(begin, end - begin) for begin, end in zip(cuts, cuts[1:])]
    return pa.concat_tables(chunks), pa.table(expected)
