# Pool with many heaps does not return from a power cut

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** Three healthy servers with 5,000 empty heaps restart. No heap opens after 2 minutes, nor after 3 in the longest run. 1,000 heaps took 17 s, and 3,000 a minute. All nodes shared five cores.

**Cause,** from reading. It has not been traced.

**Fix.** None yet. One to try: Time each walk from the end of the last, or slice it.

**Test.** `tests/known_bugs/pool-with-many-heaps-does-not-return-from-a-power-cut`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
