# A stop waits for a twin that cannot mend

**Found by** the simulator, with seed 24111 at 8a0e721: "a server that was asked to stop never did". Later commits shift that seed's timing, so it passes.

**How it shows.** In a pool of two, a key is corrupt on both servers. Its owner overwrites it and ends, and the write reaches only one.
That server is asked to stop, and is still there two minutes later. It leaves as soon as the heap is next opened.

**Cause.** `TwinChecks` lets a server go once its twin has no more corrupt objects than it has. The unsaved write has replaced the leaver's
corrupt value, so it counts none, and the twin counts one. The twin asks for a sound copy of the saved version, and there is none.
The leader then changes the shard's epoch every 3 s, to no effect.

**Fix.** The twin takes the leaver's newer write, erasure or drop. The owner had sent that to both, so it only arrives late, and the key is saved too.
The twin already took another copy's state of a key, but not from a page with anything corrupt in it, and the replaced value came in the same page.

**Tried and failed.** Counting replaced values in the digest was ruled out on reading. A twin with such a value could not mend it either, and would hold up the other server's stop.

**Test.** `CorruptUnderAChange.*`. Each failed before.
