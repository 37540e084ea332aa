# A guard of a fenced opening freed an object in the new one

**Found by** an independent, model-run test of the library.

**How it showed.** A thread reset a field under a write guard, which ended after another thread had got `Fenced` and opened the heap again. The write was lost, and the free was not.

**Cause.** An owner held only its heap's ID, which leads to the latest opening of that heap in the process.

**Fix.** Each claim records [its opening](../owners-and-openings.md), and is void in any other. So do marks. Taking an object out of such a value throws `Fenced`.

**Test.** `ReopenedOwnersTest.AGuardOfAFencedOpeningGivesUpNothing`, in `tests/containers/reopened_owners_test.cpp`.

**Cost.** That of [the takeover's fix](job-in-hand-at-takeover-frees-flushed-payload.md).

**Tried and failed.** Nothing.
