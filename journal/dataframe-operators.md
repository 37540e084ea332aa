# CSV, sort, group-by and join

The taxi analysis reduces nearly all of its input, so it said little about what a user does first.
`farheap-bench frame-operations` times every call beside pandas, and this is what it found. Figures
are single runs on a shared virtual machine (AMD EPYC, loopback) whose other cores were busy, so
bytes moved are more to be trusted than times. The table has 4 million rows: 519 MB as CSV.

## CSV

One thread split the text with libcsv, classified each cell, and stored it as text in the pool. A
second pass converted it. That took 6.1 s, as long as pandas.

**Every row must have a say in the types**, because `007` in the last row makes a column text, and by
then `1.50` must not have become `1.5`.

| Option | Cost |
|---|---|
| Store the cells, then convert (the first release) | Two passes always, and the text in the pool |
| Take the types from a sample | A late row fails the load, or is misread |
| **Convert on a guess while tallying, and read again if the tally disagrees** | Two passes only then. A stream that is not a file is still copied to the pool. |

**Threads need record boundaries.** With strict quoting, a line's end is a record's end when an even
number of quotes precede it, and counting those runs at the speed of memory. A misplaced quote spoils
later cuts, but errors are delivered in order, so its own comes first.

**libcsv or a splitter of our own.** libcsv copies each byte through a state machine and each cell
through a callback. That took about 3 ns a byte, nearly as much as the whole load now does on one core. The
splitter finds the marks in 64 bytes at once, and cells are views of the block. libcsv remains as the
reference in a test. I also ran 30,000 generated files through both readers. They differed in 98, all
of them malformed twice over, where the new one names the earlier fault.

The load then took 2.0 s on one core, and 0.4 s on eight (959a23d).

## The key table

Inserting took 80 ns a row in a large table, although the loop prefetched. It did not: GCC 12 takes a
function that only prefetches to have no effect, and had dropped the calls. Rows are now numbered by
hash alone, and compared with their keys afterwards, a column at a time.

## Bytes, not cycles

I expected a faster codec and key table to halve the sorts and joins. At full size they changed
nothing. A timeline of the profile showed two of eight cores busy, and the one thread that owns the
connections full. So the rest was about moving less.

| Cause | Call | Before | After |
|---|---|---|---|
| With many groups, agents gave up and whole row groups were fetched. Servers now copy out just the columns that are read (cceb524). | Group-by, received | 323 MiB | 58 MiB |
| Temporary containers are reused, so a query's groups landed on earlier erasures, and that path ignored `Access::kOnce`. Dead groups filled 300 of 360 MiB, and live ones went to the pool (1551941). | Join, sent | 319 MiB | 42 MiB |

The second showed only in a long run of different queries, and never in one query repeated. I first
blamed puts that wait for credit, which had the same fault but were rare (f62b61d).

## Wide sorts

A batch of 500 columns has a few hundred rows, and dealing it among 150 ranges gave each two or three.
Prefetching the cold ends of the columns gained nothing. These sort 80,000 rows in a budget of 512 MiB:

| Design | CPU, both sides | Time, on idle cores |
|---|---|---|
| Many small ranges, one to a thread | 2.8 s | 330 ms |
| Sort the keys, then gather a window of rows at a time (1d1158b) | 2.6 s | Not measured; 1,180 ms against 630 on busy cores |
| **A few large ranges, which the threads share a column at a time** (99825aa) | 2.2 s | 250 ms |

Gathering read the input once for each window, and had the servers encode every row again. The CPU
includes polling. Copying cells alone fell from 550 ms to 90. The last design waits at three barriers for
each range, so on busy cores it is no quicker than the first. With a budget of 8 GiB there is one
range, and it takes 140 ms.

## Shapes that the benchmarks lacked

I timed forty more calls beside pandas: tiny frames, 2,000 columns, 80 KB strings, Zipf keys, and
many-to-many joins. The worst gaps had little to do with the operators.

| Cause | Call | Before | After |
|---|---|---|---|
| Freed temporaries pushed the frame out of a budget three times its size (abe08bd) | Sort of 2 million rows, sent | 243 MiB | 0 |
| One thread claimed up to 2,048 groups, to keep requests large, even if they were resident (353990c) | Group-by of 5 strings | 18.6 ms | 4.3 ms |
| A left join partitioned both sides unless the right one fitted, and so did any join whose left side was small only after a filter (5404efa) | 1,000 rows to 2 million | 203 ms | 30 ms |
| Each request had a load for every column of the frame (353990c) | Sum of one column of 2,000 | 3.0 ms | 0.9 ms |

Smaller claims cost a group-by of a remote frame of 3,000 groups about 4 ms, in more requests: 15 ms
became 19. Aggregates and top-k, which leave the client nothing to do, keep the large ones.

Under pressure, taking mostly dead blocks first by probing the queues also stopped the traffic. But the
process still grew to its whole budget, so I did not keep it.

## What remains

- **A sort that outgrows the budget is bound by that one thread.** It sends its partitions and its
  result twice each, at about 1.5 GB/s. Keeping temporaries in one copy would halve that, but a failed
  server would then fail the query.
- **Wide tables** pay for each column of each group: 2,000 columns leave a group 32 rows. Joins and
  `distinct` still deal them out a few rows at a time.
- **Whatever stores a result pays to encode it**, where pandas only copies.
