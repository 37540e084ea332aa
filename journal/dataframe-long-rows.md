# Long rows

Figures are single runs on a machine with several times more work than cores, so bytes mean more than
times.

## The problem

Every size in a query assumed row groups of 32 KiB. With rows of 2 to 4 MiB under a cap of 64 MiB, a
sort allocated 47 MiB where it had reserved 11. The default budget shrank to make way, to 8 MiB, and the
next fetch blamed guards. `distinct` on 3,000 rows of 107 KB was killed even under 512 MiB.

| Cause | Change |
|---|---|
| Eleven threads, each with a row in three forms and up to 32 fetched ahead | Threads and prefetching follow the row's size |
| Each of 256 partitions kept room for the most text that it had ever held | Long rows bypass that buffer, and the partitions share one limit |
| A group-by spilled a state of one row, twelve levels deep | One row is never spilled |
| A sort's sample held whole rows, so it was tiny, and the fan-out was small | It holds the starts of the keys, and uses whole keys only after a split that failed to halve the rows |

## Knowing the size

The average from the header misses a few huge rows among millions. Finding the size during the scan is
too late, because every thread may meet one at once. So the header records the longest row, and which
columns made it long. Without the columns, grouping a table of documents by its short title would be
refused. A frame stored without the record falls back on its average.

## What I got wrong

I expected the accounting alone to fix it. With live memory at 85 MiB of the 128 reserved, the process
was still killed: the allocator's arenas, one for each thread, had grown to 180 MiB. Buffers of a
hundred different sizes leave as much in gaps as in use. A query of long rows now uses half of what it
reserves, has at most four threads, and trims the allocator at its end. The process then peaked at
413 MiB of 512.

## Result

| Under a cap of | Rows | Before | After |
|---|---|---|---|
| 64 MiB | 30 of up to 2 MiB | Not run | Sort, distinct and join answer, peaking at 50 MiB |
| 64 MiB | 30 of up to 4 MiB | "Guards pin the whole local budget", after 3 to 7 s | An error with the row's size, at once |
| 64 MiB | 3,000 of 107 KB | A sort failed after 13 s | 6.6 s |
| 512 MiB | The same | `distinct` was killed; sorts took 4.7 and 6.2 s | 2.3 s; 2.4 and 4.6 s |

Rows of 4 MiB stay out of reach under that cap. The budget is then under 30 MiB, an operator needs five
copies, and the runtime three more. Forcing the attempt only moved the error to the first fetch.

Sorting only keys and row numbers, and then gathering, would save the one write of the partitions, or a
third to a half of the traffic. I did not build it, because it does nothing for a key that is itself long.
