# A forked child freed an object that its parent had stored

**Found by** an independent, model-run test of the library.

**How it showed.** The child opened the heap. Its inherited `SharedPtr` then ended, as the parent's had, and freed an object that a root owned.

**Cause.** An owner held only its heap's ID, which leads to the latest opening of that heap in the process.

**Fix.** Each claim records [its opening](../owners-and-openings.md), and is void in any other. A child goes on from its parent's numbers.

**Test.** `ForkTest.InheritedOwnersFreeNothingInTheChildsOpening`, in `tests/api/`.

**Cost.** That of [the takeover's fix](job-in-hand-at-takeover-frees-flushed-payload.md).

**Tried and failed.** Nothing.
