# Skipping the rows that a filter rules out

## The problem

A model that tried 0.6 as a new user took 16 ms for one hour of 8 million rows in time order, against 20 ms for a sum of them all, and
3.1 ms in DuckDB. Every group was read, if only by a server. A skipped group that held a match would be a wrong answer, so the question was
where bounds can live without ever being stale, while libraries of 0.6 still append to the same frames.

## Where the bounds live

Only the last was built. The others were turned down on paper.

| Option | Verdict |
|---|---|
| In each group | The servers would still be asked about every group. |
| In the header | It is rewritten by each small append, and 0.6 would take the bounds for a row group. |
| An object for each column and page | A query reads only the columns that it tests. But after a crash, 0.6 may reuse the numbers of a lost append's groups and leave their bounds in place. That needs a token in the page, or a heap format that 0.6 refuses, and more objects to free. |
| **After the row numbers, in the index page** | Every release reads only a page's start, and rewrites the whole page before a header counts a new group. So 0.6 erases just the bounds that it would make wrong. There is no new object, write, format or order of saving. |

The price is that a query reads all columns' bounds. So a zone has as many groups as the frame has columns, which keeps a page to 24 KiB
for 32 MiB of rows. That is about 20,000 rows a zone in the benchmark's frame. A frame of 1 TB has 750 MB of pages, which every
filter reads: a second level is not built. Nor is any way to give old rows bounds, short of appending them to a new frame.

## What is compared

Each value has an int64 rank. The filters' own instructions run on ranges of ranks, so decimals, times and mixed numbers are tested as
they were compiled, and there is no second set of rules for types. An instruction that is not understood gives the whole range.

| Case | Rule |
|---|---|
| Nulls | A range covers the other values, and a null is always possible. So `is_null` skips nothing. |
| -0.0 | It has the rank of 0.0. |
| NaN | It is stored as null. If one were not, its zone would be unknown. |
| Strings | The rank is the first 8 bytes, so a tie decides nothing. URLs gain nothing. |
| The tail, and the copies that a drop makes | They are always read. |
| A lost index page | Its groups are read. |
| An overflow in a skipped row | It no longer throws, even if its filter comes first. |

## Figures

`tests/python/run build/bin benchmark`, on 20 cores with three servers on loopback. Each is the median of 51 different hours of 3,600 rows, none
resident, from 8 million rows of five columns. There were three alternating runs, and the answers agreed.

| One hour's rows | ms |
|---|---|
| C++ | 0.47–0.58 |
| Python | 0.78–1.09 |
| DuckDB, on its own table in RAM | 1.65–1.73 |
| Polars, on the frame | 3.40–3.65 |
| DuckDB, on the frame | 3.89–4.54 |

A filtered sum that can skip nothing took 5.7 to 7.7 ms in C++. The code from before was not timed beside these, nor was the cost to appends.

The aim was DuckDB's own time from all four, and the last two miss it. On a busy machine, DuckDB took 4.0 to 7.3 ms for a pyarrow dataset in RAM that
held only that hour, against 0.9 to 1.8 for its own table, so its way into Python costs more than the whole aim. Polars took 1.3 to 8.5 ms for that
dataset, and `lazy()` runs one such scan to learn the filter. `trips.filter(...)` avoids both.

## Checks

`skipping_test` compares 1,000 random filters with the same conditions as computed columns. It fails if a tie of string ranks decides, or if -0.0 has a rank of its own.
A program on the real 0.6.0 library and this one also took turns to append to one frame, seven times and to 5 million rows. Ranges all through it were right after each. That was done once, and is no test.
