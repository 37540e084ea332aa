# An outage left a vector part changed

**Found by** a model-run reading of the containers.

**How it showed.** With the servers paused, three calls threw `Unavailable` with part of their work done: a growing `resize`, a `clear`
or shrinking `resize` of elements with owning fields, and a `write` over several chunks.

**Cause.** Each was a loop of steps that took effect one by one, and any step can need the pool.

**Fix.** Each now has one instant at which it takes effect.

| Call | Before that instant | After it |
|---|---|---|
| Growing | It fills chunks beyond the end, which flushes leave alone. | Nothing |
| Shrinking | Nothing | It reads the old elements and ends their claims, in the background if the pool holds it up. |
| `write` | It pins all of its chunks. If they are not resident and do not fit half of the budget, it is a rearrangement of those chunks. | Nothing |

A chunk that outlasts the header which left it out is now erased only after that header is saved, as any other is.

**Test.** `CutOffChange.*` and `WholeCallsTest.*`.

**Cost.** Other threads' pushes and pops wait for a whole `resize` or owning `clear`. A `write` that is a rearrangement copies the old
elements to the pool, so it needs room there, and waits until it is saved. A `write` of owning elements copies them locally, and
growing with a value that shares an object takes local memory for each new element until it ends.

**Tried and failed.** Cutting the new elements off again after a failure would also cut other threads' pushes, and a flush could have
saved the part. Pinning each chunk while the next is fetched would make their readers wait for the pool.
