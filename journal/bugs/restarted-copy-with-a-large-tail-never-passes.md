# A restarted copy with a large tail to merge never passes

**Found by** an independent, model-run test of the disks.

**How it showed.** The twin's tail had a value of 60 MB and then a small one. On a slow disk, the returned server logged that value again and again, and the heap never opened.

**Cause.** The large value put the log over its backlog, so the next page was refused. The comparison then began the tail again.

**Fix.** It goes on from where it was, while the link and the twin's tail are unchanged.

**Test.** `RoomToReturn.InTheLogIsWaitedForHalfwayThroughATwinsTail`.

**Cost.** None known.

**Tried and failed.** Nothing.
