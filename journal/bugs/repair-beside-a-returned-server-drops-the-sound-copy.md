# A repair beside a returned server dropped the sound copy

**Found by** an independent, model-run test of the pool under faults, and the simulator.

**How it showed.** A had corrupt values, and was paused and taken back. B was then paused, and its sound copies were erased. About
40 of 400 keys threw `DataLost`, with no server dead.

**Cause.** Of the two paths that drop needless copies, the one for a shard with a filling member did not look at damage notes.

**Fix.** Both ask [the one verdict](../one-judge-of-copies.md).

**Test.** `Judge.ASoundCopyStaysBesideAReturnedServerThatIsCorrupt`.

**Cost.** None known.

**Tried and failed.** Nothing.
