# Joins that wait, large top-k, lists and overflow

Figures are CPU time of the client for 2 million resident rows of 10 columns on four threads, as the
best of two or three runs. The machine had several times more work than cores.

## Joins

`a.join(b).group_by(...)` stored 19 columns to read two. A join gives a `DataFrame`, so it could not
know what would be read.

| Option | Verdict |
|---|---|
| A list of columns as an argument | `select` on each side already does that, and people do not write it |
| Give a view, run again for each reader | Breaks programs that keep the result, and two runs differ in order |
| Store pairs of row numbers, and gather later | A random gather from far memory costs more than the join |
| **Fix the sides, and run at the first read** | Chosen |

Order is the trap. If one reader got column x from one run and another got y from a second, their rows
would not line up. So a partial run goes only to readers that cannot see order, and to a `select` on the
last handle, after which nothing can ask for the rest. Partial runs stop once together they would cost
as much as the whole. A root that is removed finishes the joins that read it first.

A self-join and group-by fell from 1,970 ms to 330. It then spent most of its time on one thread,
building the table. Sides of like size that fit in memory together are now dealt out among the threads
instead, which took 230 ms.

## The first rows of a join

`head(5)` stored the whole join, and one such call filled a pool. Stopping a run early would not do, since
the next run gives another order, and every reader must see the same rows. So the whole run may now come in
slices of the left side's row numbers, each appended to the result. `head(n)` joins the first n rows, then 16
times as many, and runs all the rest once a slice would pass a quarter. [Skipping](dataframe-skipping.md) finds a slice's groups.

In `pool_limit_test`, the first 50 rows of a join of 59,000 fit in 256 KiB of the pool, where the whole is refused.
Each slice reads all of the right side, and spills it if one slice of the left is too large to hold. A side that is itself a join is
still stored whole. No other design was built.

## A limit on a query's room

`QueryOptions::pool_bytes` counts every group that a query stores, spills included, and gives nothing back when a partition is freed.
The default was the hard part, and these were weighed on paper:

| Default | Verdict |
|---|---|
| A share of the pool's free room | The best, but a client is never told that. It needs a new message, which servers of 0.6 cannot answer. |
| Stop when a grant says `is_short` | That is also true of a roomy pool with many owners, so sound queries would fail. |
| A fixed size | Too large for a small pool, and too small for a sort of a large frame. |
| **Stop a join past 256 MiB that has 8 times its sides' rows** | Only a join can outgrow its input without bound. A lookup join never meets it. |

At first a limit also counted as a failure of the join when `remove_root` of a side ran it. The side was then gone, and no higher limit could
bring the rows back, where 0.6 had kept them. Now the removal throws. Running the join with no limit would have let a removal fill the pool.

So by default a sort of a frame that takes half of the pool can still fill it. The first test of the default filled its pool of 750 MiB too:
8 times the rows of both sides is 32 times the bytes of a self-join's frame, and twice that in two copies.

## Top-k

Each thread kept its own k rows, and sorted them again whenever they doubled. If they outgrew memory,
all that was dropped for a full sort and a copy. Above 2,000 rows, where the two methods meet, a sample
now picks a bound on the first key, which is an ordinary filter that servers can run.

| k | Before | After | A full sort |
|---|---|---|---|
| 10,000 | 88 ms | 46 | 950 |
| 100,000 | 595 | 106 | |
| 1,000,000 | 2,300 | 856 | |

URLs all have the same seven-byte prefix, so every row was a contender. Comparing with the worst string
kept took the top 100 from 170 ms to 43.

## Lists

A chain of 190 `||` over strings took 1,420 ms, the worst gap to pandas that I found. Such a chain now
becomes `is_in`, a hash look-up: 50 ms, and 24 ms for integers where it was 227.

## Overflow

Integers wrapped, as in pandas, so a sum could be wrong in silence. A null would be skipped by the next
aggregate, which is as silent, so overflow throws. The check is one vector pass over the magnitudes,
and looks at single rows only if those allow an overflow. The flag is in the instruction, so `wrapping()`
needs no operations of its own.

## Wide sorts: a miss

A sort of 500 columns costs four times a copy of the frame, because rows are encoded for their range
and again for the result, 65 at a time. A quarter of it was choosing decimal places and a common step for
each such run. Testing all the powers at once, and a gcd with no branch, took 2,030 ms to 1,550 in one pair of
runs, but the old code had also run in 1,590. Groups with more rows would need a new format.
