# Containers that are valid at any instant

## The problem

The runtime may save any dirty object at any moment, so after a crash a container is some mix of its
objects' versions. There are two tools for order: save an object before all later writes, and erase
one after all earlier writes. A log with commit records would give atomic updates, but would write
everything twice, and the promises do not ask for it.

## Vector and Queue: a header that lags

Writing the size at each push would need the chunk saved first each time, which is a network write
for each element. So the header is written only at a flush, after the new chunks, and when chunks are
freed. A push is then a copy into a local stage, 8 ns.

Two orders were not obvious:

- **An erased chunk must not be made again until the header is saved.** Shrink a vector, grow it,
  and the new chunk of zeros can reach the pool while the old, longer header is still there. So the
  first growth after a shrink waits for the header, one round trip.
- **Ordered erasure can undo its own purpose.** With P → E → F, unlink and free F, then unlink and
  free E during the barrier. If freeing E drops its unsaved link past F, a crash leaves P → E → F
  with F gone. So the runtime saves a dirty object before it holds its erasure back.

The second made the first queue (`b8a97e9`) write every chunk to the pool just before erasing it.
Freeing also published the whole queue, including what was about to be consumed. Now freeing
publishes removals only, and a chunk that no header has covered is erased plainly. Resident
`pop_front` went from 1,009 to 334 ns for strings, and from 28 to 11 ns for integers
(`farheap-bench containers`, single runs on a busy 32-vCPU virtual machine).

Chunks that were saved beyond the header are a leak. A saved bound on them would need an ordered
write for every few chunks. Instead, opening compares the pool's count of objects with what the
header implies, which is one round trip, and scans the keys only if they differ.

## List and Cache: rebuild what is derived

Forward links and cache entries are valid in any mix. Sizes, back links, byte totals and the eviction
order are not, and keeping them so would take ordered writes in every operation. A mark is saved
before the first change after a flush, and erased last by the next. A restart that finds it rebuilds.

The price is one pass over the container after a crash, although the heap itself reopens at once. A
cache serves reads before that pass, but its first store waits for it. Rebuilding a little in each
store would hide it, and has not been built. `splice` is left out because nodes that change places
could be saved as a cycle.

## Shared counts

An increment must be saved before the field that it counts, and a decrement after. There is no way
to order a *write* last, only an erasure. So each change is bracketed by a mark, saved first and
erased last, and a restart that finds the mark treats the count as unknown. Separate counts of
acquisitions and releases would give a finite overestimate instead, but the object leaks either way.

An absent count means one owner, so an object that is never shared has no count. Learning that it is
absent cost a round trip of 17 µs, until the local owner remembered that it was still alone.

## Do the tests see it?

Each crash test kills a real process, with an 8 MiB budget, at arbitrary steps and in flushes. Seven
bugs were planted, one at a time, and each failed at least one test in a single run:

| Planted bug | Caught by |
|---|---|
| The header does not wait for its chunks | 1 of the 3 sequence tests, in each of two runs |
| Chunks are erased plainly | 2 of 3 |
| A chunk is made again at once | Both tests of packed elements |
| A list node is not saved first; a node is erased plainly | The list test, each |
| The mark is ignored | The cache test |
| A count has no mark | The owners test |

The same tests found a fault in the runtime. An erasure that was waiting for a barrier kept its whole
block of memory, so a few of them stopped eviction for 200 ms at a time. If the barrier was itself
waiting for the sequence's lock, the caller got a false `BudgetExceeded`. Such erasures now move out
of the way as hot objects do, and the test that drains 256 MiB through a queue went from 78 s to 3.
