# Python's values

## The problem

pyarrow's conversions make values fit in silence, and 0.7 checked only lists of times. The rule is now that a value is stored exactly, or refused by its column's name. One function, `as_column`, takes every column of a dict or of pandas, and every constant.

| A column that is | Goes through |
|---|---|
| pandas', but not of objects | pyarrow, with NaN as the missing value |
| Anything else with an Arrow interface | That interface |
| numpy's numbers and times | pyarrow, unless the unit is a multiple |
| Objects, numpy's strings, or a list | A check of all its types, and then pyarrow |

Looking for siblings found more. Tests show that 0.7 cut numpy's strings at a NUL, let `[time, 5]` and `["a", b"b"]` in, and rounded `np.int64(2**53 + 1)` in a map of floats. A `bytes` map took a numpy number's raw memory.

## NaN

| Option | Result |
|---|---|
| Store it | Not built. Bounds, keys, sorts and the servers' kernels all take a frame to have none, and 0.7's servers must go on answering. |
| A warning | The value still changes. |
| **Refuse it, unless `nan_as_null=True`** | As `drop_time_zones` does for zones. It breaks programs that relied on the change. |

Rows from pandas need no option. There NaN is the missing value, and `to_pandas` gives it back. C++ keeps its rule that NaN is null.

## Indexes

A named index is always a column. An unnamed one of integers may be IDs or only the row numbers that a filter has left, and nothing tells which. Always leaving it out would lose what 0.7 stored. Always storing it made each filtered table a `TypeMismatch`. So a new frame stores it as before, and a frame that lacks that column takes the rows without it.

pyarrow keeps a `RangeIndex` only as a note in the schema. The note could be turned into a column, but a sort of the table leaves it in place and untrue. So such rows are refused.

## `to_pandas`

pyarrow's `types_mapper` goes by type, and would have made every column of integers `Int64`. Only those with a null are, since only they were floats.
