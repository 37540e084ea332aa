# Agents: from a fifth of the speed of RAM to 62%

The target is an analysis of far data at 80% of its speed with everything resident. It stands at 62%.
Figures are from `farheap-bench dataframe`, on 16 of 32 vCPUs of AMD EPYC, a shared virtual machine
whose other cores were busy. They are single runs, and repeats differ by tens of percent.

## One operation, on both sides

A query is a plan: a typed straight-line program, filters, and a reduction. The same evaluator runs it
on a server and on the client's resident objects. A reducer's state is rows, so merging partial
results is the same group-by again. Vectors and maps differ only in how an object becomes columns.

The client cannot know how much a plan will reduce its input. It has no statistics, and sorted data
defeats a sample. So it tries: a small call first, then larger ones, and it changes to fetching when
replies are half the size of their input. An agent whose result is full declines its other objects,
and the client fetches those. That bounds replies whatever the data.

## What was slow

| Change | Far | Resident | Ratio |
|---|---|---|---|
| First version (e8a82e9) | 3.70 s | 0.84 s | 0.23 |
| Use both copies, prefetch a stored object's pieces, and two fixes below (8fb8b83) | 1.31 s | 0.90 s | 0.69 |
| Faster sort and group-by (4461df1), and a cap of 128 MiB in place of 256 | 1.37 s | 0.57 s | 0.41 |
| Clear the vector registers after a checksum (8e3645a) | 0.97 s | 0.61 s | 0.63 |
| Overlap the servers' work with the client's (38303a9), on a quieter machine | 0.71 s | 0.44 s | 0.62 |

All have 1,600 MiB of data. The 0.69 was partly false: a slow sort was in both times.

- **At first agents were slower than fetching** on most questions. A heap reads from four servers, so
  four cores did the work of the client's eight. Calls now go to whichever copy is less busy.
- **Top-k moved 285 MiB.** Each request ranked its first groups from nothing, and replied with k whole
  rows. Calls now carry the client's present threshold, and it moves 4 MiB.
- **A group-by of 265 keys was declined** as too large, because its hash table's empty slots counted.
- **The same code ran half as fast on a server.** The gap to RAM should have been a constant for each
  object, but it grew with the query's arithmetic. I suspected uneven servers and shared cores. The
  cause was ISA-L's AVX-512 checksum, which returns without `vzeroupper`. In a loop with no pool, a
  group-by took 9 ns a row alone, 24 after a checksum, and 9 to 10 with the registers cleared.
- **Sorting spent its time on ties**, comparing whole rows. A radix sort of one key at a time halved
  it (3ea2a16).
- **Building the kernels for AVX2 gained about a tenth**, which was within the noise, so I left it.

## What remains

A resident query touches only its own columns, a sixth of a group or less. A server copies the whole
object out of its 2 KiB pieces, verifies its checksum and looks for reads. That adds about 4 µs to a
group whose arithmetic takes 5 to 15. So the questions with the most arithmetic come nearest to RAM.

Sharing the work with the client's idle cores would not help, because sending an object costs a server
more than running the agent on it. Closing the gap needs a checksum for each column, and a store that
keeps 32 KiB in one piece, so that an agent can skip what it does not use. I built neither.

## Beside the main job

The first run beside the main job at 2 M/s collapsed: 1.54 M/s, with a median of 0.9 s. Writes were
being paced, so I concluded that agents' slices were starving the write stream, and rationed them.
That was hasty. The job had been over its budget in that run with no agent at all, and on a later
commit the collapse did not come back without rationing.

| While reads or writes keep coming | Cap | p99 alone | p99 beside agents | Agents read |
|---|---|---|---|---|
| No rationing | 128 MiB | 126 µs | 133 µs | 11.8 GB/s |
| No rationing | 256 MiB | 133 µs | 148 µs | 12.3 GB/s |
| A slice every 60 µs | 128 MiB | 129 µs | 128 µs | 4.1 GB/s |
| A slice every 250 µs (fe23a4b) | 256 MiB | 110 and 171 µs | 128 and 109 µs | 1.1 GB/s |

These are runs of 3 or 4 s. I kept 60 µs, since the one collapse suggests that unrationed agents can
tip over a pool that is already near its limit. That it prevents this is not shown.
