# Two imports of one export can share IDs

**Found by** a model-run reading of the fix of [restored-heap-issues-used-ids-again](restored-heap-issues-used-ids-again.md).

**How it showed.** Only by forcing the odds. A pointer that was made after one import, and kept outside the heap, can name one of n
objects of another import about n times in 2³⁸.

**Cause.** Both imports must keep the heap's ID in their pointers, and each draws its first new ID at random.

**Fix.** Each import [names its new objects with its own heap ID](../pointer-ids.md). What remains is the chance that two random heap
IDs are equal, which a pool accepts anyway.

**Test.** `RestoredIds.*`.

**Cost.** An imported heap has format 5. A dereference makes one more comparison, and `collect` one search for each ID in the list.

**Tried and failed.** Better odds need IDs from 2⁴⁸ up, which cost [tickets](spent-ticket-comes-round-again.md) their serial numbers.
A leap that follows the clock has the same number of places to land on. We first called a certain fix impossible, since two imports
have only the file in common. That held only while release 0.3, which takes a heap to have one ID, had to read the result.
