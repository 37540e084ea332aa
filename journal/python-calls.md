# Python's calls

Each call should be one step, whatever Ctrl-C, its own iterator or another thread does, and should hold a bounded number of bytes.

## Appends from an iterator

0.7 ran the append on the caller's thread, and pyarrow called the iterator from beneath it. That aborted at an exit, could not be interrupted in an outage, and read ahead of buffers that the iterator used again.

| Option | Result |
|---|---|
| Call the iterator from the extension | Not built. It cures the abort, but Ctrl-C still waits out the pool, and the append may then commit. |
| Copy each batch in Python | Not built. pyarrow copies whole buffers for a slice, or else leaves dictionaries shared. |
| **A loop in Python hands batches to an append on its own thread** | Every wait can be interrupted. A thread knows its own open appends, so it refuses to change those frames. |

## Slices

A slice is measured before it is copied. The last slice's rows give only the first guess. A batch's slices are copied by whichever thread first needs them, and the reader copies those that are left before it asks for the next batch. Copying all of them on the reader's thread would be simpler, but would make a large table's import serial.

## Loops over a map

| Option | Result |
|---|---|
| One step of the C++ scan for each entry | Not built. Each step must release the GIL, which beside a busy thread costs Python's switch interval of 5 ms. |
| Read every entry again after any write | Not built. A loop that stores would miss on each far entry. |
| **Each write marks its key in a bitmap of each open loop** | Only marked entries are read again. With no loop open, a write tests an empty list. |

## One state for a query

| Option for Polars | Result |
|---|---|
| Fix the rows in `lazy()` | Not built. A `LazyFrame` that is kept would never see another append, and would keep dropped rows in the pool. |
| A function for the source's schema | It is called as each query is planned, but cannot tell a scan which query it belongs to. |
| **`pipe_with_schema`** | It is called for each use, on the thread that plans the query, before any scan. The sources that a thread plans until one of them is read share one state of each frame. |

**DuckDB's case is open.** Three tries to show it failed, since 1.5.1 merged the scans of one object into one. Two views of a frame are scanned apart. Its scanner gets columns and a filter, and nothing that names the query. The schema is asked for when a relation is made and again by each scan, so that marks no query's start. Sharing the state of any scan that is still open would hide a program's own appends from its next query, while a result is half read or other threads' queries overlap. That is a worse fault.

## What it costs

These are milliseconds, for 0.7 and for the new package, in three alternating runs. Each figure is the best of 3 calls on large inputs, or of 200 to 500 on small ones, and the range is over the runs. The client and three servers shared four cores of a machine whose load was about 100, so only differences of half or more mean much. A table has two integers, a float and a short string. A map has values of 50 bytes. The budget was 256 MiB.

| Call | Small, before | After | Large, before | After |
|---|---|---|---|---|
| `append` from pyarrow, 10 rows or 2 million | 0.11–0.25 | 0.09–0.38 | 46–84 | 68–72 |
| From Polars | 0.15–0.24 | 0.16–0.26 | 39–74 | 36–66 |
| From pandas | 0.46–0.58 | 0.30–0.43 | 41–73 | 41–70 |
| From lists, 10 rows or 200,000 | 0.19–0.29 | 0.19–0.27 | 39–55 | 38–55 |
| From an iterator, in batches of up to 65,536 | 0.03–0.04 | **0.10–0.19** | 29–57 | **72–83** |
| From 2,000 batches of 100 | | | 41–69 | **86–117** |
| `to_pandas` | 0.36–0.40 | 0.45–0.52 | 42–72 | 52–68 |
| The same, with a null among integers | 0.36–0.41 | **0.68–0.70** | 43–86 | **85–159** |
| A filter through `lazy()` | 0.64–0.87 | 0.56–0.73 | 15–16 | 13–14 |
| `update`, 10 entries or 500,000 | 0.003–0.005 | 0.003–0.005 | 208–253 | 160–191 |
| `get_many` | 0.001–0.002 | 0.002 | 93–122 | 85–105 |
| A loop over `items()` | 0.08–0.13 | 0.06–0.12 | 248–687 | 202–324 |
| The same, storing each | 0.07–0.10 | 0.07–0.09 | 553–879 | 560–934 |

An append from an iterator took about twice as long, and [with small batches no longer does](#copying-small-batches-on-the-callers-thread). `to_pandas` converts a column with a null twice.

Appending 320 rows of 1 MiB on a budget of 32 MiB added 65 MiB to the process on four cores, and 81 on 32. It now adds 52 and 58, in one run each. That is still over the budget, and what holds the rest was not found.

## Copying small batches on the caller's thread

Each batch cost two wake-ups, since the iterator waited while the append's thread copied it. Now the caller copies a batch that fits in one slice, into a queue that holds one slice's bytes, and goes on.
A larger batch is still lent, so that several threads copy it. So is one that cannot be imported: the append then meets the same fault, and fails as before. The caller gives up the GIL once for each copy, as it did for each wait.

These are milliseconds, in six alternating runs on four crowded cores, each the best of 5 calls, or of 200 for the last row.

| | Called from beneath the append, as in 0.7 | Each batch lent | Small batches copied |
|---|---|---|---|
| 2,000 batches of 100 rows | 35, 60, 64, 33, 52, 31 | 109, 78, 74, 91, 111, 79 | **36, 58, 29, 28, 29, 32** |
| 31 of 65,536 | 119, 149, 175, 113, 96, 71 | 181, 140, 135, 124, 116, 145 | 160, 168, 156, 117, 119, 138 |
| One of 10 | 0.03 to 0.05 | 0.10 to 0.34 | 0.11 to 0.42 |

Large batches gained nothing that shows. Each must be copied before the next is asked for, which 0.7 wrongly did not wait for. A lone batch still pays for starting the append's thread.
