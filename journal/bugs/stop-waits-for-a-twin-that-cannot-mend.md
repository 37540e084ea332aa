# A stop waits for a twin that cannot mend

**Found by** the simulator, with seed 24111 at 8a0e721: "a server that was asked to stop never did". Later commits shift that seed's timing, so it passes.

**How it shows.** In a pool of two, a key is corrupt on both servers. Its owner overwrites it and ends, and the write reaches only one.
That server is asked to stop, and is still there two minutes later. It leaves as soon as the heap is next opened.

**Cause.** `TwinChecks` lets a server go once its twin has no more corrupt objects than it has. The unsaved write has replaced the leaver's
corrupt value, so it counts none, and the twin counts one. The twin asks for a sound copy of the saved version, and there is none.
The leader then changes the shard's epoch every 3 s, to no effect.

**Fix.** None, and none was tried. The check would have to leave out a key whose saved version is corrupt on the leaver too.

**Test.** `CorruptCopy.KnownBugHoldsUpTheStopOfAServerWithAnUnsavedOverwrite`, which is expected to fail. If only the twin's copy is corrupt, the server stops.
