# The server's store

Figures are from `farheap-bench server-store`: one worker, 6.5 M objects with log-normal values of
mean 256 B (1.6 GiB), no network, on a shared virtual machine with 32 vCPUs of AMD EPYC. Other work
was running, and times moved by up to 50% between identical runs. Byte counts repeat exactly.

## The problem

Any worker must read any object with no lock, while others overwrite, erase, compact and grow the
index. No read may wait behind more than about 10 µs of that. Memory may cost 1.3 B for each byte of
value, which leaves 69 B an object after its key, and space freed by objects of one size must serve
any other.

## Immutable objects, not a sequence lock

Overwriting in place under a sequence lock looked cheapest, since nearly all of the main job's writes
keep their size. It was dropped before it was built. A reader would have to copy every value before
trusting it, agents included. A 64 MiB read could retry for ever. And the copy is a data race, so
ThreadSanitizer would have to be switched off where it is needed most.

So an overwrite makes a new object and swaps one word of the index. The old one is freed when every
worker has passed a quiet point, which on a one-worker server is the end of the same batch. Freed slots
are reused newest first. The price is that a worker which loses its core holds back everyone's frees.

## Size classes against compacted segments

Both were built behind one interface, with the same index and the same code for moving an object.
The segments are commit `4f65633`.

- **Size classes.** A 64 KiB page holds slots of one size. A hole fits the next object of its class.
  To give a page back, its objects move into the holes of other pages.
- **Segments.** Objects are appended to a log of 64 KiB segments, and the emptiest of 32 samples is
  copied to the head when garbage passes a limit. A second version keeps 64 freed slots of each size
  for reuse, which stands in for the in-place update that such stores usually have.

Bytes moved by compaction for each byte written:

| Phase | Size classes | Plain segments, 9% garbage | Segments with reuse, 9% | Segments with reuse, 1.6% |
|---|---|---|---|---|
| Load | 0.02 | 0.14 | 0.03 | 0.74 |
| Overwrite, same size | 0 | 4.7 | 0 | 0 |
| Overwrite, new size | 0.001 | 4.8 | 0.02 | 0.04 |
| Nine in ten freed, and refilled with 4 KiB values | 0.72 | 2.8 | 1.0 | 6.1 |
| Memory for each byte of value, after the load | 1.22 | 1.32 | 1.32 | 1.22 |

Nanoseconds a write, in three alternating runs. The other two variants ran once, on busier cores.

| Phase | Size classes | Segments with reuse, 9% | Plain | With reuse, 1.6% |
|---|---|---|---|---|
| Overwrite, same size | 217, 325, 298 | 215, 274, 209 | 3,506 | 434 |
| Overwrite, new size | 243, 340, 374 | 255, 253, 242 | 2,336 | 385 |
| Freed and refilled | 845, 1,173, 1,087 | 986, 784, 1,032 | 2,752 | 3,679 |

Plain segments cannot do the main job: 500 k writes a second would take more than the whole core. The
surprise was how much the small reuse lists win back. With them, segments are as fast as size classes
and perhaps a fifth faster, since a reused slot touches no page descriptor. But they need 8% more
memory, which is over the budget, and at equal memory they copy 8.5 times as much when sizes drift.

The reason is in what one copy buys. Emptying a page of a size class fills holes, so it frees the whole
page however full it was: at most one byte moved for each byte gained. Emptying a segment that is 98%
full gains 2%. Size classes stay. Their cost is a part-filled page for each of 100 classes, about 6 MiB
a worker.

## Large objects are chains

Classes beyond 2 KiB either waste more than 3% or need larger pages, and then space freed by small
objects does not serve large ones. A larger value is a chain instead: a few pieces that share pages, then
whole pages. There is one pool of pages and nothing to rebalance.

That made a flat 48 B of footprint an unkeepable promise: a 2,017 B value rounds up by more than that.
The footprint is now 56 B plus a sixteenth of what lies beyond 256 B, and a test checks real memory
against it just past each boundary of the layout.

Chains cost agents a gather, which was 19% of a worker's time on dataframe columns. The first version
allocated pieces back to front, which defeated the processor's prefetcher. They now go in reading
order, and the next piece is prefetched whole.

Shared pieces were at first all 2 KiB, so a 32 KiB chunk was 17 of them, and an agent that wanted one
column still missed the cache at every link. Pieces now also come in powers of two from 4 to 32 KiB,
used only where they are 31/32 full, so the footprint is unchanged.
[agents.md](agents.md) has the figures.

## The index

It is extendible hashing, so that a scan's cursor is a hash and holds on either copy. Three details
came from working the customer's figures through:

- A flat directory for 10 billion objects doubles in steps of 16 MB a shard, which is a stall. The
  directory is a radix tree of nodes of at most 2 KiB.
- Leaves of one size all split at about the same time, and their load swings between 40% and 80%.
  Leaves grow and shrink in steps of a cache line, and live in the same pages as objects.
- Repair inserts in hash order. If a leaf kept that order, every insert would land on one spot, so
  entries are scattered within a leaf and a scan sorts each leaf.

## Where a write's time goes

The first profile had a same-size overwrite at 274 ns, nearly all of it waiting for memory. Staged
prefetching of the index entry and the old object had missed three things: the directory cell (8% of
the profile), the next free slot (4%), and a lock for each free that waited for earlier stores (4%).
Fixing them gave 217 ns in the next run. What remains is mostly the prefetch instructions themselves,
stalled on page walks.

Newest-first reuse was at first only by page, so a page's old, cold holes went out before the slot that
had just been replaced elsewhere. The segments' reuse lists were borrowed for that: each class keeps its
last 15 overwritten slots. Two runs each gave 299 and 358 ns before, and 223 and 313 ns after.

## Giving memory back

Under `churn` the pool held 2.9 to 3.0 B for each byte of value. The first suspects were its long keys
and the holes that changing sizes leave. But pages in use were 0.97 of the footprint throughout, or
about 2.46 B. The rest was the peak: values swell and shrink, and a server kept all that it had touched.

Releasing each spare 64 KiB page would have been ten lines. Spare pages are scattered, though, so that
would split nearly every huge page, and the kernel frees the parts of a split one only under pressure.
It was not built. Instead the pool *dooms* the blocks of 2 MiB that have the most spare pages, with a
preference for those in small pages. Compaction empties them, and they are released whole. With
`churn --cores 4 --servers 2 --cap 256MiB --data 2400MiB --seconds 23 --rate 3e5`, a server's RSS
followed the values from 3.58 GB down to 2.89 GB, and the run ended at 2.47 B. At full size it ended
at 2.53 B.

The price is that memory is touched again at the next swell. Only what stayed spare for a whole window of
2 s is given up. Whole pages of large values name no owner, so they cannot move, and pin their blocks.
