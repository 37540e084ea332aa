# A swap inside an update throws or times out

**Found by** a model that read [the fix for swaps](../whole-swaps.md). No release had it.

**How it showed.** In the callback of an element's `update`, a swap of two other unflushed elements threw `UsageError`. Beside a second update or a pop, it timed out.

**Cause.** The swap first saves the sequence's new objects, and pinned each of them, the updated one too. It also drained the stage, and took a lock that a waiting pop held.

**Fix.** A callback changes only a copy, so its object is saved meanwhile (`DuringCallback`). The stage is drained only for a staged element, a waiting pop lets go of the lock, and a list is saved beside any barrier.

**Test.** `SwapInUpdateTest.*`.

**Cost.** A `membarrier` for each object that is saved past an update, and one more pin for a slow pop. Not measured.

**Tried and failed.** Nothing.
