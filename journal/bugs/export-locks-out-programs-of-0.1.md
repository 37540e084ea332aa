# An export locks out programs of 0.1

**Found by** an independent, model-run test of the operator's tools. 0.3.0 has it too.

**How it showed.** The new tool exports a heap of 0.1. The program of 0.1 then cannot open it: "has format 2". Nothing is lost, and a rebuilt program reads it.

**Cause.** An export opens the heap, and every open raises the format.

**Fix.** Such a program is now [refused](../old-releases.md) by any pool, export or no export, and told to rebuild.

**Test.** `Ownerships.AProgramOfAnOldReleaseIsRefusedAndChangesNothing`, and `tests/upgrade/in-two-steps`.
