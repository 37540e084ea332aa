# A heap ID for each import

## The problem

A restored heap must keep its pointers valid, so it kept its original's heap ID in them, new ones included. Two imports of one export then
[avoided each other's numbers only by chance](bugs/two-imports-can-share-ids.md). With 2³² new objects, one stale pointer in 64 met a wrong object.

## Options

| Option | Verdict |
|---|---|
| Longer random leaps through the numbers | Only 48 bits are free of tickets, and 0.4.0 already used those. |
| A range of numbers for each generation | It parts a copy from its original, but not from its siblings. |
| Rewrite every pointer in the import | Types are unknown, and pointers in files and other heaps would break. |
| A list of (first number, heap ID) | Chosen. Pointers keep their size, and the objects their keys. The leap is deleted. |

## What we had not foreseen

- **The list alone is not enough.** The original goes on making objects under the old ID, with the same numbers as the copy's new ones, and a key is only a number.
  So each ID has a last number, which a dereference compares. It lies in the entry that the thread has just loaded. It was not timed.
- **Heaps that 0.4.0 imported would have kept the bug,** had the import appended the entry. So any opening appends it, if the list does not end with the heap's own ID.
  It is saved with the owner's first ID, so a reader writes nothing, and a life that makes nothing adds nothing. A live clone needs no more than that.
- **Two IDs of one heap can share a place** in a thread's table of heaps, one time in eight, and each switch would have taken the registry's lock. Each place now has a second entry.
- **An ID is no longer a heap.** Owners asked "is this another heap's object?" by comparing IDs. A wrong yes costs a flush for each free, and makes `collect` refuse.
  They now ask the registry. The collector and a sort's copy search for each ID, since a missed one frees live objects.

A sibling's pointer throws `UsageError` and not `NotFound`, since nothing tells its ID from that of any heap that is closed.
