# The engines' filters

## The problem

0.7 read both engines' filters in pyarrow's form, and distrusted a few kinds of list. Each new test found another translation that was not exact. The new seeded comparison fails 60 of its 2,000 queries on 0.7.

## Polars

[The first design](python.md#getting-their-filters) avoided Polars' JSON, as a second translator with no fixed form. That was the wrong guess. Polars applies its filter again, so a form that is not recognised costs only speed, while a wrong translation drops rows. The package now matches a short list of forms, and compares a column only with a constant of the same type. Long lists, durations, decimals, floats and nanoseconds now reach the servers too.

## DuckDB

DuckDB gives only pyarrow's form, and mixes filters that it relies on with hints that it tests again. These rules come from its source, and from a scanner that printed its arguments.

| It sends | Which is | The package |
|---|---|---|
| A comparison with a constant | Relied on | Applies it |
| A list, or an `or` | A hint | Applies it, unless it has a list of floats, nanoseconds, durations, or times in the years 1 and 9999, which stand for the infinities |
| A bare `is_null` | Half of a hint for the top rows | Leaves it out before 1.6. Its newer source sends no such half. |
| `true` | `x <= 'nan'`, without the column | Drops the rows whose floats are null. If the columns of floats that it reads disagree in some row, it raises. |
| Nothing | A test of a duration, or `is null` | Can push nothing |

Leaving out every hint would be simpler, but lists and joins would then fetch the whole frame.

## What was run

| Version | Result |
|---|---|
| DuckDB 1.5.1 | 15,000 seeds agree with its own table. |
| 1.3.2 and 1.4.4 | Some differ. Each of the ten in 2,500 seeds on 1.4.4 joins blobs by `<`, which that version gets wrong on its own table: 8,100 pairs for 9,000. |
| 1.2.2 | The fixed cases agree. It cannot print the random test's constants. |
| 1.1.3 | `x < 'nan'` gives no rows. It is refused. |
| Polars 1.44 | 10,000 seeds agree, on both of its engines. |
| 1.32.3, 1.33.1, 1.34.0 and 1.36.1 | 1,000 seeds agree. The last two fetch all rows for a test of nanoseconds. |
| 1.39.3 | One query panics inside Polars, as it applies the predicate that it gave. |

Polars before 1.33 is refused, since [one state for a query](python-calls.md#one-state-for-a-query) needs `pipe_with_schema`.

Two leads were not the package's. DuckDB's "Unimplemented type for mark join" comes on its own tables of intervals too. A panic of Polars in `filter.head.filter` did not come again, though a sixth of the seeds have that shape.
