# Refused update frees the job and its retry stores none

**Found by** an independent, model-run test of the fixes to owning fields. No release had it.

**How it showed.** An `update` that moved an owning field into its value and then threw `PoolFull` freed the object, and a retry stored null.

**Cause.** The moved field was the claim's only holder, so the claim ended with the update's copy of the value.
The same befell a `UniquePtr` (in 0.5.0 too), a field of an enclosing write, and a copy of the stored field, whose retry then freed the stored object.

**Fix.** While an update is open, each move notes its source by address (`src/containers/ownership/moved_from.hpp`). A source that is assigned or ends is forgotten.
If the update is undone, each field of its value goes back to the first source that is left. The last would not do: the retry of `b = std::move(a); slot = std::move(b)` overwrites `b`.
`emplace_back`, `try_emplace` and `make` give back the parts of a refused value in the same way.

**Test.** `RefusedUpdateTest`.

**Cost.** Not timed. Each move of a field or `UniquePtr` takes its caller's own lock. Inside an update it also takes a lock of the process, as its source does when it ends. Every destructor and assignment makes a call and a load.

**What it leaves.** This ends as it would with standard pointers: a temporary argument such as `Job{std::move(field)}` of a call that throws (`RefusedUpdateTest.LimitATemporaryThatIsRefusedFreesItsParts`).
The last move is made before the call begins. To undo it, every move would have to be noted, and `{ lock; job = std::move(ring[i]); } put(k, std::move(job))` would write to `ring[i]` without the lock.

Taking the value as a parameter does not tell the two apart either. `put(k, Job{std::move(field)})` and `put(k, take_under_lock(ring, i))` make the same calls on the library's types, in one expression.
Nor does handing the object over only at the source's next move: a second `put(k, take_under_lock(ring, i))` is then the retry, call for call, and must store null.
So a field cannot both move as a `std::unique_ptr` does and survive this.

A named copy of an element is the program's own type, so `Job job = std::move(*found)` is the move that any copy makes on its way into a `std::vector` or out of a function.
For it to take the object, a read would have to write to the container. It now [keeps the object alive](../fields-keep-their-objects.md) instead, and an update spares what it cannot give back.

**Rejected on paper.** To move by copying, as 0.5.0 did, leaves the source set after a good update. To clear it at the commit writes to it on every call, when a lock that the callback took has gone.
