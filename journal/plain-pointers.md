# The order of plain pointers and their objects

## The problem

A crash could leave a root with a dangling `Ptr` in two ways. A program freed 500 objects and erased their keys 400 ms later, and the background had saved only the frees. And the orderings of
`make` and `free` held within one heap, while a `Ptr` may be stored in another. A `Ptr` is plain bytes, so the library never sees one being stored or removed.

## A free before the erasure

This cannot be ended. Take a program that frees an object, and then needs its room in a full pool or flushes. The object must leave the pool. If the program is killed
just before it erases the pointer, the restart sees the state that the program itself had. Only a trace of the heap could tell, and that cannot run beside a program that has pointers in hand.

| Option | Verdict |
|---|---|
| Hold frees until a flush | A program need never flush. |
| Turn them into notes | A note gives no room back, and the object must stay locally erased, so it saves no memory either. |
| A list of their own, which other barriers pass by | What a freed object owns, its counts and its marks must not be erased before it. They would all have to follow. |
| Change only when the background starts a barrier | Chosen |

After `Ptr::free` the background waits for 10 s with no free, until 64 MiB have been saved, or for a minute in all, where it waited 200 ms. A full pool, a recall of credit, a long list, and a call that saves everything still start one at once.
The bound in bytes keeps a program that replaces its objects from filling the pool with garbage. Owners free in the safe order, so theirs go as before. The price is that other heaps wait longer for the room.
The first version waited for a whole minute with no free, with no limit. `SpaceReturns.AfterFreesThoughAHotObjectNeverCoolsAndNobodyFlushes` failed, and rightly: room must return within a minute.

## Between heaps

| Option | Verdict |
|---|---|
| Refuse a pointer into another heap | The manual offers it, and a write guard cannot refuse. |
| Each heap's batches wait for the others' new objects | One pool's outage stops every heap. And a first copy may carry an ordinary write, so two heaps can wait for each other. |
| Search each batch for other heaps' IDs | It has the same cycle, and a codec may hide them. |
| `make` waits until its object is saved | Chosen. It waits only for its own pool. |

A free has no such way out: it must wait for the heap that had the pointer. That heap runs a barrier that releases no frees, and a barrier that waits runs those meanwhile, so two heaps cannot wait for each other.

Both apply only while *another* open heap has a root whose type may hold a plain pointer. That goes by type, so two heaps with pointers of their own pay although they share none. Their `make` then takes a round trip.
Three runs of 3,000 makes of an `int`, on loopback and an overloaded machine, took 0.6 to 1.1 µs each with no holder, and 110 to 250 µs beside one. Tasks overlap those waits.
That is a steep price, and the place to look first if a program with several heaps is slow to make objects.

Three cases are left. A pointer in an object of a heap that has no such root, and that only a third heap reaches, is not seen. A group's free under a write guard leaves its note without waiting.
And if the holder is taken over with the removal unsaved, the free goes ahead.
