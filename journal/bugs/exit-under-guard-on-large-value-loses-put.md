# An exit under a guard on a large value lost its put

**Found by** the model that fixed [the same for small values](exit-after-reading-through-write-guard-loses-put.md).

**How it showed.** A program puts 8 KiB, takes a write guard on it, uses `*guard`, and calls `exit(0)`. The put is lost, a
message says so, and the status is 74. All else is saved.

**Cause.** The value may be half written, and its earlier bytes existed nowhere else. The same went for a guard that had
changed the value's size or created it, or whose holder had 16 others.

**Fix.** Every write guard keeps the old value before it first gives it out or replaces it, and the exit restores that, with
its size. A guard that only appends keeps only the size. Copies of over 4 KiB, or beyond the sixteenth, come from the budget,
and may take a quarter of it. With no room there, an unsaved value goes to the outbox instead.
[A gap](exit-under-guard-with-no-room-loses-put.md) is left when that is full too.

**Test.** `ExitUnderGuardTest.UndoesAnyNumberOfChangesOfAnySize` and `SavesAValueThatIsTooLargeToCopyBeforeItChanges`.

**Cost.** `*guard` copies the whole value, once for each guard, as `update` does. So changing a few bytes of a large value
takes time in proportion to its size. An independent, model-run test measured a new guard for each increment of a 4 MB vector at 8,500 a
second, down from 11 million. One guard that is kept for many changes copies once. `append` and `WritePin::bytes()` copy nothing. A value of over a
quarter of the budget is sent to the pool again at each guard, while the outbox has room.

**Tried and failed.** Nothing.
