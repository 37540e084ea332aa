# The Python package

## The problem

A model that tried 0.6 as a new user could not reach a frame from Python without writing a binding. Frames then refused Polars' strings, decimals, durations and nanosecond times. DuckDB, Polars and pyarrow already have SQL, windows and Parquet, so the package only connects to them.

The versions were Python 3.12, pyarrow 25, DuckDB 1.5.1 and Polars 1.44. This is the first design. Its [exits](python-exits.md), [values](python-values.md), [filters](python-filters.md) and [calls](python-calls.md) have changed since.

## Getting their filters

| Option | Result |
|---|---|
| `__arrow_c_stream__` alone | DuckDB passed neither columns nor a filter. Everything crosses the network. |
| A subclass of `pyarrow.dataset.Dataset` | DuckDB and Polars both call its `scanner` with columns and a filter. But it has no native object inside, which pyarrow's own calls assume. |
| A subclass of a real, empty dataset | Not built. Those calls would see no rows, which is a wrong answer. |
| **A plain class whose `__class__` is a `Dataset`** | DuckDB's test passes, and pyarrow's native type checks refuse it. |
| Polars' `register_io_source` | It gives the whole predicate, decimals included, as JSON of no fixed form. That is a second translator. `scan_pyarrow_dataset` needs none. |

pyarrow has no public way to walk an expression. Its text is ambiguous, so the package reads its serialized form: an Arrow file whose metadata lists the tree. DuckDB does not test a filter again once it has handed it over. So a part that is not understood, or that the frame refuses, makes pyarrow apply the whole filter to what comes back.

The first test expected DuckDB to hand over `is null`. It does not, nor a bare bool column, and Polars keeps its tests of decimals. The tests count received bytes: under a tenth of the frame for each of 14 filters, and under a fifth for one column of eight. With a budget of 8 MiB, one hour's rows once moved a sixth: a reply may then have only 32 KiB, and a server declines the rest of a request once one whole group has matched. The tests therefore use a larger budget.

### Their filters are not exact

A second model compared some 900 filters with the same engines' answers for a plain table. Each fault below also shows with pyarrow's own datasets, and is in the engine's translation.

| Filter | Wrong answer | Rule |
|---|---|---|
| Polars' `~is_in`, and `< NaN` | Null rows kept, and every row dropped | `lazy()` is now a `register_io_source`. It gets pyarrow's form of the filter from an empty dataset, narrows the rows by that, and then applies Polars' own. |
| Polars' `is_in([0.0, None])` | -0.0 dropped | A list of floats narrows nothing. |
| DuckDB's join on nanosecond times | Rows dropped, since the list of keys is rounded to microseconds | Nor does a list of nanoseconds. DuckDB tests every list again. |

Translating `is_in` with Polars' nulls would not do: with and without `nulls_equal`, it arrives as the same expression.

A private call of Polars lets a pyarrow scan say that it has not filtered its rows, which needs no empty dataset. Polars ignores that once it has handed over a filter. It is in "Try telling Polars that a pyarrow scan has not filtered its rows", and "Gather batches for Polars' filters" removes it.

Filtering each batch of 1,024 rows made six filtered sums of 4 million rows take 3.0 s, against 0.18 s before. With batches gathered up to 4 MiB they take 0.14 to 0.22 s, against 0.24 to 0.33 s, in three alternating runs on a busy machine.

## What goes in

| Input | What was stored | Rule |
|---|---|---|
| A later batch with other columns | Its bytes, misread: 2.25 became 22.5, since pyarrow's reader checks nothing | It is refused. |
| Times with a zone | UTC with no zone, which DuckDB compares with `now()` as local time | They are refused unless asked for. Keeping the zone needs a place in `Field`, in the header and in every operation's result, and is not built. |
| pandas' periods, and other extension types | Their stored integers or bytes | They are refused. |
| A dict's lists of times | Rounded to microseconds, or to days after a first date | Their type is chosen from all of the values. |
| A generator's batches | Made on another thread, without the caller's `decimal` context or SQLite cursor | It runs on the caller's. Ctrl-C then waits out a pool that does not answer. |
| `update` from a generator that reads the map, flushes or fails | Up to 4,095 earlier entries were not yet there | Those calls apply the waiting batch first. |

