# Agents: how near to the speed of RAM

The target is an analysis of far data at 80% of its speed with everything resident. [The manual](figures/calls.md#dataframe)
has where it stands.
Figures are from `farheap-bench dataframe`, on 16 of 32 vCPUs of AMD EPYC, a shared virtual machine.
They are single runs unless stated, and repeats differ by tens of percent.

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

## Reading only the columns

At that point a resident query touched only its own columns, a sixth of a group or less. A server
copied the whole object out of its 2 KiB pieces and verified its checksum, about 4 µs for a group.

| Way to verify less | Against it |
|---|---|
| Verify in place, with no copy | It still reads all 32 KiB from memory. |
| Checksums in the group's directory | The first release could not read such a group, and another object's sound bytes would pass. |
| **Checksums after the last column, tied to the object's** | The server must reach the end of the chain. |

The first release ignores bytes after the last column, so each version reads the other's frames. The
tie uses the linearity of a CRC. The trailer has the CRC of the columns, and joining that to those of
the head and the trailer must give the checksum that the owner stored. So the directory is verified,
key and heap included, without touching a column. On any mismatch the server verifies the whole
object, and only that can declare it corrupt. A group with no trailer takes the same path.

## Faster on both sides, and no nearer

These are at full size (241 million trips), with the other cores idle, on a processor with AVX2 but
not AVX-512. The host differs from row to row, except in the first and last, and the second and third.

| Change | Far | Resident | Ratio |
|---|---|---|---|
| The first release (c35d229) | 3.78 s | 2.03 s | 0.54 |
| Column checksums, wide vectors, prefetch on both sides, unordered scans (271bedc) | 2.39 s | 1.61 s | 0.70 |
| Large pieces in the store (e584d35) | 1.88 s | 1.33 s | 0.73 |
| Larger calls, shared pieces for rows in no order (e709b88) | 1.88 s | 1.48 s | 0.78 |
| Clock parts that suit AVX2, XXH3 for columns (1be8d96; median of three) | 1.60 s | 1.09 s | 0.65 |

The middle rows' times are sums of the questions' medians. Far data is now analysed faster than
resident data was. But the ratio measures a fixed cost for each object against the arithmetic, so
every gain in the arithmetic lowers it. The 0.78 was partly false, like the 0.69 above: my way of
finding the hour of a time was fast only with AVX-512, and took a sixth of the servers' time there.

- **All eight servers do work.** A heap reads from four, but agents use both copies. In a profile the
  busiest had 12% more samples than the idlest.
- **Guessing the next group's offsets from the last group's** missed whenever their sizes differed.
  Each group's own directory is now read one object ahead. Resident scans do the same.
- **Aiming groups at 63/64 of 32 KiB**, so that each is one piece on the server (95c954b), failed. A
  column's width flips from group to group, and sizes ranged from 28 to 32 KB. Most groups are four or
  five pieces, which is still better than 17.
- **A pipeline with one look-up step for each object** was slower than looking up 32 at once, because
  the later links of a chain still missed one at a time: 1.1 µs a group, against 0.4.
- **XXH3 in place of a CRC for each column.** The CRC was 9% of the servers' time on that processor.
  I expected to win most of it back, but the gap to RAM did not visibly change.
- **Letting the client's idle cores help**, by sending them columns, was not built. By estimate it
  gains a tenth on two questions, and moves a hundred times the bytes.

## The cost of each group

Each of the six scans then took 2 to 4 µs a group longer than in RAM, whatever it computed. Groups four
times as large would divide most of that by four. But a slice would then keep a read waiting for up to
40 µs, and objects over 32 KiB take a slower path in the client. So the costs were removed one by one.

| Cost | Change |
|---|---|
| A group of 28 to 32 KB was a chain of five pieces | Encode too many rows, and cut the rest off each column's bytes, so that it fills one piece (01b65ac) |
| A request costs a server as much as ten groups | Up to 512 keys in each. It waits in the client until a server has room, so a slow one gets fewer (84bcf7d). |
| Top-k verified every column of a group with a contender | Rank the keys alone, and then gather the winners (16b93e9) |
| Looking for reads after every group | Every 60 µs, once reads and writes have stopped (8fb7e25) |
| Look-ups | A pipeline was tried again (7ce33f4), and lost again: each prefetch that misses the TLB stalls in turn. |

The first three brought a trial run on the AVX2 processor to about 0.75. Their separate figures were
not kept. What follows is from a processor with AVX-512.

**Prefetching the next group did little.** The checksum ran at 13 GB/s on a server, and at 50 from the
cache. A core has only a few dozen loads under way, and seems to drop the rest of a burst of 160. They
now go a few at a time, after each instruction of the plan (77d1184). These are milliseconds of CPU for a
pass over 1,600 MiB, on busy cores, from the quieter of two rounds:

| Prefetching | Servers | In RAM |
|---|---|---|
| None | 1,363 | 1,198 |
| All at once, one group ahead | 1,078 | 912 |
| The same, and a line of each page two groups ahead | 1,054 | 893 |
| **A few after each instruction** | 987 | 871 |

XXH3 with AVX-512 takes 63 ns for 4,600 bytes against 88 with AVX2. That is about 1% of a query, and not
worth another library to link.

**The servers finished together, and the query 3 to 30 ms later.** I had taken that tail for uneven
servers. But a thread that had more requests than it may have in flight reached its resident groups
only after the last. It now does them while it waits (3bb268c).

**A ratio above 1 was false too.** At full size it read 0.93 to 1.12, because the filter, join and sort
took 260 to 290 ms in RAM and 160 to 180 on far data. A freed temporary's memory was reused only under
pressure, so with a huge budget every query touched fresh pages. Emptied blocks are now reused at once
(abe08bd). With prefetching for sparser selections, that step takes 131 ms in RAM, and the ratio fell to 0.85
in one run. On the AVX2 processor that had made 0.65, three runs made 0.76, 0.795 and 0.83 (4cc6cde).

What remains is about 0.5 µs a group: the look-up, the checksums, and a millisecond before a query's first
request.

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
