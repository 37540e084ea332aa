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
header implies, which is one round trip. If they differ, it erases outward from both ends, twice as far each
time, until they agree. It used to list every key, and still does if the strays are that far out. For 100
strays beside 1.25 million strings, the caller's CPU time fell from 29 to 2 ms.

A flush used to hold the lock while it saved the new chunks, so after a million unflushed strings a push
waited 400 to 1,100 ms. It now notes the ends, saves without the lock, and publishes what is left of that
snapshot: 0.1 ms. Publishing the present ends instead would need a second pass, as long as the first under
steady pushes. A sort that starts in between takes a snapshot too, or the flush would shorten its header.

## List and Cache: rebuild what is derived

Forward links and cache entries are valid in any mix. Sizes, back links, byte totals and the eviction
order are not, and keeping them so would take ordered writes in every operation. A mark is saved
before the first change after a flush, and erased last by the next. A restart that finds it rebuilds.

The price is one pass over the container after a crash, although the heap itself reopens at once. A
cache spreads that over its stores ([cache-policy.md](cache-policy.md#counting-again-after-a-crash)). A list
cannot, and its opening takes about 1 µs an element. A back link may name a node that no forward link
reaches, and only a walk from the front can tell, so even `push_back` needs the whole pass. Avoiding it would
take a record saved first for every change. `splice` is left out because nodes that change places
could be saved as a cycle.

## Owners: marks

An increment must be saved before the field that it counts, and a decrement after. There is no way
to order a *write* last, only an erasure. So each change is bracketed by a mark, saved first and
erased last, and a restart that finds the mark never frees that object.

A `UniqueField` that moves has the same problem: the new holder can be saved and the old one not. At
first the docs asked for a flush in between, which nothing enforced and which cannot be done under
a guard.

| Option for a move | Verdict |
|---|---|
| Save the old holder before the new one | A swap needs each saved before the other. |
| A token that says which field is the real owner | The other field still dangles once the owner frees. |
| One mark for the whole heap | After any crash nothing old could be freed. |
| The same mark as for a count | Chosen. A crash leaves only what was moving to [`Heap::collect`](collecting.md). |

Marks first lay beside their objects, so every free of a unique object would have fetched one. They
now have a container of their own, which is read once and is empty after a clean close. A local table
of the marks in force lets an object's later changes share its first one's mark until the next
barrier, which also erases them. Setting and resetting a field then takes 0.3 µs for a hot object.
A cold one still pays for its mark, which costs about as much as making an object.

**The objects in doubt were a set in local memory**, outside the budget, that every crash added to. Charging it would only
have ended in `BudgetExceeded`. A mark cannot be looked up, since its key has a number that is never used twice, so each
old one is rewritten with a fixed number, and a Bloom filter of 1/256 of the budget says when to look. Only a free asks: it
does no harm to mark or count an object in doubt, so `share()` and moves never wait for that lookup.

**An `update` that threw left a dangling field.** It works on a copy and promises to keep the old
value, but `reset()` had already freed the object. No crash was needed. Frees now wait for the
caller's write pins to end, and are dropped if a write was undone. That also made
`head.reset(head.write()->next.exchange(nullptr))` work, which used to deadlock on its own guard.

**A full pool refused marks and counts**, so it refused the frees that would have made room. A count
is now paid for with its object. A prepaid page of marks was the first idea, but it needs an answer
for when it is full, and the caller holds a guard, so it cannot wait for a barrier. Marks overdraw
instead, by about 70 KB a heap. That exposed a fault in the server: freeing an overdraft earned real
credit, so each mark would have made a full pool 72 B fuller. Frees now repay the debt first.

## Sorting

The promises say that writes after a barrier are not atomic as a group, so `std::sort` on the
iterators breaks none when a crash leaves one element twice and another not at all. The library sees
only separate assignments, and cannot tell that they belong together. But `Vector::sort` was one call
of ours, and a quicksort in place that lost flushed data. A comparison that threw lost it too.

| Option | Writes of the data | Extra room | Verdict |
|---|---|---|---|
| Quicksort, with a redo log for each batch of swaps | 2 a level, about 14 at 12.5 times the budget | Small | Too slow, and packed elements only |
| Sort into new chunks and switch the header | 2 | 2 copies at the peak | Iterators and agents address chunks by position. |
| A merge sort whose runs are the undo copy | 2 | 1 copy | Chosen. Only this was built. |

The runs hold every element, so recovery just writes them back, and needs no comparison. With an
unsorted copy, the same code gives `rearrange`. Three orders matter:

- The header is published first. Otherwise a flushed element can move to a position beyond it.
- The record that arms the copy is erased, and that is saved, before the call returns. If it waited
  for the next barrier, a crash would undo later writes that were already saved.
- Writing strings back can need more room halfway than at either end. In a full pool they are all
  erased first. Even that failed in the first test, because the room came back on other servers, so
  they are then written without credit.

Strings first had one block each in the copy, which cost a put, a fetch and an erase for each element in every pass. They
are now streamed through blocks of 32 KiB, which halved the caller's CPU time for a million of them, from 6.9
to 3.3 µs each, on a busy machine.

There are two prices. A vector that fills over half of the pool can no longer be sorted with `sort()`.
And one that is resident takes 140 ns an element against 84, because it is saved twice before the call
returns. From remote it takes 134 ns against 129, and `std::sort` takes 953 (`farheap-bench containers`).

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