## A stream from a scan

A scan pushes rows, and an Arrow reader pulls them. Running the scan a window at a time would lose what it has learnt about the servers, and cannot work on a map. So it runs on a thread.

These are medians for 8 million rows, in three runs alternating with C++, which took 79 to 92 ms.

| Design | ms | Against C++ |
|---|---|---|
| A queue of one batch, and a new thread for each `get_next` so that Ctrl-C can leave it | 653–698 | 7.3–7.7 |
| **A queue with a quarter of the query's memory, and a poll for signals on the reader's thread** | 85–105 | 1.05–1.19 |

The wrong guess was that batches are megabytes. Sixteen threads sharing 16 MiB each make batches of one row group, so a thread's start and two wake-ups were paid thousands of times. The two changes were not timed apart. The first design is in "Add the Python package", and "Queue a stream's batches, and poll for Ctrl-C on the reader's thread" removes it.

A batch of 1,000 lookups took 0.81 to 1.12 times as long as in C++ when far. When local it took 0.70 to 1.58 times, at under 0.11 ms. C++'s `get_many` makes a string for each value, where the package fills one buffer.

## Ctrl-C

Python runs signal handlers only on its main thread, and the runtime's waits cannot be interrupted. So a long call of that thread runs on another, while the main one checks every 50 ms. It then asks the query to stop, waits half a second, and leaves the call to end by itself. Such a call owns all that it uses. Lookups stay on the caller's thread, since starting one costs about as much as a miss.

The library's part is `QueryOptions::stop`, which is checked for each object read, reply taken and group stored. A deferred join obeys the reader that runs it, and the next reader starts it again.

## Exits

| Hazard | Rule |
|---|---|
| A forked `multiprocessing` worker ends in `os._exit`, so nothing flushes a heap in a global | A finalizer of `multiprocessing` closes it. |
| An exiting interpreter unwinds a daemon thread as it takes the GIL back, through a destructor | That thread sleeps for ever, as it does from Python 3.14. |
| A reader outlives every handle of its heap | The stream shares the heap. |
| A forked child releases a stream whose thread it lacks | It leaves the stream's memory alone. |

## New column types

| Option | Servers of 0.6 | Cost |
|---|---|---|
| New values of `ColumnType` | They refuse such plans and row groups, so those must be fetched, by a rule for each server's release. | Every kernel and codec learns them. |
| **Logical types over int64 and strings** | They see only what they know. | One file compiles their operations. |

Only the frame's header names a logical type, with a code that a library of 0.6 refuses, so none can take cents for dollars. The package's tests of frames, maps and caches pass against a pool of real 0.6.0 programs. A frame with no such column keeps its bytes.

A decimal has 64 bits, not 128. That holds 18 digits, and a value or a sum beyond it throws. It goes out with a precision of 38, which is Polars' default and that of DuckDB's sums.

Programs have no integer division. A floating-point quotient is wrong above 2⁵³, which is every nanosecond time after April 1970. So the remainder of a first guess is divided again, which is exact. Comparing two scales uses that too, because making the coarser one finer would overflow for `at < "9999-01-01"`.

`import_arrow` first marked binary as a logical type. That broke a round trip of 0.6, since `export_arrow` gives one frame's strings as text or binary by what each batch holds. Only streams keep the mark.

## Against C++, as released

`tests/python/run build/bin benchmark` gave these medians in three alternating runs, on 20 cores with three servers on loopback and a budget of 64 MiB.

| Work | Python, ms | C++, ms |
|---|---|---|
| Scanning 8 million rows of five columns | 80–102 | 67–82 |
| A filtered sum of them | 6.7–8.1 | 5.7–7.7 |
| One hour's rows of them | 0.8–1.1 | 0.5–0.6 |
| `get_many` of 1,000 far values of 100 bytes | 0.52–0.70 | 0.51–0.67 |
| The same, all local | 0.06–0.09 | 0.06–0.09 |

That hour takes 3.9–4.5 ms through DuckDB and 3.4–3.7 through Polars. DuckDB takes 1.7 on a table of its own.
