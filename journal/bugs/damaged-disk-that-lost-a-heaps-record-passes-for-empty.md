# A disk that had lost a heap's record passed for an empty one

**Found by** an independent, model-run test of the disks.

**How it showed.** One disk was lost, and on the other two bytes of a heap's records were damaged. After `accept-loss` the heap
was healthy, and every key absent.

**Cause.** With no record, nothing marked the heap's copies as missing. The leader's record made empty ones, which passed for want
of a twin.

**Fix.** After a gap in the log, or a checkpoint with no record, each copy that a record would make before the briefing is missing
instead. The flag is logged, since the damaged segment may be cut before a leader is heard.

**Test.** `UnknownCopy.OfAHeapWhoseRecordWasDamagedIsMissing`.

**Cost.** After damage, a copy that really is new is refilled instead of compared.

**Tried and failed.** Nothing.
