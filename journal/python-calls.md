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
