# An export locks out programs of 0.1

**Found by** an independent, model-run test of the operator's tools. 0.3.0 has it too.

**How it showed.** The new tool exports a heap of 0.1. The program of 0.1 then cannot open it: "has format 2". Nothing is lost, and a rebuilt program reads it.

**Cause.** An export opens the heap, and every open raises the format.

**Fix.** None yet. [The upgrade steps](../../docs/operations.md#upgrading) say to rebuild such programs first.

**Test.** `tests/known_bugs/export-locks-out-programs-of-0.1`, which is expected to fail. It is skipped without `FIRST_SOURCE`.
