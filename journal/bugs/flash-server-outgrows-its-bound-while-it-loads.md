# A flash server outgrew its bound while it loaded

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** With fourteen heaps of 1 MB values, a server was killed for memory at every start.

**Cause,** from reading. Only saved values spill. The loader counted a write when it came, and so walked the copy before it was saved, and never after.

**Fix.** A write counts once the watermark has passed it. A copy also spills at its checkpoint's end, and all do whenever memory is full. If the drive takes nothing then, the load ends with an error.

**Test.** `LoadMemory.EachCopysLastWritesSpill` and `LoadMemory.ADriveThatTakesNothingEndsTheLoadWithAnError`.

**Cost.** None.
