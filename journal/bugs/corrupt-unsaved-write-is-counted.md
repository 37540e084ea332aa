# A corrupt unsaved write was counted, but never found

**Found by** an independent, model-run test of the core.

**How it showed.** A program crashed with new keys on one server only, and a bit flipped in each value. The next owner's
`size()` counted them, and `get()` found none.

**Cause.** Levelling skipped a corrupt object in a tail, since no read could return it. A count does not look at values.

**Fix.** Levelling reads such a key from another complete member, and rewrites it as that has it, or erases it.

**Test.** `CorruptCopy.OfAnUnsavedWriteIsLevelledFromTheOtherCopy`.

**Cost.** A round trip at the open, only if a tail has corrupt objects.

**Tried and failed.** Nothing.
