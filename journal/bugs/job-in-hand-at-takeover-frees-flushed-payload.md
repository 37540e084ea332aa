# A job in hand at a takeover freed its flushed payload

**Found by** an independent, model-run test of the library.

**How it showed.** A worker popped a job while cut off, got `Fenced`, and opened the heap again. The job was back in the queue, and the worker's `Owned` freed its payload.

**Cause.** An owner held only its heap's ID, which leads to the latest opening of that heap in the process.

**Fix.** Each claim records [its opening](../owners-and-openings.md), and is void in any other.

**Test.** `ReopenedOwnersTest.ThoseOfAFencedOpeningFreeNothing`, in `tests/containers/reopened_owners_test.cpp`.

**Cost.** A look-up in a thread's own table for each field that is visited, and 8 more bytes in a `UniquePtr`. Not measured.

**Tried and failed.** Nothing.
