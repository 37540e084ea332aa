# Copies that neither hide nor undo a write

## The problem

No iterator or span holds a pin ([iterators.md](iterators.md)), so each works on a copy. Only the line
cache checked its copies. `for (const auto& x : v.scan()) v[i + 1] += x` over 1,000 ones ended at 1, and an
`update_chunks` that changed element 0 erased another thread's `v[500] += 1`. A search for every other copy
found two more. A sort wrote its runs over any write made meanwhile, which the docs forbade but nothing
stopped. `List::remove_if` could erase an element that had been rewritten since the predicate saw it. A map's
loop already read changed values again, and now has a test.

Times are CPU time on one core of a shared virtual machine that was busy with builds: the best of 100 passes
over 2 MiB, with the programs under comparison taking turns on that core.

## Scans

| Option | Verdict |
|---|---|
| One count of writes for the whole sequence | Every writer shares a cache line, and a scan beside one misses at every element. Not built. |
| The line's version, checked at `++` | `*it` after a write is still stale. |
| The line's version plus a count of removals, checked at `*` | Chosen. 0.57 ns an element, against 0.48 with no check. |

Pops could have raised versions instead, but that is a locked instruction in a 9 ns call, and it would spoil
the copies of every other consumer. The count of removals is a plain store under the lock that a pop already
holds. The first version took 0.81 ns, because a function that returned the iterator's state by value made
GCC keep it on the stack.

## Spans

| Option | Verdict |
|---|---|
| Hold the chunk's write pin during the callback | Atomic, but callbacks may flush, or wait for a thread that writes the chunk. Both would hang. |
| Run the callback again after a clash | Callbacks count things. They must run once. |
| Write back only what changed | Needed, but two increments of one element still lose one. |
| That, and other writers wait for the span, for a limited time | Chosen. |

The lease makes the usual case exact. The limit of 250 ms turns a callback that waits for a writer into a delay,
not a deadlock. After it, the comparison with a second copy finds a true clash, and that throws. So timing decides
between success and an error, and never between right and wrong. The second copy and the comparisons take
`update_chunks` from 0.47 to 0.70 ns an element, and a span that changes nothing no longer dirties its chunk.

A sort takes the same lease on every position, and it cannot be revoked. Writers test one counter, under the pin
that they already hold. Wrapping that pin in a movable object first took a write from 41 to 73 ns. Built in place, it
is 43.
