# A passing error was checkpointed as zeros

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** Eight pages failed for some seconds. After a restart and one later death, 256 keys were lost, though `farheap verify` had passed.

**Cause,** from reading. The checkpoint took the zeros that stand for an unread value, and the log with the sound one was cut.

**Fix.** Such a checkpoint is given up, and its values are mended first. The entry on [the rule](../drive-errors.md) has the one exception.

**Test.** `UnreadValue.*`.

**Cost.** The log grows until the value is mended.
