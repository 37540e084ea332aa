# A long list of erasures beside a young free

**This design was built, and taken out again.** "Keep a young free unsaved beside a long list of erasures" has it, and "Take deferred frees out again" removes it. [The last section](#why-it-was-taken-out) says why.

## The problem

A pointer that is removed within 10 s of its object's `free` [must not dangle](plain-pointers.md). So held erasures wait while such a free is young. Each takes an entry and 56 B of a list, and once the list took a 32nd of the budget, a barrier released them all.
Two ordinary programs met that: [one that freed 100,000 objects before a `clear`](bugs/freeing-many-objects-before-a-clear-dangles-after-a-crash.md), and [one that moved 30,000 jobs after a single free](bugs/many-moved-fields-still-save-a-young-free.md).

## Options

Only the last was built. The others fell on paper.

| Option | Verdict |
|---|---|
| `free` waits for older frees to reach 10 s | It allows about 18,000 in that time on 32 MiB. The library's own delay would then break the program's 10 s. |
| A larger share of the budget, or the entries with no list | It only moves the limit, and takes the room from the cache. |
| Erase at once, and keep the value in the pool for a restart to put back | No read would change. But a free would need a fetch, and the heap a new format. |
| Keep the objects' numbers as bits, and let other erasures go | Chosen |

## The order

The first design moved all held erasures together, so that nothing overtook a free. But one barrier's erasures already reach the pool in any order. So once the earlier writes are saved, only two rules are needed.

1. What a young free's object leads to stays while that does. That is any other object, since plain pointers cannot be seen. If the object has owning fields, it is also their marks.
2. The notes of groups' frees go last.

So when the list is half full, a barrier that finds a young free drops the entries of all freed objects, and keeps their numbers in `DeferredFrees`: 33 B for each run of 64. It releases the erasures of marks, nodes and chunks, unless rule 1 holds them.
The bits age as the lists do. When they fall due, or at a flush, they become held erasures again, 512 at a time.

The pool still has such an object. So a fetch is ruled out, a scan and a followed pointer skip it, and an agent's call on objects runs here. A write of the same key, which only an `ObjectSpace` can make, takes its bit away.

## Cost

None of this was measured against the old code. On a crowded machine at `-O1`, three threads freed 540,000 remote objects in 0.4 s on 32 MiB, and the flush then took 1.6 s. Reads beside them were all right.

- A miss, and the making of an object, compare the container's ID. For a `Ptr`'s object they also load one word, and while frees are deferred they take a lock and look in a table.
- A deferred free gets an entry twice, so the flush after a long run of frees has more to do.
- Their room returns after 10 to 20 s, or when a flush or a full pool asks, where a long list used to return it at once.

## What it leaves

A whole barrier still starts if three quarters of the limit stay after the shortening.

- Numbers that lie over 64 apart take a run each, and gain little. `LongListTest.KnownBugOfScatteredFreesSavesAYoungFree` shows that. By reading, groups' frees keep their notes, and gain nothing.
- Marks cannot pass the free of an object with owning fields. Nothing says which marks are its own. `LongListTest.KnownBugOfMarksSavesTheYoungFreeOfAnOwner` shows that.

## Why it was taken out

Both original scripts held, and so did 3 million reads beside the frees. But within 45 minutes two independent, model-run tests had four finds in it.

| Find | Kind | Against 0.7.0 |
|---|---|---|
| [A mark passes a deferred free](bugs/mark-passes-a-deferred-free-and-a-restart-frees-a-shared-object.md) | Loss | New |
| [A group that looked at one blocks every pass](bugs/group-that-looked-at-a-deferred-free-blocks-every-pass.md) | False error | New |
| [A million adjacent objects](bugs/freeing-a-million-adjacent-objects-dangles-after-a-crash.md) | Dangling pointers | The old bug |
| [Objects with shared fields](bugs/freeing-many-objects-with-shared-fields-dangles-after-a-crash.md) | Dangling pointers | The old bug |

So it narrowed a wrong answer, which a program can avoid by erasing its pointers first, and brought in a loss. The wrong guess was rule 1: that a barrier can tell which erasures may need marks. It knew that only of plain frees.
A draft that kept marks behind every free with owning fields made the first script hold. There was no time to test it further.
It also put a second question beside the one check of freshness, in four places. The next attempt should let nothing overtake a free, and make the list itself cheap.
