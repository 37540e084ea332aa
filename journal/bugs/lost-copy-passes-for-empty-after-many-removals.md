# A lost copy passed for an empty one after many removals

**Found by** an independent, model-run test of the disks.

**How it showed.** A server came back without a heap's checkpoints while its twin was away. After 1,100 other heaps had come and
gone, the heap opened with every key absent.

**Cause.** A heap whose copies were all missing was listed among the dropped ones, of which only 1,000 are remembered. Its next
record made it anew.

**Fix.** A heap with a missing copy is never forgotten.

**Test.** `UnknownCopy.StaysMissingHoweverManyHeapsAreRemoved`.

**Cost.** One record for each such heap.

**Tried and failed.** Nothing.
